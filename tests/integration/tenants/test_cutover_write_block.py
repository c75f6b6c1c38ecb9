"""No writer of the database that a cutover closes survives unnoticed, in either direction."""

import concurrent.futures
import signal

import psycopg
import pytest
from psycopg.conninfo import conninfo_to_dict, make_conninfo

from support.computes import crash_primary
from support.extensions import build_extensions
from support.imports import start_source
from support.pgbench_tables import execute_on
from support.processes import freeze_tree, list_process_tree, resume_processes, send_signal
from support.waiting import wait_until

# A refresh of the view waits while another session has the advisory lock 1.
SCHEMA = """
    CREATE TABLE parcel (id serial PRIMARY KEY);
    CREATE MATERIALIZED VIEW report AS SELECT 1 AS id FROM pg_advisory_xact_lock_shared(1)"""
INSERT_PARCEL = "INSERT INTO parcel DEFAULT VALUES"
READ_CONNECTION_LIMIT = "SELECT datconnlimit FROM pg_database WHERE datname = 'depot'"


def prepare_direction(depot, is_back):
    """Returns the cutover's options, and the superusers' URLs of the database that it closes and of the other."""
    execute_on(depot.url, SCHEMA)
    depot.run("import", "--follow")
    if not is_back:
        return [], depot.superuser_url, depot.get_tenant_url()
    depot.cut_over_and_reopen_source()
    return ["--back"], depot.get_tenant_url(), depot.superuser_url


def wait_for_refresh(url):
    query = "SELECT 1 FROM pg_locks WHERE locktype = 'advisory' AND NOT granted"
    wait_until(lambda: execute_on(url, query), "the refresh of the view")


@pytest.mark.parametrize("is_back", [False, True])
def test_cutover_ends_a_running_job(shared_cluster, is_back):
    build_extensions()
    cron_settings = {"cron.database_name": "depot", "cron.use_background_workers": "on", "cron.log_run": "off"}
    with start_source(shared_cluster, shared_preload_libraries="pg_cron", **cron_settings) as depot:
        execute_on(depot.url, "CREATE EXTENSION pg_cron")
        options, closed_url, _ = prepare_direction(depot, is_back)
        if is_back:
            shared_cluster.run("tenant", "set", "depot", "cron.log_run=off", "--reset=cron.launch_active_jobs")
        execute_on(closed_url, f"SELECT cron.schedule('1 seconds', '{INSERT_PARCEL}; SELECT pg_sleep(600)')")
        query = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
        wait_until(lambda: execute_on(closed_url, query), "the job")
        execute_on(closed_url, "SELECT cron.alter_job(jobid, command := 'SELECT') FROM cron.job")

        assert "has all data" in depot.run("cutover", *options)
        assert execute_on(closed_url, query) == []


@pytest.mark.parametrize("is_superuser", [False, True])
def test_cutover_ends_a_session_that_is_starting(shared_cluster, is_superuser):
    with start_source(shared_cluster, is_superuser) as depot, concurrent.futures.ThreadPoolExecutor() as executor:
        prepare_direction(depot, is_back=False)
        query = """SELECT pid FROM pg_locks JOIN pg_database d ON (classid, objid) = (d.tableoid, d.oid)
                   WHERE datname = 'depot' AND mode = 'RowExclusiveLock'"""
        server_url = make_conninfo(depot.superuser_url, dbname="postgres")
        starting = executor.submit(
            psycopg.connect, depot.url, autocommit=True, connect_timeout=300, options="--post_auth_delay=300"
        )
        [(pid,)] = wait_until(lambda: execute_on(server_url, query), "the start of the session")
        # SIGHUP ends the delay.
        backend = list_process_tree(pid)
        try:
            assert f"still connecting to the closed database: {pid}" in depot.get_refusal("cutover", "--timeout=8s")
            with depot.start("cutover") as cutover:
                wait_until(lambda: execute_on(server_url, READ_CONNECTION_LIMIT) == [(0,)], "the write block")
                send_signal(backend, signal.SIGHUP)
                assert "has all data" in cutover.communicate(timeout=60)[1]
        finally:
            send_signal(backend, signal.SIGHUP)

        with pytest.raises(psycopg.OperationalError), starting.result() as connection:
            connection.execute(INSERT_PARCEL)


