"""A tenant whose files fill its agent's disk fails its own statement or compute, and no other tenant's."""

import contextlib
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.cluster import run_program
from support.disks import mount_small_disks
from support.waiting import wait_until

SHORT_DISK_MESSAGE = "less than 48 MB of the compute's disk is free"
SETTINGS = {"shared_buffers": "16MB", "wal_level": "logical", "shared_preload_libraries": "pg_stat_statements"}
# The hashes slow a statement down, so that the agent's checks see the disk fill.
WIDE_ROWS = """
    SELECT int4range(id * 31 % 100003, 200000) AS weight, md5(repeat(id::text, 1000)) AS note,
        ARRAY[(SELECT string_agg(sha512((id * part)::text::bytea), '') FROM generate_series(1, 12) AS part)] AS tags
    FROM (SELECT generate_series(1, 140000) AS id)"""


@pytest.fixture
def disk(cluster, tmp_path):
    """The disk of agent-1, which runs `writer` and `main`. The latter must keep its term and its unlogged row."""
    with mount_small_disks(cluster, {"agent-1": 110, "agent-2": 110}, tmp_path) as mount_points:
        cluster.create_tenant("writer", settings=SETTINGS)
        for name in ("main", "writer"):
            cluster.run("tenant", "swap", name, "--agent=agent-1")
        cluster.query("CREATE UNLOGGED TABLE cart AS SELECT 1 AS id")
        yield mount_points["agent-1"]


def leave_free_space(disk, megabytes):
    run_program("fallocate", "--length", shutil.disk_usage(disk).free - (megabytes << 20), disk / f"filler-{megabytes}")


def get_term(cluster, name):
    return cluster.query("SELECT baton.get_term()", name=name)[0][0]


@contextlib.contextmanager
def expect_same_terms(cluster, *names):
    expected_terms = [get_term(cluster, name) for name in names]
    yield
    # The agent needs two checks of its disk before it hands primaries over.
    time.sleep(1.5)
    assert [get_term(cluster, name) for name in names] == expected_terms
    assert cluster.query("TABLE cart") == [(1,)]


def fill_unlogged_table(cluster, connection):
    connection.execute(f"CREATE UNLOGGED TABLE staging AS {WIDE_ROWS}")


def build_index(cluster, connection):
    connection.execute(f"CREATE TABLE parcel AS {WIDE_ROWS}")
    # This operator class has no sorted build, so the index is logged only at the end.
    connection.execute("CREATE INDEX ON parcel USING gist (weight) INCLUDE (tags) WITH (buffering = off)")


def decode_transaction(cluster, connection):
    connection.execute("SELECT pg_create_logical_replication_slot('feed', 'test_decoding')")
    connection.execute(f"CREATE TABLE parcel AS {WIDE_ROWS}")
    connection.execute("SET logical_decoding_work_mem = '4MB'")
    connection.execute("SELECT count(*) FROM pg_logical_slot_peek_changes('feed', NULL, NULL)")


def queue_notifications(cluster, connection):
    with cluster.connect("writer") as listener:
        listener.execute("LISTEN room")
        listener.execute("BEGIN; SELECT")
        for _ in range(165):
            connection.execute("SELECT pg_notify('room', id || repeat('x', 7900)) FROM generate_series(1, 100) AS id")


@pytest.mark.parametrize("write_files", [fill_unlogged_table, build_index, decode_transaction, queue_notifications])
def test_only_the_statement_fails(cluster, disk, write_files):
    with expect_same_terms(cluster, "main", "writer"), cluster.connect("writer", admin=True) as connection:
        with pytest.raises(psycopg.errors.DiskFull, match=SHORT_DISK_MESSAGE):
            write_files(cluster, connection)
    assert list(disk.glob("computes/*/pg_replslot/*/*.spill")) == []


def test_notifications_without_a_listener_are_not_retained_on_a_short_disk(cluster, disk):
    with expect_same_terms(cluster, "main", "writer"), cluster.connect("writer") as connection:
        for _ in range(165):
            connection.execute("SELECT pg_notify('room', id || repeat('x', 7900)) FROM generate_series(1, 100) AS id")


