"""New shards start from the pages that their parents had ingested, so that they need not replay an upload backlog."""

import re
from concurrent.futures import ThreadPoolExecutor, wait

from support.page_store import MIB, create_items, get_digest, repeat_in_background
from support.waiting import wait_until

# Longer than the optional upload that precedes a split.
OUTAGE_SECONDS = 18


def get_commit_lsn(cluster):
    return cluster.query("SELECT pg_current_wal_flush_lsn()::text")[0][0]


def measure_replay_bytes(cluster, commit_lsn):
    """Returns how far below commit_lsn the earliest new shard was attached."""

    def list_attachment_lsns():
        logs = "".join(cluster.read_log(node["id"]) for node in cluster.list_nodes("pageserver"))
        return re.findall(r"attached .*shard.[01].2 at (\S+)", logs)

    lsns = wait_until(list_attachment_lsns, "the new shards")
    return max(cluster.query(f"SELECT '{commit_lsn}'::pg_lsn - '{lsn}'")[0][0] for lsn in lsns)


def test_split_in_an_outage_waits_for_the_upload_of_the_backlog(cluster):
    cluster.run("tenant", "flush", "main")
    cluster.run("blob", "fault", "--outage")
    create_items(cluster, "main", 20_000)
    expected = get_digest(cluster, "main")
    commit_lsn = get_commit_lsn(cluster)
    with ThreadPoolExecutor(1) as executor:
        split = executor.submit(cluster.run, "tenant", "split", "main", timeout=120)
        assert not wait([split], timeout=OUTAGE_SECONDS).done
        cluster.run("blob", "fault", "--clear")
        split.result()

    assert get_digest(cluster, "main") == expected
    assert measure_replay_bytes(cluster, commit_lsn) <= 0


def test_split_throttles_a_writer_that_is_faster_than_the_uploads(new_cluster):
    cluster = new_cluster
    # With the latency below, about 30 MB/s are uploaded.
    cluster.start(node_options={"pageserver.memtable_size": "8MB"})
    cluster.query("CREATE TABLE filler (note text STORAGE PLAIN) WITH (autovacuum_enabled = off)")
    cluster.run("blob", "fault", "--latency-ms", "300")

    def insert_10_mb():
        cluster.query("INSERT INTO filler SELECT repeat('x', 2000) FROM generate_series(1, 5000)")

    with repeat_in_background(insert_10_mb):
        wait_until(lambda: cluster.query("SELECT pg_relation_size('filler')")[0][0] > 400 * MIB, "a backlog", 120)
        cluster.run("tenant", "split", "main", timeout=120)
        commit_lsn = get_commit_lsn(cluster)

    assert measure_replay_bytes(cluster, commit_lsn) < 256 * MIB
