"""Measures the time from a compute crash to the first write, for tenants of different ages and sizes.

Each node runs in a network namespace, which needs root. The delay applies to what agents send, and the loss to what
any node sends.
"""

import argparse
import contextlib
import os
import signal
import tempfile
import time
from pathlib import Path

import psycopg

from faults.degradation import add_delay, add_loss
from faults.deployment import Deployment
from faults.network import NamespaceNetwork
from faults.schedule import DEFAULT_NODE_COUNTS
from support.wal_injector import install_wal_injector, skip_to_xid

SCHEMA = """CREATE TABLE depot (id int PRIMARY KEY);
    INSERT INTO depot SELECT generate_series(1, 10);
    CREATE TABLE parcel (id bigserial PRIMARY KEY, depot_id int REFERENCES depot, note text)"""
WRITE = "INSERT INTO parcel (depot_id, note) VALUES (1, 'first')"
CREATE_TABLES = """DO $$ BEGIN FOR number IN 1..1000 * {scale} LOOP EXECUTE format('%s', number);
    IF number %% 100 = 0 THEN COMMIT; END IF; END LOOP; END $$"""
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
}
SCANNED_TABLES = {"large": "parcel", "partitioned": "event"}
XIDS_PER_SCALE = 80_000_000


def create_tenant(cluster: Deployment, case: str, scale: int, module_directory: Path, settings: list[str]) -> str:
    name = f"{case}-{scale}"
    flags = [f"--set={setting}" for setting in ["shared_buffers=256MB", "max_locks_per_transaction=128", *settings]]
    cluster.create_tenant(name, "--retention=1s", *flags)
    for statement in [SCHEMA, *CASES[case]]:
        cluster.query(statement.format(scale=scale), name=name)
    if case == "aged":
        with cluster.connect(name, admin=True) as connection:
            install_wal_injector(connection, module_directory)
        skip_to_xid(cluster, name, XIDS_PER_SCALE * scale)
    return name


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
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--scales", nargs="+", type=int, default=[1, 10])
    parser.add_argument("--networks", nargs="+", default=["3:0", "20:10"], metavar="ROUND_TRIP_MS:LOSS_PERCENT")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--scan", action="store_true", help="also time a scan of the large or partitioned table")
    parser.add_argument("--mtu", type=int, default=1500, help="scans need 60000, because Python forwards each packet")
    parser.add_argument("--set", action="append", default=[], metavar="PARAMETER=VALUE")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, tempfile.TemporaryDirectory() as module_directory:
        cluster = Deployment(Path(directory) / "cluster", NamespaceNetwork(options.mtu), DEFAULT_NODE_COUNTS)
        try:
            cluster.start_nodes({"agent.compute_shared_directories": module_directory})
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
                        results = [measure_first_write(cluster, name, table) for _ in range(options.repeats)]
                    print(f"{name}, {round_trip_ms:g} ms, {loss_percent:g}% loss: {', '.join(results)} s", flush=True)
                cluster.run("tenant", "delete", name)
        finally:
            cluster.stop()
            if log_directory := os.environ.get("BATON_TEST_LOG_DIRECTORY"):
                cluster.copy_logs(Path(log_directory))


if __name__ == "__main__":
    main()
