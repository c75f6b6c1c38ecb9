"""The role that has created a bundled extension dumps and restores it through the tenant's URL."""

import psycopg
import pytest

from support.cluster import run_program
from support.extensions import build_extensions
from support.pgbench_tables import execute_on


@pytest.fixture
def create_tenant(shared_cluster):
    """Returns a function that creates a tenant for an extension and returns its URL. No job runs in it."""

    def create_named_tenant(name, extension):
        settings = {"shared_buffers": "16MB"} | ({"cron.launch_active_jobs": "off"} if extension == "pg_cron" else {})
        shared_cluster.create_tenant(name, "--extension", extension, settings=settings)
        names.append(name)
        return shared_cluster.get_url(name)

    build_extensions()
    names = []
    yield create_named_tenant
    for name in names:
        shared_cluster.run("tenant", "delete", name, "--purge")


def copy_through_dump(source_url, target_url, dump_path):
    run_program("pg_dump", "--format=custom", "--file", dump_path, "--dbname", source_url)
    run_program("pg_restore", "--single-transaction", "--dbname", target_url, dump_path)


def test_dump_restores_postgis(create_tenant, tmp_path):
    source_url, target_url = create_tenant("source", "postgis"), create_tenant("target", "postgis")
    execute_on(
        source_url,
        """CREATE EXTENSION postgis_topology CASCADE; SELECT topology.CreateTopology('roads');
           INSERT INTO spatial_ref_sys (srid, proj4text) VALUES (900000, '+proj=merc +R=6378137');
           CREATE TABLE depot AS SELECT ST_Point(1, 2, 900000) AS position""",
    )

    copy_through_dump(source_url, target_url, tmp_path / "dump")

    query = "SELECT ST_AsText(position) FROM depot JOIN spatial_ref_sys ON srid = ST_SRID(position)"
    assert execute_on(target_url, query) == [("POINT(1 2)",)]
    assert execute_on(target_url, "SELECT topology.CreateTopology('rivers')") == [(2,)]


def test_dump_restores_the_jobs_of_its_role(create_tenant, tmp_path):
    source_url, target_url = create_tenant("source", "pg_cron"), create_tenant("target", "pg_cron")
    execute_on(source_url, "CREATE EXTENSION pg_cron; SELECT cron.schedule('report', '@daily', 'SELECT 1')")
    execute_on(source_url, "INSERT INTO cron.job_run_details (jobid, username) VALUES (1, 'app')")

    copy_through_dump(source_url, target_url, tmp_path / "dump")

    for query in ("TABLE cron.job", "TABLE cron.job_run_details"):
        assert len(execute_on(target_url, query)) == 1 and execute_on(target_url, query) == execute_on(
            source_url, query
        )
    assert execute_on(target_url, "SELECT cron.schedule('@daily', 'SELECT 2')") == [(2,)]


def test_role_neither_dumps_nor_restores_the_job_of_another(shared_cluster, create_tenant):
    url = create_tenant("jobs", "pg_cron")
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("CREATE EXTENSION pg_cron")
        with pytest.raises(psycopg.errors.InsufficientPrivilege, match="violates row-level security"):
            connection.execute("INSERT INTO cron.job VALUES (7, '@daily', 'SELECT', '', 0, 'jobs', 'postgres')")
        with pytest.raises(psycopg.errors.InsufficientPrivilege, match="must be owner"):
            connection.execute("COMMENT ON EXTENSION pg_cron IS 'changed'")
        connection.execute("SET row_security = off")
        with pytest.raises(psycopg.errors.InsufficientPrivilege, match="violates row-level security"):
            with connection.cursor().copy(
                "COPY cron.job (jobid, schedule, command, nodeport, username) FROM STDIN"
            ) as copy:
                copy.write_row((7, "@daily", "SELECT", 0, "app"))
                copy.write_row((8, "@daily", "SELECT", 0, "postgres"))
    assert shared_cluster.query("TABLE cron.job", name="jobs", admin=True) == []

    shared_cluster.query("SELECT cron.schedule('@daily', 'SELECT')", name="jobs", admin=True)
    assert "row-level security" in run_program("pg_dump", "--dbname", url, check=False).stderr
