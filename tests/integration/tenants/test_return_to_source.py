"""`cutover --back` has the checks and the session settings of the forward cutover."""

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from support.cluster import REPOSITORY
from support.imports import start_source
from support.pgbench_tables import execute_on
from support.waiting import wait_until

SCHEMA = """
    CREATE ROLE clerk; CREATE TABLE salary (id int PRIMARY KEY, code text); GRANT SELECT ON salary TO clerk;
    CREATE TABLE scan (year int PRIMARY KEY) PARTITION BY LIST (year);
    CREATE TABLE old_scan PARTITION OF scan DEFAULT; INSERT INTO scan VALUES (2020)"""
# Each statement, and a part of the line that reports it.
CHANGES = {
    "REVOKE SELECT ON salary FROM clerk": "only the source has GRANT SELECT ON table public.salary TO clerk",
    "ALTER TABLE salary ENABLE ROW LEVEL SECURITY": "table public.salary: relrowsecurity",
    "CREATE POLICY no_rows ON salary USING (false)": "only the tenant has policy no_rows",
    "ALTER TABLE salary ADD UNIQUE (code)": "constraint salary_code_key",
    "DROP TABLE old_scan": "only the source has table public.old_scan",
    "ALTER ROLE clerk LOGIN": "role clerk: rolcanlogin",
    "ALTER DATABASE depot SET timezone = 'Asia/Tokyo'": "setting timezone",
}
DDL_LOG = """
    CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql AS
        'BEGIN INSERT INTO public.ddl_log (tag) VALUES (tg_tag); END';
    CREATE EVENT TRIGGER log_ddl ON ddl_command_end EXECUTE FUNCTION log_ddl()"""


@pytest.mark.parametrize("is_superuser", [False, True])
def test_return_refuses_the_changes_that_the_source_lacks(shared_cluster, is_superuser):
    with start_source(shared_cluster, is_superuser, is_version_15=is_superuser) as depot:
        execute_on(depot.url, SCHEMA)
        depot.run("import", "--follow", "--map-role=postgres=app")
        depot.cut_over_and_reopen_source()
        execute_on(depot.get_tenant_url(), ";".join(CHANGES))

        message = depot.get_refusal("cutover", "--back")
        assert [text for text in CHANGES.values() if text not in message] == [], message
        assert "stopping writes" not in message
        execute_on(depot.url, ";".join(CHANGES))
        assert "has all data" in depot.run("cutover", "--back")


def test_return_takes_the_map_of_roles_that_an_earlier_release_has_not_stored(shared_cluster):
    with start_source(shared_cluster, is_superuser=False) as depot:
        execute_on(depot.url, SCHEMA)
        depot.run("import", "--follow", "--map-role=clerk=reader")
        depot.cut_over_and_reopen_source()
        [(publication_name,)] = execute_on(depot.get_tenant_url(), "SELECT pubname FROM pg_publication")
        execute_on(depot.get_tenant_url(), f"COMMENT ON PUBLICATION {publication_name} IS NULL")

        message = depot.get_refusal("cutover", "--back")
        assert "--map-role" in message and "only the tenant has role reader" in message
        assert "has all data" in depot.run("cutover", "--back", "--map-role=clerk=reader")


def test_return_has_no_timeouts_and_fires_no_event_triggers(shared_cluster):
    with start_source(shared_cluster) as depot:
        execute_on(
            depot.url,
            f"""CREATE TABLE ddl_log (id serial PRIMARY KEY, tag text);
                CREATE MATERIALIZED VIEW report AS SELECT current_setting('statement_timeout');
                {DDL_LOG}; ALTER DATABASE depot SET statement_timeout = '10min'""",
        )
        depot.run("import", "--follow")
        depot.cut_over_and_reopen_source()
        depot.run("cutover", "--back")

        assert execute_on(depot.url, "SELECT *, (SELECT count(*) FROM ddl_log) FROM report") == [("0", 0)]


