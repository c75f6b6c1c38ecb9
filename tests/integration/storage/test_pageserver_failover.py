"""Page server crashes, freezes and restarts, with and without object storage."""

import time

import pytest

from support.load import WriteLoad
from support.page_store import (
    MIB,
    SMALL_CACHE_SETTINGS,
    SMALL_LAYER_OPTIONS,
    compute_digest,
    create_items,
    damage_file,
    get_digest,
    get_disk_bytes,
    get_timeline,
    list_cached_layers,
    list_objects,
    repeat_in_background,
    update_items,
    wait_for_log_line,
)
from support.storage import freeze_pageservers, wipe_compute_and_pageservers
from support.waiting import wait_until

TENANT = "shop"
PAGESERVERS = ("pageserver-1", "pageserver-2")


@pytest.fixture
def cluster(new_cluster):
    new_cluster.start(node_options={**SMALL_LAYER_OPTIONS, "controller.balance": "false"})
    new_cluster.create_tenant(TENANT, settings=SMALL_CACHE_SETTINGS)
    create_items(new_cluster, TENANT, 10_000)
    return new_cluster


def get_owner(cluster):
    return cluster.get_tenant(TENANT)["pageservers"][0]


def wait_until_warm(cluster):
    """Flushes, and waits until both page servers have most of the table on disk."""
    cluster.run("tenant", "flush", TENANT)
    for node_id in PAGESERVERS:
        wait_until(lambda: get_disk_bytes(list_cached_layers(cluster, node_id)) > 10 * MIB, f"{node_id} to be warm")


def test_owner_crash_is_invisible_and_the_follower_takes_over(cluster):
    expected = get_digest(cluster, TENANT)
    owner = get_owner(cluster)

    with cluster.connect(TENANT) as connection, WriteLoad(cluster.get_url(TENANT)) as load:

        def check_digest():
            assert compute_digest(connection) == expected

        with repeat_in_background(check_digest):
            cluster.kill_node(owner, wipe=True)
            load.wait_for_progress(row_count=200)
            cluster.run("tenant", "flush", TENANT)

    assert not load.errors
    assert get_owner(cluster) != owner
    cluster.start_node(owner)
    wipe_compute_and_pageservers(cluster, TENANT)
    load.check_durability()
    assert get_digest(cluster, TENANT) == expected


def test_frozen_former_owner_damages_nothing(cluster):
    cluster.run("tenant", "set", TENANT, "--retention", "1s")
    owner = get_owner(cluster)
    # The owner freezes with runs to upload, and its catalog stays stale after it resumes.
    cluster.run("blob", "fault", "--latency-ms", "500")
    update_items(cluster, TENANT)
    with freeze_pageservers(cluster, [owner]):
        cluster.run("blob", "fault", "--clear")
        wait_until(lambda: get_owner(cluster) != owner, "a new owner")
        for _ in range(2):
            update_items(cluster, TENANT)
        cluster.run("tenant", "flush", TENANT)
        cluster.kill_node("etcd-1")
    wait_for_log_line(cluster, owner, "manifest sync failed")

    update_items(cluster, TENANT, "id % 2 = 0")
    expected = get_digest(cluster, TENANT)
    cluster.start_node("etcd-1")
    cluster.run("tenant", "flush", TENANT)
    wipe_compute_and_pageservers(cluster, TENANT)
    assert get_digest(cluster, TENANT) == expected


@pytest.mark.parametrize("rank", [0, 1], ids=["owner", "follower"])
def test_restart_serves_from_its_own_disk_during_an_outage(cluster, rank):
    node_id = cluster.get_tenant(TENANT)["pageservers"][rank]
    wait_until_warm(cluster)
    cluster.run("blob", "fault", "--outage")
    update_items(cluster, TENANT)
    expected = get_digest(cluster, TENANT)

    for other_id in PAGESERVERS:
        cluster.kill_node(other_id)
    term = cluster.kill_primary(TENANT)
    cluster.start_node(node_id)

    cluster.wait_for_primary(TENANT, above_term=term)
    assert get_digest(cluster, TENANT) == expected


