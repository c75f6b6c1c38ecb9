"""Sessions get the same replies from pooled backends as from the dedicated backends of plain PostgreSQL."""

import collections
import os
import random
import zlib

import psycopg
import pytest
from psycopg.conninfo import conninfo_to_dict, make_conninfo

from support.computes import crash_primary
from support.plain_postgres import run_plain_postgres
from support.protocol_client import SYNC, ProtocolClient, encode_close, encode_describe, encode_execution, encode_parse
from support.session_operations import ALL_WEIGHTS, CREATE_SCHEMA, PORTABLE_WEIGHTS, STARTUP_PARAMETERS, make_request
from support.session_pair import SessionPair

SEED_COUNT = int(os.environ.get("BATON_DIFFERENTIAL_SEED_COUNT", 3))


@pytest.fixture(scope="module")
def urls(shared_cluster):
    pooled_url = shared_cluster.get_url(admin=True)
    with run_plain_postgres(conninfo_to_dict(pooled_url)["user"]) as plain_url:
        with psycopg.connect(plain_url, autocommit=True) as connection:
            connection.execute("CREATE DATABASE main")
        urls = [pooled_url, make_conninfo(plain_url, dbname="main")]
        for url in urls:
            with psycopg.connect(url) as connection:
                connection.execute(CREATE_SCHEMA)
        yield urls


@pytest.fixture
def connect(urls):
    sessions = []

    def connect_pair(admin=False, **parameters):
        sessions.append(SessionPair(urls, **({} if admin else {"user": "courier", "password": "secret"}) | parameters))
        return sessions[-1]

    yield connect_pair
    for session in sessions:
        session.close()


def run_random_requests(connect, seed, weights, request_count, interruptions=()):
    """Returns the sessions that each backend was seen to serve."""
    generator = random.Random(seed)

    def open_session():
        session = connect(admin=generator.random() < 0.4, **generator.choice(STARTUP_PARAMETERS))
        session.query(f"SELECT setseed({generator.random()})")
        return session

    sessions = [open_session() for _ in range(8)]
    # Their transactions occupy backends, which forces the other sessions onto different ones.
    blockers = [connect(admin).pooled for admin in (False, True) * 2]
    sessions_by_backend = collections.defaultdict(set)
    for interrupt in [lambda: None, *interruptions]:
        interrupt()
        for _ in range(request_count):
            index, draw = generator.randrange(len(sessions)), generator.random()
            sessions[index].execute(make_request(generator, weights))
            if draw < 0.01:
                # Locks are released some time after a disconnect, so the session releases them itself.
                sessions[index].execute("ROLLBACK; SELECT pg_advisory_unlock_all()")
                sessions[index].close()
                sessions[index] = open_session()
            elif draw < 0.05:
                sessions_by_backend[sessions[index].get_backend()].add(sessions[index])
            elif draw < 0.25:
                generator.choice(blockers).execute(generator.choice(["BEGIN; SELECT 1", "ROLLBACK"]))
        for session in sessions + blockers:
            session.execute("ROLLBACK; SELECT pg_advisory_unlock_all()")
    sessions_by_backend.pop(None, None)
    return sessions_by_backend


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_requests_get_equal_replies(connect, seed):
    sessions_by_backend = run_random_requests(connect, seed, ALL_WEIGHTS, request_count=2500)

    assert max(map(len, sessions_by_backend.values())) >= 3
    backend_counts = collections.Counter(session for sessions in sessions_by_backend.values() for session in sessions)
    assert sum(count > 1 for count in backend_counts.values()) >= 3


def test_random_requests_get_equal_replies_across_swaps_and_crashes(connect, shared_cluster):
    interruptions = [shared_cluster.swap, lambda: crash_primary(shared_cluster)] * 2
    run_random_requests(connect, 0, PORTABLE_WEIGHTS, request_count=500, interruptions=interruptions)


def move_to_another_backend(connect, session):
    backend = session.get_backend()
    for _ in range(50):
        connect().pooled.query("BEGIN; SELECT 1")
        if session.get_backend() != backend:
            return
    pytest.fail(f"the session stays on backend={backend}")


