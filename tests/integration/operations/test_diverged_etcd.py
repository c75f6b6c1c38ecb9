"""An etcd that may be older than the catalog's backup, whatever its revision is."""

import pytest

from support.control_plane import call_etcd, list_etcd_keys, list_stored_timelines, make_s3_client
from support.items import list_items
from support.restored_machines import advance_revision, restore_and_change_etcd
from support.rpc import call_node
from support.waiting import wait_until


def wait_for_unproven_etcd(cluster):
    wait_until(
        lambda: ["object storage"] in [wait["awaited_nodes"] for wait in cluster.get_node("controller-1")["waits"]],
        "the controller's wait",
    )


def test_older_copy_of_etcd_is_rejected_after_a_change_during_an_object_storage_outage(cluster, tmp_path):
    url = restore_and_change_etcd(cluster, tmp_path)
    cluster.start_node("blob-1")

    wait_until(lambda: not list_etcd_keys(cluster, "/baton/v1/catalog/identity"), "the rejection of etcd")
    assert "Restored 2 tenants" in cluster.run("catalog", "restore").stdout
    assert cluster.get_url("late") == url
    cluster.run("tenant", "flush", "late")
    cluster.run("tenant", "create", "late", "--if-not-exists")
    assert list_items(url) == [1]


def test_older_copy_of_etcd_is_rejected_after_a_compaction(cluster, tmp_path):
    url = restore_and_change_etcd(cluster, tmp_path)
    assert "header" in call_etcd(cluster, "kv/compaction", {"revision": advance_revision(cluster)})
    wait_for_unproven_etcd(cluster)
    cluster.start_node("blob-1")

    with pytest.raises(AssertionError, match="lost its data"):
        call_node(cluster, "controller-1", "BackUpCatalogRequest", "", "Empty")
    assert "Restored 2 tenants" in cluster.run("catalog", "restore").stdout
    assert cluster.get_url("late") == url


def test_no_data_is_deleted_while_the_backup_is_unreadable(cluster):
    timeline = cluster.get_tenant()["timeline"]
    cluster.stop_node("controller-1")
    client = make_s3_client(cluster)
    backup = client.get_object(Bucket="baton", Key="catalog.backup")["Body"].read()
    client.put_object(Bucket="baton", Key="catalog.backup", Body=b"damaged")
    cluster.start_node("controller-1")
    wait_for_unproven_etcd(cluster)

    cluster.run("tenant", "delete", "main", "--purge")
    wait_until(lambda: "etcd may be an older copy" in cluster.read_log("controller-1"), "a postponed deletion")
    assert timeline in list_stored_timelines(cluster)
    client.put_object(Bucket="baton", Key="catalog.backup", Body=backup)
    wait_until(lambda: timeline not in list_stored_timelines(cluster), "the deletion")
