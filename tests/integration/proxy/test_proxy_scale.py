"""Many connections, and more load than one relay thread can serve."""

import contextlib
import resource
import ssl
from concurrent.futures import ThreadPoolExecutor

import psutil

from support import wire
from support.cluster import run_program
from support.monitoring import get_http_addresses, scrape_metrics
from support.processes import list_process_tree

SSL_REQUEST_CODE = 80877103


def read_memory_bytes(process):
    """A backend can exit after its process tree was listed."""
    try:
        return process.memory_full_info().pss
    except psutil.NoSuchProcess:
        return 0


def test_ten_thousand_idle_tls_connections_take_under_100_kb_each(cluster):
    connection_count, url = 10_000, cluster.get_url()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    context = ssl.create_default_context(cafile=cluster.directory / "proxy.crt")
    pids = [cluster.get_node("proxy-1")["pid"], cluster.wait_for_primary()["primary"]["pid"]]

    def measure_memory_bytes():
        return [sum(map(read_memory_bytes, list_process_tree(pid))) for pid in pids]

    def run_query(client):
        client.sendall(wire.encode_message(b"Q", b"SELECT 1\0"))
        assert [wire.read_message(client)[0] for _ in range(4)] == [b"T", b"D", b"C", b"Z"]

    def open_connection(_):
        socket = wire.connect_to_proxy(cluster)
        socket.sendall(wire.encode_packet(SSL_REQUEST_CODE, b""))
        assert socket.recv(1) == b"S"
        client = context.wrap_socket(socket, server_hostname="localhost")
        wire.log_in(client, url)
        run_query(client)
        return client

    initial_bytes = measure_memory_bytes()
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(8) as executor:
        clients = list(map(stack.enter_context, executor.map(open_connection, range(connection_count))))
        bytes_each = [
            (final - initial) // connection_count for initial, final in zip(initial_bytes, measure_memory_bytes())
        ]
        print(f"bytes per connection in the proxy and the compute: {bytes_each}")
        assert sum(bytes_each) < 100_000
        run_query(clients[0])


def test_sessions_keep_their_state_when_load_spreads_them_over_relay_threads(new_cluster, tmp_path):
    cluster = new_cluster
    cluster.start(node_options={"proxy.relay_threads": 4, "proxy.max_relay_utilization_percent": 20})
    script = """
        \\if :is_new
        SELECT set_config('test.client', :client_id::text, false);
        \\set is_new false
        \\endif
        SELECT 1 / (current_setting('test.client') = :client_id::text)::int;
    """
    (tmp_path / "script.sql").write_text(script)
    arguments = ["-n", "-c128", "-j4", "-T3", "-Mprepared", "-Dis_new=true", "-f", tmp_path / "script.sql"]
    run_program("pgbench", *arguments, cluster.get_url())
    assert scrape_metrics(get_http_addresses(cluster)["proxy-1"])["baton_proxy_session_transfers_total"] > 0
