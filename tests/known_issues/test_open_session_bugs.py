"""The open bugs of sessions and logins."""

import contextlib
import time

import psycopg
from psycopg.conninfo import conninfo_to_dict

from support.computes import crash_primary
from support.items import run_sql
from support.known_issues import expect_bug, mark_open_bug
from support.processes import freeze_tree, resume_processes
from support.storage import get_value
from support.waiting import wait_until

SETTINGS = {"shared_buffers": "16MB"}


def can_log_in(cluster, name, **options):
    try:
        cluster.connect(name, **options).close()
    except psycopg.OperationalError as error:
        if "password authentication failed" not in str(error):
            raise
        return False
    return True


@mark_open_bug()
def test_wrong_password_does_not_resume_a_tenant_with_many_roles(shared_cluster):
    shared_cluster.create_tenant("roles", settings=SETTINGS)
    roles = "".join(f"CREATE ROLE courier_{index} LOGIN PASSWORD 'secret';" for index in range(1100))
    run_sql(shared_cluster.get_url("roles", admin=True), f"SET scram_iterations = 1; {roles}")
    shared_cluster.run("tenant", "set", "roles", "--suspend-after=1s")
    wait_until(lambda: shared_cluster.get_tenant("roles")["state"] == "suspended", "the suspension")
    suspended_term = shared_cluster.get_tenant("roles")["term"]
    assert not can_log_in(shared_cluster, "roles", user="courier_7", password="wrong")
    with expect_bug():
        for _ in range(100):  # The reported term may lag behind the election.
            assert shared_cluster.get_tenant("roles")["term"] == suspended_term
            time.sleep(0.1)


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


@mark_open_bug()
def test_prepared_statement_keeps_a_renamed_enum_label_after_a_swap(shared_cluster):
    shared_cluster.create_tenant("labels", settings=SETTINGS)
    with shared_cluster.connect("labels") as session:
        session.execute("CREATE TYPE state AS ENUM ('sent')")
        session.execute("PREPARE read_state AS SELECT state 'sent'")
        session.execute("ALTER TYPE state RENAME VALUE 'sent' TO 'shipped'; EXECUTE read_state")
        shared_cluster.run("tenant", "swap", "labels")
        with expect_bug():
            assert get_value(session, "EXECUTE read_state") == "shipped"
