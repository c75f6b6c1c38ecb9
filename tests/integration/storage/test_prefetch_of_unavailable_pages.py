"""A query does not fail because of a page that only a prefetch needs."""

import contextlib

from psycopg.pq import ExecStatus

from support.computes import crash_primary
from support.libpq_requests import has_result, read_result, send_query
from support.shards import separate_shards
from support.waiting import wait_until

STRIPE_BLOCK_COUNT = 2048
# Each scan ends at the boundary between the first two stripes, which belong to different shards.
SCANS = [
    f"SELECT length(note) FROM item WHERE id >= {STRIPE_BLOCK_COUNT - 4} ORDER BY id LIMIT 4",
    f"SELECT length(note) FROM item WHERE id < {STRIPE_BLOCK_COUNT + 4} ORDER BY id DESC LIMIT 4",
]


def test_limited_index_scan_needs_no_page_of_an_unavailable_shard(new_cluster):
    cluster = new_cluster
    cluster.start(
        "--pageservers", "4", node_options={"controller.failover_timeout": "1h", "controller.balance": "false"}
    )
    settings = {"autovacuum": "off", "baton.cold_read_blocks": 0, "baton.readahead_blocks": 0, "enable_sort": "off"}
    cluster.create_tenant("depot", "--shards=2", "--no-start", settings=settings)
    shards = separate_shards(cluster, "depot")
    cluster.query(
        f"""CREATE TABLE item (id int PRIMARY KEY, note text) WITH (fillfactor = 10);
            INSERT INTO item SELECT generate_series(0, {STRIPE_BLOCK_COUNT + 20}), repeat('x', 500)""",
        name="depot",
    )
    # The first successor can be a spare that has the pages in its cache.
    for _ in range(2):
        crash_primary(cluster, "depot")
    with contextlib.ExitStack() as stack:
        readers = [stack.enter_context(contextlib.closing(cluster.connect("depot", admin=True))) for _ in SCANS]
        for reader, scan in zip(readers, SCANS):
            reader.execute(f"BEGIN; EXPLAIN {scan}")
            for row_id in (STRIPE_BLOCK_COUNT + offset for offset in (-4, -3, -2, 1, 2, 3)):
                row = reader.execute(f"SELECT ctid::text FROM item WHERE id = {row_id}").fetchone()
                assert row == (f"({row_id},1)",)
        # Without object storage, the other page servers cannot load the shard.
        cluster.run("blob", "fault", "--outage")
        for node_id in shards[1]:
            cluster.kill_node(node_id)

        for reader, scan in zip(readers, SCANS):
            send_query(reader, scan)

        finished_reader = wait_until(
            lambda: next((reader for reader in readers if has_result(reader, 0)), None), "a result"
        )
        result = read_result(finished_reader)
        assert (result.status, result.ntuples) == (ExecStatus.TUPLES_OK, 4), result.error_message