def test_reverse_cutover_names_event_triggers_that_it_cannot_suspend(shared_cluster):
    with start_source(shared_cluster, is_superuser=False) as depot:
        execute_on(depot.url, "CREATE TABLE ddl_log (id serial PRIMARY KEY, tag text)")
        execute_on(depot.superuser_url, DDL_LOG)
        depot.run("import", "--follow")

        message = depot.get_refusal("cutover", "--reverse")
        assert "cannot suspend them: log_ddl" in message and "stopping writes" not in message
        for url in (depot.superuser_url, depot.get_tenant_url()):
            execute_on(url, "ALTER EVENT TRIGGER log_ddl DISABLE")
        depot.cut_over_and_reopen_source()
        assert "has all data" in depot.run("cutover", "--back")


@pytest.mark.parametrize("is_superuser", [False, True])
def test_later_import_does_not_call_a_token_of_the_tenant_aborted(shared_cluster, is_superuser):
    with start_source(shared_cluster, is_superuser) as depot:
        execute_on(depot.url, "CREATE TABLE payment (id int PRIMARY KEY)")
        depot.run("import", "--follow")
        depot.cut_over_and_reopen_source()
        execute_on(depot.get_tenant_url(), "INSERT INTO payment SELECT 1 FROM baton.tag_transaction('payment-1')")
        depot.run("cutover", "--back")
        shared_cluster.run("tenant", "delete", "depot", "--purge")
        depot.run("import")

        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="is unknown"):
            execute_on(depot.get_tenant_url(), "SELECT baton.get_outcome('payment-1')")


def test_both_directions_accept_a_regrole_value_of_a_mapped_role(shared_cluster):
    with start_source(shared_cluster, is_superuser=False) as depot:
        for table in ("item", "note"):
            execute_on(depot.url, f"CREATE TABLE {table} (id int PRIMARY KEY, owner regrole, readers regrole[])")
            execute_on(depot.url, f"INSERT INTO {table} VALUES (1, 'postgres', '{{postgres}}')")
        depot.run("import", "--follow", "--map-role=postgres=app")
        depot.run("cutover", "--check")
        depot.cut_over_and_reopen_source()

        assert execute_on(depot.get_tenant_url(), "SELECT owner::text FROM item") == [("app",)]
        assert "has all data" in depot.run("cutover", "--back")


def test_statements_of_the_manual_end_the_reverse_subscription(shared_cluster):
    statements = (REPOSITORY / "docs/import.md").read_text().split("```sql")[-1].split("```")[0]
    with start_source(shared_cluster) as depot:
        depot.run("import", "--follow")
        depot.run("cutover", "--reverse")
        url = depot.get_tenant_url()
        [(name,)] = execute_on(url, "SELECT pubname FROM pg_publication")
        for statement in statements.strip().splitlines():
            execute_on(url, statement.replace("SLOT", name))

        query = (
            "SELECT slot_name FROM pg_replication_slots UNION SELECT rolname FROM pg_roles WHERE rolname ~ 'reverse'"
        )
        assert execute_on(url, query) == []


def test_return_accepts_an_object_of_the_default_role(shared_cluster):
    with start_source(shared_cluster) as depot:
        depot.run("import", "--follow")
        depot.cut_over_and_reopen_source()
        for url in (shared_cluster.get_url("depot"), depot.url):
            execute_on(url, "CREATE VIEW rate AS SELECT 1; GRANT SELECT ON rate TO PUBLIC")

        assert "has all data" in depot.run("cutover", "--back")