def test_compute_whose_files_have_grown_ends_instead_of_the_largest(cluster, disk):
    cluster.query("CREATE UNLOGGED TABLE stock AS SELECT repeat('x', 1000) FROM generate_series(1, 42000)")
    term = get_term(cluster, "writer")
    with expect_same_terms(cluster, "main"), cluster.connect("writer") as connection:
        for index in range(1, 120):
            # pg_stat_statements stores the text of each distinct statement in a file.
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                connection.execute(f"SELECT /* {'x' * 800000} */ " + ", ".join(["1"] * index))
            time.sleep(0.05)
            if get_term(cluster, "writer") > term:
                break
    assert "the compute's files have left less than 16 MiB" in cluster.run("tenant", "events", "writer").stdout


def test_other_files_on_the_disk_make_primaries_move_with_their_unlogged_tables(cluster, disk):
    leave_free_space(disk, megabytes=12)
    wait_until(lambda: cluster.wait_for_primary()["primary"]["agent"] == "agent-2", "the handover")
    assert cluster.query("TABLE cart") == [(1,)]


def test_unlogged_table_that_does_not_fit_on_the_successor_survives(cluster, disk):
    cluster.run("tenant", "swap", "writer", "--agent=agent-2")
    cluster.query(
        "CREATE UNLOGGED TABLE stock AS SELECT repeat('x', 1000) FROM generate_series(1, 40000)", name="writer"
    )
    with expect_same_terms(cluster, "main"):
        cluster.run("tenant", "swap", "writer", "--agent=agent-1")
        leave_free_space(disk, megabytes=55)
        with pytest.raises(psycopg.errors.DiskFull, match=SHORT_DISK_MESSAGE):
            cluster.query("SELECT count(*) FROM stock", name="writer")
    cluster.run("tenant", "swap", "writer", "--agent=agent-2")
    assert cluster.query("SELECT count(*) FROM stock", name="writer") == [(40000,)]


@pytest.mark.parametrize("is_table_of_earlier_term", [False, True])
def test_swap_to_a_disk_without_space_for_the_unlogged_tables_is_refused(cluster, disk, is_table_of_earlier_term):
    cluster.run("tenant", "swap", "writer", "--agent=agent-2")
    cluster.query(
        "CREATE UNLOGGED TABLE stock AS SELECT repeat('x', 1000) FROM generate_series(1, 20000)", name="writer"
    )
    if is_table_of_earlier_term:
        cluster.run("tenant", "swap", "writer", "--agent=agent-2")
    leave_free_space(disk, megabytes=55)
    with expect_same_terms(cluster, "writer"):
        result = cluster.run("tenant", "swap", "writer", "--agent=agent-1", check=False)
    assert result.returncode != 0 and "the unlogged tables need 23 MiB" in result.stderr
    assert cluster.query("SELECT count(*) FROM stock", name="writer") == [(20000,)]


def create_stock(cluster, name, row_count=20000):
    """Creates an unlogged table on agent-2. By default, it has 23 MiB."""
    cluster.run("tenant", "swap", name, "--agent=agent-2")
    rows = f"SELECT repeat('x', 1000) FROM generate_series(1, {row_count})"
    cluster.query(f"CREATE UNLOGGED TABLE stock AS {rows}", name=name)


@pytest.mark.parametrize("statement", ["DROP TABLE stock", "TRUNCATE stock"])
def test_rows_that_were_removed_after_a_swap_need_no_space_on_the_successor(cluster, disk, statement):
    create_stock(cluster, "writer")
    cluster.run("tenant", "swap", "writer", "--agent=agent-2")
    cluster.query(statement, name="writer")
    leave_free_space(disk, megabytes=60)
    cluster.run("tenant", "swap", "writer", "--agent=agent-1")


