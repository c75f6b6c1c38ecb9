"""Logs whose keepers have all rebooted, and may therefore have been restored from a backup."""

import contextlib
import random
import shutil
from pathlib import Path

import psutil
import psycopg
import pytest

from support.items import create_item_tenant, insert_item, list_items, run_sql
from support.processes import freeze_tree, resume_processes
from support.restored_machines import copy_disks, restore_disks, start_nodes, wait_for_keepers
from support.rpc import call_node, run_protoc
from support.waiting import wait_until

KEEPER_IDS = ["keeper-1", "keeper-2", "keeper-3"]
STORE_IDS = ["blob-1", "pageserver-1", "pageserver-2"]
OPERATOR = "an operator"
# Commits then reach object storage only on request.
NO_UPLOADS = {"pageserver.seal_interval": "1h", "keeper.upload_age": "1h"}


def list_other_ids(cluster, excluded_ids):
    return [node_id for node_id in cluster.list_local_node_ids() if node_id not in excluded_ids]


def power_off_keeper(cluster, keeper_id):
    files = psutil.Process(cluster.get_node(keeper_id)["pid"]).open_files()
    cluster.kill_node(keeper_id)
    (marker_path,) = (file.path for file in files if file.path.startswith("/dev/shm/baton-keeper-"))
    Path(marker_path).unlink()


def back_up_machines(cluster, node_ids, output_directory):
    cluster.stop()
    copy_disks(cluster, node_ids, output_directory)
    cluster.start()


def wait_for_refusal(cluster, expected_nodes, name="main", keeper_ids=KEEPER_IDS):
    """Waits until each of keeper_ids awaits expected_nodes, and checks that none would grant a term."""

    def has_expected_waits():
        return all(
            any(
                wait["awaited_nodes"] == sorted(expected_nodes) and timeline in wait["timelines"]
                for wait in keeper["waits"]
            )
            for keeper in cluster.list_nodes("keeper")
            if keeper["id"] in keeper_ids
        )

    timeline = cluster.get_tenant(name)["timeline"]
    wait_until(has_expected_waits, f"keepers that await {expected_nodes}")
    tenant = cluster.get_tenant(name)
    assert tenant["health"] == "unavailable" and set(expected_nodes) <= set(tenant["awaited_nodes"])
    for keeper_id in keeper_ids:
        with pytest.raises(AssertionError, match="restored from a backup"):
            call_node(cluster, keeper_id, "VoteRequest", f"timeline: 0x{timeline} is_pre_vote: true", "VoteReply")


def recover_tenant(cluster, name="main"):
    wait_for_refusal(cluster, [OPERATOR], name)
    cluster.run("tenant", "recover", name, "--accept-data-loss")


def upload_shard(cluster, name, shard_index, shard_count):
    tenant = cluster.get_tenant(name)
    [(lsn,)] = cluster.query("SELECT pg_current_wal_lsn() - '0/0'", name=name)
    shard = f"timeline: 0x{tenant['timeline']} shard {{ index: {shard_index} count: {shard_count} }}"
    (owner_id,) = (
        server_id
        for server_id in tenant["pageservers"]
        if "is_owner: true" in call_node(cluster, server_id, "GetTimelineStatusRequest", shard, "TimelineStatus")
    )
    call_node(cluster, owner_id, "FlushTimelineRequest", f"{shard} lsn: {lsn}", "TimelineStatus")


def test_restored_machines_refuse_writes_although_object_storage_is_down(cluster, tmp_path):
    url = cluster.get_url()
    run_sql(url, "CREATE TABLE item (id int)")
    cluster.run("tenant", "flush", "main")
    node_ids = list_other_ids(cluster, ["blob-1"])
    back_up_machines(cluster, node_ids, tmp_path)
    insert_item(url, 1)
    cluster.run("tenant", "flush", "main")
    cluster.stop()
    restore_disks(cluster, node_ids, tmp_path)
    start_nodes(cluster, node_ids)

    with pytest.raises(psycopg.OperationalError):
        insert_item(url, 2)
    wait_for_refusal(cluster, ["object storage"])
    assert "keeper-1 awaits object storage to prove" in cluster.run("status").stdout
    cluster.start_node("blob-1")
    recover_tenant(cluster)
    assert list_items(url) == [1]


