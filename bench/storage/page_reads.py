"""Reads random pages from a page server's disk, or from object storage, during and after updates."""

import argparse
import contextlib
import json
import os
import re
import statistics
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import psutil

from bench.support.cluster import TENANT, LocalCluster, make_parser, run_psql, start_cluster
from bench.support.pgbench import Load, run_load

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


def drop_cached_layers(cluster: LocalCluster) -> int:
    """Removes the layer files from the kernel's page cache, and returns their size on the disk."""
    size_bytes = 0
    for path in (cluster.get_data_directory(PAGESERVER) / "layers").iterdir():
        with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            size_bytes += os.fstat(file.fileno()).st_blocks * 512
    return size_bytes


def measure_phase(cluster: LocalCluster, arguments: argparse.Namespace, kind: str, row_count: int) -> None:
    script = cluster.directory / f"{kind}.sql"
    # With an exponent of 3, half of the requests go to an eighth of the pages, which are scattered.
    page_count = row_count // ROWS_PER_PAGE
    page = f"permute(int(({page_count} - 1) * pow(random(0, 1e9) / 1e9, {arguments.skew})), {page_count}, 1)"
    script.write_text(f"\\set id {page} * {ROWS_PER_PAGE} + random(1, {ROWS_PER_PAGE})\n{STATEMENTS[kind]};\n")
    load = Load({kind: str(script)}, arguments.clients)
    before = read_counters(cluster)
    cache_sizes = []
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(run_load, cluster.get_url() + "?sslmode=disable", load, 0, arguments.seconds)
        while not future.done():
            cache_sizes.append(drop_cached_layers(cluster) / MIB)
            time.sleep(0.2)
    result, after = future.result(), read_counters(cluster)
    if not result.is_complete:
        raise RuntimeError(f"a transaction of kind={kind} failed")
    delta = Counter({name: value - before.get(name, 0) for name, value in after.items()})
    latencies_ms = [latency for second in result.latencies_ms[kind].values() for latency in second]
    p99_ms = statistics.quantiles(latencies_ms, n=100)[98]
    pages = max(delta["pages"], 1)
    print(
        f"{kind}: {len(latencies_ms) / arguments.seconds:.0f}/s, p99 {p99_ms:.0f} ms;",
        f"{pages / arguments.seconds:.0f} pages/s, each {delta['block_reads'] / pages:.2f} blocks,",
        f"{delta['disk_read'] / pages / 1000:.0f} kB from disk, {delta['downloads'] / pages:.2f} GETs,",
        f"{delta['downloaded_bytes'] / pages / 1000:.0f} kB downloaded, {delta['cpu'] / pages * 1e6:.0f} us;",
        f"MB: WAL {delta['ingested_bytes'] / MIB:.0f}, written {delta['disk_written'] / MIB:.0f},",
        f"uploaded {delta['uploaded_bytes'] / MIB:.0f}, cached {cache_sizes[-1]:.0f} (peak {max(cache_sizes):.0f})",
        flush=True,
    )


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--phases", nargs="+", choices=STATEMENTS, default=["batch", "read", "read", "update"])
    parser.add_argument("--data-mb", type=int, default=1024)
    parser.add_argument("--object-latency-ms", type=int, default=0)
    parser.add_argument("--skew", type=float, default=1, help="1 is uniform")
    parser.add_argument("--clients", type=int, default=64)
    parser.add_argument("--seconds", type=int, default=30, help="of each phase")
    arguments = parser.parse_args()
    arguments.node_option[:0] = ["pageserver.page_cache_size=16MB", "pageserver.deletion_delay=2s"]
    arguments.node_option.insert(0, "keeper.reader_retention=32MB")
    row_count = arguments.data_mb * MIB // 8192 * ROWS_PER_PAGE
    with start_cluster(arguments, "--pageservers=1", "--agents=1") as cluster:
        settings = [
            f"shared_buffers={arguments.data_mb // 8}MB",
            "baton.file_cache_size=0",
            "enable_indexscan=off",
            *arguments.set,
        ]
        cluster.create_tenant(settings, "--retention=10s")
        run_psql(cluster.get_url(), "-c", CREATE_TABLE.format(row_count=row_count))
        cluster.run("tenant", "flush", TENANT)
        cluster.run("blob", "fault", f"--latency-ms={arguments.object_latency_ms}")
        for kind in arguments.phases:
            measure_phase(cluster, arguments, kind, row_count)


if __name__ == "__main__":
    main()
