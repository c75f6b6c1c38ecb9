"""Keepers without free space still restart, start terms and can be replaced."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from support.disks import fill_disk, mount_small_disks
from support.full_journals import create_unlogged_tenant, fill_journals, start_with_full_bucket, try_statement
from support.items import create_item_tenant, insert_item, list_items
from support.restored_machines import start_nodes
from support.rpc import call_node
from support.waiting import wait_until

KEEPER_IDS = ["keeper-1", "keeper-2", "keeper-3"]
STORED_HEADER_BYTES = 12


def write_wal(connection, megabytes):
    for _ in range(megabytes):
        connection.execute("SELECT pg_logical_emit_message(true, 'p', repeat('x', 1024 * 1024))")


def has_stored_warm_log(data_directory, timeline):
    with contextlib.suppress(FileNotFoundError):
        message = (data_directory / "warm_logs").read_bytes()[STORED_HEADER_BYTES:]
        return int(timeline, 16).to_bytes(8, "little") in message


def test_log_that_is_created_on_full_file_systems_stays_warm_in_a_restart(cluster, tmp_path):
    with mount_small_disks(cluster, dict.fromkeys(KEEPER_IDS, 128), tmp_path) as mount_points:
        for mount_point in mount_points.values():
            wait_until(lambda: has_stored_warm_log(mount_point, cluster.get_tenant()["timeline"]), "the first write")
            fill_disk(mount_point)
        url = create_item_tenant(cluster, "depot")
        tenant = cluster.get_tenant("depot")
        wait_until(
            lambda: all(has_stored_warm_log(path, tenant["timeline"]) for path in mount_points.values()),
            "the new log in warm_logs",
        )
        cluster.kill_node(tenant["pageservers"][1])
        for keeper_id in KEEPER_IDS:
            cluster.kill_node(keeper_id)
        start_nodes(cluster, KEEPER_IDS)

        cluster.swap("depot")
        insert_item(url, 1)
        assert list_items(url) == [1]


def test_padding_of_small_commits_is_reclaimed_during_an_outage(new_cluster):
    cluster = new_cluster
    cluster.start(node_options={"keeper.disk_quota": "128MB"})
    create_item_tenant(cluster, "depot")
    fill_journals(cluster)

    def insert_or_swap(connection):
        if try_statement(connection, "INSERT INTO item VALUES (1)"):
            return True
        cluster.swap("depot")

    # Each takes a block of 4 kB, and about 20 MB are left for writers.
    commit_count = 7000
    with cluster.connect("depot") as connection:
        for _ in range(commit_count):
            wait_until(lambda: insert_or_swap(connection), "space for a commit")
    cluster.swap("depot")
    assert cluster.query("SELECT count(*) FROM item", name="depot") == [(commit_count,)]


def test_planned_swap_is_refused_while_keepers_have_no_space_for_the_unlogged_tables(new_cluster):
    cluster = new_cluster
    cluster.start(node_options={"keeper.disk_quota": "128MB"})
    create_unlogged_tenant(cluster, "depot", row_count=60_000)
    fill_journals(cluster)

    assert "have no space while uploads" in cluster.run("tenant", "swap", "depot", check=False).stderr
    assert cluster.query("SELECT count(*) FROM item", name="depot") == [(60_000,)]
    cluster.run("blob", "fault", "--clear")
    cluster.run("tenant", "flush", "main")
    wait_until(lambda: cluster.run("tenant", "swap", "depot", check=False).returncode == 0, "an accepted swap")
    assert cluster.query("SELECT count(*) FROM item", name="depot") == [(60_000,)]


def test_replacement_leaves_a_learner_whose_journal_is_full(new_cluster):
    cluster = new_cluster
    cluster.start("--keepers=5", node_options={"controller.balance": "false", "controller.dead_timeout": "5s"})
    member_ids = cluster.get_tenant()["keepers"]
    small_id, large_id = sorted({node["id"] for node in cluster.list_nodes("keeper")} - set(member_ids))
    for keeper_id in (small_id, large_id):
        cluster.stop_node(keeper_id)
    with (cluster.directory / "nodes" / f"{small_id}.toml").open("a") as settings:
        settings.write('disk_quota = "128MB"\n')
    cluster.start_node(small_id)
    cluster.run("blob", "fault", "--outage")
    with cluster.connect(admin=True) as connection:
        write_wal(connection, 130)
    cluster.kill_node(member_ids[0])
    request = (cluster, small_id, "GetLogStateRequest", f"timeline: 0x{cluster.get_tenant()['timeline']}", "LogState")
    wait_until(lambda: "learners" in call_node(*request), f"the learner {small_id}")
    cluster.start_node(large_id)

    wait_until(lambda: large_id in cluster.get_tenant()["keepers"], f"the member {large_id}")
    assert small_id not in cluster.get_tenant()["keepers"]


def test_planned_swap_is_refused_in_an_outage_that_no_upload_has_noticed(new_cluster):
    cluster = new_cluster
    cluster.start(node_options={"keeper.disk_quota": "128MB", "keeper.upload_age": "1h"})
    create_unlogged_tenant(cluster, "depot", row_count=150_000)
    cluster.run("tenant", "flush", "depot")
    cluster.run("blob", "fault", "--outage")
    try:
        result = cluster.run("tenant", "swap", "depot", check=False, timeout=60)
    finally:
        cluster.run("blob", "fault", "--clear")

    assert "have no space while uploads" in result.stderr
    assert cluster.query("SELECT count(*) FROM item", name="depot") == [(150_000,)]


def test_planned_swap_is_refused_while_the_bucket_serves_only_reads(new_cluster, tmp_path):
    with start_with_full_bucket(new_cluster, tmp_path, row_count=150_000, free_bytes=0):
        result = new_cluster.run("tenant", "swap", "depot", check=False, timeout=60)

        assert "have no space while uploads" in result.stderr
        assert new_cluster.query("SELECT count(*) FROM item", name="depot") == [(150_000,)]


def test_concurrent_swaps_in_an_outage_copy_only_the_unlogged_tables_that_fit_together(new_cluster):
    cluster, names, row_count = new_cluster, ["first", "second", "third"], 60_000
    cluster.start(node_options={"keeper.disk_quota": "128MB", "controller.balance": "false"})
    for name in names:
        create_unlogged_tenant(cluster, name, row_count=0)
        cluster.run("tenant", "swap", name, "--agent=agent-1")
        cluster.query(f"INSERT INTO item SELECT repeat('x', 960) FROM generate_series(1, {row_count})", name=name)
    cluster.run("blob", "fault", "--outage")
    try:
        with ThreadPoolExecutor(len(names)) as executor:
            results = list(executor.map(lambda name: cluster.run("tenant", "swap", name, check=False), names))
    finally:
        cluster.run("blob", "fault", "--clear")

    assert any("have no space while uploads" in result.stderr for result in results)
    for name in names:
        assert cluster.query("SELECT count(*) FROM item", name=name) == [(row_count,)]


def test_concurrent_checks_of_a_slow_bucket_share_their_writes(new_cluster):
    cluster, request_count = new_cluster, 30
    cluster.start()
    request = (cluster, "keeper-1", "GetJournalSpaceRequest", "checks_bucket: true", "JournalSpace")
    cluster.run("blob", "fault", "--latency-ms=1000")
    start_time = time.monotonic()
    with ThreadPoolExecutor(request_count) as executor:
        for reply in [executor.submit(call_node, *request) for _ in range(request_count)]:
            reply.result()
    assert time.monotonic() - start_time < request_count * 0.75
    cluster.run("blob", "fault", "--clear")
