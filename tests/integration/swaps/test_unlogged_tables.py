"""A planned swap keeps unlogged tables or fails, and logs only their changed pages."""

import contextlib
import random
import time
from concurrent.futures import ThreadPoolExecutor

import psutil
import psycopg
import pytest

from support.cluster import run_program
from support.computes import crash_primary
from support.libpq_requests import read_error, start_sleeping_query
from support.namespaces import add_partition, needs_namespaces, run_in_namespaces
from support.processes import freeze_tree, resume_processes
from support.rpc import request_stop, request_waiver, stop_without_successor
from support.storage import get_value
from support.waiting import wait_until

CREATE_CART = "CREATE UNLOGGED TABLE cart AS SELECT 1 AS id"
CHANGES = (
    "INSERT INTO {table} SELECT id, repeat('a', 200) FROM generate_series({id}, {id} + 2000) id ON CONFLICT DO NOTHING",
    "UPDATE {table} SET value = 'b{id}' WHERE id % 500 = {id} % 500",
    "DELETE FROM {table} WHERE id > {id}",
    "VACUUM {table}",
    "VACUUM FULL {table}",
    "REINDEX TABLE {table}",
    "BEGIN; TRUNCATE {table}; ROLLBACK",
)


def get_insert_lsn(cluster, name="main"):
    return cluster.query("SELECT (pg_current_wal_insert_lsn() - '0/0')::bigint", name=name)[0][0]


@needs_namespaces
def test_swap_between_partitioned_agents_keeps_the_rows_or_fails():
    with run_in_namespaces(agent=2, proxy=1) as cluster:
        cluster.create_tenant("shop")
        cluster.query(CREATE_CART, name="shop")
        tenant = cluster.wait_for_primary("shop")
        (other_agent_id,) = {"agent-1", "agent-2"} - {tenant["primary"]["agent"]}
        add_partition(cluster, "agents", ["agent-1"], ["agent-2"])

        result = cluster.run("tenant", "swap", "shop", "--agent", other_agent_id, check=False)
        assert result.returncode != 0 and "would empty unlogged tables" in result.stderr
        assert cluster.query("SELECT id, baton.get_term() FROM cart", name="shop") == [(1, tenant["term"])]

        result = cluster.run("tenant", "swap", "shop", "--force")
        assert "empty unlogged tables" in result.stderr
        assert cluster.query("TABLE cart", name="shop") == []


@pytest.mark.parametrize("statement", [CREATE_CART, "ALTER TABLE item SET UNLOGGED", "CREATE UNLOGGED SEQUENCE cart"])
def test_primary_with_a_later_unlogged_relation_refuses_the_waiver(shared_cluster, statement):
    cluster, name = shared_cluster, f"first_unlogged_{len(statement)}_{statement[0].lower()}"
    cluster.create_tenant(name)
    cluster.query("CREATE TABLE item AS SELECT 1 AS id", name=name)
    checked_lsn = get_insert_lsn(cluster, name)
    tenant = cluster.wait_for_primary(name)
    cluster.query(statement, name=name)

    for _ in range(3):
        assert not request_waiver(cluster, tenant, checked_lsn)
        # A grant would arrive with the next heartbeat.
        time.sleep(0.2)


def test_waiver_outlasts_restarts_of_the_keepers(new_cluster):
    cluster = new_cluster
    cluster.start(node_options={"keeper.silence_timeout": "60s"})
    checked_lsn = get_insert_lsn(cluster)
    cluster.query("CREATE TABLE item AS SELECT 1 AS id")
    tenant = cluster.wait_for_primary()
    wait_until(lambda: request_waiver(cluster, tenant, checked_lsn), "the waiver")
    for keeper_id in tenant["keepers"]:
        cluster.stop_node(keeper_id)
        cluster.start_node(keeper_id)
    assert cluster.query("INSERT INTO item VALUES (2) RETURNING baton.get_term()") == [(tenant["term"],)]

    with contextlib.suppress(psycopg.errors.SerializationFailure):
        cluster.query(CREATE_CART)

    # A late election may replace the term without a clean stop, so the table must belong to a later one.
    assert cluster.query("SELECT baton.get_term()")[0][0] > tenant["term"]


def test_tenant_without_unlogged_tables_needs_no_answer_of_the_old_agent(cluster):
    cluster.query(f"{CREATE_CART}; COMMIT; DROP TABLE cart")
    tenant = cluster.wait_for_primary()
    agent = psutil.Process(cluster.get_node(tenant["primary"]["agent"])["pid"])
    agent.suspend()
    try:
        cluster.swap()
    finally:
        agent.resume()

    assert cluster.query("SELECT baton.get_term()")[0][0] > tenant["term"]


