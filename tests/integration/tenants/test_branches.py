"""Copy-on-write branches and point-in-time restore."""

import contextlib

import pytest

from support.page_store import (
    MIB,
    SMALL_CACHE_SETTINGS,
    SMALL_LAYER_OPTIONS,
    create_items,
    get_digest,
    get_disk_bytes,
    get_timeline,
    list_objects,
    update_items,
)
from support.storage import run_amcheck, wipe_compute_and_pageservers
from support.waiting import wait_until

SOURCE = "shop"


@pytest.fixture
def cluster(new_cluster):
    new_cluster.start(node_options=SMALL_LAYER_OPTIONS)
    new_cluster.create_tenant(SOURCE, settings=SMALL_CACHE_SETTINGS)
    create_items(new_cluster, SOURCE, 10_000)
    return new_cluster


def record_position(cluster, name=SOURCE):
    """Returns the tenant's digest, WAL position and time."""
    digest = get_digest(cluster, name)
    return digest, *cluster.query("SELECT pg_current_wal_flush_lsn()::text, clock_timestamp()::text", name=name)[0]


def test_branch_shares_pages_and_diverges(cluster):
    expected = get_digest(cluster, SOURCE)
    cluster.run("tenant", "flush", SOURCE)

    cluster.run("tenant", "branch", SOURCE, "copy")

    assert get_disk_bytes(list_objects(cluster, get_timeline(cluster, "copy")).values()) < 2 * MIB
    assert get_digest(cluster, "copy") == expected
    update_items(cluster, "copy", "id % 3 = 0")
    assert get_digest(cluster, SOURCE) == expected
    branch_digest = get_digest(cluster, "copy")
    update_items(cluster, SOURCE)
    cluster.swap("copy")
    assert get_digest(cluster, "copy") == branch_digest != expected
    run_amcheck(cluster.get_url("copy", admin=True))


def test_branches_at_positions_and_times(cluster):
    positions = []
    for condition in ("id = 1", "id % 2 = 0", "id = 2", "true", "id = 3"):
        update_items(cluster, SOURCE, condition)
        positions.append(record_position(cluster))
    cluster.query("DROP TABLE item", name=SOURCE)

    for index, (expected, lsn, time) in enumerate(positions):
        for kind, point in (("lsn", lsn), ("time", time)):
            cluster.run("tenant", "branch", SOURCE, f"{kind}{index}", "--at", point, "--no-start")
            assert get_digest(cluster, f"{kind}{index}") == expected, f"branch at {point}"


@pytest.mark.parametrize("is_sealed", [False, True])
def test_branch_at_a_time_omits_later_effects_that_need_no_commit(cluster, is_sealed):
    cluster.query("CREATE DATABASE orders", name=SOURCE)
    cluster.query("CREATE SEQUENCE numbers START 500", name=SOURCE)
    cluster.query("BEGIN; DELETE FROM item; PREPARE TRANSACTION 'pending'", name=SOURCE)
    time = record_position(cluster)[2]
    with cluster.connect(SOURCE, autocommit=False) as connection:
        connection.execute("SELECT setval('numbers', 1)")
        if is_sealed:
            cluster.run("tenant", "flush", SOURCE)
        cluster.query("ROLLBACK PREPARED 'pending'", name=SOURCE)
        cluster.query("DROP DATABASE orders", name=SOURCE)

    cluster.run("tenant", "branch", SOURCE, "copy", "--at", time)

    assert cluster.query("SELECT nextval('numbers'), gid FROM pg_prepared_xacts", name="copy") == [(500, "pending")]
    assert cluster.query("SELECT 1", name="copy", dbname="orders", options="-c baton.tenant=copy") == [(1,)]


def test_branch_at_a_time_omits_later_effects_before_a_crash(new_cluster):
    cluster = new_cluster
    cluster.start()
    # A commit between that time and the crash would end the branch there.
    cluster.create_tenant(SOURCE, settings={"autovacuum": "off"})
    cluster.query("CREATE SEQUENCE counter START 500", name=SOURCE)
    with contextlib.closing(cluster.connect(SOURCE, autocommit=False, admin=True)) as connection:
        [(time,)] = connection.execute("SELECT clock_timestamp()::text")
        connection.execute("SELECT setval('counter', 1), pg_logical_emit_message(false, 'test', '', flush => true)")
        cluster.wait_for_primary(SOURCE, above_term=cluster.kill_primary(SOURCE))
    cluster.query("CREATE TABLE later ()", name=SOURCE)

    cluster.run("tenant", "branch", SOURCE, "copy", "--at", time)

    assert cluster.query("SELECT nextval('counter')", name="copy") == [(500,)]


def test_branch_at_a_time_needs_no_login_to_the_source(cluster):
    cluster.run("tenant", "set", SOURCE, "timezone=Asia/Tokyo")
    expected = get_digest(cluster, SOURCE)
    [times] = cluster.query(
        """SELECT now()::text, (now() AT TIME ZONE 'Asia/Tokyo')::text,
                  to_char(now() AT TIME ZONE 'UTC', 'Mon DD HH24:MI:SS.US "UTC" YYYY')""",
        name=SOURCE,
    )
    cluster.query("DELETE FROM item; ALTER ROLE postgres PASSWORD 'changed'", name=SOURCE, admin=True)

    for index, time in enumerate(times):
        cluster.run("tenant", "branch", SOURCE, f"copy{index}", "--at", time)
        assert get_digest(cluster, f"copy{index}") == expected, f"branch at {time}"
    result = cluster.run("tenant", "branch", SOURCE, "invalid", "--at", "no time", check=False)
    assert result.returncode == 1 and "invalid input syntax" in result.stderr


