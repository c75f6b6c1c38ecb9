"""A primary leaves a degraded machine, unless every candidate has the same problem."""

import contextlib
import socket
import time

import pytest

from faults.degradation import DEGRADATIONS, degrade_node
from support.disks import preload_slow_disk_library
from support.load import WriteLoad
from support.namespaces import needs_namespaces, run_in_namespaces
from support.page_store import repeat_in_background
from support.waiting import wait_until

pytestmark = needs_namespaces
MOVE_LIMIT_SECONDS = 5
DISCARD_PORT = 9
AGENT_IDS = ["agent-1", "agent-2", "agent-3"]


@pytest.fixture
def cluster():
    with run_in_namespaces() as deployment:
        deployment.create_tenant("main")
        with WriteLoad(deployment.get_url(), client_count=8, pause=0) as load:
            # This much WAL saturates 10 Mbit/s.
            deployment.query("ALTER TABLE write_load ALTER payload SET STORAGE EXTERNAL")
            load.payload_bytes, load.pause = 10_000, 0.05
            yield deployment
        load.check_durability()


def check_primary_moves(cluster, tenant, may_be_silent=False):
    degraded_id = tenant["primary"]["agent"]
    reasons = [f"{degraded_id} is degraded", *[f"the holder of term {tenant['term']} is silent"] * may_be_silent]

    def find_successor():
        lines = [
            line for agent_id in set(AGENT_IDS) - {degraded_id} for line in cluster.read_log(agent_id).splitlines()
        ]
        return [line for line in lines if " main primary-" in line and any(f"reason: {r}" in line for r in reasons)]

    start_time = time.monotonic()
    print(wait_until(find_successor, "a successor", MOVE_LIMIT_SECONDS), f"after {time.monotonic() - start_time:.1f} s")
    assert cluster.query("SELECT baton.get_term()") == [(tenant["term"] + 1,)]


@pytest.mark.parametrize("degradation", DEGRADATIONS)
def test_primary_leaves_a_slow_network(cluster, degradation):
    tenant = cluster.wait_for_primary()
    with degrade_node(cluster.network, tenant["primary"]["agent"], degradation):
        # Lost heartbeats can make the keepers report the primary as silent before its latency is confirmed.
        check_primary_moves(cluster, tenant, may_be_silent=degradation == "loss=40")


def test_primary_leaves_a_slow_disk(request, monkeypatch, tmp_path):
    preload_slow_disk_library(monkeypatch, tmp_path)
    cluster = request.getfixturevalue("cluster")
    tenant = cluster.wait_for_primary()
    (cluster.get_data_directory(tenant["primary"]["agent"]) / "slow-disk").write_text("66")
    check_primary_moves(cluster, tenant)


def test_primary_stays_when_every_candidate_is_degraded(cluster):
    term = cluster.wait_for_primary()["term"]
    for degradation in ("megabits=10", "loss=20"):
        with contextlib.ExitStack() as degradations:
            for agent_id in AGENT_IDS:
                degradations.enter_context(degrade_node(cluster.network, agent_id, degradation))
            time.sleep(MOVE_LIMIT_SECONDS + 1)  # The duration of the fault.
            assert cluster.get_tenant()["term"] == term, degradation


def test_new_primary_stays_while_its_own_traffic_can_explain_the_latency(cluster):
    def send_datagrams():
        for _ in range(20):
            sender.sendto(bytes(50_000), (cluster.hosts[agent_id], DISCARD_PORT))
        time.sleep(0.05)  # 20 MB/s.

    tenant = cluster.wait_for_primary()
    agent_id = tenant["primary"]["agent"]
    # The traffic begins before the delay and ends after it.
    with socket.socket(type=socket.SOCK_DGRAM) as sender, repeat_in_background(send_datagrams):
        with degrade_node(cluster.network, agent_id, "delay=40"):
            time.sleep(MOVE_LIMIT_SECONDS)  # The duration of the fault.
            assert cluster.get_tenant()["term"] == tenant["term"]


def test_loss_of_the_page_servers_ends_the_drain_of_a_planned_swap(cluster):
    agent_id = cluster.wait_for_primary()["primary"]["agent"]
    with contextlib.closing(cluster.connect()) as connection:
        connection.execute("BEGIN; SELECT 1")
        cluster.network.drop_packets("pages", [([agent_id], cluster.list_node_ids("pageserver"))])
        time.sleep(2)  # The agent needs 3 to 5 s to detect the fault, and the drain would last until 7 s.
        cluster.swap()
    assert any(f"swap, then {agent_id} reaches no page server" in cluster.read_log(node_id) for node_id in AGENT_IDS)
