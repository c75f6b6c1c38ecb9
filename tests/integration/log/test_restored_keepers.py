"""Tenant commands and starts after every keeper was restored from a backup that lacks later commits."""

import contextlib

import psycopg
import pytest

from support.items import insert_item, list_items, run_sql
from support.restored_machines import copy_disks, restore_disks, restore_machines, start_nodes
from support.rpc import call_node
from support.waiting import wait_until

REFUSAL = "beyond the keepers' log"


def test_commands_do_not_take_the_restored_log_for_the_whole_history(cluster, tmp_path):
    time_text = restore_machines(cluster, tmp_path)
    cluster.run("tenant", "branch", "main", "past", "--at", time_text, "--no-start")
    for arguments in (
        ["branch", "main", "head", "--no-start"],
        ["flush", "main"],
        ["delete", "main"],
        ["restore", "main", "--at", time_text],
    ):
        assert REFUSAL in cluster.run("tenant", *arguments, check=False).stderr, arguments
    start_nodes(cluster, ["agent-1", "agent-2"])
    cluster.run("tenant", "recover", "main", "--accept-data-loss")
    assert list_items(cluster.get_url()) == [1, 2]
    assert list_items(cluster.get_url("past")) == [1]


def test_deletion_without_page_servers_retains_the_archived_commits(cluster, tmp_path):
    restore_machines(cluster, tmp_path, stopped_roles=("agent", "pageserver"))
    cluster.run("tenant", "delete", "main")
    node_ids = ["pageserver-1", "pageserver-2", "agent-1", "agent-2"]
    start_nodes(cluster, node_ids)
    wait_until(lambda: cluster.run("tenant", "undelete", "main", check=False).returncode == 0, "the undeletion")
    assert list_items(cluster.get_url()) == [1, 2]


def test_start_is_refused_if_only_the_memory_of_the_owner_has_later_commits(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.start(node_options={"pageserver.seal_interval": "1h", "keeper.upload_age": "1h"})
    url = cluster.get_url()
    run_sql(url, "CREATE TABLE item (id int)")
    tenant = cluster.wait_for_primary()
    owner_id, follower_id = tenant["pageservers"]
    agent_ids = ["agent-1", "agent-2"]
    restored_ids = ["keeper-1", "keeper-2", "keeper-3", follower_id, "blob-1", "etcd-1"]
    cluster.stop_node("controller-1")
    for node_id in agent_ids + restored_ids:
        cluster.stop_node(node_id)
    copy_disks(cluster, restored_ids, tmp_path)
    start_nodes(cluster, restored_ids[::-1] + agent_ids)
    cluster.wait_for_primary(above_term=tenant["term"])
    insert_item(url, 1)
    [(lsn,)] = cluster.query("SELECT pg_current_wal_lsn() - '0/0'")
    request = f"timeline: 0x{tenant['timeline']} shard {{ count: 1 }} position {{ not_modified_since: {lsn} }}"
    # The reply waits until the owner has ingested `lsn`.
    call_node(cluster, owner_id, "GetDatabaseSizeRequest", request, "DatabaseSize")
    for node_id in agent_ids + restored_ids:
        cluster.stop_node(node_id)
    restore_disks(cluster, restored_ids, tmp_path)
    start_nodes(cluster, restored_ids[::-1] + agent_ids)

    def has_failed_start():
        with contextlib.suppress(psycopg.OperationalError):
            cluster.connect(connect_timeout=2).close()
            pytest.fail("a primary has started on the older log")
        return any(REFUSAL in cluster.read_log(agent_id) for agent_id in agent_ids)

    wait_until(has_failed_start, "a failed start")
