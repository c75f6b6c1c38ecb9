"""The open bugs of sessions."""

import contextlib

import psutil
import psycopg
import pytest
from psycopg.conninfo import conninfo_to_dict

from support.computes import crash_primary, wait_for_event
from support.known_issues import expect_bug, mark_open_bug
from support.libpq_requests import read_result, send_query
from support.links import get_proxy_parameters
from support.processes import freeze_tree, resume_processes
from support.protocol_client import ProtocolClient
from support.storage import get_value
from support.waiting import wait_until

SETTINGS = {"shared_buffers": "16MB"}


@mark_open_bug()
def test_session_limit_holds_after_a_swap(new_cluster):
    cluster, session_limit = new_cluster, 10
    cluster.start("--proxies", 2)
    cluster.create_tenant("crowded", settings=SETTINGS | {"baton.max_sessions": session_limit})
    url = cluster.get_url("crowded")
    hosts, ports = (conninfo_to_dict(url)[key].split(",") for key in ("host", "port"))
    late_index = ports.index(str(cluster.base_port))
    sessions = []
    with contextlib.ExitStack() as stack:

        def open_sessions(index):
            for _ in range(session_limit - 2):
                connection = psycopg.connect(url, host=hosts[index], port=ports[index], autocommit=True)
                sessions.append(stack.enter_context(connection))

        open_sessions(late_index)
        frozen_processes = freeze_tree(cluster.get_node("proxy-1")["pid"])
        try:
            crash_primary(cluster, "crowded")
            open_sessions(1 - late_index)
        finally:
            resume_processes(frozen_processes)
        session_count = sum(get_value(session, "SELECT 1") for session in sessions)
        with expect_bug():
            assert session_count <= session_limit


@mark_open_bug()
def test_every_session_keeps_its_empty_temporary_schema(shared_cluster):
    shared_cluster.create_tenant("small", settings=SETTINGS | {"max_connections": 20})
    with contextlib.ExitStack() as stack:
        sessions = [stack.enter_context(shared_cluster.connect("small")) for _ in range(6)]
        for session in sessions:
            session.execute("CREATE TEMP TABLE scratch () ON COMMIT DROP; SELECT pg_my_temp_schema()")
        schema_oids = set()
        for _ in range(6):
            schema_oids.add(get_value(sessions[-1], "SELECT pg_my_temp_schema()"))
            stack.enter_context(shared_cluster.connect("small")).execute("BEGIN; SELECT 1")  # Takes an idle backend.
        with expect_bug():
            assert len(schema_oids) == 1


def send_notifications(connection, count):
    """Each notification has 7 kB."""
    connection.execute(f"SELECT count(pg_notify('parcel', n || repeat('x', 7000))) FROM generate_series(1, {count}) n")


@mark_open_bug(is_timing_dependent=True)
@pytest.mark.parametrize(
    "is_proxy_frozen, notification_count", [(True, 200), (False, 4000)], ids=["frozen_proxy", "large_backlog"]
)
def test_listeners_with_undelivered_notifications_survive_a_swap(new_cluster, is_proxy_frozen, notification_count):
    cluster = new_cluster
    cluster.start("--proxies", 2)
    with contextlib.ExitStack() as stack:
        sender, *listeners = (
            stack.enter_context(contextlib.closing(cluster.connect(**get_proxy_parameters(cluster, "main", index))))
            for index in [1] + [0] * 16
        )
        for listener in listeners:
            listener.execute("LISTEN parcel")
        frozen_processes = freeze_tree(cluster.get_node("proxy-1")["pid"]) if is_proxy_frozen else []
        try:
            send_notifications(sender, notification_count)
            cluster.swap()
        finally:
            resume_processes(frozen_processes)
        with expect_bug():
            for listener in listeners:
                listener.execute("SELECT")


@mark_open_bug()
def test_wait_for_lsn_in_a_function_does_not_delay_replay(shared_cluster):
    cluster, settings = shared_cluster, {"hot_standby_feedback": "off", "max_standby_streaming_delay": "-1"}
    cluster.create_tenant("shop", "--replicas=1", settings=SETTINGS | settings)
    with contextlib.ExitStack() as stack:
        writer = stack.enter_context(cluster.connect("shop", admin=True))
        writer.execute("CREATE TABLE item AS SELECT 0 AS value; CREATE TABLE probe AS TABLE item; DELETE FROM probe")
        # A new primary keeps dead rows while it awaits its replicas' first reports.
        wait_until(
            lambda: writer.execute("VACUUM probe") and get_value(writer, "SELECT pg_relation_size('probe') = 0"),
            "the removal of a dead row",
        )
        observer, reader = (
            stack.enter_context(contextlib.closing(cluster.connect("shop", admin=True, replica=True))) for _ in range(2)
        )
        reader.execute("SET baton.wait_timeout_ms = 8000")
        observer.execute("SELECT pg_wal_replay_pause()")
        wait_until(lambda: get_value(observer, "SELECT pg_get_wal_replay_pause_state()") == "paused", "the pause")
        for statement in ("UPDATE item SET value = 1", "VACUUM (TRUNCATE false) item", "UPDATE item SET value = 2"):
            writer.execute(statement)
        lsn = get_value(writer, "SELECT baton.get_session_lsn()")
        send_query(reader, f"DO $$ BEGIN PERFORM baton.wait_for_lsn('{lsn}'); END $$")
        wait_for_event(observer, reader, "RecoveryWalStream")
        observer.execute("SELECT pg_wal_replay_resume()")
        with expect_bug():
            assert not read_result(reader).error_message


@mark_open_bug()
def test_many_medium_sessions_stay_within_the_proxys_memory_limit_per_tenant(cluster):
    proxy = psutil.Process(cluster.get_node("proxy-1")["pid"])
    initial_bytes = proxy.memory_info().rss
    with contextlib.ExitStack() as stack:
        for _ in range(160):
            session = stack.enter_context(contextlib.closing(ProtocolClient(cluster.get_url())))
            session.query(f"SELECT length(set_config('app.context', repeat('x', {5 << 20}), false))")
        growth_bytes = proxy.memory_info().rss - initial_bytes
    with expect_bug():
        assert growth_bytes < (512 + 160) << 20