def test_cutover_names_a_transaction_that_it_cannot_end(shared_cluster):
    with start_source(shared_cluster, is_superuser=False) as depot:
        prepare_direction(depot, is_back=False)
        with psycopg.connect(depot.superuser_url) as connection:
            connection.execute(INSERT_PARCEL)
            assert f"process {connection.info.backend_pid} of role provider" in depot.get_refusal("cutover")

        depot.run("cutover")
        assert execute_on(depot.get_tenant_url(), "TABLE parcel") == [(1,)]


@pytest.mark.parametrize("is_back", [False, True])
@pytest.mark.parametrize("is_superuser", [False, True])
@pytest.mark.parametrize("is_committed", [False, True])
def test_cutover_fails_if_a_superuser_writes_during_the_block(shared_cluster, is_back, is_superuser, is_committed):
    with start_source(shared_cluster, is_superuser) as depot:
        options, closed_url, other_url = prepare_direction(depot, is_back)
        with psycopg.connect(other_url, autocommit=True) as lock_holder:
            lock_holder.execute("SELECT pg_advisory_lock(1)")
            with depot.start("cutover", *options) as cutover:
                wait_for_refresh(other_url)
                with psycopg.connect(closed_url, autocommit=True) as writer:
                    # The change leaves equal checksums, whenever it is applied.
                    writer.execute(f"BEGIN READ WRITE; {INSERT_PARCEL}; DELETE FROM parcel")
                    if is_committed:
                        writer.execute("COMMIT")
                    lock_holder.execute("SELECT pg_advisory_unlock(1)")
                    message = cutover.communicate(timeout=60)[1]

        assert ("still commits changes" if is_committed else "end these open transactions") in message
        assert cutover.returncode == 1 and execute_on(closed_url, READ_CONNECTION_LIMIT) == [(-1,)]
        assert "has all data" in depot.run("cutover", *options)


def test_owner_reopens_the_source_after_losing_its_sessions(shared_cluster):
    with start_source(shared_cluster, is_superuser=False) as depot:
        _, closed_url, tenant_url = prepare_direction(depot, is_back=False)
        with psycopg.connect(tenant_url, autocommit=True) as lock_holder:
            lock_holder.execute("SELECT pg_advisory_lock(1)")
            with depot.start("cutover") as cutover:
                wait_for_refresh(tenant_url)
                execute_on(
                    closed_url,
                    """SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity
                       WHERE usename = 'postgres' AND backend_type = 'client backend'""",
                )
                lock_holder.execute("SELECT pg_advisory_unlock(1)")
                assert "has its own settings again" in cutover.communicate(timeout=60)[1]

        execute_on(depot.url, INSERT_PARCEL)


def test_sessions_of_a_frozen_proxy_do_not_return_to_the_closed_tenant(new_cluster):
    cluster = new_cluster
    cluster.start("--proxies", 2)
    with start_source(cluster) as depot:
        execute_on(depot.url, SCHEMA)
        depot.run("import", "--follow")
        parameters = conninfo_to_dict(depot.get_tenant_url())
        hosts = dict(zip(map(int, parameters["port"].split(",")), parameters["host"].split(",")))
        host = hosts.pop(cluster.base_port)
        [(other_port, other_host)] = hosts.items()
        depot.cut_over_and_reopen_source(f"--reverse-options=host={other_host} port={other_port}")
        connections = [
            psycopg.connect(cluster.get_url("depot", admin=admin), host=host, port=cluster.base_port, autocommit=True)
            for admin in (False, True)
        ]
        frozen_processes = freeze_tree(cluster.get_node("proxy-1")["pid"])
        try:
            crash_primary(cluster, "depot")
            assert "has all data" in depot.run("cutover", "--back")
        finally:
            resume_processes(frozen_processes)

        for connection in connections:
            with pytest.raises(psycopg.OperationalError), connection:
                connection.execute(INSERT_PARCEL)


def test_connection_limit_alone_ends_no_session_at_a_swap(shared_cluster):
    shared_cluster.create_tenant("limited", settings={"shared_buffers": "32MB"})
    with shared_cluster.connect("limited") as connection:
        connection.execute("ALTER DATABASE limited CONNECTION LIMIT 0")
        shared_cluster.swap("limited")

        assert connection.execute("SELECT 1").fetchall() == [(1,)]


