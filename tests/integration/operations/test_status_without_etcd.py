"""`status` shows every tenant without etcd, or fails."""

import json
import shutil
import time
import tomllib

import pytest

from support.cluster import Cluster
from support.processes import freeze_tree, resume_processes
from support.waiting import wait_until


@pytest.fixture
def site(cluster, tmp_path):
    """A directory as `baton credentials` writes it, in which no command has run."""
    settings = tomllib.loads((cluster.directory / "cluster.toml").read_text())
    shutil.copy(cluster.directory / settings["secret_file"], tmp_path / "secret")
    (tmp_path / "cluster.toml").write_text(f'etcd = "{settings["etcd"]}"\nsecret_file = "secret"\n')
    return Cluster(tmp_path)


def test_commands_take_the_catalog_from_the_peers_of_the_site(cluster, site):
    (site.directory / "site.toml").write_text(f'catalog_peers = ["{cluster.get_node("proxy-1")["address"]}"]\n')
    cluster.stop_node("etcd-1")
    wait_until(lambda: '"main"' in site.run("status", "--json", check=False).stdout, "the tenant in the status")
    wait_until(lambda: site.run("tenant", "url", "main", check=False).returncode == 0, "the tenant's URL")


def test_status_fails_without_a_catalog_and_warns_of_a_local_copy(cluster, site):
    cluster.stop()
    result = site.run("status", "--json", check=False)
    assert result.returncode == 1 and "the tenants and the registered nodes are unknown" in result.stderr
    assert [node["state"] for node in json.loads(result.stdout)["nodes"]] == ["down"]
    assert "may lack later nodes and tenants" in cluster.run("status").stderr


def test_status_awaits_the_catalog_and_frozen_nodes_at_the_same_time(cluster):
    # The timeouts of etcd, of the catalog's peers and of the nodes, one after another.
    sequential_seconds = 0.6 + 0.5 + 1
    pids = [cluster.get_node(node_id)["pid"] for node_id in ("etcd-1", "controller-1", "proxy-1")]
    processes = [process for pid in pids for process in freeze_tree(pid)]

    def get_status_in_time():
        start_time = time.monotonic()
        status = cluster.get_status()
        down_ids = {node["id"] for node in status["nodes"] if node["state"] == "down"}
        is_in_time = time.monotonic() - start_time < sequential_seconds
        return is_in_time and down_ids == {"etcd-1", "controller-1", "proxy-1"} and status

    try:
        status = wait_until(get_status_in_time, f"one status within {sequential_seconds} s", timeout=120)
    finally:
        resume_processes(processes)
    assert [tenant["name"] for tenant in status["tenants"]] == ["main"]
