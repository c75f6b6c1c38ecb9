"""Computes whose memory follows their working set."""

import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psutil
import psycopg
import pytest

from support.monitoring import get_http_addresses, list_metric_values, wait_for_event
from support.waiting import wait_until

MIB = 1 << 20
ROW_COUNT = 100_000
CLIENT_COUNT = 4


def create_tenant(cluster, name, *flags, window="1s"):
    """Pages expire however long the reads take."""
    settings = {"baton.working_set_window": window, "baton.working_set_wait_percent": 1000000}
    cluster.create_tenant(name, "--memory=32MB..512MB", *flags, settings=settings)


def create_table(connection, table, row_count=ROW_COUNT):
    persistence = "UNLOGGED" if table == "scratch" else ""
    columns = "id serial PRIMARY KEY, version int DEFAULT 0, payload text DEFAULT repeat('x', 900)"
    connection.execute(f"CREATE {persistence} TABLE {table} ({columns})")
    connection.execute(f"INSERT INTO {table} SELECT FROM generate_series(1, {row_count})")


def measure_memory_bytes(postmaster):
    """Returns the kernel's figures for all of a compute's processes: the total, and the private part."""
    try:
        sizes = [process.memory_full_info() for process in (postmaster, *postmaster.children())]
    except psutil.NoSuchProcess:
        return measure_memory_bytes(postmaster)
    return sum(size.pss for size in sizes), sum(size.rss - size.shared for size in sizes)


def test_memory_grows_and_shrinks_without_ending_a_session(shared_cluster):
    create_tenant(shared_cluster, "elastic", window="1h")
    tenant = shared_cluster.get_tenant("elastic")
    postmaster = psutil.Process(tenant["primary"]["pid"])
    addresses = [get_http_addresses(shared_cluster)[tenant["primary"]["agent"]]]

    def get_reported_buffers_bytes():
        """A report is seconds old, so it is compared with the table's size and not with an earlier report."""
        reported_bytes = sum(list_metric_values(addresses, "baton_compute_memory_bytes", '"elastic"'))
        return reported_bytes - measure_memory_bytes(postmaster)[1]

    with shared_cluster.connect("elastic") as connection:
        connection.execute("CREATE TEMPORARY TABLE pinned AS SELECT 42")
        create_table(connection, "item")
        assert connection.execute("SELECT pg_total_relation_size('item')").fetchone()[0] > 95 * MIB
        wait_until(lambda: get_reported_buffers_bytes() > 90 * MIB, "the reported growth")
        peak_bytes = measure_memory_bytes(postmaster)[0]
        shared_cluster.run("tenant", "set", "elastic", "baton.working_set_window=1s")
        with connection.transaction():
            wait_until(lambda: measure_memory_bytes(postmaster)[0] < peak_bytes - 60 * MIB, "the release of memory")
            wait_until(lambda: 0 < get_reported_buffers_bytes() < 40 * MIB, "the reported release")
            assert connection.execute("SELECT count(payload) FROM item, pinned").fetchone() == (ROW_COUNT,)
    assert shared_cluster.get_tenant("elastic")["term"] == tenant["term"]

    shared_cluster.run("tenant", "set", "elastic", "--memory=512MB")
    assert shared_cluster.query("SHOW baton.min_buffers", name="elastic") == [("0",)]


