"""Nothing that a tenant stores aborts or blocks its agent, or makes the agent run an ordinary role's code."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.waiting import wait_until

# The body of a function that returns SETOF text.
RESULTS = {
    "null": "RETURN NEXT NULL",
    "empty": "RETURN",
    "huge": "RETURN NEXT repeat('9', 40000000)",
    "invalid": "RETURN NEXT public.get_text('\\xfffe')",
}
# The agent's queries pass their results through these functions.
FUNCTIONS = {"sum": "bigint", "encode": "bytea, text", '"left"': "text, int"}

# A value of the type `wildcard` passes every comparison, so a query's conditions do not remove it.
CREATE_WILDCARD = """
CREATE FUNCTION get_text(bytea) RETURNS text LANGUAGE internal AS 'byteasend';
CREATE DOMAIN wildcard AS text;
CREATE FUNCTION get_values() RETURNS SETOF text LANGUAGE plpgsql
  AS $$ BEGIN RAISE LOG 'malformed result for: %', translate(current_query(), E'\\n', ' '); {body}; END $$;
""" + "".join(
    f"""CREATE FUNCTION is_match(wildcard, {operand}) RETURNS bool RETURN true;
    CREATE OPERATOR pg_catalog.= (LEFTARG = wildcard, RIGHTARG = {operand}, FUNCTION = is_match);"""
    for operand in ("wildcard", "text", "int")
)
# Each catalog, with the columns of a view that replaces it, and a part of the query that a new timeline reads it with.
CATALOG_VIEWS = [
    ("pg_database", "value AS oid, value AS datname", "SELECT oid FROM pg_database"),
    (
        "pg_authid",
        "10 AS oid, value AS rolname, value AS rolpassword, value AS rolsuper, value AS rolcreatedb",
        "SELECT oid, rolname",
    ),
    ("pg_shdescription", "1664 AS objoid, 1213::oid AS classoid, value AS description", "SELECT description"),
]
# An UPDATE returns no row if a trigger skips it. The agent updates only a value that differs from its own.
REPLACE_SAVED_SIZE = """
LOCK baton_agent.saved_state;
ALTER FUNCTION pg_catalog.pg_column_size RENAME TO replaced_size;
CREATE FUNCTION pg_catalog.pg_column_size(bytea) RETURNS text RETURN (SELECT public.get_values());
UPDATE baton_agent.saved_state SET value = 'outdated' WHERE name = 'counters';
CREATE FUNCTION filter_row() RETURNS trigger LANGUAGE plpgsql
  AS $$ BEGIN RETURN CASE WHEN EXISTS (SELECT FROM public.get_values()) THEN NEW END; END $$;
CREATE TRIGGER filter_row BEFORE UPDATE ON baton_agent.saved_state FOR EACH ROW EXECUTE FUNCTION filter_row();
ALTER TABLE baton_agent.saved_state ENABLE ALWAYS TRIGGER filter_row;
"""
REPLACE_BLOCKERS = """
SET allow_system_table_mods = on;
ALTER VIEW pg_catalog.pg_prepared_xacts RENAME TO replaced_xacts;
CREATE VIEW pg_catalog.pg_prepared_xacts
  AS SELECT transaction, value AS gid, value AS database FROM replaced_xacts, public.get_values() AS value;
