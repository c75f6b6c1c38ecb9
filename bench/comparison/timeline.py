"""Records per interval what the machine and the primary did, so that a stall can be matched with its cause."""

import os
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import psycopg

from bench.support.statistics import Counters, get_quantile, read_disk_counters, read_machine_counters

SAMPLE_INTERVAL_SECONDS = 0.1
HEADING = "cores, disk MB/s written/read/discarded, sync ms p90/max, rows per lookup, vacuums/analyzes, mean waiters"
COUNTER_QUERY = """SELECT sum(idx_scan), sum(idx_tup_fetch), sum(autovacuum_count), sum(autoanalyze_count)
                   FROM pg_stat_user_tables"""
WAIT_QUERY = """SELECT coalesce(wait_event, 'CPU') FROM pg_stat_activity
                WHERE state = 'active' AND pid <> pg_backend_pid()"""


def read_counters(connection: psycopg.Connection[Any]) -> Counters:
    counters = read_machine_counters() | read_disk_counters()
    values = connection.execute(COUNTER_QUERY).fetchall()[0]
    return counters | dict(zip(("lookups", "rows", "vacuums", "analyzes"), map(float, values)))


def measure_sync_times_ms(deadline: float) -> list[float]:
    """Rewrites one block on the file system of the servers."""
    times_ms: list[float] = []
    with tempfile.TemporaryFile() as file:
        while (start_time := time.monotonic()) < deadline or not times_ms:
            os.pwrite(file.fileno(), bytes(4096), 0)
            os.fdatasync(file.fileno())
            times_ms.append(1000 * (time.monotonic() - start_time))
            time.sleep(SAMPLE_INTERVAL_SECONDS / 5)
    # The first sync also allocates the block.
    return sorted(times_ms[1:] or times_ms)


def describe_interval(connection: psycopg.Connection[Any], deadline: float) -> str:
    start = read_counters(connection)
    wait_counts: Counter[str] = Counter()
    sample_count = 0
    with ThreadPoolExecutor(1) as pool:
        sync_times = pool.submit(measure_sync_times_ms, deadline)
        while time.monotonic() < deadline:
            wait_counts.update(name for name, in connection.execute(WAIT_QUERY))
            sample_count += 1
            time.sleep(SAMPLE_INTERVAL_SECONDS)
    change = {name: value - start[name] for name, value in read_counters(connection).items()}
    columns = [
        f"{change['busy'] / change['wall']:.0f}",
        "/".join(f"{change[name] / change['wall']:.0f}" for name in ("written", "read", "discarded")),
        "/".join(f"{get_quantile(sync_times.result(), quantile):.0f}" for quantile in (0.9, 1)),
        f"{change['rows'] / max(change['lookups'], 1):.1f}",
        f"{change['vacuums']:.0f}/{change['analyzes']:.0f}",
    ]
    return " ".join(columns + [f"{name}={count / sample_count:.0f}" for name, count in wait_counts.most_common(3)])


def record_timeline(url: str, warmup_seconds: int, seconds: int, interval_seconds: int) -> list[str]:
    """Returns one line with the columns of HEADING for each interval."""
    start_time = time.monotonic() + warmup_seconds
    with psycopg.connect(url, autocommit=True) as connection:
        time.sleep(warmup_seconds)
        return [
            describe_interval(connection, start_time + min(offset + interval_seconds, seconds))
            for offset in range(0, seconds, interval_seconds)
        ]
