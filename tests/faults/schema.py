"""The workload's tables and statements.

A write increments the versions of some registers and logs one entry for each, under the transaction's unique token.
The final entries therefore give each register's order of writes, and checking needs no search.
"""

from faults import lists

HOT_KEY_COUNT = 6
KEY_COUNT = 20_000  # About 8 MB, several times the shared_buffers of the tenants with small caches.
BULK_KEY = KEY_COUNT  # Its writes also replace the content of the table bulk.
BULK_METHODS = ["truncate", "recreate", "delete"]
MAINTENANCE_STATEMENTS = ["VACUUM bulk", "VACUUM (FREEZE) bulk", "VACUUM FULL bulk", "LOCK bulk; REINDEX TABLE bulk"]

NAME = "history_check"
CREATE_OBJECTS = f"""
CREATE SEQUENCE counter;
CREATE TABLE register (key int PRIMARY KEY, version int NOT NULL, token text NOT NULL, payload text NOT NULL);
CREATE TABLE entry (key int, version int, token text, term bigint, sequence_value bigint, payload text);
CREATE INDEX ON entry (key, version);
CREATE FUNCTION make_payload(token text) RETURNS text IMMUTABLE LANGUAGE sql RETURN repeat(md5(token), 10);
INSERT INTO register SELECT key, 0, '', make_payload('') FROM generate_series(0, {BULK_KEY}) key;
CREATE VIEW register_row AS
  SELECT key, version, json_build_array(key, version, token, payload = make_payload(token) AND (version = 0 OR (
    SELECT count(*) = 1 FROM entry e
    WHERE (e.key, e.version, e.token, e.payload) = (r.key, r.version, r.token, r.payload)))) AS content
  FROM register r;
CREATE FUNCTION update_registers(new_token text, keys int[]) RETURNS json LANGUAGE plpgsql AS $$
DECLARE
  next_key int;
  new_version int;
  written json[] := '{{}}';
BEGIN
  FOREACH next_key IN ARRAY keys LOOP
    UPDATE register SET version = version + 1, token = new_token, payload = make_payload(new_token)
      WHERE key = next_key RETURNING version INTO STRICT new_version;
    INSERT INTO entry
      VALUES (next_key, new_version, new_token, baton.get_term(), nextval('counter'), make_payload(new_token));
    written := written || json_build_array(next_key, new_version, new_token, true);
  END LOOP;
  RETURN json_build_object('term', baton.get_term(), 'xid', pg_current_xact_id()::text::bigint, 'rows', written);
END $$;
CREATE FUNCTION apply_write(new_token text, keys int[]) RETURNS json LANGUAGE plpgsql AS $$
BEGIN
  IF new_token LIKE 'tagged-%' THEN PERFORM baton.tag_transaction(new_token); END IF;
  RETURN update_registers(new_token, keys);
END $$;
-- The same write in a subtransaction, after an aborted one. The parent's row locks become multixacts.
CREATE FUNCTION apply_nested_write(new_token text, keys int[]) RETURNS json LANGUAGE plpgsql AS $$
BEGIN
  BEGIN
    IF new_token LIKE 'tagged-%' THEN PERFORM baton.tag_transaction(new_token); END IF;
    INSERT INTO entry VALUES (0, 0, 'aborted-' || new_token, baton.get_term(), nextval('counter'), '');
    RAISE EXCEPTION 'abort the subtransaction';
  EXCEPTION WHEN raise_exception THEN NULL;
  END;
  PERFORM FROM register WHERE key = ANY(keys) ORDER BY key FOR KEY SHARE;
  BEGIN
    RETURN update_registers(new_token, keys);
  EXCEPTION WHEN raise_exception THEN RAISE;
  END;
END $$;
-- From 200 to 2,247 rows. The first is stored in the TOAST table.
CREATE FUNCTION make_bulk_rows(token text) RETURNS TABLE (id int, payload text) IMMUTABLE LANGUAGE sql AS $$
  SELECT 1, string_agg(md5(token || part), '' ORDER BY part) FROM generate_series(1, 1000) part
  UNION ALL SELECT id, make_payload(token || id) FROM generate_series(2, 200 + (hashtext(token) & 2047)) id $$;
CREATE TABLE bulk AS SELECT * FROM make_bulk_rows('');
CREATE UNIQUE INDEX ON bulk (id);
CREATE FUNCTION apply_bulk_write(new_token text, method text) RETURNS json LANGUAGE plpgsql AS $$
DECLARE
  result json := apply_write(new_token, ARRAY[{BULK_KEY}]);
BEGIN
  IF method = 'recreate' THEN
    DROP TABLE bulk;
    CREATE TABLE bulk AS SELECT * FROM make_bulk_rows(new_token);
    CREATE UNIQUE INDEX ON bulk (id);
  ELSE
    IF method = 'truncate' THEN TRUNCATE bulk; ELSE DELETE FROM bulk; END IF;
    INSERT INTO bulk SELECT * FROM make_bulk_rows(new_token);
  END IF;
  RETURN result;
END $$;
-- Compares the heap and the index with the register's token. TRUNCATE ignores snapshots, so the lock comes first.
CREATE FUNCTION read_bulk() RETURNS json LANGUAGE plpgsql SET lock_timeout = '1s' SET enable_seqscan = off
SET jit = off AS $$
BEGIN
  LOCK bulk IN ACCESS SHARE MODE;
  RETURN (SELECT json_build_array(json_build_array(key, version, token,
      (SELECT array_agg(md5(payload) ORDER BY id + 0) FROM bulk)
        IS NOT DISTINCT FROM (SELECT array_agg(md5(payload) ORDER BY id) FROM make_bulk_rows(token))
      AND NOT EXISTS (SELECT FROM make_bulk_rows(token) expected
        WHERE expected.payload IS DISTINCT FROM (SELECT payload FROM bulk WHERE id = expected.id))))
    FROM register WHERE key = {BULK_KEY});
END $$;
-- A write with a ticket deletes it and inserts a receipt, so that an absent row and an error reveal its commit.
CREATE TABLE ticket (token text PRIMARY KEY);
CREATE TABLE receipt (token text PRIMARY KEY);
CREATE FUNCTION apply_stateful_write(new_token text, keys int[], sets_state bool, notifies bool) RETURNS json
LANGUAGE plpgsql AS $$
DECLARE
  result json := apply_write(new_token, keys);
BEGIN
  DELETE FROM ticket WHERE token = new_token;
  IF FOUND THEN INSERT INTO receipt VALUES (new_token); END IF;
  IF sets_state THEN PERFORM set_config('history.setting', new_token, false); END IF;
  IF notifies THEN PERFORM pg_notify('writes', new_token); END IF;
  RETURN result;
END $$;
-- The commit of a deferred write checks a constraint for delay_seconds, and then fails unless is_valid.
CREATE TABLE deferred_check (delay_seconds float, is_valid bool);
CREATE FUNCTION check_deferred_row() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_sleep(NEW.delay_seconds);
  IF NOT NEW.is_valid THEN RAISE check_violation; END IF;
  RETURN NULL;
END $$;
CREATE CONSTRAINT TRIGGER check_deferred_row AFTER INSERT ON deferred_check INITIALLY DEFERRED
  FOR EACH ROW EXECUTE FUNCTION check_deferred_row();
CREATE FUNCTION apply_deferred_write(new_token text, keys int[], delay_seconds float, is_valid bool, is_staged bool)
RETURNS json LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO deferred_check VALUES (delay_seconds, is_valid);
  IF is_staged THEN UPDATE pg_temp.scratch SET token = new_token; END IF;
  RETURN apply_write(new_token, keys);
END $$;
-- Its values never equal those of counter.
CREATE SEQUENCE cached_counter START 1000000000000 CACHE 50;
CREATE FUNCTION try_query(statement text, OUT result text) LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE statement INTO result;
EXCEPTION WHEN object_not_in_prerequisite_state OR undefined_table THEN NULL;
END $$;
CREATE FUNCTION get_session_state() RETURNS json LANGUAGE sql RETURN json_build_object(
  'setting', nullif(current_setting('history.setting', true), ''),
  'statement', (SELECT statement FROM pg_prepared_statements WHERE name = 'marker'),
  'currval', try_query('SELECT currval(''counter'')')::bigint,
  'cached_currval', try_query('SELECT currval(''cached_counter'')')::bigint,
  'temporary_table', try_query('TABLE pg_temp.scratch'),
  'advisory_lock', (SELECT min(objid::text) FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()),
  'cursor', (SELECT min(name) FROM pg_cursors WHERE is_holdable),
  'channel', (SELECT min(channel) FROM pg_listening_channels() channel));
ANALYZE register;
{lists.CREATE_OBJECTS}
"""