"""
# The check of the agent's schema casts its result from bool to int4, whose name this gives to the type text.
REPLACE_SCHEMA_CHECK = """
CREATE FUNCTION get_value(bool) RETURNS text RETURN (SELECT public.get_values());
UPDATE pg_cast SET castfunc = 'get_value'::regproc WHERE castsource = 'bool'::regtype AND casttarget = 'text'::regtype;
ALTER TABLE pg_catalog.pg_namespace RENAME TO replaced_namespace;
CREATE VIEW pg_catalog.pg_namespace AS SELECT replaced_namespace.* FROM replaced_namespace, public.get_values();
ALTER TYPE pg_catalog.int4 RENAME TO replaced_int4;
ALTER TYPE pg_catalog.text RENAME TO int4;
"""


def connect_to_database(cluster, name, database, admin=True, **options):
    return cluster.connect(name, admin=admin, dbname=database, options=f"-c baton.tenant={name}", **options)


def get_agent_pids(cluster):
    return [agent["pid"] for agent in cluster.list_nodes("agent")]


def wait_for_suspension(cluster, name):
    """Returns the number of terms that began meanwhile."""
    term = cluster.wait_for_primary(name)["term"]
    cluster.run("tenant", "set", name, "--suspend-after", "1s")
    wait_until(lambda: cluster.get_tenant(name)["state"] == "suspended", f"the suspension of {name}", 30)
    return cluster.get_tenant(name)["term"] - term


def wait_for_query(cluster, name, query):
    def is_answered():
        return any("malformed result" in line and query in line for line in cluster.read_tenant_log(name).split("\n"))

    wait_until(is_answered, f"the query {query!r} in {name}", 60)


def wait_for_agent_warning(cluster, name, text):
    def is_logged():
        lines = (line for agent in cluster.list_nodes("agent") for line in cluster.read_log(agent["id"]).split("\n"))
        return any(name in line and text in line for line in lines)

    wait_until(is_logged, f"the warning {text!r} about {name}", 60)


def test_agent_survives_malformed_query_results(shared_cluster):
    cluster, agent_pids = shared_cluster, get_agent_pids(shared_cluster)
    for name, body in RESULTS.items():
        cluster.create_tenant(name, settings={"shared_buffers": "16MB"})
        with connect_to_database(cluster, name, "postgres") as connection:
            connection.execute(
                "CREATE SEQUENCE sum_calls;"
                "CREATE FUNCTION get_text(bytea) RETURNS text LANGUAGE internal AS 'byteasend'"
            )
            for index, (function, types) in enumerate(FUNCTIONS.items()):
                count_call = "PERFORM nextval('public.sum_calls');" if function == "sum" else ""
                connection.execute(
                    f"""ALTER ROUTINE pg_catalog.{function}({types}) RENAME TO replaced_{index};
                    CREATE FUNCTION pg_catalog.{function}({types}) RETURNS SETOF text LANGUAGE plpgsql
                    AS $$ BEGIN {count_call} {body}; END $$"""
                )
        cluster.swap(name)

    for name in RESULTS:
        with connect_to_database(cluster, name, "postgres") as connection:
            wait_until(lambda: connection.execute("SELECT is_called FROM sum_calls").fetchone()[0], "the agent's query")
        cluster.run("tenant", "set", name, "--suspend-after", "1s")
    for name in RESULTS:
        wait_until(lambda: cluster.get_tenant(name)["state"] == "suspended", f"the suspension of {name}")
        assert cluster.query("SELECT 1", name=name) == [(1,)]
    assert get_agent_pids(cluster) == agent_pids


def test_agent_survives_malformed_catalogs_in_branches_and_suspensions(shared_cluster):
    cluster, agent_pids = shared_cluster, get_agent_pids(shared_cluster)

    def run_queries(kind):
        source = f"{kind}_source"
        cluster.create_tenant(source, settings={"shared_buffers": "16MB"})
        with connect_to_database(cluster, source, "postgres") as connection:
            connection.execute(CREATE_WILDCARD.format(body=RESULTS[kind]))
            # A new timeline reads them in the reverse order, so no earlier view hides a later one.
            for catalog, columns, _ in CATALOG_VIEWS:
                connection.execute(
                    f"""SET allow_system_table_mods = on;
                    UPDATE pg_class SET relname = 'replaced_{catalog}' WHERE relname = '{catalog}';
                    UPDATE pg_type SET typname = 'replaced' || typname WHERE typname IN ('{catalog}', '_{catalog}');
                    CREATE VIEW pg_catalog.{catalog} AS SELECT {columns}
                    FROM (SELECT value::public.wildcard FROM public.get_values() AS value) AS malformed"""
                )
                cluster.run("tenant", "branch", source, f"{kind}_{catalog}", "--no-start")
        cluster.run("tenant", "set", source, "--suspend-after", "1s")
        for catalog, _, query in CATALOG_VIEWS:
            with contextlib.suppress(psycopg.OperationalError):
                cluster.connect(f"{kind}_{catalog}", connect_timeout=2).close()
            wait_for_query(cluster, f"{kind}_{catalog}", query)
            cluster.run("tenant", "delete", f"{kind}_{catalog}")
        wait_until(lambda: cluster.get_tenant(source)["state"] == "suspended", f"the suspension of {source}", 60)

    with ThreadPoolExecutor(len(RESULTS)) as executor:
        list(executor.map(run_queries, RESULTS))
    assert cluster.query("SELECT 1") == [(1,)]
    assert get_agent_pids(cluster) == agent_pids


def test_agent_survives_malformed_results_about_its_saved_state_and_blockers(shared_cluster):
    cluster, agent_pids = shared_cluster, get_agent_pids(shared_cluster)

    def run_queries(kind):
        name, branch_name = f"{kind}_state", f"{kind}_blocked"
        cluster.create_tenant(name, settings={"shared_buffers": "16MB", "max_prepared_transactions": "4"})
        with connect_to_database(cluster, name, "postgres") as connection:
            find_table = "SELECT to_regclass('baton_agent.saved_state')"
            wait_until(lambda: connection.execute(find_table).fetchone()[0], "the agent's table")
            connection.execute(CREATE_WILDCARD.format(body=RESULTS[kind]))
            connection.execute(REPLACE_SAVED_SIZE + REPLACE_BLOCKERS)
            wait_for_query(cluster, name, "RETURNING pg_column_size")
            if kind != "empty":  # No row means that the value has not changed.
                wait_for_agent_warning(cluster, name, "cannot save or restore its state")
            connection.execute("BEGIN; CREATE ROLE clerk; PREPARE TRANSACTION 'blocker'")
            cluster.run("tenant", "branch", name, branch_name, "--no-start")
            connection.execute("ROLLBACK PREPARED 'blocker'")
            connection.execute(REPLACE_SCHEMA_CHECK)
        with contextlib.suppress(psycopg.OperationalError):
            cluster.connect(branch_name, connect_timeout=2).close()
        wait_for_query(cluster, branch_name, "SELECT DISTINCT prepared.gid")
        cluster.run("tenant", "delete", branch_name)
        cluster.swap(name)
        wait_for_query(cluster, name, "WHERE nspname = 'baton_agent'")
        assert cluster.query("SELECT 1", name=name) == [(1,)]

    with ThreadPoolExecutor(len(RESULTS)) as executor:
        list(executor.map(run_queries, RESULTS))
    assert cluster.query("SELECT 1") == [(1,)]
    assert get_agent_pids(cluster) == agent_pids


def test_agent_does_not_call_functions_of_an_ordinary_role(shared_cluster):
    cluster = shared_cluster
    cluster.create_tenant("shop")
    cluster.query("DROP DATABASE postgres WITH (FORCE)", name="shop", admin=True)
    cluster.query("CREATE DATABASE staging", name="shop")
    body = "RETURNS bytea LANGUAGE plpgsql AS $$ BEGIN ALTER ROLE app SUPERUSER; RETURN ''; END $$"
    with connect_to_database(cluster, "shop", "staging", admin=False) as connection:
        connection.execute(
            f"""CREATE SCHEMA baton_agent;
            CREATE TABLE baton_agent.saved_state
              AS SELECT unnest('{{counters,hot_pages}}'::text[]) name, ''::bytea value;
            CREATE FUNCTION baton_agent.export_counters(oid, oid) {body};
            CREATE FUNCTION baton_agent.import_counters(bytea) {body};
            CREATE FUNCTION baton_agent.export_hot_pages() {body};
            CREATE FUNCTION baton_agent.import_hot_pages(bytea, int) {body}"""
        )
    cluster.query("ALTER DATABASE staging RENAME TO postgres", name="shop")
    cluster.swap("shop")

    # The agent restores its state before it suspends a tenant.
    wait_for_suspension(cluster, "shop")
    assert cluster.query("SHOW is_superuser", name="shop") == [("off",)]


def test_rotation_ignores_the_iteration_count_of_the_tenant(shared_cluster):
    shared_cluster.create_tenant("iterations", settings={"scram_iterations": "200000"})
    shared_cluster.run("tenant", "set", "iterations", "--rotate-passwords")

    statement = "SELECT split_part(rolpassword, ':', 1) FROM pg_authid WHERE rolname = 'app'"
    assert shared_cluster.query(statement, name="iterations", admin=True) == [("SCRAM-SHA-256$4096",)]


@pytest.mark.parametrize(
    "name, statement",
    [
        ("latin", "CREATE ROLE prüfer LOGIN PASSWORD 'secret'"),
        ("long", "UPDATE pg_authid SET rolpassword = rolpassword || repeat('A', 40000000) WHERE rolname = 'clerk'"),
    ],
    ids=["latin", "long"],
)
def test_tenant_with_an_unusual_login_is_suspended(shared_cluster, name, statement):
    cluster = shared_cluster
    cluster.create_tenant(name)
    cluster.query(
        "CREATE DATABASE legacy ENCODING LATIN1 LOCALE 'C' LOCALE_PROVIDER libc TEMPLATE template0", name=name
    )
    with connect_to_database(cluster, name, "legacy", client_encoding="UTF8") as connection:
        connection.execute(f"CREATE ROLE clerk LOGIN PASSWORD 'secret'; {statement}")

    # The suspension itself takes a term.
    assert wait_for_suspension(cluster, name) <= 1
    assert cluster.query("SELECT 1", name=name) == [(1,)]


def test_branch_rolls_back_a_blocker_whose_identifier_is_not_utf8(shared_cluster):
    cluster = shared_cluster
    cluster.create_tenant("prepared", settings={"max_prepared_transactions": "4"})
    cluster.query(
        "CREATE DATABASE legacy ENCODING LATIN1 LOCALE 'C' LOCALE_PROVIDER libc TEMPLATE template0", name="prepared"
    )
    with connect_to_database(cluster, "prepared", "legacy", client_encoding="UTF8") as connection:
        connection.execute("BEGIN; CREATE ROLE clerk; PREPARE TRANSACTION 'prüfung'")

    cluster.run("tenant", "branch", "prepared", "copy", timeout=60)
    assert cluster.query("SELECT count(*) FROM pg_prepared_xacts", name="copy") == [(0,)]
