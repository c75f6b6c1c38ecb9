"""Objects that arrive after their tenant was purged."""

from support.bucket_copies import lose_uploads
from support.control_plane import list_etcd_keys, list_stored_timelines, make_s3_client
from support.items import create_item_tenant, insert_item, list_items
from support.page_store import create_items, get_digest, list_cached_layers, list_objects, wait_for_log_line
from support.rpc import call_node
from support.waiting import wait_until


def test_late_uploads_are_deleted_after_a_restart_and_a_branch_keeps_its_layers(cluster):
    create_item_tenant(cluster, "root")
    cluster.run("tenant", "branch", "root", "purged")
    insert_item(cluster.get_url("purged"), 1)
    cluster.run("tenant", "flush", "purged")
    cluster.run("tenant", "branch", "purged", "child")
    timeline = cluster.get_tenant("purged")["timeline"]
    client = make_s3_client(cluster)

    def list_keys():
        return {entry["Key"] for entry in client.list_objects_v2(Bucket="baton", Prefix=timeline).get("Contents", [])}

    earlier_keys = list_keys()
    wal_key = next(key for key in earlier_keys if "/shard-" not in key)
    cluster.run("tenant", "delete", "purged", "--purge")
    wait_until(lambda: not list_etcd_keys(cluster, "/baton/v1/deletions/"), "the end of the deletion")
    # An upload of a keeper or a page server may also have arrived after the deletion.
    inherited_keys = {key for key in earlier_keys & list_keys() if "/shard-" in key}
    for node in cluster.list_nodes("pageserver"):
        cluster.kill_node(node["id"])
    layer_key = min(inherited_keys)
    late_keys = {wal_key, layer_key.replace("/shard-0-1/", "/shard-0-2/")}
    for key in late_keys:
        client.put_object(Bucket="baton", Key=key, Body=b"late")
    assert len(list_keys() & (inherited_keys | late_keys)) == len(inherited_keys) + 2
    for node in cluster.list_nodes("pageserver"):
        cluster.start_node(node["id"])

    wait_until(lambda: list_keys() == inherited_keys, "the deletion of the late objects")
    assert list_items(cluster.get_url("child")) == [1]
    cluster.run("tenant", "delete", "child", "--purge")
    wait_until(lambda: timeline not in list_stored_timelines(cluster), "the deletion of the inherited layers")


def test_late_upload_is_deleted_after_the_page_servers_lost_their_disks(cluster):
    create_item_tenant(cluster, "purged")
    cluster.run("tenant", "flush", "purged")
    timeline = cluster.get_tenant("purged")["timeline"]
    client = make_s3_client(cluster)
    key = client.list_objects_v2(Bucket="baton", Prefix=timeline)["Contents"][0]["Key"]
    cluster.run("tenant", "delete", "purged", "--purge")
    wait_until(lambda: not list_etcd_keys(cluster, "/baton/v1/deletions/"), "the end of the deletion")
    pageservers = cluster.list_nodes("pageserver")
    for node in pageservers:
        cluster.kill_node(node["id"], wipe=True)
    client.put_object(Bucket="baton", Key=key, Body=b"late")
    for node in pageservers:
        cluster.start_node(node["id"])
    wait_until(lambda: timeline not in list_stored_timelines(cluster), "the deletion of the object")


def test_restored_catalog_deletes_a_purged_tenant_that_is_copied_back(cluster):
    timeline = cluster.get_tenant()["timeline"]
    cluster.run("tenant", "flush", "main")
    client = make_s3_client(cluster)
    keys = [entry["Key"] for entry in client.list_objects_v2(Bucket="baton", Prefix=timeline)["Contents"]]
    contents = {key: client.get_object(Bucket="baton", Key=key)["Body"].read() for key in keys}
    cluster.run("tenant", "delete", "main", "--purge")
    wait_until(lambda: not list_etcd_keys(cluster, "/baton/v1/deletions/"), "the end of the deletion")
    call_node(cluster, "controller-1", "BackUpCatalogRequest", "", "Empty")
    cluster.kill_node("controller-1")
    cluster.kill_node("etcd-1", wipe=True)
    cluster.start_node("etcd-1")
    cluster.start_node("controller-1")
    wait_until(lambda: cluster.run("catalog", "restore", check=False).returncode == 0, "the restoration")

    for key, content in contents.items():
        client.put_object(Bucket="baton", Key=key, Body=content)

    wait_until(lambda: timeline not in list_stored_timelines(cluster), "the deletion of the objects")


def test_sweep_keeps_the_layers_of_a_branch_that_an_older_bucket_lacks(new_cluster):
    cluster = new_cluster
    cluster.start("--pageservers", "1")
    create_items(cluster, "main", 3_000)
    expected, timeline = get_digest(cluster, "main"), cluster.get_tenant()["timeline"]
    cluster.run("tenant", "flush", "main")
    layer_keys = set(list_objects(cluster, f"{timeline}/shard-0-1/layer-"))
    with lose_uploads(cluster):
        cluster.run("tenant", "branch", "main", "child")
        cluster.run("tenant", "flush", "child")
        # A deleted tenant does not repair itself before its undeletion.
        cluster.run("tenant", "delete", "child")
        wait_until(lambda: "archived" in cluster.run("tenant", "list", "--deleted").stdout, "the archival")
        cluster.run("tenant", "delete", "main", "--purge")
        cluster.stop_node("pageserver-1")
        for path in list_cached_layers(cluster, "pageserver-1"):
            if any(key.endswith(path.name) for key in layer_keys):
                path.unlink()
    cluster.start_node("pageserver-1")

    wait_for_log_line(cluster, "controller-1", "which may need the layers")
    assert layer_keys <= set(list_objects(cluster, timeline))
    cluster.run("tenant", "undelete", "child")
    assert get_digest(cluster, "child") == expected
    wait_until(lambda: not list_objects(cluster, f"{timeline}/shard-0-1/manifest"), "the next sweep")