def test_primary_restarts_in_a_term_that_a_late_successor_cannot_replace(shared_cluster):
    cluster, name = shared_cluster, "late_successor"
    cluster.create_tenant(name)
    cluster.query(CREATE_CART, name=name)
    term = cluster.get_tenant(name)["term"]
    stop_without_successor(cluster, name)

    assert cluster.query(f"UPDATE cart SET id = id + 1 RETURNING id, baton.get_term() > {term}", name=name) == [
        (2, True)
    ]
    crash_primary(cluster, name)
    assert cluster.query("TABLE cart", name=name) == []


@pytest.mark.parametrize("fault, expected_rows", [("crash", []), ("swap", [(2,)])])
def test_primary_that_resumes_from_an_unconfirmed_stop_revokes_its_rows(shared_cluster, fault, expected_rows):
    cluster, name = shared_cluster, f"resumed_{fault}"
    cluster.create_tenant(name)
    cluster.query(CREATE_CART, name=name)
    tenant = cluster.wait_for_primary(name)
    with contextlib.closing(cluster.connect(name)) as connection:
        connection.execute("BEGIN; SELECT 1")
        start_sleeping_query(cluster, connection, name=name)
        assert not request_stop(cluster, tenant)
        read_error(connection)

    assert cluster.query("UPDATE cart SET id = 2 RETURNING baton.get_term()", name=name) == [(tenant["term"],)]
    crash_primary(cluster, name) if fault == "crash" else cluster.swap(name)
    assert cluster.query("TABLE cart", name=name) == expected_rows


def test_swap_reports_a_primary_that_was_fenced_during_its_stop(cluster):
    cluster.query(CREATE_CART)
    tenant = cluster.wait_for_primary()
    directory_pattern = f"data/agent-*/computes/{tenant['timeline']}-primary-*/"
    with contextlib.closing(cluster.connect()) as connection, ThreadPoolExecutor() as executor:
        start_sleeping_query(cluster, connection)
        swap = executor.submit(cluster.run, "tenant", "swap", "main", check=False)
        wait_until(
            lambda: len({path.parent for path in cluster.directory.glob(directory_pattern)}) == 2,
            "the successor's data directory",
        )
        processes = freeze_tree(tenant["primary"]["pid"])
        result = swap.result()
        resume_processes(processes)

    assert result.returncode != 0 and "but empty unlogged tables" in result.stderr


@pytest.mark.parametrize("seed", range(2))
def test_unlogged_table_equals_a_permanent_one_after_random_changes_and_swaps(shared_cluster, seed):
    generator, name = random.Random(seed), f"model_{seed}"
    shared_cluster.create_tenant(name, "--shards=2", settings={"wal_level": "logical", "enable_sort": "off"})
    with shared_cluster.connect(name, admin=True) as connection:
        connection.execute("CREATE TABLE model (id int PRIMARY KEY, value text)")
        connection.execute("CREATE UNLOGGED TABLE cart (LIKE model INCLUDING ALL)")
        for _ in range(10):
            for change in generator.choices(CHANGES, weights=[4, 3, 2, 3, 1, 1, 1], k=generator.randint(0, 5)):
                row_id = generator.randrange(6000)
                for table in ("model", "cart"):
                    connection.execute(change.format(table=table, id=row_id))
                # This logs the pages in the middle of a term.
                if generator.random() < 0.3:
                    connection.execute("SELECT pg_create_logical_replication_slot('feed', 'test_decoding')")
                    connection.execute("SELECT pg_drop_replication_slot('feed')")
            shared_cluster.swap(name)
            rows = connection.execute("TABLE cart ORDER BY id").fetchall()
            assert rows == connection.execute("TABLE model ORDER BY id").fetchall()
            assert rows == sorted(connection.execute("TABLE cart").fetchall())


@pytest.mark.parametrize("protocol", ["sql", "replication"])
def test_slot_retains_wal_only_for_pages_that_changed_after_its_creation(shared_cluster, protocol):
    name = f"retention_{protocol}"
    shared_cluster.create_tenant(name, settings={"wal_level": "logical"})
    with shared_cluster.connect(name, admin=True) as connection:
        connection.execute(
            "CREATE UNLOGGED TABLE cart AS SELECT id, repeat('a', 900) FROM generate_series(1, 10000) id"
        )
        connection.execute("VACUUM ANALYZE cart")
        if protocol == "sql":
            connection.execute("SELECT pg_create_logical_replication_slot('feed', 'test_decoding')")
        else:
            run_program("pg_recvlogical", "-d", shared_cluster.get_url(name, admin=True), "-S", "feed", "--create-slot")
        for row_id in (1, 5000, 10000):
            connection.execute(f"DELETE FROM cart WHERE id = {row_id}")
            shared_cluster.swap(name)

        assert get_value(connection, "SELECT count(*) FROM cart") == 9997
        assert get_value(connection, "SELECT pg_current_wal_lsn() - restart_lsn FROM pg_replication_slots") < 2**20
