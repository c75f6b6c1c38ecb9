"""Samples the threads of this network namespace, and reports where their time went."""

import contextlib
import os
import re
import subprocess
import tempfile
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from bench.fleet.machine_cost import get_process_group
from bench.support.commands import run_command, wait_until
from bench.support.statistics import read_disk_counters

SAMPLE_INTERVAL_SECONDS = 0.2
MIN_REPORTED_THREAD_COUNT = 0.02
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
PERF_RECORD_COMMAND = "perf record -q -N -B -a -g --kernel-callchains -F 49 -k CLOCK_REALTIME".split()
# A stack sample counts for the first activity that matches one of its kernel functions, or else as computing.
ACTIVITY_PATTERNS = {
    "sockets": re.compile(r" (sock_|__sock_|__sys_send|__sys_recv|tcp_|unix_stream_|net_rx_action)"),
    "files": re.compile(r" (ext4_|xfs_|btrfs_|filemap_read|vfs_fsync|submit_bio)"),
}


@dataclass(frozen=True)
class ThreadCounters:
    cpu_seconds: float = 0
    run_queue_seconds: float = 0
    is_uninterruptible: bool = False


@dataclass
class Sample:
    unix_time: float
    cpu_ticks: dict[str, int]
    disk_megabytes: dict[str, float]
    # By process group, thread name and thread id.
    threads: dict[tuple[str, str, int], ThreadCounters] = field(default_factory=dict)
    # By process group and process id.
    written_bytes: dict[tuple[str, int], int] = field(default_factory=dict)


