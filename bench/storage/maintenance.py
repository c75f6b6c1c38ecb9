"""Times bulk operations on one table, in seconds, and checks their results. Needs root."""

import argparse
import contextlib
import os
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from bench.comparison.peer import PeerSystem
from bench.comparison.systems import BatonSystem, Deployment
from bench.support.commands import DEFAULT_INSTALLATION, run_command, run_sql
from bench.support.launcher import NAMESPACE_HOST, restart_in_network_namespace
from bench.support.machines import Machines

CREATE_TABLE = "CREATE TABLE parcel (id bigint, depot_id int, courier_id int, updated_at timestamptz, address text)"
SELECT_ROWS = """SELECT id, random(1, 400), random(1, 1000), now(), concat(gen_random_uuid(), ' ', gen_random_uuid(),
                 ' ', md5(id::text)) FROM generate_series(1, {}) id"""


@contextlib.contextmanager
def print_duration(name: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    print(f"{name}={time.monotonic() - start_time:.2f}", end=" ", flush=True)


def scan_table(url: str, name: str, expected_ids: range) -> None:
    with print_duration(name):
        result = run_sql(url, "-c", "SELECT count(*), sum(id) FROM parcel WHERE address <> ''")
    if result != f"{len(expected_ids)}|{(expected_ids[0] + expected_ids[-1]) * len(expected_ids) // 2}":
        sys.exit(f"wrong result={result} of {name}")


def time_operations(url: str, row_count: int, file_directory: Path) -> None:
    input_file, dump_file = file_directory / "rows", file_directory / "dump"
    all_ids, odd_ids = range(1, row_count + 1), range(1, row_count + 1, 2)
    run_sql(url, "-c", f"COPY ({SELECT_ROWS.format(row_count)}) TO STDOUT", "-o", input_file)
    run_sql(url, "-c", CREATE_TABLE)
    with print_duration("copy"):
        run_sql(url, "-c", f"\\copy parcel FROM {input_file}")
    with print_duration("index"):
        run_sql(url, "-c", "ALTER TABLE parcel ADD PRIMARY KEY (id)", "-c", "CREATE INDEX ON parcel (courier_id)")
    with print_duration("first_vacuum"):
        run_sql(url, "-c", "VACUUM ANALYZE parcel")
    scan_table(url, "scan", all_ids)
    with print_duration("dump"):
        run_command("pg_dump", "-Fc", "-Z0", "-t", "parcel", "-f", dump_file, url)
    run_sql(url, "-c", "DROP TABLE parcel")
    with print_duration("restore"):
        run_command("pg_restore", "-j2", "-d", url, dump_file)
    with print_duration("delete"):
        run_sql(url, "-c", "DELETE FROM parcel WHERE id % 2 = 0")
    with print_duration("vacuum"):
        run_sql(url, "-c", "VACUUM parcel")
    scan_table(url, "scan_after_vacuum", odd_ids)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("systems", nargs="+", choices=["baton", "peer", "ceiling"], help="run in this order")
    parser.add_argument("--rows", type=int, default=8_000_000, help="of 160 bytes each")
    parser.add_argument("--shared-buffers", default="4GB")
    parser.add_argument("--installation", type=Path, default=DEFAULT_INSTALLATION, help="has bin/baton and postgres/")
    parser.add_argument("--host", help="default: an address in a new network namespace")
    parser.set_defaults(base_port=7000, peer_wal_mb=2560)
    options = parser.parse_args()
    if not options.host:
        restart_in_network_namespace("--host", NAMESPACE_HOST)
    os.environ["PATH"] = f"{options.installation.resolve()}/postgres/bin:{os.environ['PATH']}:/usr/sbin"
    machines = Machines([options.host], options.host, options.base_port + 1000)
    for name in options.systems:
        with tempfile.TemporaryDirectory(prefix="baton-maintenance-") as directory, contextlib.ExitStack() as cleanup:
            os.chmod(directory, 0o755)
            options.output = Path(directory, "output")
            options.output.mkdir()
            deployment = Deployment(machines, Path(directory), options, cleanup)
            settings = {"shared_buffers": options.shared_buffers, "autovacuum": "off"}
            if name == "baton":
                url = BatonSystem(deployment, settings).start_system()
            else:
                url = PeerSystem(deployment, settings, is_ceiling=name == "ceiling").start_system()
            print(f"{name}:", end=" ")
            time_operations(url, options.rows, options.output)
            print()


if __name__ == "__main__":
    main()
