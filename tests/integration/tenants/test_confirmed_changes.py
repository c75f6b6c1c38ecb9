"""`tenant set` succeeds only if the present primary, or the next one, has the change."""

import contextlib
import subprocess

import psycopg
import pytest

from support.cluster import BATON
from support.disks import preload_slow_disk_library
from support.items import run_sql
from support.processes import kill_trees
from support.restored_machines import start_nodes
from support.rpc import call_node
from support.waiting import wait_until


@pytest.mark.parametrize("is_blocked", [False, True])
def test_rotation_of_a_suspended_tenant_reports_its_effect(shared_cluster, is_blocked):
    cluster, name = shared_cluster, f"suspended_{int(is_blocked)}"
    cluster.create_tenant(name)
    old_url = cluster.get_url(name)
    if is_blocked:
        run_sql(old_url, "BEGIN; ALTER ROLE app PASSWORD 'unused'; PREPARE TRANSACTION 'blocker'")
    cluster.run("tenant", "set", name, "--suspend-after=1s")
    wait_until(lambda: cluster.get_tenant(name)["state"] == "suspended", "the suspension")

    result = cluster.run("tenant", "set", name, "--rotate-passwords", "--suspend-after=0", check=False)
    if is_blocked:
        assert result.returncode == 1 and "prepared transaction" in result.stderr
    else:
        assert result.returncode == 0 and cluster.query("SELECT 1", name=name) == [(1,)]
        with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
            run_sql(old_url, "SELECT 1")


def test_change_reaches_the_primary_of_a_former_candidate(new_cluster):
    cluster = new_cluster
    cluster.start("--agents=4")
    agent_id = cluster.wait_for_primary()["primary"]["agent"]
    with cluster.connect(autocommit=False) as blocker:
        blocker.execute("SELECT pg_advisory_lock(1)")
        with subprocess.Popen([BATON, "--dir", cluster.directory, "node", "drain", agent_id]) as drain:
            try:
                request = (cluster, "controller-1", "GetCatalogRequest", "", "CatalogSnapshot")
                wait_until(lambda: f'agents: "{agent_id}"' not in call_node(*request), "other candidates")
            finally:
                drain.kill()
        cluster.run("node", "drain", agent_id, "--cancel")

        # The first change may also wait for the move that the drain has begun.
        for value in ("123", "124"):
            cluster.run("tenant", "set", "main", f"max_connections={value}")
            assert cluster.query("SHOW max_connections") == [(value,)]
        blocker.close()


@pytest.mark.parametrize("is_candidate_down", [False, True])
def test_change_survives_a_crash_of_the_nodes_that_confirmed_it(new_cluster, monkeypatch, tmp_path, is_candidate_down):
    cluster = new_cluster
    preload_slow_disk_library(monkeypatch, tmp_path)
    cluster.start()
    url, primary = cluster.get_url(), cluster.wait_for_primary()["primary"]
    [idle_id] = {"agent-1", "agent-2"} - {primary["agent"]}
    started_ids = ["keeper-1", "keeper-2", "keeper-3", idle_id]
    # An earlier change leaves the tenant in every node's file.
    cluster.run("tenant", "set", "main", "work_mem=6MB")
    cache_paths = [cluster.directory / "data" / node_id / "catalog.cache" for node_id in started_ids]
    wait_until(lambda: all(path.exists() and b"6MB" in path.read_bytes() for path in cache_paths), "the saved catalogs")
    crashed_ids = {*started_ids, "etcd-1", "controller-1", primary["agent"]}
    if is_candidate_down:
        cluster.stop_node(idle_id)
        crashed_ids.remove(idle_id)
    pids = [node["pid"] for node in cluster.get_status()["nodes"] if node["id"] in crashed_ids]
    for path in cache_paths:
        path.with_name("slow-disk").write_text("2500")

    cluster.run("tenant", "set", "main", "work_mem=8MB")
    kill_trees(pids)
    for path in cache_paths:
        path.with_name("slow-disk").unlink()
    start_nodes(cluster, started_ids)

    def read_setting():
        with contextlib.suppress(psycopg.OperationalError):
            return run_sql(url, "SHOW work_mem")

    assert wait_until(read_setting, "a primary without etcd") == "8MB"
