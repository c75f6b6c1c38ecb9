"""Loads a large tenant with one row per page, then swaps, branches and splits it and checks it with pg_amcheck."""

import contextlib
import os
import signal
import subprocess
import sys
import time

from bench.storage.maintenance import print_duration
from bench.support.cluster import POSTGRES_DIRECTORY, TENANT, LocalCluster, make_parser, run_psql, start_cluster
from bench.support.commands import run_command

PAGES_PER_GIB = 2**17
BRANCH = "branch"
# PostgreSQL checks the range of fillfactor only in DDL. At 0, it puts each row of this size on a new page.
SCHEMA = """
    CREATE TABLE item (id int NOT NULL, padding char(120) DEFAULT '');
    CREATE INDEX ON item (id) WHERE id % 16 = 0;
    UPDATE pg_class SET reloptions = '{fillfactor=0}' WHERE relname = 'item'"""


def write_after_crash(cluster: LocalCluster, url: str) -> None:
    pid = cluster.get_tenant()["primary"]["pid"]
    deadline = time.monotonic() + 10
    with print_duration("first_write_after_crash"):
        os.kill(pid, signal.SIGKILL)
        while time.monotonic() < deadline:
            with contextlib.suppress(subprocess.CalledProcessError):
                run_psql(url, "-c", "UPDATE item SET id = id WHERE id = 16 AND id % 16 = 0")
                return
    sys.exit("no write succeeded within 10 s of the crash")


def check_rows(url: str, row_count: int) -> None:
    result = run_psql(url, "-c", "SELECT count(*), sum(id), pg_relation_size('item') / 8192 >= count(*) FROM item")
    if result != f"{row_count}|{row_count * (row_count + 1) // 2}|t":
        sys.exit(f"wrong result={result} for row_count={row_count}")


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--size-gib", type=int, default=256)
    parser.add_argument("--pageservers", type=int, default=1)
    arguments = parser.parse_args()
    row_count = arguments.size_gib * PAGES_PER_GIB
    with start_cluster(arguments, f"--pageservers={arguments.pageservers}") as cluster:
        cluster.create_tenant(["shared_buffers=128MB", "autovacuum=off", *arguments.set], "--retention=1s")
        url = cluster.get_url("--admin")
        run_psql(url, "-c", SCHEMA)
        with print_duration("load"):
            for first_id in range(1, row_count, PAGES_PER_GIB):
                run_psql(
                    url, "-c", f"INSERT INTO item SELECT generate_series({first_id}, {first_id + PAGES_PER_GIB - 1})"
                )
        write_after_crash(cluster, url)
        with print_duration("swap"):
            cluster.run("tenant", "swap", TENANT)
        with print_duration("branch"):
            cluster.run("tenant", "branch", TENANT, BRANCH)
        with print_duration("split"):
            cluster.run("tenant", "split", TENANT)
        write_after_crash(cluster, url)
        with print_duration("amcheck_after_split"):
            run_command(POSTGRES_DIRECTORY / "pg_amcheck", "--install-missing", "--heapallindexed", "--jobs=2", url)
        with print_duration("scan_of_branch"):
            check_rows(cluster.run("tenant", "url", BRANCH, "--admin"), row_count)
        print()


if __name__ == "__main__":
    main()
