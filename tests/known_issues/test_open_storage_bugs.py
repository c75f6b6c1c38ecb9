"""The open bugs of page servers that have lost etcd or object storage."""

import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

from support.control_plane import disconnect_from_etcd
from support.known_issues import BugOccurred, expect_bug, mark_open_bug
from support.node_options import run_node_with_option
from support.page_store import get_timeline
from support.waiting import wait_until


@mark_open_bug()
def test_restore_keeps_a_primary_while_the_page_servers_cannot_reach_etcd(cluster):
    cluster.query("CREATE TABLE item AS SELECT 7 AS id")
    lsn = cluster.query("SELECT pg_current_wal_flush_lsn()::text")[0][0]
    timeline = get_timeline(cluster, "main")
    with disconnect_from_etcd(cluster, ["pageserver"]) as reconnect, ThreadPoolExecutor(1) as pool:
        for node in cluster.list_nodes("pageserver"):
            cluster.wait_until_up(node["id"])
        restore = pool.submit(cluster.run, "tenant", "restore", "main", "--at", lsn, check=False)
        wait_until(lambda: restore.done() or get_timeline(cluster, "main") != timeline, "the restore", timeout=60)
        try:
            with expect_bug():
                cluster.wait_for_primary(timeout=10)
        finally:
            reconnect()
            cluster.wait_for_primary()
            assert cluster.query("TABLE item") == [(7,)]


# A slow restart of the owner causes a failover.
@mark_open_bug(is_timing_dependent=True)
def test_follower_replaces_an_owner_that_cannot_reach_object_storage(cluster):
    owner_id = cluster.get_tenant()["pageservers"][0]
    with socket.socket() as refusing_socket:
        refusing_socket.bind((cluster.host, 0))
        endpoint = f"http://{cluster.host}:{refusing_socket.getsockname()[1]}"
        with run_node_with_option(cluster, "pageserver", owner_id, f"--object_store.endpoint={endpoint}"):
            cluster.query("CREATE TABLE item AS SELECT 7 AS id")
            try:
                cluster.run("tenant", "flush", "main", timeout=20)
            except subprocess.TimeoutExpired as error:
                raise BugOccurred(error) from error
