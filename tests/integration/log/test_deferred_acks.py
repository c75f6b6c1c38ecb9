"""Among many tenants, a compute learns of its commits later than its clients do."""

import contextlib
import time

from support.processes import freeze_tree, resume_processes
from support.waiting import wait_until

# CrowdingDetector::kMinLogCount, including the tenant `main`.
TENANT_COUNT = 8
# Longer than a prompt acknowledgement takes, and shorter than AckPolicy::kIdleTimeout.
OBSERVATION_SECONDS = 0.05


def test_commit_with_deferred_ack_is_flushed_and_survives_faults(new_cluster):
    new_cluster.start()
    names = [f"neighbor{index}" for index in range(1, TENANT_COUNT)]
    for name in names:
        new_cluster.create_tenant(name, settings={"shared_buffers": "16MB"})
    with contextlib.ExitStack() as stack:
        writer, *neighbors = (stack.enter_context(new_cluster.connect(name)) for name in ["main", *names])
        writer.execute("CREATE TABLE items (lsn pg_lsn)")
        written_lsns = []

        def is_last_write_flushed():
            return writer.execute("SELECT pg_current_wal_flush_lsn() > %s", [written_lsns[-1]]).fetchone()[0]

        def is_next_ack_deferred():
            for neighbor in neighbors:
                neighbor.execute("SELECT pg_logical_emit_message(true, 'test', '')")
            for _ in range(2):
                statement = "INSERT INTO items VALUES (pg_current_wal_insert_lsn()) RETURNING lsn"
                written_lsns.append(writer.execute(statement).fetchone()[0])
            time.sleep(OBSERVATION_SECONDS)
            return not is_last_write_flushed()

        def write_while_each_keeper_is_frozen():
            for node in new_cluster.list_nodes("keeper"):
                wait_until(is_next_ack_deferred, "a deferred acknowledgement")
                frozen_processes = freeze_tree(node["pid"])
                for _ in range(3):
                    is_next_ack_deferred()
                resume_processes(frozen_processes)

        for action in (lambda: None, write_while_each_keeper_is_frozen, new_cluster.swap, new_cluster.kill_primary):
            wait_until(is_next_ack_deferred, "a deferred acknowledgement")
            action()
            wait_until(is_last_write_flushed, "the flush position to include the last commit")
            assert [row[0] for row in new_cluster.query("SELECT lsn FROM items ORDER BY 1")] == written_lsns
