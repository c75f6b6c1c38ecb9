"""Every way of losing a primary ends with a new one, and nothing else causes a swap."""

import contextlib
import os
import re
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import pytest

from support.load import WriteLoad
from support.node_options import run_node_with_option
from support.processes import (
    find_processes,
    freeze_tree,
    is_running,
    kill_tree,
    list_process_tree,
    resume_processes,
    send_signal,
)
from support.rpc import call_node
from support.waiting import wait_until

RECOVERY_LIMIT_SECONDS = 10
# Longer than the keepers' silence timeout plus the agent's hang timeout.
OBSERVATION_SECONDS = 8


@pytest.fixture
def load(cluster):
    with WriteLoad(cluster.get_url()) as running_load:
        yield running_load
    running_load.check_durability()


def check_replacement(cluster, load, old_tenant, old_processes):
    cluster.wait_for_primary(above_term=old_tenant["term"], timeout=RECOVERY_LIMIT_SECONDS)
    load.wait_for_progress(timeout=RECOVERY_LIMIT_SECONDS)
    wait_until(lambda: not any(map(is_running, old_processes)), "the exit of the old compute")


def check_no_swap(cluster, load, term):
    """Writes must flow in the same term throughout the observation."""
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < deadline:
        load.wait_for_progress()
    assert cluster.query("SELECT baton.get_term()") == [(term,)]


@pytest.mark.parametrize(
    "title, signal_number",
    [
        ("bin/postgres", signal.SIGKILL),
        ("checkpointer", signal.SIGKILL),
        ("proposer", signal.SIGKILL),
        ("bin/postgres", signal.SIGSTOP),
        ("proposer", signal.SIGSTOP),
        (" (app main|baton_agent postgres) ", signal.SIGSTOP),
    ],
    ids=["postmaster_killed", "child_killed", "proposer_killed", "postmaster_hung", "proposer_hung", "backends_hung"],
)
def test_partial_compute_failure_is_repaired(cluster, load, title, signal_number):
    tenant = cluster.wait_for_primary()
    processes = list_process_tree(tenant["primary"]["pid"])
    send_signal(find_processes(tenant["primary"]["pid"], title), signal_number)
    check_replacement(cluster, load, tenant, processes)


def test_computes_die_with_their_agent_and_another_takes_over(cluster, load):
    tenant = cluster.wait_for_primary()
    agent_id = tenant["primary"]["agent"]
    processes = list_process_tree(tenant["primary"]["pid"])
    os.kill(cluster.get_node(agent_id)["pid"], signal.SIGKILL)
    check_replacement(cluster, load, tenant, processes)
    cluster.start_node(agent_id)
    wait_until(lambda: not os.path.exists(tenant["primary"]["data_dir"]), "the removal of the stale directory")


def test_restarted_agent_kills_a_compute_that_was_frozen_when_it_died(cluster, load):
    tenant = cluster.wait_for_primary()
    agent = cluster.get_node(tenant["primary"]["agent"])
    processes = freeze_tree(tenant["primary"]["pid"])
    os.kill(agent["pid"], signal.SIGKILL)
    cluster.wait_for_primary(above_term=tenant["term"])
    cluster.start_node(agent["id"])
    check_replacement(cluster, load, tenant, processes)


def test_frozen_machine_is_replaced_and_does_not_take_the_primary_back(cluster, load):
    tenant = cluster.wait_for_primary()
    compute_processes = list_process_tree(tenant["primary"]["pid"])
    processes = freeze_tree(cluster.get_node(tenant["primary"]["agent"])["pid"])
    try:
        assert load.wait_for_progress() < RECOVERY_LIMIT_SECONDS
        new_term = cluster.wait_for_primary(above_term=tenant["term"])["term"]
    finally:
        resume_processes(processes)
    check_replacement(cluster, load, tenant, compute_processes)
    check_no_swap(cluster, load, new_term)


def test_swaps_need_no_controller_or_etcd(cluster, load):
    for node in cluster.list_nodes("controller") + cluster.list_nodes("etcd"):
        cluster.kill_node(node["id"])
    cluster.kill_primary()
    assert load.wait_for_progress() < RECOVERY_LIMIT_SECONDS
    first_agent_id = cluster.wait_for_primary()["primary"]["agent"]
    cluster.kill_node(first_agent_id)
    assert load.wait_for_progress() < RECOVERY_LIMIT_SECONDS
    second_agent_id = cluster.wait_for_primary()["primary"]["agent"]
    cluster.start_node(first_agent_id)
    cluster.kill_node(second_agent_id)
    assert load.wait_for_progress() < RECOVERY_LIMIT_SECONDS