def test_no_page_expires_while_statements_wait_for_reads(shared_cluster):
    settings = {"baton.working_set_window": "1s", "max_parallel_workers_per_gather": 0}
    shared_cluster.create_tenant("waiting", "--memory=32MB..512MB", settings=settings)
    shared_cluster.query("CREATE EXTENSION pg_buffercache", name="waiting", admin=True)

    def count_pages(table):
        query = "SELECT count(*) FROM pg_buffercache WHERE relfilenode = pg_relation_filenode(%s)"
        return shared_cluster.query(query, [table], name="waiting", admin=True)[0][0]

    with shared_cluster.connect("waiting") as connection, ThreadPoolExecutor(1) as pool:
        create_table(connection, "item")
        wait_until(lambda: count_pages("item") < 3000, "the expiry of the scanned table")
        shared_cluster.run("tenant", "set", "waiting", "baton.working_set_window=1h")
        create_table(connection, "idle", ROW_COUNT // 2)
        connection.execute("VACUUM ANALYZE idle")
        initial_count = count_pages("idle")
        # A scan of a large table uses a ring of buffers, so each one reads pages.
        statement = "DO $$ BEGIN LOOP PERFORM count(payload) FROM item; PERFORM pg_sleep(0.05); END LOOP; END $$"
        scans = pool.submit(connection.execute, statement)
        try:
            shared_cluster.run("tenant", "set", "waiting", "baton.working_set_window=4s")
            time.sleep(7)
            assert count_pages("idle") > initial_count / 2 > 1000
        finally:
            connection.cancel()
        with pytest.raises(psycopg.errors.QueryCanceled):
            scans.result()
    wait_until(lambda: count_pages("idle") < initial_count / 2, "the expiry after the reads")


def test_memory_shortage_moves_only_a_tenant_without_an_open_transaction(new_cluster):
    def get_agent_id(name):
        return cluster.wait_for_primary(name)["primary"]["agent"]

    cluster = new_cluster
    cluster.start(node_options={"agent-1.min_free_memory": "100000GB"})
    cluster.run("tenant", "set", "main", "--memory=32MB..512MB")
    create_tenant(cluster, "depot")
    cluster.stop_node("agent-2")
    wait_until(lambda: get_agent_id("main") == get_agent_id("depot") == "agent-1", "both primaries on agent-1")
    with cluster.connect() as pinned_connection, cluster.connect("depot") as connection:
        pinned_connection.execute("CREATE TEMPORARY TABLE pinned AS SELECT 1")
        connection.execute("BEGIN; CREATE TABLE item AS SELECT 2")
        cluster.start_node("agent-2")
        wait_for_event(cluster, "failed_swap", "a session has state that cannot move")
        wait_for_event(cluster, "failed_swap", "a long transaction is open", "depot")
        assert get_agent_id("main") == get_agent_id("depot") == "agent-1"

        connection.execute("COMMIT")
        wait_until(lambda: get_agent_id("depot") == "agent-2", "the move after the commit")
        assert connection.execute("TABLE item").fetchall() == [(2,)]
        assert pinned_connection.execute("TABLE pinned").fetchall() == [(1,)]


def test_expiry_of_pages_under_load_changes_no_result(shared_cluster):
    create_tenant(shared_cluster, "expiring", "--replicas=1")
    row_counts = {"item": ROW_COUNT, "scratch": ROW_COUNT // 4}
    with shared_cluster.connect("expiring") as connection:
        for table, row_count in row_counts.items():
            create_table(connection, table, row_count)
    deadline = time.monotonic() + 10

    def update_rows(client_index):
        """Each page is used about once per window, so that uses race with expiries."""
        generator, versions = random.Random(client_index), {}
        with shared_cluster.connect("expiring") as connection:
            while time.monotonic() < deadline:
                [table] = generator.choices(list(row_counts), row_counts.values())
                row_id = generator.randrange(1 + client_index, row_counts[table], 2 * CLIENT_COUNT)
                versions[table, row_id] = versions.get((table, row_id), 0) + 1
                statement = f"UPDATE {table} SET version = version + 1 WHERE id = %s RETURNING version"
                assert connection.execute(statement, [row_id]).fetchall() == [(versions[table, row_id],)]
        return versions.items()

    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        versions = [entry for entries in pool.map(update_rows, range(CLIENT_COUNT)) for entry in entries]
    for table, replica in (("item", False), ("scratch", False), ("item", True)):
        expected_sum = sum(version for (name, _), version in versions if name == table)
        rows = shared_cluster.query(f"SELECT count(*), sum(version) FROM {table}", name="expiring", replica=replica)
        assert rows == [(row_counts[table], expected_sum)]
    # All pages fit into shared_buffers, so each read follows an expiry.
    read_query = "SELECT sum(heap_blks_read) FROM pg_statio_user_tables"
    wait_until(lambda: shared_cluster.query(read_query, name="expiring")[0][0] > 1000, "the statistics of the reads")


class ModeledTable:
    """A table whose rows are 1..row_count, and whose payloads depend on `version`."""

    def __init__(self, connection, name, generator):
        self.connection, self.name, self.generator = connection, name, generator
        self.row_count = self.version = self.sequence_value = 0
        self.create_table()

    def execute(self, statement, connection=None):
        return (connection or self.connection).execute(
            statement.format(table=self.name, payload=self.get_payload_expression())
        )

    def get_payload_expression(self):
        return f"repeat(md5('{self.name}/{self.version}/' || id), 25)"

    def append_rows(self):
        first_id, self.row_count = self.row_count + 1, self.generator.randrange(
            self.row_count + 1, self.row_count + 1500
        )
        self.execute(
            f"INSERT INTO {{table}} SELECT id, {{payload}} FROM generate_series({first_id}, {self.row_count}) id"
        )

    def create_table(self):
        self.is_logged = self.generator.random() < 0.7
        persistence = "" if self.is_logged else "UNLOGGED"
        self.execute(f"CREATE {persistence} TABLE {{table}} (id serial PRIMARY KEY, payload text)")
        self.row_count, self.version, self.sequence_value = 0, self.version + 1, 0
        self.append_rows()

    def recreate_table(self):
        self.execute("DROP TABLE {table}")
        self.create_table()

    def truncate_table(self):
        self.execute("TRUNCATE {table}")
        self.row_count, self.version = 0, self.version + 1
        self.append_rows()

    def roll_back_truncation(self):
        self.execute("BEGIN; TRUNCATE {table}; INSERT INTO {table} VALUES (1, 'aborted'); ROLLBACK")

    def replace_last_pages(self):
        self.row_count //= 2
        self.execute(f"DELETE FROM {{table}} WHERE id > {self.row_count}")
        self.execute("VACUUM {table}")
        self.append_rows()

    def update_rows(self):
        self.version += 1
        self.execute("UPDATE {table} SET payload = {payload}")

    def change_persistence(self):
        self.is_logged = not self.is_logged
        self.execute(f"ALTER TABLE {{table}} SET {'LOGGED' if self.is_logged else 'UNLOGGED'}")

    def advance_sequence(self):
        self.sequence_value += 1
        assert self.execute("SELECT nextval('{table}_id_seq')").fetchone() == (self.sequence_value,), self.name

    def check_rows(self, connection):
        """Reads each row through the heap and through the index."""
        query = """SELECT count(*), count(*) FILTER (WHERE payload = {payload}),
                          count((SELECT payload FROM {table} WHERE id = item.id)) FROM {table} item"""
        assert self.execute(query, connection).fetchone() == (self.row_count,) * 3, self.name


def test_expiry_under_drops_truncations_and_swaps_changes_no_result(shared_cluster):
    create_tenant(shared_cluster, "rewritten", "--replicas=1")
    changes = [
        ModeledTable.recreate_table,
        ModeledTable.truncate_table,
        ModeledTable.roll_back_truncation,
        ModeledTable.replace_last_pages,
        ModeledTable.update_rows,
        ModeledTable.change_persistence,
        ModeledTable.advance_sequence,
    ]
    has_ended = threading.Event()

    def change_tables(client_index):
        """A table is changed about one window after its last use, so that the change races with its expiry."""
        generator = random.Random(client_index)
        with (
            shared_cluster.connect("rewritten") as connection,
            shared_cluster.connect("rewritten", replica=True) as replica_connection,
        ):
            tables = [ModeledTable(connection, f"item_{client_index}_{index}", generator) for index in range(8)]
            use_times = {}
            for table in itertools.takewhile(lambda _: not has_ended.is_set(), itertools.cycle(tables)):
                time.sleep(max(0, use_times.get(table, 0) + generator.uniform(1, 1.5) - time.monotonic()))
                generator.choice(changes)(table)
                table.check_rows(connection)
                if table.is_logged:
                    [lsn] = connection.execute("SELECT baton.get_session_lsn()").fetchone()
                    replica_connection.execute("SELECT baton.wait_for_lsn(%s)", [lsn])
                    table.check_rows(replica_connection)
                use_times[table] = time.monotonic()
            for table in tables:
                table.check_rows(connection)

    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        results = pool.map(change_tables, range(CLIENT_COUNT))
        try:
            for _ in range(3):
                time.sleep(4)
                shared_cluster.swap("rewritten")
        finally:
            has_ended.set()
        list(results)
