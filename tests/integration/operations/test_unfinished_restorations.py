"""Other commands, and delayed deletions, between the start and the end of a `backup restore`."""

import base64
import re
from urllib.parse import urlsplit

from support.control_plane import call_etcd, encode_base64, list_stored_timelines, make_s3_client
from support.holding_relay import HoldingRelay
from support.items import create_item_tenant, insert_item, list_items, run_sql
from support.page_store import get_timeline, list_objects
from support.processes import freeze_tree, resume_processes
from support.rpc import is_refused_by_node
from support.second_bucket import replace_objects, wait_for_expiry
from support.waiting import wait_until

RESTORE_FLAGS = ("--tenant=depot", "--accept-data-loss")


def list_items_at(cluster, time):
    cluster.run("tenant", "branch", "depot", "past", "--at", time)
    return list_items(cluster.get_url("past"))


def test_tenant_whose_restoration_has_failed_is_neither_copied_nor_undeleted(cluster, bucket):
    cluster.run("tenant", "delete", "main", "--purge")
    insert_item(create_item_tenant(cluster, "depot", "--retention=1s"), 1)
    bucket.run_backup(cluster, "create")
    with replace_objects(bucket, "baton-backup/manifests/"):
        bucket.read_error(bucket, "restore", "--accept-data-loss")
    bucket.stop_node("keeper-1")
    bucket.read_error(bucket, "restore", "--accept-data-loss")
    bucket.start_node("keeper-1")
    assert "repeat `baton backup restore`" in bucket.run("tenant", "undelete", "depot", check=False).stderr
    bucket.run_backup(bucket, "restore", "--accept-data-loss")
    assert list_items(bucket.get_url("depot")) == [1]


def test_backup_between_a_failed_and_a_repeated_restoration_keeps_the_tenant(cluster, bucket):
    insert_item(create_item_tenant(cluster, "depot"), 1)
    bucket.run_backup(cluster, "create", "--tenant=depot")
    cluster.run("tenant", "delete", "depot", "--purge")
    for node_id in ("keeper-1", "keeper-2"):
        cluster.stop_node(node_id)
    bucket.read_error(cluster, "restore", "--accept-data-loss")
    for node_id in ("keeper-1", "keeper-2"):
        cluster.start_node(node_id)
    assert 'restoration of tenant "depot" is unfinished' in bucket.read_error(cluster, "create")
    bucket.run_backup(cluster, "restore", "--accept-data-loss")
    assert list_items(cluster.get_url("depot")) == [1]


def test_repeated_restoration_adds_the_former_timeline_that_had_failed(cluster, bucket):
    url = create_item_tenant(cluster, "depot")
    early_time, late_time = insert_item(url, 1), insert_item(url, 2)
    former_timeline = get_timeline(cluster, "depot")
    cluster.run("tenant", "restore", "depot", "--at", early_time)
    bucket.run_backup(cluster, "create")
    with replace_objects(bucket, f"baton-backup/manifests/{former_timeline}"):
        assert former_timeline in bucket.read_error(bucket, "restore", *RESTORE_FLAGS)
    insert_item(bucket.get_url("depot"), 3)
    bucket.run_backup(bucket, "restore", *RESTORE_FLAGS)
    assert list_items_at(bucket, late_time) == [1, 2]
    assert list_items(bucket.get_url("depot")) == [1, 3]


def test_backup_during_a_restoration_keeps_the_restore_points(cluster, bucket):
    url = create_item_tenant(cluster, "depot")
    early_time = insert_item(url, 1)
    insert_item(url, 2)
    timeline = get_timeline(cluster, "depot")
    cluster.run("tenant", "flush", "depot")
    bucket.run_backup(cluster, "create", "--tenant=depot")
    old_key = min(list_objects(bucket, f"{timeline}/wal/"))
    run_sql(url, "CREATE TABLE filler AS SELECT generate_series(1, 10000)")
    cluster.run("tenant", "flush", "depot")
    bucket.run_backup(cluster, "create", "--tenant=depot")
    cluster.run("tenant", "delete", "depot", "--purge")
    # The damage stops the restoration before it has the old WAL, and the next attempt is minutes away.
    with replace_objects(bucket, old_key, b"damaged"):
        assert "is damaged" in bucket.read_error(cluster, "restore", *RESTORE_FLAGS)
    bucket.run_backup(cluster, "create", "--tenant=depot")
    bucket.run_backup(bucket, "restore", *RESTORE_FLAGS)
    assert list_items_at(bucket, early_time) == [1]


