"""Times a request that waits for a slow flush of the keepers, and then for one that hangs."""

import contextlib
import time

from support.disks import set_write_delay
from support.libpq_requests import has_result, read_error, send_query

# The error is due after 13 s. A wait limit that restarts with the second flush expires after 18 s.
MAX_ERROR_SECONDS = 16


def measure_error_behind_slow_flush(cluster, statement):
    """Starts cluster, which needs the slow disk library. Returns the seconds until statement gets 08007."""
    cluster.start(node_options={"agent.hang_timeout": "600s"})
    with contextlib.ExitStack() as stack:
        first, second = (stack.enter_context(contextlib.closing(cluster.connect(admin=True))) for _ in range(2))
        first.execute("CREATE TABLE item (id int)")
        for session in (first, second):
            session.execute("INSERT INTO item VALUES (0)")
        cluster.kill_node("keeper-3")
        stack.callback(set_write_delay, cluster, "keeper-2", 0)
        set_write_delay(cluster, "keeper-2", 8000)
        send_query(first, "INSERT INTO item VALUES (1)")
        # This request runs for 2.5 s, waits 5.5 s for the flush of the first, and then for its own.
        send_query(second, f"DO $$ BEGIN PERFORM pg_sleep(2.5); {statement}; END $$")
        start_time = time.monotonic()
        has_result(first, timeout=10)
        set_write_delay(cluster, "keeper-2", 600_000)

        assert read_error(second, timeout=30)[0] == "08007"
        return time.monotonic() - start_time