@pytest.mark.parametrize("statement", ["SELECT extract(epoch FROM '01/02/2003'::timestamptz)", "SELECT get_epoch()"])
def test_shared_plans_keep_no_literal_of_another_session(connect, statement):
    connect().query(
        "CREATE OR REPLACE FUNCTION get_epoch() RETURNS numeric LANGUAGE plpgsql"
        " AS $$ BEGIN RETURN extract(epoch FROM '01/02/2003'::timestamptz); END $$"
    )
    sessions = [connect(options=f"-c {setting}") for setting in ("TimeZone=UTC", "TimeZone=Japan", "DateStyle=DMY")]
    for session in sessions:
        session.query(encode_parse("s", statement) + SYNC)

    assert len({session.query(encode_execution("s") + SYNC)[0] for session in sessions * 3}) == 3


LITERALS = (
    "extract(epoch FROM '01/02/2003'::timestamptz), '02/13/2003'::date - '2003-01-01', '-1 2:00'::interval < '-1 day',"
    " extract(epoch FROM ('{01/02/2003 04:05}'::timestamptz[])[1]), upper('[01/02/2003,03/02/2003)'::daterange)"
    " - '2003-01-01', extract(timezone FROM '10:00'::timetz), extract(epoch FROM interval '-1:30' minute to second)"
)
CHANGE_LITERAL_SETTINGS = "SET TimeZone = Japan; SET DateStyle = 'SQL, DMY'; SET IntervalStyle = sql_standard"


def test_literals_keep_their_meaning_on_other_backends_and_computes(connect, shared_cluster):
    session, other = connect(), connect()
    for client in (session, other):
        client.query("SET TimeZone = UTC")
        client.query(encode_parse("s", f"SELECT {LITERALS}, $1 > 0") + SYNC)
    expected = other.query("EXECUTE s(1)")
    session.query(CHANGE_LITERAL_SETTINGS)

    for move in (lambda: move_to_another_backend(connect, session), lambda: crash_primary(shared_cluster)):
        move()
        assert session.query("EXECUTE s(1)") == other.query("EXECUTE s(1)") == expected
    assert "out of range" in session.get_error("DISCARD PLANS; EXECUTE s(1)")


def test_now_keeps_the_time_of_its_analysis(connect, shared_cluster):
    session = connect().pooled
    session.query("PREPARE s AS SELECT 'now'::timestamptz")
    for _ in range(2):
        expected = session.query("EXECUTE s")
        shared_cluster.swap()
        assert session.query("EXECUTE s") == expected
        assert session.query("DISCARD PLANS; EXECUTE s") != expected


@pytest.mark.parametrize(("own_role", "other_role"), [("origin", "replica"), ("replica", "origin")])
def test_now_outlasts_the_replication_role_of_another_session(shared_cluster, own_role, other_role):
    with shared_cluster.connect(admin=True) as session, shared_cluster.connect(admin=True) as other:
        session.execute(f"SET session_replication_role = {own_role}")
        session.execute("PREPARE s AS SELECT 'now'::timestamptz")
        expected = session.execute("EXECUTE s").fetchall()
        for scope in 5 * ["LOCAL"] + 5 * ["SESSION"]:
            other.execute(f"BEGIN; SET {scope} session_replication_role = {other_role}; COMMIT")
            assert session.execute("EXECUTE s").fetchall() == expected


@pytest.mark.parametrize(
    "change",
    [
        "",
        "SET search_path = first, public",
        "DISCARD PLANS",
        "ALTER TABLE {0} ADD weight int",
        "CREATE INDEX ON {0} (id)",
        "GRANT SELECT ON {0} TO PUBLIC",
        "ANALYZE {0}",
        "ALTER FUNCTION check_{0} COST 5",
        "CREATE OPERATOR ### (RIGHTARG = int, FUNCTION = check_{0})",
    ],
)
def test_literal_is_converted_again_after_a_change_on_another_backend(connect, change):
    table = f"dated_{zlib.crc32(change.encode())}"
    session = connect()
    session.query(
        f"""CREATE TABLE {table} WITH (autovacuum_enabled = off) AS SELECT 1 AS id;
        CREATE FUNCTION check_{table}(int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN true; END'"""
    )
    session.query(f"PREPARE s AS SELECT extract(day FROM '01/02/2003'::date) FROM {table} WHERE check_{table}(id)")
    session.query(f"SET DateStyle = DMY; {change.format(table)}")

    for _ in range(2):
        move_to_another_backend(connect, session)
        assert session.query("EXECUTE s") == [("1" if change else "2",)]
        session.query("SET DateStyle = MDY")