def test_backlog_of_an_outage_is_uploaded_afterwards(cluster):
    wait_until_warm(cluster)
    cluster.run("blob", "fault", "--outage")
    for _ in range(3):
        update_items(cluster, TENANT)
    cluster.swap(TENANT)
    expected = get_digest(cluster, TENANT)

    cluster.run("blob", "fault", "--clear")
    cluster.run("tenant", "flush", TENANT)

    # Without the archived WAL, only the uploaded layers can provide the data.
    last_wal_key = max(list_objects(cluster, f"{get_timeline(cluster, TENANT)}/wal/"))
    for key, path in list_objects(cluster, f"{get_timeline(cluster, TENANT)}/wal/").items():
        if key != last_wal_key:
            path.unlink()
    wipe_compute_and_pageservers(cluster, TENANT)
    assert get_digest(cluster, TENANT) == expected


def test_uploads_survive_errors_and_lost_responses(cluster):
    cluster.run("blob", "fault", "--error-rate", "0.2", "--lost-response-rate", "0.3")
    for _ in range(2):
        update_items(cluster, TENANT)
    cluster.run("tenant", "flush", TENANT)
    expected = get_digest(cluster, TENANT)

    cluster.run("blob", "fault", "--clear")
    wipe_compute_and_pageservers(cluster, TENANT)
    assert get_digest(cluster, TENANT) == expected


def test_cold_attach_accepts_writes_within_ten_seconds_at_100_ms_latency(cluster):
    update_items(cluster, TENANT)
    expected = get_digest(cluster, TENANT)
    for node_id in PAGESERVERS:
        cluster.kill_node(node_id, wipe=True)
    cluster.kill_primary(TENANT)
    cluster.run("blob", "fault", "--latency-ms", "100")

    start_time = time.monotonic()
    cluster.start_node(PAGESERVERS[0])
    cluster.query("UPDATE item SET version = version WHERE id = 5000", name=TENANT)

    assert time.monotonic() - start_time < 10
    assert get_digest(cluster, TENANT) == expected


def test_stopped_follower_catches_up_from_the_manifest(cluster):
    cluster.run("tenant", "set", TENANT, "--retention", "1s")
    owner, follower = cluster.get_tenant(TENANT)["pageservers"]
    wait_until_warm(cluster)
    initial_layers = set(list_objects(cluster, f"{get_timeline(cluster, TENANT)}/shard-0-1/layer-"))
    cluster.stop_node(follower)

    def has_deleted_initial_layers():
        update_items(cluster, TENANT, "id % 4 = 0")
        # Merges never rewrite the layers of appended pages, so updates alone leave them in use.
        cluster.query("VACUUM FULL item", name=TENANT)
        cluster.query("CHECKPOINT", name=TENANT, admin=True)
        return not initial_layers & set(list_objects(cluster))

    wait_until(has_deleted_initial_layers, "the deletion of the layers that the follower knows")
    expected = get_digest(cluster, TENANT)
    cluster.kill_node(owner)
    cluster.start_node(follower)

    cluster.swap(TENANT)
    assert get_digest(cluster, TENANT) == expected


@pytest.mark.parametrize("is_uploaded", [True, False], ids=["uploaded", "local_only"])
def test_damaged_local_files_are_replaced(cluster, is_uploaded):
    wait_until_warm(cluster)
    if not is_uploaded:
        cluster.run("blob", "fault", "--outage")
        update_items(cluster, TENANT)
    expected = get_digest(cluster, TENANT)

    with freeze_pageservers(cluster):
        for node_id in PAGESERVERS:
            for path in list_cached_layers(cluster, node_id):
                damage_file(path)
    cluster.run("blob", "fault", "--clear")

    assert get_digest(cluster, TENANT) == expected
    cluster.run("tenant", "flush", TENANT)
    wipe_compute_and_pageservers(cluster, TENANT)
    assert get_digest(cluster, TENANT) == expected
