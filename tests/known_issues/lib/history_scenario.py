"""Functions for the Python part of a check; see history_scenario.sh."""

import os
import signal
import sys
import threading
import time

from history_client import Connection, SqlError
from history_cluster import Cluster, wait_until  # noqa: F401

DEFECT_EXIT_STATUS = 10
IS_CONTROL = bool(os.environ.get("CONTROL"))


def create_cluster(node_counts=None, node_options=None):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    return Cluster(os.environ["BATON_DIR"], node_counts, node_options)


def create_tenant(cluster, name, *arguments, replica_count=0):
    """Returns the tenant's status once its replicas run."""
    cluster.run_command(
        "tenant", "create", name, f"--replicas={replica_count}", "--set", "shared_buffers=16MB", *arguments
    )
    wait_until(lambda: len(cluster.get_tenant(name).get("replicas") or []) >= replica_count, 60, "the replicas run")
    return cluster.get_tenant(name)


def execute_once(connection_string, statement, timeout_seconds=60):
    connection = Connection(connection_string, timeout_seconds)
    try:
        return connection.execute(statement)
    finally:
        connection.close()


def exit_with_result(is_defect, message):
    print(message)
    sys.exit(DEFECT_EXIT_STATUS if is_defect else 0)


class Probe(threading.Thread):
    """Repeats one statement in the background, and reconnects after a disconnect."""

    def __init__(self, connection_string, statement, interval_seconds=0.02, reconnects_each_time=False):
        super().__init__(daemon=True)
        self.connection_string, self.statement = connection_string, statement
        self.interval_seconds, self.reconnects_each_time = interval_seconds, reconnects_each_time
        self.successes, self.errors = [], []  # (start time, end time, rows or SqlError)
        self.stop_event = threading.Event()
        self.start()

    def run(self):
        connection = None
        while not self.stop_event.wait(self.interval_seconds):
            start_time = time.monotonic()
            try:
                if not (connection and connection.is_open()):
                    connection = Connection(self.connection_string)
                rows = connection.execute(self.statement)
                self.successes.append((start_time, time.monotonic(), rows))
            except SqlError as error:
                self.errors.append((start_time, time.monotonic(), error))
            if connection and self.reconnects_each_time:
                connection.close()

    def wait_for_success(self, start_time, timeout_seconds):
        """Returns the seconds from start_time to the end of the first success that began after it, or None."""
        while True:
            if end_times := [end_time for begin_time, end_time, _ in self.successes if begin_time > start_time]:
                return end_times[0] - start_time
            if time.monotonic() > start_time + timeout_seconds:
                return None
            time.sleep(0.05)

    def get_longest_gap(self, start_time):
        """Returns the longest time without a success from start_time until now."""
        times = [
            start_time,
            *(end_time for _, end_time, _ in self.successes if end_time > start_time),
            time.monotonic(),
        ]
        return max(second - first for first, second in zip(times, times[1:]))

    def get_last_error(self):
        return self.errors[-1][2] if self.errors else None
