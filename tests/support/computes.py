"""Connects to a compute without a proxy, so that a test sees the compute's own behavior."""

import contextlib
import re
import resource
import signal
from pathlib import Path

import psutil
import psycopg

from support.processes import find_processes, resume_processes, send_signal
from support.storage import get_value
from support.waiting import wait_until


def read_proxy_token(compute):
    # Field 5 of the ComputeSpec message, a string of 64 bytes.
    return re.search(rb"\x2a\x40([0-9a-f]{64})", (Path(compute["data_dir"]) / "baton.spec").read_bytes())[1].decode()


def connect_to_compute(cluster, compute, name="main", token=None):
    """Returns a superuser connection to an entry of `baton status`. The default token is the valid one."""
    data_directory = Path(compute["data_dir"])
    if token is None:
        token = read_proxy_token(compute)
    port = (data_directory / "postmaster.pid").read_text().splitlines()[3]
    return psycopg.connect(
        cluster.get_url(name, admin=True),
        host=cluster.host,
        port=port,
        sslmode="require",
        options=f"-c baton.proxy_token={token}" if token else "",
        autocommit=True,
    )


def wait_for_event(observer, connection, event):
    """Waits until the backend of `connection` reports the wait event."""
    statement = "SELECT (SELECT wait_event = %s FROM pg_stat_activity WHERE pid = %s)"
    pid = connection.info.backend_pid
    wait_until(lambda: get_value(observer, statement, (event, pid)), f"wait_event={event} of process {pid}")


def pin_backend(cluster, connection, name="main"):
    """Keeps `connection` on one backend and returns that backend's id in the operating system."""
    connection.execute("SELECT pg_advisory_lock_shared(0)")
    with connection.transaction():
        (backend,) = find_processes(cluster.get_tenant(name)["primary"]["pid"], "idle in transaction")
    return backend.pid


def crash_primary(cluster, name="main"):
    """Kills the primary and waits for its successor."""
    cluster.wait_for_primary(name, above_term=cluster.kill_primary(name))


@contextlib.contextmanager
def stall_log(cluster):
    """Stops all flushes while term checks pass and no swap can start. Yields the postmaster's process id."""
    postmaster_pid = cluster.wait_for_primary()["primary"]["pid"]
    processes = [psutil.Process(node["pid"]) for node in cluster.list_nodes("agent")]
    processes += find_processes(postmaster_pid, "baton proposer")
    send_signal(processes, signal.SIGSTOP)
    try:
        yield postmaster_pid
    finally:
        resume_processes(processes[::-1])


def limit_compute_stacks(cluster):
    """Makes every later postmaster refuse a max_stack_depth of 4MB or more."""
    for agent in cluster.list_nodes("agent"):
        resource.prlimit(agent["pid"], resource.RLIMIT_STACK, (4 << 20, 4 << 20))
