"""The role that has created PostGIS can dump and restore it. That of pg_cron cannot write its tables or sequences."""

import psycopg
import pytest

from support.dumps import copy_through_dump
from support.extensions import build_extensions
from support.pgbench_tables import execute_on


@pytest.fixture
def create_tenant(shared_cluster):
    """Returns a function that creates a tenant for an extension and returns its URL."""

    def create_named_tenant(name, extension):
        settings = {"shared_buffers": "16MB"}
        shared_cluster.create_tenant(name, "--extension", extension, settings=settings)
        names.append(name)
        return shared_cluster.get_url(name)

    build_extensions()
    names = []
    yield create_named_tenant
    for name in names:
        shared_cluster.run("tenant", "delete", name, "--purge")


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


@pytest.mark.parametrize("role_attribute", ["NOBYPASSRLS", "BYPASSRLS"])
def test_role_cannot_insert_a_job_of_the_superuser(shared_cluster, create_tenant, role_attribute):
    """An import with --map-role gives BYPASSRLS to the role that replaces the source's superuser."""
    url = create_tenant("jobs", "pg_cron")
    execute_on(shared_cluster.get_url("jobs", admin=True), f"ALTER ROLE app {role_attribute}")
    target = "cron.job (jobid, schedule, command, nodeport, username)"
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("CREATE EXTENSION pg_cron; SELECT cron.schedule('@yearly', 'SELECT')")
        for statement in (
            f"INSERT INTO {target} VALUES (7, '1 seconds', 'ALTER ROLE app SUPERUSER', 0, 'postgres')",
            "UPDATE cron.job SET username = 'postgres'",
            "INSERT INTO cron.job_run_details (runid, jobid, username) VALUES (1, 1, 'app')",
        ):
            with pytest.raises(psycopg.errors.InsufficientPrivilege, match="permission denied for table"):
                connection.execute(statement)
        connection.execute("SET row_security = off")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            with connection.cursor().copy(f"COPY {target} FROM STDIN") as copy:
                copy.write_row((7, "1 seconds", "ALTER ROLE app SUPERUSER", 0, "postgres"))
    assert shared_cluster.query("SELECT username FROM cron.job", name="jobs", admin=True) == [("app",)]


def test_role_cannot_reset_the_sequences_of_pg_cron(create_tenant):
    """All roles share them, and a duplicate runid stops the launcher."""
    url = create_tenant("jobs", "pg_cron")
    execute_on(url, "CREATE EXTENSION pg_cron")
    for sequence_name in ("cron.runid_seq", "cron.jobid_seq"):
        with pytest.raises(psycopg.errors.InsufficientPrivilege, match="permission denied for sequence"):
            execute_on(url, f"SELECT setval('{sequence_name}', 1)")
