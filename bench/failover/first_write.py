"""Measures the time from a compute crash to the first write, for tenants of different ages and sizes.

Each node runs in a network namespace, which needs root. The delay applies to what agents send, and the loss to what
any node sends. The cases slow, slowed and lagging load data before each crash, and need --mtu=60000 --networks 3:0.
"""

import argparse
import contextlib
import os
import signal
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

from faults.degradation import add_delay, add_loss
from faults.deployment import Deployment
from faults.network import NamespaceNetwork
from support.storage import slow_down_pageservers
from support.wal_injector import install_wal_injector, skip_to_xid

NODE_COUNTS = {"etcd": 1, "blob": 1, "keeper": 3, "pageserver": 2, "agent": 3, "proxy": 2, "controller": 1}
SCHEMA = """CREATE TABLE depot (id int PRIMARY KEY);
    INSERT INTO depot SELECT generate_series(1, 10);
    CREATE TABLE parcel (id bigserial PRIMARY KEY, depot_id int REFERENCES depot, note text)"""
WRITE = "INSERT INTO parcel (depot_id, note) VALUES (1, 'first')"
CREATE_TABLES = """DO $$ BEGIN FOR number IN 1..1000 * {scale} LOOP EXECUTE format('%s', number);
    IF number %% 100 = 0 THEN COMMIT; END IF; END LOOP; END $$"""
LOAD = "INSERT INTO bulk SELECT generate_series(1, {row_count}), repeat('x', 1000)"
BULK_TABLE = "CREATE TABLE bulk (id int, note text) WITH (autovacuum_enabled = off)"
CASES: dict[str, list[str]] = {
    "young": [],
    # Each subtransaction creates two multixacts.
    "aged": [
        "CREATE TABLE locked AS SELECT generate_series(1, 50000 * {scale}) AS id, 0 AS value",
        "CREATE INDEX ON locked (id)",
        """DO $$ BEGIN PERFORM FROM locked FOR KEY SHARE; FOR row_id IN 1..50000 * {scale} LOOP
             BEGIN UPDATE locked SET value = 1 WHERE id = row_id; EXCEPTION WHEN division_by_zero THEN END;
           END LOOP; END $$""",
        f"BEGIN; {WRITE}; PREPARE TRANSACTION 'old'",
    ],
    "unlogged": [CREATE_TABLES % "CREATE UNLOGGED TABLE batch_%s (id int PRIMARY KEY, note text)"],
    "large": ["INSERT INTO parcel (note) SELECT repeat('x', 1000) FROM generate_series(1, 100000 * {scale})"],
    "partitioned": [
        "CREATE TABLE event (day int PRIMARY KEY) PARTITION BY LIST (day)",
        CREATE_TABLES
        % "CREATE TABLE event_%1$s PARTITION OF event FOR VALUES IN (%1$s); INSERT INTO event_%1$s VALUES (%1$s)",
    ],
    # 30 databases per scale.
    "databases": [],
    # 10 prepared transactions per scale, each in another segment of pg_xact.
    "prepared": [],
    # All page servers run 2% of the time during a load.
    "slow": [BULK_TABLE],
    # They become that slow in the middle of it.
    "slowed": [BULK_TABLE],
    # One is that slow during a load of 1 GB per scale, and then the other is lost.
    "lagging": [BULK_TABLE],
}
SCANNED_TABLES = {"large": "parcel", "partitioned": "event"}
XIDS_PER_SCALE = 80_000_000
XIDS_PER_SEGMENT = 2**20


def create_tenant(cluster: Deployment, case: str, scale: int, module_directory: Path, settings: list[str]) -> str:
    name = f"{case}-{scale}"
    flags = [f"--set={setting}" for setting in ["shared_buffers=256MB", "max_locks_per_transaction=128", *settings]]
    cluster.create_tenant(name, "--retention=1s", *flags)
    for statement in [SCHEMA, *CASES[case]]:
        cluster.query(statement.format(scale=scale), name=name)
    if case in ("aged", "prepared"):
        with cluster.connect(name, admin=True) as connection:
            install_wal_injector(connection, module_directory)
    if case == "aged":
        skip_to_xid(cluster, name, XIDS_PER_SCALE * scale)
    for index in range(10 * scale if case == "prepared" else 0):
        cluster.query(f"BEGIN; INSERT INTO parcel (note) VALUES ('prepared'); PREPARE TRANSACTION '{index}'", name=name)
        skip_to_xid(cluster, name, 2 * XIDS_PER_SEGMENT * (index + 1))
    with cluster.connect(name, admin=True) as connection:
        for index in range(30 * scale if case == "databases" else 0):
            connection.execute(f"CREATE DATABASE database_{index}")
    return name


