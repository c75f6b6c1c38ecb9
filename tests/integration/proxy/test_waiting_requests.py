"""A planned swap only delays the requests that have not started, whatever their size."""

import contextlib
import threading

from support.protocol_client import SYNC, ProtocolClient, encode_query, encode_statement
from support.waiting import wait_until


def test_large_requests_and_pipelines_that_wait_for_a_backend_run_after_a_swap(new_cluster):
    cluster = new_cluster
    cluster.start(node_options={"proxy.wait_limit": "120s"})
    cluster.create_tenant("full", settings={"max_connections": "12", "shared_buffers": "32MB"})
    cluster.query("CREATE TABLE photo (size_bytes int)", name="full")
    # The number of requests of each client, by the size of their parameter.
    request_counts = {1_500_000: 1, 10_000_000: 1, 100_000: 60}
    with contextlib.ExitStack() as stack:
        url = cluster.get_url("full")
        sessions = [stack.enter_context(contextlib.closing(ProtocolClient(url))) for _ in range(18)]
        clients, holders = sessions[:3], sessions[3:]
        for holder in holders:
            holder.socket.sendall(encode_query("BEGIN"))
        wait_until(lambda: "remaining connection slots" in cluster.read_tenant_log("full"), "the backend limit")
        senders = []
        for client, (size_bytes, count) in zip(clients, request_counts.items()):
            request = encode_statement("INSERT INTO photo VALUES (length($1::text))", "x" * size_bytes) + SYNC
            senders.append(threading.Thread(target=client.socket.sendall, args=[request * count]))
            senders[-1].start()

        cluster.swap("full")

        for holder in holders:
            holder.close()
        for client, sender, count in zip(clients, senders, request_counts.values()):
            for _ in range(count):
                client.query(b"")
            sender.join()
    assert dict(cluster.query("SELECT size_bytes, count(*) FROM photo GROUP BY 1", name="full")) == request_counts
