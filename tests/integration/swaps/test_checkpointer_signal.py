"""A stray shutdown request to the checkpointer is a crash like any other."""

import os
import signal

from support.processes import find_processes


def test_primary_is_replaced_after_a_shutdown_request_to_its_checkpointer(cluster):
    tenant = cluster.wait_for_primary()
    # The checkpoint writes this table's free space map, which adds WAL after its redo position.
    cluster.query("CREATE TABLE item AS SELECT 1 AS id; INSERT INTO item SELECT generate_series(2, 100000)")
    (checkpointer,) = find_processes(tenant["primary"]["pid"], "checkpointer")

    os.kill(checkpointer.pid, signal.SIGUSR2)

    cluster.wait_for_primary(above_term=tenant["term"], timeout=30)
    assert cluster.query("SELECT count(*) FROM item") == [(100000,)]
