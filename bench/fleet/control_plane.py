"""Times the creation of suspended tenants in steps, and then their repair after the loss of nodes.

The local cluster needs a spare for each lost node, such as after `up --keepers 4 --pageservers 3`.
Prints one JSON object per step.
"""

import time

from bench.fleet.commands import Fleet, make_parser, measure_seconds
from bench.fleet.density import measure_idle_usage, print_step

POLL_SECONDS = 1
SETTLING_SECONDS = 10
# Covers the interval of the controller's scan of all tenants.
IDLE_SECONDS = 30


def measure_repair(fleet: Fleet, node_id: str) -> dict[str, float]:
    """The rate counts from the last poll that saw no repair, so it omits the controller's dead_timeout."""
    fleet.run_cli("node", "stop", node_id)
    stop_time = repair_start_time = time.monotonic()
    report: dict[str, float] = {}
    while True:
        poll_time = time.monotonic()
        tenants = fleet.get_status()["tenants"]
        remaining_count = sum(node_id in tenant["keepers"] + tenant["pageservers"] for tenant in tenants)
        if remaining_count == report.setdefault("move_count", remaining_count):
            repair_start_time = poll_time
        if node_id.startswith("pageserver") and all(tenant["pageservers"][0] != node_id for tenant in tenants):
            report.setdefault("failover_s", round(time.monotonic() - stop_time, 1))
        if remaining_count == 0:
            return {**report, "moves_per_s": round(report["move_count"] / (time.monotonic() - repair_start_time))}
        time.sleep(POLL_SECONDS)


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--tenants", type=int, default=10000)
    parser.add_argument("--step", type=int, default=1000, help="tenants per reported creation rate")
    parser.add_argument("--lost-nodes", nargs="*", default=["pageserver-1", "keeper-1"])
    arguments = parser.parse_args()
    fleet = Fleet(arguments.dir, arguments.bin_dir)
    for first_index in range(0, arguments.tenants, arguments.step):
        names = [f"tenant{first_index + index}" for index in range(arguments.step)]
        seconds = measure_seconds(lambda: fleet.create_tenants(names, [], concurrency=8))
        print_step(f"creations_per_s_from_{first_index}", round(len(names) / seconds, 1))
        if first_index == 0 or first_index + arguments.step >= arguments.tenants:
            time.sleep(SETTLING_SECONDS)
            print_step(f"idle_usage_at_{first_index + arguments.step}", measure_idle_usage(fleet, IDLE_SECONDS))
    for node_id in arguments.lost_nodes:
        print_step(node_id, measure_repair(fleet, node_id))


if __name__ == "__main__":
    main()
