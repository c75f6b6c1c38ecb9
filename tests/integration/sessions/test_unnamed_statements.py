"""A repeated unnamed statement is not analyzed again, and behaves as if it were."""

import contextlib
import random

import psycopg
import pytest
from psycopg.conninfo import conninfo_to_dict

from support.plain_postgres import run_plain_postgres
from support.protocol_client import SYNC, encode_describe, encode_execution, encode_parse, encode_statement
from support.session_pair import SessionPair

# Enough for the cache to keep the analysis, and for PostgreSQL to consider a generic plan.
REPETITION_COUNT = 8
CREATE_TABLE = """
CREATE TABLE {0}.account (id int PRIMARY KEY, name varchar(3), balance int) WITH (autovacuum_enabled = off);
INSERT INTO {0}.account SELECT id, left('{0}', 3), 0 FROM generate_series(1, 1000) AS id;
"""
CREATE_SCHEMA = f"""
CREATE SCHEMA other; {CREATE_TABLE.format("public")} {CREATE_TABLE.format("other")}
CREATE TABLE event (id int);
CREATE TABLE scan (id int PRIMARY KEY) PARTITION BY LIST (id);
CREATE TABLE scan_1 PARTITION OF scan FOR VALUES IN (1);
CREATE TABLE scan_2 PARTITION OF scan FOR VALUES IN (2);
CREATE ROLE visitor;
CREATE TABLE secret AS SELECT 1 AS id; ALTER TABLE secret ENABLE ROW LEVEL SECURITY;
GRANT SELECT ON account, secret TO visitor;
CREATE FUNCTION get_user_id() RETURNS int IMMUTABLE LANGUAGE plpgsql
  AS $$ BEGIN RETURN current_setting('app.user_id'); END $$;
"""
TEXTS = [
    "SELECT *, $2::int FROM account WHERE id = $1 LIMIT 21",
    "SELECT *, $2::int FROM other.account WHERE id = $1",
    "UPDATE account SET name = $2 WHERE id = $1 RETURNING *",
    "DELETE FROM account WHERE id = $1 AND balance = 1 / $2",
    "INSERT INTO account VALUES ($1, $2) RETURNING *",
    "SELECT 1 / balance + $2 FROM account WHERE id = $1",
    "SELECT $2::int = 0 OR 1 / balance = 1 FROM account WHERE id = $1",
    "SELECT CASE WHEN $2::int = 0 THEN 1 / 0 END FROM account WHERE id = $1",
    "SELECT id FROM account WHERE id = $1 AND balance = to_number($2, '9')",
    "SELECT get_user_id(), $2::int FROM account WHERE id = $1",
    "SELECT *, $2::int FROM secret WHERE id = $1",
    "SELECT '01/02/2003'::date, 'now'::timestamptz = now(), $1::int, $2::int",
    "SELECT $1::int = NULL, $2::int",
    "SELECT 'a\\tb', $1::int, $2::int",
    f"SELECT $1::int AS {'long_' * 14}, $2::int",
]
PARAMETERS = ["1", "1", "2", "0", "5000", "", None]
CHANGES = [
    "SET search_path = other, public",
    "SET ROLE visitor",
    "SET ROLE visitor; SET row_security = off",
    "SET app.user_id = 2",
    "SET DateStyle = DMY",
    "SET transform_null_equals = on",
    "SET standard_conforming_strings = off",
    "SET client_min_messages = notice",
    "SET plan_cache_mode = force_generic_plan",
    "ALTER TABLE account ADD note text DEFAULT 'new'",
    "ALTER TABLE account ALTER name TYPE varchar(9)",
    "ALTER TABLE account RENAME TO former",
    "CREATE TEMP TABLE account AS SELECT 1 AS id, 'tmp' AS name, 7 AS balance",
    "DISCARD PLANS",
    "SELECT 1 / 0",
]


