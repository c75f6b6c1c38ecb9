"""A plan that depends on a security context, a snapshot or a support function reaches no other session."""

import psycopg
import pytest

from support.computes import wait_for_event
from support.extensions import build_extensions
from support.libpq_requests import read_error, send_query
from support.storage import get_value

SESSION_COUNT = 6
CREATE_INVOICES = """
CREATE TABLE invoice AS SELECT unnest('{a,b}'::text[]) AS customer;
ALTER TABLE invoice ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY own_rows ON invoice USING (customer = current_setting('app.customer'));
CREATE FUNCTION select_invoices() RETURNS SETOF invoice STABLE LANGUAGE sql AS 'TABLE invoice';
CREATE FUNCTION list_invoices() RETURNS text[] LANGUAGE plpgsql AS $$ DECLARE direct text[]; inlined text[]; BEGIN
  SELECT array_agg(customer) INTO direct FROM invoice;
  SELECT array_agg(customer) INTO inlined FROM select_invoices();
  RETURN direct || inlined;
END $$;
CREATE TABLE route (id int PRIMARY KEY);
CREATE TABLE parcel (route_id int REFERENCES route ON DELETE CASCADE);
CREATE FUNCTION check_deletion() RETURNS trigger LANGUAGE plpgsql
  AS $$ BEGIN PERFORM list_invoices(); RETURN OLD; END $$;
CREATE TRIGGER check_deletion BEFORE DELETE ON parcel FOR EACH ROW EXECUTE FUNCTION check_deletion();
INSERT INTO route VALUES (1);
INSERT INTO parcel VALUES (1)"""


@pytest.fixture
def connect(shared_cluster, request):
    """Connects to a new tenant."""
    name = f"tenant-{len(shared_cluster.get_status()['tenants'])}"
    shared_cluster.create_tenant(name, settings={"shared_buffers": "32MB", "autovacuum": "off"})
    urls = {admin: shared_cluster.get_url(name, admin) for admin in (False, True)}

    def open_connection(admin=False, **options):
        connection = psycopg.connect(urls[admin], autocommit=True, **options)
        request.addfinalizer(connection.close)
        return connection

    return open_connection


def test_row_security_applies_after_a_foreign_key_action(connect):
    connect().execute(CREATE_INVOICES)
    deleter = connect(options="-c app.customer=a")
    readers = [connect(options="-c app.customer=b") for _ in range(SESSION_COUNT)]

    deleter.execute("DELETE FROM route")

    assert [get_value(reader, "SELECT list_invoices()") for reader in readers] == [["b", "b"]] * SESSION_COUNT


def test_row_security_applies_to_the_session_of_a_foreign_key_action(connect):
    """PostgreSQL has this bug if the action is the first call, which it can be on any backend of a pool."""
    connection = connect(options="-c app.customer=a")
    connection.execute(CREATE_INVOICES)

    connection.execute("BEGIN; DELETE FROM route")

    assert get_value(connection, "SELECT list_invoices()") == ["a", "a"]


def test_older_snapshot_does_not_use_an_index_over_updated_rows(connect):
    writer, exporter = connect(), connect()
    writer.execute(
        """CREATE TABLE parcel (id int, code int) WITH (fillfactor = 50);
           INSERT INTO parcel SELECT id, id FROM generate_series(1, 5000) id;
           ANALYZE parcel;
           CREATE FUNCTION find_parcel() RETURNS int STABLE LANGUAGE plpgsql
             AS 'BEGIN RETURN (SELECT id FROM parcel WHERE code = 7); END'"""
    )
    exporter.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    snapshot_name = get_value(exporter, "SELECT pg_export_snapshot()")
    writer.execute("UPDATE parcel SET code = -7 WHERE id = 7")
    writer.execute("CREATE INDEX ON parcel (code)")

    for importer in [connect() for _ in range(SESSION_COUNT)]:
        assert get_value(writer, "SELECT find_parcel()") is None
        importer.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{snapshot_name}'")
        assert get_value(importer, "SELECT find_parcel()") == 7
        importer.execute("COMMIT")


def test_newer_snapshot_omits_a_partition_that_is_being_detached(connect):
    writer, observer, old_reader, lock_holder, *readers = [connect() for _ in range(4 + SESSION_COUNT)]
    writer.execute(
        """CREATE TABLE scan (day int) PARTITION BY LIST (day);
           CREATE TABLE scan_1 PARTITION OF scan FOR VALUES IN (1);
           INSERT INTO scan VALUES (1);
           CREATE FUNCTION count_scans() RETURNS bigint LANGUAGE plpgsql
             AS 'BEGIN RETURN (SELECT count(*) FROM scan); END'"""
    )
    old_reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT")
    lock_holder.execute("BEGIN; SELECT FROM scan")
    send_query(writer, "ALTER TABLE scan DETACH PARTITION scan_1 CONCURRENTLY")
    wait_for_event(observer, writer, "virtualxid")
    writer.cancel()
    assert read_error(writer)[0] == "57014"
    lock_holder.execute("COMMIT")
    assert get_value(old_reader, "SELECT count_scans()") == 1
    old_reader.execute("COMMIT")

    # The open transactions occupy every backend.
    for reader in readers:
        reader.execute("BEGIN")
        assert get_value(reader, "SELECT count_scans()") == 0


def test_plan_with_an_inlined_call_of_a_support_function_is_not_shared(shared_cluster):
    build_extensions()
    shared_cluster.create_tenant("spatial", "--extension", "postgis", settings={"autovacuum": "off"})
    shared_cluster.query(
        """CREATE EXTENSION postgis;
           CREATE TABLE depot (location geometry);
           CREATE FUNCTION is_self_intersecting(geometry) RETURNS bool LANGUAGE sql RETURN ST_Intersects($1, $1)""",
        name="spatial",
        admin=True,
    )
    messages = []
    for _ in range(SESSION_COUNT):
        with shared_cluster.connect("spatial", admin=True) as connection:
            connection.add_notice_handler(lambda notice: messages.append(notice.message_primary))
            connection.execute("SET client_min_messages = log; SET debug_print_plan = on")
            connection.execute("PREPARE s AS SELECT FROM depot WHERE is_self_intersecting(location); EXECUTE s")

    assert messages.count("plan:") == SESSION_COUNT
