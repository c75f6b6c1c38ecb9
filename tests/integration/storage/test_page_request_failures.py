"""A statement whose Nth page request gets no answer leaves no change and no lock, or else it completes.

BATON_PAGE_REQUEST_STEP sets the distance between the values of N. With 1, each request fails once.
"""

import contextlib
import itertools
import os

from psycopg.pq import DiagnosticField

from support.addresses import reserve_loopback_host
from support.libpq_requests import has_result, read_result, send_query
from support.page_request_relay import PageRequestRelay
from support.statement_corpus import COUNT_LOCKS, CREATE_TABLES, EVICT_PAGES, READ_STATE, STATEMENTS
from support.storage import get_value
from support.waiting import wait_until

REQUEST_STEP = int(os.environ.get("BATON_PAGE_REQUEST_STEP", 7))
PAGESERVER_PORT_OFFSET = 50


def execute_with_withheld_requests(relay, connection, statement, answered_count):
    """Returns the result, and whether a request was withheld. The relay releases it if the statement waits on."""
    connection.execute("SET baton.pageserver_timeout = '50ms'")
    relay.withhold_requests(answered_count)
    send_query(connection, statement)
    while not has_result(connection, timeout=0.1) and not relay.is_withholding:
        pass
    has_result(connection, timeout=0.3)
    was_withheld = relay.release_requests()
    result = read_result(connection)
    assert read_result(connection) is None
    # The short timeout still applies to this request.
    wait_until(lambda: not connection.pgconn.exec_(b"RESET baton.pageserver_timeout").error_message, "the reset")
    return result, was_withheld


def check_statement(cluster, relay, connection, observer, statement):
    """Returns the number of failed attempts."""
    connection.execute(CREATE_TABLES)
    initial_state, failure_count = observer.execute(READ_STATE).fetchone(), 0
    for answered_count in itertools.count(0, REQUEST_STEP):
        connection.execute(f"BEGIN; {statement}; SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK")
        observer.execute(EVICT_PAGES, [[]])
        result, was_withheld = execute_with_withheld_requests(relay, connection, statement, answered_count)
        context = (statement, answered_count, result.error_message)
        assert get_value(observer, COUNT_LOCKS, [connection.info.backend_pid]) == 0, context
        is_unchanged = cluster.query(READ_STATE, name="depot", admin=True) == [initial_state]
        assert is_unchanged == bool(result.error_message), context
        if result.error_message:
            assert result.error_field(DiagnosticField.SQLSTATE) == b"58030", context
            failure_count += 1
        else:
            connection.execute(CREATE_TABLES)
        if not was_withheld:
            return failure_count


def test_failure_of_the_nth_page_request_has_no_effect(new_cluster):
    cluster, relay_host = new_cluster, reserve_loopback_host()
    with contextlib.ExitStack() as stack:
        relay = PageRequestRelay(cluster, relay_host, cluster.base_port + PAGESERVER_PORT_OFFSET)
        stack.callback(relay.close)
        cluster.start("--pageservers=1", node_options={"pageserver.advertise_host": relay_host})
        cluster.create_tenant("depot", settings={"baton.file_cache_size": "0", "autovacuum": "off"})
        connection, observer = (stack.enter_context(cluster.connect("depot", admin=True)) for _ in range(2))
        # The lock keeps the backend, whose own requests alone are meant to fail.
        connection.execute("CREATE EXTENSION pg_buffercache; SELECT pg_advisory_lock_shared(0)")

        failure_counts = [check_statement(cluster, relay, connection, observer, statement) for statement in STATEMENTS]

    print(f"failure_counts={failure_counts}")
    assert sum(failure_counts) > 0
