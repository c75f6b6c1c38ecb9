"""Tenant commands whose controller is paused or killed between two writes while another controller continues."""

import base64
import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.control_plane import (
    ControllerCrasher,
    call_etcd,
    encode_base64,
    list_etcd_keys,
    list_stored_timelines,
    select_controller,
)
from support.items import create_item_tenant, insert_item, list_items
from support.processes import freeze_tree, kill_trees, resume_processes
from support.rpc import call_node
from support.waiting import wait_until


@pytest.fixture
def cluster(new_cluster, crasher):
    return new_cluster


@pytest.fixture
def crasher(new_cluster):
    crasher = ControllerCrasher(new_cluster)
    new_cluster.start("--controllers", "2", node_options=crasher.node_options)
    new_cluster.run("tenant", "delete", "main", "--purge")
    wait_until_empty(new_cluster)
    return crasher


def list_tenants(cluster):
    return {tenant["name"]: tenant for tenant in json.loads(cluster.run("tenant", "list", "--json").stdout)}


def wait_until_empty(cluster):
    wait_until(lambda: not list_etcd_keys(cluster, "/baton/v1/deletions/"), "the end of every deletion")
    assert not list_stored_timelines(cluster)


def is_log_deleted(cluster, timeline):
    return all(
        "REMOVED" in call_node(cluster, f"keeper-{number}", "GetLogStateRequest", f"timeline: 0x{timeline}", "LogState")
        for number in (1, 2, 3)
    )


@pytest.mark.parametrize("is_purged", [False, True])
def test_paused_deletion_reverses_no_later_step(cluster, crasher, is_purged):
    url = create_item_tenant(cluster, "depot")
    insert_item(url, 1)
    timeline = list_tenants(cluster)["depot"]["timeline"]
    with crasher.pause_command(1, "tenant", "delete", "depot"):
        wait_until(lambda: is_log_deleted(cluster, timeline), "the other controller to delete the log")
        if is_purged:
            cluster.run("tenant", "delete", "depot", "--purge")
    if is_purged:
        wait_until_empty(cluster)
    else:
        cluster.run("tenant", "undelete", "depot")
        assert list_items(url) == [1]


def test_deletion_fails_if_the_log_cannot_be_sealed(cluster, crasher):
    url = create_item_tenant(cluster, "depot")
    insert_item(url, 1)
    # Without object storage, the other controller cannot finish the deletion.
    cluster.run("blob", "fault", "--outage")
    # While the keepers still have a quorum, that controller could take over the operation and seal the log.
    processes = freeze_tree(cluster.get_node("controller-2")["pid"])
    with crasher.pause_command(1, "tenant", "delete", "depot") as command:
        for node_id in ("keeper-1", "keeper-2"):
            cluster.stop_node(node_id)
        resume_processes(processes)
    assert command.result().returncode == 1
    cluster.run("blob", "fault", "--clear")
    for node_id in ("keeper-1", "keeper-2"):
        cluster.start_node(node_id)
    wait_until(lambda: cluster.run("tenant", "undelete", "depot", check=False).returncode == 0, "the undeletion")
    assert list_items(url) == [1]


def test_successful_purge_removes_a_concurrently_restored_tenant(cluster, crasher):
    url = create_item_tenant(cluster, "depot")
    early_time = insert_item(url, 1)
    with crasher.pause_command(0, "tenant", "delete", "depot", "--purge") as command:
        cluster.run("tenant", "restore", "depot", "--at", early_time)
    assert command.result().returncode != 0 or not list_tenants(cluster)


def test_deletion_with_an_expected_timeline_spares_other_tenants_of_that_name(cluster):
    def purge_timeline(timeline):
        request = f'name: "depot" purges_history: true expected_timeline: 0x{timeline}'
        return call_node(cluster, "controller-1", "DeleteTenantRequest", request, "Empty")

    url = create_item_tenant(cluster, "depot")
    insert_item(url, 1)
    old_timeline = list_tenants(cluster)["depot"]["timeline"]
    cluster.run("tenant", "delete", "depot")
    create_item_tenant(cluster, "depot")
    with pytest.raises(AssertionError, match="does not exist"):
        purge_timeline(old_timeline)
    purge_timeline(list_tenants(cluster)["depot"]["timeline"])
    cluster.run("tenant", "undelete", "depot")
    assert list_items(url) == [1]