@pytest.mark.parametrize("worker_count", [1, 2])
def test_space_for_unlogged_tables_is_offered_to_only_one_tenant(cluster, disk, worker_count):
    names = ("main", "writer")
    for name in names:
        create_stock(cluster, name)
    wait_until(lambda: not list(disk.glob("computes/*/base")), "the removal of the previous data directories")
    leave_free_space(disk, megabytes=86)

    def swap_tenant(name):
        return cluster.run("tenant", "swap", name, "--agent=agent-1", check=False)

    with ThreadPoolExecutor(worker_count) as executor:
        errors = [result.stderr for result in executor.map(swap_tenant, names) if result.returncode != 0]
    assert errors and all("the unlogged tables need 23 MiB" in error for error in errors)
    # Concurrent swaps can divide the space so that neither has enough.
    assert len(errors) <= worker_count
    for name in names:
        assert cluster.query("SELECT count(*) FROM stock", name=name) == [(20000,)]


@contextlib.contextmanager
def delay_swap(cluster, disk, free_megabytes):
    """Yields a connection whose open transaction delays a swap of `writer` to agent-1, and the command's future."""
    wait_until(lambda: not list(disk.glob("computes/*/base")), "the removal of the previous data directories")
    leave_free_space(disk, free_megabytes)
    with ThreadPoolExecutor(1) as executor, cluster.connect("writer") as connection:
        connection.execute("BEGIN; UPDATE stock SET repeat = '' WHERE false")
        swap = executor.submit(cluster.run, "tenant", "swap", "writer", "--agent=agent-1", check=False)
        wait_until(lambda: swap.done() or list(disk.glob("computes/*/base")), "the prestart")
        # The start of the drain is not observable. If it is later, the expected results are the same.
        time.sleep(0.7)
        yield connection, swap
        # The drain interrupts the transaction after 5 s.
        with contextlib.suppress(psycopg.Error):
            connection.execute("COMMIT")


@pytest.mark.parametrize("free_megabytes, expected_agent", [(55, "agent-2"), (86, "agent-1")])
def test_unlogged_table_that_grows_during_the_drain(cluster, disk, free_megabytes, expected_agent):
    cluster.run("tenant", "swap", "main", "--agent=agent-2")
    create_stock(cluster, "writer", row_count=0)
    with delay_swap(cluster, disk, free_megabytes) as (connection, swap):
        connection.execute("INSERT INTO stock SELECT repeat('x', 1000) FROM generate_series(1, 20000); COMMIT")
    assert cluster.wait_for_primary("writer")["primary"]["agent"] == expected_agent
    assert ("the unlogged tables need 23 MiB" in swap.result().stderr) == (expected_agent == "agent-2")
    assert cluster.query("SELECT count(*) FROM stock", name="writer") == [(20000,)]


def test_concurrent_swaps_reserve_only_the_size_of_their_unlogged_tables(cluster, disk):
    create_stock(cluster, "writer", row_count=15000)
    create_stock(cluster, "main", row_count=4000)
    # The tables have 17 and 5 MiB, and 34 MiB are usable.
    with delay_swap(cluster, disk, free_megabytes=82) as (_, swap):
        cluster.run("tenant", "swap", "main", "--agent=agent-1")
    assert swap.result().returncode == 0, swap.result().stderr
    for name, row_count in (("writer", 15000), ("main", 4000)):
        assert cluster.query("SELECT count(*) FROM stock", name=name) == [(row_count,)]


def test_primary_whose_initial_files_do_not_fit_moves_to_another_agent(cluster, disk):
    cluster.run("tenant", "set", "writer", "max_prepared_transactions=5000")
    for name in ("main", "writer"):
        cluster.run("tenant", "swap", name, "--agent=agent-2")
    with cluster.connect("writer") as connection, connection.pipeline():
        for index in range(4500):
            connection.execute("BEGIN")
            connection.execute(f"PREPARE TRANSACTION 'p{index}'")
    term = get_term(cluster, "writer")
    leave_free_space(disk, megabytes=49)
    time.sleep(1)  # The agent measures its baseline.
    leave_free_space(disk, megabytes=32)
    cluster.run("tenant", "swap", "writer", "--agent=agent-1", check=False)
    wait_until(lambda: cluster.wait_for_primary("writer", above_term=term)["primary"]["agent"] == "agent-2", "the move")
    assert get_term(cluster, "writer") <= term + 2, cluster.run("tenant", "events", "writer").stdout
