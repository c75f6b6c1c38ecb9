"""A page server compresses the pages of a scan while the network limits it."""

from pathlib import Path

from faults.degradation import add_delay
from support.namespaces import needs_namespaces, run_in_namespaces
from support.storage import evict_pages, get_value


def get_received_bytes(network, node_id):
    """Returns the bytes that the router has sent to the node."""
    device = f"link{list(network.hosts).index(node_id)}:"
    (line,) = (line for line in Path("/proc/thread-self/net/dev").read_text().splitlines() if device in line)
    return int(line.split(":")[1].split()[8])


@needs_namespaces
def test_scan_over_a_slow_network_is_compressed():
    with run_in_namespaces() as cluster:
        cluster.create_tenant("main")
        agent_id = cluster.wait_for_primary()["primary"]["agent"]
        with cluster.connect(admin=True) as connection:
            connection.execute("CREATE EXTENSION pg_buffercache; SET max_parallel_workers_per_gather = 0")
            connection.execute("CREATE TABLE item AS SELECT generate_series(1, 200000) AS id, repeat('x', 100) AS note")
            table_bytes = get_value(connection, "SELECT pg_relation_size('item')")
            evict_pages(connection, "item")
            start_bytes = get_received_bytes(cluster.network, agent_id)
            with add_delay(cluster.network, agent_id, 10):
                assert get_value(connection, "SELECT sum(id) FROM item") == 200000 * 200001 // 2
            assert get_received_bytes(cluster.network, agent_id) - start_bytes < 0.7 * table_bytes
