"""A keeper whose settings name another bucket does not make its peers discard WAL."""

import contextlib
import shutil
import subprocess

import pytest

from support.cluster import BATON
from support.node_options import run_node_with_option
from support.waiting import wait_until


def copy_bucket(cluster, store_directory):
    cluster.run("tenant", "flush", "main")
    cluster.stop_node("blob-1")
    shutil.copytree(cluster.directory / "data/blob-1/objects", store_directory / "objects")
    cluster.start_node("blob-1")


@contextlib.contextmanager
def use_other_store(cluster, store_directory, node_ids, stopped_ids=()):
    """Stops stopped_ids, and restarts node_ids. Fails if that store has gained a WAL object at the end of the block."""
    rpc_address, http_address, s3_address = (f"{cluster.host}:{cluster.base_port + port}" for port in (200, 201, 202))
    arguments = [BATON, "serve", "blob", "--config=nodes/blob-1.toml", "--id=blob-2", f"--data_dir={store_directory}"]
    arguments += [f"--listen={rpc_address}", f"--http_listen={http_address}", f"--s3_listen={s3_address}"]
    expected_paths = set(store_directory.glob("**/*wal*"))
    with contextlib.ExitStack() as stack:
        stack.callback(stack.enter_context(subprocess.Popen(arguments, cwd=cluster.directory)).kill)
        wait_until(lambda: "blob-2" in [node["id"] for node in cluster.list_nodes("blob")], "the other store")
        for node_id in stopped_ids:
            cluster.kill_node(node_id)
        for node_id in node_ids:
            option = f"--object_store.endpoint=http://{s3_address}"
            stack.enter_context(run_node_with_option(cluster, node_id.partition("-")[0], node_id, option))
            if not stopped_ids:
                cluster.wait_until_up(node_id)
        yield
        assert set(store_directory.glob("**/*wal*")) == expected_paths


@pytest.mark.parametrize("is_copy", [False, True], ids=["empty", "copy"])
def test_keeper_uploads_nothing_to_another_bucket(cluster, tmp_path, is_copy):
    if is_copy:
        copy_bucket(cluster, tmp_path / "store")
    tenant = cluster.get_tenant()
    # The timeline selects the keeper that uploads first.
    keeper_id = tenant["keepers"][-int(tenant["timeline"], 16) % 3]
    with use_other_store(cluster, tmp_path / "store", [keeper_id]):
        cluster.query("CREATE TABLE item AS SELECT generate_series(1, 100000) AS id")
        cluster.run("tenant", "delete", "main")
        cluster.run("tenant", "undelete", "main")

        assert cluster.query("SELECT count(*) FROM item") == [(100000,)]


def test_keepers_that_all_have_a_copy_of_the_bucket_upload_nothing(cluster, tmp_path):
    keeper_ids = cluster.get_tenant()["keepers"]
    copy_bucket(cluster, tmp_path / "store")
    with use_other_store(cluster, tmp_path / "store", keeper_ids):
        cluster.query("CREATE TABLE item AS SELECT generate_series(1, 100000) AS id")
        for keeper_id in keeper_ids:
            wait_until(lambda: f"cannot see what {keeper_id} writes" in cluster.read_log(keeper_id), "a refused upload")


def test_machine_that_starts_first_does_not_confirm_its_own_copy_of_the_bucket(cluster, tmp_path):
    copy_bucket(cluster, tmp_path / "store")
    tenant = cluster.get_tenant()
    keeper_id = tenant["keepers"][-int(tenant["timeline"], 16) % 3]
    other_ids = [*(set(tenant["keepers"]) - {keeper_id}), "pageserver-1"]

    def read_probes():
        paths = (tmp_path / "store/objects").glob(f"**/*{keeper_id}*")
        return {path.read_bytes() for path in paths if "probes" in str(path) and path.is_file()}

    copied_probes = read_probes()
    with use_other_store(cluster, tmp_path / "store", ["pageserver-2", keeper_id], other_ids):
        wait_until(lambda: read_probes() != copied_probes, "a probe without the other machines")
        for node_id in other_ids:
            cluster.start_node(node_id)
        cluster.wait_until_up(keeper_id)
        cluster.query("CREATE TABLE item AS SELECT generate_series(1, 100000) AS id")
        wait_until(lambda: f"cannot see what {keeper_id} writes" in cluster.read_log(keeper_id), "a refused upload")
