"""A session gets nothing from a pooled backend's caches that its own backend would not have computed."""

import contextlib
import random

import psycopg
import pytest
from psycopg.conninfo import conninfo_to_dict, make_conninfo

from support.plain_postgres import run_plain_postgres
from support.protocol_client import SYNC, encode_close, encode_execution, encode_parse
from support.session_pair import SessionPair

CREATE_SCHEMA = r"""
CREATE ROLE staff;
CREATE ROLE visitor;
CREATE ROLE gateway LOGIN PASSWORD 'secret' IN ROLE staff, visitor;
CREATE SCHEMA yen CREATE TABLE invoice (total numeric(12, 0), recipient text, sender text);
CREATE SCHEMA dinar CREATE TABLE invoice (total numeric(12, 3), sender text, recipient text);
INSERT INTO yen.invoice VALUES (1, 'recipient', 'sender');
INSERT INTO dinar.invoice VALUES (1, 'sender', 'other recipient');
CREATE SCHEMA private CREATE VIEW note AS SELECT 'private' AS body;
CREATE TYPE state AS ENUM ('open', 'done');

CREATE FUNCTION get_claim(name text) RETURNS text IMMUTABLE LANGUAGE plpgsql
  AS $$ BEGIN RETURN current_setting('app.' || name); END $$;
CREATE FUNCTION get_customer() RETURNS text IMMUTABLE LANGUAGE plpgsql
  AS $$ BEGIN RETURN public.get_claim('customer'); END $$;
CREATE FUNCTION get_user_name() RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT current_user::text $$;
CREATE FUNCTION get_rate() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 19';
CREATE FUNCTION get_gross(net int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN net + get_rate(); END $$;
CREATE FUNCTION is_small(value int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT value < 5';
CREATE FUNCTION get_key(id int) RETURNS int LANGUAGE sql AS 'SELECT id + 1';
CREATE FUNCTION describe_state(state) RETURNS text LANGUAGE sql RETURN 'described';
CREATE FUNCTION get_label(value state) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN value; END $$;
CREATE FUNCTION rank_open() RETURNS bool LANGUAGE plpgsql AS $$ BEGIN RETURN 'open'::state < 'done'; END $$;
CREATE FUNCTION read_note() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN (TABLE private.note); END $$;
CREATE FUNCTION remove_digits(input text) RETURNS text LANGUAGE plpgsql
  AS $$ BEGIN RETURN regexp_replace(input, '\d', '', 'g'); END $$;
CREATE FUNCTION read_record() RETURNS text LANGUAGE plpgsql AS $$ DECLARE item record; BEGIN
  EXECUTE format('SELECT %s AS value', CASE current_setting('app.customer') WHEN 'bob' THEN '1' ELSE '1.5' END)
    INTO item;
  RETURN item.value;
END $$;
SET check_function_bodies = off;
CREATE FUNCTION round_total(amount numeric) RETURNS numeric LANGUAGE plpgsql
  AS $$ DECLARE total invoice.total%TYPE := amount; BEGIN RETURN total; END $$;
CREATE FUNCTION get_recipient() RETURNS text LANGUAGE plpgsql
  AS $$ DECLARE item invoice%ROWTYPE; BEGIN SELECT * INTO item FROM invoice; RETURN item.recipient; END $$;

CREATE FUNCTION is_customer(name text, suffix int) RETURNS bool IMMUTABLE LANGUAGE plpgsql
  AS $$ BEGIN RETURN name = current_setting('app.customer'); END $$;
CREATE OPERATOR === (LEFTARG = text, RIGHTARG = int, FUNCTION = is_customer);
CREATE FUNCTION get_name_length(state) RETURNS int IMMUTABLE LANGUAGE plpgsql
  AS $$ BEGIN RETURN length(current_setting('app.customer')); END $$;
CREATE CAST (state AS int) WITH FUNCTION get_name_length;
CREATE DOMAIN own_name AS text CHECK (VALUE = get_customer());
CREATE DOMAIN small AS int CHECK (is_small(VALUE));
CREATE TABLE parcel AS SELECT unnest('{alice,bob}'::text[]) AS customer;
ALTER TABLE parcel ENABLE ROW LEVEL SECURITY;
CREATE POLICY own_rows ON parcel USING (customer = get_customer());
CREATE TABLE claim (customer text);
SET app.customer = 'alice';
CREATE UNIQUE INDEX own_claim ON claim (customer) WHERE customer = get_customer();
GRANT ALL ON SCHEMA yen, dinar TO PUBLIC;
GRANT USAGE ON SCHEMA private TO staff;
GRANT ALL ON ALL TABLES IN SCHEMA public, yen, dinar, private TO PUBLIC;
REVOKE EXECUTE ON FUNCTION get_key FROM PUBLIC;
GRANT EXECUTE ON FUNCTION get_key TO staff;
"""

