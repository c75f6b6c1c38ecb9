"""Imports from a source like those of Aurora, RDS and Neon, whose customer is no superuser."""

import contextlib
import random
import subprocess

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from support.cluster import BATON
from support.computes import crash_primary
from support.extensions import build_extensions
from support.page_store import repeat_in_background
from support.pgbench_tables import (
    compute_table_digests,
    count_history_rows,
    create_pgbench_tables,
    execute_on,
    run_pgbench_in_background,
)
from support.plain_postgres import run_managed_postgres
from support.waiting import wait_until

LIST_IMPORT_OBJECTS = "SELECT slot_name FROM pg_replication_slots UNION ALL SELECT pubname FROM pg_publication"
READ_SETTINGS = """
    SELECT datname, datconnlimit, setconfig
    FROM pg_database LEFT JOIN pg_db_role_setting ON setdatabase = oid ORDER BY 1"""


class ManagedSource:
    def __init__(self, cluster, provider_url, url):
        self.cluster, self.provider_url, self.url = cluster, provider_url, url

    def run(self, command, *options, check=True):
        if command == "import":
            options += ("--set=shared_buffers=32MB",)
        return self.cluster.run("tenant", command, "depot", "--from", self.url, *options, check=check)

    def get_refusal(self, command, *options):
        result = self.run(command, *options, check=False)
        assert result.returncode == 1, result.stderr
        return result.stderr

    def query_tenant(self, statement, admin=True):
        return execute_on(self.cluster.get_url("depot", admin=admin), statement)


@pytest.fixture
def start_source(shared_cluster):
    with contextlib.ExitStack() as stack:
        yield lambda **options: ManagedSource(
            shared_cluster, *stack.enter_context(run_managed_postgres("depot", **options))
        )
        shared_cluster.run("tenant", "delete", "depot", "--purge", check=False)


@pytest.mark.parametrize("is_version_15", [True, False])
def test_live_database_moves_and_its_source_is_closed(shared_cluster, start_source, is_version_15):
    source = start_source(is_version_15=is_version_15)
    create_pgbench_tables(source.url)
    execute_on(
        source.url,
        """ALTER TABLE pgbench_history ADD id serial PRIMARY KEY; CREATE EXTENSION pgcrypto; CREATE ROLE clerk LOGIN;
           CREATE FUNCTION get_owner() RETURNS name SECURITY DEFINER RETURN current_user;
           GRANT INSERT ON pgbench_history TO clerk""",
    )
    with run_pgbench_in_background(source.url), psycopg.connect(make_conninfo(source.url, user="clerk")) as clerk:
        message = source.run("import", "--follow").stderr
        assert "ALTER ROLE for: clerk, provider" in message and "the role postgres is named app" in message
        crash_primary(shared_cluster, "depot")
        clerk.execute("INSERT INTO pgbench_history (id) VALUES (-1)")
        assert "cannot end the sessions of clerk" in source.get_refusal("cutover")
        execute_on(source.provider_url, "GRANT pg_signal_backend TO postgres")
        source.query_tenant("GRANT pg_signal_backend TO app")
        with psycopg.connect(source.provider_url):
            assert "superusers continue, and must not write: provider" in source.run("cutover").stderr
        with pytest.raises(psycopg.OperationalError):
            clerk.commit()

    assert compute_table_digests(shared_cluster.get_url("depot")) == compute_table_digests(source.provider_url)
    query = "SELECT get_owner(), nextval('pgbench_history_id_seq') > max(id) FROM pgbench_history"
    assert source.query_tenant(query, admin=False) == [("app", True)]
    assert execute_on(source.provider_url, LIST_IMPORT_OBJECTS) == []
    with pytest.raises(psycopg.OperationalError, match="too many connections"):
        psycopg.connect(source.url)
    assert "follows no source" in source.get_refusal("cutover")