def test_competing_agents_converge_on_one_primary(new_cluster):
    new_cluster.start("--agents", 3)
    agents = new_cluster.list_nodes("agent")
    with WriteLoad(new_cluster.get_url()) as load, ThreadPoolExecutor(len(agents)) as pool:
        for _ in range(8):
            swaps = [pool.submit(new_cluster.run, "tenant", "swap", "main", "--agent", node["id"]) for node in agents]
            for swap in swaps:
                swap.result()
            assert load.wait_for_progress() < RECOVERY_LIMIT_SECONDS
        check_no_swap(new_cluster, load, new_cluster.wait_for_primary()["term"])
    load.check_durability()
    assert sum(len(psutil.Process(agent["pid"]).children()) for agent in agents) == 1


def test_candidate_that_dies_after_winning_its_term_is_replaced(new_cluster):
    cluster = new_cluster
    cluster.start("--agents", 3)
    with WriteLoad(cluster.get_url()) as load:
        tenant = cluster.wait_for_primary()
        survivors = [node for node in cluster.list_nodes("agent") if node["id"] != tenant["primary"]["agent"]]
        cluster.kill_node(tenant["primary"]["agent"])

        def find_candidate():
            """Without a live writer, an agent creates the data directory only once it has won."""
            return next((node for node in survivors if os.listdir(os.path.join(node["data_dir"], "computes"))), None)

        kill_tree(wait_until(find_candidate, "a candidate's data directory", interval=0.001)["pid"])
        assert load.wait_for_progress() < RECOVERY_LIMIT_SECONDS
    assert cluster.wait_for_primary()["term"] > tenant["term"] + 1
    load.check_durability()


def test_busy_primary_keeps_a_spare_that_replaces_it_after_a_crash(new_cluster):
    cluster = new_cluster
    cluster.start(node_options={"agent.spare_wal_rate": "1kB"})
    with WriteLoad(cluster.get_url()) as load:
        tenant = cluster.wait_for_primary()
        agent = psutil.Process(cluster.get_node(tenant["primary"]["agent"])["pid"])
        wait_until(lambda: len(agent.children()) == 2, "the spare")
        (spare,) = (process for process in agent.children() if process.pid != tenant["primary"]["pid"])
        cluster.kill_primary()
        assert cluster.wait_for_primary(above_term=tenant["term"])["primary"]["pid"] == spare.pid
        load.wait_for_progress()
        wait_until(lambda: len(agent.children()) == 2 and all(map(is_running, agent.children())), "the next spare")
    wait_until(lambda: agent.children() == [spare], "the exit of the idle primary's spare")
    load.check_durability()


def test_planned_swap_that_cannot_start_leaves_the_primary_running(cluster, load):
    tenant = cluster.wait_for_primary()
    candidate = next(node for node in cluster.list_nodes("agent") if node["id"] != tenant["primary"]["agent"])
    computes_directory = Path(candidate["data_dir"], "computes")
    computes_directory.rmdir()
    computes_directory.touch()
    result = cluster.run("tenant", "swap", "main", "--agent", candidate["id"], check=False)
    assert result.returncode == 1 and "cannot start a primary" in result.stderr
    check_no_swap(cluster, load, tenant["term"])


def test_keeper_left_in_a_higher_term_is_regained(cluster, load):
    tenant = cluster.wait_for_primary()
    timeline = f"timeline: {int(tenant['timeline'], 16)}"
    state = call_node(cluster, "keeper-1", "GetLogStateRequest", timeline, "LogState")
    configuration = re.search(r"^configuration {.*?^}", state, re.MULTILINE | re.DOTALL)[0]
    vote = f"{timeline} {configuration} term: {tenant['term'] + 5} nonce: 1 replaces_term: {tenant['term']}"
    assert "is_granted: true" in call_node(cluster, "keeper-1", "VoteRequest", vote, "VoteReply")

    term = cluster.wait_for_primary(above_term=tenant["term"] + 5, timeout=RECOVERY_LIMIT_SECONDS)["term"]
    cluster.kill_node("keeper-2")
    check_no_swap(cluster, load, term)


