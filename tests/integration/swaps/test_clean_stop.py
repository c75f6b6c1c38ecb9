"""A planned swap and a suspension keep what a clean restart of PostgreSQL keeps."""

import os

import pytest

from support.computes import crash_primary
from support.rpc import stop_without_successor
from support.waiting import wait_until

READ_STATE = """
    SELECT (SELECT array_agg(id ORDER BY id) FROM invoice), n_tup_ins, n_live_tup, last_analyze IS NOT NULL,
           (SELECT sum(calls) FROM pg_stat_statements WHERE query LIKE 'INSERT INTO invoice%')
    FROM pg_stat_user_tables WHERE relname = 'invoice'"""


def swap_primary(cluster, name):
    cluster.swap(name)


def suspend_primary(cluster, name):
    cluster.run("tenant", "set", name, "--suspend-after=1s")
    wait_until(lambda: cluster.get_tenant(name)["primary"] is None, f"the suspension of {name}")
    cluster.run("tenant", "set", name, "--suspend-after=0")


@pytest.mark.parametrize("restart", [swap_primary, suspend_primary])
def test_sequences_and_statistics_survive(shared_cluster, restart):
    cluster, name = shared_cluster, restart.__name__
    cluster.create_tenant(name, settings={"shared_preload_libraries": "pg_stat_statements"})
    setup = "CREATE EXTENSION pg_stat_statements; CREATE TABLE invoice (id serial); ANALYZE invoice"
    cluster.query(setup, name=name, admin=True)
    for _ in range(2):
        cluster.query("INSERT INTO invoice DEFAULT VALUES", name=name, admin=True)
        restart(cluster, name)
    assert cluster.query(READ_STATE, name=name, admin=True) == [([1, 2], 2, 2, True, 2)]


def test_statement_statistics_with_large_texts_survive(shared_cluster):
    """The texts have 20 MB of entropy, which exceeds the limit of the stop's record."""
    cluster, name, statement_count = shared_cluster, "large_texts", 200
    cluster.create_tenant(name, settings={"shared_preload_libraries": "pg_stat_statements"})
    with cluster.connect(name, admin=True) as connection:
        connection.execute("CREATE EXTENSION pg_stat_statements")
        for index in range(statement_count):
            connection.execute(f"SELECT /* marker{'é' * 1100} {os.urandom(100_000).hex()} */ 1{', 1' * index}")
    cluster.swap(name)

    query = "SELECT query FROM pg_stat_statements WHERE query LIKE 'SELECT /* marker%'"
    assert cluster.query(query, name=name, admin=True) == [("SELECT /* marker" + "é" * 1016,)] * statement_count


@pytest.mark.parametrize("restart", [swap_primary, suspend_primary])
def test_unlogged_relations_survive_until_a_crash(shared_cluster, restart):
    cluster, name = shared_cluster, f"unlogged_{restart.__name__}"
    cluster.create_tenant(name, "--shards=2", settings={"shared_buffers": "2MB", "enable_seqscan": "off"})
    insert = "INSERT INTO cache (location) SELECT point(i % 200, i / 200) FROM generate_series(1, 30000) i"
    count = "SELECT count(*), count(DISTINCT id), max(id) FROM cache WHERE location <@ box '(0,0),(200,200)'"
    cluster.query("CREATE UNLOGGED TABLE cache (id serial PRIMARY KEY, location point)", name=name)
    cluster.query(f"CREATE INDEX ON cache USING gist (location); {insert}", name=name)
    restart(cluster, name)
    cluster.swap(name)  # A term that does not use the table passes it on.
    cluster.query(insert, name=name)
    cluster.swap(name)
    assert cluster.query(count, name=name) == [(60000, 60000, 60000)]

    cluster.query("DELETE FROM cache WHERE id > 10", name=name)
    cluster.query("VACUUM cache", name=name)
    cluster.swap(name)
    assert cluster.query("SELECT count(location) FROM cache", name=name) == [(10,)]
    crash_primary(cluster, name)
    cluster.swap(name)
    cluster.query(insert, name=name)
    assert cluster.query(count, name=name) == [(30000, 30000, 30000)]


def test_sequence_outside_shared_buffers_skips_nothing(shared_cluster):
    shared_cluster.create_tenant("evicted")
    with shared_cluster.connect("evicted", admin=True) as connection:
        connection.execute("CREATE EXTENSION pg_buffercache; CREATE SEQUENCE counter; SELECT nextval('counter')")
        statement = """SELECT pg_buffercache_evict(bufferid) FROM pg_buffercache
                       WHERE relfilenode = pg_relation_filenode('counter')"""
        assert connection.execute(statement).fetchall() == [(True,)]
    shared_cluster.swap("evicted")
    assert shared_cluster.query("SELECT nextval('counter')", name="evicted", admin=True) == [(2,)]


def test_resumed_primary_revokes_its_clean_stop(shared_cluster):
    cluster, name = shared_cluster, "resumed"
    cluster.create_tenant(name)
    cluster.query("CREATE TABLE invoice (id serial PRIMARY KEY); INSERT INTO invoice DEFAULT VALUES", name=name)
    term = cluster.get_tenant(name)["term"]
    stop_without_successor(cluster, name)
    cluster.query("INSERT INTO invoice DEFAULT VALUES", name=name)
    assert cluster.get_tenant(name)["term"] == term
    crash_primary(cluster, name)
    assert cluster.query("SELECT pg_stat_get_tuples_inserted('invoice'::regclass)", name=name) == [(0,)]
    assert cluster.query("SELECT nextval('invoice_id_seq') > 2", name=name) == [(True,)]


def test_failed_start_keeps_unlogged_rows_until_a_client_has_connected(shared_cluster):
    cluster, name = shared_cluster, "failed_start"
    cluster.create_tenant(name)
    cluster.query("CREATE UNLOGGED TABLE cache AS SELECT 1 AS id", name=name)
    # This value passes the trial, but no postmaster can open enough files with it.
    assert cluster.run("tenant", "set", name, "max_files_per_process=64", check=False).returncode != 0
    assert cluster.query("TABLE cache", name=name) == [(1,)]
    crash_primary(cluster, name)
    assert cluster.query("TABLE cache", name=name) == []