def test_check_lists_every_obstacle_and_changes_nothing(shared_cluster, start_source):
    source = start_source(max_replication_slots=0)
    execute_on(
        source.provider_url,
        """CREATE ROLE partner; CREATE SCHEMA private; CREATE TABLE private.invoice (id serial PRIMARY KEY);
           ALTER TABLE private.invoice OWNER TO partner; ALTER DATABASE depot OWNER TO partner;
           CREATE TABLE note (id int PRIMARY KEY); ALTER TABLE note ENABLE ROW LEVEL SECURITY;
           CREATE TABLE scan (id int); ALTER TABLE scan OWNER TO postgres; SELECT lo_create(0);
           CREATE FOREIGN DATA WRAPPER remote; UPDATE pg_foreign_data_wrapper SET fdwowner = 'partner'::regrole;
           CREATE SERVER billing FOREIGN DATA WRAPPER remote;
           CREATE USER MAPPING FOR partner SERVER billing OPTIONS (password 'secret');
           CREATE EXTENSION citext; UPDATE pg_extension SET extname = 'provider_tools' WHERE extname = 'citext';
           ALTER ROLE postgres NOREPLICATION""",
    )

    message = source.get_refusal("import", "--follow", "--check")

    expected_texts = [
        "needs USAGE on schema private",
        "needs SELECT on private.invoice_id_seq",
        "row-level security would hide rows of public.note",
        "cannot read 1 large objects of provider",
        "foreign-data wrapper remote belongs to partner",
        "the privileges of its owner partner",
        "GRANT CREATE ON DATABASE depot TO postgres",
        "such as private.invoice, needs GRANT partner TO postgres",
        "public.scan needs a primary key",
        "no free replication slot",
        "needs the right to replicate",
        "lack these extensions: provider_tools",
        "the tenant cannot use --from",
        "user mapping for partner on server billing",
        "created later is not published",
        "without GRANT pg_signal_backend",
    ]
    assert [text for text in expected_texts if text not in message] == [], message
    assert "depot" not in shared_cluster.run("tenant", "list").stdout
    assert execute_on(source.provider_url, LIST_IMPORT_OBJECTS) == []


def test_cutover_refuses_later_tables_until_they_are_followed_and_reopens_the_source(shared_cluster, start_source):
    source = start_source()
    execute_on(source.url, "CREATE TABLE scan (id int PRIMARY KEY) PARTITION BY LIST (id)")
    execute_on(source.url, "ALTER DATABASE depot CONNECTION LIMIT 50")
    assert "no obstacle" in source.run("import", "--follow", "--check").stderr
    assert "depot" not in shared_cluster.run("tenant", "list").stdout
    source.run("import", "--follow")
    schema = "CREATE TABLE parcel (id int PRIMARY KEY); CREATE TABLE new_scan PARTITION OF scan DEFAULT"
    source.query_tenant(schema)
    execute_on(source.url, f"{schema}; INSERT INTO parcel VALUES (1); INSERT INTO scan VALUES (2)")

    message = source.get_refusal("cutover")
    assert "ADD TABLE public.parcel in it" in message
    execute_on(source.url, message[message.index("ALTER PUBLICATION") : message.index(" in it")])
    assert "does not follow" in source.get_refusal("cutover")
    source.query_tenant("ALTER SUBSCRIPTION baton_import REFRESH PUBLICATION")
    wait_until(lambda: source.query_tenant("SELECT srsubstate FROM pg_subscription_rel") == [("r",)] * 2, "the copies")
    source.query_tenant("INSERT INTO parcel VALUES (3)")
    expected_settings = execute_on(source.url, READ_SETTINGS)
    message = source.get_refusal("cutover")
    assert "its own settings again: the tenant has other rows than the source in table public.parcel." in message
    assert execute_on(source.url, READ_SETTINGS) == expected_settings

    source.query_tenant("DELETE FROM parcel WHERE id = 3")
    source.run("cutover")
    assert source.query_tenant("SELECT * FROM parcel, scan") == [(1, 2)]


