"""Reads random pages from a page server's disk, or from object storage, during and after updates."""

import argparse
import contextlib
import json
import os
import re
import statistics
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil

from bench.storage.systems import start_system
from bench.support.cluster import TENANT, LocalCluster, make_parser, run_psql, start_cluster
from bench.support.pgbench import Load, LoadResult, run_load

MIB = 2**20
PAGESERVER = "pageserver-1"
ROWS_PER_PAGE = 24
PAYLOAD = " || ".join(f"sha512(int8send(id::int8 * 4 + {index}))" for index in range(4))
CREATE_TABLE = f"""CREATE TABLE item (id int, version int, payload bytea)
                       WITH (fillfactor = 88, autovacuum_enabled = off);
                   INSERT INTO item SELECT id, 0, {PAYLOAD} FROM generate_series(1, {{row_count}}) id;
                   ALTER TABLE item ADD PRIMARY KEY (id)"""
UPDATE = "UPDATE item SET version = version + 1, payload = substr(payload, 1, 192) || sha512(payload) WHERE"
# One row in each of 64 pages.
BATCH_IDS = f"SELECT generate_series(:id::int, :id + 63 * {ROWS_PER_PAGE}, {ROWS_PER_PAGE})"
STATEMENTS = {
    # A missing or wrong row divides by zero.
    "read": "SELECT 1 / count(*) FROM item WHERE id = :id AND substr(payload, 1, 64) = sha512(int8send(id::int8 * 4))",
    "update": f"{UPDATE} id = :id",
    "batch": f"{UPDATE} id = ANY (ARRAY({BATCH_IDS}))",
}


def read_counters(cluster: LocalCluster) -> dict[str, float]:
    node = cluster.get_node(PAGESERVER)
    groups = json.loads(cluster.run("monitoring", "targets"))
    address = next(group["targets"][0] for group in groups if group["labels"]["instance"] == PAGESERVER)
    with urllib.request.urlopen(f"http://{address}/metrics") as response:
        samples = re.findall(r"^baton_pageserver_(\w+) (\S+)$", response.read().decode(), re.MULTILINE)
    process = psutil.Process(node["pid"])
    counters = {name.removesuffix("_total"): float(value) for name, value in samples}
    io = process.io_counters()
    return counters | {"cpu": sum(process.cpu_times()[:2]), "disk_read": io.read_bytes, "disk_written": io.write_bytes}


def drop_cached_files(paths: Iterable[Path]) -> int:
    """Removes the files from the kernel's page cache, and returns their size on the disk."""
    size_bytes = 0
    for path in paths:
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            size_bytes += os.fstat(file.fileno()).st_blocks * 512
    return size_bytes


def drop_cached_layers(cluster: LocalCluster) -> int:
    return drop_cached_files(cluster.directory.glob("data/pageserver-*/layers/*"))


