"""Finds each system's sustained rate on data of ten times its memory, in a reference deployment, as root.

That is the highest offered rate at which 99.9% of the transactions finish correctly within 100 ms of their scheduled
start. Short trials search for it. A long run, in which Baton's primary machine fails, must then confirm it.
"""

import argparse
import contextlib
import json
import math
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from bench.comparison.harness import connect_machines, list_turns, parse_common_arguments, prepare_system
from bench.comparison.peer import PeerSystem
from bench.comparison.report import format_number, format_range
from bench.comparison.soak_workload import SoakWorkload
from bench.comparison.systems import BatonSystem
from bench.support.commands import run_sql
from bench.support.machines import Machines
from bench.support.memory_groups import get_own_memory_group, limit_memory
from bench.support.statistics import summarize_latencies, wait_until_disks_are_idle, wait_until_machine_is_idle

MAX_LATENCY_MS = 100
MAX_LATE_FRACTION = 0.001
# The search ends once a failed rate is at most this factor above a sustained one.
RATE_RESOLUTION = 1.1
MIN_RATE = 100


@dataclass
class Trial:
    rate: int
    seconds: int
    # Every client finished without an error, and the stored scans equal the acknowledged writes.
    is_correct: bool
    late_fraction: float
    # By kind of transaction: the worst zone's p99 in each interval.
    interval_p99_ms: dict[str, list[float]]

    def format_result(self) -> str:
        text = f"{self.rate:,}/s for {self.seconds} s: {self.late_fraction:.3%} late" + " (FAILED)" * (
            not self.is_correct
        )
        for kind, values in self.interval_p99_ms.items():
            text += f"; {kind} p99, ms: {' '.join(map(format_number, values))}"
        return text


