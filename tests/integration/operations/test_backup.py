"""The copy in a second bucket, and its restoration on a new cluster."""

import itertools
import json
import shutil
import subprocess
from urllib.parse import urlsplit

import pytest

from support.cluster import BATON, Cluster
from support.control_plane import make_s3_client
from support.load import WriteLoad
from support.page_store import (
    SMALL_LAYER_OPTIONS,
    create_items,
    get_digest,
    get_timeline,
    list_objects,
    repeat_in_background,
    update_items,
)
from support.storage import run_amcheck, wipe_compute_and_pageservers
from support.waiting import wait_until


def read_bucket_settings(cluster):
    lines = (cluster.directory / "nodes/keeper-1.toml").read_text().splitlines(keepends=True)
    return "".join(line for line in lines if line.startswith("object_store."))


class SecondBucket(Cluster):
    """The blob service of a further local cluster."""

    def start(self):
        super().start("--keepers=1", "--pageservers=1", "--agents=1")
        self.settings_path = self.directory / "backup.toml"
        self.settings_path.write_text(read_bucket_settings(self))
        self.secret_path = self.directory / "saved-secret"

    def create_backup(self, cluster, *flags, **options):
        return cluster.run("backup", "create", "--to", self.settings_path, "--json", *flags, **options)

    def restore_backup(self, cluster, **options):
        flags = ["--from", self.settings_path, "--secret-file", self.secret_path, "--json"]
        return cluster.run("backup", "restore", *flags, **options)

    def replace_cluster(self, cluster, node_options=None):
        """Keeps only the secret file, and starts a cluster with another address and secret in that directory."""
        shutil.copy(cluster.directory / "secret", self.secret_path)
        cluster.destroy()
        cluster.host = Cluster(cluster.directory).host
        cluster.start(node_options=node_options)

    def recover_cluster(self, cluster, node_options=None):
        self.replace_cluster(cluster, node_options)
        cluster.run("tenant", "delete", "main", "--purge")
        self.restore_backup(cluster)


@pytest.fixture
def bucket(tmp_path):
    bucket = SecondBucket(tmp_path / "bucket")
    try:
        bucket.start()
        yield bucket
    finally:
        bucket.destroy()


def test_new_cluster_gets_tenants_options_passwords_and_retained_histories(cluster, bucket):
    cluster.create_tenant("depot", "--shards=2", "--replicas=1", "--retention=0s", settings={"work_mem": "7MB"})
    cluster.create_tenant("deleted")
    for name in ("main", "depot", "deleted"):
        create_items(cluster, name, 500)
    early_digest, [(early_time,)] = get_digest(cluster, "main"), cluster.query("SELECT clock_timestamp()::text")
    update_items(cluster, "main")
    replaced_digest, [(replaced_time,)] = get_digest(cluster, "main"), cluster.query("SELECT clock_timestamp()::text")
    cluster.run("tenant", "flush", "main")
    cluster.run("tenant", "branch", "main", "branch", "--no-start")
    cluster.run("tenant", "restore", "main", "--at", early_time)
    update_items(cluster, "main")
    expected_digests = {name: get_digest(cluster, name) for name in ("main", "depot", "deleted")}
    cluster.run("tenant", "delete", "deleted")
    password = urlsplit(cluster.get_url("depot")).password
    summary = json.loads(bucket.create_backup(cluster).stdout)
    assert (summary["tenant_count"], summary["retained_history_count"]) == (3, 2)
    assert not any(password.encode() in path.read_bytes() for path in list_objects(bucket, "baton-backup/").values())

    bucket.replace_cluster(cluster)
    assert "--secret-file" in bucket.create_backup(cluster, check=False).stderr
    assert "another cluster" in bucket.create_backup(cluster, "--secret-file", bucket.secret_path, check=False).stderr
    assert 'another tenant "main"' in bucket.restore_backup(cluster, check=False).stderr
    cluster.run("tenant", "delete", "main", "--purge")
    bucket.restore_backup(cluster)

    assert urlsplit(cluster.get_url("depot")).password == password
    assert cluster.query("SHOW work_mem", name="depot", replica=True) == [("7MB",)]
    cluster.run("tenant", "undelete", "deleted")
    cluster.run("tenant", "branch", "main", "early", "--at", early_time)
    cluster.run("tenant", "branch", "main", "replaced", "--at", replaced_time)
    expected_digests |= {"branch": replaced_digest, "early": early_digest, "replaced": replaced_digest}
    assert {name: get_digest(cluster, name) for name in expected_digests} == expected_digests

    # A repetition changes nothing, and the new cluster takes the second bucket over.
    update_items(cluster, "depot")
    expected_digest = get_digest(cluster, "depot")
    assert json.loads(bucket.restore_backup(cluster).stdout)["copied_bytes"] == 0
    bucket.create_backup(cluster, "--secret-file", bucket.secret_path)
    assert "on a new cluster" in bucket.restore_backup(cluster, check=False).stderr
    bucket.recover_cluster(cluster)
    assert get_digest(cluster, "depot") == expected_digest


