"""A continuous backup goes on after outages and beside foreign objects, or reports that it does not."""

import json
import tomllib
from datetime import datetime, timedelta, timezone
from pathlib import Path

from support.api import ApiClient
from support.control_plane import make_s3_client
from support.items import create_item_tenant, insert_item, list_items, run_sql
from support.monitoring import get_http_addresses, list_metric_values
from support.page_store import get_timeline, list_objects
from support.processes import freeze_tree, resume_processes
from support.second_bucket import wait_for_streams
from support.waiting import wait_until


def test_backup_catches_up_after_the_wal_at_its_position_has_expired(new_cluster, bucket):
    def write_wal(row_count):
        run_sql(url, f"CREATE TABLE filler AS SELECT repeat('x', 1000) FROM generate_series(1, {row_count})")
        run_sql(url, "DROP TABLE filler")

    def has_deleted_wal_at_position():
        write_wal(100)
        cluster.run("tenant", "flush", "depot")
        start_lsns = [int(key.rpartition("-")[2], 16) for key in list_objects(cluster, f"{timeline}/wal/")]
        return min(start_lsns, default=0) > copied_lsn + 2**20

    cluster = new_cluster
    options = {"controller.backup_interval": "1s", "pageserver.deletion_delay": "1s", "keeper.reader_retention": "0"}
    cluster.start(node_options=options)
    cluster.run("tenant", "delete", "main", "--purge")
    url, timeline = create_item_tenant(cluster, "depot", "--retention=1s", "--suspend-after=1s"), get_timeline(
        cluster, "depot"
    )
    wait_until(lambda: not cluster.get_tenant("depot")["primary"], "the suspension")
    [entry] = bucket.read_report(cluster, "create", "--continuous")["timelines"]
    copied_lsn = int(entry["end_lsn"].partition("/")[2], 16)
    bucket.run("blob", "fault", "--outage")
    write_wal(50_000)
    wait_until(has_deleted_wal_at_position, "the expiry of the WAL", timeout=300, interval=1)
    # These also have the WAL in memory or on their disks.
    for node in cluster.list_nodes("pageserver"):
        cluster.kill_node(node["id"])
        cluster.start_node(node["id"])
    insert_item(url, 1)
    bucket.run("blob", "fault", "--clear")
    wait_for_streams(cluster)
    bucket.run_backup(bucket, "restore", "--accept-data-loss")
    assert list_items(bucket.get_url("depot")) == [1]


def test_controller_reports_that_it_cannot_read_the_backup_job(cluster, bucket):
    def wait_for_gauge(value):
        name = "baton_controller_is_backup_job_known"
        wait_until(lambda: list_metric_values(addresses, name) == [value], f"{name}={value}")

    addresses = [get_http_addresses(cluster)["controller-1"]]
    bucket.run_backup(cluster, "create", "--continuous")
    wait_for_gauge(1)
    cluster.run("blob", "fault", "--outage")
    cluster.kill_node("controller-1")
    cluster.start_node("controller-1")
    wait_until(lambda: "cannot read the backup jobs" in cluster.read_log("controller-1"), "the failed read")
    wait_for_gauge(0)
    cluster.run("blob", "fault", "--clear")
    wait_for_gauge(1)


def test_backup_ignores_directory_markers_in_both_buckets(cluster, bucket):
    timeline = get_timeline(cluster, "main")
    for key in ("backup-jobs/", f"{timeline}/wal/"):
        make_s3_client(cluster).put_object(Bucket="baton", Key=key, Body=b"")
    for key in ("", "pins/", "batches/", "manifests/", "objects/", f"objects/{timeline}/wal/"):
        make_s3_client(bucket).put_object(Bucket="baton", Key=f"baton-backup/{key}", Body=b"")
    insert_item(create_item_tenant(cluster, "depot"), 1)
    bucket.run_backup(cluster, "create")
    bucket.run_backup(cluster, "create", "--continuous")
    bucket.run_backup(bucket, "restore", "--tenant=depot", "--accept-data-loss")
    assert list_items(bucket.get_url("depot")) == [1]


def test_restoration_keeps_a_future_expiry(cluster, bucket):
    def read_expiry(site):
        return json.loads(site.run("tenant", "show", "depot", "--json").stdout)["expires_at"]

    cluster.create_tenant("depot", "--expires=1d", "--no-start")
    bucket.run_backup(cluster, "create")
    bucket.run_backup(bucket, "restore", "--tenant=depot", "--accept-data-loss")
    assert read_expiry(bucket) == read_expiry(cluster) is not None


def test_restoration_keeps_the_72_hours_of_an_expiry_that_a_token_has_set(cluster, bucket):
    def list_deleted_tenants():
        return json.loads(bucket.run("tenant", "list", "--deleted", "--json").stdout)

    client = ApiClient(cluster, "set,delete")
    # On a busy machine, the expiry can pass before the restoration, which then drops it.
    for seconds in (10, 40, 160):
        name = f"depot{seconds}"
        cluster.create_tenant(name, "--retention=1h", "--no-start")
        client.fetch_result("PATCH", f"/v1/tenants/{name}", {"expires_in_seconds": seconds})
        bucket.run_backup(cluster, "create", f"--tenant={name}")
        bucket.run_backup(bucket, "restore", f"--tenant={name}", "--accept-data-loss")
        result = bucket.run("tenant", "show", name, "--json", check=False)
        if result.returncode or json.loads(result.stdout)["expires_at"]:
            break
    [tenant] = wait_until(list_deleted_tenants, "the expiry", timeout=seconds + 60)
    retention = datetime.fromisoformat(tenant["expires_at"]) - datetime.fromisoformat(tenant["deleted_at"])
    assert retention == timedelta(hours=72)


def test_ca_file_may_have_comments_in_any_encoding_but_needs_a_pem_certificate(cluster, bucket):
    path = Path(tomllib.loads(bucket.settings_path.read_text())["object_store"]["ca_file"])
    path.write_bytes("# Autorité\r\n".encode("cp1252") + path.read_bytes())
    bucket.run_backup(cluster, "create")
    path.write_bytes(b"\x30\x82\x01")
    assert f"{path} has no PEM certificate" in bucket.read_error(cluster, "create")


def test_suspended_tenant_is_complete_only_until_its_keepers_last_answered(cluster, bucket):
    """A page server cannot tell frozen keepers from a partition, behind which the tenant can resume and commit."""

    def count_stream_errors():
        logs = [cluster.read_log(node["id"]) for node in cluster.list_nodes("pageserver")]
        return sum(log.count("cannot copy the WAL of timeline") for log in logs)

    cluster.run("tenant", "delete", "main", "--purge")
    create_item_tenant(cluster, "depot", "--suspend-after=1s")
    wait_until(lambda: not cluster.get_tenant("depot")["primary"], "the suspension")
    bucket.run_backup(cluster, "create", "--continuous")
    wait_for_streams(cluster)
    error_count = count_stream_errors()
    processes = [process for node in cluster.list_nodes("keeper") for process in freeze_tree(node["pid"])]
    freeze_time = datetime.now(timezone.utc)
    try:
        wait_until(lambda: count_stream_errors() > error_count, "the failure of the stream")
        [entry] = json.loads(cluster.run("backup", "status", "--json", check=False).stdout)["timelines"]
    finally:
        resume_processes(processes)

    assert datetime.fromisoformat(entry["complete_until"]) <= freeze_time
    wait_for_streams(cluster)
