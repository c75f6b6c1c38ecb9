"""Extends known_cluster with power losses, disk copies and bounded probes of a tenant."""

import contextlib
import hashlib
import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import psutil
import psycopg

import known_cluster
from known_cluster import execute_statement, exit_with_result, wait_until  # noqa: F401

IS_CONTROL = os.environ.get("CONTROL") == "1"


class Cluster(known_cluster.Cluster):
    def __init__(self, node_settings=None, **node_counts):
        super().__init__(node_settings, **{"proxy": 1, "agent": 2, **node_counts})
        self.connection_strings = {}

    def __exit__(self, *_):
        for node_id in list(self.processes):
            self.kill_node(node_id)
        for node_id in self.list_nodes("keeper"):
            self.get_marker_path(node_id).unlink(missing_ok=True)

    def kill_node(self, node_id, removes_data=False):
        """Also waits until the descendants have released their ports."""
        descendants = []
        with contextlib.suppress(psutil.NoSuchProcess):
            descendants = psutil.Process(self.processes[node_id].pid).children(recursive=True)
        super().kill_node(node_id)
        psutil.wait_procs(descendants, timeout=3)
        if removes_data:
            shutil.rmtree(self.get_data_directory(node_id))

    def get_data_directory(self, node_id):
        return self.directory / "data" / node_id

    def get_marker_path(self, keeper_id):
        """Returns the keeper's shared memory object, whose name is derived from its data directory."""
        digest = hashlib.sha256(f"{self.get_data_directory(keeper_id).resolve()}/".encode()).hexdigest()
        return Path("/dev/shm") / f"baton-keeper-{digest[:32]}"

    def power_off(self, *node_ids):
        """Kills the nodes, and removes what a reboot removes from a keeper's machine: its shared memory object."""
        self.send_signal(signal.SIGSTOP, *node_ids)
        for node_id in node_ids:
            self.kill_node(node_id)
            if node_id.startswith("keeper"):
                self.get_marker_path(node_id).unlink()

    def stop_node(self, node_id):
        self.processes[node_id].terminate()
        self.processes.pop(node_id).wait(60)

    def set_node_option(self, node_id, key, value):
        """Takes effect at the node's next start."""
        path = self.directory / "nodes" / f"{node_id}.toml"
        lines = [line for line in path.read_text().splitlines() if not line.startswith(f"{key} = ")]
        path.write_text("\n".join([*lines, f"{key} = {json.dumps(value)}", ""]))

    def move_node(self, node_id):
        """Restarts the node at another address."""
        self.stop_node(node_id)
        self.set_node_option(node_id, "listen", f"{self.addresses[node_id]}:{known_cluster.RPC_PORT + 1}")
        self.start_node(node_id)
        self.wait_until_up(node_id)

    def start_nodes(self, *node_ids):
        for node_id in node_ids:
            self.start_node(node_id)

    def send_signal(self, signal_number, *node_ids):
        """Signals the nodes and their descendants."""
        for node_id in node_ids:
            with contextlib.suppress(psutil.NoSuchProcess):
                process = psutil.Process(self.processes[node_id].pid)
                for target in [process, *process.children(recursive=True)]:
                    with contextlib.suppress(psutil.NoSuchProcess):
                        target.send_signal(signal_number)

    def copy_disk(self, node_id):
        """Takes a crash-consistent snapshot of the node's data directory."""
        target = self.directory / "copies" / node_id
        shutil.rmtree(target, ignore_errors=True)
        target.parent.mkdir(exist_ok=True)
        is_running = node_id in self.processes
        if is_running:
            self.send_signal(signal.SIGSTOP, node_id)
        subprocess.run(["cp", "-a", "--sparse=always", self.get_data_directory(node_id), target], check=True)
        if is_running:
            self.send_signal(signal.SIGCONT, node_id)

    def restore_disk(self, node_id):
        shutil.rmtree(self.get_data_directory(node_id), ignore_errors=True)
        (self.directory / "copies" / node_id).rename(self.get_data_directory(node_id))

    def wait_until_up(self, *node_ids, timeout_seconds=60):
        def are_up():
            up_ids = {node["id"] for node in self.get_status()["nodes"] if node["state"] == "up"}
            return up_ids >= set(node_ids)

        wait_until(are_up, timeout_seconds, f"{node_ids} are up")

    def get_cached_connection_string(self, tenant):
        if tenant not in self.connection_strings:
            self.connection_strings[tenant] = self.get_connection_string(tenant)
        return self.connection_strings[tenant]

    def run_sql(self, tenant, statement):
        return execute_statement(self.get_cached_connection_string(tenant), statement)

    def try_sql(self, tenant, statement, timeout_seconds):
        """Repeats the statement until timeout_seconds have passed. Returns (is_success, rows or the last error)."""
        deadline = time.monotonic() + timeout_seconds
        while True:
            try:
                return True, self.run_sql(tenant, statement)
            except psycopg.Error as error:
                if time.monotonic() > deadline:
                    return False, " ".join(str(error).rpartition("failed:")[2].split())[:260]
                time.sleep(0.2)

    def create_item_tenant(self, name, *arguments):
        """Creates a tenant whose table `item` has one row. Returns its entry in `status`."""
        self.create_tenant(name, *arguments)
        self.run_sql(name, "CREATE TABLE item (payload text); INSERT INTO item VALUES ('first')")
        return self.get_tenant(name)

    def crash_primary(self, tenant):
        if primary := self.get_tenant(tenant).get("primary"):
            with contextlib.suppress(psutil.NoSuchProcess):
                psutil.Process(primary["pid"]).kill()

    def describe_waits(self):
        return (
            "; ".join(
                f"{node['id']} awaits {', '.join(wait['awaited_nodes'])}"
                for node in self.get_status()["nodes"]
                for wait in node.get("waits") or []
            )
            or "no node reports a wait"
        )

    def check_write_after_crash(self, tenant, situation, timeout_seconds=25):
        """Kills the primary and ends the check: it is a defect if no write succeeds within timeout_seconds."""
        self.crash_primary(tenant)
        start_time = time.monotonic()
        is_success, error = self.try_sql(tenant, "INSERT INTO item VALUES ('after the crash')", timeout_seconds)
        elapsed_seconds = time.monotonic() - start_time
        if is_success:
            exit_with_result(False, f"{situation}: a write succeeded after {elapsed_seconds:.1f} s")
        exit_with_result(
            True,
            f"{situation}: no write within {elapsed_seconds:.0f} s, expected 10 s ({self.describe_waits()}): {error}",
        )

    def check_acknowledged_row(self, tenant, situation, timeout_seconds=12):
        """Ends the check: the tenant must either refuse reads or have the row 'acknowledged'."""
        is_success, result = self.try_sql(
            tenant, "SELECT count(*) FROM item WHERE payload = 'acknowledged'", timeout_seconds
        )
        if not is_success:
            exit_with_result(False, f"{situation}: the tenant refuses reads ({self.describe_waits()})")
        if result == [(1,)]:
            exit_with_result(False, f"{situation}: the tenant has the acknowledged row")
        is_writable, _ = self.try_sql(tenant, "INSERT INTO item VALUES ('second history')", 1)
        exit_with_result(
            True,
            f"{situation}: the tenant serves reads{' and writes' if is_writable else ''} "
            "without an acknowledged commit",
        )

    def suspend_tenant(self, tenant):
        """Suspends the tenant and uploads its WAL, so that no store gets later WAL before the next connection."""
        self.run_command("tenant", "set", tenant, "--suspend-after", "1s")
        wait_until(lambda: self.get_tenant(tenant)["primary"] is None, 40, f"{tenant} is suspended")
        self.run_command("tenant", "flush", tenant)

    def wait_for_log_line(self, node_id, text, timeout_seconds=30):
        path = self.directory / "logs" / f"{node_id}.log"
        wait_until(lambda: text in path.read_text(), timeout_seconds, f"{node_id} logs {text!r}")
