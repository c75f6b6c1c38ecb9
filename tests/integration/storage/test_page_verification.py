"""Pages rebuilt from the WAL equal the pages that the compute wrote. BATON_SEED selects another workload."""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.random_workload import create_schema, run_random_steps, summarize_items
from support.storage import (
    MINIMAL_CACHE_SETTINGS,
    check_verified_pages,
    evict_pages,
    get_storage_statistics,
    run_amcheck,
)

SEED = int(os.environ.get("BATON_SEED", 1))
CONNECTION_COUNT = 4
STEP_COUNT = int(os.environ.get("BATON_STEP_COUNT", 40))


@pytest.mark.parametrize("file_cache_size", ["0", "4MB"])
def test_random_workload_on_every_index_type(shared_cluster, file_cache_size):
    name = f"random{file_cache_size.lower()}"
    settings = {**MINIMAL_CACHE_SETTINGS, "baton.file_cache_size": file_cache_size, "deadlock_timeout": "50ms"}
    shared_cluster.create_tenant(name, "--replicas", 1, settings=settings)

    def run_on_connection(action, *arguments, replica=False):
        with shared_cluster.connect(name, admin=True, replica=replica, prepare_threshold=None) as connection:
            return action(connection, *arguments)

    run_on_connection(create_schema)
    assert run_on_connection(summarize_items, replica=True) == run_on_connection(summarize_items)
    with ThreadPoolExecutor(CONNECTION_COUNT) as executor:
        seeds = (f"{SEED}-{index}" for index in range(CONNECTION_COUNT))
        writers = [executor.submit(run_on_connection, run_random_steps, seed, STEP_COUNT) for seed in seeds]
        while not all(writer.done() for writer in writers):
            # A conflict with replay cancels the query; every result that is returned must be right.
            with contextlib.suppress(psycopg.errors.SerializationFailure, psycopg.errors.DeadlockDetected):
                run_on_connection(summarize_items, replica=True)
        for writer in writers:
            writer.result()
    check_verified_pages(shared_cluster, name, min_page_count=10000)
    assert (run_on_connection(get_storage_statistics)["file_cache_hits"] > 0) == (file_cache_size != "0")

    expected = run_on_connection(summarize_items)
    assert run_on_connection(summarize_items, replica=True) == expected
    assert run_on_connection(get_storage_statistics, replica=True)["page_mismatches"] == 0
    shared_cluster.swap(name)
    assert run_on_connection(summarize_items) == expected
    run_amcheck(shared_cluster.get_url(name, admin=True))


def test_verification_reports_change_without_wal(shared_cluster):
    shared_cluster.create_tenant("detecting", settings=MINIMAL_CACHE_SETTINGS)
    with shared_cluster.connect("detecting", admin=True) as connection:
        connection.execute("CREATE EXTENSION pg_buffercache")
        connection.execute(
            "CREATE TABLE changed (id int) WITH (autovacuum_enabled = off); INSERT INTO changed VALUES (1)"
        )
        # Relations that the catalog calls unlogged are modified without WAL.
        connection.execute("UPDATE pg_class SET relpersistence = 'u' WHERE relname = 'changed'")
        connection.execute("UPDATE changed SET id = 2")
        evict_pages(connection, "changed")
        assert get_storage_statistics(connection)["page_mismatches"] >= 1
