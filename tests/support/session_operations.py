"""Random requests that change and observe session state. None of them waits for another session."""

from support.protocol_client import SYNC, encode_close, encode_describe, encode_execution, encode_parse

CREATE_SCHEMA = """
CREATE ROLE courier LOGIN PASSWORD 'secret';
CREATE ROLE reader ROLE courier;
CREATE ROLE outsider;
ALTER ROLE courier SET lock_timeout = '7s';
ALTER ROLE courier SET app.region = 'north';
CREATE EXTENSION pg_trgm;
CREATE SCHEMA first CREATE VIEW item AS SELECT 1 AS id, 'first' AS origin;
CREATE SCHEMA second CREATE VIEW item AS SELECT 2 AS id, 'second' AS origin;
CREATE VIEW item AS SELECT 3::bigint AS id;
CREATE TABLE owned AS SELECT rolname::text AS owner FROM pg_roles WHERE rolname IN ('courier', 'reader');
ALTER TABLE owned ENABLE ROW LEVEL SECURITY;
CREATE POLICY own_rows ON owned USING (owner = current_user);
CREATE SEQUENCE plain;
CREATE SEQUENCE cached CACHE 3;
CREATE FUNCTION set_as_owner(name text, value text) RETURNS text SECURITY DEFINER LANGUAGE sql
  RETURN set_config(name, value, false);
CREATE FUNCTION set_inside_clause(value text) RETURNS text SET work_mem = '9MB' LANGUAGE sql
  RETURN set_config('work_mem', value, false);
CREATE FUNCTION read_item() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT item::text FROM item); END $$;
GRANT ALL ON SCHEMA public, first, second TO public;
GRANT ALL ON ALL TABLES IN SCHEMA public, first, second TO public;
GRANT ALL ON ALL SEQUENCES IN SCHEMA public TO public;
"""

SETTING_VALUES = {
    "application_name": ["a", "b", ""],
    "TimeZone": ["Asia/Tokyo", "UTC", "-3.5", "invalid"],
    "DateStyle": ["German", "ISO, DMY", "SQL", "YMD"],
    "IntervalStyle": ["iso_8601", "postgres"],
    "client_encoding": ["LATIN1", "UTF8", "WIN1252", "SQL_ASCII"],
    "standard_conforming_strings": ["on", "off"],
    "search_path": ["first,public", "second,public", "public"],
    "work_mem": ["64kB", "4MB", "17MB"],
    "lock_timeout": ["0", "5s"],
    "random_page_cost": ["1.1", "0.1234567890123"],
    "extra_float_digits": ["-3", "3"],
    "row_security": ["on", "off"],
    "default_transaction_isolation": ["serializable", "read committed"],
    "default_text_search_config": ["simple", "german"],
    "track_functions": ["all", "none"],  # Needs a superuser.
    "role": ["reader", "outsider", "none"],
    "session_authorization": ["courier", "reader"],
    "app.region": ["south", ""],
    "app.user_id": ["1", "2"],
    "App.User_Id": ["3"],
}
STARTUP_PARAMETERS = [
    {},
    {"application_name": "startup"},
    {"client_encoding": "LATIN1"},
    {"options": "-c work_mem=5MB -c app.user_id=9"},
    {"options": "-c search_path=second,public -c lock_timeout=1s -c TimeZone=Europe/Oslo"},
    {"options": "-c role=reader -c DateStyle=German"},
]
STATEMENT_TEXTS = [
    "SELECT $1::int + 1",
    "SELECT $1::int - 1",
    "SELECT *, $1::int FROM item",
    "SELECT owner, $1::int FROM owned ORDER BY 1",
    "SELECT 'a\\tb', $1::int",
    "SELECT current_user, current_setting('app.user_id', true), $1::int",
]
UTILITY_TEXTS = ["SHOW work_mem", "SET work_mem = '3MB'", "ROLLBACK", ""]
STATEMENT_NAMES = ["s1", "s2", "s3", "long_" * 14]
SETTING_NAMES = ",".join(SETTING_VALUES)
OBSERVATIONS = [
    f"SELECT current_setting(name, true) FROM unnest('{{{SETTING_NAMES}}}'::text[]) name",
    f"SELECT name, setting, source, reset_val FROM pg_settings WHERE name = ANY('{{{SETTING_NAMES}}}') ORDER BY 1",
    "SELECT current_user, session_user, current_setting('is_superuser')",
    "SELECT to_timestamp(1e9), make_interval(1, 2), chr(233), pi(), to_tsvector('Hunde')",
    "SELECT name, statement, parameter_types, result_types, from_sql FROM pg_prepared_statements ORDER BY 1",
    "SELECT read_item()",
    "SHOW app.user_id",
]