@pytest.mark.parametrize("is_back", [False, True])
def test_closed_database_refuses_the_writes_of_a_superuser_until_it_is_reopened(shared_cluster, is_back):
    with start_source(shared_cluster, is_version_15=True) as depot:
        execute_on(depot.url, "CREATE TABLE scan (id int PRIMARY KEY) PARTITION BY LIST (id)")
        execute_on(depot.url, "CREATE TABLE old_scan PARTITION OF scan DEFAULT")
        options, closed_url, other_url = prepare_direction(depot, is_back)
        lines = depot.run("cutover", *options or ["--reverse"]).splitlines()

        for statement in (
            INSERT_PARCEL,
            "UPDATE old_scan SET id = 2",
            "DELETE FROM scan",
            "TRUNCATE scan",
            "MERGE INTO parcel USING (SELECT) AS one_row ON false WHEN NOT MATCHED THEN INSERT DEFAULT VALUES",
            "CREATE TABLE invoice AS SELECT 1",
            "ALTER TABLE parcel ADD weight int",
        ):
            with pytest.raises(psycopg.errors.ReadOnlySqlTransaction, match="a cutover has closed the database"):
                execute_on(closed_url, f"BEGIN READ WRITE; {statement}; COMMIT")
        execute_on(other_url, "TRUNCATE parcel; INSERT INTO scan VALUES (1)")
        if is_back:
            assert (
                execute_on(other_url, "SELECT tgname FROM pg_trigger UNION SELECT evtname FROM pg_event_trigger") == []
            )
        else:
            wait_until(lambda: execute_on(closed_url, "TABLE scan") == [(1,)], "the reverse subscription")
        execute_on(closed_url, next(line for line in lines if "READ WRITE" in line))
        execute_on(closed_url, f"{INSERT_PARCEL}; CREATE TABLE invoice ()")


def test_superuser_can_drop_only_the_schema_of_the_guards_in_a_closed_source(shared_cluster):
    with start_source(shared_cluster) as depot:
        prepare_direction(depot, is_back=False)
        depot.run("cutover")

        with pytest.raises(psycopg.errors.ReadOnlySqlTransaction, match="a cutover has closed the database"):
            execute_on(depot.url, "BEGIN READ WRITE; DROP SCHEMA public CASCADE; COMMIT")
        execute_on(depot.url, "BEGIN READ WRITE; DROP SCHEMA baton_write_block CASCADE; COMMIT")
        assert execute_on(depot.url, "SELECT tgname FROM pg_trigger UNION SELECT evtname FROM pg_event_trigger") == []


def test_failed_cutover_keeps_the_guards_of_another_tenants_cutover(cluster):
    with start_source(cluster) as depot:
        prepare_direction(depot, is_back=False)
        cluster.run("tenant", "import", "trial", "--follow", "--from", depot.url, "--set=shared_buffers=32MB")
        execute_on(cluster.get_url("trial"), INSERT_PARCEL)
        depot.run("cutover")

        result = cluster.run("tenant", "cutover", "trial", "--from", depot.url, check=False)

        assert result.returncode == 1 and "the source has its own settings again" in result.stderr
        with pytest.raises(psycopg.errors.ReadOnlySqlTransaction, match="a cutover has closed the database"):
            execute_on(depot.url, f"BEGIN READ WRITE; {INSERT_PARCEL}; COMMIT")


def test_closed_source_refuses_writes_to_the_table_of_an_extension(shared_cluster):
    build_extensions()
    with start_source(shared_cluster, shared_preload_libraries="pg_cron", **{"cron.database_name": "depot"}) as depot:
        execute_on(depot.url, "CREATE EXTENSION pg_cron")
        prepare_direction(depot, is_back=False)
        depot.run("cutover")

        with pytest.raises(psycopg.errors.ReadOnlySqlTransaction, match="a cutover has closed the database"):
            execute_on(depot.url, "BEGIN READ WRITE; SELECT cron.schedule('@daily', 'SELECT'); COMMIT")
        execute_on(depot.url, "BEGIN READ WRITE; DELETE FROM cron.job_run_details; COMMIT")


