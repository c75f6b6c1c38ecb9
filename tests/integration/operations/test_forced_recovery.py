"""What `tenant recover` refuses, and which surviving WAL it keeps."""

import contextlib
import re

import pytest

from support.control_plane import disconnect_from_etcd
from support.items import insert_item, list_items, run_sql
from support.processes import freeze_tree, resume_processes
from support.rpc import call_node

RECOVER = ["tenant", "recover", "main", "--accept-data-loss"]


def wipe_nodes(cluster, node_ids):
    for node_id in node_ids:
        cluster.kill_node(node_id, wipe=True)
    for node_id in node_ids:
        cluster.start_node(node_id)


@pytest.mark.parametrize("command", ["recover", "restore"])
def test_timeline_is_not_replaced_while_a_partition_may_serve_it(new_cluster, command):
    cluster = new_cluster
    url = cluster.start("--keepers", "5")
    run_sql(url, "CREATE TABLE item (id int)")
    time = insert_item(url, 1)
    run_sql(url, "CREATE TABLE later ()")
    cluster.run("tenant", "flush", "main")
    tenant = cluster.get_tenant()
    pids = [cluster.get_node(node_id)["pid"] for node_id in tenant["keepers"][:2]]
    with disconnect_from_etcd(cluster, ["proxy", "agent"]):
        with contextlib.ExitStack() as stack:
            for pid in pids:
                stack.callback(resume_processes, freeze_tree(pid))
            arguments = RECOVER if command == "recover" else ["tenant", "restore", "main", "--at", time]
            result = cluster.run(*arguments, check=False)
        assert result.returncode == 1 and re.search("is unchanged.*proxy-1, agent-1", result.stderr), result.stderr
        insert_item(url, 2)
    assert cluster.get_tenant()["timeline"] == tenant["timeline"]
    assert list_items(url) == [1, 2]


def test_recovery_proceeds_once_the_operator_names_the_stopped_nodes(new_cluster):
    cluster = new_cluster
    cluster.start("--keepers", "5", "--proxies", "2")
    cluster.query("CREATE TABLE item AS SELECT 1 AS id")
    cluster.run("tenant", "flush", "main")
    tenant = cluster.get_tenant()
    for node_id in [*tenant["keepers"][:2], tenant["primary"]["agent"], "proxy-2"]:
        cluster.kill_node(node_id)
    assert "is unchanged" in cluster.run(*RECOVER, check=False).stderr
    assert "it is running" in cluster.run(*RECOVER, "--stopped=proxy-1", check=False).stderr
    assert "not registered" in cluster.run(*RECOVER, "--stopped=proxy-9", check=False).stderr
    cluster.run(*RECOVER, "--stopped", ",".join(tenant["keepers"][:2]))
    assert cluster.query("TABLE item") == [(1,)]


def test_recovery_seals_the_old_log_against_nodes_without_etcd(cluster):
    timeline = cluster.get_tenant()["timeline"]
    wipe_nodes(cluster, ["keeper-1", "keeper-2"])
    cluster.run(*RECOVER)
    state = call_node(cluster, "keeper-3", "GetLogStateRequest", f"timeline: 0x{timeline}", "LogState")
    assert f"term: {2**64 - 1}" in state
