"""Controllers and proxies that have no later copy of the catalog than an etcd that lost its data."""

import base64
import contextlib
import json
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.control_plane import call_etcd, encode_base64, list_etcd_keys, make_s3_client
from support.items import list_items, run_sql
from support.node_options import run_node_with_option, spawn_node
from support.processes import freeze_tree, resume_processes
from support.rpc import call_node
from support.waiting import wait_until

# Exceeds the repairer's intervals.
REPAIR_SECONDS = 4
LEADER_KEY = "/baton/v1/controller/leader"


def replace_directory(cluster, node_id, copy=None):
    shutil.rmtree(cluster.directory / "data" / node_id)
    if copy:
        shutil.copytree(copy, cluster.directory / "data" / node_id)


@pytest.mark.parametrize("is_controller_restored", [False, True])
def test_copy_of_etcd_from_a_creation_deletes_no_tenant(cluster, tmp_path, is_controller_restored):
    control_ids = ["etcd-1", "controller-1"]
    other_ids = [node_id for node_id in cluster.list_local_node_ids() if node_id not in control_ids]
    with ThreadPoolExecutor(1) as pool:
        processes = freeze_tree(cluster.get_node("blob-1")["pid"])
        creation = pool.submit(cluster.create_tenant, "depot")
        try:
            wait_until(lambda: list_etcd_keys(cluster, "/baton/v1/catalog/tenants/depot"), "the reserved name")
            shutil.copytree(cluster.directory / "data/etcd-1", tmp_path / "etcd-1")
            (tmp_path / "controller-1").mkdir()
            shutil.copy(cluster.directory / "data/controller-1/catalog.cache", tmp_path / "controller-1")
        finally:
            resume_processes(processes)
        creation.result()
    url = cluster.get_url("depot")
    run_sql(url, "CREATE TABLE item AS SELECT 1 AS id")
    cluster.stop()

    replace_directory(cluster, "etcd-1", tmp_path / "etcd-1")
    replace_directory(cluster, "controller-1", tmp_path / "controller-1" if is_controller_restored else None)
    for node_id in control_ids if is_controller_restored else ["etcd-1"]:
        cluster.start_node(node_id)
    time.sleep(REPAIR_SECONDS * is_controller_restored)
    for node_id in other_ids:
        cluster.start_node(node_id)
    wait_until(lambda: not list_etcd_keys(cluster, "/baton/v1/catalog/identity"), "the rejection of etcd")
    cluster.start_node("controller-1")
    time.sleep(REPAIR_SECONDS)
    cluster.run("catalog", "restore")

    cluster.run("tenant", "flush", "depot")
    assert list_items(url) == [1]
    assert not list_etcd_keys(cluster, "/baton/v1/deletions/")


def test_nodes_with_empty_disks_do_not_take_an_empty_etcd_for_the_catalog(cluster):
    url = cluster.get_url()
    run_sql(url, "CREATE TABLE item AS SELECT 1 AS id")
    node_ids = ["etcd-1", "proxy-1", "controller-1"]
    for node_id in node_ids:
        cluster.stop_node(node_id)
        replace_directory(cluster, node_id)
    for node_id in node_ids:
        cluster.start_node(node_id)

    assert "lost its data" in cluster.run("tenant", "delete", "main", "--purge", "--if-exists", check=False).stderr
    assert "lost its data" in cluster.run("node", "drain", "keeper-1", check=False).stderr
    assert list_items(url) == [1]
    cluster.run("catalog", "restore")
    cluster.create_tenant("depot")


def test_proxy_without_a_catalog_does_not_deny_that_a_tenant_exists(cluster):
    url = cluster.get_url()
    cluster.stop()
    for node_id in ("etcd-1", "proxy-1"):
        replace_directory(cluster, node_id)
    cluster.start_node("etcd-1")

    def get_definite_error():
        with pytest.raises(psycopg.OperationalError) as error:
            psycopg.connect(url)
        return next((text for text in ("does not exist", "nor etcd has the catalog") if text in str(error.value)), None)

    with spawn_node(cluster, "proxy-1", "--wait_limit=3s") as proxy:
        try:
            assert wait_until(get_definite_error, "the proxy's answer") == "nor etcd has the catalog"
        finally:
            proxy.kill()


