"""A deletion or a restore keeps the unlogged rows of the history that it ends, however late its commit step is."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.control_plane import ControllerCrasher, disconnect_from_etcd, list_etcd_keys
from support.items import run_sql
from support.processes import kill_tree
from support.waiting import wait_until

# An agent restarts a stopped primary 3 s after the last request for its stop. A write is repeated for 6 s.
WRITE_DELAY_SECONDS = 5.5


@pytest.mark.parametrize("command", ["delete", "restore"])
def test_delayed_commit_step(new_cluster, command):
    cluster = new_cluster
    relay = ControllerCrasher(cluster)
    cluster.start(node_options=relay.node_options)
    cluster.query("CREATE TABLE item (id int)")
    ((lsn,),) = cluster.query("SELECT pg_current_wal_flush_lsn()::text")
    cluster.query("CREATE UNLOGGED TABLE cart AS SELECT generate_series(1, 100) AS id")
    timeline = cluster.get_tenant()["timeline"]
    url = cluster.get_url()

    def delay_write():
        # In a restarted primary, the first client's backend revokes the clean stop. This query may fail.
        executor.submit(run_sql, url, "SELECT 1")
        time.sleep(WRITE_DELAY_SECONDS)

    with ThreadPoolExecutor(1) as executor:
        # A restore first reserves its timeline.
        delay = relay.call_before_write(1 if command == "delete" else 2, delay_write)
        cluster.run("tenant", command, "main", *(["--at", lsn] if command == "restore" else []), check=False)
        delay.result(60)

    def has_history_ended():
        return all(tenant["timeline"] != timeline for tenant in cluster.get_status()["tenants"])

    wait_until(has_history_ended, "the commit step")
    cluster.run("tenant", *(["restore", "main", "--undo"] if command == "restore" else ["undelete", "main"]))
    assert cluster.query("SELECT count(*) FROM cart") == [(100,)]


@pytest.mark.parametrize("command, disconnected_roles", [("delete", []), ("restore", []), ("delete", ["agent"])])
def test_commit_step_after_the_crash_of_its_controller(new_cluster, command, disconnected_roles):
    """An agent with etcd access stops the primary by itself, and one without it at the next controller's request."""
    cluster = new_cluster
    relay = ControllerCrasher(cluster)
    cluster.start(node_options=relay.node_options)
    url, controller_pid = cluster.get_url(), cluster.get_node("controller-1")["pid"]

    def crash_controller():
        kill_tree(controller_pid)
        # The statement waits until the stop has expired and the primary has restarted.
        run_sql(url, "INSERT INTO cart VALUES (101)")

    with disconnect_from_etcd(cluster, disconnected_roles) as reconnect, ThreadPoolExecutor(1) as executor:
        cluster.query("CREATE TABLE item (id int)")
        ((lsn,),) = cluster.query("SELECT pg_current_wal_flush_lsn()::text")
        cluster.query("CREATE UNLOGGED TABLE cart AS SELECT generate_series(1, 100) AS id")
        crash = relay.call_before_write(1 if command == "delete" else 2, crash_controller)
        arguments = ["--at", lsn] if command == "restore" else []
        executor.submit(cluster.run, "tenant", command, "main", *arguments, check=False)
        crash.result(60)
        wait_until(lambda: list_etcd_keys(cluster, "/baton/v1/deletion"), "the commit step")
        cluster.start_node("controller-1")
        wait_until(lambda: not list_etcd_keys(cluster, "/baton/operations/running/"), "the end of the operation")
        reconnect()

    cluster.run("tenant", *(["restore", "main", "--undo"] if command == "restore" else ["undelete", "main"]))
    assert cluster.query("SELECT count(*) FROM cart") == [(101,)]
