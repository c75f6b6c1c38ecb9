"""The open bugs of sessions."""

import contextlib

import psycopg
from psycopg.conninfo import conninfo_to_dict

from support.computes import crash_primary
from support.known_issues import expect_bug, mark_open_bug
from support.processes import freeze_tree, resume_processes
from support.storage import get_value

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
