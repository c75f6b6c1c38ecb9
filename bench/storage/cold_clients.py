"""Loads one page server with the single-page requests of many tenants, a third at positions not yet replayed."""

import time
from concurrent.futures import ThreadPoolExecutor

from bench.storage.page_reads import PAGESERVER, drop_cached_layers, read_counters
from bench.support.cluster import PROGRAM_DIRECTORY, TENANT, make_parser, run_parcel_workload, start_cluster
from bench.support.commands import run_command


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--tenants", type=int, default=300)
    parser.add_argument("--rates", type=int, nargs="+", default=[33_334, 333_334, 0], help="requests/s; 0 saturates")
    parser.add_argument("--seconds", type=int, default=10, help="at each rate")
    parser.add_argument("--parcels", type=int, default=1_000_000)
    parser.add_argument("--object-latency-ms", type=int, default=0)
    parser.add_argument("--from-disk", action="store_true", help="keep the layers out of the page cache")
    arguments = parser.parse_args()
    if arguments.from_disk:
        arguments.node_option.append("pageserver.page_cache_size=16MB")
    with start_cluster(arguments, "--pageservers=1") as cluster:
        cluster.create_tenant(["shared_buffers=256MB", *arguments.set])
        # Pages then consist of an image or an initial record, and a few updates.
        flags = ["--load", "--rate=50000", "--read-weight=0", "--seconds=1", "--warmup=1"]
        run_parcel_workload(cluster.get_url(), f"--parcels={arguments.parcels}", *flags)
        cluster.run("psql", TENANT, "-c", "CREATE TABLE counter AS SELECT 0 AS value")
        cluster.run("tenant", "flush", TENANT)

        def create_branch(name: str) -> str:
            cluster.run("tenant", "branch", TENANT, name, "--set=shared_buffers=16MB", "--set=autovacuum=off")
            return cluster.run("tenant", "url", name) + "?sslmode=disable"

        names = [f"branch-{index}" for index in range(arguments.tenants)]
        with ThreadPoolExecutor(8) as executor:
            urls = list(executor.map(create_branch, names))
        timelines = {tenant["name"]: tenant["timeline"] for tenant in cluster.get_status()["tenants"]}
        tenant_lines = "".join(f"{timelines[name]} {url}\n" for name, url in zip(names, urls))
        node = cluster.get_node(PAGESERVER)
        flags = [f"--address={node['address']}", f"--pid={node['pid']}", f"--secret_file={cluster.directory}/secret"]
        cluster.run("blob", "fault", f"--latency-ms={arguments.object_latency_ms}")
        for rate in arguments.rates:
            download_count = read_counters(cluster).get("downloads", 0)
            load_flags = [*flags, f"--rate={rate}", f"--seconds={arguments.seconds}"]
            with ThreadPoolExecutor(1) as executor:
                program = PROGRAM_DIRECTORY / "pageserver_load_bench"
                result = executor.submit(run_command, program, *load_flags, input=tenant_lines)
                while arguments.from_disk and not result.done():
                    drop_cached_layers(cluster)
                    time.sleep(0.02)
            download_count = read_counters(cluster).get("downloads", 0) - download_count
            memory_mb = cluster.get_node_usage(node)["memory_bytes"] // 10**6
            print(f"{result.result()}; {download_count:.0f} GETs; server RSS {memory_mb} MB", flush=True)


if __name__ == "__main__":
    main()
