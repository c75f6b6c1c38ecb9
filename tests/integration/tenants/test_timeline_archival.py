"""A deleted or replaced timeline keeps its nodes until object storage has everything that they have."""

import json
import subprocess

import pytest

from support.bucket_copies import TRIMMING_OPTIONS, lose_uploads
from support.control_plane import call_etcd, encode_base64
from support.items import create_item_tenant, insert_item, list_items
from support.page_store import create_items, get_digest, get_timeline, list_objects, wait_for_log_line
from support.restored_machines import restore_machines, start_nodes
from support.rpc import call_node
from support.storage import freeze_pageservers, wipe_compute_and_pageservers
from support.waiting import wait_until

TENANT = "shop"


def wait_for_state(cluster, state, awaited_ids=()):
    def has_state():
        [tenant] = json.loads(cluster.run("tenant", "list", "--deleted", "--json").stdout)
        return (tenant["state"], tenant["awaited_nodes"]) == (state, list(awaited_ids))

    wait_until(has_state, f"state {state} with awaited_nodes={awaited_ids}")


def has_log(cluster, keeper_id, timeline):
    return "REMOVED" not in call_node(cluster, keeper_id, "GetLogStateRequest", f"timeline: 0x{timeline}", "LogState")


def upload_pages(cluster):
    """Has the shard's owner upload its layers. Unlike `tenant flush`, this does not make the keepers upload WAL."""
    tenant = cluster.get_tenant()
    [(lsn,)] = cluster.query("SELECT pg_current_wal_lsn() - '0/0'")
    request = f"timeline: 0x{tenant['timeline']} shard {{ count: 1 }} lsn: {lsn}"
    call_node(cluster, tenant["pageservers"][0], "FlushTimelineRequest", request, "TimelineStatus")


def leave_commits_in_one_memtable(cluster, pageserver_index):
    """Returns that page server's id, the digest of the tenant, and an LSN before the commits."""
    options = {"controller.failover_timeout": "1h", "controller.dead_timeout": "1h", "controller.balance": "false"}
    options |= {"pageserver.seal_interval": "1h", "pageserver.idle_timeout": "3s"}
    cluster.start(node_options={**TRIMMING_OPTIONS, **options})
    cluster.create_tenant(TENANT)
    [(early_lsn,)] = cluster.query("SELECT pg_current_wal_flush_lsn()::text", name=TENANT)
    cluster.run("tenant", "flush", TENANT)
    timeline, node_ids = get_timeline(cluster, TENANT), cluster.get_tenant(TENANT)["pageservers"]
    node_id, wiped_id = node_ids[pageserver_index], node_ids[1 - pageserver_index]
    with lose_uploads(cluster):
        object_count = len(list_objects(cluster, f"{timeline}/wal/"))
        create_items(cluster, TENANT, 3_000)
        digest = get_digest(cluster, TENANT)
        [(lsn,)] = cluster.query("SELECT pg_current_wal_flush_lsn() - '0/0'", name=TENANT)
        wait_until(lambda: len(list_objects(cluster, f"{timeline}/wal/")) >= object_count + 2, "two more WAL objects")
        # The reply follows the ingestion of lsn.
        request = f"timeline: 0x{timeline} shard {{ count: 1 }} position {{ not_modified_since: {lsn} }}"
        call_node(cluster, node_id, "GetDatabaseSizeRequest", request, "DatabaseSize")
        cluster.kill_node(wiped_id, wipe=True)
    cluster.start_node(wiped_id)
    wait_until(lambda: cluster.get_node(wiped_id)["state"] != "down", f"the start of {wiped_id}")
    return node_id, digest, early_lsn


def repeat_until_success(cluster, *arguments):
    wait_until(lambda: cluster.run("tenant", *arguments, check=False).returncode == 0, f"tenant {arguments[0]}")


def test_deleted_tenant_keeps_commits_that_only_a_frozen_memtable_has(new_cluster):
    owner_id, expected, _ = leave_commits_in_one_memtable(new_cluster, 0)
    with freeze_pageservers(new_cluster, [owner_id]):
        new_cluster.run("tenant", "delete", TENANT)

    repeat_until_success(new_cluster, "undelete", TENANT)
    assert get_digest(new_cluster, TENANT) == expected


def test_replaced_history_keeps_commits_that_only_a_frozen_follower_has(new_cluster):
    follower_id, expected, early_lsn = leave_commits_in_one_memtable(new_cluster, 1)
    with freeze_pageservers(new_cluster, [follower_id]):
        new_cluster.run("tenant", "restore", TENANT, "--at", early_lsn)

    repeat_until_success(new_cluster, "restore", TENANT, "--undo")
    assert get_digest(new_cluster, TENANT) == expected


def test_split_keeps_commits_that_only_a_frozen_memtable_has(new_cluster):
    follower_id, expected, _ = leave_commits_in_one_memtable(new_cluster, 1)
    with freeze_pageservers(new_cluster, [follower_id]):
        new_cluster.run("tenant", "split", TENANT)

    repeat_until_success(new_cluster, "flush", TENANT)
    wipe_compute_and_pageservers(new_cluster, TENANT)
    assert get_digest(new_cluster, TENANT) == expected


