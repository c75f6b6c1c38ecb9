"""A session inherits none of PostGIS's static state from the earlier sessions of its backend."""

import contextlib
import itertools

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from support.extensions import build_extensions
from support.libpq_requests import read_result, send_query
from support.storage import get_value
from support.waiting import wait_until

ADD_SRID = """INSERT INTO spatial_ref_sys (srid, proj4text)
              VALUES (900001, '+proj=tmerc +lon_0=15 +x_0=500000 +ellps=GRS80')"""
MOVE_ORIGIN = "UPDATE spatial_ref_sys SET proj4text = replace(proj4text, '500000', '700000') WHERE srid = 900001"
READ_EASTING = "SELECT round(ST_X(ST_Transform(ST_Point(15, 50, 4326), 900001)))"
database_numbers = itertools.count()


@pytest.fixture(scope="module")
def tenant_url(shared_cluster):
    build_extensions()
    shared_cluster.create_tenant("maps", "--extension=postgis", settings={"shared_buffers": "32MB"})
    return shared_cluster.get_url("maps", admin=True)


@pytest.fixture
def connect(tenant_url):
    """Opens sessions of a new database with PostGIS in the schema gis. They use one backend while they take turns."""
    database = f"maps_{next(database_numbers)}"
    url = make_conninfo(tenant_url, dbname=database, options="-c baton.tenant=maps -c search_path=public,gis,geo")
    with psycopg.connect(tenant_url, autocommit=True) as connection:
        connection.execute(f"CREATE DATABASE {database}")
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("CREATE SCHEMA gis; CREATE EXTENSION postgis SCHEMA gis")
        connection.execute(ADD_SRID)
        connection.execute("CREATE EXTENSION postgis_topology")
    with contextlib.ExitStack() as stack:
        yield lambda: stack.enter_context(contextlib.closing(psycopg.connect(url, autocommit=True)))


def test_projection_follows_the_committed_definition(connect):
    first, second, third, fourth = (connect() for _ in range(4))
    assert get_value(first, READ_EASTING) == 500_000
    first.execute(MOVE_ORIGIN)
    assert get_value(second, READ_EASTING) == 700_000

    with third.transaction(force_rollback=True):
        third.execute("UPDATE spatial_ref_sys SET proj4text = replace(proj4text, '700000', '0') WHERE srid = 900001")
        assert get_value(third, READ_EASTING) == 0
    assert get_value(fourth, READ_EASTING) == 700_000

    first.execute("DELETE FROM spatial_ref_sys WHERE srid = 900001")
    with pytest.raises(psycopg.Error, match="Cannot find SRID"):
        connect().execute(READ_EASTING)


def test_projections_are_replaced_in_a_full_cache(connect):
    connect().execute(
        """INSERT INTO spatial_ref_sys (srid, proj4text)
           SELECT 910000 + id, '+proj=tmerc +lon_0=15 +x_0=1 +ellps=GRS80' FROM generate_series(1, 140) id"""
    )
    statement = """SELECT round(sum(ST_X(ST_Transform(ST_Point(15, 50, 4326), srid))))
                   FROM spatial_ref_sys WHERE srid > 910000"""
    for easting in (1, 2):
        connection = connect()
        assert get_value(connection, statement) == 140 * easting
        connection.execute("UPDATE spatial_ref_sys SET proj4text = replace(proj4text, 'x_0=1', 'x_0=2')")


def test_renamed_schema_and_recreated_extension_are_found(connect):
    application = connect()
    application.execute(READ_EASTING)
    application.execute("ALTER SCHEMA gis RENAME TO geo")
    assert get_value(connect(), "SELECT round(ST_X(ST_Transform(ST_Point(1, 0, 4326), 3857)))") == 111319

    with (migration := connect()).transaction():
        migration.execute("DROP EXTENSION postgis CASCADE; CREATE EXTENSION postgis SCHEMA geo")
        migration.execute("CREATE TABLE depot AS SELECT ST_Point(1, 1) AS position")
        assert get_value(migration, "SELECT ST_AsGeoJSON(depot)::json->>'type' FROM depot") == "Feature"


@pytest.mark.parametrize("uses_cancel_request", [True, False])
def test_cancel_interrupts_a_call_of_geos(connect, uses_cancel_request):
    connection, observer = connect(), connect()
    connection.execute(
        """SELECT setseed(0.5); CREATE TABLE route AS
           SELECT ST_MakeLine(ST_Point(random() * 1000, random() * 1000)) AS track FROM generate_series(1, 3000)"""
    )
    # The call takes several minutes, and the timeout interrupts it in any case.
    connection.execute("SET statement_timeout = '60s'")
    send_query(connection, "SELECT ST_NPoints(ST_Buffer(track, 1)) FROM route")
    pid = connection.info.backend_pid
    statement = "SELECT state = 'active' AND now() - query_start > '1s' FROM pg_stat_activity WHERE pid = %s"
    wait_until(lambda: get_value(observer, statement, [pid]), "the call of ST_Buffer")
    connection.cancel() if uses_cancel_request else observer.execute("SELECT pg_cancel_backend(%s)", [pid])
    assert b"due to user request" in read_result(connection).error_message


def test_timeout_of_one_session_does_not_interrupt_the_next(connect):
    first, second = connect(), connect()
    # The planner makes this call before any executor starts.
    statement = "SELECT round(_ST_DistanceUnCached('LINESTRING(0 0, 1 1)', 'LINESTRING(3 0, 3 1)', 0, true))"
    first.execute(statement)
    with pytest.raises(psycopg.errors.QueryCanceled):
        first.execute("SET LOCAL statement_timeout = 50; SELECT pg_sleep(60)")
    assert get_value(second, statement) == 222_605


def test_seed_of_one_session_does_not_determine_the_points_of_the_next(connect):
    statement = "SELECT ST_AsText(ST_GeneratePoints(ST_MakeEnvelope(0, 0, 1, 1), 3{}))"
    points = set()
    for _ in range(3):
        connect().execute(statement.format(", 42"))
        points.add(get_value(connect(), statement.format("")))
    assert len(points) == 3


def test_topology_error_of_one_session_does_not_change_that_of_the_next(connect):
    with pytest.raises(psycopg.Error, match="No topology with name"):
        connect().execute("SELECT topology.TopoGeo_AddPoint('absent', ST_Point(0, 0))")
    with pytest.raises(psycopg.Error, match="invalid topology name"):
        connect().execute("SELECT topology.ST_AddIsoNode('absent', 0, ST_Point(0, 0))")