@pytest.mark.parametrize(
    "condition, change",
    [
        ("day = '20030102'", "ALTER TABLE {0} ALTER day TYPE int USING 20030102"),
        (
            "check_{0}('20030102')",
            "CREATE FUNCTION check_{0}(int) RETURNS bool RETURN true; DROP FUNCTION check_{0}(date)",
        ),
        ("'20030102' IN (day, day_number)", "SELECT"),
    ],
    ids=["column", "function", "two_types"],
)
@pytest.mark.parametrize("protocol", ["simple", "extended"])
def test_literal_of_another_type_is_converted_from_its_own_text(connect, condition, change, protocol):
    table = f"retyped_{protocol}_{zlib.crc32(condition.encode())}"
    session = connect()
    session.query(
        f"""CREATE TABLE {table} AS SELECT date '2003-01-02' AS day, 1 AS day_number;
        CREATE FUNCTION check_{table}(date) RETURNS bool RETURN true"""
    )
    session.query(f"PREPARE s AS SELECT count(*) FROM {table} WHERE {condition.format(table)}")
    session.query(f"SET exit_on_error = {protocol == 'extended'}; {change.format(table)}")

    for _ in range(2):
        move_to_another_backend(connect, session)
        assert session.query("EXECUTE s" if protocol == "simple" else encode_execution("s") + SYNC) == [("1",)]


# Each setting changes the value of its expression, or makes its literal invalid.
LITERAL_SETTINGS = {
    "extract(day FROM '01/02/2003'::date)": "DateStyle = DMY",
    "extract(day FROM '02/13/2003'::date)": "DateStyle = DMY",
    "extract(day FROM ('(1,01/02/2003)'::dated).day)": "DateStyle = DMY",
    "'01/02/2003' BETWEEN date '2003-01-01' AND timestamp '2003-01-05'": "DateStyle = DMY",
    "extract(epoch FROM '2003-01-02'::timestamptz)": "TimeZone = Japan",
    "extract(epoch FROM '2003-01-02 00:00 IST'::timestamptz)": "timezone_abbreviations = 'India'",
    "('{-1 2:00}'::interval[])[1] < '-1 day'": "IntervalStyle = sql_standard",
    "('{NULL}'::text[])[1] IS NULL": "array_nulls = off",
    "'text'::xml IS DOCUMENT": "xmloption = document",
    "1 = NULL": "transform_null_equals = on",
}


def execute_and_keep_unnamed_statement(session, statement):
    return session.query(encode_close("other") + encode_parse("other", statement) + encode_execution("other") + SYNC)


@pytest.mark.parametrize("kind", ["named", "unnamed", "function", "procedure_argument"])
def test_literals_of_all_types_keep_their_values(connect, shared_cluster, kind):
    connect().query(
        f"""CREATE TABLE IF NOT EXISTS dated (id int, day date);
        CREATE PROCEDURE return_{kind}(INOUT value text) LANGUAGE sql AS 'SELECT value'"""
    )
    statement_name, sessions = "" if kind == "unnamed" else "s", []
    request = encode_execution(statement_name) + SYNC
    for index, (expression, setting) in enumerate(LITERAL_SETTINGS.items()):
        session, statement = connect(), f"SELECT {expression}"
        if kind == "function":
            statement = f"SELECT get_literal_{index}()"
            session.query(
                f"""CREATE FUNCTION get_literal_{index}() RETURNS text LANGUAGE plpgsql
                AS $$ BEGIN RETURN {expression}; END $$"""
            )
        elif kind == "procedure_argument":
            statement = f"CALL return_{kind}(({expression})::text)"
        session.query(encode_parse(statement_name, statement) + request)
        execute_and_keep_unnamed_statement(session, f"SET {setting}")
        sessions.append(session)

    for move in (lambda: None, lambda: crash_primary(shared_cluster)):
        move()
        for session in sessions:
            connect().pooled.query("BEGIN; SELECT 1")  # It occupies the backend that was used last.
            session.query(request)
            execute_and_keep_unnamed_statement(
                session, "SELECT name, setting FROM pg_settings WHERE name = 'DateStyle'"
            )
    for session in sessions:
        execute_and_keep_unnamed_statement(session, "DISCARD PLANS")
        session.execute(request)


