"""The continuous backup can be replaced, and an older copy of the cluster's bucket does not end, revive or block it."""

import json
import re
import threading
import time
from urllib.parse import urlsplit

import pytest

from support.control_plane import make_s3_client
from support.holding_relay import HoldingRelay
from support.items import create_item_tenant, insert_item, list_items, run_sql
from support.page_store import list_objects
from support.restored_machines import copy_disks, restore_disks
from support.second_bucket import destroy_site, wait_for_streams
from support.tenant_records import rewrite_record
from support.waiting import wait_until

JOB_KEY = "backup-jobs/continuous"


def restart_controller(cluster):
    cluster.stop_node("controller-1")
    cluster.start_node("controller-1")


def get_continuous_bucket(cluster):
    return json.loads(cluster.run("backup", "status", "--json").stdout)["continuous_bucket"]


@pytest.mark.parametrize("change", ["missing_layers", "passphrase"])
def test_repeated_command_returns_once_the_index_has_a_new_copy(new_cluster, bucket, change):
    cluster = new_cluster
    cluster.start(node_options={"pageserver.memtable_size": "1MB"})
    url = create_item_tenant(cluster, "depot")
    if change == "missing_layers":
        # The copy of these layers takes longer than the start of the stream.
        run_sql(url, "INSERT INTO item SELECT generate_series(1, 1500000)")
    cluster.run("tenant", "delete", "main", "--purge")
    cluster.run("tenant", "flush", "depot")
    bucket.run_backup(cluster, "create", "--continuous")
    if change == "passphrase":
        bucket.settings_path.write_text('passphrase = "the second passphrase"\n' + bucket.settings_path.read_text())
    else:
        for key in list_objects(bucket, "baton-backup/objects/"):
            make_s3_client(bucket).delete_object(Bucket="baton", Key=key)
    bucket.run("blob", "fault", "--latency-ms=200")

    bucket.run_backup(cluster, "create", "--continuous")

    destroy_site(cluster)
    bucket.run("blob", "fault", "--clear")
    bucket.run_backup(bucket, "verify")


def test_backup_continues_without_its_job_object_and_stays_stopped_with_it(cluster, bucket):
    client = make_s3_client(cluster)
    url = create_item_tenant(cluster, "depot")
    bucket.run_backup(cluster, "create", "--continuous")
    content = client.get_object(Bucket="baton", Key=JOB_KEY)["Body"].read()
    client.delete_object(Bucket="baton", Key=JOB_KEY)
    restart_controller(cluster)
    assert get_continuous_bucket(cluster) is not None
    insert_item(url, 1)
    wait_for_streams(cluster)
    cluster.run("backup", "stop")

    client.put_object(Bucket="baton", Key=JOB_KEY, Body=content)
    restart_controller(cluster)
    assert get_continuous_bucket(cluster) is None and not list_objects(cluster, JOB_KEY)
    bucket.run_backup(bucket, "restore", "--tenant=depot", "--accept-data-loss")
    assert list_items(bucket.get_url("depot")) == [1]


def test_unreadable_job_objects_block_no_backup(cluster, bucket):
    def write_unreadable_job(key):
        make_s3_client(cluster).put_object(Bucket="baton", Key=key, Body=b"encrypted with a former secret" * 4)

    write_unreadable_job(JOB_KEY)
    assert JOB_KEY in cluster.run("backup", "status", check=False).stderr
    bucket.run_backup(cluster, "create", "--continuous")
    write_unreadable_job(JOB_KEY)
    assert get_continuous_bucket(cluster) is not None

    write_unreadable_job(JOB_KEY)
    write_unreadable_job("backup-jobs/restoration-0000000000000001")
    restart_controller(cluster)
    wait_for_streams(cluster)
    assert "restoration-0000000000000001" in cluster.run("backup", "status", check=False).stderr


def test_stop_by_a_controller_of_the_previous_release_outlasts_its_upgrade(cluster, bucket):
    bucket.run_backup(cluster, "create", "--continuous")
    cluster.stop_node("controller-1")
    # Release 0.2.0 registers its version (field 20), and its `backup stop` deletes only the object.
    rewrite_record(cluster, "/baton/v1/catalog/nodes/controller-1", lambda message: message + b"\xa2\x01\x050.2.0")
    make_s3_client(cluster).delete_object(Bucket="baton", Key=JOB_KEY)
    cluster.start_node("controller-1")

    cluster.run("tenant", "create", "depot", "--no-start")
    assert get_continuous_bucket(cluster) is None and not list_objects(cluster, JOB_KEY)


def test_older_copy_of_etcd_does_not_resume_a_stopped_backup(cluster, bucket, tmp_path):
    bucket.run_backup(cluster, "create", "--continuous")
    cluster.stop_node("etcd-1")
    copy_disks(cluster, ["etcd-1"], tmp_path)
    cluster.start_node("etcd-1")
    wait_until(lambda: cluster.run("backup", "stop", check=False).returncode == 0, "the stop")
    cluster.stop_node("etcd-1")
    restore_disks(cluster, ["etcd-1"], tmp_path)
    cluster.start_node("etcd-1")

    wait_until(lambda: cluster.run("catalog", "restore", check=False).returncode == 0, "the rejection of etcd")
    restart_controller(cluster)
    cluster.create_tenant("depot", "--no-start")
    assert get_continuous_bucket(cluster) is None and not list_objects(cluster, JOB_KEY)


def test_idle_backup_writes_a_lost_index_again(new_cluster, bucket):
    cluster = new_cluster
    cluster.start(node_options={"controller.backup_interval": "2s"})
    cluster.run("tenant", "delete", "main", "--purge")
    cluster.create_tenant("depot", "--suspend-after=1s")
    cluster.query("CREATE TABLE item AS SELECT 1 AS id", name="depot")
    wait_until(lambda: cluster.get_tenant("depot")["state"] == "suspended", "the suspension", timeout=60)
    bucket.run_backup(cluster, "create", "--continuous")
    time.sleep(5)  # The copies that follow the start would write the index too.

    make_s3_client(bucket).delete_object(Bucket="baton", Key="baton-backup/index")

    def is_verified():
        result = bucket.run_backup(cluster, "verify", check=False)
        return result.returncode == 0 and "depot" in {entry["name"] for entry in json.loads(result.stdout)["timelines"]}

    wait_until(is_verified, "the new index", timeout=45, interval=0.5)


def test_stopped_backup_does_not_take_the_index_after_a_delayed_read(cluster, bucket):
    def get_index_version():
        return client.head_object(Bucket="baton", Key="baton-backup/index")["ETag"]

    client, should_hold = make_s3_client(bucket), threading.Event()
    address = urlsplit(client.meta.endpoint_url).netloc
    with HoldingRelay(f"postgresql://{address}", "^GET \\S+/index ", False, should_hold.is_set) as relay:
        settings = re.sub("endpoint = .*", f'endpoint = "http://{relay.address}"', bucket.settings_path.read_text())
        bucket.settings_path.write_text(settings)
        bucket.run_backup(cluster, "create", "--continuous")
        cluster.stop_node("controller-1")
        should_hold.set()
        cluster.start_node("controller-1")
        relay.wait_until_holding()
        with relay.hold_all_bytes():
            cluster.run("backup", "stop")
            expected_version = get_index_version()
            relay.release()
        time.sleep(2)  # The write would follow the read at once.

        assert get_index_version() == expected_version