@dataclass
class SoakRun:
    name: str
    system: BatonSystem | PeerSystem
    workload: SoakWorkload
    options: argparse.Namespace
    trials: list[Trial]

    def count_stored_writes(self) -> int:
        machines = self.system.machines
        count = self.workload.get_integer("SELECT sum(scan_count) FROM parcel") if machines.is_first_client else 0
        return int(sum(machines.exchange_values(count).values()))

    def run_zone_load(self, rate: int, seconds: int) -> dict[str, Any]:
        options, zone_count = self.options, len(self.system.machines.client_hosts)
        result = self.workload.run_clients(options.clients // zone_count, rate / zone_count, options.warmup, seconds)

        def get_interval_p99(by_second: dict[int, list[float]], start: int) -> float:
            values = (value for second in range(start, start + options.interval) for value in by_second.get(second, ()))
            return summarize_latencies(values).get("p99_ms", math.inf)

        series = [values for by_second in result.latencies_ms.values() for values in by_second.values()]
        # A transaction that never started is in no log. Arrivals are Poisson-distributed.
        scheduled_count = rate / zone_count * seconds
        missing_count = max(0, scheduled_count - 5 * math.sqrt(scheduled_count) - sum(map(len, series)))
        return {
            "is_complete": result.is_complete,
            "write_count": result.transaction_counts["write"],
            "late_count": missing_count + sum(value > MAX_LATENCY_MS for values in series for value in values),
            **{
                kind: [get_interval_p99(by_second, start) for start in range(0, seconds, options.interval)]
                for kind, by_second in result.latencies_ms.items()
            },
        }

    def run_trial(self, rate: int, seconds: int, has_failure: bool = False) -> bool:
        """Returns whether the system sustained `rate`."""
        machines = self.system.machines
        if machines.is_first_client:
            self.workload.schedule_wraparound_vacuum(rate // 5 * seconds // 3)
        start_count = self.count_stored_writes()
        wait_until_machine_is_idle()
        machines.exchange_values()
        is_finished = threading.Event()
        with ThreadPoolExecutor() as pool:
            load = pool.submit(self.run_zone_load, rate, seconds) if machines.is_client else pool.submit(dict)
            load.add_done_callback(lambda _: is_finished.set())
            rotation = pool.submit(self.workload.rotate_partitions, is_finished) if machines.is_first_client else None
            if has_failure and isinstance(self.system, BatonSystem):
                time.sleep(self.options.warmup + seconds / 2)
                self.system.fail_primary_machine()
            if rotation:
                rotation.result()
        zones = [zone for zone in machines.exchange_values(load.result()).values() if zone]
        is_stored = self.count_stored_writes() - start_count == sum(zone["write_count"] for zone in zones)
        trial = Trial(
            rate,
            seconds,
            is_correct=is_stored and all(zone["is_complete"] for zone in zones),
            late_fraction=sum(zone["late_count"] for zone in zones) / (rate * seconds),
            interval_p99_ms={kind: list(map(max, zip(*(zone[kind] for zone in zones)))) for kind in ("write", "read")},
        )
        self.trials.append(trial)
        print(f"{self.name}: {trial.format_result()}", flush=True)
        return trial.is_correct and trial.late_fraction <= MAX_LATE_FRACTION


def search_rate(is_sustained: Callable[[int], bool], rate: int) -> int:
    """Returns the highest sustained rate within RATE_RESOLUTION, or 0 if that is below MIN_RATE."""
    sustained_rate, failed_rate = 0, math.inf
    while failed_rate > RATE_RESOLUTION * sustained_rate and rate >= MIN_RATE:
        if is_sustained(rate):
            sustained_rate = rate
        else:
            failed_rate = rate
        rate = round(min(2 * rate, math.sqrt(sustained_rate * failed_rate))) if sustained_rate else rate // 2
    return sustained_rate


@contextlib.contextmanager
def start_run(machines: Machines, text: str, options: argparse.Namespace, trials: list[Trial]) -> Iterator[SoakRun]:
    """Starts the system `text` within its memory limits, with new data."""
    name, *settings = text.split(",")
    buffers_mb, data_mb = options.memory_mb // 4, round(options.data_ratio * options.memory_mb)
    if not name.startswith(("peer", "ceiling")):
        settings = [
            f"baton.file_cache_size={data_mb // 2}MB",
            # The default in such a control group, which the agents enter only after their start.
            f"agent.compute_memory={options.memory_mb // 2}MB",
            *settings,
        ]
    text = ",".join([name, f"shared_buffers={buffers_mb}MB", *settings])
    with contextlib.ExitStack() as groups, prepare_system(machines, text, options) as system:
        if isinstance(system, BatonSystem):
            system.start_cluster()
            for role, limit_mb in (("agent", options.memory_mb), ("pageserver", 2 * options.memory_mb)):
                for pid in system.list_local_pids(role).values():
                    groups.enter_context(limit_memory(options.memory_group, pid, limit_mb * 2**20))
            url = system.create_tenant()
        else:
            url = system.start_system()
            if machines.is_primary:
                # Its shared buffers are huge pages, which a control group does not count.
                limit_bytes = (options.memory_mb - buffers_mb) * 2**20
                groups.enter_context(limit_memory(options.memory_group, system.get_primary_pid(), limit_bytes))
        workload = SoakWorkload(url, data_mb * 2**20)
        if machines.is_first_client:
            workload.load_data()
            if isinstance(system, PeerSystem):
                run_sql(url, "-c", "CHECKPOINT")
        wait_until_disks_are_idle()
        yield SoakRun(name, system, workload, options, trials)


def measure_sustained_rate(machines: Machines, text: str, options: argparse.Namespace, trials: list[Trial]) -> int:
    rate: int = options.rate
    if options.trial_seconds:
        with start_run(machines, text, options, trials) as run:
            rate = search_rate(lambda trial_rate: run.run_trial(trial_rate, options.trial_seconds), rate)
    while options.seconds and rate >= MIN_RATE:
        with start_run(machines, text, options, trials) as run:
            if run.run_trial(rate, options.seconds, has_failure=not options.no_failure):
                break
        rate = round(rate / RATE_RESOLUTION**2) if options.trial_seconds else 0
    return rate if rate >= MIN_RATE else 0


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--rate", type=int, default=10_000, help="transactions/s of the first trial")
    parser.add_argument("--trial-seconds", type=int, default=300, help="0 omits the search, and runs only --rate")
    parser.add_argument("--seconds", type=int, default=1800, help="of the confirming run; 0 omits it")
    parser.add_argument("--no-failure", action="store_true", help="Baton's primary machine does not fail")
    parser.add_argument("--warmup", type=int, default=20, help="further seconds at the start of each run")
    parser.add_argument("--interval", type=int, default=60, help="seconds per reported p99")
    parser.add_argument("--data-ratio", type=float, default=10, help="the data divided by --memory-mb")
    parser.add_argument("--clients", type=int, default=128)
    parser.add_argument("--memory-mb", type=int, default=1024, help="of the primary, page cache included")
    parser.add_argument(
        "--memory-group", type=Path, default=get_own_memory_group(), help="the parent of the limiting control groups"
    )
    options = parse_common_arguments(parser)
    if options.memory_mb < 512 or options.rate < MIN_RATE or not (options.trial_seconds or options.seconds):
        parser.error(f"--memory-mb must be at least 512, --rate at least {MIN_RATE}, and one of the durations positive")
    return options


def main() -> int:
    options = parse_arguments()
    machines = connect_machines(options)
    rates: dict[str, list[float]] = {text: [] for text in options.systems}
    trials: dict[str, list[Trial]] = {text: [] for text in options.systems}
    for text in list_turns(options):
        rates[text].append(measure_sustained_rate(machines, text, options, trials[text]))
        (options.output / "soak.json").write_text(json.dumps({"rates": rates, "trials": trials}, default=vars))
    for text, values in rates.items():
        print(f"{text}: sustained transactions/s: {format_range(values)}")
    return 0 if all(trial.is_correct for values in trials.values() for trial in values) else 1


if __name__ == "__main__":
    sys.exit(main())
