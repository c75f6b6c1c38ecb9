"""A failed or interrupted import or cutover restores the source's settings, and removes only what it created."""

import contextlib
import signal
import subprocess

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from support.cluster import BATON
from support.computes import crash_primary
from support.holding_relay import HoldingRelay
from support.pgbench_tables import execute_on
from support.plain_postgres import run_plain_postgres
from support.waiting import wait_until

COPY_PARCEL = 'COPY "public"."parcel"'
LIST_IMPORT_OBJECTS = "SELECT slot_name FROM pg_replication_slots UNION ALL SELECT pubname FROM pg_publication"
READ_SETTINGS = """
    SELECT datname, datconnlimit, (SELECT array_agg(setting ORDER BY setting) FROM unnest(setconfig) AS setting)
    FROM pg_database LEFT JOIN pg_db_role_setting ON setdatabase = oid ORDER BY 1"""


@pytest.fixture
def source_url(shared_cluster):
    with run_plain_postgres("postgres", wal_level="logical", max_prepared_transactions=1) as server_url:
        execute_on(server_url, "CREATE ROLE courier LOGIN IN ROLE pg_monitor, pg_signal_backend")
        execute_on(server_url, "CREATE DATABASE depot OWNER courier CONNECTION LIMIT 50")
        url = make_conninfo(server_url, dbname="depot")
        execute_on(url, "CREATE TABLE parcel (id serial PRIMARY KEY); INSERT INTO parcel DEFAULT VALUES")
        yield url
        shared_cluster.run("tenant", "delete", "depot", "--purge", check=False)


def make_arguments(command, source_url):
    options = ["--follow", "--set=shared_buffers=32MB"] if command == "import" else []
    return ["tenant", command, "depot", "--from", source_url, *options]


@contextlib.contextmanager
def start_command(cluster, *arguments):
    def restore_signals():
        for signal_number in (signal.SIGINT, signal.SIGHUP):
            signal.signal(signal_number, signal.SIG_DFL)

    command = [BATON, "--dir", cluster.directory, *arguments]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True, preexec_fn=restore_signals) as process:
        try:
            yield process
        finally:
            process.kill()


@contextlib.contextmanager
def hold_command(cluster, command, source_url, pattern, *options):
    """Yields the command's process and a relay, which holds the source's reply to the request with `pattern`."""
    with HoldingRelay(source_url, pattern) as relay:
        with start_command(cluster, *make_arguments(command, relay.url), *options) as process:
            relay.wait_until_holding()
            yield process, relay


def wait_for_failure(process):
    message = process.communicate(timeout=60)[1]
    assert process.returncode == 1, message
    return message


def run_cutover(cluster, source_url, **parameters):
    return cluster.run(*make_arguments("cutover", make_conninfo(source_url, **parameters)), check=False)


@pytest.mark.parametrize(
    "pattern, signal_number",
    [
        (r"array_agg\(extname\)", signal.SIGINT),
        ("CREATE PUBLICATION", signal.SIGHUP),
        ("CREATE_REPLICATION_SLOT", signal.SIGTERM),
        (COPY_PARCEL, signal.SIGINT),
    ],
)
def test_interrupted_import_leaves_nothing(shared_cluster, source_url, tmp_path, pattern, signal_number):
    with hold_command(shared_cluster, "import", source_url, pattern, "--work-dir", tmp_path) as (process, relay):
        process.send_signal(signal_number)
        relay.release()
        assert "nothing was imported: interrupted" in wait_for_failure(process)

    assert "depot" not in shared_cluster.run("tenant", "list").stdout
    assert execute_on(source_url, LIST_IMPORT_OBJECTS) == [] and not list(tmp_path.iterdir())


