"""A tenant's CPU weight, memory limit and default size."""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import psutil
import psycopg
import pytest

from support.cluster import BATON, run_program
from support.control_groups import create_child_group, find_delegating_group, make_group_command_prefix
from support.processes import find_processes
from support.waiting import wait_until

BUSY_LOOP = "DO $$ BEGIN WHILE clock_timestamp() < now() + interval '4 s' LOOP END LOOP; END $$"


@pytest.fixture
def delegated_group():
    """An empty control group with the cpu controller, below that of this process."""
    if not (parent := find_delegating_group()):
        pytest.skip("cannot create control groups with the cpu controller")
    with create_child_group(parent) as group:
        yield group


@pytest.fixture
def delegated_agent(delegated_group, cluster):
    """agent-1, alone in delegated_group."""
    cluster.stop_node("agent-1")
    command = [*make_group_command_prefix(delegated_group), BATON, "serve", "agent", "--config=nodes/agent-1.toml"]
    with subprocess.Popen(command, cwd=cluster.directory) as process:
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
        assert connection.execute("SHOW max_connections").fetchone() == ("32",)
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


def test_only_a_cpu_bound_statement_gets_a_long_time_slice(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE TEMPORARY TABLE pin_session ()")
        postmaster = psutil.Process(cluster.get_tenant()["primary"]["pid"])

        def get_longest_slice_ms():
            paths = (f"/proc/{child.pid}/sched" for child in postmaster.children())
            lines = run_program("grep", "-hs", "se.slice", *paths, check=False).stdout.splitlines()
            return max(int(line.split()[-1]) for line in lines) / 1e6

        connection.execute("SELECT count(*) FROM (SELECT generate_series(1, 10000000))")
        assert get_longest_slice_ms() == 10
        for _ in range(2000):
            connection.execute("SELECT count(*) FROM (SELECT generate_series(1, 5000))")
        assert get_longest_slice_ms() < 10
