"""Runs the parcel workload, and prints what each role writes and keeps on the disk per byte of WAL."""

import collections

import psutil

from bench.storage.recording import parse_lsn
from bench.support.cluster import LocalCluster, load_parcels, make_parser, run_parcel_workload, start_cluster

ROLES = ("keeper", "pageserver", "blob")


def read_counters(cluster: LocalCluster) -> dict[tuple[str, str], float]:
    counters: dict[tuple[str, str], float] = collections.defaultdict(float)
    for node in cluster.get_status()["nodes"]:
        if node["role"] in ROLES:
            process = psutil.Process(node["pid"])
            counters[node["role"], "written"] += process.io_counters().write_bytes
            counters[node["role"], "read"] += process.io_counters().read_bytes
            counters[node["role"], "kept"] += cluster.get_node_usage(node)["disk_bytes"]
            counters[node["role"], "cpu_ns"] += sum(process.cpu_times()[:2]) * 1e9
    return counters


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--rate", type=int, default=75_000, help="transactions/s")
    parser.add_argument("--read-weight", type=int, default=4, help="reads per write")
    parser.add_argument("--parcels", type=int, default=5_000_000)
    parser.add_argument("--seconds", type=int, default=600)
    parser.add_argument("--retention", default="7d")
    arguments = parser.parse_args()
    flags = [
        f"--{name.replace('_', '-')}={getattr(arguments, name)}"
        for name in ("rate", "read_weight", "parcels", "seconds")
    ]
    with start_cluster(arguments) as cluster:
        cluster.create_tenant(arguments.set, f"--retention={arguments.retention}")
        url = cluster.get_url() + "?sslmode=disable"
        load_parcels(url, arguments.parcels)
        start_lsn, start_counters = parse_lsn(cluster.get_tenant()["commit_lsn"]), read_counters(cluster)
        print(run_parcel_workload(url, *flags))
        wal_bytes, counters = parse_lsn(cluster.get_tenant()["commit_lsn"]) - start_lsn, read_counters(cluster)
    print(f"{wal_bytes / 1e9:.1f} GB of WAL. Per byte, over all nodes of a role:")
    for (role, name), value in counters.items():
        print(f"{role} {name}={(value - start_counters[role, name]) / wal_bytes:.2f}")


if __name__ == "__main__":
    main()
