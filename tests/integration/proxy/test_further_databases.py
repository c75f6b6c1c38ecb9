"""PostgreSQL's programs and frameworks reach every database of a tenant from the tenant's URL."""

import sys

from psycopg.conninfo import conninfo_to_dict

from support.cluster import CLIENT_ENVIRONMENT, run_program
from support.drivers import CLIENTS


def run_psql(url, *commands, **options):
    return run_program("psql", "-XqAt", "-v", "ON_ERROR_STOP=1", url, *[f"-c{text}" for text in commands], **options)


def test_pg_dumpall_and_psql_copy_all_databases_to_another_tenant(cluster):
    cluster.create_tenant("target")
    source_url = cluster.get_url(admin=True)
    run_psql(source_url, 'CREATE DATABASE "Old Data"', r'\c "Old Data"', "CREATE TABLE parcel AS SELECT 7 AS id")
    assert run_psql(cluster.get_url(), r"\c postgres", "SELECT current_database(), user").stdout == "postgres|app\n"

    flags = ["--no-role-passwords", "--exclude-database=main"]
    dump = run_program("pg_dumpall", "-d", source_url, *flags).stdout
    target_url = cluster.get_url("target", admin=True)
    run_program("psql", "-Xq", target_url, input=dump)
    assert run_psql(target_url, r'\c "Old Data"', "TABLE parcel").stdout == "7\n"
    assert 'database "absent" does not exist' in run_psql(target_url, r"\c absent", check=False).stderr


def test_maintenance_programs_reach_further_databases(cluster):
    url = cluster.get_url(admin=True)
    environment = CLIENT_ENVIRONMENT | {f"PG{key.upper()}": value for key, value in conninfo_to_dict(url).items()}
    # Each of these connects to the database postgres.
    for command in (
        ["pg_amcheck", "--all", "--install-missing", "--relation=pg_am", "--maintenance-db", url],
        ["createuser", "clerk"],
        ["dropuser", "clerk"],
        ["vacuumlo", "postgres"],
    ):
        run_program(*command, env=environment)
    assert "template1" in run_program("oid2name", env=environment).stdout


def test_django_and_rails_create_use_and_drop_their_test_databases(cluster):
    url = cluster.get_url()
    assert run_program(sys.executable, "-B", CLIENTS / "django_test_database.py", url).stdout.split()[-1] == "test_main"
    assert run_program("ruby", CLIENTS / "rails_test_database.rb", url).stdout.split()[-1] == "depot_test"
    assert cluster.query("SELECT datname FROM pg_database WHERE datname ~ 'test'") == []


def test_psql_command_reaches_a_database_with_the_name_of_another_tenant(cluster):
    cluster.create_tenant("other", "--no-start")
    commands = ["-cCREATE DATABASE other", r"-c\c other", "-cSELECT current_database()"]
    assert cluster.run("psql", "main", "--admin", "-XqAt", *commands).stdout == "other\n"


def test_wrong_shared_and_replaced_passwords_select_no_tenant(cluster):
    def get_error(parameters):
        return run_psql(f"{cluster.get_url()}?dbname=postgres{parameters}", "SELECT 1", check=False).stderr

    assert get_error("") == ""
    assert 'tenant "postgres" does not exist' in get_error("&password=wrong")
    assert 'tenant "absent" does not exist' in get_error("&options=--baton.tenant%3Dabsent")
    cluster.query("ALTER ROLE app PASSWORD 'replaced'", admin=True)
    assert "password authentication failed" in get_error("")

    cluster.run("tenant", "branch", "main", "copy", "--keep-passwords")
    assert "baton.tenant=NAME" in run_psql(cluster.get_url("copy", admin=True), r"\c postgres", check=False).stderr


def test_replication_connection_reaches_a_further_database(cluster):
    cluster.create_tenant("source", settings={"wal_level": "logical"})
    url = cluster.get_url("source", admin=True)
    run_psql(url, "CREATE DATABASE archive")
    run_program("pg_recvlogical", "--dbname", f"{url}?dbname=archive", "--slot=feed", "--create-slot")
    assert run_psql(url, "SELECT database FROM pg_replication_slots").stdout == "archive\n"
