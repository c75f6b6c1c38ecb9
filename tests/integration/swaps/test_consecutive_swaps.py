"""Swaps one tenant many times under load, and checks outages, durability and leaks.

The full run:  BATON_SWAP_COUNT=500 ./baton pytest -s tests/integration/swaps/test_consecutive_swaps.py
"""

import os
import random
import statistics
import time
from pathlib import Path

import psutil
import pytest

from support.load import WriteLoad
from support.processes import freeze_tree, list_process_tree, resume_processes
from support.waiting import wait_until

SWAP_COUNT = int(os.environ.get("BATON_SWAP_COUNT", "12"))
OUTAGE_LIMIT_SECONDS = 10
# Connections between nodes open on demand, so a few descriptors may differ between two idle moments.
DESCRIPTOR_TOLERANCE = 8


def kill_compute(cluster, tenant):
    cluster.kill_primary()
    return []


def freeze_compute(cluster, tenant):
    return freeze_tree(tenant["primary"]["pid"])


def freeze_machine(cluster, tenant):
    return freeze_tree(cluster.get_node(tenant["primary"]["agent"])["pid"])


def request_swap(cluster, tenant):
    cluster.swap()
    return []


def list_segments():
    """Returns (segment id, creator pid, attachment count) of each System V segment of the machine."""
    rows = [line.split() for line in Path("/proc/sysvipc/shm").read_text().splitlines()[1:]]
    return [(int(row[1]), int(row[4]), int(row[6])) for row in rows]


def run_swap(cluster, load, cause_swap):
    """Returns the replaced postmaster's segment ids and the longest time without an acknowledged write."""
    tenant = cluster.wait_for_primary()
    # Pids are reused, so the creator identifies a segment only while it is attached.
    segment_ids = {
        segment_id for segment_id, pid, count in list_segments() if pid == tenant["primary"]["pid"] and count > 0
    }
    assert segment_ids
    load.wait_for_progress()
    start_time = time.monotonic()
    frozen_processes = cause_swap(cluster, tenant)
    try:
        load.wait_for_progress()
    finally:
        resume_processes(frozen_processes)
    cluster.wait_for_primary(above_term=tenant["term"])
    send_times = sorted(send_time for send_time in list(load.acknowledged.values()) if send_time > start_time)
    outage = max(later - earlier for earlier, later in zip([start_time, *send_times], send_times))
    return segment_ids, outage


def count_descriptors(cluster):
    """Page servers and keepers also hold data files, so only their sockets count."""
    counts = {}
    for node in cluster.get_status()["nodes"]:
        process = psutil.Process(node["pid"])
        counts[node["id"]] = process.num_fds() if node["role"] in ("agent", "proxy") else len(process.connections())
    return counts


def find_leaks(cluster, initial_descriptor_counts, replaced_segment_ids):
    primary = cluster.wait_for_primary()["primary"]
    agents = cluster.list_nodes("agent")
    descendants = {process.pid for agent in agents for process in list_process_tree(agent["pid"])[1:]}
    directories = {str(path) for agent in agents for path in Path(agent["data_dir"], "computes").iterdir()}
    leaks = {
        "processes": descendants - {process.pid for process in list_process_tree(primary["pid"])},
        "directories": directories - {primary["data_dir"]},
        "shared memory": replaced_segment_ids & {segment_id for segment_id, _, _ in list_segments()},
        "descriptors": {
            node_id: (initial_descriptor_counts[node_id], count)
            for node_id, count in count_descriptors(cluster).items()
            if count > initial_descriptor_counts[node_id] + DESCRIPTOR_TOLERANCE
        },
    }
    return {kind: found for kind, found in leaks.items() if found}


@pytest.mark.timeout(120 + SWAP_COUNT * OUTAGE_LIMIT_SECONDS)
def test_consecutive_swaps_are_fast_and_leak_nothing(cluster):
    causes = [kill_compute, freeze_compute, freeze_machine, request_swap]
    schedule = [causes[index % len(causes)] for index in range(SWAP_COUNT)]
    random.Random(1).shuffle(schedule)
    outages = {cause.__name__: [] for cause in causes}
    replaced_segment_ids = set()
    with WriteLoad(cluster.get_url()) as load:
        # Each agent opens its connections at its first start.
        for _ in cluster.list_nodes("agent"):
            run_swap(cluster, load, request_swap)
        descriptor_counts = count_descriptors(cluster)
        for cause in schedule:
            segment_ids, outage = run_swap(cluster, load, cause)
            replaced_segment_ids |= segment_ids
            outages[cause.__name__].append(outage)
    for name, values in outages.items():
        print(f"{name}: {len(values)} swaps, outage median {statistics.median(values):.3f} s, max {max(values):.3f} s")

    load.check_durability()
    assert max(map(max, outages.values())) < OUTAGE_LIMIT_SECONDS
    try:
        wait_until(lambda: not find_leaks(cluster, descriptor_counts, replaced_segment_ids), "the clean-up", timeout=20)
    except AssertionError:
        assert not find_leaks(cluster, descriptor_counts, replaced_segment_ids)