def test_return_accepts_the_default_privileges_of_the_default_role(shared_cluster):
    migration = """
        CREATE SCHEMA report; ALTER DEFAULT PRIVILEGES IN SCHEMA report GRANT SELECT ON TABLES TO clerk;
        ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT INSERT ON TABLES TO clerk;
        ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC"""
    other_grant = "ALTER DEFAULT PRIVILEGES IN SCHEMA report GRANT DELETE ON TABLES TO clerk"
    with start_source(shared_cluster) as depot:
        execute_on(depot.url, "CREATE ROLE clerk")
        execute_on(depot.url, "ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT SELECT ON TABLES TO clerk")
        depot.run("import", "--follow")
        depot.cut_over_and_reopen_source()
        execute_on(shared_cluster.get_url("depot"), migration)
        execute_on(depot.url, f"{migration}; {other_grant}")

        differences = depot.get_refusal("cutover", "--back").split("in both:\n")[1].splitlines()
        assert len(differences) == 1 and "only the source has GRANT DELETE" in differences[0]
        execute_on(shared_cluster.get_url("depot"), other_grant)
        assert "has all data" in depot.run("cutover", "--back")


def test_printed_steps_copy_a_new_table_back(shared_cluster):
    table = "CREATE TABLE route (id int PRIMARY KEY); ALTER TABLE route ENABLE ROW LEVEL SECURITY"
    with start_source(shared_cluster, is_version_15=True) as depot:
        depot.run("import", "--follow")
        depot.cut_over_and_reopen_source()
        execute_on(depot.get_tenant_url(), f"{table}; INSERT INTO route VALUES (1)")
        assert "lacks the rows of route" in depot.get_refusal("cutover", "--back").replace("public.", "")
        [(name,)] = execute_on(depot.get_tenant_url(), "SELECT pubname FROM pg_publication")
        execute_on(depot.url, table)
        execute_on(depot.get_tenant_url(), f"ALTER PUBLICATION {name} ADD TABLE route")

        message = depot.get_refusal("cutover", "--back")
        assert f"ALTER SUBSCRIPTION {name} REFRESH PUBLICATION" in message and "stopping writes" not in message
        execute_on(depot.url, f"ALTER SUBSCRIPTION {name} REFRESH PUBLICATION")
        assert "has all data" in depot.run("cutover", "--back", "--timeout=120s")
        assert execute_on(depot.url, "TABLE route") == [(1,)]


def test_reverse_role_reads_no_credentials(shared_cluster):
    table = """CREATE SCHEMA "New Area"; CREATE TABLE "New Area"."a, {b}" (id int PRIMARY KEY)"""
    with start_source(shared_cluster) as depot:
        execute_on(depot.url, "CREATE TABLE parcel (id int PRIMARY KEY)")
        depot.run("import", "--follow")
        depot.cut_over_and_reopen_source()
        [(name, url)] = execute_on(depot.url, "SELECT subname, subconninfo FROM pg_subscription")
        for database_url in (depot.url, depot.get_tenant_url()):
            execute_on(database_url, table)
        execute_on(depot.get_tenant_url(), f'ALTER PUBLICATION {name} ADD TABLE "New Area"."a, {{b}}"')
        assert "REFRESH PUBLICATION" in depot.get_refusal("cutover", "--back")

        with psycopg.connect(url, autocommit=True) as connection:
            assert connection.execute('TABLE "New Area"."a, {b}"').fetchall() == []
            for table_name in ("pg_authid", "pg_user_mapping", "parcel"):
                with pytest.raises(psycopg.errors.InsufficientPrivilege):
                    connection.execute(f"TABLE {table_name}")


def test_reverse_role_passes_a_login_trigger_with_an_unqualified_name(shared_cluster):
    with start_source(shared_cluster) as depot:
        execute_on(
            depot.url,
            """CREATE TABLE parcel (id int PRIMARY KEY);
               CREATE FUNCTION check_login() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER
                 AS 'BEGIN PERFORM FROM parcel; END';
               CREATE EVENT TRIGGER check_login ON login EXECUTE FUNCTION check_login()""",
        )
        depot.run("import", "--follow")
        depot.run("cutover", "--reverse")
        execute_on(depot.get_tenant_url(), "INSERT INTO parcel VALUES (1)")

        wait_until(lambda: execute_on(depot.url, "TABLE parcel") == [(1,)], "the reverse subscription")