def test_source_that_its_owner_has_closed_refuses_the_writes_of_a_superuser(shared_cluster):
    with start_source(shared_cluster, is_superuser=False) as depot:
        prepare_direction(depot, is_back=False)
        lines = depot.run("cutover").splitlines()

        with pytest.raises(psycopg.errors.ReadOnlySqlTransaction, match="a cutover has closed the database"):
            execute_on(depot.superuser_url, f"BEGIN READ WRITE; {INSERT_PARCEL}; COMMIT")
        execute_on(depot.superuser_url, next(line for line in lines if "READ WRITE" in line))
        execute_on(depot.url, INSERT_PARCEL)


@pytest.mark.parametrize("is_superuser", [False, True])
def test_import_of_a_reopened_source_omits_its_write_guards(shared_cluster, is_superuser):
    with start_source(shared_cluster, is_superuser) as depot:
        prepare_direction(depot, is_back=False)
        lines = depot.run("cutover").splitlines()
        execute_on(depot.superuser_url, next(line for line in lines if "READ WRITE" in line))
        shared_cluster.run("tenant", "delete", "depot", "--purge")
        depot.run("import", "--follow", "--map-role=postgres=app")

        query = "SELECT tgname FROM pg_trigger UNION SELECT nspname FROM pg_namespace WHERE nspname ~ '^baton_'"
        assert execute_on(depot.get_tenant_url(), query) == []
        assert "has all data" in depot.run("cutover")
        with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
            execute_on(depot.superuser_url, f"BEGIN READ WRITE; {INSERT_PARCEL}; COMMIT")


def test_repeated_cutover_refuses_a_reverse_stream_that_the_first_has_omitted(shared_cluster):
    with start_source(shared_cluster) as depot:
        prepare_direction(depot, is_back=False)
        depot.run("cutover")

        for options in ([], ["--check"]):
            assert "already cut over" in depot.get_refusal("cutover", "--reverse", *options)
        assert "has all data" in depot.run("cutover")


@pytest.mark.parametrize("is_closed", [True, False])
def test_import_keeps_a_read_only_default_unless_a_cutover_has_set_it(shared_cluster, is_closed):
    with start_source(shared_cluster) as depot:
        execute_on(depot.url, "ALTER DATABASE depot SET work_mem = '9MB'")
        if is_closed:
            prepare_direction(depot, is_back=False)
            depot.run("cutover")
            shared_cluster.run("tenant", "delete", "depot", "--purge")
        else:
            execute_on(depot.url, "ALTER DATABASE depot SET default_transaction_read_only = on")

        depot.run("import", "--follow")
        depot.run("cutover")

        expected_settings = ["work_mem=9MB"] + ([] if is_closed else ["default_transaction_read_only=on"])
        query = "SELECT setconfig FROM pg_db_role_setting WHERE setrole = 0"
        assert execute_on(depot.get_tenant_url(), query) == [(expected_settings,)]


def test_repeated_cutover_does_not_name_a_tenant_that_has_gone_back(shared_cluster):
    with start_source(shared_cluster) as depot:
        prepare_direction(depot, is_back=False)
        depot.run("cutover", "--reverse")
        depot.run("cutover", "--back")

        for options in ([], ["--reverse"]):
            assert "is closed" in depot.get_refusal("cutover", *options)


def test_repeated_cutover_does_not_name_a_tenant_that_a_killed_return_has_closed(shared_cluster):
    with start_source(shared_cluster) as depot:
        prepare_direction(depot, is_back=False)
        depot.run("cutover", "--reverse")
        with psycopg.connect(depot.superuser_url, autocommit=True) as blocker:
            blocker.execute("SELECT pg_advisory_lock(1)")
            with depot.start("cutover", "--back"):
                wait_for_refresh(depot.superuser_url)

        assert "is closed" in depot.get_refusal("cutover")


def test_repeated_cutover_accepts_a_tenant_that_its_operator_has_closed(shared_cluster):
    with start_source(shared_cluster) as depot:
        prepare_direction(depot, is_back=False)
        depot.run("cutover")
        execute_on(depot.get_tenant_url(), "ALTER DATABASE depot CONNECTION LIMIT 0")

        assert "has all data" in depot.run("cutover")
