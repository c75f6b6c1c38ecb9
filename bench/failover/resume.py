"""Times psql from its start to its first result while the tenant is suspended, and while it runs."""

import statistics
import subprocess
import time

from bench.support.cluster import POSTGRES_DIRECTORY, make_parser, run_psql, start_cluster


def time_query(url: str) -> float:
    start_time = time.monotonic()
    command = [str(POSTGRES_DIRECTORY / "psql"), "-XAt", "-c", "TABLE answer", url]
    if (output := subprocess.check_output(command, text=True)) != "42\n":
        raise RuntimeError(f"wrong result: {output!r}")
    return (time.monotonic() - start_time) * 1000


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--count", type=int, default=5)
    options = parser.parse_args()
    times: dict[str, list[float]] = {"suspended": [], "running": []}
    with start_cluster(options) as cluster:
        cluster.create_tenant(options.set, "--suspend-after=1s")
        run_psql(cluster.get_url(), "-c", "CREATE TABLE answer AS SELECT 42")
        url = cluster.get_url()
        for _ in range(options.count):
            while cluster.get_tenant()["primary"]:
                time.sleep(0.2)
            for values in times.values():
                values.append(time_query(url))
    for state, values in times.items():
        print(f"{state}: median {statistics.median(values):.0f} ms, range {min(values):.0f} to {max(values):.0f} ms")


if __name__ == "__main__":
    main()
