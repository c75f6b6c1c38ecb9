"""An older copy of etcd whose revision has overtaken the catalog's backup."""

import shutil

from support.control_plane import call_etcd, encode_base64, list_etcd_keys
from support.items import insert_item, list_items, run_sql
from support.rpc import call_node
from support.waiting import wait_until


def advance_revision(cluster):
    """Writes a key outside the catalog, and returns etcd's revision."""
    return int(call_etcd(cluster, "kv/put", {"key": encode_base64("/test/revision")})["header"]["revision"])


def test_older_copy_of_etcd_is_rejected_after_a_change_during_an_object_storage_outage(cluster, tmp_path):
    etcd_directory = cluster.directory / "data/etcd-1"
    cluster.stop_node("etcd-1")
    shutil.copytree(etcd_directory, tmp_path / "etcd-1")
    cluster.start_node("etcd-1")
    creation = ["tenant", "create", "late", "--if-not-exists"]
    wait_until(lambda: cluster.run(*creation, check=False).returncode == 0, "the creation")
    url = cluster.get_url("late")
    run_sql(url, "CREATE TABLE item (id int)")
    insert_item(url, 1)
    call_node(cluster, "controller-1", "BackUpCatalogRequest", "", "Empty")
    cluster.stop_node("controller-1")
    backup_revision = advance_revision(cluster)
    cluster.stop()

    for path in list(cluster.directory.rglob("catalog.cache")):
        path.unlink()
    shutil.rmtree(etcd_directory)
    shutil.move(tmp_path / "etcd-1", etcd_directory)
    for node_id in cluster.list_local_node_ids():
        if node_id != "blob-1":
            cluster.start_node(node_id)
    while advance_revision(cluster) <= backup_revision:
        pass
    cluster.run("tenant", "set", "main", "--log-quota=2GB")
    cluster.start_node("blob-1")

    wait_until(lambda: not list_etcd_keys(cluster, "/baton/v1/catalog/identity"), "the rejection of etcd")
    assert "Restored 2 tenants" in cluster.run("catalog", "restore").stdout
    assert cluster.get_url("late") == url
    cluster.run("tenant", "flush", "late")
    cluster.run(*creation)
    assert list_items(url) == [1]
