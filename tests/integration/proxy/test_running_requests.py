"""A proxy's stop and its wait limit treat running requests correctly."""

import contextlib
import signal
import threading
import time

import psutil

from support.computes import wait_for_event
from support.libpq_requests import read_result, send_query
from support.processes import resume_processes, send_signal
from support.protocol_client import ProtocolClient, encode_query


def test_stopping_proxy_ends_a_pipeline_between_its_transactions(cluster):
    cluster.query("CREATE TABLE item (id int)")
    request = encode_query("INSERT INTO item SELECT 1 FROM pg_sleep(0.05)")
    stop = threading.Thread(target=cluster.stop_node, args=["proxy-1"])
    acknowledged_count = 0
    with contextlib.closing(ProtocolClient(cluster.get_url())) as client:
        client.socket.sendall(request * 2)
        stop.start()
        while (reply := client.execute(request))[-1][0] == "Z":
            acknowledged_count += 1
    stop.join()

    assert reply[-1][:3] == ("E", "FATAL", "57P01")
    cluster.start_node("proxy-1")
    assert cluster.query("SELECT count(*) FROM item") == [(acknowledged_count,)]


def test_separate_quorum_outages_do_not_end_a_running_statement(new_cluster):
    cluster = new_cluster
    cluster.start(node_options={"proxy.wait_limit": "4s"})
    keepers = [psutil.Process(node["pid"]) for node in cluster.list_nodes("keeper")[:2]]
    with cluster.connect() as blocker, contextlib.closing(cluster.connect()) as waiter:
        blocker.execute("BEGIN; SELECT pg_advisory_xact_lock(1)")
        send_query(waiter, "SELECT pg_advisory_xact_lock(1)")
        wait_for_event(blocker, waiter, "advisory")
        blocker.execute("SELECT pg_sleep(3)")
        for _ in range(4):
            send_signal(keepers, signal.SIGSTOP)
            time.sleep(1.3)
            resume_processes(keepers)
            blocker.execute("SELECT pg_sleep(1.3)")
        blocker.execute("ROLLBACK")

        assert read_result(waiter).error_message == b""
