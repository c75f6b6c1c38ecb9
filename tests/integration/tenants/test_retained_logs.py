"""The log of a deleted or replaced history, while keepers fail, are rebuilt or are retired."""

import contextlib
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.control_plane import list_stored_timelines
from support.items import create_item_tenant, insert_item, list_items, run_sql
from support.monitoring import get_http_addresses, list_metric_values
from support.processes import freeze_tree, resume_processes
from support.rpc import call_node
from support.waiting import wait_until

KEEPER_IDS = ["keeper-1", "keeper-2", "keeper-3"]


def read_log_state(cluster, keeper_id, timeline):
    """Returns the keeper's LogState in the protobuf text format."""
    return call_node(cluster, keeper_id, "GetLogStateRequest", f"timeline: 0x{timeline}", "LogState")


def read_flush_lsn(cluster, keeper_id, timeline):
    return int(read_log_state(cluster, keeper_id, timeline).split("flush_lsn: ")[1].split()[0])


def count_logs(cluster):
    addresses = [address for node_id, address in get_http_addresses(cluster).items() if "keeper" in node_id]
    return sum(list_metric_values(addresses, "baton_keeper_logs"))


def test_history_with_a_long_uncommitted_tail_leaves_the_keepers(cluster):
    url = cluster.get_url()
    run_sql(url, "CREATE TABLE item (id int)")
    timeline = cluster.get_tenant()["timeline"]
    tail_bytes = 2**20
    with psycopg.connect(url) as connection, ThreadPoolExecutor(1) as pool:
        connection.execute("INSERT INTO item VALUES (0)")
        end_lsn = read_flush_lsn(cluster, "keeper-1", timeline) + tail_bytes
        for node_id in KEEPER_IDS[1:]:
            cluster.kill_node(node_id)
        # A writer without a quorum is soon throttled, so the tail is a single record.
        pool.submit(connection.execute, f"SELECT pg_logical_emit_message(false, '', repeat('x', {tail_bytes}), true)")
        wait_until(lambda: read_flush_lsn(cluster, "keeper-1", timeline) > end_lsn, "the tail", timeout=30)
        # The rest of the record follows at once.
        time.sleep(1)
        for node_id in ("agent-1", "agent-2", "proxy-1"):
            cluster.kill_node(node_id)
        pool.shutdown()
        connection.close()
    for node_id in KEEPER_IDS[1:]:
        cluster.start_node(node_id)
    wait_until(lambda: cluster.run("tenant", "delete", "main", check=False).returncode == 0, "the deletion")

    wait_until(lambda: count_logs(cluster) == 0, "the deletion of the log", timeout=30)
    for node_id in ("agent-1", "agent-2", "proxy-1"):
        cluster.start_node(node_id)
    cluster.run("tenant", "undelete", "main")
    assert run_sql(url, "SELECT pg_current_wal_insert_lsn() - '0/0'") > end_lsn
    cluster.run("tenant", "delete", "main", "--purge")
    wait_until(lambda: not list_stored_timelines(cluster), "the deletion of every object")


def test_drain_waits_until_a_retained_history_has_left_the_keeper(cluster):
    cluster.run("tenant", "delete", "main", "--purge")
    url = create_item_tenant(cluster, "depot")
    cluster.run("tenant", "flush", "depot")
    cluster.run("blob", "fault", "--outage")
    insert_item(url, 1)
    cluster.run("tenant", "delete", "depot")
    with pytest.raises(subprocess.TimeoutExpired):
        cluster.run("node", "drain", "keeper-1", timeout=3)

    cluster.run("blob", "fault", "--clear")
    cluster.start("--keepers", "6")
    for node_id in KEEPER_IDS:
        cluster.run("node", "drain", node_id)
        cluster.stop_node(node_id)
        cluster.run("node", "drain", node_id, "--unregister")
    cluster.run("tenant", "undelete", "depot")
    assert list_items(url) == [1]


def test_empty_keeper_recovers_a_retained_log_before_it_counts(cluster):
    url = create_item_tenant(cluster, "depot")
    timeline = cluster.get_tenant("depot")["timeline"]
    cluster.run("tenant", "flush", "depot")
    cluster.run("blob", "fault", "--outage")
    nodes = {node["id"]: node for node in cluster.list_nodes("keeper")}
    with contextlib.ExitStack() as stack:
        stack.callback(resume_processes, freeze_tree(nodes["keeper-3"]["pid"]))
        # More WAL than the socket buffers of the frozen keeper hold precedes the row.
        run_sql(url, "CREATE TABLE filler AS SELECT generate_series(1, 500000)")
        insert_item(url, 1)
        cluster.run("tenant", "delete", "depot")
        cluster.stop_node("keeper-2")
        cluster.stop_node("keeper-1")
        shutil.rmtree(nodes["keeper-1"]["data_dir"])
        cluster.start_node("keeper-1")
        # The keeper has listed the catalog's logs before a peer tells it of this one.
        time.sleep(2)
    cluster.run("blob", "fault", "--clear")
    wait_until(lambda: "status:" in read_log_state(cluster, "keeper-1", timeline), "the log on keeper-1")
    # A log that the keeper takes for new becomes active within this time.
    time.sleep(8)

    assert "RECOVERING" in read_log_state(cluster, "keeper-1", timeline)
    assert "no quorum of keepers" in cluster.run("tenant", "undelete", "depot", check=False).stderr
    cluster.start_node("keeper-2")
    wait_until(lambda: cluster.run("tenant", "undelete", "depot", check=False).returncode == 0, "the undeletion")
    assert list_items(url) == [1]


def test_deletion_without_a_keeper_quorum_changes_nothing(cluster):
    url = create_item_tenant(cluster, "depot")
    insert_item(url, 1)
    for node_id in KEEPER_IDS[1:]:
        cluster.stop_node(node_id)
    result = cluster.run("tenant", "delete", "depot", check=False)
    assert result.returncode == 1 and "cannot seal the log" in result.stderr
    cluster.run("tenant", "delete", "main", "--purge")
    for node_id in KEEPER_IDS[1:]:
        cluster.start_node(node_id)
    assert list_items(url) == [1]