def test_mapped_roles_keep_their_objects_privileges_and_policies(shared_cluster, start_source):
    source = start_source()
    execute_on(
        source.provider_url,
        "CREATE EXTENSION postgres_fdw; GRANT USAGE ON FOREIGN DATA WRAPPER postgres_fdw TO postgres",
    )
    execute_on(
        source.url,
        """CREATE ROLE app LOGIN; CREATE ROLE "it's" ROLE app; CREATE TABLE note (id int PRIMARY KEY);
           INSERT INTO note VALUES (1), (2); ALTER TABLE note ENABLE ROW LEVEL SECURITY;
           CREATE POLICY first_row ON note TO "it's" USING (id = 1); GRANT SELECT ON note TO app;
           ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO app; ALTER ROLE app SET work_mem = '9MB';
           CREATE SERVER billing FOREIGN DATA WRAPPER postgres_fdw;
           CREATE USER MAPPING FOR app SERVER billing OPTIONS (password 'secret')""",
    )
    for mapping, expected_text in [
        ("postgres=app", "would have the same name app"),
        ("absent=other", "has no role absent"),
        ("app=postgres", "reserved name"),
        ("app", "is not OLD=NEW"),
    ]:
        assert expected_text in source.get_refusal("import", "--map-role", mapping)
    source.run("import", "--follow", "--map-role=postgres=app", "--map-role=app=reader", "--map-role=it's=Größe {}")
    source.query_tenant("ALTER USER MAPPING FOR reader SERVER billing OPTIONS (password 'secret')")
    execute_on(source.url, "GRANT UPDATE ON note TO app")
    assert "only the source has GRANT UPDATE" in source.get_refusal("cutover")
    source.query_tenant("GRANT UPDATE ON note TO reader; ALTER ROLE reader PASSWORD 'new'")
    source.run("cutover")
    shared_cluster.swap("depot")

    source.query_tenant("CREATE TABLE later AS SELECT 3 AS id", admin=False)
    reader_url = make_conninfo(shared_cluster.get_url("depot"), user="reader", password="new")
    assert execute_on(reader_url, "SELECT *, current_setting('work_mem') FROM note, later") == [(1, 3, "9MB")]
    assert source.query_tenant("SELECT roles FROM pg_policies") == [(["Größe {}"],)]
    query = "SELECT rolname FROM pg_roles WHERE rolsuper OR rolname ~ '^baton' ORDER BY 1"
    assert source.query_tenant(query) == [("baton_agent",), ("postgres",), ("provider",)]


def test_rows_of_the_providers_extension_tables_arrive_without_a_publication(start_source):
    build_extensions()
    source = start_source(shared_preload_libraries="pg_cron", **{"cron.database_name": "depot"})
    execute_on(
        source.provider_url,
        """CREATE EXTENSION postgis; CREATE EXTENSION pg_cron; GRANT USAGE ON SCHEMA cron TO postgres;
           GRANT INSERT ON spatial_ref_sys TO postgres; GRANT SELECT ON ALL SEQUENCES IN SCHEMA cron TO postgres;
           SELECT cron.schedule('hidden', '@yearly', 'SELECT')""",
    )
    execute_on(source.url, "SELECT cron.schedule('early', '@yearly', 'SELECT')")
    assert "gets only the rows" in source.run("import", "--follow", "--map-role=postgres=app").stderr
    assert source.query_tenant("SELECT jobname FROM cron.job") == [("early",)]
    execute_on(
        source.url, "SELECT cron.schedule('late', '@yearly', 'SELECT'); INSERT INTO spatial_ref_sys VALUES (990001)"
    )
    source.run("cutover")

    assert source.query_tenant("SELECT jobname FROM cron.job ORDER BY 1", admin=False) == [("early",), ("late",)]
    assert source.query_tenant("SELECT count(*) FROM spatial_ref_sys WHERE srid IN (4326, 990001)") == [(2,)]


