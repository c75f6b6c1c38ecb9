"""The bundled third-party extensions pass their own test suites through the proxy."""

import re
import shutil

import pytest

from support.cluster import run_program
from support.extensions import EXTENSION_SOURCE_DIRECTORY, build_extensions
from support.postgres_suites import format_failures, make_suite_environment, run_module_suite
from support.storage import check_verified_pages


def setup_module():
    build_extensions()


def create_suite_tenant(cluster, extension, settings=None):
    settings = {"shared_buffers": "32MB", "baton.verify_pages": "on", **(settings or {})}
    cluster.create_tenant(extension, "--extension", extension, settings=settings)


@pytest.mark.parametrize(
    "extension, package, settings, arguments",
    [
        ("vector", "pgvector", {}, ["--load-extension=vector"]),
        ("pg_cron", "pg-cron", {"cron.database_name": "contrib_regression"}, []),
        ("wal2json", "wal2json", {"extra_float_digits": "0"}, []),
    ],
)
def test_regression_suite(shared_suite_cluster, suite_directory, extension, package, settings, arguments):
    create_suite_tenant(shared_suite_cluster, extension, settings)
    source_directory = EXTENSION_SOURCE_DIRECTORY / package
    failures = run_module_suite(shared_suite_cluster, extension, suite_directory, source_directory, arguments)
    assert not failures, format_failures(failures)
    check_verified_pages(shared_suite_cluster, extension, min_page_count=100)


def test_pgaudit_suite(shared_suite_cluster, suite_directory, tmp_path):
    def read_output(path):
        # Statement numbers count per backend, which sessions share.
        return re.sub(r"(SESSION|OBJECT),\d+,", r"\1,", (suite_directory / path).read_text())

    create_suite_tenant(shared_suite_cluster, "pgaudit")
    # The suite expects trust authentication, so its roles get the password of the environment.
    password = make_suite_environment(shared_suite_cluster, "pgaudit")["PGPASSWORD"]
    source_directory = shutil.copytree(EXTENSION_SOURCE_DIRECTORY / "pgaudit-17", tmp_path / "source")
    for path in (source_directory / "sql/pgaudit.sql", source_directory / "expected/pgaudit.out"):
        path.write_text(re.sub(r"'(password|md5\w+)'", f"'{password}'", path.read_text()))
    run_module_suite(shared_suite_cluster, "pgaudit", suite_directory, source_directory)
    assert read_output("results/pgaudit.out") == read_output("expected/pgaudit.out")


def test_postgis_suite(shared_suite_cluster, suite_directory):
    create_suite_tenant(shared_suite_cluster, "postgis")
    source_directory = EXTENSION_SOURCE_DIRECTORY / "postgis"
    suite_directory.chmod(0o755)
    listing = run_program("make", "-sC", source_directory, "--eval=list-tests: ; @echo $(TESTS)", "list-tests")
    environment = make_suite_environment(shared_suite_cluster, "postgis")
    environment |= {"POSTGIS_TOP_BUILD_DIR": str(source_directory), "PGIS_REG_TMPDIR": str(suite_directory)}
    arguments = ["perl", "regress/run_test.pl", "--extensions", *re.findall(r"\./regress/core/\S+", listing.stdout)]
    assert "Failed: 0" in run_program(*arguments, cwd=source_directory, env=environment).stdout
    check_verified_pages(shared_suite_cluster, "postgis", min_page_count=100)


def test_pg_partman_suite(shared_suite_cluster):
    create_suite_tenant(shared_suite_cluster, "pg_partman")
    psql = ["psql", "-XqAt", "-vON_ERROR_STOP=1", shared_suite_cluster.get_url("pg_partman", admin=True)]
    # pgTAP consists of SQL functions, so the script of another major version works.
    run_program(*psql, "-f/usr/share/postgresql/15/extension/pgtap.sql")
    run_program(*psql, "-cCREATE SCHEMA partman; CREATE EXTENSION pg_partman SCHEMA partman")
    paths = sorted((EXTENSION_SOURCE_DIRECTORY / "pg-partman/test").glob("*.sql"))
    assert paths
    for path in paths:
        output = run_program(*psql, "-f", path).stdout
        (planned_count,) = re.findall(r"^1\.\.(\d+)$", output, re.M)
        assert len(re.findall("^ok ", output, re.M)) == int(planned_count), (path, re.findall("not ok.*", output))
