"""Measures a small tenant's write latency alone and beside a tenant that bulk-loads, computes or scans."""

import contextlib
import json
import subprocess
import time
from collections.abc import Iterator

from bench.fleet.commands import Fleet, make_parser
from bench.support.commands import run_command

# Truncation bounds the space that the page servers' current data takes.
BULK_SCRIPT = """
SET client_min_messages = warning;
CREATE TABLE IF NOT EXISTS bulk_:client_id (id bigint, payload text);
TRUNCATE bulk_:client_id;
INSERT INTO bulk_:client_id SELECT id, repeat('x', 1000) FROM generate_series(1, 50000) AS id;
"""
CPU_SCRIPT = "SELECT sum(hashint4(id)) FROM (SELECT generate_series(1, 1000000) AS id) AS series;"
SCAN_SCRIPT = "SELECT count(*) FROM scanned;"
# By name, the script and its client count.
LOADS = {"bulk": (BULK_SCRIPT, 2), "cpu": (CPU_SCRIPT, 64), "scan": (SCAN_SCRIPT, 1)}
# 590 MB, so that every scan reads from a page server.
SCANNED_TABLE = "CREATE TABLE scanned AS SELECT id, repeat('x', 1000) FROM generate_series(1, 500000) AS id"


@contextlib.contextmanager
def run_neighbor_load(pgbench: str, url: str, script: str, client_count: int) -> Iterator[None]:
    command = [pgbench, "-n", "-f-", "-T3600", f"-c{client_count}", url]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True) as process:
        assert process.stdin is not None
        process.stdin.write(script)
        process.stdin.close()
        try:
            yield
            if process.poll() is not None:
                raise RuntimeError(f"the neighbor's load exited with status {process.returncode}")
        finally:
            process.terminate()


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--rate", type=int, default=300, help="the small tenant's writes/s")
    parser.add_argument("--loads", nargs="+", choices=LOADS, default=list(LOADS))
    parser.add_argument("--pause-seconds", type=int, default=10, help="for ingest and uploads to end after a round")
    arguments = parser.parse_args()
    fleet = Fleet(arguments.dir, arguments.bin_dir)
    bin_directory = fleet.run_cli("pg-bindir")
    names = ["neighbor_small", "neighbor_bulk"]
    fleet.create_tenants(names, ["--retention=1s", "--set=shared_buffers=128MB"], concurrency=1)
    small_url, bulk_url = fleet.get_urls(names)
    options = ("--create-tables", "--clients=16", f"--tenant-rate={arguments.rate}", "--warmup=2")

    def get_bulk_lsn() -> int:
        return int(run_command(f"{bin_directory}/psql", "-XAtc", "SELECT pg_current_wal_lsn() - '0/0'", bulk_url))

    try:
        if "scan" in arguments.loads:
            run_command(f"{bin_directory}/psql", "-Xqc", SCANNED_TABLE, "-c", "VACUUM FREEZE scanned", bulk_url)
            time.sleep(arguments.pause_seconds)
        for load_name in arguments.loads * arguments.rounds:
            alone = fleet.run_load([small_url], *options, f"--seconds={arguments.seconds}")
            start_lsn, start_time = get_bulk_lsn(), time.monotonic()
            with run_neighbor_load(f"{bin_directory}/pgbench", bulk_url, *LOADS[load_name]):
                disturbed = fleet.run_load([small_url], *options, f"--seconds={arguments.seconds}")
            report = {
                "load": load_name,
                "alone_ms": [alone["p50_ms"], alone["p99_ms"]],
                "disturbed_ms": [disturbed["p50_ms"], disturbed["p99_ms"]],
                "p99_ratio": round(disturbed["p99_ms"] / alone["p99_ms"], 2),
                "bulk_mb_per_s": round((get_bulk_lsn() - start_lsn) / (time.monotonic() - start_time) / 1e6),
            }
            print(json.dumps(report), flush=True)
            time.sleep(arguments.pause_seconds)
    finally:
        for name in names:
            fleet.run_cli("tenant", "delete", name)


if __name__ == "__main__":
    main()
