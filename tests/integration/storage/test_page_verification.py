"""Pages rebuilt from the WAL equal the pages that the compute wrote. BATON_SEED selects another workload."""

import contextlib
import itertools
import os
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.page_store import MINIMAL_PAGESERVER_OPTIONS
from support.processes import freeze_tree, resume_processes
from support.random_workload import create_schema, run_random_steps, summarize_items
from support.storage import (
    MINIMAL_CACHE_SETTINGS,
    check_verified_pages,
    evict_pages,
    get_storage_statistics,
    get_value,
    run_amcheck,
)
from support.waiting import wait_until

SEED = int(os.environ.get("BATON_SEED", 1))
CONNECTION_COUNT = 4
STEP_COUNT = int(os.environ.get("BATON_STEP_COUNT", 40))


def check_random_workload(cluster, file_cache_size, *tenant_arguments):
    name = f"random{file_cache_size.lower()}"
    settings = {**MINIMAL_CACHE_SETTINGS, "baton.file_cache_size": file_cache_size, "deadlock_timeout": "50ms"}
    cluster.create_tenant(name, "--replicas", 1, *tenant_arguments, settings=settings)

    def run_on_connection(action, *arguments, replica=False):
        with cluster.connect(name, admin=True, replica=replica, prepare_threshold=None) as connection:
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
    check_verified_pages(cluster, name, min_page_count=10000)
    assert (run_on_connection(get_storage_statistics)["file_cache_hits"] > 0) == (file_cache_size != "0")

    expected = run_on_connection(summarize_items)
    assert run_on_connection(summarize_items, replica=True) == expected
    assert run_on_connection(get_storage_statistics, replica=True)["page_mismatches"] == 0
    cluster.swap(name)
    assert run_on_connection(summarize_items) == expected
    run_amcheck(cluster.get_url(name, admin=True))


@pytest.mark.parametrize("file_cache_size", ["0", "4MB"])
def test_random_workload_on_every_index_type(shared_cluster, file_cache_size):
    check_random_workload(shared_cluster, file_cache_size)


def test_random_workload_on_shards_with_minimal_caches(new_disk_cluster):
    new_disk_cluster.start(node_options=MINIMAL_PAGESERVER_OPTIONS)
    check_random_workload(new_disk_cluster, "0", "--shards=2")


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


def test_page_older_than_the_history_is_written_unverified(new_cluster):
    options = {"memtable_size": "1MB", "seal_interval": "1s", "deletion_delay": "1s"}
    new_cluster.start(node_options={f"pageserver.{key}": value for key, value in options.items()})
    new_cluster.create_tenant("trial", "--retention=1s", settings={"autovacuum": "off", "baton.verify_pages": "on"})
    row_ids = itertools.count()
    with new_cluster.connect("trial", admin=True) as connection:
        connection.execute("CREATE TABLE item (id int, padding char(1000)) WITH (fillfactor = 10)")
        connection.execute("INSERT INTO item SELECT id, '' FROM generate_series(0, 999) id")
        connection.execute("CREATE TABLE scan (padding char(400))")

        def is_old_page_unverified():
            connection.execute("TRUNCATE scan; INSERT INTO scan SELECT '' FROM generate_series(1, 5000)")
            connection.execute("CHECKPOINT")
            verified_count = get_storage_statistics(connection)["pages_verified"]
            # Each page has one row. Its first read sets a hint bit, which dirties the page but keeps its LSN.
            row_id = next(row_ids)
            assert get_value(connection, f"SELECT id FROM item WHERE ctid = '({row_id},1)'") == row_id
            connection.execute("CHECKPOINT")
            return row_id > 1 and get_storage_statistics(connection)["pages_verified"] == verified_count

        wait_until(is_old_page_unverified, "the expiry of the history", timeout=120, interval=0.2)
        new_cluster.stop_node(new_cluster.get_tenant("trial")["pageservers"][1])
        assert get_value(connection, "SELECT count(*) FROM item") == 1000
        connection.execute("CHECKPOINT")
    check_verified_pages(new_cluster, "trial", min_page_count=1)


def test_replica_ignores_hints_that_follow_the_drop_of_their_index(new_cluster):
    cluster = new_cluster
    cluster.start()
    settings = {
        "baton.verify_pages": "on",
        "autovacuum": "off",
        "bgwriter_lru_maxpages": 0,
        "hot_standby_feedback": "off",
    }
    cluster.create_tenant("shop", "--replicas=1", settings=settings)
    evict_buffers = "SELECT pg_buffercache_evict(bufferid) FROM pg_buffercache WHERE relfilenode = {}"
    with cluster.connect("shop", admin=True) as evictor, cluster.connect("shop", admin=True) as dropper:
        evictor.execute("CREATE EXTENSION pg_buffercache; CREATE TABLE item (id int PRIMARY KEY)")
        evictor.execute("INSERT INTO item SELECT generate_series(1, 3000); DELETE FROM item")
        index_number = get_value(evictor, "SELECT pg_relation_filenode('item_pkey')")
        evictor.execute("CREATE EXTENSION pageinspect; SET enable_seqscan = off; SET enable_bitmapscan = off")

        def count_dead_entries():
            evictor.execute("SELECT FROM item WHERE id > 0")
            return get_value(evictor, "SELECT dead_items FROM bt_page_stats('item_pkey', 1)")

        wait_until(count_dead_entries, "the hints of the index")
        # This flushes the WAL of the pages, which their verification would otherwise await.
        evictor.execute("CREATE TABLE marker ()")
        dropper.execute("BEGIN; DROP TABLE item")
        keeper_pids = [node["pid"] for node in cluster.list_nodes("keeper")[:2]]
        with ThreadPoolExecutor() as executor:
            processes = [process for pid in keeper_pids for process in freeze_tree(pid)]
            try:
                # While the commit waits for its quorum, the leaves are still in shared buffers. A busy machine
                # may miss that interval or swap the primary, so neither statement has to succeed.
                for connection, statement in ((dropper, "COMMIT"), (evictor, evict_buffers.format(index_number))):
                    executor.submit(connection.execute, statement)
                    time.sleep(0.15)
            finally:
                resume_processes(processes)
    with cluster.connect("shop") as writer:
        writer.execute("CREATE TABLE last_change ()")
        lsn = get_value(writer, "SELECT baton.get_session_lsn()")

    with cluster.connect("shop", admin=True, replica=True) as replica:
        replica.execute(f"SELECT baton.wait_for_lsn('{lsn}')")
        replica.execute(evict_buffers.format(index_number))
        assert get_storage_statistics(replica)["page_mismatches"] == 0