def test_interrupted_import_does_not_wait_for_a_transaction_of_the_source(shared_cluster, source_url):
    execute_on(source_url, "BEGIN; INSERT INTO parcel DEFAULT VALUES; PREPARE TRANSACTION 'pending'")
    with start_command(shared_cluster, *make_arguments("import", source_url)) as process:
        wait_until(lambda: execute_on(source_url, "SELECT 1 FROM pg_locks WHERE NOT granted"), "the slot's creation")
        process.terminate()
        assert "nothing was imported" in wait_for_failure(process)

    assert execute_on(source_url, LIST_IMPORT_OBJECTS) == []


def test_killed_import_serves_no_application(shared_cluster, source_url, tmp_path):
    with hold_command(shared_cluster, "import", source_url, COPY_PARCEL, "--work-dir", tmp_path) as (
        process,
        _,
    ):
        process.kill()

    with pytest.raises(psycopg.OperationalError, match="not permitted to log in"):
        shared_cluster.query("SELECT", name="depot")


def test_failed_import_spares_a_later_tenant_of_its_name(shared_cluster, source_url):
    with hold_command(shared_cluster, "import", source_url, COPY_PARCEL) as (process, relay):
        shared_cluster.run("tenant", "delete", "depot")
        shared_cluster.create_tenant("depot")
        relay.release()
        assert "nothing was imported" in wait_for_failure(process)

    assert shared_cluster.query("SELECT to_regclass('parcel')", name="depot") == [(None,)]
    assert execute_on(source_url, LIST_IMPORT_OBJECTS) == []


def test_failed_import_does_not_hide_a_deleted_tenant_of_its_name(shared_cluster, source_url):
    shared_cluster.create_tenant("depot")
    shared_cluster.query("CREATE TABLE invoice AS SELECT 1 AS id", name="depot")
    shared_cluster.run("tenant", "delete", "depot")
    unprivileged_url = make_conninfo(source_url, user="courier")
    result = shared_cluster.run("tenant", "import", "depot", "--from", unprivileged_url, check=False)
    assert "nothing was imported" in result.stderr

    shared_cluster.run("tenant", "undelete", "depot")
    assert shared_cluster.query("TABLE invoice", name="depot") == [(1,)]


def test_cutover_fails_while_a_superuser_writes_to_the_source(shared_cluster, source_url):
    shared_cluster.run(*make_arguments("import", source_url))
    expected_settings = execute_on(source_url, READ_SETTINGS)
    with hold_command(shared_cluster, "cutover", source_url, r"FROM public\.parcel_id_seq") as (process, relay):
        execute_on(source_url, "BEGIN READ WRITE; INSERT INTO parcel DEFAULT VALUES; COMMIT")
        relay.release()
        assert "the source still commits changes" in wait_for_failure(process)

    assert execute_on(source_url, READ_SETTINGS) == expected_settings
    assert run_cutover(shared_cluster, source_url).returncode == 0
    assert shared_cluster.query("SELECT count(*), nextval('parcel_id_seq') FROM parcel", name="depot") == [(2, 3)]


@pytest.mark.parametrize(
    "parameters, expected_text",
    [({"dbname": "postgres"}, "but --from names postgres"), ({"user": "courier"}, "superuser")],
)
def test_cutover_needs_the_right_database_and_a_superuser(shared_cluster, source_url, parameters, expected_text):
    shared_cluster.run(*make_arguments("import", source_url))
    expected_settings = execute_on(source_url, READ_SETTINGS)
    result = run_cutover(shared_cluster, source_url, **parameters)

    assert result.returncode == 1 and expected_text in result.stderr and "has all data" not in result.stderr
    assert execute_on(source_url, READ_SETTINGS) == expected_settings
    assert run_cutover(shared_cluster, source_url).returncode == 0


@pytest.mark.parametrize("pattern", ["CONNECTION LIMIT 0", "pg_terminate_backend", "pg_prepared_xacts", "last_value"])
def test_interrupted_cutover_restores_the_settings(shared_cluster, source_url, pattern):
    shared_cluster.run(*make_arguments("import", source_url))
    expected_settings = execute_on(source_url, READ_SETTINGS)
    with hold_command(shared_cluster, "cutover", source_url, pattern) as (process, relay):
        process.terminate()
        relay.release()
        assert "has its own settings again" in wait_for_failure(process)

    assert execute_on(source_url, READ_SETTINGS) == expected_settings
    execute_on(source_url, "INSERT INTO parcel DEFAULT VALUES")
    assert run_cutover(shared_cluster, source_url).returncode == 0
    assert shared_cluster.query("SELECT count(*), nextval('parcel_id_seq') FROM parcel", name="depot") == [(2, 3)]


