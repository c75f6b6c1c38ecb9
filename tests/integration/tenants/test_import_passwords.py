"""No password of an import reaches pg_stat_statements, a log or the other server."""

import re
from pathlib import Path

import pytest
from psycopg.conninfo import make_conninfo

from support.cluster import CLIENT_ENVIRONMENT
from support.imports import start_source
from support.pgbench_tables import execute_on

RECORDING_SETTINGS = {"pg_stat_statements.track": "all", "log_statement": "all", "log_min_duration_statement": "0"}


def read_statements(url):
    return str(execute_on(url, "SELECT query FROM pg_stat_statements"))


def get_data_directory(depot):
    [(directory,)] = execute_on(depot.superuser_url, "SHOW data_directory")
    return Path(directory)


def read_reverse_password(depot):
    [(connection_string,)] = execute_on(depot.superuser_url, "SELECT subconninfo FROM pg_subscription")
    return re.search(r"password='(\w+)'", connection_string)[1]


@pytest.mark.parametrize("is_version_15", [False, True])
def test_no_server_records_a_password(shared_cluster, is_version_15):
    options = {"is_version_15": is_version_15, "shared_preload_libraries": "pg_stat_statements"}
    with start_source(shared_cluster, **options, **RECORDING_SETTINGS) as depot:
        execute_on(
            depot.url,
            """CREATE EXTENSION pg_stat_statements; CREATE EXTENSION postgres_fdw;
               CREATE SERVER billing FOREIGN DATA WRAPPER postgres_fdw;
               CREATE USER MAPPING FOR PUBLIC SERVER billing OPTIONS (password 'mapping-secret')""",
        )
        depot.url = make_conninfo(depot.url, password="source-secret")
        depot.run("import", "--follow", *(f"--set={name}={value}" for name, value in RECORDING_SETTINGS.items()))
        assert "cannot subscribe" in depot.get_refusal("cutover", "--reverse", "--reverse-options=password=bad-secret")
        depot.run("cutover", "--reverse")

        source_text = read_statements(depot.url) + (get_data_directory(depot).parent / "log").read_text()
        tenant_text = read_statements(depot.get_tenant_url()) + shared_cluster.read_tenant_log("depot")
        for password in ("source-secret", "bad-secret", read_reverse_password(depot)):
            assert [password in text for text in (source_text, tenant_text)] == [False, False], password
        assert "mapping-secret" not in tenant_text and "pg_stat_statements" in tenant_text


def test_reverse_cutover_refuses_a_setting_that_would_record_its_password(shared_cluster):
    with start_source(shared_cluster, is_superuser=False, shared_preload_libraries="pg_stat_statements") as depot:
        execute_on(depot.superuser_url, "CREATE EXTENSION pg_stat_statements")
        depot.run("import", "--follow")
        execute_on(depot.superuser_url, "ALTER ROLE postgres SET pg_stat_statements.track = 'all'")
        execute_on(depot.get_tenant_url(), "ALTER ROLE postgres SET pg_stat_statements.track = 'all'")
        message = depot.get_refusal("cutover", "--reverse")
        assert "because of pg_stat_statements.track=all" in message and "stopping writes" not in message

        for url in (depot.superuser_url, depot.get_tenant_url()):
            execute_on(url, "ALTER ROLE postgres RESET ALL")
        depot.run("cutover", "--reverse")
        assert read_reverse_password(depot) not in read_statements(depot.superuser_url)


@pytest.mark.parametrize("variable", ["PGPASSWORD", "PGPASSFILE"])
def test_password_of_the_source_can_be_outside_of_its_url(shared_cluster, tmp_path, variable):
    password_path = tmp_path / "passwords"
    password_path.write_text("*:*:*:postgres:source-secret\n")
    password_path.chmod(0o600)
    value = "source-secret" if variable == "PGPASSWORD" else str(password_path)
    with start_source(shared_cluster) as depot:
        execute_on(depot.url, "ALTER ROLE postgres PASSWORD 'source-secret'; CREATE TABLE parcel AS SELECT 1 AS id")
        (get_data_directory(depot) / "pg_hba.conf").write_text("host all all all scram-sha-256\n")
        execute_on(depot.url, "SELECT pg_reload_conf()")
        shared_cluster.run(*depot.make_arguments("import"), env={**CLIENT_ENVIRONMENT, variable: value})

        assert execute_on(depot.get_tenant_url(), "TABLE parcel") == [(1,)]
