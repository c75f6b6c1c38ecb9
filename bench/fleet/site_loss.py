"""Measures a continuous backup's cost, then destroys the site under load and recovers it.

Every tenant inserts numbered rows. The write latency is measured in alternating periods without and with the backup.
"""

import argparse
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import psycopg

from support.cluster import Cluster
from support.second_bucket import SecondBucket, destroy_site, start_empty_site

# The time and the latency of each acknowledged row, in the order of the ids.
Commits = list[tuple[float, float]]


def insert_until_error(url: str, interval_seconds: float) -> Commits:
    commits: Commits = []
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("CREATE TABLE scan (id int PRIMARY KEY)")
        while True:
            start_time = time.time()
            try:
                connection.execute("INSERT INTO scan VALUES (%s)", [len(commits) + 1])
            except psycopg.OperationalError:
                return commits
            commits.append((time.time(), time.time() - start_time))
            time.sleep(interval_seconds)


def count_rows_and_write(cluster: Cluster, name: str) -> int:
    [(row_count, max_id)] = cluster.query("SELECT count(*), max(id) FROM scan", name=name)
    assert row_count == max_id, f"{name} has {row_count} rows up to id {max_id}"
    cluster.query("INSERT INTO scan VALUES (0)", name=name)
    return int(row_count)


def measure_site_loss(cluster: Cluster, bucket_file: Path, arguments: argparse.Namespace) -> None:
    names = [f"depot{index}" for index in range(arguments.tenants)]
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(partial(cluster.create_tenant, settings={"shared_buffers": "16MB"}), names))
    periods = []
    with ThreadPoolExecutor(len(names)) as executor:
        try:
            # One tenant in ten writes ten times as often.
            loads = [
                executor.submit(insert_until_error, cluster.get_url(name), 0.5 if index % 10 else 0.05)
                for index, name in enumerate(names)
            ]
            for command in (["stop"], ["create", "--continuous", "--to", str(bucket_file)]) * 3:
                cluster.run("backup", *command)
                periods.append((command[0], time.time()))
                time.sleep(arguments.seconds)
        finally:
            destroy_site(cluster)
    histories = [load.result() for load in loads]
    for command_name, start_time in periods:
        latencies = [
            latency
            for commits in histories
            for end_time, latency in commits
            if 0 < end_time - start_time < arguments.seconds
        ]
        percentiles = [1000 * value for value in statistics.quantiles(latencies, n=100)]
        print(f"backup {command_name}: p50 {percentiles[49]:.1f} ms, p99 {percentiles[98]:.1f} ms")

    start_empty_site(cluster)
    start_time = time.time()
    cluster.run("backup", "restore", "--from", bucket_file, "--accept-data-loss", "--no-wait")
    print(f"the command returned after {time.time() - start_time:.1f} s")
    with ThreadPoolExecutor(8) as executor:
        row_counts = list(executor.map(lambda name: count_rows_and_write(cluster, name), names))
    print(f"{len(names)} tenants accepted a write after {time.time() - start_time:.1f} s")
    losses = [
        commits[-1][0] - commits[min(row_count, len(commits)) - 1][0]
        for commits, row_count in zip(histories, row_counts)
    ]
    print(f"lost seconds: median {statistics.median(losses):.1f}, maximum {max(losses):.1f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tenants", type=int, default=100)
    parser.add_argument("--seconds", type=int, default=20, help="the length of each of the six periods")
    parser.add_argument("--bucket-file", type=Path, help="the settings of an empty bucket; default: a blob service")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="baton-bench-") as directory:
        cluster, bucket = Cluster(Path(directory) / "site"), SecondBucket(Path(directory) / "bucket")
        try:
            cluster.start()
            if not arguments.bucket_file:
                bucket.start()
            measure_site_loss(cluster, arguments.bucket_file or bucket.settings_path, arguments)
        finally:
            cluster.destroy()
            bucket.destroy()


if __name__ == "__main__":
    main()
