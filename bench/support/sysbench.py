"""Runs sysbench's OLTP workloads."""

import os
import re
import subprocess
from urllib.parse import urlsplit

from bench.support.commands import run_command
from bench.support.pgbench import Load, LoadResult

TABLE_FLAGS = ("--tables=8", "--table-size=100000", "--rand-type=uniform")
HISTOGRAM_ROW = re.compile(r"^ *([\d.]+) \|\** +(\d+)$", re.MULTILINE)


def run_sysbench(url: str, *arguments: str) -> str:
    parts = urlsplit(url)
    values = dict(host=parts.hostname, port=parts.port, user=parts.username, password=parts.password, db=parts.path[1:])
    flags = [f"--pgsql-{name}={value}" for name, value in values.items()]
    environment = {**os.environ, "PGSSLMODE": "require"}
    return run_command("sysbench", "--db-driver=pgsql", *flags, *TABLE_FLAGS, *arguments, env=environment)


def create_sysbench_tables(url: str) -> None:
    run_sysbench(url, "--threads=8", "oltp_read_write", "prepare")


def run_sysbench_load(url: str, load: Load, warmup_seconds: int, seconds: int) -> LoadResult:
    """sysbench reports one histogram, so all latencies belong to second 0. Stored rows are not counted."""
    [(kind, script)] = load.scripts.items()
    arguments = [f"--threads={load.client_count}", f"--rate={load.rate:.0f}", "--histogram", script, "run"]
    try:
        # --time=0 would never end.
        if warmup_seconds:
            run_sysbench(url, f"--time={warmup_seconds}", *arguments)
        output = run_sysbench(url, f"--time={seconds}", *arguments)
    except subprocess.CalledProcessError:
        return LoadResult(is_complete=False)
    latencies_ms = [float(value) for value, count in HISTOGRAM_ROW.findall(output) for _ in range(int(count))]
    return LoadResult(is_complete=True, latencies_ms={kind: {0: latencies_ms}})
