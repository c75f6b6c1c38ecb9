"""The SQL load generator."""

import functools
import random
import subprocess
import tempfile
import time
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

MAX_THREAD_COUNT = 8


@dataclass(frozen=True)
class Load:
    # By kind of transaction: a script's path, optionally with @WEIGHT.
    scripts: dict[str, str]
    client_count: int
    # Transactions/s, with latency from the scheduled start; 0 is a closed loop.
    rate: float = 0
    pgbench_options: tuple[str, ...] = ()


@dataclass
class LoadResult:
    is_complete: bool
    # By kind of transaction, the warm-up included.
    transaction_counts: Counter[str] = field(default_factory=Counter)
    # By kind of transaction, then by the second after the warm-up in which it ended.
    latencies_ms: dict[str, dict[int, list[float]]] = field(default_factory=dict)

    def merge_result(self, other: "LoadResult") -> None:
        self.is_complete &= other.is_complete
        self.transaction_counts += other.transaction_counts
        for kind, by_second in other.latencies_ms.items():
            for second, latencies_ms in by_second.items():
                self.latencies_ms[kind][second] += latencies_ms


def parse_log(log_path: Path, kinds: list[str], warmup_end: float, seconds: int) -> LoadResult:
    result = LoadResult(True, latencies_ms={kind: defaultdict(list) for kind in kinds})
    with log_path.open() as log:
        for line in log:
            _, _, latency_us, script_index, end_seconds, end_microseconds = line.split()[:6]
            if not latency_us.isdigit():
                result.is_complete = False
                continue
            kind = kinds[int(script_index)]
            result.transaction_counts[kind] += 1
            if 0 <= (elapsed_seconds := int(end_seconds) + int(end_microseconds) / 1e6 - warmup_end) < seconds:
                result.latencies_ms[kind][int(elapsed_seconds)].append(int(latency_us) / 1000)
    return result


def make_command(load: Load, log_directory: str) -> list[str]:
    """Returns pgbench's command without the duration and the URL. Each thread writes one file in log_directory."""
    command = ["pgbench", "-n", "-Mprepared", "-l", f"--log-prefix={log_directory}/log", *load.pgbench_options]
    command += [f"-c{load.client_count}", f"-j{min(load.client_count, MAX_THREAD_COUNT)}"]
    command += [f"--random-seed={random.randrange(1, 10**6)}"]
    return command + [f"-f{script}" for script in load.scripts.values()] + [f"-R{load.rate}"] * (load.rate > 0)


def run_load(url: str, load: Load, warmup_seconds: int, seconds: int) -> LoadResult:
    # pgbench starts its schedule before it connects, which would otherwise dominate p99.
    warmup_end = time.time() + warmup_seconds
    kinds = list(load.scripts)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as log_directory:
        command = [*make_command(load, log_directory), f"-T{warmup_seconds + seconds}"]
        result = LoadResult(subprocess.run([*command, url], stdout=subprocess.DEVNULL).returncode == 0)
        result.latencies_ms = {kind: defaultdict(list) for kind in kinds}
        # Ten minutes at the peak log 45 million lines, and the system under test is idle until they are parsed.
        parse = functools.partial(parse_log, kinds=kinds, warmup_end=warmup_end, seconds=seconds)
        with ProcessPoolExecutor(MAX_THREAD_COUNT) as pool:
            for thread_result in pool.map(parse, Path(log_directory).iterdir()):
                result.merge_result(thread_result)
    return result
