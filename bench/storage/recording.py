"""Records one run: samples of the load and the nodes, phases, measured durations and the checker's history."""

import collections
import contextlib
import json
import os
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

from bench.support.cluster import TENANT, LocalCluster
from bench.storage.update_load import UpdateLoad
from bench.support.history import record_history

SAMPLE_INTERVAL_SECONDS = 5
POLL_INTERVAL_SECONDS = 0.1
WAIT_TIMEOUT_SECONDS = 600
CHECKER_THINK_MS = 200

Item = TypeVar("Item")


def drain_queue(queue: collections.deque[Item]) -> list[Item]:
    return [queue.popleft() for _ in range(len(queue))]


def append_record(path: Path, **fields: Any) -> None:
    with path.open("a") as file:
        file.write(json.dumps(fields) + "\n")


def parse_lsn(text: str) -> int:
    high, low = text.split("/")
    return int(high, 16) << 32 | int(low, 16)


class Recording:
    def __init__(self, cluster: LocalCluster, load: UpdateLoad, output_directory: Path, max_disk_bytes: int) -> None:
        self.cluster, self.load, self.output_directory = cluster, load, output_directory
        self.max_disk_bytes = max_disk_bytes
        self.phase = "before"
        self.stop_event = threading.Event()
        self.sample_lock = threading.Lock()

    def record_sample(self) -> None:
        with self.sample_lock:
            status = self.cluster.get_status()
            tenant = next(tenant for tenant in status["tenants"] if tenant["name"] == TENANT)
            nodes = {node["id"]: self.cluster.get_node_usage(node) for node in status["nodes"]}
            append_record(
                self.output_directory / "samples.jsonl",
                time=time.monotonic(),
                phase=self.phase,
                commit_lsn=tenant["commit_lsn"] and parse_lsn(tenant["commit_lsn"]),
                load_average=os.getloadavg()[0],
                nodes=nodes,
                extent_counts=drain_queue(self.load.extent_counts),
                errors=drain_queue(self.load.errors),
                **{
                    f"{kind}_ms": [round(seconds * 1000, 2) for seconds in drain_queue(latencies)]
                    for kind, latencies in self.load.latencies.items()
                },
            )
        if (disk_bytes := sum(usage["disk_bytes"] for usage in nodes.values())) > self.max_disk_bytes:
            raise RuntimeError(f"the cluster's disk_bytes={disk_bytes} exceeds max_disk_bytes={self.max_disk_bytes}")

    def record_samples(self) -> None:
        try:
            while not self.stop_event.wait(SAMPLE_INTERVAL_SECONDS):
                self.record_sample()
        finally:
            self.stop_event.set()
            self.load.stop_event.set()

    def record_figure(self, name: str, value: float) -> None:
        append_record(self.output_directory / "figures.jsonl", name=name, value=value)

    def start_phase(self, phase: str) -> None:
        self.record_sample()
        self.phase = phase

    def sleep(self, seconds: float) -> None:
        if self.stop_event.wait(seconds):
            raise RuntimeError("the sampler has stopped")

    def wait_until(self, is_satisfied: Callable[[], bool], description: str) -> None:
        deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
        while not is_satisfied():
            if time.monotonic() > deadline:
                raise TimeoutError(f"timed out after {WAIT_TIMEOUT_SECONDS} s waiting for {description}")
            self.sleep(POLL_INTERVAL_SECONDS)

    @contextlib.contextmanager
    def record_fault(self, name: str, evidence: str) -> Iterator[None]:
        """Describes the block to the history checker. No fault of these runs excuses an error or a pause."""
        start = time.monotonic()
        yield
        path = self.output_directory / "history/faults.jsonl"
        append_record(path, name=name, start=start, end=time.monotonic(), evidence=evidence)

    @contextlib.contextmanager
    def record_run(self) -> Iterator[None]:
        history = record_history(self.cluster.get_url(), self.output_directory / "history", CHECKER_THINK_MS)
        with history, ThreadPoolExecutor(1) as executor:
            sampler = executor.submit(self.record_samples)
            try:
                with self.load.run_clients():
                    yield
                    self.start_phase("verification")
                # A new primary has to read every page from a page server.
                with self.record_fault("swap", "the command succeeded"):
                    self.cluster.run("tenant", "swap", TENANT)
                self.load.verify_table()
                self.record_sample()
            finally:
                self.stop_event.set()
                sampler.result()
