"""Times each access path on a cold compute whose page servers are distant, and on cold plain PostgreSQL, as root."""

import contextlib
import statistics
import time
from collections.abc import Callable

import psycopg

from bench.storage.systems import start_system
from bench.support.cluster import make_data_directory, make_parser
from faults.degradation import add_delay
from faults.deployment import Deployment
from faults.network import NamespaceNetwork
from faults.schedule import DEFAULT_NODE_COUNTS
from support.access_paths import ACCESS_PATHS, SCHEMA
from support.storage import evict_user_pages

SETTINGS = ["shared_buffers=256MB", "autovacuum=off"]
# Python forwards each delayed packet.
MTU = 60_000


def time_paths(url: str, repeat_count: int, evict_files: Callable[[], object]) -> dict[str, float]:
    """Returns the median milliseconds by path."""
    medians_ms = {}
    with psycopg.connect(url, autocommit=True) as connection:
        for name, path in ACCESS_PATHS.items():
            durations_ms = []
            for _ in range(repeat_count):
                path.prepare_data(connection)
                evict_user_pages(connection)
                evict_files()
                start_time = time.monotonic()
                path.run_statement(connection)
                durations_ms.append(1000 * (time.monotonic() - start_time))
            medians_ms[name] = statistics.median(durations_ms)
    return medians_ms


def load_schema(url: str) -> None:
    with psycopg.connect(url, autocommit=True) as connection:
        for statement in ["CREATE EXTENSION pg_buffercache", *SCHEMA]:
            connection.execute(statement)


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--round-trip-ms", type=float, default=1)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    with start_system("ceiling", arguments, SETTINGS) as plain:
        load_schema(plain.url)
        plain_ms = time_paths(plain.url, arguments.repeats, plain.evict_files)
    with make_data_directory(arguments) as directory, contextlib.ExitStack() as stack:
        cluster = Deployment(directory / "cluster", NamespaceNetwork(MTU), DEFAULT_NODE_COUNTS)
        stack.callback(cluster.stop)
        cluster.start_nodes({})
        settings = [*SETTINGS, "baton.file_cache_size=0", "baton.cold_read_blocks=0", *arguments.set]
        cluster.create_tenant("paths", *(f"--set={setting}" for setting in settings))
        url = cluster.get_url("paths", admin=True)
        load_schema(url)
        for node_id in cluster.list_node_ids("agent"):
            stack.enter_context(add_delay(cluster.network, node_id, arguments.round_trip_ms))
        baton_ms = time_paths(url, arguments.repeats, lambda: cluster.run("tenant", "flush", "paths"))
    for name, duration_ms in baton_ms.items():
        print(f"{name}: {duration_ms:.0f} ms, plain {plain_ms[name]:.0f} ms, ratio {duration_ms / plain_ms[name]:.1f}")


if __name__ == "__main__":
    main()
