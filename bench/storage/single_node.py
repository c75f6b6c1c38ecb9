"""Runs the keeper benchmark beside the disk's own bandwidth, or the page read benchmark."""

import argparse
import json
import tempfile
import time

from bench.support.cluster import PROGRAM_DIRECTORY, LocalCluster, make_parser, run_parcel_workload, start_cluster
from bench.support.commands import REPOSITORY, run_command

DD_BLOCK_BYTES, DD_BLOCK_COUNT = 8 * 2**20, 128


def measure_disk_bandwidth(cluster: LocalCluster) -> float:
    """Returns the MB/s of synced direct writes over an existing file."""
    path = cluster.directory / "dd"
    flags = [f"of={path}", f"bs={DD_BLOCK_BYTES}", f"count={DD_BLOCK_COUNT}", "oflag=direct,dsync", "conv=notrunc"]
    for _ in range(2):
        start_time = time.monotonic()
        run_command("dd", "if=/dev/zero", *flags, "status=none")
    seconds = time.monotonic() - start_time
    path.unlink()
    return DD_BLOCK_BYTES * DD_BLOCK_COUNT / seconds / 1e6


def measure_keeper(arguments: argparse.Namespace) -> None:
    # Object storage must not share the keeper's disk.
    with tempfile.TemporaryDirectory(prefix="storage-bench-", dir="/dev/shm") as blob_directory:
        # A log is limited to its share of each batch for 10 s after another one, such as tenant main's, has written.
        arguments.node_option += [f"blob.data_dir={blob_directory}", "keeper.max_batch_share=0"]
        with start_cluster(arguments) as cluster:
            flags = [
                f"--address={cluster.get_node('keeper-1')['address']}",
                f"--secret_file={cluster.directory}/secret",
            ]

            def run_appends(*load_flags: str) -> dict[str, float]:
                return dict(json.loads(run_command(PROGRAM_DIRECTORY / "keeper_bench", *flags, *load_flags)))

            # The latencies come first, because the files of the bulk run are deleted in the background.
            run_appends("--seconds=3")
            for log_count in (1, 1000):
                result = run_appends(f"--logs={log_count}", "--seconds=5")
                print(f"{log_count} logs: p50 {result['p50_us']} us, p99 {result['p99_us']} us")
            print(f"dd {measure_disk_bandwidth(cluster):.0f} MB/s")
            result = run_appends("--rate=0", "--frame_bytes=131072", "--seconds=4")
            print(f"bulk {result['mb_per_s']:.0f} MB/s")


def measure_page_reads(arguments: argparse.Namespace) -> None:
    with start_cluster(arguments) as cluster:
        flags = ["--load", "--parcels=1000000", "--rate=10000", "--read-weight=0", "--seconds=3", "--warmup=1"]
        # Many clients would extend scan_event by pages that stay empty, and are cheap to serve.
        run_parcel_workload(cluster.run("tenant", "url", "main"), *flags, "--clients=8")
        for relation in ("parcel", "parcel_pkey", "scan_event"):
            output = run_command(REPOSITORY / "bench/pageserver/read", cluster.directory, relation)
            print(f"{relation}: {output.splitlines()[-1]}")


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("role", choices=["keeper", "pageserver"])
    arguments = parser.parse_args()
    (measure_keeper if arguments.role == "keeper" else measure_page_reads)(arguments)


if __name__ == "__main__":
    main()