def prepare_in_each_way(connect, name, expression):
    """Returns pairs of a session and a request that evaluates `expression`, in which $1 is an integer."""
    connect().query(
        f"""CREATE FUNCTION interpret_{name}(int) RETURNS text LANGUAGE plpgsql
          AS $$ BEGIN RETURN (SELECT {expression} WHERE $1 > 0); END $$;
        CREATE FUNCTION inline_{name}(int) RETURNS text LANGUAGE sql AS $$ SELECT ({expression})::text $$"""
    )
    executions = []
    statements = [("s", expression), ("", expression), ("s", f"interpret_{name}($1)"), ("s", f"inline_{name}($1)")]
    for statement_name, column in statements:
        session = connect()
        session.query(encode_parse(statement_name, f"SELECT {column} WHERE $1 > 0", [23]) + SYNC)
        executions.append((session, encode_execution(statement_name, "1") + SYNC))
    return executions


def execute_on_other_backends(connect, cluster, executions):
    """Returns the distinct results."""
    results = set()
    for move in (lambda: None, lambda: crash_primary(cluster)):
        move()
        for session, request in executions:
            connect().pooled.query("BEGIN; SELECT 1")  # It occupies the backend that was used last.
            results.update(session.query(request))
    return results


def test_literals_keep_denoting_renamed_objects(connect, shared_cluster):
    owner = connect()
    owner.query(
        """CREATE TYPE state AS ENUM ('sent', 'lost'); CREATE TYPE parcel AS (id int, state state);
        CREATE DOMAIN final_state AS state; CREATE TYPE states AS RANGE (subtype = state);
        CREATE FUNCTION weigh() RETURNS int RETURN 1; CREATE TEXT SEARCH CONFIGURATION labels (COPY = simple)"""
    )
    literals = (
        "concat_ws(' ', state 'sent', '{lost,sent}'::state[], parcel '(1,sent)', final_state 'sent',"
        " states '[sent,lost]', regproc 'weigh', regconfig 'labels')"
    )
    executions = prepare_in_each_way(connect, "renamed", literals)
    # The sixth execution builds the generic plan.
    for session, request in executions * 6:
        session.query(request)
    owner.query(
        """ALTER TYPE state RENAME VALUE 'sent' TO 'shipped'; ALTER TYPE state RENAME VALUE 'lost' TO 'sent';
        ALTER FUNCTION weigh RENAME TO measure; ALTER TEXT SEARCH CONFIGURATION labels RENAME TO tags"""
    )

    expected = "shipped {sent,shipped} (1,shipped) shipped [shipped,sent] measure tags"
    assert execute_on_other_backends(connect, shared_cluster, executions) == {(expected,)}


def test_literals_are_converted_again_after_two_schemas_are_exchanged(connect, shared_cluster):
    admin = connect(admin=True)
    for schema, source in (("shop", "english"), ("next", "simple")):
        admin.query(
            f"""CREATE SCHEMA {schema} AUTHORIZATION courier;
            CREATE TEXT SEARCH CONFIGURATION {schema}.words (COPY = {source})"""
        )
    executions = prepare_in_each_way(connect, "exchanged", "to_tsvector('shop.words', 'parcels')")
    for session, request in executions * 6:
        session.query(request)
    admin.query("ALTER SCHEMA shop RENAME TO former; ALTER SCHEMA next RENAME TO shop")

    assert execute_on_other_backends(connect, shared_cluster, executions) == {("'parcels':1",)}


