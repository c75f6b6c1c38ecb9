"""Loads one page server with the single-page requests of many tenants, a third at positions not yet replayed."""

import time
from concurrent.futures import ThreadPoolExecutor

from bench.storage.page_reads import drop_cached_layers
from bench.support.cluster import PROGRAM_DIRECTORY, TENANT, make_parser, run_parcel_workload, start_cluster
from bench.support.commands import run_command

PARCEL_COUNT = 1_000_000
PAGESERVER = "pageserver-1"


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--tenants", type=int, default=300)
    parser.add_argument("--rates", type=int, nargs="+", default=[33_334, 333_334, 0], help="requests/s; 0 saturates")
    parser.add_argument("--seconds", type=int, default=10, help="at each rate")
    parser.add_argument("--from-disk", action="store_true", help="keep the layers out of the page cache")
    arguments = parser.parse_args()
    if arguments.from_disk:
        arguments.node_option.append("pageserver.page_cache_size=16MB")
    with start_cluster(arguments, "--pageservers=1") as cluster:
        cluster.create_tenant(["shared_buffers=256MB", *arguments.set])
        # Pages then consist of an image or an initial record, and a few updates.
        flags = ["--load", f"--parcels={PARCEL_COUNT}", "--rate=50000", "--read-weight=0", "--seconds=1", "--warmup=1"]
        run_parcel_workload(cluster.get_url(), *flags)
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
        for rate in arguments.rates:
            load_flags = [*flags, f"--rate={rate}", f"--seconds={arguments.seconds}"]
            with ThreadPoolExecutor(1) as executor:
                program = PROGRAM_DIRECTORY / "pageserver_load_bench"
                result = executor.submit(run_command, program, *load_flags, input=tenant_lines)
                while arguments.from_disk and not result.done():
                    drop_cached_layers(cluster)
                    time.sleep(0.02)
            print(
                f"{result.result()}; server RSS {cluster.get_node_usage(node)['memory_bytes'] // 10**6} MB", flush=True
            )


if __name__ == "__main__":
    main()
