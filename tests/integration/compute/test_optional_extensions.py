"""pgvector, pg_cron and PostGIS, built with `./baton build-extension` and used by a tenant's owner."""

import os
import time

import psycopg
import pytest

from support.cluster import POSTGRES_BIN_DIRECTORY, REPOSITORY, run_program
from support.computes import crash_primary
from support.storage import MINIMAL_CACHE_SETTINGS, check_verified_pages, get_value, wipe_compute_and_pageservers
from support.waiting import wait_until


def create_tenant_with_extension(cluster, source_name, extension, *arguments, **settings):
    """Builds the extension unless it is installed. The tenant has the extension's name."""
    if not (POSTGRES_BIN_DIRECTORY.parent / f"share/extension/{extension}.control").exists():
        run_program(REPOSITORY / "baton", "build-extension", source_name, timeout=1800)
    cluster.create_tenant(extension, *arguments, settings=settings)
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        cluster.query(f"CREATE EXTENSION {extension}", name=extension)
    cluster.run("tenant", "set", extension, f"baton.allowed_extensions={extension}")
    cluster.query(f"CREATE EXTENSION {extension}", name=extension)


def check_index_scan(connection, statement, index_name, expected_rows):
    assert index_name in str(connection.execute(f"EXPLAIN {statement}").fetchall())
    assert connection.execute(statement).fetchall() == expected_rows


def test_vector_indexes_and_session_survive_the_loss_of_every_cache(cluster):
    def insert_vectors(first_id):
        row = "SELECT id, ARRAY[id % 10, id / 10 % 10, id / 100]::vector AS value"
        rows = f"{row} FROM generate_series({first_id}, {first_id + 999}) id"
        connection.execute(f"INSERT INTO item SELECT id, value, value FROM ({rows}) AS source")

    create_tenant_with_extension(cluster, "pgvector", "vector", **MINIMAL_CACHE_SETTINGS)
    with cluster.connect("vector") as connection:
        connection.execute("CREATE TABLE item (id int, hnsw vector(3), ivfflat vector(3))")
        insert_vectors(0)
        for method in ("hnsw", "ivfflat"):
            connection.execute(f"CREATE INDEX {method}_index ON item USING {method} ({method} vector_l2_ops)")
        insert_vectors(1000)
        connection.execute("DELETE FROM item WHERE id % 100 = 56")
        connection.execute("VACUUM item")
        connection.execute("SET enable_seqscan = off; SET hnsw.ef_search = 500; SET ivfflat.probes = 100")
        check_verified_pages(cluster, "vector", min_page_count=100)
        wipe_compute_and_pageservers(cluster, "vector")

        assert get_value(connection, "SHOW hnsw.ef_search") == "500"
        for method in ("hnsw", "ivfflat"):
            statement = f"SELECT id FROM item ORDER BY {method} <-> '[5.4,5.1,9.4]' LIMIT 3"
            check_index_scan(connection, statement, f"{method}_index", [(955,), (1055,), (965,)])


def test_cron_jobs_survive_swaps_and_prevent_suspension(cluster):
    def run_sql(statement):
        return cluster.query(statement, name="pg_cron")

    def wait_for_run():
        wait_until(lambda: run_sql("SELECT 1 FROM run WHERE term = baton.get_term()"), "a run in this term")

    def wait_for_suspension(name):
        wait_until(lambda: cluster.get_tenant(name)["state"] == "suspended", f"the suspension of {name}")

    create_tenant_with_extension(cluster, "pg_cron", "pg_cron", shared_preload_libraries="pg_cron")
    run_sql("CREATE TABLE run (term bigint, role name, time timestamptz)")
    run_sql("SELECT cron.schedule('log', '1 seconds', 'INSERT INTO run VALUES (baton.get_term(), user, now())')")
    for interrupt in (type(cluster).swap, crash_primary):
        wait_for_run()
        interrupt(cluster, "pg_cron")
    wait_for_run()
    assert run_sql("SELECT DISTINCT role FROM run") == [("app",)]

    term = cluster.get_tenant("pg_cron")["term"]
    cluster.run("tenant", "set", "pg_cron", "--suspend-after=1s")
    cluster.run("tenant", "branch", "pg_cron", "copy")
    copied_rows = cluster.query("TABLE run", name="copy")
    # The branch runs no job, and has been idle for a shorter time than its source.
    wait_for_suspension("copy")
    time.sleep(2)
    assert run_sql("SELECT baton.get_term(), max(time) > now() - interval '5s' FROM run") == [(term, True)]
    assert cluster.query("TABLE run", name="copy") == copied_rows
    run_sql("SELECT cron.unschedule('log')")
    wait_for_suspension("pg_cron")


def test_imported_cron_jobs_start_at_the_cutover(cluster):
    def count_runs(database):
        return cluster.query("SELECT count(*) FROM run WHERE database = %s", [database], name="imported")[0][0]

    settings = {"shared_preload_libraries": "pg_cron", "wal_level": "logical"}
    create_tenant_with_extension(cluster, "pg_cron", "pg_cron", **settings)
    cluster.query("CREATE TABLE run (id serial PRIMARY KEY, database name DEFAULT current_database())", name="pg_cron")
    cluster.query("SELECT cron.schedule('1 seconds', 'INSERT INTO run DEFAULT VALUES')", name="pg_cron")
    source_url = cluster.get_url("pg_cron", admin=True) + "?sslmode=require"

    cluster.run("tenant", "import", "imported", "--follow", "--from", source_url)
    run_count = count_runs("pg_cron")
    wait_until(lambda: count_runs("pg_cron") > run_count, "a replicated run")
    assert cluster.query("SHOW cron.launch_active_jobs", name="imported", admin=True) == [("off",)]
    cluster.run("tenant", "cutover", "imported", "--from", source_url)
    wait_until(lambda: count_runs("imported"), "a run in the new tenant")


def test_postgis_indexes_and_projections_survive_the_loss_of_every_cache(cluster):
    create_tenant_with_extension(cluster, "postgis", "postgis", **MINIMAL_CACHE_SETTINGS)
    with cluster.connect("postgis") as connection:
        connection.execute("CREATE TABLE depot (id int, position geography)")
        insert = "INSERT INTO depot SELECT id, ST_Point(id %% 100, id / 100, 4326) FROM generate_series(%s::int, %s) id"
        connection.execute(insert, (0, 3999))
        connection.execute("CREATE INDEX position_index ON depot USING gist (position)")
        connection.execute(insert, (4000, 7999))
        check_verified_pages(cluster, "postgis", min_page_count=100)
        wipe_compute_and_pageservers(cluster, "postgis")

        statement = "SELECT id FROM depot WHERE ST_DWithin(position, ST_Point(13, 39.5, 4326), 60000) ORDER BY id"
        check_index_scan(connection, statement, "position_index", [(3913,), (4013,)])
        # PROJ reads its own database from the compute's sandbox.
        assert get_value(connection, "SELECT round(ST_X(ST_Transform(ST_Point(1, 0, 4326), 3857)))") == 111319

    cluster.query("CREATE EXTENSION postgis_topology", name="postgis", admin=True)
    cluster.run("tenant", "import", "imported", "--from", cluster.get_url("postgis", admin=True))
    assert cluster.query(statement, name="imported") == [(3913,), (4013,)]


# PostGIS takes minutes to build, so its test is a separate command.
test_postgis_indexes_and_projections_survive_the_loss_of_every_cache.__test__ = "BATON_TEST_POSTGIS" in os.environ
