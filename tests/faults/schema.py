"""The workload's tables and statements.

A write increments the versions of some registers and logs one entry for each, under the transaction's unique token.
The final entries therefore give each register's order of writes, and checking needs no search.
"""

HOT_KEY_COUNT = 6
KEY_COUNT = 20_000  # About 8 MB, several times the shared_buffers of the tenants with small caches.

CREATE_SCHEMA = f"""
DROP SCHEMA IF EXISTS history_check CASCADE;
CREATE SCHEMA history_check;
SET search_path = history_check;
CREATE SEQUENCE counter;
CREATE TABLE register (key int PRIMARY KEY, version int NOT NULL, token text NOT NULL, payload text NOT NULL);
CREATE TABLE entry (key int, version int, token text, term bigint, sequence_value bigint, payload text);
CREATE INDEX ON entry (key, version);
CREATE FUNCTION make_payload(token text) RETURNS text IMMUTABLE LANGUAGE sql RETURN repeat(md5(token), 10);
INSERT INTO register SELECT key, 0, '', make_payload('') FROM generate_series(0, {KEY_COUNT - 1}) key;
CREATE VIEW register_row AS
  SELECT key, version, json_build_array(key, version, token, payload = make_payload(token) AND (version = 0 OR (
    SELECT count(*) = 1 FROM entry e
    WHERE (e.key, e.version, e.token, e.payload) = (r.key, r.version, r.token, r.payload)))) AS content
  FROM register r;
CREATE FUNCTION apply_write(new_token text, keys int[]) RETURNS json LANGUAGE plpgsql AS $$
DECLARE
  next_key int;
  new_version int;
  written json[] := '{{}}';
BEGIN
  IF new_token LIKE 'tagged-%' THEN PERFORM baton.tag_transaction(new_token); END IF;
  FOREACH next_key IN ARRAY keys LOOP
    UPDATE register SET version = version + 1, token = new_token, payload = make_payload(new_token)
      WHERE key = next_key RETURNING version INTO STRICT new_version;
    INSERT INTO entry
      VALUES (next_key, new_version, new_token, baton.get_term(), nextval('counter'), make_payload(new_token));
    written := written || json_build_array(next_key, new_version, new_token, true);
  END LOOP;
  RETURN json_build_object('term', baton.get_term(), 'xid', pg_current_xact_id()::text::bigint, 'rows', written);
END $$;
ANALYZE register;
"""

IDENTIFY = "SELECT json_build_object('term', baton.get_term(), 'postmaster', pg_postmaster_start_time())"
AUDIT = """SELECT json_build_object('value', json_build_array(
  (SELECT sum(version) FROM register), (SELECT count(*) FROM entry)))"""
TERMINATE_BACKEND = """SELECT FROM (
  SELECT pg_terminate_backend(pid) FROM (
    SELECT pid FROM pg_stat_activity
    WHERE application_name = 'history_check_mixed' AND pid <> pg_backend_pid()
    ORDER BY wait_event = 'WalSync' DESC NULLS LAST, state = 'active' DESC LIMIT 1) victim) result"""
SELECT_ENTRIES = "SELECT key, version, token, term, sequence_value FROM entry"
SELECT_REGISTERS = "SELECT content FROM register_row WHERE version > 0"


def format_keys(keys):
    return "'{" + ",".join(map(str, keys)) + "}'::int[]"


def format_write(token, keys):
    return f"SELECT apply_write('{token}', {format_keys(keys)})"


def format_read(keys, is_replica):
    rows = f"(SELECT json_agg(content) FROM register_row WHERE key = ANY({format_keys(keys)}))"
    return f"SELECT json_build_object('term', {'NULL' if is_replica else 'baton.get_term()'}, 'rows', {rows})"


def format_value_query(expression):
    return f"SELECT json_build_object('term', baton.get_term(), 'value', {expression})"
