"""Repeats a COPY statement, which pgbench cannot run."""

import random
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

import psycopg

from bench.support.pgbench import Load, LoadResult

COPY_ROW_COUNT = 20_000


def run_copy_client(url: str, load: Load, warmup_end: float, seconds: int) -> LoadResult:
    [(kind, statement)] = load.scripts.items()
    rows = "".join(f"{index}\t{random.randbytes(16).hex()}\n" for index in range(COPY_ROW_COUNT)).encode()
    result = LoadResult(True, latencies_ms={kind: defaultdict(list)})
    with psycopg.connect(url, autocommit=True) as connection:
        while (start_time := time.time()) < warmup_end + seconds:
            with connection.cursor().copy(statement) as copy:
                copy.write(rows)
            end_time = time.time()
            result.transaction_counts[kind] += 1
            if 0 <= end_time - warmup_end < seconds:
                result.latencies_ms[kind][int(end_time - warmup_end)].append((end_time - start_time) * 1000)
    return result


def run_copy_load(url: str, load: Load, warmup_seconds: int, seconds: int) -> LoadResult:
    """The script is a COPY FROM STDIN of an integer and a text column. Each run sends COPY_ROW_COUNT rows."""
    warmup_end = time.time() + warmup_seconds
    with ThreadPoolExecutor(load.client_count) as pool:
        result, *others = pool.map(lambda _: run_copy_client(url, load, warmup_end, seconds), range(load.client_count))
    for other in others:
        result.merge_result(other)
    return result