def test_owner_reopens_the_source_after_an_interrupted_and_a_killed_cutover(shared_cluster, source_url):
    execute_on(source_url, "ALTER ROLE courier REPLICATION; ALTER TABLE parcel OWNER TO courier")
    owner_url = make_conninfo(source_url, user="courier")
    shared_cluster.run(*make_arguments("import", owner_url))
    expected_settings = execute_on(source_url, READ_SETTINGS)
    with hold_command(shared_cluster, "cutover", owner_url, "last_value") as (process, relay):
        process.terminate()
        relay.release()
        assert "has its own settings again" in wait_for_failure(process)
    assert execute_on(source_url, READ_SETTINGS) == expected_settings
    with hold_command(shared_cluster, "cutover", owner_url, "last_value") as (process, _):
        process.kill()
        undo_statements = process.stderr.read().splitlines()[-1]

    assert "run the statements that it printed" in run_cutover(shared_cluster, owner_url).stderr
    execute_on(make_conninfo(owner_url, dbname="template1"), undo_statements)
    assert execute_on(source_url, READ_SETTINGS) == expected_settings
    execute_on(owner_url, "INSERT INTO parcel DEFAULT VALUES")
    assert run_cutover(shared_cluster, owner_url).returncode == 0
    assert shared_cluster.query("SELECT count(*), nextval('parcel_id_seq') FROM parcel", name="depot") == [(2, 3)]


def test_failed_cutover_restores_the_settings_from_before_a_killed_one(shared_cluster, source_url):
    shared_cluster.run(*make_arguments("import", source_url))
    execute_on(source_url, "BEGIN; INSERT INTO parcel DEFAULT VALUES; PREPARE TRANSACTION 'pending'")
    execute_on(source_url, "ALTER DATABASE depot SET default_transaction_read_only = true")
    expected_settings = execute_on(source_url, READ_SETTINGS)
    with hold_command(shared_cluster, "cutover", source_url, "pg_prepared_xacts") as (process, _):
        process.kill()

    assert "prepared transactions" in run_cutover(shared_cluster, source_url).stderr
    assert execute_on(source_url, READ_SETTINGS) == expected_settings


@pytest.mark.parametrize(
    "pattern", [r"pg_terminate_backend\(active_pid", "pg_drop_replication_slot", "DROP PUBLICATION"]
)
def test_repeated_cutover_drops_the_slot_that_a_killed_one_has_left(shared_cluster, source_url, pattern):
    shared_cluster.run(*make_arguments("import", source_url))
    with hold_command(shared_cluster, "cutover", source_url, pattern) as (process, _):
        process.kill()
        assert "has all data" in process.stderr.read()
    shared_cluster.query("INSERT INTO parcel DEFAULT VALUES", name="depot")

    assert "has all data" in run_cutover(shared_cluster, source_url).stderr
    assert execute_on(source_url, LIST_IMPORT_OBJECTS) == []
    assert shared_cluster.query("SELECT nextval('parcel_id_seq')", name="depot") == [(3,)]


def test_cutover_fails_if_another_one_has_reopened_the_source(shared_cluster, source_url):
    shared_cluster.run(*make_arguments("import", source_url))
    with hold_command(shared_cluster, "cutover", source_url, r"FROM public\.parcel_id_seq") as (first, first_relay):
        with hold_command(shared_cluster, "cutover", source_url, "CONNECTION LIMIT 0") as (second, second_relay):
            second.terminate()
            second_relay.release()
            wait_for_failure(second)
        execute_on(source_url, "INSERT INTO parcel DEFAULT VALUES")
        first_relay.release()

        assert "another cutover" in wait_for_failure(first)


