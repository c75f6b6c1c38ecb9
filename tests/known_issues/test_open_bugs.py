"""The open bugs that have no script."""

import contextlib

from support.known_issues import expect_bug, mark_open_bug
from support.libpq_requests import read_error, send_query
from support.waiting import wait_until


@mark_open_bug(is_timing_dependent=True)
def test_begin_that_waits_for_a_backend_can_be_canceled(cluster):
    cluster.create_tenant("small", settings={"max_connections": 12})
    with contextlib.ExitStack() as stack:
        waiter, *holders = (stack.enter_context(contextlib.closing(cluster.connect("small"))) for _ in range(14))
        for holder in holders:
            send_query(holder, "BEGIN")
        wait_until(lambda: "remaining connection slots" in cluster.read_tenant_log("small"), "the backend limit")
        send_query(waiter, "BEGIN")
        waiter.cancel()
        with expect_bug():
            assert read_error(waiter, timeout=5)[0] == "57014"


@mark_open_bug()
def test_catalog_can_be_rewritten_behind_an_inactive_slot(cluster):
    cluster.create_tenant("depot", settings={"wal_level": "logical", "shared_buffers": "128MB"})
    columns = ", ".join(f"value_{index} int" for index in range(1000))
    with cluster.connect("depot", admin=True) as connection:
        connection.execute("SELECT pg_create_logical_replication_slot('warehouse', 'pgoutput')")
        for index in range(100):
            connection.execute(f"CREATE TABLE item_{index} ({columns})")
        connection.execute("VACUUM FULL pg_attribute")
        # Each rewrite adds 3.6 MB of mappings.
        with expect_bug():
            for _ in range(11):
                connection.execute("VACUUM FULL pg_attribute")