@pytest.mark.parametrize("execution_count, expected_day", [(3, "1"), (6, "2")])
def test_statement_gets_its_generic_plan_at_the_same_execution(connect, shared_cluster, execution_count, expected_day):
    name = f"day_{execution_count}"
    connect().query(
        f"CREATE FUNCTION {name}() RETURNS int LANGUAGE sql AS $$ SELECT extract(day FROM date '01/02/2003') $$"
    )
    executions = prepare_in_each_way(connect, name, f"{name}()")
    for session, request in executions * execution_count:
        session.query(request)

    for date_style in ("DMY", "DMY", "MDY"):
        for session, _ in executions:
            # A new generic plan would cost more than the earlier custom plans.
            settings = f"set_config('DateStyle', '{date_style}', false)"
            settings += ", set_config('cpu_tuple_cost', '1e6', false)" * (execution_count > 5)
            execute_and_keep_unnamed_statement(session, f"SELECT {settings}")
        assert execute_on_other_backends(connect, shared_cluster, executions) == {(expected_day,)}


def test_each_expression_of_a_function_keeps_its_literal_for_each_session(connect):
    day = "extract(day FROM '01/02/2003'::date)"
    creation = f"""CREATE OR REPLACE FUNCTION get_day(is_first bool) RETURNS int LANGUAGE plpgsql
        AS $$ BEGIN IF is_first THEN RETURN {day}; ELSE RETURN {day}; END IF; END $$"""
    session, other = connect(), connect()
    session.query(creation)
    other.query("SELECT get_day(true), get_day(false)")
    session.query("SELECT get_day(true); SET DateStyle = DMY; SELECT get_day(false)")

    for date_style in ("MDY", "DMY"):
        move_to_another_backend(connect, session)
        for client, expected in [(other, ("2", "2")), (session, ("2", "1"))] * 2:
            assert client.query(f"SET DateStyle = {date_style}; SELECT get_day(true), get_day(false)") == [expected]
    other.query(creation)
    assert session.query("SELECT get_day(true), get_day(false)") == [("1", "1")]


def test_function_keeps_the_time_of_its_analysis(connect, shared_cluster):
    session = connect().pooled
    session.query(
        "CREATE FUNCTION get_first_time() RETURNS timestamptz LANGUAGE plpgsql"
        " AS $$ BEGIN RETURN 'now'::timestamptz; END $$"
    )
    expected = session.query("SELECT get_first_time()")
    connect().pooled.query("SELECT get_first_time(); DISCARD PLANS")
    assert session.query("SELECT get_first_time()") == expected
    shared_cluster.swap()
    assert session.query("SELECT get_first_time(), 'now'::timestamptz = now()") == [(*expected[0], "t")]
    assert session.query("DISCARD PLANS; SELECT get_first_time() = now()") == [("t",)]


def test_only_the_own_replication_role_renews_literals(connect):
    session, other = connect(admin=True).pooled, connect(admin=True).pooled
    session.query("PREPARE s AS SELECT 'now'::timestamptz")
    expected = session.query("EXECUTE s")
    # An unchanged value of `other` still changes the backend's setting at each switch between the sessions.
    for role in ("replica", "replica", "origin", "local") * 3:
        other.query(f"SET session_replication_role = {role}")
        assert session.query("EXECUTE s") == expected
    session.query("SET session_replication_role = replica")
    other.query("SELECT 1")
    renewed = session.query("EXECUTE s")
    assert renewed > expected
    other.query("SELECT 1")
    assert session.query("EXECUTE s") == renewed


def test_literal_keeps_its_value_after_a_lock_timeout_on_another_backend(connect):
    session, locker = connect(), connect()
    session.query("CREATE TABLE locked WITH (autovacuum_enabled = off) AS SELECT 1 AS id")
    session.query("PREPARE s AS SELECT extract(day FROM '01/02/2003'::date) FROM locked; SET DateStyle = DMY")
    locker.query("BEGIN; LOCK locked")
    move_to_another_backend(connect, session)

    # The transaction block keeps the session on the backend whose analysis fails.
    assert "lock timeout" in session.get_error("BEGIN; SAVEPOINT attempt; SET lock_timeout = 1; EXECUTE s")
    locker.query("ROLLBACK")
    assert session.query("ROLLBACK TO attempt; EXECUTE s") == [("2",)]