def print_table(headings: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    for cells in (headings, ["---"] * len(headings), *rows):
        print("|", " | ".join(f"{cell:,.2f}" if isinstance(cell, float) else str(cell) for cell in cells), "|")
    print(flush=True)


def add_process(sample: Sample, process: Path) -> None:
    """A node's process group is its id."""
    node_match = re.search(r"nodes/([\w-]+)\.toml", (process / "cmdline").read_text())
    group = node_match[1] if node_match else get_process_group(process)
    io_counters = dict(line.split(": ") for line in (process / "io").read_text().splitlines())
    sample.written_bytes[group, int(process.name)] = int(io_counters["write_bytes"])
    for task in (process / "task").iterdir():
        with contextlib.suppress(OSError):
            name, _, fields = (task / "stat").read_text().partition("(")[2].rpartition(") ")
            cpu_ns, run_queue_ns, _ = map(int, (task / "schedstat").read_text().split())
            counters = ThreadCounters(cpu_ns / 1e9, run_queue_ns / 1e9, fields[0] == "D")
            sample.threads[group, name, int(task.name)] = counters


def take_sample() -> Sample:
    cpu_ticks = dict(zip(CPU_STATES, map(int, Path("/proc/stat").read_text().split()[1:9])))
    sample = Sample(time.time(), cpu_ticks, read_disk_counters())
    own_namespace = os.readlink("/proc/self/ns/net")
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if os.readlink(process / "ns/net") == own_namespace:
                add_process(sample, process)
    return sample


@contextlib.contextmanager
def repeat_in_background(action: Callable[[], object], interval_seconds: float) -> Iterator[None]:
    """Also calls `action` before and after the context."""
    is_stopped = threading.Event()

    def repeat_action() -> None:
        while not is_stopped.wait(interval_seconds):
            action()
        action()

    action()
    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(repeat_action)
        try:
            yield
        finally:
            is_stopped.set()
        future.result()


@dataclass
class Profile:
    samples: list[Sample] = field(default_factory=list)
    # The Unix time, process id and activity of each stack sample.
    activities: list[tuple[float, int, str]] = field(default_factory=list)

    @contextlib.contextmanager
    def record_stacks(self) -> Iterator[None]:
        with tempfile.TemporaryDirectory() as directory:
            path = Path(directory, "perf.data")
            # perf ends with `cat`, whose standard input Popen closes.
            with subprocess.Popen([*PERF_RECORD_COMMAND, "-o", path, "cat"], stdin=subprocess.PIPE):
                wait_until(lambda: path.exists() and path.stat().st_size, "perf to start", timeout_seconds=20)
                yield
            text = run_command("perf", "script", "-i", path, "-F", "pid,time,ip,sym")
        for pid, unix_time, stack in re.findall(r"^ *(\d+) +([\d.]+): *((?:\n\t.*)*)", text, re.MULTILINE):
            activities = (activity for activity, pattern in ACTIVITY_PATTERNS.items() if pattern.search(stack))
            self.activities.append((float(unix_time), int(pid), next(activities, "computing")))

    @contextlib.contextmanager
    def record_samples(self, uses_perf: bool) -> Iterator[None]:
        with self.record_stacks() if uses_perf else contextlib.nullcontext():
            with repeat_in_background(lambda: self.samples.append(take_sample()), SAMPLE_INTERVAL_SECONDS):
                yield

    def print_shares(self, start_time: float, end_time: float) -> None:
        """A sampling interval that is partly between start_time and end_time counts in proportion."""
        machine: dict[str, float] = defaultdict(float)
        groups: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
        threads: dict[str, dict[tuple[str, int], float]] = defaultdict(lambda: defaultdict(float))
        for old, new in zip(self.samples, self.samples[1:]):
            overlap_seconds = min(new.unix_time, end_time) - max(old.unix_time, start_time)
            if overlap_seconds <= 0:
                continue
            time_share = overlap_seconds / (end_time - start_time)
            weight = time_share / (new.unix_time - old.unix_time)
            for name, tick_count in new.cpu_ticks.items():
                machine[name] += weight * (tick_count - old.cpu_ticks[name])
            for name, megabytes in new.disk_megabytes.items():
                machine[name] += weight * (megabytes - old.disk_megabytes[name])
            # A process's group changes with its title.
            old_threads = {thread_id: counters for (_, _, thread_id), counters in old.threads.items()}
            for (group, name, thread_id), counters in new.threads.items():
                previous = old_threads.get(thread_id, ThreadCounters())
                core_count = weight * max(counters.cpu_seconds - previous.cpu_seconds, 0)
                threads[group][name, thread_id] += core_count
                groups[group]["cpu"] += core_count
                groups[group]["run_queue"] += weight * max(counters.run_queue_seconds - previous.run_queue_seconds, 0)
                groups[group]["disk"] += time_share * counters.is_uninterruptible
            for key in new.written_bytes.keys() & old.written_bytes.keys():
                groups[key[0]]["written"] += weight * (new.written_bytes[key] - old.written_bytes[key]) / 1e6

        tick_total = sum(machine[name] for name in CPU_STATES) or 1
        shares = ", ".join(f"{name} {machine[name] / tick_total:.0%}" for name in CPU_STATES if name != "nice")
        print(f"All cores: {shares}. The disk: {machine['written']:.0f} MB/s written, {machine['read']:.0f} read.\n")

        pid_groups = {pid: group for sample in self.samples for group, pid in sample.written_bytes}
        activity_counts = Counter(
            (pid_groups.get(pid), activity)
            for unix_time, pid, activity in self.activities
            if start_time <= unix_time <= end_time
        )
        rows = []
        for group, values in sorted(groups.items()):
            if values["cpu"] + values["run_queue"] + values["disk"] >= MIN_REPORTED_THREAD_COUNT:
                counts = [activity_counts[group, activity] for activity in ("computing", *ACTIVITY_PATTERNS)]
                split = " / ".join(f"{100 * count / sum(counts):.0f}" for count in counts) if any(counts) else "–"
                (name, _), core_count = max(threads[group].items(), key=lambda item: item[1])
                cells = [group, values["cpu"], split, values["run_queue"], values["disk"], round(values["written"])]
                rows.append([*cells, f"{name} {core_count:.0%}"])
        headings = ["Processes", "Threads on a core", "Of that, % computing / sockets / files"]
        print_table([*headings, "In a run queue", "In disk wait", "MB/s written", "Busiest thread"], rows)
