"""The open bugs of restored machines and of a restored catalog."""

import json

from support.items import list_items, run_sql
from support.keeper_power import list_marker_paths
from support.known_issues import expect_bug, mark_open_bug
from support.processes import freeze_tree, kill_trees, resume_processes
from support.restored_machines import copy_disks, restore_disks, start_nodes, wait_for_keepers
from support.rpc import call_node
from support.waiting import wait_until


@mark_open_bug()
def test_keeper_that_is_restored_with_its_shared_memory_loses_no_commit(new_cluster, tmp_path):
    cluster = new_cluster
    url = cluster.start(node_options={"pageserver.seal_interval": "1h", "keeper.upload_age": "1h"})
    run_sql(url, "CREATE TABLE item AS SELECT 1 AS id")
    wait_for_keepers(cluster, cluster.get_tenant()["timeline"])
    nodes = {node["id"]: node for node in cluster.get_status()["nodes"]}
    [marker_path] = list_marker_paths([nodes["keeper-1"]])
    # Only keeper-2 gets the later markers of keeper-1.
    kill_trees([nodes[node_id]["pid"] for node_id in ("etcd-1", "keeper-3")])
    frozen_processes = freeze_tree(nodes["keeper-1"]["pid"])
    try:
        copy_disks(cluster, ["keeper-1"], tmp_path)
        markers = marker_path.read_bytes()
    finally:
        resume_processes(frozen_processes)
    run_sql(url, "INSERT INTO item VALUES (2)")

    restarted_ids = ["keeper-1", "pageserver-1", "pageserver-2", "agent-1", "agent-2"]
    kill_trees([nodes[node_id]["pid"] for node_id in ["keeper-2", *restarted_ids]])
    restore_disks(cluster, ["keeper-1"], tmp_path)
    marker_path.write_bytes(markers)
    start_nodes(cluster, ["etcd-1", "keeper-3", *restarted_ids])
    cluster.wait_for_primary()
    with expect_bug():
        assert list_items(url) == [1, 2]


@mark_open_bug()
def test_audit_entry_that_is_not_in_the_bucket_outlasts_a_loss_of_etcd(cluster):
    def list_actions():
        return [entry["action"] for entry in json.loads(cluster.run("audit", "--tenant=main", "--json").stdout)]

    call_node(cluster, "controller-1", "BackUpCatalogRequest", "", "Empty")
    # The outage extends the second for which an entry is only in etcd.
    cluster.stop_node("blob-1")
    cluster.swap()
    cluster.kill_node("controller-1")
    cluster.wipe_nodes(["etcd-1"])
    start_nodes(cluster, ["blob-1", "controller-1"])
    wait_until(lambda: cluster.run("catalog", "restore", check=False).returncode == 0, "the restoration")
    actions = list_actions()
    with expect_bug():
        assert any("swap" in action for action in actions)
