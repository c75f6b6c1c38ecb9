"""Restarts and changes that an operator makes while clients write."""

import psycopg
import pytest

from support.load import WriteLoad
from support.waiting import wait_until

RESTART_ORDER = ["proxy", "controller", "etcd", "blob", "pageserver", "keeper", "agent"]
CLIENT_COUNT = 4


def restart_node(cluster, node, loads):
    if node["role"] == "proxy":
        cluster.run("node", "drain", node["id"])
    cluster.stop_node(node["id"])
    for load in loads:
        load.wait_for_progress()
    cluster.start_node(node["id"])
    cluster.wait_until_up(node["id"])
    if node["role"] == "proxy":
        cluster.run("node", "drain", node["id"], "--cancel")
    for load in loads:
        load.wait_for_progress()


def test_rolling_restart_fails_writes_only_in_planned_swaps(new_cluster):
    cluster = new_cluster
    cluster.start("--proxies", 2)
    cluster.create_tenant("second", "--replicas=1")
    # Like a pool with a maximum connection lifetime, which lets a proxy drain.
    loads = {
        name: WriteLoad(cluster.get_url(name), CLIENT_COUNT, writes_per_connection=200) for name in ("main", "second")
    }
    with loads["main"], loads["second"]:
        for node in [node for role in RESTART_ORDER for node in cluster.list_nodes(role)]:
            tenants = {name: cluster.wait_for_primary(name) for name in loads}
            restart_node(cluster, node, loads.values())
            for name, load in loads.items():
                swap_count = int(tenants[name]["primary"]["agent"] == node["id"])
                errors, load.errors = load.errors, []
                assert cluster.get_tenant(name)["term"] == tenants[name]["term"] + swap_count, node["id"]
                assert len(errors) <= swap_count * CLIENT_COUNT, (node["id"], errors)
    for load in loads.values():
        load.check_durability()


def test_last_proxy_is_not_drained(shared_cluster):
    assert "no other proxy" in shared_cluster.run("node", "drain", "proxy-1", check=False).stderr
    assert shared_cluster.query("SELECT 1") == [(1,)]


def test_passwords_and_replica_count_change_without_a_failed_write(shared_cluster):
    cluster = shared_cluster
    old_url, term = cluster.get_url(), cluster.get_tenant()["term"]

    def can_connect(replica):
        try:
            return cluster.query("SELECT 1", replica=replica)
        except psycopg.OperationalError:
            return False

    with WriteLoad(old_url) as load:
        cluster.run("tenant", "set", "main", "--rotate-passwords", "--replicas=1")
        wait_until(lambda: can_connect(False) and can_connect(True), "the new password")
        with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
            psycopg.connect(old_url)
        load.wait_for_progress()
    assert not load.errors and cluster.get_tenant()["term"] == term
    load.url = cluster.get_url()
    load.check_durability()


def test_quota_changes_within_a_session(cluster):
    def try_write():
        try:
            return connection.execute("SELECT pg_logical_emit_message(true, 'p', repeat('x', 1000000))")
        except psycopg.errors.DiskFull:
            return False

    with cluster.connect(admin=True) as connection:
        cluster.run("blob", "fault", "--outage")
        assert all(try_write() for _ in range(80))
        cluster.run("tenant", "set", "main", "--log-quota=64MB")
        wait_until(lambda: not try_write(), "the lower quota", interval=0.5)
        cluster.run("tenant", "set", "main", "--log-quota=1GB")
        wait_until(try_write, "the higher quota")
