"""A compute that serves no client does not keep its term while its agent is frozen."""

import contextlib
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import psycopg
import pytest

from support.processes import find_processes, list_process_tree, send_signal
from support.waiting import wait_until

RECOVERY_LIMIT_SECONDS = 10


@contextlib.contextmanager
def freeze_process(process):
    """Yields the time of the freeze."""
    send_signal([process], signal.SIGSTOP)
    try:
        yield time.monotonic()
    finally:
        send_signal([process], signal.SIGCONT)


def expect_write_in_time(url, freeze_time):
    def try_write():
        with contextlib.suppress(psycopg.OperationalError), psycopg.connect(url, autocommit=True) as connection:
            return connection.execute("CREATE TABLE IF NOT EXISTS item ()")

    wait_until(try_write, "a write", timeout=RECOVERY_LIMIT_SECONDS)
    assert time.monotonic() - freeze_time <= RECOVERY_LIMIT_SECONDS


def get_node_process(cluster, node_id):
    return psutil.Process(cluster.get_node(node_id)["pid"])


def test_agent_freezes_before_it_has_published_a_started_compute(cluster):
    def find_starting_agent():
        for agent in agents:
            with contextlib.suppress(psutil.NoSuchProcess):
                titles = [" ".join(process.cmdline()) for process in list_process_tree(agent.pid)]
                if any(re.search(f"{name} primary.*baton proposer", title) for title in titles):
                    return agent

    agents = [get_node_process(cluster, node_id) for node_id in ("agent-1", "agent-2")]
    with ThreadPoolExecutor() as pool:
        # The provisioning of a new tenant leaves the most time for the freeze.
        for name in (f"depot{index}" for index in range(10)):
            cluster.create_tenant(name, "--no-start", settings={"shared_buffers": "16MB"})
            url = cluster.get_url(name)
            pool.submit(lambda: psycopg.connect(url).close())
            with freeze_process(wait_until(find_starting_agent, "a proposer", interval=0)) as freeze_time:
                expect_write_in_time(url, freeze_time)
                if cluster.query("SELECT baton.get_term()", name=name) != [(1,)]:
                    return
    pytest.fail("each first term was published before the freeze")


@pytest.fixture
def unlogged_tenant(cluster):
    cluster.create_tenant("depot", settings={"wal_level": "logical"})
    cluster.query("CREATE UNLOGGED TABLE cart AS SELECT 1 AS id", name="depot")
    return cluster.get_tenant("depot")


def test_agent_freezes_during_a_clean_stop(cluster, unlogged_tenant):
    def has_pending_signal():
        return int(re.search(r"ShdPnd:\s*(\w+)", Path(f"/proc/{wal_sender.pid}/status").read_text())[1], 16) != 0

    url, agent = cluster.get_url("depot"), get_node_process(cluster, unlogged_tenant["primary"]["agent"])
    with (
        contextlib.closing(cluster.connect("depot", admin=True, replication="database")),
        ThreadPoolExecutor() as pool,
        contextlib.ExitStack() as stack,
    ):
        [wal_sender] = find_processes(unlogged_tenant["primary"]["pid"], "walsender")
        # The stop waits for this process.
        with freeze_process(wal_sender):
            pool.submit(cluster.run, "tenant", "swap", "depot", check=False)
            wait_until(has_pending_signal, "the start of the stop", interval=0.01)
            freeze_time = stack.enter_context(freeze_process(agent))
        expect_write_in_time(url, freeze_time)
        assert cluster.query("TABLE cart", name="depot") == [(1,)]


def test_agent_freezes_while_its_compute_waits_for_a_transaction(cluster, unlogged_tenant):
    url, agent_id = cluster.get_url("depot"), unlogged_tenant["primary"]["agent"]
    [successor_id] = {"agent-1", "agent-2"} - {agent_id}
    agent, successor = (get_node_process(cluster, node_id) for node_id in (agent_id, successor_id))
    child_count = len(successor.children())
    with cluster.connect("depot", autocommit=False) as connection, ThreadPoolExecutor() as pool:
        connection.execute("INSERT INTO cart VALUES (2)")
        pool.submit(cluster.run, "tenant", "swap", "depot", "--agent", successor_id, check=False)
        wait_until(lambda: len(successor.children()) > child_count, "the successor's prestart")
        # The drain begins after the prestart, and waits 5 s for the transaction.
        time.sleep(1.5)
        with freeze_process(agent) as freeze_time:
            connection.commit()
            time.sleep(0.5)
            expect_write_in_time(url, freeze_time)
            assert cluster.query("TABLE cart", name="depot") == [(1,), (2,)]