@pytest.mark.parametrize("fault", ["stop", "freeze"])
def test_keeper_that_missed_the_later_commits_does_not_vouch_for_restored_peers(cluster, tmp_path, fault):
    url = cluster.get_url()
    run_sql(url, "CREATE TABLE item (id int)")
    node_ids = list_other_ids(cluster, ["blob-1", "keeper-3"])

    def stop_machines():
        for node_id in sorted(node_ids, key=lambda node_id: node_id == "etcd-1"):
            cluster.stop_node(node_id)

    with contextlib.ExitStack() as stack:
        if fault == "stop":
            cluster.stop_node("keeper-3")
            stack.callback(cluster.start_node, "keeper-3")
        else:
            stack.callback(resume_processes, freeze_tree(cluster.get_node("keeper-3")["pid"]))
        stop_machines()
        copy_disks(cluster, node_ids, tmp_path)
        start_nodes(cluster, node_ids)
        cluster.wait_for_primary()
        insert_item(url, 1)
        cluster.run("tenant", "flush", "main")
        stop_machines()
        restore_disks(cluster, node_ids, tmp_path)
    start_nodes(cluster, node_ids)

    wait_for_refusal(cluster, [OPERATOR], keeper_ids=KEEPER_IDS[:2])
    cluster.run("tenant", "recover", "main", "--accept-data-loss")
    assert list_items(url) == [1]


@pytest.mark.parametrize("are_keepers_late", [False, True])
def test_restored_machines_await_a_down_page_server_that_the_controller_has_replaced(
    new_cluster, tmp_path, are_keepers_late
):
    cluster = new_cluster
    cluster.start("--pageservers=3", node_options=NO_UPLOADS)
    url = cluster.get_url()
    run_sql(url, "CREATE TABLE item (id int)")
    owner_id = cluster.get_tenant()["pageservers"][0]
    node_ids = list_other_ids(cluster, [owner_id])
    back_up_machines(cluster, node_ids, tmp_path)
    insert_item(url, 1)
    upload_shard(cluster, "main", 0, 1)
    cluster.stop()
    restore_disks(cluster, node_ids, tmp_path)
    settings_path = cluster.directory / "nodes/controller-1.toml"
    settings_path.write_text('dead_timeout = "3s"\n' + settings_path.read_text())
    start_nodes(cluster, list_other_ids(cluster, [owner_id, "controller-1", *KEEPER_IDS]))
    early_ids = [] if are_keepers_late else KEEPER_IDS
    if early_ids:
        start_nodes(cluster, early_ids)
        wait_for_refusal(cluster, [owner_id])

    cluster.start_node("controller-1")
    wait_until(lambda: owner_id not in cluster.get_tenant()["pageservers"], f"the replacement of {owner_id}")
    for keeper_id in early_ids:
        cluster.kill_node(keeper_id)
    # A keeper's cached catalog would still name the replaced page server.
    for keeper_id in KEEPER_IDS:
        (cluster.directory / "data" / keeper_id / "catalog.cache").unlink()
    start_nodes(cluster, KEEPER_IDS)
    wait_for_refusal(cluster, [owner_id])