def test_checksums_are_of_one_position_while_the_source_is_written(start_source):
    def change_rows():
        key = generator.randrange(1000)
        statement = generator.choice(
            [
                f"INSERT INTO scan VALUES ({key}, 0) ON CONFLICT (id) DO UPDATE SET version = scan.version + 1",
                f"DELETE FROM scan WHERE id = {key}; INSERT INTO queue DEFAULT VALUES",
                f"UPDATE scan SET version = {key}; SELECT pg_sleep(0.01)",
                "TRUNCATE queue; INSERT INTO queue DEFAULT VALUES",
            ]
        )
        writer.execute(statement)
        # A subscription commits one transaction at a time, so an unlimited writer could outrun it.
        wait_until(lambda: writer.execute(lag_query).fetchone()[0] < 100_000, "the subscription", interval=0.01)

    lag_query = "SELECT pg_current_wal_lsn() - min(confirmed_flush_lsn) FROM pg_replication_slots WHERE NOT temporary"
    source, generator = start_source(), random.Random(1)
    execute_on(
        source.url,
        """CREATE TABLE scan (id int PRIMARY KEY, version int); CREATE TABLE queue (id serial PRIMARY KEY);
           CREATE TABLE archive (id int PRIMARY KEY, body text STORAGE PLAIN);
           INSERT INTO archive SELECT id, repeat('x', 4000) FROM generate_series(1, 9000) AS id""",
    )
    source.run("import", "--follow")
    with psycopg.connect(source.url, autocommit=True) as writer, repeat_in_background(change_rows):
        for _ in range(5):
            assert "checksums of 3 tables at LSN" in source.run("cutover", "--check").stderr
        source.query_tenant("UPDATE archive SET body = 'y' WHERE id = 1")
        message = source.get_refusal("cutover")
        assert "in table public.archive." in message and "stopping writes" not in message
    with psycopg.connect(source.url) as connection:
        connection.execute("UPDATE archive SET body = 'y' WHERE id = 1")
        assert "open transactions within --timeout" in source.get_refusal("cutover", "--timeout=2s")

    source.run("cutover")
    assert execute_on(source.provider_url, LIST_IMPORT_OBJECTS) == []


def go_back_with_late_change(source, statement):
    """Runs the statement in the tenant between the first checks of `--back` and its write block. Returns the error."""
    command = [BATON, "--dir", source.cluster.directory, "tenant", "cutover", "depot", "--back", "--from", source.url]
    with psycopg.connect(source.provider_url) as blocker:
        # The lock stops the source's subscription, which the command awaits after its first checks.
        blocker.execute("LOCK pgbench_branches IN SHARE MODE")
        source.query_tenant("UPDATE pgbench_branches SET bbalance = bbalance")
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as cutover:
            assert any(line.startswith("lag:") for line in cutover.stderr)
            source.query_tenant(statement)
            blocker.rollback()
            message = cutover.stderr.read()
    assert cutover.returncode == 1, message
    return message


