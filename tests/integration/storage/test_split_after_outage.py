"""New shards start from the pages that their parents had ingested, so that they need not replay an upload backlog."""

import re
from concurrent.futures import ThreadPoolExecutor, wait

from support.page_store import create_items, get_digest
from support.waiting import wait_until

# Longer than the optional upload that precedes a split.
OUTAGE_SECONDS = 18


def test_split_in_an_outage_waits_for_the_upload_of_the_backlog(cluster):
    cluster.run("tenant", "flush", "main")
    cluster.run("blob", "fault", "--outage")
    create_items(cluster, "main", 20_000)
    expected = get_digest(cluster, "main")
    commit_lsn = cluster.query("SELECT pg_current_wal_flush_lsn()::text")[0][0]
    with ThreadPoolExecutor(1) as executor:
        split = executor.submit(cluster.run, "tenant", "split", "main", timeout=120)
        assert not wait([split], timeout=OUTAGE_SECONDS).done
        cluster.run("blob", "fault", "--clear")
        split.result()

    def list_attachment_lsns():
        logs = "".join(cluster.read_log(node["id"]) for node in cluster.list_nodes("pageserver"))
        return re.findall(r"attached .*shard.[01].2 at (\S+)", logs)

    assert get_digest(cluster, "main") == expected
    for lsn in wait_until(list_attachment_lsns, "the new shards"):
        assert cluster.query(f"SELECT '{commit_lsn}'::pg_lsn - '{lsn}'")[0][0] <= 0