def make_setting_request(generator):
    name = generator.choice(list(SETTING_VALUES))
    value = generator.choice(SETTING_VALUES[name])
    return generator.choice(
        [f"SELECT set_config('{name}', '{value}', false)"] * 4
        + [
            f"SELECT set_config('{name}', '{value}', true)",
            f"SELECT set_config('{name}', '{value}', false); SELECT 1 / 0",
            f"SELECT set_as_owner('{name}', '{value}')",
            f"RESET {name}",
            f"SELECT set_inside_clause('{generator.randint(1, 3)}MB')",
            generator.choice(["RESET ALL", "RESET ROLE", "RESET SESSION AUTHORIZATION", "DISCARD PLANS"]),
            generator.choice(["SELECT set_limit(0.5)", "SELECT show_limit()"]),
        ]
    )


def make_statement_request(generator):
    sql_name, text = generator.choice(STATEMENT_NAMES), generator.choice(STATEMENT_TEXTS)
    name = generator.choice([sql_name, ""])
    return generator.choice(
        [encode_execution(name, "7") + SYNC, f"EXECUTE {sql_name}(7)"] * 3
        + [
            f"PREPARE {sql_name} AS {text}",
            f"SELECT 1; PREPARE {sql_name}(bigint) AS {text}; SELECT 2",
            f"SET standard_conforming_strings = off; PREPARE {sql_name} AS {text}",
            encode_parse(name, text) + SYNC,
            encode_parse(name, text, [20]) + encode_execution(name, "7") + SYNC,
            encode_parse(name, generator.choice(UTILITY_TEXTS if not name else UTILITY_TEXTS[:2])) + SYNC,
            encode_execution(name) + SYNC,
            encode_describe(name) + SYNC,
            encode_close(name) + SYNC,
            f"DEALLOCATE {generator.choice([sql_name] * 4 + ['ALL'])}",
        ]
    )


def make_transaction_request(generator):
    endings = ["COMMIT", "COMMIT", "ROLLBACK"] * 3
    return generator.choice(["BEGIN", "BEGIN; SAVEPOINT s", "ROLLBACK TO s", "COMMIT AND CHAIN", *endings])


def make_random_number_request(generator):
    """Every session has called setseed() at its start."""
    return generator.choice(["SELECT random()"] * 4 + ["SELECT setseed(0.5)", "SET seed = 0.25"])


def make_sequence_request(generator):
    sequence = generator.choice(["plain", "cached"])
    return generator.choice(
        [f"SELECT nextval('{sequence}')", f"SELECT currval('{sequence}')", "SELECT lastval()"] * 4
        + [f"SELECT setval('{sequence}', {generator.randint(1, 999)}, {generator.choice(['true', 'false'])})"]
        + ["DISCARD SEQUENCES", "SELECT name, generic_plans + custom_plans FROM pg_prepared_statements ORDER BY 1"]
    )


def make_pinning_request(generator):
    acquire, observe, release = generator.choice(
        [
            # PostgreSQL leaves it open whether a cached plan notices a table that hides another.
            ("CREATE TEMP TABLE item AS SELECT 4 AS id, 'temp' AS origin; DISCARD PLANS", "TABLE item", "DISCARD TEMP"),
            ("CREATE TEMP TABLE scratch ON COMMIT DROP AS SELECT 5", "TABLE scratch", "DISCARD TEMP"),
            ("SELECT pg_my_temp_schema() > 0", "DROP TABLE pg_temp.item", "DROP TABLE IF EXISTS pg_temp.item"),
            ("SELECT pg_try_advisory_lock(1)", "SELECT pg_advisory_unlock(1)", "SELECT pg_advisory_unlock_all()"),
            ("DECLARE held CURSOR WITH HOLD FOR SELECT generate_series(1, 9)", "FETCH held", "CLOSE ALL"),
            ("LISTEN parcels", "NOTIFY parcels; SELECT pg_listening_channels()", "UNLISTEN *"),
        ]
    )
    return generator.choice([acquire, observe, observe, release, release, release])


PORTABLE_WEIGHTS = {
    make_setting_request: 20,
    make_statement_request: 30,
    make_transaction_request: 15,
    make_random_number_request: 3,
    lambda generator: generator.choice(OBSERVATIONS): 20,
    lambda generator: "DISCARD ALL": 0.5,
    lambda generator: "SELECT pg_reload_conf()": 0.2,
}
# A crash skips sequence values, and disconnects pinned sessions.
ALL_WEIGHTS = {**PORTABLE_WEIGHTS, make_sequence_request: 10, make_pinning_request: 10}


def make_request(generator, weights):
    return generator.choices(list(weights), list(weights.values()))[0](generator)
