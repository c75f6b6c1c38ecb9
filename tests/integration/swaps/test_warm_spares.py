"""A busy tenant's successor starts with the primary's hot pages, and these equal the page servers' versions."""

import re
import time
from pathlib import Path

import psutil
import pytest

from support.computes import crash_primary
from support.load import WriteLoad
from support.processes import freeze_tree, resume_processes
from support.waiting import wait_until

TABLES = ["updated", "truncated", "dropped"]
KEEPER_SILENCE_SECONDS = 1.2
# The pages are read before any query can set a hint bit.
READ_BUFFERS = """
    SELECT relname, relblocknumber, md5(get_raw_page(relname, relblocknumber)) FROM pg_buffercache
    JOIN pg_class USING (relfilenode) WHERE relname ~ '^(updated|truncated)' AND relforknumber = 0 ORDER BY 1, 2"""


@pytest.fixture
def cluster(new_cluster):
    new_cluster.start(node_options={"agent.spare_wal_rate": "1kB"})
    new_cluster.run("tenant", "set", "main", "shared_buffers=128MB", "autovacuum=off", "baton.file_cache_size=0")
    with WriteLoad(new_cluster.get_url(), client_count=2) as load:
        yield new_cluster
    load.check_durability()


def list_spares(cluster):
    primary_pid = cluster.wait_for_primary()["primary"]["pid"]
    agents = [psutil.Process(agent["pid"]) for agent in cluster.list_nodes("agent")]
    return [process for agent in agents for process in agent.children() if process.pid != primary_pid]


def get_shared_megabytes(process):
    return int(re.search(r"RssShmem:\s+(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1]) // 1024


def read_agent_logs(cluster):
    return cluster.read_log("agent-1") + cluster.read_log("agent-2")


@pytest.mark.parametrize("replace_primary", [crash_primary, lambda cluster: cluster.swap()], ids=["local", "remote"])
def test_warm_pages_follow_the_wal(cluster, replace_primary):
    with cluster.connect(admin=True) as connection:
        connection.execute("CREATE EXTENSION pg_buffercache; CREATE EXTENSION pageinspect")
        for table in TABLES:
            connection.execute(f"CREATE TABLE {table} (id int PRIMARY KEY, value int) WITH (fillfactor = 10)")
            connection.execute(f"INSERT INTO {table} SELECT i, i FROM generate_series(1, 30000) i")
        connection.execute("CREATE INDEX ON updated USING hash (value); CREATE INDEX ON updated (value, id)")

        def read_until_warm():
            connection.execute("".join(f"SELECT sum(value) FROM {table};" for table in TABLES) * 3)
            connection.execute("SELECT sum((SELECT id FROM updated WHERE value = i)) FROM generate_series(1, 9000) i")
            spares = list_spares(cluster)
            return len(spares) == 2 and min(map(get_shared_megabytes, spares)) >= initial_megabytes + 25

        wait_until(lambda: len(list_spares(cluster)) == 2, "the spares")
        wait_until(lambda: all(spare.cpu_percent(0.2) < 5 for spare in list_spares(cluster)), "their start gates")
        initial_megabytes = max(map(get_shared_megabytes, list_spares(cluster)))
        wait_until(read_until_warm, "warm spares")
        (dropped_number,) = connection.execute("SELECT pg_relation_filenode('dropped')").fetchone()
        for statement in [
            "UPDATE updated SET value = value + 1 WHERE id % 3 = 0",
            "DELETE FROM updated WHERE id % 10 = 0",
            "VACUUM updated",
            "BEGIN; UPDATE updated SET value = 0 WHERE id < 2000; ROLLBACK",
            "SELECT FROM updated WHERE id % 7 = 0 FOR SHARE",
            "DELETE FROM truncated WHERE id > 100; DROP TABLE dropped",
            "VACUUM truncated",
        ]:
            connection.execute(statement)
        summary = "SELECT count(*), sum(value), (SELECT count(*) FROM truncated) FROM updated"
        expected = connection.execute(summary).fetchall()

    replace_primary(cluster)

    assert int(re.search(r"starting with (\d+) warm pages", cluster.read_tenant_log())[1]) > 1300
    with cluster.connect(admin=True) as connection:
        warm_pages = connection.execute(READ_BUFFERS).fetchall()
        assert not connection.execute("SELECT FROM pg_buffercache WHERE relfilenode = %s", [dropped_number]).rowcount
        connection.execute("SELECT pg_buffercache_evict(bufferid) FROM pg_buffercache WHERE relfilenode > 16384")
        for relation, block, digest in warm_pages:
            assert connection.execute("SELECT md5(get_raw_page(%s, %s))", [relation, block]).fetchone() == (digest,)
        assert connection.execute(summary).fetchall() == expected
        connection.execute("INSERT INTO truncated SELECT generate_series(101, 3000)")


def test_standby_replaces_a_frozen_machine_but_not_a_frozen_agent(cluster):
    """Needs fast flushes: one of 150 ms stops the log's growth as a lost machine does."""
    wait_until(lambda: len(list_spares(cluster)) == 2, "the spares")
    tenant = cluster.wait_for_primary()
    agent = psutil.Process(cluster.get_node(tenant["primary"]["agent"])["pid"])
    agent.suspend()
    time.sleep(KEEPER_SILENCE_SECONDS)  # The duration of the fault.
    agent.resume()
    time.sleep(0.5)  # The standby must get an answer between the faults.
    assert cluster.query("SELECT baton.get_term()") == [(tenant["term"],)]

    processes = freeze_tree(agent.pid)
    try:
        wait_until(lambda: "stopped responding together" in read_agent_logs(cluster), "the standby's takeover", 10)
    finally:
        resume_processes(processes)
