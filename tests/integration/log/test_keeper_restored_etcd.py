"""What keepers may conclude from an etcd that was restored from an older copy."""

import contextlib
import shutil

import psutil
import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from support.items import list_items, run_sql
from support.keeper_certificates import wait_for_certificate, wait_until_keeper_awaits
from support.keeper_power import cut_power, list_marker_paths
from support.processes import freeze_tree, kill_trees, list_process_tree, resume_processes
from support.restored_machines import copy_disks, restore_disks, start_nodes, wait_for_keepers
from support.rpc import call_node
from support.waiting import wait_until

CRASHED_NODE_IDS = ["etcd-1", "keeper-2", "pageserver-1", "pageserver-2", "agent-1", "agent-2"]


def list_pids(cluster, node_ids):
    return [node["pid"] for node in cluster.get_status()["nodes"] if node["id"] in node_ids]


def list_client_addresses(pids, server_address):
    """Returns the local addresses of the connections from the process trees of `pids` to `server_address`."""
    connections = []
    for pid in pids:
        for process in list_process_tree(pid):
            with contextlib.suppress(psutil.NoSuchProcess):
                connections += process.connections("tcp4")
    return {entry.laddr for entry in connections if ":".join(map(str, entry.raddr)) == server_address}


@contextlib.contextmanager
def disconnect_keeper(keeper, sender_pids):
    """Freezes `keeper` until the connections from `sender_pids` have timed out, and during the block."""
    frozen_processes = freeze_tree(keeper["pid"])
    try:
        # The socket buffers of these connections would deliver releases and commits after SIGCONT.
        client_addresses = list_client_addresses(sender_pids, keeper["address"])
        wait_until(
            lambda: client_addresses.isdisjoint(list_client_addresses(sender_pids, keeper["address"])),
            f"the timeout of the connections to {keeper['id']}",
        )
        yield
    finally:
        resume_processes(frozen_processes)


def try_insert_item(url, item):
    with contextlib.suppress(psycopg.OperationalError):
        run_sql(url, f"INSERT INTO item VALUES ({item}) ON CONFLICT DO NOTHING")
        return True


def try_list_items(url):
    with contextlib.suppress(psycopg.OperationalError):
        return list_items(url)


def has_followed_etcd(cluster, keeper_id, peer_id):
    request = f'keeper_id: "{peer_id}" shutdown_incarnation: {2**64 - 2}'
    return "has_followed_etcd: true" in call_node(cluster, keeper_id, "PollPeerRequest", request, "PollPeerReply")


