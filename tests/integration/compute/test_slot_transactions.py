"""A transaction that fails leaves its slot where it was, and one that succeeds moves it."""

import contextlib
import itertools
import random

import pytest

from support.libpq_requests import send_query, start_sleeping_query
from support.pgbench_tables import execute_on
from support.slots import create_slot
from support.storage import get_value
from support.waiting import wait_until

# Each transaction on `parcel` inserts one row, and each of MOVES passes one such transaction.
ARGUMENTS = "'feed', NULL, {}, 'proto_version', '1', 'publication_names', 'feed'"
READ = f"SELECT count(*) FROM pg_logical_slot_get_binary_changes({ARGUMENTS.format(1)})"
PEEK = f"FROM pg_logical_slot_peek_binary_changes({ARGUMENTS})"
ADVANCE = f"SELECT pg_replication_slot_advance('feed', max(lsn)) {PEEK.format(1)}"
MOVES = (READ, ADVANCE, f"INSERT INTO audit {READ}")
COUNT_REMAINING = f"SELECT count(*) {PEEK.format('NULL')} WHERE get_byte(data, 0) = ascii('I')"
FAILURE = "SELECT 1 / 0"


@contextlib.contextmanager
def create_feed(cluster, name, transaction_count):
    """Yields a connection to a new tenant whose slot has `transaction_count` transactions."""
    settings = {"wal_level": "logical", "shared_buffers": "32MB", "max_prepared_transactions": 1}
    cluster.create_tenant(name, settings=settings)
    with cluster.connect(name, admin=True) as connection:
        connection.execute(
            """CREATE TABLE parcel (id int); CREATE PUBLICATION feed FOR TABLE parcel;
               CREATE TABLE audit (change_count int); CREATE TABLE label (id int UNIQUE INITIALLY DEFERRED)"""
        )
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
        connection.execute(
            f"DO 'BEGIN FOR id IN 1..{transaction_count} LOOP INSERT INTO parcel VALUES (id); COMMIT; END LOOP; END'"
        )
        yield connection


def wait_for_exit(observer, pid):
    has_state = f"SELECT FROM pg_stat_activity WHERE pid = {pid} UNION SELECT FROM pg_locks WHERE pid = {pid}"
    wait_until(lambda: observer.execute(has_state).rowcount == 0, f"the end of session {pid}")


def run_random_transaction(generator, reader, observer, requests):
    """Returns the number of moves that must take effect, and appends to `requests`."""

    def execute(request, sqlstate=None):
        requests.append(request)
        assert reader.pgconn.exec_(request.encode()).error_field(ord("C")) == sqlstate, requests

    move_count, has_error, has_write = 0, False, False
    execute("BEGIN")
    for _ in range(generator.randint(1, 3)):
        move, scope = generator.choice(MOVES), generator.choice(["top", "released", "failed", "caught"])
        has_write |= move.startswith("INSERT")
        has_error |= scope in ("failed", "caught")
        move_count += scope in ("top", "released")
        if scope == "failed":
            execute(f"SAVEPOINT step; {move}; {FAILURE}", b"22012")
            execute("ROLLBACK TO step")
        elif scope == "caught":
            execute(f"DO $a$ BEGIN EXECUTE $${move}$$; RAISE 'stop'; EXCEPTION WHEN raise_exception THEN END $a$")
        else:
            execute(move if scope == "top" else f"SAVEPOINT step; {move}; RELEASE step")

    ending = generator.choice(["COMMIT", "COMMIT", "ROLLBACK", "error", "commit error", "disconnect", "terminate"])
    pid = reader.info.backend_pid
    if ending == "error":
        execute(FAILURE, b"22012")
        execute("COMMIT")
    elif ending == "commit error":
        execute("INSERT INTO label VALUES (1), (1); COMMIT", b"23505")
    elif ending in ("disconnect", "terminate"):
        requests.append(ending)
        reader.close() if ending == "disconnect" else observer.execute(f"SELECT pg_terminate_backend({pid})")
        wait_for_exit(observer, pid)
    else:
        execute(ending)
    is_plain_read = ending in ("ROLLBACK", "disconnect") and not has_error and not has_write
    return move_count if ending == "COMMIT" or is_plain_read else 0


@pytest.mark.parametrize("seed", range(2))
def test_random_transactions_move_the_slot_as_the_model_does(shared_cluster, seed):
    generator, name, remaining_count = random.Random(seed), f"model_{seed}", 200
    with create_feed(shared_cluster, name, remaining_count) as observer:
        for index in range(60):
            requests = []
            with contextlib.closing(shared_cluster.connect(name, admin=True)) as reader:
                remaining_count -= run_random_transaction(generator, reader, observer, requests)
            if index % 15 == 14:
                shared_cluster.swap(name)
            assert get_value(observer, COUNT_REMAINING) == remaining_count, (index, requests)