SETTING_VALUES = {
    "search_path": ["yen,public", "dinar,public"],
    "role": ["none", "staff", "visitor"],
    "app.customer": ["alice", "bob"],
    "standard_conforming_strings": ["on", "off"],
}
# Each query, with the setting whose values give it different results.
SETTING_QUERIES = {
    "SELECT round_total(12.345)": "search_path",
    "SELECT get_recipient()": "search_path",
    "SELECT read_note()": "role",
    "SELECT get_key(1)": "role",
    "SELECT get_user_name()": "role",
    "TABLE parcel": "app.customer",
    "SELECT 'alice'::own_name": "app.customer",
    "SELECT '{alice}'::own_name[]::text": "app.customer",
    "SELECT 'alice' === ANY ('{1}'::int[])": "app.customer",
    "SELECT '{open}'::state[]::int[]": "app.customer",
    "SELECT read_record()": "app.customer",
    "SELECT remove_digits('d1d2')": "standard_conforming_strings",
}
SWAP_LABELS = "; ".join(
    f"ALTER TYPE state RENAME VALUE '{old}' TO '{new}'"
    for old, new in [("open", "spare"), ("done", "open"), ("spare", "done")]
)
# Each query, with two changes that give it different results. The second restores the initial state.
CHANGE_QUERIES = {
    "SELECT round_total(12.345)": [f"ALTER TABLE yen.invoice ALTER total TYPE numeric(12, {n})" for n in (2, 0)],
    "SELECT rank_open()": [SWAP_LABELS] * 2,
    "SELECT get_gross(100)": [
        f"CREATE OR REPLACE FUNCTION get_rate() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT {n}'" for n in (16, 19)
    ],
    "SELECT 7::small": [
        f"CREATE OR REPLACE FUNCTION is_small(value int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT value < {n}'"
        for n in (9, 5)
    ],
    "SELECT get_label('open')": [
        "CREATE CAST (state AS text) WITH FUNCTION describe_state AS ASSIGNMENT",
        "DROP CAST (state AS text)",
    ],
    "SELECT read_note()": ["REVOKE staff FROM gateway", "GRANT staff TO gateway"],
    "SELECT get_key(1)": ["ALTER GROUP staff DROP USER gateway", "ALTER GROUP staff ADD USER gateway"],
}


class Servers:
    """A tenant and plain PostgreSQL with equal schemas."""

    def __init__(self, primary_url, replica_url, plain_url):
        self.primary_url, self.replica_url, self.plain_url = primary_url, replica_url, plain_url

    def change_schema(self, statement):
        for url in (self.primary_url, self.plain_url):
            with psycopg.connect(url, autocommit=True) as connection:
                connection.execute(statement)

    def connect(self, settings=(), is_replica=False):
        settings = {name: values[0] for name, values in SETTING_VALUES.items()} | dict(settings)
        options = " ".join(f"-c {name}={value}" for name, value in settings.items())
        urls = [self.replica_url if is_replica else self.primary_url, self.plain_url]
        # A warning of the parser comes only from the backend that compiles a function.
        options += " -c escape_string_warning=off"
        return contextlib.closing(SessionPair(urls, user="gateway", password="secret", options=options))


@pytest.fixture(scope="module")
def servers(shared_cluster):
    shared_cluster.create_tenant("depot", "--replicas", 1)
    urls = [shared_cluster.get_url("depot", admin=True, replica=replica) for replica in (False, True)]
    with run_plain_postgres(conninfo_to_dict(urls[0])["user"]) as plain_url:
        with psycopg.connect(plain_url, autocommit=True) as connection:
            connection.execute("CREATE DATABASE depot")
        servers = Servers(*urls, make_conninfo(plain_url, dbname="depot"))
        servers.change_schema(CREATE_SCHEMA)
        yield servers


def run_prepared(session, query):
    return session.execute(encode_close("s") + encode_parse("s", query) + encode_execution("s") + SYNC)