def test_branch_at_an_earlier_point_needs_no_keeper_quorum_of_the_source(new_cluster):
    cluster = new_cluster
    cluster.start("--keepers=5")
    create_items(cluster, "main", 100)
    expected, *points = record_position(cluster, "main")
    cluster.query("DROP TABLE item")
    cluster.run("tenant", "flush", "main")
    for keeper_id in cluster.get_tenant()["keepers"][:2]:
        cluster.stop_node(keeper_id)

    for index, point in enumerate(points):
        cluster.run("tenant", "branch", "main", f"copy{index}", "--at", point)
        assert get_digest(cluster, f"copy{index}") == expected, f"branch at {point}"


def test_branch_before_the_sources_creation_is_refused(cluster):
    time_before_creation = record_position(cluster)[2]
    cluster.create_tenant("later", "--no-start")

    result = cluster.run("tenant", "branch", "later", "copy", "--at", time_before_creation, check=False)

    assert result.returncode == 1 and "before the creation" in result.stderr


def test_transaction_open_at_the_branch_point_is_aborted_there(cluster):
    expected = get_digest(cluster, SOURCE)
    with cluster.connect(SOURCE, autocommit=False) as connection:
        connection.execute("DELETE FROM item")
        cluster.query("CREATE TABLE later_commit ()", name=SOURCE)
        cluster.run("tenant", "branch", SOURCE, "copy")
        connection.commit()

    assert get_digest(cluster, "copy") == expected
    assert cluster.query("SELECT count(*) FROM later_commit", name="copy") == [(0,)]
    update_items(cluster, "copy", "id = 1")


def test_branch_does_not_wait_for_the_sources_pageservers_to_catch_up(cluster):
    owner, follower = cluster.get_tenant(SOURCE)["pageservers"]
    cluster.run("tenant", "flush", SOURCE)
    cluster.run("blob", "fault", "--outage")
    update_items(cluster, SOURCE)
    expected = get_digest(cluster, SOURCE)
    for node_id in (owner, follower):
        cluster.kill_node(node_id, wipe=True)
    cluster.run("blob", "fault", "--clear")
    cluster.start_node(follower)

    cluster.run("tenant", "branch", SOURCE, "copy")

    assert get_digest(cluster, "copy") == expected


def test_branches_survive_expiry_and_deletion_of_their_ancestors(cluster):
    timelines = [get_timeline(cluster, SOURCE)]
    for source, name in ((SOURCE, "child"), ("child", "grandchild")):
        cluster.run("tenant", "branch", source, name)
        update_items(cluster, name, "id % 10 = 0")
        timelines.append(get_timeline(cluster, name))
    expected, old_lsn, old_time = get_digest(cluster, "grandchild"), *record_position(cluster)[1:]
    cluster.run("tenant", "set", SOURCE, "--retention", "1s")
    oldest_wal_key = wait_until(
        lambda: min(list_objects(cluster, f"{timelines[0]}/wal/"), default=None), "archived WAL"
    )

    def has_expired_history():
        update_items(cluster, SOURCE)
        cluster.query("VACUUM item", name=SOURCE)
        cluster.query("CHECKPOINT", name=SOURCE, admin=True)
        return oldest_wal_key not in list_objects(cluster)

    wait_until(has_expired_history, "the expiry of the source's history")
    for point in (old_lsn, old_time):
        result = cluster.run("tenant", "branch", SOURCE, "expired", "--at", point, check=False)
        assert result.returncode == 1 and "retained history" in result.stderr
    for name in (SOURCE, "child"):
        cluster.run("tenant", "delete", name, "--purge")
    wipe_compute_and_pageservers(cluster, "grandchild")
    assert get_digest(cluster, "grandchild") == expected

    cluster.run("tenant", "delete", "grandchild", "--purge")
    main_timeline = get_timeline(cluster, "main")
    wait_until(
        lambda: all(
            key.startswith((main_timeline, "template-", "catalog.backup", "usage", "audit."))
            for key in list_objects(cluster)
        ),
        "the deletion of every object of the three tenants and of the refused branches",
    )


def test_branches_from_history_objects(new_cluster):
    cluster = new_cluster
    cluster.start(node_options={**SMALL_LAYER_OPTIONS, "pageserver.manifest_history_layers": "1"})
    cluster.create_tenant(SOURCE, settings=SMALL_CACHE_SETTINGS)
    history_prefix = f"{get_timeline(cluster, SOURCE)}/shard-0-1/history-"
    positions = []
    for object_count in (1, 2, 3):
        create_items(cluster, SOURCE, 30_000)
        positions.append(record_position(cluster))
        cluster.query("DROP TABLE item", name=SOURCE)

        def has_offloaded_history():
            cluster.query("CHECKPOINT", name=SOURCE, admin=True)
            cluster.run("tenant", "flush", SOURCE)
            return len(list_objects(cluster, history_prefix)) >= object_count

        wait_until(has_offloaded_history, f"{object_count} history objects")

    for index, (expected, lsn, time) in enumerate(positions):
        cluster.run("tenant", "branch", SOURCE, f"copy{index}", "--at", lsn if index == 1 else time)
    cluster.run("tenant", "delete", SOURCE, "--purge")

    wait_until(lambda: not list_objects(cluster, history_prefix), "the deletion of the history objects")
    wipe_compute_and_pageservers(cluster, "copy0")
    for index, (expected, _, _) in enumerate(positions):
        assert get_digest(cluster, f"copy{index}") == expected
