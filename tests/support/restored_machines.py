"""Restores the disks of nodes from copies that are older than object storage."""

import shutil

from support.control_plane import call_etcd, encode_base64
from support.items import insert_item, run_sql
from support.rpc import call_node
from support.waiting import wait_until


def copy_disks(cluster, node_ids, output_directory):
    for node_id in node_ids:
        shutil.copytree(
            cluster.directory / "data" / node_id, output_directory / node_id, ignore=shutil.ignore_patterns("*.sock")
        )


def restore_disks(cluster, node_ids, input_directory):
    for node_id in node_ids:
        shutil.rmtree(cluster.directory / "data" / node_id)
        shutil.move(input_directory / node_id, cluster.directory / "data" / node_id)


def start_nodes(cluster, node_ids):
    for node_id in node_ids:
        cluster.start_node(node_id)


def wait_for_keepers(cluster, timeline):
    def is_active(keeper_id):
        return "status: ACTIVE" in call_node(
            cluster, keeper_id, "GetLogStateRequest", f"timeline: 0x{timeline}", "LogState"
        )

    wait_until(lambda: all(map(is_active, ["keeper-1", "keeper-2", "keeper-3"])), "three active keepers")


def flush_tenant(cluster):
    cluster.run("tenant", "flush", "main")


def restore_machines(cluster, backup_directory, stopped_roles=("agent",), upload_commits=flush_tenant):
    """Restores all nodes but the bucket to before items 1 and 2, and returns a time between their commits."""
    url = cluster.get_url()
    timeline = cluster.get_tenant()["timeline"]
    run_sql(url, "CREATE TABLE item (id int)")
    node_ids = [node_id for node_id in cluster.list_local_node_ids() if node_id != "blob-1"]
    cluster.stop()
    copy_disks(cluster, node_ids, backup_directory)
    cluster.start()
    insert_item(url, 1)
    [(time_text,)] = cluster.query("SELECT to_json(clock_timestamp())")
    insert_item(url, 2)
    upload_commits(cluster)
    cluster.stop()
    restore_disks(cluster, node_ids, backup_directory)
    started_ids = [node_id for node_id in cluster.list_local_node_ids() if not node_id.startswith(stopped_roles)]
    start_nodes(cluster, sorted(started_ids, key=lambda node_id: node_id == "controller-1"))
    wait_for_keepers(cluster, timeline)
    return time_text


def advance_revision(cluster):
    """Writes a key outside the catalog, and returns etcd's revision."""
    return int(call_etcd(cluster, "kv/put", {"key": encode_base64("/test/revision")})["header"]["revision"])


def restore_and_change_etcd(cluster, backup_directory):
    """Restores etcd to before tenant "late", and changes a tenant at a revision above that of the catalog's backup.

    Leaves object storage stopped, and returns the URL of "late", which has item 1.
    """
    etcd_directory = cluster.directory / "data/etcd-1"
    cluster.stop_node("etcd-1")
    shutil.copytree(etcd_directory, backup_directory / "etcd-1")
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
    shutil.move(backup_directory / "etcd-1", etcd_directory)
    for node_id in cluster.list_local_node_ids():
        if node_id != "blob-1":
            cluster.start_node(node_id)
    while advance_revision(cluster) <= backup_revision:
        pass
    cluster.run("tenant", "set", "main", "--log-quota=2GB")
    return url
