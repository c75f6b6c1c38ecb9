"""A link can lose its last messages, or deliver them after the proxy has replaced it."""

import itertools
import re
import time

import pytest

from faults.configuration import COMPUTE_PORTS
from support.computes import crash_primary, wait_for_event
from support.libpq_requests import read_error, read_idle_error, send_query
from support.links import connect_through, drop_link_replies, list_link_ports, set_packet_rules
from support.namespaces import needs_namespaces, run_in_namespaces
from support.storage import get_value
from support.waiting import wait_until

pytestmark = needs_namespaces

TERMINATE_BACKEND = "SELECT pg_terminate_backend(%s, 60000)"
tenant_numbers = itertools.count()


@pytest.fixture(scope="module")
def cluster():
    with run_in_namespaces() as cluster:
        yield cluster


@pytest.fixture
def tenant_name(cluster):
    set_packet_rules()
    name = f"depot{next(tenant_numbers)}"
    cluster.create_tenant(name)
    return name


@pytest.mark.parametrize("has_crash", [False, True])
def test_terminated_statement_is_not_repeated_after_its_link_is_cut(cluster, tenant_name, has_crash):
    with (
        connect_through(cluster, "proxy-2", tenant_name) as administrator,
        connect_through(cluster, "proxy-1", tenant_name) as victim,
    ):
        administrator.execute("CREATE TABLE item AS SELECT 1 AS id; CREATE TABLE delay AS SELECT 600 AS seconds")
        send_query(victim, "DELETE FROM item USING pg_sleep((SELECT seconds FROM delay))")
        wait_for_event(administrator, victim, "PgSleep")
        administrator.execute("UPDATE delay SET seconds = 0")
        reset_links = drop_link_replies(cluster)
        assert get_value(administrator, TERMINATE_BACKEND, [victim.info.backend_pid])
        if has_crash:
            cluster.kill_primary(tenant_name)
        reset_links()

        assert read_error(victim)[0] == "57P01"
        assert get_value(administrator, "SELECT count(*) FROM item") == 1


def test_terminated_idle_session_does_not_return_after_its_link_is_cut(cluster, tenant_name):
    with (
        connect_through(cluster, "proxy-2", tenant_name) as administrator,
        connect_through(cluster, "proxy-1", tenant_name) as victim,
    ):
        reset_links = drop_link_replies(cluster)
        assert get_value(administrator, TERMINATE_BACKEND, [victim.info.backend_pid])
        reset_links()

        assert read_idle_error(victim)[0] == "57P01"


def test_delayed_open_message_does_not_end_the_session(cluster, tenant_name):
    def list_blocked_ports():
        return list_link_ports(cluster, min_unacknowledged_bytes=2000)

    source = f"ip saddr {cluster.hosts['proxy-1']} tcp dport {COMPUTE_PORTS}"
    with connect_through(cluster, "proxy-1", tenant_name) as connection:
        connection.execute(f"SET depot.label = '{'x' * 2000}'")
        # On the link to the successor, only the OpenSession with that setting is this large.
        set_packet_rules(f"{source} meta length > 1400 drop")
        crash_primary(cluster, tenant_name)
        ports = ",".join(wait_until(list_blocked_ports, "an unacknowledged OpenSession"))
        set_packet_rules(f"{source} tcp sport {{{ports}}} drop")
        link_end = rf"tenant {tenant_name} at .* cannot reach the compute"
        wait_until(lambda: re.search(link_end, cluster.read_log("proxy-1")), "the end of that link")
        connection.execute("SELECT")
        # The end of the link is delayed further, so that the compute has time to open the session.
        set_packet_rules(f"{source} tcp sport {{{ports}}} tcp flags & (fin | rst) != 0 drop")
        wait_until(lambda: not list_blocked_ports(), "the retransmission")
        time.sleep(1)  # The assertion holds with any timing.

        assert get_value(connection, "SELECT pg_backend_pid()") == connection.info.backend_pid
