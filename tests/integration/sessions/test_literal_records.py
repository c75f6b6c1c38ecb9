"""A literal keeps its value wherever a dedicated backend would keep its plan."""

import itertools

import psycopg
import pytest

from support.plain_postgres import run_plain_postgres
from support.storage import get_value

TENANT_NUMBERS = itertools.count()
CREATE_INLINED_FUNCTION = "CREATE OR REPLACE FUNCTION {}() RETURNS timestamp LANGUAGE sql AS $$ SELECT {} $$"


@pytest.fixture
def tenant_name(shared_cluster):
    """Each test has its own tenant, because another session's DDL can invalidate all plans."""
    name = f"literals_{next(TENANT_NUMBERS)}"
    shared_cluster.create_tenant(name, settings={"shared_buffers": "16MB"})
    return name


@pytest.fixture
def session(shared_cluster, tenant_name):
    with shared_cluster.connect(tenant_name) as connection:
        connection.prepare_threshold = None
        yield connection


def test_trigger_keeps_its_literal_with_another_transition_table_size(shared_cluster, tenant_name, session):
    session.execute(
        """CREATE TABLE item (id int) WITH (autovacuum_enabled = off);
        CREATE TABLE audit (change_time timestamptz) WITH (autovacuum_enabled = off);
        CREATE FUNCTION audit_items() RETURNS trigger LANGUAGE plpgsql
          AS $$ BEGIN INSERT INTO audit SELECT timestamptz 'now' FROM added; RETURN NULL; END $$;
        CREATE TRIGGER audit_items AFTER INSERT ON item REFERENCING NEW TABLE AS added EXECUTE FUNCTION audit_items()"""
    )
    session.execute("INSERT INTO item VALUES (1)")
    shared_cluster.swap(tenant_name)
    session.execute("INSERT INTO item VALUES (2), (3)")
    assert get_value(session, "SELECT count(DISTINCT change_time) FROM audit") == 1


@pytest.mark.parametrize("search_path", ["public", "public, pg_temp"])
def test_only_the_first_temporary_table_converts_a_literal_again(session, search_path):
    # The lock pins the session: the creation of another backend's temporary schema would invalidate all plans.
    session.execute(f"SET search_path = {search_path}; SELECT pg_advisory_lock(1)")
    session.execute("PREPARE read_time AS SELECT timestamptz 'now'")
    initial_value = get_value(session, "EXECUTE read_time")
    create_table = "CREATE TEMP TABLE scratch () ON COMMIT DROP"
    session.execute(create_table)
    later_values = set()
    for _ in range(2):
        with session.transaction():
            session.execute(create_table)
            later_values.add(get_value(session, "EXECUTE read_time"))
        later_values.add(get_value(session, "EXECUTE read_time"))
    assert len(later_values) == 1 and initial_value not in later_values


def test_large_statement_keeps_its_literal_until_its_table_changes(shared_cluster, tenant_name, session):
    session.execute("CREATE TABLE item WITH (autovacuum_enabled = off) AS SELECT 'a' AS label")
    session.execute(f"PREPARE read_time AS SELECT timestamptz 'now' FROM item WHERE label <> '{'x' * (4 << 20)}'")
    initial_value = get_value(session, "EXECUTE read_time")
    shared_cluster.swap(tenant_name)
    assert get_value(session, "EXECUTE read_time") == initial_value

    session.execute("ALTER TABLE item ADD weight int")
    shared_cluster.swap(tenant_name)
    assert get_value(session, "EXECUTE read_time") > initial_value


@pytest.mark.parametrize("statement", ["EXECUTE read_time", "EXECUTE read_times", "SELECT read_time()"])
def test_inlined_function_keeps_its_literal_until_an_invalidation(shared_cluster, tenant_name, session, statement):
    create_inner_function = CREATE_INLINED_FUNCTION.format("get_inner_time", "timestamp 'now'")
    session.execute(
        f"""{create_inner_function}; {CREATE_INLINED_FUNCTION.format("get_time", "get_inner_time()")};
        CREATE FUNCTION list_times() RETURNS SETOF timestamp STABLE LANGUAGE sql AS 'SELECT get_inner_time()';
        CREATE FUNCTION read_time() RETURNS timestamp LANGUAGE plpgsql AS 'BEGIN RETURN get_time(); END'"""
    )
    session.execute("PREPARE read_time AS SELECT get_time(); PREPARE read_times AS SELECT * FROM list_times()")
    value = get_value(session, statement)
    for invalidation in (create_inner_function, "DISCARD PLANS"):
        shared_cluster.swap(tenant_name)
        assert get_value(session, statement) == value
        session.execute(invalidation)
        previous_value, value = value, get_value(session, statement)
        assert value > previous_value


