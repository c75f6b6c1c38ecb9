"""Times bulk operations on one table, in seconds, and checks their results."""

import contextlib
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from bench.support.cluster import POSTGRES_DIRECTORY, make_data_directory, make_parser, run_psql
from bench.storage.systems import System, start_system
from bench.support.commands import run_command

CREATE_TABLE = "CREATE TABLE parcel (id bigint, depot_id int, courier_id int, updated_at timestamptz, address text)"
SELECT_ROWS = """SELECT id, random(1, 400), random(1, 1000), now(), concat(gen_random_uuid(), ' ', gen_random_uuid(),
                 ' ', md5(id::text)) FROM generate_series(1, {}) id"""


@contextlib.contextmanager
def print_duration(name: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    print(f"{name}={time.monotonic() - start_time:.2f}", end=" ", flush=True)


def scan_table(system: System, name: str, expected_ids: range) -> None:
    with print_duration(name):
        result = run_psql(system.url, "-c", "SELECT count(*), sum(id) FROM parcel WHERE address <> ''")
    if result != f"{len(expected_ids)}|{(expected_ids[0] + expected_ids[-1]) * len(expected_ids) // 2}":
        sys.exit(f"wrong result={result} of {name}")


def time_operations(system: System, row_count: int, file_directory: Path) -> None:
    url, input_file, dump_file = system.url, file_directory / "rows", file_directory / "dump"
    all_ids, odd_ids = range(1, row_count + 1), range(1, row_count + 1, 2)
    run_psql(url, "-c", f"COPY ({SELECT_ROWS.format(row_count)}) TO STDOUT", "-o", input_file)
    run_psql(url, "-c", CREATE_TABLE)
    with print_duration("copy"):
        run_psql(url, "-c", f"\\copy parcel FROM {input_file}")
    with print_duration("index"):
        run_psql(url, "-c", "ALTER TABLE parcel ADD PRIMARY KEY (id)", "-c", "CREATE INDEX ON parcel (courier_id)")
    with print_duration("first_vacuum"):
        run_psql(url, "-c", "VACUUM ANALYZE parcel")
    system.restart()
    scan_table(system, "scan_cached_files", all_ids)
    system.restart()
    system.evict_files()
    scan_table(system, "scan_cold", all_ids)
    with print_duration("dump"):
        run_command(POSTGRES_DIRECTORY / "pg_dump", "-Fc", "-Z0", "-t", "parcel", "-f", dump_file, url)
    run_psql(url, "-c", "DROP TABLE parcel")
    with print_duration("restore"):
        run_command(POSTGRES_DIRECTORY / "pg_restore", "-j2", "-d", url, dump_file)
    with print_duration("delete"):
        run_psql(url, "-c", "DELETE FROM parcel WHERE id % 2 = 0")
    with print_duration("vacuum"):
        run_psql(url, "-c", "VACUUM parcel")
    scan_table(system, "scan_after_vacuum", odd_ids)


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("systems", nargs="+", choices=["baton", "peer", "ceiling"], help="run in this order")
    parser.add_argument("--rows", type=int, default=8_000_000, help="of 160 bytes each")
    parser.add_argument("--shared-buffers", default="4GB")
    arguments = parser.parse_args()
    settings = [f"shared_buffers={arguments.shared_buffers}", "autovacuum=off"]
    for name in arguments.systems:
        with start_system(name, arguments, settings) as system, make_data_directory(arguments) as file_directory:
            print(f"{name}:", end=" ")
            time_operations(system, arguments.rows, file_directory)
            print()


if __name__ == "__main__":
    main()
