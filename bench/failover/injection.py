"""The faults that the failover benchmarks inject. Every machine runs each fault, and signals only its own processes."""

import contextlib
import os
import signal
from collections.abc import Callable, Generator
from typing import Any

import psutil

from bench.support.cluster import TENANT, LocalCluster
from bench.support.machines import Machines

# A fault has three steps: finding its processes, the injection, and the repair when it is closed.
Steps = Generator[None, None, None]
Fault = Callable[[LocalCluster, Machines], Steps]


def list_process_tree(pid: int) -> list[int]:
    return [pid, *(process.pid for process in psutil.Process(pid).children(recursive=True))]


def send_signal(pids: list[int], signal_number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


def is_local_node(node: Any, machines: Machines) -> bool:
    return bool(node["address"].rpartition(":")[0] == machines.own_host)


def swap_primary(cluster: LocalCluster, machines: Machines) -> Steps:
    yield
    if machines.is_first_client:
        cluster.run("tenant", "swap", TENANT)
    yield


def make_compute_fault(signal_number: int, process_title: str = "") -> Fault:
    """Signals the primary's processes whose title contains `process_title`."""

    def fail_compute(cluster: LocalCluster, machines: Machines) -> Steps:
        primary, pids = cluster.get_tenant()["primary"], []
        if is_local_node(cluster.get_node(primary["agent"]), machines):
            for pid in list_process_tree(primary["pid"]):
                with contextlib.suppress(psutil.NoSuchProcess):
                    if process_title in " ".join(psutil.Process(pid).cmdline()):
                        pids.append(pid)
        yield
        send_signal(pids, signal_number)
        yield

    return fail_compute


def make_node_fault(choose_node: Callable[[Any], str], signal_number: int) -> Fault:
    def fail_node(cluster: LocalCluster, machines: Machines) -> Steps:
        node = cluster.get_node(choose_node(cluster.get_tenant()))
        pids = list_process_tree(node["pid"]) if is_local_node(node, machines) else []
        yield
        send_signal(pids, signal_number)
        try:
            yield
        finally:
            if signal_number == signal.SIGSTOP:
                send_signal(pids, signal.SIGCONT)
            else:
                cluster.run("node", "start", node["id"])

    return fail_node


# Only a local cluster can restart a node.
NODE_CRASHES: dict[str, Fault] = {
    "machine_crash": make_node_fault(lambda tenant: str(tenant["primary"]["agent"]), signal.SIGKILL),
    "keeper_crash": make_node_fault(lambda tenant: str(tenant["keepers"][0]), signal.SIGKILL),
    "pageserver_crash": make_node_fault(lambda tenant: str(tenant["pageservers"][0]), signal.SIGKILL),
}
FAULTS: dict[str, Fault] = {
    "planned_swap": swap_primary,
    "compute_crash": make_compute_fault(signal.SIGKILL),
    "compute_freeze": make_compute_fault(signal.SIGSTOP),
    "gateway_crash": make_compute_fault(signal.SIGKILL, "gateway"),
    "machine_freeze": make_node_fault(lambda tenant: str(tenant["primary"]["agent"]), signal.SIGSTOP),
    "keeper_freeze": make_node_fault(lambda tenant: str(tenant["keepers"][0]), signal.SIGSTOP),
    "pageserver_freeze": make_node_fault(lambda tenant: str(tenant["pageservers"][0]), signal.SIGSTOP),
    **NODE_CRASHES,
}