def test_undeletion_during_a_deletion_returns_no_replaced_history(cluster):
    url = create_item_tenant(cluster, "depot")
    early_time = insert_item(url, 1)
    insert_item(url, -1)
    cluster.run("tenant", "restore", "depot", "--at", early_time)
    insert_item(url, 2)
    # The undeletion waits for the idle agent, which validates its settings.
    primary_agent = cluster.get_tenant("depot")["primary"]["agent"]
    [agent] = [agent for agent in cluster.list_nodes("agent") if agent["id"] != primary_agent]
    with ThreadPoolExecutor(1) as pool:
        processes = freeze_tree(agent["pid"])
        try:
            undeletion = pool.submit(cluster.run, "tenant", "undelete", "depot", check=False)
            time.sleep(0.3)
            cluster.run("tenant", "delete", "depot")
        finally:
            resume_processes(processes)
    if undeletion.result().returncode != 0:
        cluster.run("tenant", "undelete", "depot")
    assert list_items(url) == [1, 2]


def test_restore_keeps_a_concurrent_split(cluster):
    url = create_item_tenant(cluster, "depot")
    early_time = insert_item(url, 1)
    insert_item(url, 2)
    timelines = list_stored_timelines(cluster)
    pid = cluster.get_node("controller-1")["pid"]
    select_controller(cluster, "controller-1")
    other_address = cluster.get_node("controller-2")["address"]
    cluster.run("blob", "fault", "--latency-ms=200")
    with ThreadPoolExecutor(1) as pool:
        restore = pool.submit(cluster.run, "tenant", "restore", "depot", "--at", early_time, check=False)
        wait_until(lambda: list_stored_timelines(cluster) != timelines, "the new timeline")
        processes = freeze_tree(pid)
        try:
            cluster.run("blob", "fault", "--clear")
            (cluster.directory / "controller.address").write_text(other_address)
            cluster.run("tenant", "split", "depot")
        finally:
            resume_processes(processes)
    assert list_tenants(cluster)["depot"]["shard_count"] == 2
    if restore.result().returncode == 0:
        cluster.run("tenant", "restore", "depot", "--undo")
    assert list_items(url) == [1, 2]


def test_concurrent_splits_stop_at_their_shard_count(cluster, crasher):
    create_item_tenant(cluster, "depot")
    with crasher.pause_command(2, "tenant", "split", "depot", "--shards=4"):
        cluster.run("tenant", "split", "depot", "--shards=4")
    assert list_tenants(cluster)["depot"]["shard_count"] == 4


def test_restore_interrupted_by_a_controller_crash_leaks_no_timeline(cluster):
    url = create_item_tenant(cluster, "depot")
    early_time = insert_item(url, 1)
    timelines = list_stored_timelines(cluster)
    select_controller(cluster, "controller-1")
    # The page server continues the creation, and can upload an object after the deletion.
    pid = cluster.get_node("controller-1")["pid"]
    cluster.run("blob", "fault", "--latency-ms=200")
    with ThreadPoolExecutor(1) as pool:
        pool.submit(cluster.run, "tenant", "restore", "depot", "--at", early_time, check=False)
        wait_until(lambda: list_stored_timelines(cluster) != timelines, "the new timeline")
        kill_trees([pid])
    cluster.run("blob", "fault", "--clear")
    assert list_items(url) == [1]
    cluster.run("tenant", "delete", "depot", "--purge")
    wait_until(lambda: not list_stored_timelines(cluster), "the deletion of every object", timeout=30)


def test_restarted_controller_that_does_not_lead_ends_its_interrupted_restore(cluster, crasher):
    url = create_item_tenant(cluster, "depot")
    early_time = insert_item(url, 1)
    insert_item(url, 2)
    cluster.stop_node("controller-1")
    leader_key = {"key": encode_base64("/baton/v1/controller/leader")}
    wait_until(
        lambda: b"controller-2" in base64.b64decode(call_etcd(cluster, "kv/range", leader_key)["kvs"][0]["value"]),
        "controller-2 to lead",
    )
    crasher.restart_controller(write_count=1)
    select_controller(cluster, "controller-1")
    # Frozen, the leader does not notice the restart.
    processes = freeze_tree(cluster.get_node("controller-2")["pid"])
    try:
        assert cluster.run("tenant", "restore", "depot", "--at", early_time, check=False).returncode == 1
        cluster.start_node("controller-1")
    finally:
        resume_processes(processes)
    select_controller(cluster, "controller-2")
    arguments = ["tenant", "restore", "depot", "--at", early_time]
    wait_until(lambda: cluster.run(*arguments, check=False).returncode == 0, "a further restore", timeout=30)
    assert list_items(url) == [1]