def count_rows(arguments: argparse.Namespace) -> int:
    return int(arguments.data_mb * MIB // 8192 * ROWS_PER_PAGE)


def run_phase(url: str, arguments: argparse.Namespace, kind: str, evict_files: Callable[[], object]) -> LoadResult:
    """Calls `evict_files` five times a second during the load."""
    # With an exponent of 3, half of the requests go to an eighth of the pages, which are scattered.
    page_count = count_rows(arguments) // ROWS_PER_PAGE
    page = f"permute(int(({page_count} - 1) * pow(random(0, 1e9) / 1e9, {arguments.skew})), {page_count}, 1)"
    with tempfile.NamedTemporaryFile("w") as script, ThreadPoolExecutor(1) as executor:
        print(f"\\set id {page} * {ROWS_PER_PAGE} + random(1, {ROWS_PER_PAGE})", file=script)
        print(f"{STATEMENTS[kind]};", file=script, flush=True)
        future = executor.submit(run_load, url, Load({kind: script.name}, arguments.clients), 0, arguments.seconds)
        while not future.done():
            evict_files()
            time.sleep(0.2)
    if not future.result().is_complete:
        raise RuntimeError(f"a transaction of kind={kind} failed")
    return future.result()


def describe_load(result: LoadResult, kind: str, seconds: int) -> str:
    latencies_ms = [latency for second in result.latencies_ms[kind].values() for latency in second]
    return f"{kind}: {len(latencies_ms) / seconds:.0f}/s, p99 {statistics.quantiles(latencies_ms, n=100)[98]:.0f} ms"


def measure_phase(cluster: LocalCluster, arguments: argparse.Namespace, kind: str) -> None:
    url = cluster.get_url() + "?sslmode=disable"
    before = read_counters(cluster)
    cache_sizes: list[float] = []
    result = run_phase(url, arguments, kind, lambda: cache_sizes.append(drop_cached_layers(cluster) / MIB))
    after = read_counters(cluster)
    delta = Counter({name: value - before.get(name, 0) for name, value in after.items()})
    pages = max(delta["pages"], 1)
    print(
        f"{describe_load(result, kind, arguments.seconds)};",
        f"{pages / arguments.seconds:.0f} pages/s, each {delta['block_reads'] / pages:.2f} blocks,",
        f"{delta['disk_read'] / pages / 1000:.0f} kB from disk, {delta['downloads'] / pages:.2f} GETs,",
        f"{delta['downloaded_bytes'] / pages / 1000:.0f} kB downloaded, {delta['cpu'] / pages * 1e6:.0f} us;",
        f"MB: WAL {delta['ingested_bytes'] / MIB:.0f}, written {delta['disk_written'] / MIB:.0f},",
        f"uploaded {delta['uploaded_bytes'] / MIB:.0f}, cached {cache_sizes[-1]:.0f} (peak {max(cache_sizes):.0f})",
        flush=True,
    )


def list_settings(arguments: argparse.Namespace) -> list[str]:
    return [f"shared_buffers={arguments.data_mb // 8}MB", "enable_indexscan=off"]


def measure_plain(arguments: argparse.Namespace) -> None:
    with start_system("ceiling", arguments, list_settings(arguments)) as plain:
        run_psql(plain.url, "-c", CREATE_TABLE.format(row_count=count_rows(arguments)), "-c", "VACUUM item")
        plain.restart()
        plain.evict_files()
        paths = [path for path in plain.directory.glob("primary/base/*/*") if path.stat().st_size > MIB]
        for kind in arguments.phases:
            result = run_phase(plain.url, arguments, kind, lambda: drop_cached_files(paths))
            print("plain", describe_load(result, kind, arguments.seconds), flush=True)


def make_read_parser(description: str | None) -> argparse.ArgumentParser:
    parser = make_parser(description)
    parser.add_argument("--data-mb", type=int, default=1024)
    parser.add_argument("--object-latency-ms", type=int, default=0)
    parser.add_argument("--skew", type=float, default=1, help="1 is uniform")
    parser.add_argument("--clients", type=int, default=64)
    parser.add_argument("--seconds", type=int, default=30, help="of each phase")
    return parser


@contextlib.contextmanager
def start_loaded_cluster(arguments: argparse.Namespace, pageserver_count: int) -> Iterator[LocalCluster]:
    arguments.node_option[:0] = ["pageserver.page_cache_size=16MB", "pageserver.deletion_delay=2s"]
    arguments.node_option.insert(0, "keeper.reader_retention=32MB")
    with start_cluster(arguments, f"--pageservers={pageserver_count}", "--agents=1") as cluster:
        settings = [*list_settings(arguments), "baton.file_cache_size=0", *arguments.set]
        cluster.create_tenant(settings, "--retention=10s")
        run_psql(cluster.get_url(), "-c", CREATE_TABLE.format(row_count=count_rows(arguments)))
        cluster.run("tenant", "flush", TENANT)
        cluster.run("blob", "fault", f"--latency-ms={arguments.object_latency_ms}")
        yield cluster


def main() -> None:
    parser = make_read_parser(__doc__)
    parser.add_argument("--phases", nargs="+", choices=STATEMENTS, default=["batch", "read", "read", "update"])
    parser.add_argument("--plain", action="store_true", help="first run stock PostgreSQL on its disk, in the same way")
    arguments = parser.parse_args()
    if arguments.plain:
        measure_plain(arguments)
    with start_loaded_cluster(arguments, 1) as cluster:
        for kind in arguments.phases:
            measure_phase(cluster, arguments, kind)


if __name__ == "__main__":
    main()
