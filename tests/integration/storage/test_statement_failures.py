"""Wherever a page request or an id assignment fails in a statement, it leaves no change and no lock."""

import re

import pytest
from psycopg import errors
from psycopg.pq import DiagnosticField

from support.libpq_requests import has_result, read_result, send_query
from support.processes import freeze_tree, resume_processes
from support.statement_corpus import COUNT_LOCKS, CREATE_TABLES, EVICT_PAGES, READ_STATE, STATEMENTS
from support.storage import get_value
from support.waiting import wait_until


@pytest.fixture(scope="module")
def cluster(shared_cluster):
    shared_cluster.create_tenant(
        "depot",
        "--log-quota=64MB",
        settings={"baton.file_cache_size": "0", "autovacuum": "off", "shared_buffers": "32MB"},
    )
    shared_cluster.query("CREATE EXTENSION pg_buffercache", name="depot", admin=True)
    return shared_cluster


@pytest.fixture
def connection(cluster):
    with cluster.connect("depot", admin=True) as connection:
        # The lock keeps the backend, because none can start without page servers.
        connection.execute(f"SELECT pg_advisory_lock_shared(0); {CREATE_TABLES}")
        yield connection


@pytest.fixture
def observer(cluster):
    with cluster.connect("depot", admin=True) as connection:
        yield connection


def execute_without_pageservers(pageserver_pids, connection, statement):
    """Returns the result. The page servers return if the statement waits for them."""
    connection.execute("SET baton.pageserver_timeout = '50ms'")
    processes = [process for pid in pageserver_pids for process in freeze_tree(pid)]
    try:
        send_query(connection, statement)
        has_result(connection, timeout=0.5)
    finally:
        resume_processes(processes)
    result = read_result(connection)
    assert read_result(connection) is None
    connection.execute("RESET baton.pageserver_timeout")
    return result


@pytest.mark.parametrize("statement", STATEMENTS)
def test_failed_read_of_each_relation_has_no_effect(cluster, connection, observer, statement):
    pageserver_pids = [node["pid"] for node in cluster.list_nodes("pageserver")]
    initial_state = observer.execute(READ_STATE).fetchone()
    max_file_number = get_value(observer, "SELECT max(relfilenode) FROM pg_class")
    # Each attempt finds the relations that failed the earlier ones in the cache, and so fails at a later request.
    cached_relations = []
    while len(set(cached_relations)) == len(cached_relations):
        connection.execute(f"BEGIN; {statement}; SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK")
        observer.execute(EVICT_PAGES, [cached_relations])
        result = execute_without_pageservers(pageserver_pids, connection, statement)
        if not result.error_message:
            break
        assert result.error_field(DiagnosticField.SQLSTATE) == b"58030", result.error_message
        assert observer.execute(READ_STATE).fetchone() == initial_state, result.error_message
        assert get_value(observer, COUNT_LOCKS, [connection.info.backend_pid]) == 0
        relation = re.search(rb"base/\d+/(\d+)", result.error_message)
        # A file that the statement creates has another number in each attempt.
        cached_relations.append(min(int(relation[1]), max_file_number + 1) if relation else 0)
    else:
        connection.execute(statement)

    assert cached_relations
    assert cluster.query(READ_STATE, name="depot", admin=True) != [initial_state]


def test_failed_assignment_of_each_id_has_no_effect(cluster, connection, observer):
    def is_write_rejected(size_bytes):
        try:
            observer.execute("INSERT INTO filler VALUES (repeat('x', %s))", [size_bytes])
            return False
        except errors.DiskFull:
            return True

    observer.execute("CREATE TABLE filler (payload text STORAGE EXTERNAL)")
    initial_state = observer.execute(READ_STATE).fetchone()
    connection.execute("BEGIN; SELECT pg_current_xact_id()")
    cluster.run("blob", "fault", "--outage")
    try:
        wait_until(lambda: is_write_rejected(4_000_000) and is_write_rejected(1), "an exhausted quota")
        # The transaction has its id, so these fail at the id of a subtransaction.
        for statement in STATEMENTS:
            with pytest.raises(errors.DiskFull):
                connection.execute(f"SAVEPOINT attempt; {statement}")
            connection.execute("ROLLBACK TO attempt; RELEASE attempt")
        connection.execute("COMMIT")
        for statement in STATEMENTS:
            with pytest.raises(errors.DiskFull):
                connection.execute(statement)
            assert get_value(observer, COUNT_LOCKS, [connection.info.backend_pid]) == 0
        assert cluster.query(READ_STATE, name="depot", admin=True) == [initial_state]
    finally:
        cluster.run("blob", "fault", "--clear")
    wait_until(lambda: not is_write_rejected(1), "an accepted write")