@pytest.mark.parametrize("query", SETTING_QUERIES)
def test_result_follows_the_settings_of_its_session(servers, query):
    name = SETTING_QUERIES[query]
    with contextlib.ExitStack() as stack:
        sessions = [stack.enter_context(servers.connect({name: value})) for value in SETTING_VALUES[name]]
        sessions[0].execute(query)
        for session in sessions:
            session.execute(encode_parse("s", query) + SYNC)
        replies = {repr(session.execute(encode_execution("s") + SYNC)) for session in sessions * 4}
    assert len(replies) >= 2


def test_plan_follows_an_unlisted_setting_of_its_session(servers):
    settings = {"parallel_setup_cost": 0, "parallel_tuple_cost": 0, "min_parallel_table_scan_size": 0}
    query = "PREPARE s AS SELECT count(*) FROM yen.invoice; EXPLAIN EXECUTE s"
    plans = {"on": set(), "off": set()}
    for value in [*plans] * 4:
        with servers.connect(settings | {"parallel_leader_participation": value}) as session:
            plans[value].add(repr(session.pooled.query(query)))
    assert plans["on"].isdisjoint(plans["off"])


@pytest.mark.parametrize(
    "query, is_shared",
    [
        ("SELECT count(*), 'open'::state FROM yen.invoice WHERE total IN (SELECT total FROM dinar.invoice)", True),
        ("INSERT INTO yen.invoice SELECT 1 WHERE false ON CONFLICT DO NOTHING RETURNING total", True),
        ("SELECT total FROM yen.invoice TABLESAMPLE SYSTEM (100)", False),
        ("SELECT '(1,a,b)'::yen.invoice", False),
    ],
)
def test_sessions_share_only_listed_statements(servers, query, is_shared):
    session_count = 12
    messages = []
    for index in range(session_count):
        options = f"-c application_name=client{index} -c app.customer={index} -c statement_timeout={60 + index}s"
        with psycopg.connect(servers.primary_url, autocommit=True, options=options) as connection:
            connection.add_notice_handler(lambda notice: messages.append(notice.message_primary))
            connection.execute("SET client_min_messages = log; SET debug_print_plan = on")
            connection.execute(f"PREPARE s AS {query}; EXECUTE s")
    assert 0 < messages.count("plan:") <= session_count
    assert (messages.count("plan:") < session_count) == is_shared


def test_index_predicate_follows_the_settings_of_its_session(servers):
    statement = "BEGIN; INSERT INTO claim VALUES ('alice'), ('alice')"
    with servers.connect() as alice, servers.connect({"app.customer": "bob"}) as bob:
        for _ in range(4):
            assert "own_claim" in alice.get_error(statement)
            alice.query("ROLLBACK")
            bob.query(f"{statement}; ROLLBACK")


@pytest.mark.parametrize("query", CHANGE_QUERIES)
def test_later_session_sees_a_catalog_change(servers, query):
    def collect_replies():
        replies = set()
        for _ in range(4):
            with servers.connect() as session:
                replies.add(repr(run_prepared(session, query)))
        return replies

    change, reversal = CHANGE_QUERIES[query]
    initial_replies = collect_replies()
    servers.change_schema(change)
    try:
        assert collect_replies().isdisjoint(initial_replies)
    finally:
        servers.change_schema(reversal)


def test_first_call_in_an_open_transaction_sees_a_catalog_change(servers):
    query = "SELECT round_total(12.345)"
    change, reversal = CHANGE_QUERIES[query]
    with servers.connect() as earlier, servers.connect() as later:
        assert earlier.query(query) == [("12",)]
        later.query("BEGIN; SELECT 1")
        servers.change_schema(change)
        try:
            assert later.query(f"SELECT FROM parcel LIMIT 0; {query}; COMMIT") == [("12.35",)]
        finally:
            later.execute("ROLLBACK")
            servers.change_schema(reversal)


def test_later_session_finds_the_operator_of_an_altered_element_type(servers):
    servers.change_schema("CREATE TABLE document (body json)")
    query = "SELECT DISTINCT NULL::document[] IS NULL FROM (SELECT DISTINCT '{}'::document[]) documents"
    with servers.connect() as session:
        assert "equality operator" in session.get_error(query)
    servers.change_schema("ALTER TABLE document ALTER body TYPE jsonb")
    for _ in range(4):
        with servers.connect() as session:
            assert session.query(query) == [("t",)]