@contextlib.contextmanager
def delay_page_servers(cluster: Deployment, name: str, case: str, scale: int) -> Iterator[None]:
    """Creates the case's lag. The block has to crash the primary."""
    node_ids = cluster.get_tenant(name)["pageservers"]
    with ThreadPoolExecutor() as pool, contextlib.ExitStack() as stack:
        if case == "lagging":
            stack.callback(cluster.wait_until_repaired)
            stack.enter_context(
                slow_down_pageservers(cluster, set(cluster.list_node_ids("pageserver")) - {node_ids[0]})
            )
            cluster.query(LOAD.format(row_count=10**6 * scale), name=name)
            cluster.kill_node(node_ids[0])
            stack.callback(cluster.start_node, node_ids[0])
        elif case in ("slow", "slowed"):
            # The temporary table keeps the proxy from repeating the load after the crash.
            pool.submit(
                cluster.query, f"CREATE TEMPORARY TABLE pin (); COMMIT; {LOAD.format(row_count=10**9)}", name=name
            )
            time.sleep(3 if case == "slowed" else 0)
            stack.enter_context(slow_down_pageservers(cluster, cluster.list_node_ids("pageserver")))
            time.sleep(1 if case == "slowed" else 6)
        yield


def measure_first_write(cluster: Deployment, name: str, scanned_table: str | None) -> str:
    url, pid = cluster.get_url(name), cluster.wait_for_primary(name)["primary"]["pid"]
    start_time = time.monotonic()
    os.kill(pid, signal.SIGKILL)
    while True:
        try:
            with psycopg.connect(url, autocommit=True) as connection:
                connection.execute(WRITE)
                write_time = time.monotonic()
                if not scanned_table:
                    return f"{write_time - start_time:.2f}"
                connection.execute(f"SELECT count(*) FROM {scanned_table} AS scanned WHERE scanned.xmin <> 0")
                return f"{write_time - start_time:.2f} (then a scan: {time.monotonic() - write_time:.2f})"
        except psycopg.OperationalError:
            if time.monotonic() > start_time + 60:
                return "over 60"
            time.sleep(0.01)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=[c for c in CASES if BULK_TABLE not in CASES[c]])
    parser.add_argument("--scales", nargs="+", type=int, default=[1, 10])
    parser.add_argument("--networks", nargs="+", default=["3:0", "20:10"], metavar="ROUND_TRIP_MS:LOSS_PERCENT")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--scan", action="store_true", help="also time a scan of the large or partitioned table")
    parser.add_argument("--mtu", type=int, default=1500, help="scans need 60000, because Python forwards each packet")
    parser.add_argument("--set", action="append", default=[], metavar="PARAMETER=VALUE")
    parser.add_argument("--node-option", action="append", default=[], metavar="ROLE.KEY=VALUE")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, tempfile.TemporaryDirectory() as module_directory:
        cluster = Deployment(Path(directory) / "cluster", NamespaceNetwork(options.mtu), NODE_COUNTS)
        try:
            node_options = dict(option.split("=", 1) for option in options.node_option)
            cluster.start_nodes({"agent.compute_shared_directories": module_directory, **node_options})
            for case, scale in ((case, scale) for case in options.cases for scale in options.scales):
                name = create_tenant(cluster, case, scale, Path(module_directory), options.set)
                table = SCANNED_TABLES.get(case) if options.scan else None
                for network in options.networks:
                    round_trip_ms, loss_percent = map(int, network.split(":"))
                    with contextlib.ExitStack() as stack:
                        for node_id in cluster.list_node_ids("agent"):
                            stack.enter_context(add_delay(cluster.network, node_id, round_trip_ms))
                        for node_id in cluster.hosts if loss_percent else []:
                            stack.enter_context(add_loss(cluster.network, node_id, loss_percent))
                        # Waits until the delaying processes forward packets.
                        cluster.query("SELECT", name=name)
                        results = []
                        for _ in range(options.repeats):
                            with delay_page_servers(cluster, name, case, scale):
                                results.append(measure_first_write(cluster, name, table))
                    print(f"{name}, {round_trip_ms:g} ms, {loss_percent:g}% loss: {', '.join(results)} s", flush=True)
                cluster.run("tenant", "delete", name)
        finally:
            cluster.stop()
            if log_directory := os.environ.get("BATON_TEST_LOG_DIRECTORY"):
                cluster.copy_logs(Path(log_directory))


if __name__ == "__main__":
    main()
