"""The mode of a lost transaction outlasts a successor that is lost before it has entered that transaction."""

import contextlib

from support.libpq_requests import send_query
from support.links import get_proxy_parameters
from support.processes import freeze_tree, kill_trees, resume_processes
from support.protocol_client import ProtocolClient
from support.waiting import wait_until

BACKEND_LIMIT = 12


def test_rollback_and_chain_keeps_the_mode_after_two_consecutive_crashes(new_cluster):
    cluster = new_cluster
    cluster.start("--proxies", 2, node_options={"proxy.wait_limit": "40s"})
    cluster.create_tenant("small", settings={"max_connections": BACKEND_LIMIT})
    parameters = [get_proxy_parameters(cluster, "small", index) for index in range(2)]
    with contextlib.closing(ProtocolClient(cluster.get_url("small"), **parameters[0])) as client:
        client.query("BEGIN READ ONLY; SELECT 1")
        with contextlib.ExitStack() as stack:
            holders = [
                stack.enter_context(contextlib.closing(cluster.connect("small", **parameters[1])))
                for _ in range(BACKEND_LIMIT)
            ]
            primary_pid = cluster.wait_for_primary("small")["primary"]["pid"]
            # The client's session reaches the successor only when that has no free backend.
            processes = freeze_tree(cluster.get_node("proxy-1")["pid"])
            try:
                kill_trees([primary_pid])
                for holder in holders:
                    send_query(holder, "BEGIN; SELECT 1")
                wait_until(
                    lambda: "remaining connection slots" in cluster.read_tenant_log("small"), "the backend limit"
                )
            finally:
                resume_processes(processes)
            statement = f"SELECT 1 FROM pg_stat_activity WHERE pid = {client.pgconn.backend_pid}"
            wait_until(lambda: cluster.query(statement, name="small", admin=True), "the session on the successor")
            cluster.kill_primary("small")

        assert client.execute("ROLLBACK AND CHAIN") == [("C", b"ROLLBACK\0"), ("Z", b"T")]
        assert client.query("SHOW transaction_read_only") == [("on",)]
