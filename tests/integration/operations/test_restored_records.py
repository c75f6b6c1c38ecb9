"""The records that `catalog restore` must not take from an older etcd or backup."""

import re
import shutil
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.control_plane import list_etcd_keys
from support.items import create_item_tenant, insert_item, list_items
from support.rpc import call_node
from support.waiting import wait_until


def test_older_node_records_are_replaced(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.start("--keepers=4")
    etcd_directory = cluster.directory / "data/etcd-1"
    cluster.stop_node("etcd-1")
    shutil.copytree(etcd_directory, tmp_path / "copy")
    cluster.start_node("etcd-1")
    wait_until(lambda: cluster.run("node", "drain", "keeper-4", check=False).returncode == 0, "the drain")
    cluster.stop_node("keeper-4")
    wait_until(
        lambda: cluster.run("node", "drain", "keeper-4", "--unregister", check=False).returncode == 0, "the removal"
    )
    # `node start` waits for an answer at each of these addresses, so the page servers exchange theirs.
    address = cluster.get_node("pageserver-1")["address"]
    paths = [cluster.directory / f"nodes/pageserver-{number}.toml" for number in (1, 2)]
    listen_lines = [re.search("(?m)^listen = .*", path.read_text())[0] for path in paths]
    for path, line in zip(paths, reversed(listen_lines)):
        cluster.stop_node(path.stem)
        path.write_text(re.sub("(?m)^listen = .*", line, path.read_text()))
    with ThreadPoolExecutor() as pool:
        list(pool.map(cluster.start_node, [path.stem for path in paths]))
    wait_until(
        lambda: [node["address"] == address for node in cluster.list_nodes("pageserver")] == [False, True],
        "the new addresses",
    )
    cluster.create_tenant("depot")

    cluster.stop_node("etcd-1")
    shutil.rmtree(etcd_directory)
    shutil.copytree(tmp_path / "copy", etcd_directory)
    cluster.start_node("etcd-1")
    wait_until(lambda: not list_etcd_keys(cluster, "/baton/v1/catalog/identity"), "the rejection of etcd")
    cluster.run("catalog", "restore")

    assert not list_etcd_keys(cluster, "/baton/v1/catalog/nodes/keeper-4")
    assert cluster.get_node("pageserver-2")["address"] == address
    cluster.wait_until_up("pageserver-2")


def test_deleted_tenant_of_an_older_backup_keeps_no_rotated_password(cluster):
    replaced_url = create_item_tenant(cluster, "depot")
    insert_item(replaced_url, 1)
    call_node(cluster, "controller-1", "BackUpCatalogRequest", "", "Empty")
    cluster.run("blob", "fault", "--outage")
    cluster.run("tenant", "set", "depot", "--rotate-passwords")
    cluster.run("tenant", "delete", "depot")
    cluster.kill_node("controller-1")
    cluster.stop_node("etcd-1")
    shutil.rmtree(cluster.directory / "data/etcd-1")
    for node_id in ("etcd-1", "controller-1"):
        cluster.start_node(node_id)
    wait_until(lambda: cluster.run("blob", "fault", "--clear", check=False).returncode == 0, "the end of the outage")
    wait_until(lambda: cluster.run("catalog", "restore", check=False).returncode == 0, "the restoration")
    wait_until(lambda: cluster.run("tenant", "undelete", "depot", check=False).returncode == 0, "the undeletion")

    assert list_items(cluster.get_url("depot")) == [1]
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        list_items(replaced_url)