def test_primary_that_reaches_no_page_server_moves_to_an_agent_that_does(cluster):
    free_addresses = (f"{cluster.host}:{cluster.base_port + offset}" for offset in (200, 201, 202))
    with contextlib.ExitStack() as nodes, WriteLoad(cluster.get_url()) as load:
        # Without etcd, agent-1 never learns the page servers' new ports.
        nodes.enter_context(run_node_with_option(cluster, "agent", "agent-1", f"--etcd=http://{next(free_addresses)}"))
        cluster.wait_until_up("agent-1")
        cluster.run("tenant", "swap", "main", "--agent", "agent-1")
        term = cluster.wait_for_primary()["term"]
        for node_id in ("pageserver-1", "pageserver-2"):
            nodes.enter_context(
                run_node_with_option(cluster, "pageserver", node_id, f"--listen={next(free_addresses)}")
            )
        tenant = cluster.wait_for_primary(above_term=term, timeout=RECOVERY_LIMIT_SECONDS)
        assert tenant["primary"]["agent"] == "agent-2"
        load.wait_for_progress()
        load.check_durability()


def test_frozen_keeper_causes_no_swap(cluster, load):
    term = cluster.wait_for_primary()["term"]
    processes = freeze_tree(cluster.get_node("keeper-1")["pid"])
    try:
        check_no_swap(cluster, load, term)
    finally:
        resume_processes(processes)
    check_no_swap(cluster, load, term)


@pytest.mark.parametrize("node_ids", [("keeper-1", "keeper-2"), ("pageserver-1", "pageserver-2")], ids="+".join)
def test_storage_outage_causes_no_swap(cluster, load, node_ids):
    term = cluster.wait_for_primary()["term"]
    processes = [
        process for pid in [cluster.get_node(node_id)["pid"] for node_id in node_ids] for process in freeze_tree(pid)
    ]
    time.sleep(OBSERVATION_SECONDS)  # The duration of the fault.
    resume_processes(processes)
    check_no_swap(cluster, load, term)


def test_cpu_starvation_causes_no_swap(cluster, load):
    tenant = cluster.wait_for_primary()
    cpu = os.getpid() % len(os.sched_getaffinity(0))
    spinners = [subprocess.Popen([sys.executable, "-c", "while True: pass"], start_new_session=True) for _ in range(24)]
    try:
        agent_processes = list_process_tree(cluster.get_node(tenant["primary"]["agent"])["pid"])
        for pid in [process.pid for process in agent_processes + spinners]:
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(pid, {sorted(os.sched_getaffinity(0))[cpu]})
        check_no_swap(cluster, load, tenant["term"])
    finally:
        for spinner in spinners:
            spinner.kill()
            spinner.wait()


def test_terminating_the_agents_backend_causes_no_swap(cluster, load):
    term = cluster.wait_for_primary()["term"]
    statement = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'baton_agent'"
    for _ in range(5):
        wait_until(lambda: cluster.query(statement, admin=True), "the agent's connection")
    check_no_swap(cluster, load, term)


def test_proposer_without_cpu_time_causes_no_swap(cluster):
    """As when hundreds of backends are runnable: the proposer gets a tiny share of a core that backends occupy."""
    tenant = cluster.wait_for_primary()
    (proposer,) = find_processes(tenant["primary"]["pid"], "proposer")
    cpus = os.sched_getaffinity(0)
    spin = "DO $$ BEGIN WHILE clock_timestamp() < statement_timestamp() + '4 s' LOOP END LOOP; END $$"
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(8) as pool:
        connections = [stack.enter_context(cluster.connect()) for _ in range(8)]
        for process in list_process_tree(tenant["primary"]["pid"]):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(process.pid, {sorted(cpus)[os.getpid() % len(cpus)]})
        os.sched_setscheduler(proposer.pid, os.SCHED_IDLE, os.sched_param(0))
        list(pool.map(lambda connection: connection.execute(spin), connections))
    assert cluster.query("SELECT baton.get_term()") == [(tenant["term"],)]


def test_slow_start_is_not_abandoned(new_cluster):
    cluster = new_cluster
    cluster.start(node_options={"agent.start_timeout": "1s"})
    cluster.query(
        "BEGIN; ALTER ROLE app CONNECTION LIMIT 9; ALTER ROLE postgres LOGIN; PREPARE TRANSACTION 'slow'", admin=True
    )
    cluster.run("tenant", "set", "main", "--rotate-passwords", check=False)
    # The start now waits for two lock timeouts of 1 s.
    term = cluster.kill_primary()
    assert cluster.wait_for_primary(above_term=term)["term"] == term + 1
