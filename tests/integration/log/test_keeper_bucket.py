"""A keeper whose settings name another bucket does not make its peers discard WAL."""

import shutil
import subprocess

import pytest

from support.cluster import BATON
from support.node_options import run_node_with_option
from support.waiting import wait_until


@pytest.mark.parametrize("is_copy", [False, True], ids=["empty", "copy"])
def test_keeper_uploads_nothing_to_another_bucket(cluster, tmp_path, is_copy):
    if is_copy:
        cluster.run("tenant", "flush", "main")
        cluster.stop_node("blob-1")
        shutil.copytree(cluster.directory / "data/blob-1/objects", tmp_path / "store/objects")
        cluster.start_node("blob-1")
    copied_paths = set(tmp_path.glob("store/**/*wal*"))
    rpc_address, http_address, s3_address = (f"{cluster.host}:{cluster.base_port + port}" for port in (200, 201, 202))
    arguments = [BATON, "serve", "blob", "--config=nodes/blob-1.toml", "--id=blob-2", f"--data_dir={tmp_path}/store"]
    arguments += [f"--listen={rpc_address}", f"--http_listen={http_address}", f"--s3_listen={s3_address}"]
    tenant = cluster.get_tenant()
    # The timeline selects the keeper that uploads first.
    keeper_id = tenant["keepers"][-int(tenant["timeline"], 16) % 3]
    with (
        subprocess.Popen(arguments, cwd=cluster.directory) as other_store,
        run_node_with_option(cluster, "keeper", keeper_id, f"--object_store.endpoint=http://{s3_address}"),
    ):
        try:
            wait_until(lambda: "blob-2" in [node["id"] for node in cluster.list_nodes("blob")], "the other store")
            cluster.wait_until_up(keeper_id)
            cluster.query("CREATE TABLE item AS SELECT generate_series(1, 100000) AS id")
            cluster.run("tenant", "delete", "main")
            cluster.run("tenant", "undelete", "main")

            assert cluster.query("SELECT count(*) FROM item") == [(100000,)]
            assert set(tmp_path.glob("store/**/*wal*")) == copied_paths
        finally:
            other_store.kill()