def test_return_refuses_data_in_other_databases(shared_cluster):
    with start_source(shared_cluster) as depot:
        execute_on(depot.url, "CREATE TABLE parcel (id int PRIMARY KEY)")
        depot.run("import", "--follow")
        depot.cut_over_and_reopen_source()
        url = depot.get_tenant_url()
        built_in_url = make_conninfo(url, dbname="postgres", options="-c baton.tenant=depot")
        execute_on(url, 'CREATE DATABASE "old parcels"')
        execute_on(built_in_url, "CREATE TABLE invoice AS SELECT 1 AS id")

        message = depot.get_refusal("cutover", "--back")
        assert 'databases of the tenant: "old parcels", postgres.' in message and "stopping writes" not in message

        execute_on(url, 'DROP DATABASE "old parcels"')
        execute_on(built_in_url, "DROP TABLE invoice")
        assert "the source has all data" in depot.run("cutover", "--back")


def test_return_refuses_data_that_another_database_gets_while_the_tenant_is_closed(shared_cluster):
    with start_source(shared_cluster) as depot:
        # The refresh in the source follows the first check of the closed tenant, and waits for the lock.
        execute_on(depot.url, "CREATE MATERIALIZED VIEW total AS SELECT pg_advisory_xact_lock_shared(7) IS NULL AS id")
        depot.run("import", "--follow")
        depot.cut_over_and_reopen_source()
        built_in_url = make_conninfo(depot.get_tenant_url(), dbname="postgres", options="-c baton.tenant=depot")

        with psycopg.connect(depot.url, autocommit=True) as lock_holder:
            lock_holder.execute("SELECT pg_advisory_lock(7)")
            with depot.start("cutover", "--back") as process:
                statement = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'advisory' AND query ~ 'REFRESH MAT'"
                wait_until(lambda: execute_on(depot.url, statement), "the refresh of the view")
                execute_on(built_in_url, "CREATE TABLE invoice AS SELECT 1 AS id")
                lock_holder.execute("SELECT pg_advisory_unlock(7)")
                message = process.communicate(timeout=120)[1]

        assert "databases of the tenant: postgres." in message and "has all data" not in message


@pytest.mark.parametrize("option", ["--reverse", "--back"])
def test_missing_privileges_are_named_before_writes_stop(shared_cluster, option):
    schema = """
        CREATE ROLE reporter; CREATE SEQUENCE ticket; CREATE MATERIALIZED VIEW total AS SELECT 1 AS id;
        ALTER SEQUENCE ticket OWNER TO reporter; ALTER MATERIALIZED VIEW total OWNER TO reporter;
        GRANT SELECT ON ticket, total TO postgres;
        CREATE TABLE parcel (id int PRIMARY KEY); ALTER TABLE parcel OWNER TO postgres"""
    with start_source(shared_cluster, is_superuser=False) as depot:

        def change_privileges(command, preposition):
            for url, role in ((depot.superuser_url, "postgres"), (depot.get_tenant_url(), "app")):
                for privilege in ("UPDATE ON ticket", "MAINTAIN ON total"):
                    execute_on(url, f"{command} {privilege} {preposition} {role}")

        execute_on(depot.superuser_url, schema)
        depot.run("import", "--follow", "--map-role=postgres=app")
        if option == "--back":
            change_privileges("GRANT", "TO")
            depot.cut_over_and_reopen_source()
            change_privileges("REVOKE", "FROM")

        message = depot.get_refusal("cutover", option)
        assert "UPDATE on public.ticket" in message and "the right to refresh public.total" in message
        assert "stopping writes" not in message

        change_privileges("GRANT", "TO")
        # REFRESH MATERIALIZED VIEW needs only MAINTAIN.
        for url, role in ((depot.superuser_url, "postgres"), (depot.get_tenant_url(), "app")):
            execute_on(url, f"REVOKE SELECT ON total FROM {role}")
        if option == "--reverse":
            depot.cut_over_and_reopen_source()
        execute_on(depot.get_tenant_url(), "SELECT setval('ticket', 7)")
        depot.run("cutover", "--back")
        assert execute_on(depot.url, "SELECT last_value FROM ticket") == [(7,)]