def test_cutover_names_the_changes_of_the_source_that_the_tenant_would_miss(shared_cluster, source_url):
    execute_on(source_url, "CREATE TABLE scan (id int PRIMARY KEY) PARTITION BY LIST (id)")
    execute_on(source_url, "CREATE TABLE old_scan PARTITION OF scan DEFAULT")
    shared_cluster.run(*make_arguments("import", source_url))
    for statement, expected_text in [
        ("DROP TABLE old_scan", "only the tenant has table public.old_scan"),
        ("ALTER TABLE scan ALTER id ADD GENERATED BY DEFAULT AS IDENTITY", "public.scan_id_seq"),
        ("CREATE UNIQUE INDEX parity ON parcel ((id % 2))", "index public.parity"),
        ("CREATE FUNCTION get_fee() RETURNS int LANGUAGE sql AS 'SELECT 1'", "function public.get_fee()"),
        ("CREATE OR REPLACE FUNCTION get_fee() RETURNS int LANGUAGE sql AS 'SELECT 2'", "function public.get_fee()"),
        ("ALTER TABLE parcel ENABLE ROW LEVEL SECURITY", "public.parcel: relrowsecurity"),
    ]:
        execute_on(source_url, statement)
        result = run_cutover(shared_cluster, source_url)
        assert result.returncode == 1 and expected_text in result.stderr
        shared_cluster.query(statement, name="depot", admin=True)
    execute_on(
        source_url, "CREATE SUBSCRIPTION feed CONNECTION 'host=/nonexistent' PUBLICATION feed WITH (connect = false)"
    )
    execute_on(source_url, "ALTER SUBSCRIPTION feed ENABLE")
    assert "would still write to the source, so disable them: feed" in run_cutover(shared_cluster, source_url).stderr

    execute_on(source_url, "ALTER SUBSCRIPTION feed DISABLE")
    assert run_cutover(shared_cluster, source_url).returncode == 0


def test_cutover_fails_if_a_definition_changes_after_its_first_comparison(shared_cluster, source_url):
    execute_on(source_url, "CREATE VIEW fee AS SELECT 1 AS amount")
    shared_cluster.run(*make_arguments("import", source_url))
    with hold_command(shared_cluster, "cutover", source_url, "pg_logical_emit_message") as (process, relay):
        execute_on(source_url, "CREATE OR REPLACE VIEW fee AS SELECT 2 AS amount")
        relay.release()

        assert "view public.fee: definition differs" in wait_for_failure(process)


@pytest.mark.parametrize("is_unlogged, has_crash", [(True, True), (True, False), (False, True)])
def test_import_fails_only_if_a_crash_has_emptied_an_unlogged_table(shared_cluster, source_url, is_unlogged, has_crash):
    execute_on(source_url, f"CREATE {'UNLOGGED' if is_unlogged else ''} TABLE cart AS SELECT 1 AS id")
    # The import looks for pg_cron in the source after its restore, while it has no session in the tenant.
    with HoldingRelay(source_url, r"current_database\(\) FROM pg_extension") as relay:
        arguments = ["tenant", "import", "depot", "--from", relay.url, "--set=shared_buffers=32MB"]
        with start_command(shared_cluster, *arguments) as process:
            relay.wait_until_holding()
            tenant_url = shared_cluster.get_url("depot", admin=True)
            assert execute_on(tenant_url, "TABLE cart") == [(1,)]
            if has_crash:
                crash_primary(shared_cluster, "depot")
            relay.release()
            messages = process.communicate(timeout=120)[1]

    if is_unlogged and has_crash:
        assert process.returncode == 1 and "a crash of the tenant has emptied its unlogged tables" in messages, messages
        assert "depot" not in shared_cluster.run("tenant", "list").stdout
    else:
        assert process.returncode == 0, messages
        assert execute_on(tenant_url, "TABLE cart") == [(1,)]