def test_inlined_function_keeps_the_settings_of_each_prepared_statement(shared_cluster, tenant_name, session):
    session.execute(CREATE_INLINED_FUNCTION.format("get_time", "timestamp '01/02/2003'"))
    session.execute("PREPARE first AS SELECT get_time(); PREPARE second AS SELECT get_time()")
    session.execute("EXECUTE first; SET DateStyle = DMY; EXECUTE second")
    shared_cluster.swap(tenant_name)
    assert [get_value(session, f"EXECUTE {name}").day for name in ("first", "second")] == [2, 1]

    session.execute("DEALLOCATE first; PREPARE first AS SELECT get_time()")
    assert get_value(session, "EXECUTE first").day == 1


def test_prepared_statement_keeps_a_renamed_enum_label_after_a_swap(shared_cluster, tenant_name, session):
    session.execute("CREATE TYPE state AS ENUM ('sent')")
    session.execute("PREPARE read_state AS SELECT state 'sent'")
    session.execute("ALTER TYPE state RENAME VALUE 'sent' TO 'shipped'; EXECUTE read_state")
    shared_cluster.run("tenant", "swap", tenant_name)
    assert get_value(session, "EXECUTE read_state") == "shipped"


def test_swap_replaces_a_dropped_enum_as_an_invalidation_does(shared_cluster, tenant_name, session):
    def compare_labels(connection, invalidate_plans):
        connection.execute("CREATE TYPE state AS ENUM ('sent', 'lost')")
        connection.execute("PREPARE compare AS SELECT state 'sent' < 'lost'; EXECUTE compare")
        connection.execute("DROP TYPE state; CREATE TYPE state AS ENUM ('lost', 'sent')")
        invalidate_plans()
        return get_value(connection, "EXECUTE compare")

    with run_plain_postgres("app") as url, psycopg.connect(url, autocommit=True) as connection:
        expected_result = compare_labels(connection, lambda: connection.execute("CREATE SCHEMA unrelated"))

    assert compare_labels(session, lambda: shared_cluster.swap(tenant_name)) is expected_result is False


def test_value_that_ddl_has_made_invalid_is_converted_again(shared_cluster, tenant_name, session):
    create_configuration = "CREATE SCHEMA search; CREATE TEXT SEARCH CONFIGURATION search.own (COPY = english)"
    session.execute(f"{create_configuration}; CREATE TYPE pair AS (id int, label int)")
    session.execute("PREPARE parse_text AS SELECT to_tsvector('search.own', 'parcels')")
    session.execute("PREPARE read_pair AS SELECT '(1,2000000000)'::pair::text")
    session.execute(f"DROP SCHEMA search CASCADE; {create_configuration}")
    session.execute("ALTER TYPE pair ALTER ATTRIBUTE label TYPE text")
    shared_cluster.swap(tenant_name)
    assert get_value(session, "EXECUTE parse_text") == "'parcel':1"
    assert get_value(session, "EXECUTE read_pair") == "(1,2000000000)"


@pytest.mark.parametrize(
    "first_request, definition, arguments, later_request",
    [
        ("SELECT", "INSERT INTO contract (start_date) VALUES ('01/02/2003')", "", "SELECT nextval('contract_id_seq')"),
        ("SELECT", "INSERT INTO contract SELECT $1, '01/02/2003'", "(1)", "SELECT"),
        ("CREATE TEMP TABLE scratch () ON COMMIT DROP", "INSERT INTO contract VALUES (1, '01/02/2003')", "", "SELECT"),
    ],
    ids=["locked_sequence", "inferred_type", "temporary_schema"],
)
def test_literal_keeps_its_value_whatever_the_session_has_done(
    shared_cluster, tenant_name, session, first_request, definition, arguments, later_request
):
    session.execute("CREATE TABLE contract (id serial, start_date date) WITH (autovacuum_enabled = off)")
    session.execute(first_request)
    session.execute(f"PREPARE add_contract AS {definition} RETURNING start_date")
    value = get_value(session, f"EXECUTE add_contract{arguments}")
    session.execute("SET DateStyle = DMY")
    shared_cluster.swap(tenant_name)

    session.execute(f"BEGIN; {later_request}")
    assert get_value(session, f"EXECUTE add_contract{arguments}") == value
