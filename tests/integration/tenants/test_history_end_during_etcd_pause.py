"""A deletion or a restore keeps the unlogged rows of the history that it ends, however late its commit step is."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.control_plane import ControllerCrasher
from support.items import run_sql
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