def test_backup_is_consistent_during_compaction_deletion_branches_and_splits(new_cluster, bucket):
    cluster, node_options = new_cluster, {**SMALL_LAYER_OPTIONS, "pageserver.manifest_history_layers": 4}
    url = cluster.start(node_options=node_options)
    cluster.run("tenant", "set", "main", "--retention=2s")
    create_items(cluster, "main", 2000)
    step_numbers, finished_steps = itertools.count(1), []

    def change_storage():
        step_number = next(step_numbers)
        update_items(cluster, "main")
        cluster.run("tenant", "flush", "main")
        cluster.run("tenant", "branch", "main", f"branch{step_number}", "--no-start")
        cluster.run("tenant", "delete", f"branch{step_number - 2}", "--purge", "--if-exists")
        if step_number in (4, 8):
            cluster.run("tenant", "split", "main")
        finished_steps.append(step_number)

    # The source deletes objects while a run is still copying them.
    bucket.run("blob", "fault", "--latency-ms=100")
    with WriteLoad(url) as load, repeat_in_background(change_storage):
        wait_until(lambda: len(finished_steps) >= 2, "the first branches")
        for _ in range(2):
            acknowledged_rows = load.acknowledged.copy()
            bucket.create_backup(cluster)
    bucket.run("blob", "fault", "--clear")

    bucket.recover_cluster(cluster, node_options)
    load.url, load.acknowledged = cluster.get_url(), acknowledged_rows
    load.check_durability()
    # The layers that the branches share with the tenant must outlive it.
    cluster.run("tenant", "delete", "main", "--purge")
    names = [tenant["name"] for tenant in cluster.get_status()["tenants"]]
    for name in names:
        assert cluster.query("SELECT count(*), count(DISTINCT version) FROM item", name=name) == [(2000, 1)]
    wipe_compute_and_pageservers(cluster, names[0])
    run_amcheck(cluster.get_url(names[0], admin=True))


def test_backup_is_incremental_and_survives_an_interrupted_run(new_cluster, bucket):
    cluster = new_cluster
    cluster.start(node_options={"pageserver.memtable_size": "1MB"})
    cluster.create_tenant("purged", "--no-start")
    purged_timeline = get_timeline(cluster, "purged")
    create_items(cluster, "main", 4000)
    cluster.run("tenant", "flush", "main")
    first_bytes = json.loads(bucket.create_backup(cluster).stdout)["copied_bytes"]
    assert list_objects(bucket, purged_timeline)
    cluster.run("tenant", "delete", "purged", "--purge")
    update_items(cluster, "main", "id = 1")
    expected_digest, earlier_keys = get_digest(cluster, "main"), list_objects(bucket, "baton-backup/objects/")
    assert json.loads(bucket.create_backup(cluster).stdout)["copied_bytes"] < first_bytes
    new_keys = list_objects(bucket, "baton-backup/objects/").keys() - earlier_keys
    assert new_keys and not {key.split(".")[0] for key in new_keys} & {key.split(".")[0] for key in earlier_keys}
    assert not list_objects(bucket, purged_timeline)

    for _ in range(4):
        update_items(cluster, "main", "id < 1000")
        cluster.run("tenant", "flush", "main")
    object_count = len(list_objects(bucket, "baton-backup/"))
    bucket.run("blob", "fault", "--latency-ms=200")
    command = [BATON, "--dir", cluster.directory, "backup", "create", "--jobs=1", "--to", bucket.settings_path]
    with subprocess.Popen(command) as process:
        wait_until(lambda: len(list_objects(bucket, "baton-backup/")) >= object_count + 2, "two further objects")
        process.kill()
    bucket.run("blob", "fault", "--clear")

    bucket.replace_cluster(cluster)
    cluster.run("tenant", "delete", "main", "--purge")
    cluster.stop_node("controller-1")
    assert bucket.restore_backup(cluster, check=False).returncode == 1
    cluster.start_node("controller-1")
    assert json.loads(bucket.restore_backup(cluster).stdout)["copied_bytes"] == 0
    assert get_digest(cluster, "main") == expected_digest


def test_unreadable_tenant_keeps_its_previous_copy_and_delays_no_other(cluster, bucket):
    cluster.create_tenant("damaged")
    for name in ("main", "damaged"):
        create_items(cluster, name, 100)
    bucket.create_backup(cluster)
    update_items(cluster, "main")
    expected_digests = {name: get_digest(cluster, name) for name in ("main", "damaged")}
    manifest_key = f"{get_timeline(cluster, 'damaged')}/shard-0-1/manifest"
    make_s3_client(cluster).put_object(Bucket="baton", Key=manifest_key, Body=b"damaged")

    result = bucket.create_backup(cluster, check=False)
    assert result.returncode == 1 and "tenant damaged" in result.stderr and "1 of 2" in result.stderr
    bucket.recover_cluster(cluster)
    assert {name: get_digest(cluster, name) for name in expected_digests} == expected_digests


def test_backup_from_a_site_directory_names_a_tenant_without_a_quorum(cluster, bucket, tmp_path):
    site = Cluster(tmp_path / "site")
    site.run("credentials", "--etcd", f"https://{cluster.get_node('etcd-1')['address']}", "--proxy-host", "localhost")
    shutil.copy(cluster.directory / "secret", site.directory)
    (site.directory / "site.toml").write_text(read_bucket_settings(cluster) + '[keeper]\ndata_dir = "keeper"\n')
    assert "unknown" in site.run("backup", "create", "--to", site.directory / "site.toml", check=False).stderr
    (tmp_path / "own.toml").write_text(read_bucket_settings(cluster))
    assert "own bucket" in site.run("backup", "create", "--to", tmp_path / "own.toml", check=False).stderr
    create_items(cluster, "main", 100)
    expected_digest = get_digest(cluster, "main")
    cluster.run("tenant", "flush", "main")
    for node_id in ("keeper-1", "keeper-2"):
        cluster.kill_node(node_id)

    result = bucket.create_backup(site, check=False)
    assert result.returncode == 1 and "may lack commits" in result.stderr
    bucket.recover_cluster(cluster)
    assert get_digest(cluster, "main") == expected_digest
