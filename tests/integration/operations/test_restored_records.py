"""The records that `catalog restore` must not take from an older etcd or backup."""

import contextlib
import re
import shutil
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.control_plane import list_etcd_keys, list_stored_timelines
from support.items import create_item_tenant, insert_item, list_items, run_sql
from support.processes import freeze_tree, kill_tree, resume_processes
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


def test_unfinished_restore_becomes_no_tenant(cluster):
    url = create_item_tenant(cluster, "depot")
    cluster.run("tenant", "delete", "main", "--purge")
    insert_item(url, 1)
    lsn = run_sql(url, "SELECT pg_current_wal_insert_lsn()::text")
    insert_item(url, 2)
    etcd_pid = cluster.get_node("etcd-1")["pid"]
    with ThreadPoolExecutor(1) as pool:
        # The restore creates its timeline and its log after the loss of etcd.
        processes = freeze_tree(cluster.get_node("blob-1")["pid"])
        try:
            restore = pool.submit(cluster.run, "tenant", "restore", "depot", "--at", lsn, check=False)
            wait_until(
                lambda: "pending_successor"
                in call_node(cluster, "controller-1", "GetCatalogRequest", "", "CatalogSnapshot"),
                "the reservation of the new timeline",
            )
            kill_tree(etcd_pid)
        finally:
            resume_processes(processes)
        assert restore.result().returncode == 1
    shutil.rmtree(cluster.directory / "data/etcd-1")
    cluster.start_node("etcd-1")
    wait_until(lambda: cluster.run("catalog", "restore", check=False).returncode == 0, "the restoration")

    assert list_etcd_keys(cluster, "/baton/v1/catalog/tenants/") == ["/baton/v1/catalog/tenants/depot"]
    assert list_items(url) == [1, 2]
    wait_until(lambda: cluster.run("tenant", "delete", "depot", "--purge", check=False).returncode == 0, "the purge")
    wait_until(lambda: not list_stored_timelines(cluster), "the deletion of every object")


def test_restoration_asks_an_unreachable_keeper_once(cluster):
    for index in range(24):
        cluster.create_tenant(f"depot{index}", "--no-start")
    with contextlib.ExitStack() as stack:
        for keeper in cluster.list_nodes("keeper"):
            stack.callback(resume_processes, freeze_tree(keeper["pid"]))
        cluster.stop_node("etcd-1")
        shutil.rmtree(cluster.directory / "data/etcd-1")
        cluster.start_node("etcd-1")
        # Asking them again would take about 4 s for each tenant.
        assert "Restored 25 tenants" in cluster.run("catalog", "restore", "--skip-unreachable", timeout=60).stdout
