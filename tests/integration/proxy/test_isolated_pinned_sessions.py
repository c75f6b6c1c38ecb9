"""A proxy that cannot confirm its primary's term ends the idle sessions whose state a swap would have lost."""

import contextlib
import select

from support.libpq_requests import read_idle_error
from support.links import connect_through
from support.namespaces import needs_namespaces, run_in_namespaces


@needs_namespaces
def test_listener_and_lock_holder_are_disconnected_during_a_partition():
    with run_in_namespaces() as cluster, contextlib.ExitStack() as stack:
        cluster.create_tenant("main")
        listener, lock_holder, portable = (
            stack.enter_context(connect_through(cluster, "proxy-2", "main")) for _ in range(3)
        )
        listener.execute("LISTEN jobs")
        lock_holder.execute("SELECT pg_advisory_lock(1)")
        tenant = cluster.wait_for_primary()
        isolated_ids = [tenant["primary"]["agent"], "keeper-2", "proxy-2"]
        other_ids = [node_id for node_id in cluster.hosts if node_id not in isolated_ids]
        cluster.network.drop_packets("zone", [(isolated_ids, other_ids), (other_ids, isolated_ids)])

        assert [read_idle_error(connection)[0] for connection in (listener, lock_holder)] == ["57P01"] * 2

        cluster.network.restore_packets("zone")
        cluster.wait_for_primary(above_term=tenant["term"])
        assert not select.select([portable.pgconn.socket], [], [], 0)[0]