def test_failed_restoration_of_a_branch_blocks_no_other_purge(cluster, bucket):
    cluster.run("tenant", "branch", "main", "depot", "--no-start")
    bucket.run_backup(cluster, "create", "--tenant=depot")
    with replace_objects(bucket, "baton-backup/manifests/"):
        bucket.read_error(bucket, "restore", *RESTORE_FLAGS)
    timeline = get_timeline(bucket, "main")
    bucket.run("tenant", "delete", "main", "--purge")
    wait_until(lambda: timeline not in list_stored_timelines(bucket), "the deletion of the objects")


def back_up_and_purge(cluster, bucket):
    """Returns the timeline of a deleted tenant that only the backup has."""
    insert_item(create_item_tenant(cluster, "depot"), 1)
    timeline = get_timeline(cluster, "depot")
    cluster.run("tenant", "delete", "depot")
    bucket.run_backup(cluster, "create", "--tenant=depot")
    cluster.run("tenant", "delete", "depot", "--purge")
    wait_for_expiry(cluster, timeline)
    return timeline


def test_delayed_deletion_spares_a_timeline_that_was_restored_since(cluster, bucket):
    timeline = back_up_and_purge(cluster, bucket)
    bucket.run_backup(cluster, "restore")
    request = f"timeline: 0x{timeline} family: 0x{timeline}"
    assert is_refused_by_node(cluster, "pageserver-1", "DeleteTimelineRequest", request)
    cluster.run("tenant", "undelete", "depot")
    assert list_items(cluster.get_url("depot")) == [1]


def test_restoration_awaits_a_page_server_that_was_paused_during_a_deletion(cluster, bucket):
    def is_sweeping():
        reply = call_etcd(cluster, "kv/range", {"key": encode_base64(f"/baton/v1/tombstones/{timeline}")})
        return b"pageserver-1" in base64.b64decode(reply["kvs"][0]["value"])

    def pause_during_sweep():
        if not is_sweeping():
            return None
        processes = freeze_tree(pid)
        return processes if is_sweeping() else resume_processes(processes)

    timeline, pid = back_up_and_purge(cluster, bucket), cluster.get_node("pageserver-1")["pid"]
    cluster.stop_node("pageserver-2")
    cluster.run("blob", "fault", "--latency-ms=1000")
    make_s3_client(cluster).put_object(Bucket="baton", Key=f"{timeline}/tail/late", Body=b"late")
    processes = wait_until(pause_during_sweep, "a sweep of the late upload")
    try:
        cluster.run("blob", "fault", "--clear")
        cluster.start_node("pageserver-2")
        assert "pageserver-1 may still be deleting" in bucket.read_error(cluster, "restore", "--tenant=depot")
    finally:
        resume_processes(processes)
    bucket.run_backup(cluster, "restore", "--tenant=depot")
    assert list_items(cluster.get_url("depot")) == [1]


def test_restoration_repeats_a_failed_deletion_of_its_pin(cluster, bucket):
    def make_relay(address):
        relay = HoldingRelay(f"postgresql://{address}", "pins/[0-9a-f]+</Key>", holds_reply=False)
        relay.release(disconnect=True)
        return relay

    back_up_and_purge(cluster, bucket)
    # Each relay drops one deletion, because the HTTP client repeats the first on a new connection.
    with make_relay(urlsplit(make_s3_client(bucket).meta.endpoint_url).netloc) as inner, make_relay(
        inner.address
    ) as outer:
        settings = re.sub("endpoint = .*", f'endpoint = "http://{outer.address}"', bucket.settings_path.read_text())
        bucket.settings_path.write_text(settings)
        bucket.run_backup(cluster, "restore")
        inner.wait_until_holding()
        assert not list_objects(bucket, "baton-backup/pins/")