def test_restored_machines_refuse_writes_if_only_the_second_shard_has_later_pages(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.start(node_options=NO_UPLOADS)
    url = create_item_tenant(cluster, "depot", "--shards=2")
    node_ids = list_other_ids(cluster, ["blob-1"])
    back_up_machines(cluster, node_ids, tmp_path)
    insert_item(url, 1)
    upload_shard(cluster, "depot", 1, 2)
    cluster.stop()
    restore_disks(cluster, node_ids, tmp_path)
    start_nodes(cluster, cluster.list_local_node_ids())

    assert cluster.query("SELECT 1") == [(1,)]
    recover_tenant(cluster, "depot")
    insert_item(url, 2)
    assert 2 in list_items(url)


def test_restored_log_of_another_history_is_refused_although_it_is_longer(new_cluster, tmp_path):
    """Both histories continue the same backup, with the same term at the same position."""
    cluster = new_cluster
    cluster.start(node_options=NO_UPLOADS)
    url = cluster.get_url()
    run_sql(url, "CREATE TABLE item (id int)")
    node_ids = cluster.list_local_node_ids()
    machine_ids = list_other_ids(cluster, ["blob-1"])
    back_up_machines(cluster, node_ids, tmp_path / "common")
    run_sql(url, "INSERT INTO item SELECT generate_series(1, 5000)")
    cluster.stop()
    copy_disks(cluster, machine_ids, tmp_path / "longer")
    restore_disks(cluster, node_ids, tmp_path / "common")
    cluster.start()
    insert_item(url, 0)
    cluster.run("tenant", "flush", "main")
    cluster.stop()
    restore_disks(cluster, machine_ids, tmp_path / "longer")
    start_nodes(cluster, node_ids)

    wait_until(lambda: cluster.get_tenant()["state"] == "diverged", "the detection of the fork")
    assert "Two histories diverge" in cluster.run("tenant", "recover", "main", "--accept-data-loss").stdout
    assert list_items(url) == list(range(1, 5001))


@pytest.mark.parametrize("shard_count", [1, 2])
def test_shorter_fork_is_found_by_a_page_server_that_passed_it_in_one_read(new_cluster, tmp_path, shard_count):
    cluster = new_cluster
    cluster.start(node_options=NO_UPLOADS)
    url = create_item_tenant(cluster, "depot", f"--shards={shard_count}")
    node_ids = cluster.list_local_node_ids()
    back_up_machines(cluster, node_ids, tmp_path / "common")
    insert_item(url, 0)
    cluster.stop()
    restored_ids = list_other_ids(cluster, ["pageserver-2"])
    copy_disks(cluster, restored_ids, tmp_path / "shorter")
    restore_disks(cluster, node_ids, tmp_path / "common")
    start_nodes(cluster, restored_ids)
    wait_for_refusal(cluster, ["pageserver-2"], "depot")
    cluster.run("node", "confirm-disk", "keeper-1")
    wait_until(lambda: not cluster.get_tenant("depot")["awaited_nodes"], "the end of the wait")
    run_sql(url, "INSERT INTO item SELECT generate_series(1, 2000)")
    cluster.run("tenant", "swap", "depot")
    insert_item(url, 2001)
    expected_line = f"read_term: {run_sql(url, 'SELECT baton.get_term()')}\n"
    shard = f"timeline: 0x{cluster.get_tenant('depot')['timeline']} shard {{ count: {shard_count} }}"
    cluster.start_node("pageserver-2")
    cluster.wait_until_up("pageserver-2")
    wait_until(
        lambda: expected_line
        in call_node(cluster, "pageserver-2", "GetTimelineStatusRequest", shard, "TimelineStatus"),
        "a read of the later term",
    )
    for node_id in sorted(restored_ids, key=lambda node_id: node_id != "blob-1"):
        (cluster.stop_node if node_id == "etcd-1" else cluster.kill_node)(node_id)
    restore_disks(cluster, restored_ids, tmp_path / "shorter")
    start_nodes(cluster, restored_ids)

    wait_until(lambda: cluster.get_tenant("depot")["state"] == "diverged", "the detection of the fork", timeout=30)


@pytest.mark.parametrize("uploaded_data", ["wal", "pages"])
def test_restored_log_of_another_history_is_diverged_although_it_is_shorter(new_cluster, tmp_path, uploaded_data):
    """The stored history ends in a later term, so its end alone does not show the fork."""
    cluster = new_cluster
    url = cluster.start(node_options=NO_UPLOADS)
    run_sql(url, "CREATE TABLE item (id int)")
    node_ids = cluster.list_local_node_ids()
    machine_ids = list_other_ids(cluster, ["blob-1"])
    back_up_machines(cluster, node_ids, tmp_path / "common")
    insert_item(url, 0)
    cluster.stop()
    copy_disks(cluster, machine_ids, tmp_path / "shorter")
    restore_disks(cluster, node_ids, tmp_path / "common")
    cluster.start()
    run_sql(url, "INSERT INTO item SELECT generate_series(1, 5000)")
    cluster.swap()
    insert_item(url, 5001)
    if uploaded_data == "pages":
        upload_shard(cluster, "main", 0, 1)
    else:
        lsn = run_sql(url, "SELECT pg_current_wal_lsn() - '0/0'")
        request = f"timeline: 0x{cluster.get_tenant()['timeline']} lsn: {lsn}"
        call_node(cluster, "keeper-1", "UploadLogRequest", request, "LogState")
        for server_id in STORE_IDS[1:]:
            cluster.kill_node(server_id)
    cluster.stop()
    restore_disks(cluster, machine_ids, tmp_path / "shorter")
    start_nodes(cluster, node_ids)

    wait_until(lambda: cluster.get_tenant()["state"] == "diverged", "the detection of the fork", timeout=30)
    assert "Two histories diverge" in cluster.run("tenant", "recover", "main", "--accept-data-loss").stdout
    assert list_items(url) in ([0], list(range(1, 5002)))


def test_restored_machines_do_not_continue_a_timeline_that_was_replaced_since(cluster, tmp_path):
    """The replaced timeline has no later commits, so only the catalog's backup shows that it has ended."""
    cluster.create_tenant("depot", "--no-start")
    node_ids = list_other_ids(cluster, ["blob-1"])
    back_up_machines(cluster, node_ids, tmp_path)
    cluster.run("tenant", "delete", "depot")
    call_node(cluster, "controller-1", "BackUpCatalogRequest", "", "Empty")
    cluster.stop()
    restore_disks(cluster, node_ids, tmp_path)
    (cluster.directory / "data/blob-1/catalog.cache").unlink()
    start_nodes(cluster, list_other_ids(cluster, ["controller-1"]))

    wait_for_refusal(cluster, ["etcd"], "depot")


def test_any_restored_and_silent_stores_lose_no_commit_that_one_of_them_has(cluster, tmp_path):
    url = cluster.get_url()
    run_sql(url, "CREATE TABLE item (id int)")
    node_ids = cluster.list_local_node_ids()
    back_up_machines(cluster, node_ids, tmp_path / "old")
    insert_item(url, 1)
    cluster.run("tenant", "flush", "main")
    timeline = cluster.get_tenant()["timeline"]
    [(term,)] = cluster.query("SELECT baton.get_term()")

    def has_stored_term(server_id):
        with contextlib.suppress(ValueError, FileNotFoundError):
            (path,) = (cluster.directory / "data" / server_id).rglob(f"{timeline}-0-1")
            return (
                f"term: {term}\n" in run_protoc("--decode=baton.proto.LocalTimeline", path.read_bytes()[12:]).decode()
            )

    wait_until(lambda: all(map(has_stored_term, STORE_IDS[1:])), "the later term on each page server's disk")
    cluster.stop()
    copy_disks(cluster, STORE_IDS, tmp_path / "new")

    generator = random.Random(1)
    cases = [(STORE_IDS, ["pageserver-2"])] + [
        (generator.sample(STORE_IDS, generator.randint(0, 2)), generator.sample(STORE_IDS, generator.randint(1, 3)))
        for _ in range(5)
    ]
    for restored_ids, silent_ids in cases:
        print(f"restored_ids={restored_ids} silent_ids={silent_ids}")
        current_ids = set(STORE_IDS) - set(restored_ids)
        for node_id in ["etcd-1", *STORE_IDS, *KEEPER_IDS]:
            directory = cluster.directory / "data" / node_id
            shutil.rmtree(directory)
            shutil.copytree(tmp_path / ("new" if node_id in current_ids else "old") / node_id, directory)
            if node_id not in silent_ids:
                cluster.start_node(node_id)

        awaited_nodes = set(silent_ids) - {"blob-1"}
        answering_ids = current_ids - awaited_nodes
        # Object storage answers through a page server.
        if "blob-1" in silent_ids or len(awaited_nodes) == 2:
            awaited_nodes.add("object storage")
            answering_ids.discard("blob-1")
        wait_for_refusal(cluster, [OPERATOR] if answering_ids else awaited_nodes)
        start_nodes(cluster, silent_ids)
        if current_ids:
            wait_for_refusal(cluster, [OPERATOR])
        else:
            cluster.start()
            assert list_items(url) is None
        cluster.stop()


def test_routine_failures_need_neither_object_storage_nor_every_page_server(cluster):
    url = cluster.get_url()
    run_sql(url, "CREATE TABLE item (id int)")
    cluster.run("tenant", "flush", "main")
    cluster.swap()
    cluster.stop_node(cluster.get_tenant()["pageservers"][1])
    cluster.stop_node("blob-1")
    request = f"timelines: 0x{cluster.get_tenant()['timeline']}"
    for keeper_id in KEEPER_IDS:
        power_off_keeper(cluster, keeper_id)
        cluster.start_node(keeper_id)
        cluster.wait_until_up(keeper_id)
        wait_until(lambda: call_node(cluster, keeper_id, "ListWarmLogsRequest", request, "WarmLogList"), "a warm log")
    for item, end_process in enumerate([cluster.stop_node, cluster.kill_node]):
        for keeper_id in KEEPER_IDS:
            end_process(keeper_id)
        start_nodes(cluster, KEEPER_IDS)
        cluster.swap()
        insert_item(url, item)
    assert list_items(url) == [0, 1]


def test_confirmed_disk_ends_the_wait_for_a_page_server_that_never_returns(cluster):
    url = cluster.get_url()
    run_sql(url, "CREATE TABLE item AS SELECT 1 AS id")
    lost_id = cluster.get_tenant()["pageservers"][1]
    for node_id in [lost_id, "agent-1", "agent-2"]:
        cluster.kill_node(node_id)
    for keeper_id in KEEPER_IDS:
        power_off_keeper(cluster, keeper_id)
    start_nodes(cluster, [*KEEPER_IDS, "agent-1", "agent-2"])
    wait_for_refusal(cluster, [lost_id])

    cluster.run("node", "confirm-disk", "keeper-1")
    wait_until(lambda: not cluster.get_tenant()["awaited_nodes"], "the end of the wait")
    cluster.wait_for_primary()
    assert list_items(url) == [1]


def test_reboot_with_etcd_beside_a_dead_machine_awaits_no_page_server(cluster):
    url, tenant = cluster.get_url(), cluster.get_tenant()
    run_sql(url, "CREATE TABLE item AS SELECT 1 AS id")
    wait_for_keepers(cluster, tenant["timeline"])
    request = f"timelines: 0x{tenant['timeline']}"

    def has_report(text):
        return text in call_node(cluster, "keeper-3", "ListWarmLogsRequest", request, "WarmLogList")

    wait_until(lambda: has_report("is_corroborated: true"), "a corroborated log on keeper-3")
    power_off_keeper(cluster, "keeper-1")
    cluster.kill_node(tenant["pageservers"][1])
    wait_until(lambda: has_report('excluded_id: "keeper-1"'), "a corroborated certificate on keeper-3")
    power_off_keeper(cluster, "keeper-2")
    cluster.kill_node("etcd-1")
    wait_until(lambda: not has_report("is_corroborated: true"), "the end of the session of keeper-3 with etcd")
    start_nodes(cluster, ["etcd-1", "keeper-2"])

    wait_until(lambda: call_node(cluster, "keeper-2", "ListWarmLogsRequest", request, "WarmLogList"), "a warm log")
    cluster.swap()
    insert_item(url, 2)
    assert list_items(url) == [1, 2]
