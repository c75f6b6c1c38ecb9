"""`tenant recover` ends a timeline without a record. Its copy is replaced only if it has no later commits."""

import shutil
import subprocess

import pytest

from support.control_plane import make_s3_client
from support.forked_logs import attach_first_history, write_two_histories
from support.items import create_item_tenant, insert_item, list_items, run_sql
from support.page_store import list_objects
from support.second_bucket import wait_for_streams
from support.waiting import wait_until


def recover_tenants(cluster, names):
    cluster.wipe_nodes(["keeper-1", "keeper-2"])
    for name in names:
        arguments = ["tenant", "recover", name, "--accept-data-loss"]
        wait_until(lambda: cluster.run(*arguments, check=False).returncode == 0, f"the recovery of {name}")


@pytest.mark.parametrize("is_streamed", [False, True])
def test_copy_keeps_the_commits_that_a_recovery_has_lost(cluster, bucket, tmp_path, is_streamed):
    cluster.run("tenant", "delete", "main", "--purge")
    names = ["restored", "continued"]
    for name in names:
        insert_item(create_item_tenant(cluster, name), 1)
        cluster.run("tenant", "flush", name)
    cluster.stop()
    subprocess.run(["cp", "-a", "--sparse=always", cluster.directory, tmp_path / "snapshot"], check=True)
    cluster.run("up")
    if is_streamed:
        bucket.run_backup(cluster, "create", "--continuous")
    for name in names:
        # No background activity of the reverted site writes as much WAL.
        run_sql(cluster.get_url(name), "CREATE TABLE filler AS SELECT generate_series(1, 100000)")
        insert_item(cluster.get_url(name), 2)
    wait_for_streams(cluster) if is_streamed else bucket.run_backup(cluster, "create")
    cluster.destroy()
    shutil.move(tmp_path / "snapshot", cluster.directory)
    cluster.run("up")
    cluster.run("tenant", "delete", "main", "--purge")
    recover_tenants(cluster, names)

    for _ in range(2):
        error = bucket.read_error(cluster, "create")
        assert error.count("the backup keeps its copy") == 2 and "baton-backup/index" not in error
    cluster.run("tenant", "delete", "restored", "--purge")
    bucket.read_error(cluster, "create")
    bucket.run_backup(cluster, "restore", "--tenant=restored", "--accept-data-loss")
    assert list_items(cluster.get_url("restored")) == [1, 2]
    bucket.run_backup(cluster, "create", "--tenant=restored")
    make_s3_client(bucket).delete_object(Bucket="baton", Key="baton-backup/index")
    bucket.run_backup(cluster, "create")
    bucket.run_backup(cluster, "verify")


def test_copy_keeps_the_commits_that_a_longer_recovered_history_lacks(cluster, bucket, tmp_path):
    insert_item(create_item_tenant(cluster, "depot"), 1)
    cluster.stop()
    subprocess.run(["cp", "-a", "--sparse=always", cluster.directory, tmp_path / "snapshot"], check=True)
    cluster.run("up")
    insert_item(cluster.get_url("depot"), 2)
    bucket.run_backup(cluster, "create", "--tenant=depot")
    cluster.destroy()
    shutil.move(tmp_path / "snapshot", cluster.directory)
    cluster.run("up")
    run_sql(cluster.get_url("depot"), "CREATE TABLE filler AS SELECT generate_series(1, 100000)")
    cluster.run("tenant", "flush", "depot")
    recover_tenants(cluster, ["depot"])

    assert "keeps its copy" in bucket.read_error(cluster, "create", "--tenant=depot")
    bucket.run_backup(bucket, "restore", "--accept-data-loss")
    assert list_items(bucket.get_url("depot")) == [1, 2]


def test_copy_keeps_the_diverged_history_that_a_recovery_has_discarded(cluster, bucket, tmp_path):
    write_two_histories(cluster, tmp_path / "snapshot", longer_history="first")
    bucket.run_backup(cluster, "create")
    attach_first_history(cluster)
    cluster.run("tenant", "recover", "main", "--accept-data-loss")

    assert "keeps its copy" in bucket.read_error(cluster, "create")
    bucket.run("tenant", "delete", "main", "--purge")
    bucket.run_backup(bucket, "restore", "--accept-data-loss")
    assert bucket.query("SELECT count(*) FROM notes WHERE history = 'second'") == [(10,)]


def test_continuous_backup_follows_a_recovery_that_has_lost_no_commit(cluster, bucket):
    cluster.run("tenant", "delete", "main", "--purge")
    url = create_item_tenant(cluster, "depot")
    bucket.run_backup(cluster, "create", "--continuous")
    insert_item(url, 1)
    wait_for_streams(cluster)
    recover_tenants(cluster, ["depot"])
    insert_item(url, 2)

    wait_for_streams(cluster)
    assert not list_objects(bucket, "diverged/")
    bucket.run_backup(bucket, "restore", "--accept-data-loss")
    assert list_items(bucket.get_url("depot")) == [1, 2]
