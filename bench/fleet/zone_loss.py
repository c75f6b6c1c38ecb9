"""Freezes or kills all processes of the third zone under load, and waits until its nodes have been replaced."""

import signal
import time
from collections import Counter
from collections.abc import Iterator

import psutil

from bench.comparison.systems import Deployment
from bench.fleet.commands import Fleet, Report, summarize_values
from bench.fleet.deployment import ROUTES, BatonFleet, make_parser, run_rounds, signal_processes
from bench.fleet.history import HistoryRecording
from bench.fleet.load import Load, create_tables, select_own_urls, summarize_fleet_latencies

LOST_ZONE_INDEX = 2
LOST_ZONE = f"zone-{LOST_ZONE_INDEX + 1}"
CONNECT_SECONDS = 4
WARMUP_SECONDS = 5
BASELINE_SECONDS = 20
SWAP_SECONDS = 10
# The controller's default.
DEAD_TIMEOUT_SECONDS = 60
REPAIR_TIMEOUT_SECONDS = 600
STATUS_INTERVAL_SECONDS = 10


def list_lost_nodes(status: Report, zone: str = LOST_ZONE) -> set[str]:
    return {node["id"] for node in status["nodes"] if node["zone"] == zone}


def list_primaries(fleet: Fleet, lost_zone: str = LOST_ZONE) -> Report:
    status = fleet.get_status()
    lost_ids, primaries = list_lost_nodes(status, lost_zone), {}
    for tenant in status["tenants"]:
        agent_id = (tenant["primary"] or {}).get("agent")
        primaries[tenant["name"]] = {"agent": agent_id, "term": tenant["term"], "is_lost": agent_id in lost_ids}
    return primaries


def wait_for_repairs(fleet: Fleet, fault_time: float) -> Report:
    """Returns the number of logs and shards that are still assigned to lost nodes, by the seconds since fault_time."""
    time.sleep(max(fault_time + DEAD_TIMEOUT_SECONDS - time.time(), 0))
    progress = {}
    while time.time() < fault_time + REPAIR_TIMEOUT_SECONDS:
        time.sleep(STATUS_INTERVAL_SECONDS)
        seconds, status = round(time.time() - fault_time), fleet.get_status()
        lost_ids = list_lost_nodes(status)
        counts = [
            sum(not lost_ids.isdisjoint(tenant[role]) or not tenant[role] for tenant in status["tenants"])
            for role in ("keepers", "pageservers")
        ]
        progress[str(seconds)] = counts
        if not any(counts):
            break
    return progress


def compare_primaries(old: Report, new: Report, outages: dict[str, float]) -> Report:
    lost_names = {name for name in outages if old[name]["is_lost"]}
    other_names = outages.keys() - lost_names
    new_agents = Counter(new[name]["agent"] for name in lost_names)
    return {
        "lost_compute_count": len(lost_names),
        "lost_checked_compute_count": sum(old[name]["is_lost"] for name in old.keys() - outages.keys()),
        "lost_outage_s": summarize_values([outages[name] for name in lost_names]),
        "terms_per_lost_compute": summarize_values([new[name]["term"] - old[name]["term"] for name in lost_names]),
        "new_computes_per_agent": summarize_values(list(new_agents.values())),
        "other_tenant_count": len(other_names),
        "other_outage_s": summarize_values([outages[name] for name in other_names]),
        "other_swapped_count": sum(new[name]["term"] != old[name]["term"] for name in other_names),
    }


def measure_system(deployment: Deployment, _: str, settings: dict[str, str]) -> Iterator[Report]:
    system, options = BatonFleet(deployment, settings), deployment.options
    machines, fleet = system.machines, system.get_commands()
    client_hosts = [host for host in machines.proxy_hosts if machines.get_zone_index(host) != LOST_ZONE_INDEX]
    urls = select_own_urls(system.start_tenants(options.tenants), client_hosts, machines.own_host)
    urls = [system.select_proxy(url, options.route, client_hosts) for url in urls]
    create_tables(deployment, urls)
    recording = HistoryRecording(system, client_hosts)
    old_primaries = machines.broadcast_value(lambda: list_primaries(fleet))

    start_time = machines.choose_start_time(CONNECT_SECONDS)
    flags = [f"--tenant-rate={options.tenant_rate}", f"--zipf-rate={options.zipf_rate}", "--seconds=3600"]
    load = Load(deployment, urls, f"--start-time={start_time}", f"--warmup={WARMUP_SECONDS}", *flags)
    fault_time = start_time + WARMUP_SECONDS + BASELINE_SECONDS
    if machines.get_zone_index(machines.own_host) == LOST_ZONE_INDEX:
        time.sleep(fault_time - 1 - time.time())
        processes = psutil.Process().children(recursive=True)
        time.sleep(max(fault_time - time.time(), 0))
        signal_processes(processes, signal.SIGSTOP)
        signal_processes(psutil.Process().children(recursive=True), signal.SIGKILL if options.kill else signal.SIGSTOP)
    progress = machines.broadcast_value(lambda: wait_for_repairs(fleet, fault_time))
    load.process.terminate()

    report = {**load.wait_for_report(), "unrepaired_logs_and_shards": progress}
    new_primaries = machines.broadcast_value(lambda: list_primaries(fleet))
    report.update(compare_primaries(old_primaries, new_primaries, report.pop("outages")))
    other_writes = [write for write in load.read_writes() if not old_primaries[write.tenant_name]["is_lost"]]
    boundaries = [-BASELINE_SECONDS, 0, SWAP_SECONDS, DEAD_TIMEOUT_SECONDS, max(map(int, progress))]
    for phase, start, end in zip(["before", "swaps", "degraded", "repairs"], boundaries, boundaries[1:]):
        latencies_ms = (write.latency_ms for write in other_writes if start <= write.scheduled_time - fault_time < end)
        report[f"other_latency_{phase}"] = summarize_fleet_latencies(machines, latencies_ms)
    now = time.monotonic()
    fault = {"name": "zone loss", "start": now - (time.time() - fault_time), "end": now}
    evidence = f"{report['lost_compute_count']} computes were replaced"
    yield {
        **report,
        "fault_time": fault_time,
        "history_violations": recording.list_violations({**fault, "evidence": evidence}),
    }


def main() -> None:
    parser = make_parser(__doc__)
    parser.add_argument("--tenant-rate", type=float, default=5, help="writes/s of every tenant")
    parser.add_argument("--zipf-rate", type=float, default=20, help="further writes/s per client machine")
    parser.add_argument("--route", choices=ROUTES, default="first", help="which surviving proxy a client uses")
    parser.add_argument("--kill", action="store_true", help="kill the processes, which closes their connections")
    run_rounds(parser.parse_args(), measure_system)


if __name__ == "__main__":
    main()