def test_older_copy_of_etcd_does_not_reopen_a_released_exclusion(new_cluster, tmp_path):
    cluster = new_cluster
    # Item 2 stays out of layer files and object storage, however long the set-up takes.
    cluster.start(node_options={"pageserver.seal_interval": "1h", "keeper.upload_age": "1h"})
    url = cluster.get_url()
    run_sql(url, "CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
    wait_for_keepers(cluster, cluster.get_tenant()["timeline"])
    cluster.kill_node("keeper-1")
    wait_for_certificate(cluster, "keeper-3", excluded_id="keeper-1")
    cluster.kill_node("etcd-1")
    copy_disks(cluster, ["etcd-1"], tmp_path)
    cluster.start_node("etcd-1")

    certifier, crashed_pids = cluster.get_node("keeper-3"), list_pids(cluster, CRASHED_NODE_IDS)
    sender_pids = list_pids(cluster, ["keeper-2"]) + [cluster.wait_for_primary()["primary"]["pid"]]
    with disconnect_keeper(certifier, sender_pids):
        cluster.start_node("keeper-1")
        wait_until(lambda: try_insert_item(url, 2), "a commit on keeper-1 and keeper-2")
        kill_trees(crashed_pids + list_pids(cluster, ["keeper-1"]))
        shutil.rmtree(cluster.directory / "data/keeper-2")
        restore_disks(cluster, ["etcd-1"], tmp_path)
    start_nodes(cluster, CRASHED_NODE_IDS)
    wait_until_keeper_awaits(cluster, "keeper-2", "keeper-1")  # Only keeper-1 has item 2.
    cluster.start_node("keeper-1")
    assert wait_until(lambda: try_list_items(url), "a read after the start of keeper-1") == [1, 2]


def test_certificate_warms_no_keeper_that_was_restored_with_etcd_and_the_bucket(cluster, tmp_path):
    url, timeline = cluster.get_url(), cluster.get_tenant()["timeline"]
    run_sql(url, "CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
    # Without a primary, no store gets WAL that the copies lack.
    cluster.run("tenant", "set", "main", "--suspend-after=1s")
    wait_until(lambda: not cluster.get_tenant()["primary"], "the suspension")
    cluster.run("tenant", "flush", "main")
    cluster.kill_node("pageserver-1")
    cluster.kill_node("keeper-1")
    request = (cluster, "keeper-3", "ListWarmLogsRequest", f"timelines: 0x{timeline}", "WarmLogList")
    wait_until(lambda: 'excluded_id: "keeper-1"' in call_node(*request), "a corroborated certificate on keeper-3")

    copied_ids, agent_ids = ["keeper-2", "etcd-1", "blob-1"], ["agent-1", "agent-2"]
    certifier, sender_pids = cluster.get_node("keeper-3"), list_pids(cluster, ["keeper-2"])
    frozen_processes = [process for pid in list_pids(cluster, copied_ids) for process in freeze_tree(pid)]
    try:
        copy_disks(cluster, copied_ids, tmp_path)
    finally:
        resume_processes(frozen_processes)
    with disconnect_keeper(certifier, sender_pids):
        cluster.start_node("keeper-1")
        wait_until(lambda: try_insert_item(url, 2), "a commit on keeper-1 and keeper-2")
        nodes = {node["id"]: node for node in cluster.get_status()["nodes"]}
        other_pids = [nodes[node_id]["pid"] for node_id in [*copied_ids[1:], *agent_ids, "pageserver-2"]]
        cut_power([nodes["keeper-1"], nodes["keeper-2"]], other_pids)
        restore_disks(cluster, copied_ids, tmp_path)
    start_nodes(cluster, ["etcd-1", "blob-1", "pageserver-1", "keeper-2", *agent_ids])

    assert try_list_items(make_conninfo(url, connect_timeout=8)) is None
    wait_until_keeper_awaits(cluster, "keeper-2", "pageserver-2")


@pytest.mark.parametrize("store_ids", [["etcd-1"], ["etcd-1", "blob-1"]], ids=["etcd", "etcd_and_bucket"])
def test_clean_shutdown_in_an_older_copy_of_etcd_proves_no_disk(new_cluster, tmp_path, store_ids):
    cluster, machine_ids = new_cluster, ["keeper-1", *store_ids]
    cluster.start(node_options={"pageserver.seal_interval": "1h", "keeper.upload_age": "1h"})
    url, timeline = cluster.get_url(), cluster.get_tenant()["timeline"]
    run_sql(url, "CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
    wait_for_keepers(cluster, timeline)
    # keeper-3 misses the next incarnation of keeper-1, and fails before the others can exclude that one.
    cluster.kill_node("keeper-3")
    for node_id in machine_ids:
        cluster.stop_node(node_id)
    copy_disks(cluster, machine_ids, tmp_path)
    start_nodes(cluster, machine_ids)
    wait_until(lambda: try_insert_item(url, 2), "a commit on keeper-1 and keeper-2")

    restarted_ids = [*store_ids, "pageserver-1", "pageserver-2", "agent-1", "agent-2"]
    cut_power([cluster.get_node("keeper-1")], list_pids(cluster, ["keeper-2", *restarted_ids]))
    restore_disks(cluster, machine_ids, tmp_path)
    start_nodes(cluster, ["keeper-3", *restarted_ids, "keeper-1"])
    wait_until_keeper_awaits(cluster, "keeper-1", "keeper-2")  # Only keeper-2 has item 2.
    cluster.start_node("keeper-2")
    assert wait_until(lambda: try_list_items(url), "a read after the start of keeper-2") == [1, 2]


def test_keeper_that_stopped_before_a_reboot_serves_beside_a_dead_one(cluster):
    url = cluster.get_url()
    run_sql(url, "CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
    wait_for_keepers(cluster, cluster.get_tenant()["timeline"])
    [marker_path] = list_marker_paths([cluster.get_node("keeper-1")])
    # Meanwhile the peers hear keeper-1 in their sessions with etcd.
    wait_until(lambda: has_followed_etcd(cluster, "keeper-3", "keeper-1"), "keeper-3 to follow etcd")
    cluster.stop_node("keeper-1")
    marker_path.unlink()
    wait_until(lambda: try_insert_item(url, 2), "a commit without keeper-1")
    cluster.kill_node("keeper-2")
    cluster.start_node("keeper-1")

    wait_until(lambda: try_insert_item(url, 3), "a commit without keeper-2")
    assert list_items(url) == [1, 2, 3]
