"""PostgreSQL's regression and isolation suites, with default and with minimal caches."""

import difflib

import psycopg
import pytest

from support.cluster import run_program
from support.postgres_suites import format_failures, get_conninfo, run_isolation_suite, run_regression_suite, run_suite
from support.storage import (
    MINIMAL_CACHE_SETTINGS,
    check_verified_pages,
    get_storage_statistics,
    list_page_mismatches,
    run_amcheck,
    wipe_compute_and_pageservers,
)

pytestmark = pytest.mark.timeout(1800)


def dump_database(conninfo):
    """Omits what a swap may change: it empties unlogged tables and skips pre-logged sequence values."""
    dump = run_program("pg_dump", "--no-unlogged-table-data", "--restrict-key=test", conninfo, errors="replace").stdout
    return [line for line in dump.splitlines() if not line.startswith("SELECT pg_catalog.setval(")]


def check_dump(conninfo, expected):
    actual = dump_database(conninfo)
    if actual != expected:
        pytest.fail("\n".join(list(difflib.unified_diff(expected, actual, lineterm=""))[:100]))


def test_regression_suite(suite_cluster, suite_directory):
    failures = run_regression_suite(suite_cluster, "main", suite_directory)
    assert not failures, format_failures(failures)


def test_subscription_regression_test(suite_cluster, suite_directory):
    suite_cluster.create_tenant("logical", settings={"wal_level": "logical"})
    failures = run_suite(
        suite_cluster,
        "logical",
        suite_directory,
        "src/test/regress",
        "pg_regress",
        "test: subscription",
        excluded_tests=(),
    )
    assert not failures, format_failures(failures)


def test_isolation_suite(suite_cluster, suite_directory):
    failures = run_isolation_suite(suite_cluster, "main", suite_directory)
    assert not failures, format_failures(failures)


@pytest.mark.parametrize("shard_count", [1, 4])
def test_regression_suite_with_minimal_caches_then_rebuild(suite_cluster, suite_directory, shard_count):
    # The suite expects VACUUM to remove every dead row, which a replica's feedback would prevent.
    settings = {**MINIMAL_CACHE_SETTINGS, "hot_standby_feedback": "off", "max_standby_streaming_delay": "-1"}
    suite_cluster.create_tenant("small", "--replicas", 1, "--shards", shard_count, settings=settings)
    failures = run_regression_suite(suite_cluster, "small", suite_directory, ignore_plans=True)
    assert not failures, format_failures(failures)
    check_verified_pages(suite_cluster, "small", min_page_count=20000)

    primary = get_conninfo(suite_cluster, "small", "regression")
    replica = get_conninfo(suite_cluster, "small", "regression", replica=True)
    expected = dump_database(primary)
    assert len(expected) > 100000
    check_dump(replica, expected)
    with suite_cluster.connect("small", replica=True) as connection:
        assert get_storage_statistics(connection)["page_mismatches"] == 0, list_page_mismatches(suite_cluster)

    wipe_compute_and_pageservers(suite_cluster, "small")
    check_dump(primary, expected)
    check_dump(replica, expected)
    run_amcheck(primary)
    with psycopg.connect(primary) as connection:
        assert connection.execute("SELECT count(*) FROM tenk1").fetchone() == (10000,)


def test_isolation_suite_with_minimal_caches(suite_cluster, suite_directory):
    suite_cluster.create_tenant("small", settings=MINIMAL_CACHE_SETTINGS)
    failures = run_isolation_suite(suite_cluster, "small", suite_directory)
    assert not failures, format_failures(failures)
    check_verified_pages(suite_cluster, "small", min_page_count=1000)