def test_literals_are_converted_again_when_postgresql_does_so(connect):
    session = connect()
    session.query(
        """CREATE FUNCTION stage_batch() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN
          CREATE TEMP TABLE batch (load_time timestamptz) ON COMMIT DROP;
          INSERT INTO batch VALUES ('now');
          RETURN (SELECT load_time = now() FROM batch);
        END $$;
        PREPARE s AS SELECT '2027-01-01 09:00'::timestamptz::time FROM item"""
    )
    for schema, zone in (("first", "Europe/London"), ("second", "Asia/Tokyo")):
        session.query(f"SET search_path = {schema}; SET TimeZone = '{zone}'")
        assert session.query("EXECUTE s; SELECT public.stage_batch()") == [("09:00:00",), ("t",)]


def test_transaction_statistics_omit_other_sessions(connect):
    session, other = (connect(admin=True, options="-c track_functions=all") for _ in range(2))
    session.query(
        """CREATE TABLE counted (id int);
        CREATE FUNCTION add_row() RETURNS void LANGUAGE plpgsql AS $$ BEGIN INSERT INTO counted VALUES (1); END $$"""
    )
    # Only a backend that has changed sessions this often leaves counts unreported.
    for _ in range(30_000):
        other.pooled.execute("")
    observation = (
        "SELECT add_row(); SELECT seq_scan, n_tup_ins, pg_stat_get_xact_function_calls('add_row'::regproc)"
        " FROM pg_stat_xact_user_tables WHERE relname = 'counted'"
    )
    for _ in range(200):
        other.pooled.query("SELECT add_row(); SELECT FROM counted LIMIT 1")
        assert session.pooled.query(observation)[-1] == ("0", "1", "1")


def test_shared_plans_keep_no_folded_setting_of_another_session(connect):
    connect().query(
        "CREATE FUNCTION get_user_id() RETURNS text IMMUTABLE LANGUAGE plpgsql"
        " AS $$ BEGIN RETURN current_setting('app.user_id'); END $$"
    )
    sessions = {user_id: connect(options=f"-c app.user_id={user_id}") for user_id in "123"}
    for session in sessions.values():
        session.query("PREPARE s AS SELECT get_user_id()")

    for user_id, session in list(sessions.items()) * 3:
        assert session.query("EXECUTE s") == [(user_id,)]


def test_later_session_does_not_get_an_earlier_value_of_now(connect):
    connect().query(
        """CREATE FUNCTION get_now() RETURNS timestamptz LANGUAGE plpgsql AS $$ BEGIN RETURN 'now'::timestamptz; END $$;
        CREATE FUNCTION inline_now() RETURNS timestamptz LANGUAGE sql AS $$ SELECT 'now'::timestamptz $$"""
    )
    for _ in range(5):
        assert connect().query("PREPARE s AS SELECT get_now() = now(), inline_now() = now(); EXECUTE s") == [("t", "t")]


@pytest.mark.parametrize("schema", ["first", "pg_temp"])
@pytest.mark.parametrize("separator", [";", "; COMMIT;"])
def test_later_session_resolves_names_again(connect, schema, separator):
    earlier, later = (connect(options="-c search_path=first,public") for _ in range(2))
    earlier.query(
        "DROP TABLE IF EXISTS public.hidden, first.hidden; CREATE TABLE public.hidden AS SELECT 'old' AS origin;"
        "CREATE OR REPLACE FUNCTION get_origin() RETURNS text LANGUAGE plpgsql"
        " AS $$ BEGIN RETURN (TABLE hidden); END $$"
    )
    assert earlier.query("CREATE TEMP TABLE other () ON COMMIT DROP; SELECT get_origin()") == [("old",)]

    creation = f"CREATE TABLE {schema}.hidden AS SELECT 'new' AS origin"
    assert later.query(f"{creation}{separator} SELECT get_origin()") == [("new",)]


