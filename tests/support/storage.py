"""Inspects and exercises a compute's storage."""

import contextlib
import os
import signal
import time

from support.cluster import run_program
from support.page_store import repeat_in_background
from support.processes import freeze_tree, resume_processes
from support.waiting import wait_until

# Nearly every page access of a query is a read from a page server, and every written page is verified.
MINIMAL_CACHE_SETTINGS = {
    "shared_buffers": "2MB",
    "baton.file_cache_size": "0",
    "baton.size_cache_entries": "64",
    "baton.verify_pages": "on",
}


def get_value(connection, statement, parameters=None):
    return connection.execute(statement, parameters).fetchone()[0]


def get_storage_statistics(connection):
    return dict(connection.execute("SELECT * FROM baton.get_storage_statistics()").fetchall())


def evict_pages(connection, *relations, last_fork=3, skips_pinned=True):
    """Evicts the pages of the relations. Needs a superuser and the extension pg_buffercache."""
    buffers = """FROM pg_buffercache
                 WHERE relfilenode IN (SELECT pg_relation_filenode(unnest(%s::regclass[])))
                   AND reldatabase = (SELECT oid FROM pg_database WHERE datname = current_database())
                   AND relforknumber <= %s AND (pinning_backends = 0 OR NOT %s)"""

    def evict_buffers():
        statement = f"SELECT bool_and(pg_buffercache_evict(bufferid)) IS NOT FALSE {buffers}"
        return get_value(connection, statement, [list(relations), last_fork, skips_pinned])

    wait_until(evict_buffers, f"the eviction of {relations}")


def evict_user_pages(connection):
    relations = connection.execute("SELECT oid::regclass::text FROM pg_class WHERE relfilenode >= 16384").fetchall()
    evict_pages(connection, *(name for (name,) in relations))


def check_verified_pages(cluster, name, min_page_count):
    """Asserts that baton.verify_pages compared min_page_count pages or more and found no difference."""
    with cluster.connect(name, admin=True) as connection:
        connection.execute("CHECKPOINT")
        statistics = get_storage_statistics(connection)
    assert statistics["page_mismatches"] == 0, list_page_mismatches(cluster)
    assert statistics["pages_verified"] >= min_page_count


def list_page_mismatches(cluster):
    paths = (path for path in cluster.directory.rglob("*.log") if path.is_file())
    lines = (line for path in paths for line in path.read_text(errors="replace").splitlines())
    return "\n".join([line for line in lines if "page mismatch" in line or "remote_lsn=" in line][:40])


@contextlib.contextmanager
def freeze_pageservers(cluster, node_ids=None):
    nodes = [node for node in cluster.list_nodes("pageserver") if node_ids is None or node["id"] in node_ids]
    processes = [process for node in nodes for process in freeze_tree(node["pid"])]
    try:
        yield
    finally:
        resume_processes(processes)


def slow_down_pageservers(cluster, node_ids):
    return slow_down_processes([cluster.get_node(node_id)["pid"] for node_id in node_ids])


@contextlib.contextmanager
def slow_down_processes(pids):
    """Lets the processes run about 2% of the time."""

    def pause_once():
        for signal_number, seconds in ((signal.SIGSTOP, 0.098), (signal.SIGCONT, 0.002)):
            for pid in pids:
                os.kill(pid, signal_number)
            time.sleep(seconds)

    with repeat_in_background(pause_once):
        yield


def wipe_compute_and_pageservers(cluster, name):
    """Leaves the tenant's data only on the keepers and in object storage, and waits for a new primary."""
    node_ids = [node["id"] for node in cluster.list_nodes("pageserver")]
    for node_id in node_ids:
        cluster.kill_node(node_id, wipe=True)
    term = cluster.kill_primary(name)
    for node_id in node_ids:
        cluster.start_node(node_id)
    cluster.wait_for_primary(name, above_term=term, timeout=180)


def run_amcheck(conninfo):
    run_program("pg_amcheck", "--install-missing", "--heapallindexed", "--jobs=4", conninfo)