def test_later_session_checks_a_partition_with_the_replaced_key_function(servers):
    define_key = "CREATE OR REPLACE FUNCTION get_shard(id int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT id / {}'"
    servers.change_schema(
        f"""{define_key.format(10)};
        CREATE TABLE account (id int) PARTITION BY LIST (get_shard(id));
        CREATE TABLE account_0 PARTITION OF account FOR VALUES IN (0);
        GRANT ALL ON account_0 TO PUBLIC"""
    )
    with servers.connect() as session:
        assert "partition constraint" in session.get_error("INSERT INTO account_0 VALUES (50)")
    servers.change_schema(define_key.format(100))
    for _ in range(4):
        with servers.connect() as session:
            session.query("INSERT INTO account_0 VALUES (50)")


@pytest.mark.parametrize("change", ["replacement", "setting"])
def test_later_session_checks_a_later_partition_with_its_own_key(servers, change):
    table = f"ledger_{change}"
    define_key = f"CREATE OR REPLACE FUNCTION get_{table}_offset() RETURNS int IMMUTABLE LANGUAGE sql AS $$ {{}} $$"
    with servers.connect() as session:
        session.query(define_key.format("SELECT length(current_setting('app.customer'))"))
        session.query(f"CREATE TABLE {table} (id int) PARTITION BY LIST ((id + get_{table}_offset()))")
        session.query(f"CREATE TABLE {table}_9 PARTITION OF {table} FOR VALUES IN (9)")
        session.query(f"BEGIN; INSERT INTO {table}_9 VALUES (4); ROLLBACK")
    if change == "replacement":
        servers.change_schema("SET search_path = yen;" + define_key.format("SELECT 3"))
    for _ in range(4):
        with servers.connect({"app.customer": "bob"} if change == "setting" else {}) as session:
            session.query(f"BEGIN; INSERT INTO {table}_9 VALUES (6); ROLLBACK")
            assert "partition constraint" in session.get_error(f"INSERT INTO {table}_9 VALUES (4)")


@pytest.mark.parametrize("is_replica", [False, True])
@pytest.mark.parametrize("attribute", ["INVOKER", "DEFINER"])
def test_later_session_calls_the_replaced_function_of_a_range_type(servers, is_replica, attribute):
    name = f"{attribute}_{is_replica}"
    define_distance = f"CREATE OR REPLACE FUNCTION get_{name}(float8, float8) RETURNS float8 IMMUTABLE"
    servers.change_schema(
        f"""{define_distance} SECURITY {attribute} LANGUAGE sql AS 'SELECT $1 - $2';
        CREATE TYPE {name}_span AS RANGE (subtype = float8, subtype_diff = get_{name});
        CREATE TABLE {name} AS SELECT {name}_span(day, day + 1) AS period FROM generate_series(1, 1000) AS day;
        GRANT SELECT ON {name} TO PUBLIC;
        ANALYZE {name}"""
    )
    query = f"SELECT count(*) FROM {name} WHERE period && '[5.5,70.5)'::{name}_span"
    with servers.connect(is_replica=is_replica) as session:
        assert session.query(query) == [("66",)]
    servers.change_schema(f"{define_distance} LANGUAGE plpgsql AS 'BEGIN RETURN $1 - $2; END'")
    for _ in range(4):
        with servers.connect(is_replica=is_replica) as session:
            assert session.query(query) == [("66",)]


def test_later_session_checks_a_foreign_key_with_the_replaced_cast(servers):
    servers.change_schema(
        """CREATE TYPE size AS ENUM ('small');
        CREATE FUNCTION get_first_id(size) RETURNS int IMMUTABLE LANGUAGE sql RETURN 1;
        CREATE FUNCTION get_second_id(size) RETURNS int IMMUTABLE LANGUAGE sql RETURN 1;
        CREATE CAST (size AS int) WITH FUNCTION get_first_id AS IMPLICIT;
        CREATE TABLE box (id int PRIMARY KEY);
        CREATE TABLE shipment (box_id size REFERENCES box, weight int);
        INSERT INTO box VALUES (1);
        INSERT INTO shipment VALUES ('small', 1);
        GRANT ALL ON shipment TO PUBLIC"""
    )
    statement = "UPDATE shipment SET weight = 2"
    with servers.connect() as session:
        session.query(statement)
    servers.change_schema(
        """DROP CAST (size AS int);
        CREATE CAST (size AS int) WITH FUNCTION get_second_id AS IMPLICIT;
        DROP FUNCTION get_first_id"""
    )
    for _ in range(4):
        with servers.connect() as session:
            session.query(statement)