def test_deletion_without_page_servers_retains_commits_that_exist_only_as_pages(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.start(node_options={"keeper.upload_age": "1h"})
    restore_machines(cluster, tmp_path, stopped_roles=("agent", "pageserver"), upload_commits=upload_pages)
    cluster.run("tenant", "delete", "main")
    start_nodes(cluster, ["pageserver-1", "agent-1", "agent-2"])
    wait_for_state(cluster, "sealed", ["pageserver-2"])
    assert "pageserver-2 may have later commits" in cluster.run("tenant", "undelete", "main", check=False).stderr
    cluster.start_node("pageserver-2")

    repeat_until_success(cluster, "undelete", "main")
    assert list_items(cluster.get_url()) == [1, 2]


@pytest.mark.parametrize("node_id", ["pageserver-1", "keeper-1"])
def test_timeline_stays_sealed_until_a_silent_node_answers_or_is_retired(cluster, node_id):
    url = create_item_tenant(cluster, TENANT, "--shards=2")
    insert_item(url, 1)
    timeline = get_timeline(cluster, TENANT)
    cluster.kill_node(node_id)

    cluster.run("tenant", "delete", TENANT)
    wait_for_state(cluster, "sealed", [node_id])
    assert has_log(cluster, "keeper-2", timeline)

    if node_id == "keeper-1":
        cluster.start_node(node_id)
    else:
        cluster.run("node", "drain", node_id)
    wait_for_state(cluster, "archived")
    wait_until(lambda: not has_log(cluster, "keeper-2", timeline), "the deletion of the log")
    cluster.run("tenant", "undelete", TENANT)
    assert list_items(url) == [1]


def test_sealed_tenant_can_be_undeleted_beside_silent_nodes(cluster):
    url = create_item_tenant(cluster, TENANT)
    insert_item(url, 1)
    for node_id in ("keeper-1", cluster.get_tenant(TENANT)["pageservers"][0]):
        cluster.kill_node(node_id)

    cluster.run("tenant", "delete", TENANT)
    cluster.run("tenant", "undelete", TENANT)

    assert list_items(url) == [1]


def test_drain_waits_until_a_page_server_has_uploaded_a_sealed_timeline(cluster):
    cluster.run("tenant", "delete", "main", "--purge")
    insert_item(create_item_tenant(cluster, TENANT), 1)
    cluster.run("blob", "fault", "--outage")
    cluster.run("tenant", "delete", TENANT)
    with pytest.raises(subprocess.TimeoutExpired):
        cluster.run("node", "drain", "pageserver-1", timeout=3)

    cluster.run("blob", "fault", "--clear")
    cluster.run("node", "drain", "pageserver-1")
    wait_for_state(cluster, "archived")


def test_node_that_goes_down_during_its_drain_is_still_awaited(cluster):
    cluster.run("tenant", "delete", "main", "--purge")
    insert_item(create_item_tenant(cluster, TENANT), 1)
    cluster.run("blob", "fault", "--outage")
    cluster.run("tenant", "delete", TENANT)
    call_node(cluster, "controller-1", "DrainNodeRequest", 'node_id: "pageserver-1"', "DrainProgress")
    cluster.kill_node("pageserver-1")
    wait_until(lambda: "pageserver-1 is unreachable" in cluster.read_log("controller-1"), "a failed probe")

    cluster.run("blob", "fault", "--clear")
    wait_for_state(cluster, "sealed", ["pageserver-1"])
    cluster.run("node", "drain", "pageserver-1")
    wait_for_state(cluster, "archived")


@pytest.mark.parametrize("flushes_live_tenant", [True, False])
def test_cached_layers_of_an_archived_timeline_repair_an_emptied_bucket(cluster, flushes_live_tenant):
    url = create_item_tenant(cluster, TENANT)
    insert_item(url, 1)
    timeline = get_timeline(cluster, TENANT)
    cluster.run("tenant", "delete", TENANT)
    wait_until(lambda: not has_log(cluster, "keeper-1", timeline), "the deletion of the log")
    cluster.kill_node("blob-1", wipe=True)
    cluster.start_node("blob-1")
    if flushes_live_tenant:
        cluster.run("tenant", "flush", "main")
        wait_until(lambda: list_objects(cluster, f"{timeline}/shard-0-1/manifest"), "the deleted tenant's manifest")

    cluster.run("tenant", "undelete", TENANT)

    wipe_compute_and_pageservers(cluster, TENANT)
    assert list_items(url) == [1]


def test_page_server_drops_its_files_for_a_tombstone_but_not_for_a_missing_record(cluster):
    timeline = get_timeline(cluster, "main")
    node_id = cluster.get_tenant()["pageservers"][0]
    cluster.run("tenant", "flush", "main")
    state_path = cluster.directory / "data" / node_id / "timelines" / f"{timeline}-0-1"
    wait_until(state_path.exists, "the local state")
    cluster.run("tenant", "delete", "main")
    wait_for_state(cluster, "archived")
    cluster.stop_node(node_id)
    key = encode_base64(f"/baton/v1/deletions/{timeline}")
    [entry] = call_etcd(cluster, "kv/deleterange", {"key": key, "prev_kv": True})["prev_kvs"]

    cluster.start_node(node_id)
    wait_for_log_line(cluster, node_id, f"keeping the files of timeline {timeline}")
    cluster.stop_node(node_id)
    assert state_path.exists()

    call_etcd(cluster, "kv/put", {"key": key, "value": entry["value"]})
    cluster.run("tenant", "delete", "main", "--purge")
    wait_until(lambda: "kvs" not in call_etcd(cluster, "kv/range", {"key": key}), "the end of the purge")
    cluster.start_node(node_id)
    wait_until(lambda: not state_path.exists(), "the removal of the local state")