def test_prepared_transaction_moves_the_slot_only_if_it_commits(shared_cluster):
    remaining_count = 30
    with create_feed(shared_cluster, "prepared", remaining_count) as reader:
        for move, outcome, later_step in itertools.product(MOVES, ("COMMIT", "ROLLBACK"), ("read", "swap")):
            reader.execute(f"BEGIN; {move}; {move}; PREPARE TRANSACTION 'batch'")
            later_read_count = 2 if later_step == "read" else 0
            for _ in range(later_read_count):
                reader.execute(READ)
            reader.execute(f"{outcome} PREPARED 'batch'")
            if later_step == "swap":
                shared_cluster.swap("prepared")
            remaining_count -= 2 + later_read_count if outcome == "COMMIT" else 0

            assert get_value(reader, COUNT_REMAINING) == remaining_count, (move, outcome, later_step)

        for move in MOVES:
            reader.execute(f"BEGIN; {move}; PREPARE TRANSACTION 'batch'")
            shared_cluster.swap("prepared")
            reader.execute("ROLLBACK PREPARED 'batch'")

            assert get_value(reader, COUNT_REMAINING) == remaining_count, move


def fetch_after_failed_read(cluster, name, reader, query):
    reader.execute(f"BEGIN; DECLARE early CURSOR FOR {query}")
    with cluster.connect(name, admin=True) as other_reader:
        assert other_reader.pgconn.exec_(f"{READ}; {FAILURE}".encode()).error_field(ord("C")) == b"22012"
    return get_value(reader, "FETCH early")


@pytest.mark.parametrize("function", ["peek", "get"])
def test_cursor_returns_changes_reverted_since_its_declaration(shared_cluster, function):
    name = f"cursor_{function}"
    with create_feed(shared_cluster, name, 3) as reader:
        assert fetch_after_failed_read(shared_cluster, name, reader, COUNT_REMAINING.replace("peek", function)) == 3


def test_cursor_copies_changes_reverted_since_its_declaration(shared_cluster):
    with create_feed(shared_cluster, "copied", 3) as reader:
        fetch_after_failed_read(
            shared_cluster, "copied", reader, "SELECT pg_copy_logical_replication_slot('feed', 'copy')"
        )
        reader.execute("COMMIT")
        assert get_value(reader, COUNT_REMAINING.replace("'feed', NULL", "'copy', NULL")) == 3


def test_termination_of_a_running_request_reverts_its_read(shared_cluster):
    with create_feed(shared_cluster, "terminated", 3) as observer:
        with contextlib.closing(shared_cluster.connect("terminated", admin=True)) as reader:
            reader.execute(READ)
            reader.execute(f"BEGIN; {READ}")
            start_sleeping_query(shared_cluster, reader, name="terminated", admin=True)
            observer.execute(f"SELECT pg_terminate_backend({reader.info.backend_pid})")
            wait_for_exit(observer, reader.info.backend_pid)

        assert get_value(observer, COUNT_REMAINING) == 2


@pytest.mark.parametrize("fault", ["cancel", "terminate", "swap"])
def test_interrupted_procedure_loses_no_change_of_its_result(shared_cluster, fault):
    name = f"procedure_{fault}"
    with create_feed(shared_cluster, name, 3) as observer:
        observer.execute(
            f"""CREATE PROCEDURE read_twice(OUT first bigint, OUT second bigint) LANGUAGE plpgsql AS $$ BEGIN
                  first := ({READ}); COMMIT; second := ({READ}); COMMIT; PERFORM pg_sleep(600); END $$"""
        )
        with contextlib.closing(shared_cluster.connect(name, admin=True)) as reader:
            send_query(reader, "CALL read_twice(NULL, NULL)")
            count_sleepers = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
            wait_until(lambda: get_value(observer, count_sleepers), "the reads")
            if fault == "swap":
                shared_cluster.swap(name)
            else:
                observer.execute(f"SELECT pg_{fault}_backend({reader.info.backend_pid})")

            wait_until(lambda: get_value(observer, COUNT_REMAINING) == 3, "the repeated changes", 15)


def test_procedure_that_sends_notices_lets_the_slot_release_wal(shared_cluster):
    url = create_slot(shared_cluster, "notices")
    ((start_lsn,),) = execute_on(url, "SELECT pg_current_wal_lsn()")
    execute_on(
        url,
        """DO $$ BEGIN FOR row_id IN 1..6 LOOP
               PERFORM pg_log_standby_snapshot(); INSERT INTO parcel VALUES (row_id); COMMIT;
               RAISE NOTICE USING MESSAGE = count(*) FROM pg_logical_slot_get_changes('feed', NULL, NULL); COMMIT;
           END LOOP; END $$""",
    )

    assert execute_on(url, f"SELECT restart_lsn > '{start_lsn}' FROM pg_replication_slots") == [(True,)]


def test_single_advance_releases_wal(shared_cluster):
    url = create_slot(shared_cluster, "advance")
    ((start_lsn,),) = execute_on(url, "SELECT pg_current_wal_lsn()")
    execute_on(url, "INSERT INTO parcel VALUES (1)")
    execute_on(url, "CHECKPOINT")
    execute_on(url, "SELECT pg_replication_slot_advance('feed', pg_current_wal_lsn())")

    assert execute_on(url, f"SELECT restart_lsn >= '{start_lsn}' FROM pg_replication_slots") == [(True,)]