@pytest.mark.parametrize("is_superuser", [False, True])
def test_reverse_replication_lets_the_clients_go_back(shared_cluster, start_source, is_superuser):
    source = start_source(is_version_15=is_superuser, wal_retrieve_retry_interval="200ms")
    create_pgbench_tables(source.url)
    execute_on(
        source.url,
        """ALTER TABLE pgbench_history ADD id serial PRIMARY KEY; REVOKE CONNECT ON DATABASE depot FROM PUBLIC;
           CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM pgbench_history""",
    )
    owner_url, source.url = source.url, source.provider_url if is_superuser else source.url
    source.run("import", "--follow", "--map-role=postgres=app")
    url = shared_cluster.get_url("depot")
    if not is_superuser:
        assert "cannot subscribe to the tenant" in source.get_refusal("cutover", "--reverse", "--check")
        execute_on(source.provider_url, "GRANT pg_create_subscription TO postgres")
        source.query_tenant("GRANT pg_create_subscription TO app")
    assert "stopping writes" not in source.get_refusal("cutover", "--reverse", "--reverse-options=password=wrong")
    assert source.query_tenant(LIST_IMPORT_OBJECTS) == [] and "not cut over" in source.get_refusal("cutover", "--back")
    with run_pgbench_in_background(owner_url):
        lines = source.run("cutover", "--reverse").stderr.splitlines()

    with run_pgbench_in_background(url):
        for _ in range(2):
            crash_primary(shared_cluster, "depot")
            row_count = count_history_rows(url)
            wait_until(lambda: count_history_rows(source.provider_url) > row_count + 20, "reversed transactions")
        execute_on(make_conninfo(source.url, dbname="template1"), next(line for line in lines if "READ WRITE" in line))
        source.query_tenant("CREATE TABLE later ()")
        message = source.get_refusal("cutover", "--back")
        assert "the source lacks the rows of public.later" in message and "stopping writes" not in message
        source.query_tenant("DROP TABLE later; SELECT lo_create(7)")
        assert "has 1 large objects" in source.get_refusal("cutover", "--back")
        source.query_tenant("SELECT lo_unlink(7)")
        message = go_back_with_late_change(source, "CREATE TABLE later ()")
        assert "own settings again: the source lacks the rows of public.later" in message
        source.query_tenant("DROP TABLE later")
        assert "own settings again: the tenant has 1 large" in go_back_with_late_change(source, "SELECT lo_create(7)")
        source.query_tenant("SELECT lo_unlink(7)")
        assert "the source has all data" in source.run("cutover", "--back").stderr

    assert compute_table_digests(owner_url) == compute_table_digests(shared_cluster.get_url("depot", admin=True))
    query = "SELECT nextval('pgbench_history_id_seq') > max(id), count(*) = (TABLE total) FROM pgbench_history"
    assert execute_on(owner_url, query) == [(True, True)]
    assert source.query_tenant(LIST_IMPORT_OBJECTS) == execute_on(owner_url, "SELECT oid FROM pg_subscription") == []
    with pytest.raises(psycopg.OperationalError):
        execute_on(url, "SELECT count(*) FROM pgbench_history")


def test_cutover_loses_no_change_that_the_publication_omits(cluster):
    with run_managed_postgres("depot") as (_, url):
        # Above 32 MB, the checksums precede the end of the source's writes.
        execute_on(
            url,
            """CREATE TABLE item (id int PRIMARY KEY, version int); INSERT INTO item VALUES (1, 0);
            CREATE TABLE filler (id int PRIMARY KEY, payload text);
            INSERT INTO filler SELECT id, repeat('x', 1000) FROM generate_series(1, 36000) id""",
        )
        cluster.run("tenant", "import", "depot", "--from", url, "--follow", "--map-role=postgres=app")
        [(publication_name,)] = execute_on(url, "SELECT pubname FROM pg_publication")
        command = [BATON, "--dir", cluster.directory, "tenant", "cutover", "depot", "--from", url]

        def alter_publication(change):
            execute_on(url, f"ALTER PUBLICATION {publication_name} {change}")

        for change in ("TABLE filler, item WHERE (id > 1)", "TABLE filler, item (id)", "(publish = 'insert')"):
            alter_publication(f"SET {change}")
            assert "omits changes" in subprocess.run(command, capture_output=True, text=True).stderr
            alter_publication("SET TABLE filler, item")
            alter_publication("SET (publish = 'insert, update, delete, truncate')")

        with cluster.connect("depot") as connection:
            # The lock delays the checksums, whose snapshots exist by then.
            connection.execute("BEGIN; LOCK filler")
            with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as cutover:
                assert any(line.startswith("comparing the checksums") for line in cutover.stderr)
                alter_publication("SET (publish = 'insert')")
                execute_on(url, "UPDATE item SET version = 1")
                alter_publication("SET (publish = 'insert, update, delete, truncate')")
                connection.execute("ROLLBACK")
                assert "has changed during the cutover" in cutover.stderr.read()
        assert cutover.returncode != 0
        assert "other rows" in subprocess.run(command, capture_output=True, text=True).stderr