IDENTITY_FIELDS = "'term', baton.get_term(), 'postmaster', pg_postmaster_start_time(), 'pid', pg_backend_pid()"
IDENTIFY = f"SELECT json_build_object({IDENTITY_FIELDS})"
AUDIT = """SELECT json_build_object('value', json_build_array(
  (SELECT sum(version) FROM register), (SELECT count(*) FROM entry)))"""
TERMINATE_BACKEND = """SELECT FROM (
  SELECT pg_terminate_backend(pid) FROM (
    SELECT pid FROM pg_stat_activity
    WHERE application_name = 'history_check_mixed' AND pid <> pg_backend_pid()
    ORDER BY wait_event = 'WalSync' DESC NULLS LAST, state = 'active' DESC LIMIT 1) victim) result"""
SELECT_POSITION = "SELECT json_build_object('value', baton.get_session_lsn())"
GET_STATE = f"SELECT json_build_object({IDENTITY_FIELDS}, 'value', get_session_state())"
STATEFUL_WRITE = "SELECT apply_stateful_write($1, $2, $3, $4)"
SELECT_ENTRIES = "SELECT key, version, token, term, sequence_value FROM entry"
SELECT_REGISTERS = "SELECT content FROM register_row WHERE version > 0 AND key >= %s AND key < %s"


def format_creation(name):
    return f"DROP SCHEMA IF EXISTS {name} CASCADE; CREATE SCHEMA {name}; SET search_path = {name}; {CREATE_OBJECTS}"


def format_keys(keys):
    return "'{" + ",".join(map(str, keys)) + "}'::int[]"


def format_write(token, keys, generator):
    if keys == [BULK_KEY]:
        return f"SELECT apply_bulk_write('{token}', '{generator.choice(BULK_METHODS)}')"
    function = "apply_nested_write" if generator.random() < 0.2 else "apply_write"
    return f"SELECT {function}('{token}', {format_keys(keys)})"


def format_deferred_write(token, keys, delay_seconds, is_valid, is_staged):
    return f"SELECT apply_deferred_write('{token}', {format_keys(keys)}, {delay_seconds:.3f}, {is_valid}, {is_staged})"


def format_read(keys, is_replica):
    rows = f"(SELECT json_agg(content) FROM register_row WHERE key = ANY({format_keys(keys)}))"
    if keys == [BULK_KEY]:
        rows = "read_bulk()"
    return f"SELECT json_build_object('term', {'NULL' if is_replica else 'baton.get_term()'}, 'rows', {rows})"


def format_value_query(expression):
    return f"SELECT json_build_object('term', baton.get_term(), 'value', {expression})"
