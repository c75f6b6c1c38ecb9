"""The name of an exported snapshot means nothing on another compute, to which a session can move."""

import contextlib

from support.computes import crash_primary
from support.storage import get_value


def export_snapshots(cluster):
    """Returns the names from the first transactions of several backends."""
    names = set()
    with contextlib.ExitStack() as stack:
        for _ in range(6):
            connection = stack.enter_context(contextlib.closing(cluster.connect()))
            connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            for _ in range(50):
                names.add(get_value(connection, "SELECT pg_export_snapshot()"))
                connection.execute("COMMIT AND CHAIN")
    return names


def test_two_computes_export_no_equal_snapshot_name(shared_cluster):
    first_names = export_snapshots(shared_cluster)
    crash_primary(shared_cluster)

    assert len(first_names) == 300
    assert not first_names & export_snapshots(shared_cluster)
