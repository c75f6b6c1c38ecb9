"""Sends requests through libpq without waiting, and reads the SQLSTATE of the first error.

psycopg's own execute() reports only the disconnect that follows a fatal error, without its SQLSTATE.
"""

import select
import time

from psycopg.pq import DiagnosticField, ExecStatus

from support.waiting import wait_until


def send_query(connection, statement):
    connection.pgconn.send_query(statement.encode())
    flush_requests(connection)


def flush_requests(connection):
    while connection.pgconn.flush():
        select.select([], [connection.pgconn.socket], [], 1)


def has_result(connection, timeout):
    """Returns whether a result arrives within timeout seconds."""
    pgconn, deadline = connection.pgconn, time.monotonic() + timeout
    while pgconn.is_busy():
        if not select.select([pgconn.socket], [], [], max(deadline - time.monotonic(), 0))[0]:
            return False
        pgconn.consume_input()
    return True


def read_result(connection, timeout=60):
    assert has_result(connection, timeout), f"no result within {timeout} s"
    return connection.pgconn.get_result()


def read_error(connection, timeout=60):
    """Returns the SQLSTATE and message of the next result, which must be an error."""
    result = read_result(connection, timeout)
    assert result.status == ExecStatus.FATAL_ERROR, f"expected an error, got {ExecStatus(result.status).name}"
    fields = (DiagnosticField.SQLSTATE, DiagnosticField.MESSAGE_PRIMARY)
    return tuple((result.error_field(field) or b"").decode() for field in fields)


def read_idle_error(connection):
    """Returns the error that the next request of an idle connection gets once the proxy has ended it."""
    wait_until(lambda: select.select([connection.pgconn.socket], [], [], 0)[0], "the proxy to end the connection")
    send_query(connection, "SELECT 1")
    return read_error(connection)


def start_sleeping_query(cluster, connection, **options):
    """Sends a query that runs for ten minutes, and waits until the backend executes it."""
    send_query(connection, "SELECT pg_sleep(600)")
    statement = "SELECT 1 FROM pg_stat_activity WHERE pid = %s AND wait_event = 'PgSleep'"
    wait_until(lambda: cluster.query(statement, (connection.info.backend_pid,), **options), "the query to start")
