"""A scan continues after the history at the position of its readahead has left the page servers."""

import contextlib
import time

from support.page_store import SMALL_LAYER_OPTIONS, list_objects
from support.waiting import wait_until

ROW_COUNT = 30_000
PAUSE_POSITIONS = (2400, 3000, 4500)


def test_paused_cursors_return_their_remaining_rows(new_cluster):
    cluster = new_cluster
    cluster.start(node_options={**SMALL_LAYER_OPTIONS, "pageserver.manifest_history_layers": 4})
    cluster.create_tenant("depot", settings={"shared_buffers": "8MB", "autovacuum": "off"})
    rows = "SELECT id, repeat('x', 400) AS padding FROM generate_series(1, {}) AS id"
    for position in PAUSE_POSITIONS:
        cluster.query(f"CREATE TABLE item_{position} AS {rows.format(ROW_COUNT)}", name="depot")
    cluster.swap("depot")

    with contextlib.ExitStack() as stack, cluster.connect("depot", admin=True) as writer:
        readers = {position: stack.enter_context(cluster.connect("depot")) for position in PAUSE_POSITIONS}
        for position, reader in readers.items():
            reader.execute(f"BEGIN; DECLARE items CURSOR FOR SELECT id FROM item_{position}; MOVE {position} IN items")
        for _ in range(30):
            writer.execute(f"DROP TABLE IF EXISTS scan; CREATE TABLE scan AS {rows.format(10_000)}")
            time.sleep(0.2)
        writer.execute("CHECKPOINT")
        cluster.run("tenant", "flush", "depot")
        wait_until(lambda: list_objects(cluster, "history"), "a history object")
        # The replies that the readers have not received are lost with their connections.
        for node in cluster.list_nodes("pageserver"):
            cluster.kill_node(node["id"])
            cluster.start_node(node["id"])

        for position, reader in readers.items():
            assert reader.execute("FETCH ALL items").rowcount == ROW_COUNT - position
