"""An etcd that may be older than the catalog's backup, whatever its revision is."""

import pytest

from support.api import ApiClient
from support.control_plane import call_etcd, list_etcd_keys, list_stored_timelines, make_s3_client
from support.items import create_item_tenant, insert_item, list_items
from support.restored_machines import advance_revision, copy_disks, restore_and_change_etcd, restore_disks, start_nodes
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


def restore_catalog_and_get_log_quota(cluster):
    wait_until(lambda: not list_etcd_keys(cluster, "/baton/v1/catalog/identity"), "the rejection of etcd")
    cluster.run("catalog", "restore")
    client = ApiClient(cluster, "read")
    wait_until(lambda: client.get_status("GET", "/v1/tenants/main") == 200, "an accepted token")
    return client.fetch_result("GET", "/v1/tenants/main")["log_quota_bytes"]


def test_restoration_keeps_a_log_quota_that_was_set_on_an_older_copy_of_etcd(cluster, tmp_path):
    restore_and_change_etcd(cluster, tmp_path)
    cluster.start_node("blob-1")

    assert restore_catalog_and_get_log_quota(cluster) == 2 * 2**30


def test_restoration_discards_a_log_quota_that_was_replaced_after_the_copy_of_etcd(cluster, tmp_path):
    cluster.stop()
    start_nodes(cluster, [node_id for node_id in cluster.list_local_node_ids() if node_id != "blob-1"])
    wait_for_unproven_etcd(cluster)
    cluster.run("tenant", "set", "main", "--log-quota=2GB")
    assert list_etcd_keys(cluster, "/baton/v1/quota_requests/main/")
    cluster.stop()
    copy_disks(cluster, ["etcd-1"], tmp_path)
    cluster.start()
    cluster.run("tenant", "set", "main", "--log-quota=3GB")
    call_node(cluster, "controller-1", "BackUpCatalogRequest", "", "Empty")
    cluster.stop()
    restore_disks(cluster, ["etcd-1"], tmp_path)
    start_nodes(cluster, cluster.list_local_node_ids())

    assert restore_catalog_and_get_log_quota(cluster) == 3 * 2**30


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


def test_shorter_retention_in_an_older_copy_of_etcd_expires_no_history(cluster, tmp_path):
    url = create_item_tenant(cluster, "depot", "--retention=1s")
    cluster.stop()
    copy_disks(cluster, ["etcd-1"], tmp_path)
    cluster.start()
    cluster.run("tenant", "set", "depot", "--retention=10m")
    time_text = insert_item(url, 1)
    insert_item(url, 2)
    cluster.run("tenant", "flush", "depot")
    call_node(cluster, "controller-1", "BackUpCatalogRequest", "", "Empty")
    cluster.stop()
    for path in list(cluster.directory.rglob("catalog.cache")):
        path.unlink()
    restore_disks(cluster, ["etcd-1"], tmp_path)
    start_nodes(cluster, [node_id for node_id in cluster.list_local_node_ids() if node_id != "controller-1"])

    wait_until(lambda: not list_etcd_keys(cluster, "/baton/v1/catalog/identity"), "the rejection by a page server")
    cluster.start_node("controller-1")
    cluster.run("catalog", "restore")
    cluster.run("tenant", "branch", "depot", "past", "--at", time_text)
    assert list_items(cluster.get_url("past")) == [1]


def test_restoration_without_the_backup_gets_its_later_tenants_afterwards(cluster, tmp_path):
    url = restore_and_change_etcd(cluster, tmp_path)
    keeper_ids = ["keeper-1", "keeper-2", "keeper-3"]
    for keeper_id in keeper_ids:
        cluster.stop_node(keeper_id)
    cluster.kill_node("etcd-1", wipe=True)
    cluster.start_node("etcd-1")
    assert "Restored 1 tenants" in cluster.run("catalog", "restore", "--skip-unreachable").stdout

    cluster.start_node("blob-1")
    wait_until(lambda: "late" in cluster.run("tenant", "list").stdout, "the tenant that only the backup has")
    start_nodes(cluster, keeper_ids)
    assert "Restored 0 tenants" in cluster.run("catalog", "restore").stdout
    assert "needs an empty etcd" in cluster.run("catalog", "restore", check=False).stderr
    cluster.run("tenant", "create", "late", "--if-not-exists")
    assert list_items(url) == [1]


def test_options_and_tokens_await_object_storage_only_after_a_restart_of_all_nodes(cluster):
    client = ApiClient(cluster, "read")

    def is_corroborated():
        return "true" in call_node(cluster, "keeper-1", "CatalogCorroboration", "", "CatalogCorroboration")

    wait_until(is_corroborated, "the corroboration on keeper-1")
    cluster.stop_node("blob-1")
    cluster.stop_node("controller-1")
    cluster.start_node("controller-1")
    wait_for_unproven_etcd(cluster)
    wait_until(lambda: client.get_status("GET", "/v1/tenants/main") == 200, "an accepted token")
    cluster.run("tenant", "set", "main", "--cpu=200")

    cluster.stop()
    start_nodes(cluster, [node_id for node_id in cluster.list_local_node_ids() if node_id != "blob-1"])
    wait_for_unproven_etcd(cluster)
    assert client.get_status("GET", "/v1/tenants/main") == 503
    assert "etcd may be an older copy" in cluster.run("tenant", "set", "main", "--protect", check=False).stderr
    cluster.start_node("blob-1")
    wait_until(lambda: client.get_status("GET", "/v1/tenants/main") == 200, "an accepted token")
    assert not client.fetch_result("GET", "/v1/tenants/main")["is_protected"]
