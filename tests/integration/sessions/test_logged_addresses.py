"""The server log names the client of the session, whichever pooled backend serves it."""

import contextlib
import re

from support.storage import get_value
from support.waiting import wait_until


def test_login_and_statements_are_logged_with_their_sessions_address(cluster):
    cluster.create_tenant("shop", settings={"log_connections": "on", "log_line_prefix": "client=%r "})
    with contextlib.ExitStack() as stack:
        sessions = [stack.enter_context(cluster.connect("shop")) for _ in range(4)]
        addresses = [
            get_value(session, "SELECT format('%s(%s)', host(inet_client_addr()), inet_client_port())")
            for session in sessions
        ]
        for index, session in enumerate(sessions):
            session.execute(f"DO $$ BEGIN RAISE LOG 'session {index}'; END $$")
    wait_until(lambda: "LOG:  session 3" in cluster.read_tenant_log("shop"), "the last session's line")

    log = cluster.read_tenant_log("shop")
    assert re.findall(r"client=(\S*) *LOG:  session \d", log) == addresses
    assert set(addresses) <= set(re.findall(r"client=(\S*) *LOG:  connection authorized: user=app database=shop", log))