def test_session_does_not_return_to_an_older_compilation(servers):
    query = "SELECT round_total(12.345)"
    change, reversal = CHANGE_QUERIES[query]
    with servers.connect() as session, servers.connect() as first_blocker, servers.connect() as second_blocker:
        assert session.query(query) == [("12",)]
        servers.change_schema(change)
        try:
            totals = []
            for _ in range(3):
                first_blocker.query("BEGIN")
                totals += session.pooled.query(query)
                second_blocker.query("BEGIN")
                first_blocker.query("COMMIT")
                totals += session.pooled.query(query)
                second_blocker.query("COMMIT")
        finally:
            servers.change_schema(reversal)
    assert totals == sorted(totals) and totals[-1] == ("12.35",)


def test_function_of_the_type_cache_survives_a_failed_recompilation(servers):
    servers.change_schema(
        """SET search_path = public, yen;
        CREATE FUNCTION get_distance(high float8, low float8) RETURNS float8 IMMUTABLE LANGUAGE plpgsql
          AS 'DECLARE distance invoice.total%TYPE := high - low; BEGIN RETURN distance; END';
        CREATE TYPE span AS RANGE (subtype = float8, subtype_diff = get_distance);
        CREATE TABLE booking AS SELECT span(day, day + 1) AS period FROM generate_series(1, 1000) AS day;
        GRANT SELECT ON booking TO PUBLIC;
        ANALYZE booking"""
    )
    query = "SELECT count(*) FROM booking WHERE period && '[5.5,70.5)'::span"
    with servers.connect() as first, servers.connect({"search_path": "public"}) as second:
        term = first.pooled.query("SELECT baton.get_term()")
        for _ in range(3):
            assert first.query(query) == [("66",)]
            assert [second.get_error(query) for _ in range(2)] == ['relation "invoice" does not exist'] * 2
        assert first.pooled.query("SELECT baton.get_term()") == term


@pytest.mark.parametrize("renewal", ["DISCARD PLANS", "DEALLOCATE s; PREPARE s AS SELECT get_claim('customer')"])
def test_renewed_plan_reaches_every_backend(servers, renewal):
    with servers.connect() as session, servers.connect() as blocker:
        assert session.query("PREPARE s AS SELECT get_claim('customer'); EXECUTE s") == [("alice",)]
        blocker.query("BEGIN; SELECT 1")
        session.query(f"SET app.customer = bob; {renewal}")
        blocker.query("COMMIT")
        assert session.query("EXECUTE s") == [("bob",)]


@pytest.mark.parametrize("is_replica", [False, True])
def test_random_sessions_and_catalog_changes_get_equal_replies(servers, is_replica):
    generator = random.Random(is_replica)
    queries = sorted({*SETTING_QUERIES, *CHANGE_QUERIES})
    # Without the membership, the role `staff` could not be set.
    changes = [pair for pair in CHANGE_QUERIES.values() if "gateway" not in pair[0]] + [
        ["REVOKE USAGE ON SCHEMA private FROM staff", "GRANT USAGE ON SCHEMA private TO staff"],
        ["GRANT staff TO visitor", "REVOKE staff FROM visitor"],
        [f"ALTER TABLE parcel {action} ROW LEVEL SECURITY" for action in ("DISABLE", "ENABLE")],
        ["ALTER SCHEMA yen RENAME TO spare; ALTER SCHEMA dinar RENAME TO yen; ALTER SCHEMA spare RENAME TO dinar"] * 2,
    ]
    reversals = []
    try:
        for _ in range(30):
            with contextlib.ExitStack() as stack:
                sessions = []
                for _ in range(3):
                    settings = {name: generator.choice(values) for name, values in SETTING_VALUES.items()}
                    role = settings.pop("role")
                    sessions.append(stack.enter_context(servers.connect(settings, is_replica)))
                    sessions[-1].query(f"SET ROLE {role}")
                for _ in range(40):
                    run_prepared(generator.choice(sessions), generator.choice(queries))
            change, reversal = generator.choice(changes)
            if reversal in reversals:
                servers.change_schema(reversals.pop())
            else:
                servers.change_schema(change)
                reversals.append(reversal)
    finally:
        for reversal in reversed(reversals):
            servers.change_schema(reversal)