@pytest.fixture(scope="module")
def urls(shared_cluster):
    url = shared_cluster.get_url(admin=True)
    with run_plain_postgres(conninfo_to_dict(url)["user"]) as plain_url:
        for server_url in (url, plain_url):
            with psycopg.connect(server_url, autocommit=True) as connection:
                connection.execute(CREATE_SCHEMA)
        yield url, plain_url


@pytest.fixture
def session(urls):
    """Its open transaction keeps it on one backend."""
    with contextlib.closing(SessionPair(urls, options="-c app.user_id=1 -c client_min_messages=warning")) as pair:
        pair.query("BEGIN; SAVEPOINT initial")
        yield pair


@pytest.mark.parametrize("text", TEXTS)
def test_repeated_statement_gets_the_replies_of_plain_postgresql(session, text):
    generator = random.Random(text)
    for change in CHANGES:
        for statement in [""] * REPETITION_COUNT + [change] * 3:
            session.execute(f"ROLLBACK TO initial; {statement}")
            session.execute(encode_statement(text, *generator.choices(PARAMETERS, k=2)) + encode_describe("") + SYNC)
        # The change can also come between Parse and Bind.
        session.execute("ROLLBACK TO initial; DEALLOCATE ALL")
        session.execute(encode_parse("", text) + SYNC)
        session.execute(encode_parse("change", change.split(";")[0]) + encode_execution("change") + SYNC)
        session.execute(encode_execution("", "1", "1") + SYNC)


def test_repeated_parse_takes_its_locks_and_its_snapshot(session):
    request = encode_parse("", "DELETE FROM account WHERE id = $1") + SYNC
    for _ in range(REPETITION_COUNT):
        session.query(request)
        assert session.query("SELECT mode FROM pg_locks WHERE relation = 'account'::regclass") == [
            ("RowExclusiveLock",)
        ]
        session.query("ROLLBACK AND CHAIN")
        session.query(request)
        assert "before any query" in session.get_error("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE")
        session.query("ROLLBACK AND CHAIN")


@pytest.mark.parametrize(
    "text, parameters",
    [
        ("SELECT * FROM scan WHERE id = $1", ["1"]),
        ("SELECT * FROM event FULL JOIN event other ON $1", ["true"]),
        ("SELECT plainto_tsquery($1::regconfig, $2::text)", ["english", "the"]),
        ("SELECT id FROM account WHERE id = $1 AND name = lower(trim($2::text)) AND id / balance > 1", ["7", "x"]),
    ],
)
def test_every_execution_has_the_messages_and_locks_of_plain_postgresql(session, text, parameters):
    for _ in range(REPETITION_COUNT):
        session.query("ROLLBACK TO initial; SET client_min_messages = notice")
        session.query(encode_statement(text, *parameters) + SYNC)
        session.query(
            """SELECT relation::regclass::text, mode FROM pg_locks
               WHERE pid = pg_backend_pid() AND relation >= 16384 ORDER BY 1, 2"""
        )


@pytest.mark.parametrize(
    "text, parameters",
    [
        ("SELECT * FROM account WHERE id = $1 LIMIT 21 FOR UPDATE", ["1"]),
        ("UPDATE account SET name = $1 WHERE id = $2", ["a", "1"]),
        ("INSERT INTO event VALUES ($1) RETURNING id", ["1"]),
        ("SELECT * FROM account WHERE id > $1", ["999"]),
        ("SELECT * FROM account WHERE name = $1", ["a"]),
        ("SELECT * FROM account WHERE id = 1", []),
        ("SELECT * FROM event", []),
    ],
)
def test_only_the_analysis_is_reused(session, text, parameters):
    session.query("SET debug_print_plan = on; SET client_min_messages = log")
    for _ in range(REPETITION_COUNT):
        session.pooled.query(encode_statement(text, *parameters) + SYNC)
    session.pooled.execute("SET debug_print_parse = on")
    messages = session.pooled.execute(encode_statement(text, *parameters) + SYNC)
    assert [message[3] for message in messages if message[0] == "N"] == ["plan:"]