def test_statement_keeps_its_result_type_on_another_backend(connect):
    earlier, later = connect(), connect()
    earlier.query("CREATE TABLE widened AS SELECT 1 AS a")
    earlier.query(encode_parse("s", "TABLE widened") + SYNC)
    later.query("ALTER TABLE widened ADD b int")
    later.query(encode_parse("s", "TABLE widened") + SYNC)
    move_to_another_backend(connect, earlier)

    for request in (encode_execution("s"), encode_describe("s")):
        assert earlier.get_error(request + SYNC) == "cached plan must not change result type"
    assert later.query(encode_execution("s") + SYNC) == [("1", None)]


def test_session_has_more_statements_than_a_backend_caches(connect):
    session, indexes = connect(), range(3000)
    for first in indexes[::100]:
        session.query(b"".join(encode_parse(f"s{i}", f"SELECT {i}") for i in range(first, first + 100)) + SYNC)

    for index in indexes[::7]:
        assert session.query(f"EXECUTE s{index}") == [(str(index),)]


def test_session_keeps_a_role_that_was_renamed_and_revoked(connect):
    admin, session = connect(admin=True), connect()
    admin.query("CREATE ROLE seasonal ROLE courier")
    session.query("SET ROLE seasonal")
    admin.query("REVOKE seasonal FROM courier; ALTER ROLE seasonal RENAME TO retired; CREATE ROLE seasonal SUPERUSER")
    move_to_another_backend(connect, session)

    assert session.query("SELECT current_user, current_setting('is_superuser')") == [("retired", "off")]


def test_role_settings_apply_only_to_later_sessions(connect):
    admin, earlier = connect(admin=True), connect()
    admin.query("ALTER ROLE courier SET geqo_effort = 3")
    later = connect()
    admin.query("ALTER ROLE courier RESET geqo_effort")

    for session, expected in [(earlier, "5"), (later, "3"), (connect(), "5")] * 2:
        assert session.query("SET geqo_effort = 9; RESET geqo_effort; SHOW geqo_effort") == [(expected,)]


def test_placeholder_does_not_bypass_the_permission_of_a_library_setting(connect):
    # The backends of a new role have not loaded the library.
    connect(admin=True).query("CREATE ROLE newcomer LOGIN PASSWORD 'secret'")
    loader, session = connect(user="newcomer"), connect(user="newcomer")
    session.query("SET plpgsql.variable_conflict = use_column")
    loader.query("SELECT read_item()")

    # The warning about the rejected value comes only from the backend that loads the library.
    for client in (session.dedicated, session.pooled):
        assert client.query("DO $$ BEGIN END $$; SHOW plpgsql.variable_conflict") == [("error",)]


def test_login_trigger_runs_for_each_session(connect, urls):
    admin = connect(admin=True)
    connect().query("SELECT 1")
    admin.query(
        """CREATE SEQUENCE login_count;
        CREATE FUNCTION count_login() RETURNS event_trigger SECURITY DEFINER LANGUAGE plpgsql AS $$ BEGIN
          PERFORM set_config('app.login', nextval('login_count')::text, false);
          IF current_setting('application_name') = 'barred' THEN RAISE 'login refused'; END IF;
        END $$;
        CREATE EVENT TRIGGER count_login ON login EXECUTE FUNCTION count_login()"""
    )
    try:
        first = connect()
        for url in urls:
            with pytest.raises(ConnectionError, match="FATAL: +login refused"):
                ProtocolClient(url, user="courier", password="secret", application_name="barred")
        third = connect()
    finally:
        admin.query("DROP EVENT TRIGGER count_login")

    assert first.query("SHOW app.login") == [("1",)]
    assert third.query("SHOW app.login; SHOW application_name") == [("3",), ("",)]


@pytest.mark.parametrize("option", ["-c work_mem=invalid", "-c track_functions=all", "-c unknown=1", "-Z"])
def test_refused_startup_option_leaves_nothing_behind(connect, urls, option):
    session, messages = connect(), []
    for url in urls:
        with pytest.raises(ConnectionError) as error:
            ProtocolClient(url, user="courier", password="secret", options=f"-c app.left=1 -c geqo=off {option}")
        messages.append(str(error.value).partition("FATAL:")[2])

    assert messages[0] == messages[1] != ""
    for observer in (session, connect()):
        assert observer.query("SELECT current_setting('app.left', true), current_setting('geqo')") == [(None, "on")]
