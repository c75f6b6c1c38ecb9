"""An agent that cannot start or replace a primary leaves the tenant to another one, and a slow one gets time."""

import contextlib
import signal
from pathlib import Path

import psycopg
import pytest

from support.cluster import CLIENT_ENVIRONMENT, run_program
from support.processes import find_processes, kill_tree, send_signal
from support.waiting import wait_until

# Without a swap, each of these faults lasts for two minutes or more.
RECOVERY_TIMEOUT_SECONDS = 45


@pytest.fixture
def delay_path(new_cluster, tmp_path, monkeypatch):
    """While this file exists, agent-1 needs the milliseconds in it to create a file."""
    library, path = tmp_path / "slow_creation.so", tmp_path / "delay"
    source = Path(__file__).parents[2] / "support" / "slow_creation.c"
    directory = new_cluster.directory.resolve() / "data" / "agent-1"
    run_program(
        "cc", "-shared", "-fPIC", f'-DDELAY_PATH="{path}"', f'-DDIRECTORY="{directory}/"', "-o", library, source
    )
    for name, value in {"LD_PRELOAD": str(library), "ASAN_OPTIONS": "verify_asan_link_order=0"}.items():
        monkeypatch.setenv(name, value)
        monkeypatch.setitem(CLIENT_ENVIRONMENT, name, value)
    yield path
    path.unlink(missing_ok=True)


def move_primary(cluster, agent_id, name="main"):
    if cluster.wait_for_primary(name)["primary"]["agent"] != agent_id:
        cluster.run("tenant", "swap", name, "--agent", agent_id)


def wait_for_primary_on(cluster, agent_id):
    def is_primary_on_agent():
        return (cluster.get_tenant()["primary"] or {}).get("agent") == agent_id

    wait_until(is_primary_on_agent, f"a primary on {agent_id}", timeout=RECOVERY_TIMEOUT_SECONDS)


def test_start_on_a_hung_disk_is_abandoned(new_cluster, delay_path):
    new_cluster.start(node_options={"controller.balance": "false"})
    move_primary(new_cluster, "agent-1")
    pid = new_cluster.get_tenant()["primary"]["pid"]

    delay_path.write_text("1000000")
    kill_tree(pid)

    wait_for_primary_on(new_cluster, "agent-2")
    assert new_cluster.query("SELECT 1") == [(1,)]


def test_primary_leaves_a_hung_disk_although_its_record_changes(new_cluster, delay_path):
    new_cluster.start(node_options={"controller.balance": "false"})
    move_primary(new_cluster, "agent-1")

    delay_path.write_text("1000000")
    new_cluster.run("tenant", "set", "main", "--retention=8d", check=False)

    wait_for_primary_on(new_cluster, "agent-2")
    assert new_cluster.query("SELECT 1") == [(1,)]


def test_planned_swap_waits_for_a_slow_prestart(new_cluster, delay_path):
    new_cluster.start(node_options={"agent.start_timeout": "1s"})
    # A prestart creates at least 10 files.
    delay_path.write_text("120")

    new_cluster.run("tenant", "swap", "main", "--agent=agent-1")

    assert new_cluster.get_tenant()["primary"]["agent"] == "agent-1"


@pytest.mark.parametrize("cause", ["hang", "setting"])
def test_agent_without_a_free_port_asks_a_successor_for_the_replacement(new_cluster, cause):
    cluster = new_cluster
    first_port = cluster.base_port + 900
    cluster.start(
        node_options={"controller.balance": "false", "agent-1.compute_ports": f"{first_port}-{first_port + 1}"}
    )
    cluster.create_tenant("neighbor", settings={"shared_buffers": "16MB"})
    for name in ("main", "neighbor"):
        move_primary(cluster, "agent-1", name)

    if cause == "hang":
        send_signal(find_processes(cluster.get_tenant()["primary"]["pid"], "bin/postgres"), signal.SIGSTOP)
    else:
        cluster.run("tenant", "set", "main", "shared_buffers=40MB")

    wait_for_primary_on(cluster, "agent-2")
    assert cluster.query("SELECT 1") == [(1,)]


def test_draining_agent_resumes_a_tenant_whose_other_agent_has_died(cluster):
    move_primary(cluster, "agent-1")
    cluster.run("node", "drain", "agent-1")
    cluster.run("tenant", "set", "main", "--suspend-after=1s")
    wait_until(lambda: cluster.get_tenant()["state"] == "suspended", "the suspension")

    cluster.kill_node("agent-2")

    def run_query():
        with contextlib.suppress(psycopg.OperationalError):
            return cluster.query("SELECT 1")

    wait_until(run_query, "a query", timeout=RECOVERY_TIMEOUT_SECONDS)
