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
