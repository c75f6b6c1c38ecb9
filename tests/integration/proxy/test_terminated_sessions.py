"""A terminated session stays terminated on later primaries, although its proxy has missed the termination."""

import contextlib

from support.computes import crash_primary
from support.libpq_requests import read_error, send_query
from support.links import connect_through, drop_link_replies
from support.namespaces import needs_namespaces, run_in_namespaces
from support.storage import get_value


@needs_namespaces
def test_terminated_idle_session_does_not_return_after_a_cut_link_and_a_swap():
    with run_in_namespaces() as cluster, contextlib.ExitStack() as stack:
        cluster.create_tenant("main")
        administrator = stack.enter_context(connect_through(cluster, "proxy-2", "main"))
        survivor, *victims = (stack.enter_context(connect_through(cluster, "proxy-1", "main")) for _ in range(4))
        reset_links = drop_link_replies(cluster)
        for victim in victims:
            assert get_value(administrator, "SELECT pg_terminate_backend(%s, 60000)", [victim.info.backend_pid])
        crash_primary(cluster)
        reset_links()

        for victim in victims:
            send_query(victim, "SELECT 1")
            assert read_error(victim)[0] == "57P01"
        assert get_value(survivor, "SELECT pg_backend_pid()") == survivor.info.backend_pid
