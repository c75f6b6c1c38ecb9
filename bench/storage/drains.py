"""Reads random pages from the page servers' disks while both of a tenant's page servers are drained in turn."""

import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from bench.storage.page_reads import drop_cached_layers, make_read_parser, run_phase, start_loaded_cluster

BASELINE_SECONDS = 10


def main() -> None:
    parser = make_read_parser(__doc__)
    parser.set_defaults(object_latency_ms=20, seconds=60)
    arguments = parser.parse_args()
    arguments.node_option.append("controller.balance=false")
    with start_loaded_cluster(arguments, 4) as cluster, ThreadPoolExecutor(1) as executor:
        url = cluster.get_url() + "?sslmode=disable"
        node_ids = cluster.get_tenant()["pageservers"]
        start_time = time.monotonic()
        load = executor.submit(run_phase, url, arguments, "read", lambda: drop_cached_layers(cluster))
        time.sleep(BASELINE_SECONDS)
        for node_id in node_ids:
            cluster.run("node", "drain", node_id)
        end_second = int(time.monotonic() - start_time) + 1
        rates = [len(load.result().latencies_ms["read"][second]) for second in range(arguments.seconds)]
    if end_second >= arguments.seconds:
        raise RuntimeError(f"the drains ended at second {end_second}, after the load of seconds={arguments.seconds}")
    baseline = statistics.median(rates[2:BASELINE_SECONDS])
    during, after = rates[BASELINE_SECONDS:end_second], rates[end_second:]
    print("reads by second:", *rates)
    print(
        f"{baseline:.0f} reads/s before; {statistics.mean(during) / baseline:.2f} times that in {len(during)} s of",
        f"drains, {min(during) / baseline:.2f} in the worst second, {statistics.mean(after) / baseline:.2f} afterwards",
    )


if __name__ == "__main__":
    main()
