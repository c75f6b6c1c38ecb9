"""An older copy of etcd whose revision has overtaken the catalog's backup."""

from support.control_plane import list_etcd_keys
from support.items import list_items
from support.restored_machines import restore_and_change_etcd
from support.waiting import wait_until


def test_older_copy_of_etcd_is_rejected_after_a_change_during_an_object_storage_outage(cluster, tmp_path):
    url = restore_and_change_etcd(cluster, tmp_path)
    cluster.start_node("blob-1")

    wait_until(lambda: not list_etcd_keys(cluster, "/baton/v1/catalog/identity"), "the rejection of etcd")
    assert "Restored 2 tenants" in cluster.run("catalog", "restore").stdout
    assert cluster.get_url("late") == url
    cluster.run("tenant", "flush", "late")
    cluster.run("tenant", "create", "late", "--if-not-exists")
    assert list_items(url) == [1]
