"""One process acts for a keeper's id."""

import contextlib

import pytest

from support.items import insert_item, list_items, run_sql
from support.node_options import spawn_node
from support.processes import freeze_tree, resume_processes
from support.restored_machines import wait_for_keepers
from support.waiting import wait_until


@pytest.mark.parametrize("silent_ids", [["etcd-1"], ["keeper-1", "keeper-2"]], ids=["from_peers", "from_etcd"])
def test_revived_keeper_exits_when_it_learns_of_its_replacement(cluster, tmp_path, silent_ids):
    url = cluster.get_url()
    run_sql(url, "CREATE TABLE item (id int)")
    silent_pids = [cluster.get_node(node_id)["pid"] for node_id in silent_ids]
    cluster.stop_node("keeper-3")
    with contextlib.ExitStack() as stack:
        old_process = stack.enter_context(spawn_node(cluster, "keeper-3"))
        stack.callback(old_process.kill)
        cluster.wait_until_up("keeper-3")
        wait_for_keepers(cluster, cluster.get_tenant()["timeline"])
        frozen_processes = freeze_tree(old_process.pid)

        listen_address, http_address = (f"{cluster.host}:{cluster.base_port + port}" for port in (200, 201))
        options = [f"--data_dir={tmp_path}/disk", f"--listen={listen_address}", f"--http_listen={http_address}"]
        new_process = stack.enter_context(spawn_node(cluster, "keeper-3", *options))
        stack.callback(new_process.kill)
        wait_until(lambda: "has recovered" in cluster.read_log("keeper-3"), "the recovery of the empty disk")
        insert_item(url, 1)

        with contextlib.ExitStack() as silence:
            for pid in silent_pids:
                silence.callback(resume_processes, freeze_tree(pid))
            resume_processes(frozen_processes)
            wait_until(old_process.poll, "the exit of the revived keeper", timeout=30)

        assert "another process has used this keeper's id" in cluster.read_log("keeper-3")
        insert_item(url, 2)
        assert list_items(url) == [1, 2] and new_process.poll() is None
