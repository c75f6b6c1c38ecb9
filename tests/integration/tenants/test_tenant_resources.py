"""A tenant's CPU weight, memory limit and default size."""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from support.cluster import BATON
from support.processes import find_processes
from support.waiting import wait_until

BUSY_LOOP = "DO $$ BEGIN WHILE clock_timestamp() < now() + interval '4 s' LOOP END LOOP; END $$"


@pytest.fixture
def delegated_group():
    """An empty control group with the cpu controller, below that of this process."""
    paths = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().split())
    hierarchy = next((name for name in paths if "cpu" in name.split(",")), "")
    group = Path(f"/sys/fs/cgroup/{hierarchy}/{paths[hierarchy]}/baton-test-{os.getpid()}")
    if not os.access(group.parent, os.W_OK):
        pytest.skip(f"cannot create control groups in {group.parent}")
    if not hierarchy and "cpu" not in (group.parent / "cgroup.subtree_control").read_text().split():
        pytest.skip(f"{group.parent} does not delegate the cpu controller")
    group.mkdir()
    yield group
    for directory, _, _ in os.walk(group, topdown=False):
        wait_until(lambda: not Path(directory, "cgroup.procs").read_text(), f"{directory} to be empty")
        os.rmdir(directory)


@pytest.fixture
def delegated_agent(delegated_group, cluster):
    """agent-1, alone in delegated_group."""
    cluster.stop_node("agent-1")
    script = f'echo $$ > {delegated_group}/cgroup.procs && exec "$0" serve agent --config=nodes/agent-1.toml'
    with subprocess.Popen(["sh", "-c", script, BATON], cwd=cluster.directory) as process:
        try:
            cluster.wait_until_up("agent-1")
            yield process
        finally:
            process.terminate()


def test_computes_share_a_core_by_their_weights(cluster, delegated_group, delegated_agent):
    for name in ("light", "heavy"):
        cluster.create_tenant(name, "--memory=512MB")
        cluster.run("tenant", "swap", name, "--agent=agent-1")
    cluster.run("tenant", "set", "heavy", "--cpu=800")

    with cluster.connect("light") as light, cluster.connect("heavy") as heavy, ThreadPoolExecutor() as pool:
        backends = []
        for connection in (light, heavy):
            pool.submit(connection.execute, BUSY_LOOP)
            (backend,) = wait_until(
                lambda: set(find_processes(delegated_agent.pid, " DO")) - set(backends), "the loop to start"
            )
            backend.cpu_affinity([min(os.sched_getaffinity(0))])
            backends.append(backend)
        initial_seconds = [backend.cpu_times().user for backend in backends]
        time.sleep(2)
        light_seconds, heavy_seconds = (
            backend.cpu_times().user - seconds for backend, seconds in zip(backends, initial_seconds)
        )
    assert heavy_seconds > 3 * light_seconds

    (group,) = delegated_group.glob(f"compute-{cluster.get_tenant('heavy')['timeline']}-*")
    (proposer,) = find_processes(backends[1].ppid(), "baton proposer")
    assert str(proposer.pid) in (group / "system/cgroup.procs").read_text().split()
    if (group / "memory.max").exists():
        assert int((group / "memory.max").read_text()) == 512 * 2**20
    cluster.run("tenant", "delete", "heavy")
    wait_until(lambda: not group.exists(), "the removal of the control group")


def test_memory_limit_sizes_buffers_and_terminates_one_backend(cluster):
    cluster.run("tenant", "set", "main", "--memory=512MB")
    with cluster.connect() as other_connection, cluster.connect() as connection:
        assert connection.execute("SHOW shared_buffers").fetchone() == ("256MB",)
        term = connection.execute("SELECT baton.get_term()").fetchone()
        with pytest.raises(psycopg.OperationalError):
            connection.execute("DO $$ DECLARE value text := repeat('x', 210000000); BEGIN PERFORM pg_sleep(60); END $$")
        assert other_connection.execute("SELECT baton.get_term()").fetchone() == term

    for argument, expected_error in [
        ("--cpu=0", "cpu_weight=0"),
        ("--memory=1MB", "memory_limit_bytes=1048576"),
        ("shared_buffers=500MB", "the memory limit is 512 MiB"),
    ]:
        result = cluster.run("tenant", "set", "main", argument, check=False)
        assert result.returncode == 1 and expected_error in result.stderr


def test_default_buffers_are_the_same_on_every_agent(new_cluster):
    new_cluster.start(node_options={"agent.compute_memory": "2GB"})
    new_cluster.create_tenant("large", settings={"shared_buffers": "1GB"})
    new_cluster.run("tenant", "swap", "large", "--agent=agent-2")
    for agent_id in ("agent-1", "agent-2"):
        new_cluster.run("tenant", "swap", "main", "--agent", agent_id)
        with new_cluster.connect() as connection:
            assert connection.execute("SHOW shared_buffers").fetchone() == ("512MB",)


def test_pooled_backends_are_recycled_before_their_caches_reach_the_memory_limit(cluster):
    cluster.create_tenant("depot", "--memory=512MB")
    # Each compiled function keeps several copies of its 1 MB of source in the backend.
    definition = "CREATE FUNCTION item_%s() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN length(''%s''); END'"
    with cluster.connect("depot") as connection:
        connection.execute("SET check_function_bodies = off")
        for index in range(150):
            connection.execute(f"DO $$ BEGIN EXECUTE format($f${definition}$f$, {index}, repeat('x', 1000000)); END $$")
        for _ in range(2):
            for index in range(150):
                assert connection.execute(f"SELECT item_{index}()").fetchall() == [(1000000,)]
        connection.execute("SELECT pg_sleep(1.5)")  # The agent checks twice a second.
        assert "memory_limit" not in cluster.run("tenant", "events", "depot").stdout

        with pytest.raises(psycopg.OperationalError):
            connection.execute("DO $$ DECLARE buffer text := repeat('x', 300000000); BEGIN PERFORM pg_sleep(9); END $$")
    wait_until(lambda: "memory_limit" in cluster.run("tenant", "events", "depot").stdout, "the event")


def test_agent_that_is_short_of_memory_moves_its_primaries(new_cluster):
    def list_local_tenants():
        tenants = map(cluster.wait_for_primary, ("main", "depot"))
        return [tenant["name"] for tenant in tenants if tenant["primary"]["agent"] == "agent-1"]

    cluster = new_cluster
    cluster.start(node_options={"agent-1.min_free_memory": "100000GB"})
    cluster.create_tenant("depot")
    cluster.stop_node("agent-2")
    wait_until(lambda: len(list_local_tenants()) == 2, "both primaries on agent-1")
    cluster.start_node("agent-2")
    wait_until(lambda: len(list_local_tenants()) == 1, "the move of one primary")

    (name,) = list_local_tenants()
    cluster.wait_for_primary(name, above_term=cluster.kill_primary(name))
    assert list_local_tenants() == []
    assert "agent-1 is short of memory" in cluster.run("tenant", "events", name).stdout


def test_fourth_crash_within_a_minute_moves_the_primary(cluster):
    agent_ids = [cluster.wait_for_primary()["primary"]["agent"]]
    for _ in range(4):
        agent_ids.append(cluster.wait_for_primary(above_term=cluster.kill_primary())["primary"]["agent"])
    assert agent_ids[:4] == agent_ids[:1] * 4 and agent_ids[4] != agent_ids[0]