def test_catalog_is_backed_up_before_its_first_tenant(new_cluster):
    cluster = new_cluster
    cluster.start("--controllers", 2)
    cluster.stop()
    for node_id in cluster.list_local_node_ids():
        replace_directory(cluster, node_id)
    # A leader that dies before the catalog exists postpones the periodic backup until its lease expires.
    cluster.start_node("etcd-1")
    cluster.start_node("controller-2")
    wait_until(lambda: list_etcd_keys(cluster, "/baton/v1/catalog/nodes/controller-2"), "the registration")
    for node_id in cluster.list_local_node_ids():
        if node_id not in ("etcd-1", "blob-1", "controller-1", "controller-2"):
            cluster.start_node(node_id)
    cluster.stop_node("controller-2")
    call_etcd(cluster, "kv/put", {"key": encode_base64(LEADER_KEY), "value": encode_base64("controller-2 1")})
    cluster.start_node("blob-1")
    cluster.start_node("controller-1")
    cluster.create_tenant("depot", "--no-start")

    assert make_s3_client(cluster).head_object(Bucket="baton", Key="catalog.backup")["ContentLength"] > 0


def test_copy_of_etcd_is_rejected_if_only_the_backup_knows_a_later_change(cluster, tmp_path):
    cluster.stop_node("etcd-1")
    shutil.copytree(cluster.directory / "data/etcd-1", tmp_path / "etcd-1")
    cluster.start_node("etcd-1")
    creation = ["tenant", "create", "late", "--if-not-exists", "--no-start"]
    wait_until(lambda: cluster.run(*creation, check=False).returncode == 0, "the creation")
    call_node(cluster, "controller-1", "BackUpCatalogRequest", "", "Empty")
    cluster.stop()
    for path in list(cluster.directory.rglob("catalog.cache")):
        path.unlink()
    replace_directory(cluster, "etcd-1", tmp_path / "etcd-1")
    for node_id in sorted(cluster.list_local_node_ids(), key=lambda node_id: node_id == "controller-1"):
        cluster.start_node(node_id)

    wait_until(lambda: not list_etcd_keys(cluster, "/baton/v1/catalog/identity"), "the rejection of etcd")
    assert "lost its data" in cluster.run("tenant", "set", "main", "--log-quota=2GB", check=False).stderr
    assert "Restored 2 tenants" in cluster.run("catalog", "restore").stdout


def copy_etcd(cluster, output_directory):
    cluster.kill_node("etcd-1")
    shutil.copytree(cluster.directory / "data/etcd-1", output_directory)
    cluster.start_node("etcd-1")
    cluster.wait_until_up("etcd-1")


def restore_etcd(cluster, input_directory):
    cluster.kill_node("etcd-1")
    replace_directory(cluster, "etcd-1", input_directory)
    cluster.start_node("etcd-1")


def test_node_registers_again_in_a_copy_of_etcd_that_has_its_former_address(cluster, tmp_path):
    def read_stored_record():
        with contextlib.suppress(OSError, KeyError):
            reply = call_etcd(cluster, "kv/range", {"key": encode_base64("/baton/v1/catalog/nodes/pageserver-2")})
            return base64.b64decode(reply["kvs"][0]["value"])

    address = f"{cluster.host}:{cluster.base_port + 200}"
    copy_etcd(cluster, tmp_path / "etcd-1")
    with run_node_with_option(cluster, "pageserver", "pageserver-2", f"--listen={address}"):
        wait_until(lambda: address.encode() in (read_stored_record() or b""), "the registration")
        restore_etcd(cluster, tmp_path / "etcd-1")
        wait_until(read_stored_record, "the start of etcd")
        # An owner's failover meanwhile would make the nodes refuse that copy.
        cluster.run("catalog", "restore", check=False)
        wait_until(lambda: address.encode() in (read_stored_record() or b""), "the second registration", timeout=20)
        cluster.wait_until_up("pageserver-2")


def test_restoration_on_an_older_copy_revives_no_purged_tenant(cluster, tmp_path):
    cluster.create_tenant("depot", "--no-start")
    timeline = cluster.get_tenant("depot")["timeline"]
    cluster.run("tenant", "delete", "depot")
    copy_etcd(cluster, tmp_path / "etcd-1")
    wait_until(lambda: cluster.run("tenant", "delete", "depot", "--purge", check=False).returncode == 0, "the purge")
    wait_until(lambda: not list_etcd_keys(cluster, f"/baton/v1/deletions/{timeline}"), "the end of the purge")
    call_node(cluster, "controller-1", "BackUpCatalogRequest", "", "Empty")

    restore_etcd(cluster, tmp_path / "etcd-1")
    wait_until(lambda: cluster.run("catalog", "restore", check=False).returncode == 0, "the restoration")
    assert json.loads(cluster.run("tenant", "list", "--deleted", "--json").stdout) == []
