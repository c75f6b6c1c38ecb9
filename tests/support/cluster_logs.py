"""Makes the nodes' logs available after a test has failed."""

import contextlib
import os
from pathlib import Path

LOG_TAIL_LINE_COUNT = 25
running_clusters = []


@contextlib.contextmanager
def keep_logs(cluster):
    """Meanwhile list_log_tails includes the cluster. At the end, its logs are copied to BATON_TEST_LOG_DIRECTORY."""
    running_clusters.append(cluster)
    try:
        yield
    finally:
        running_clusters.remove(cluster)
        if log_directory := os.environ.get("BATON_TEST_LOG_DIRECTORY"):
            # The clusters of one fixture have the same host.
            cluster.copy_logs(Path(log_directory) / f"{cluster.host}-{cluster.directory.parent.name}")


def list_log_tails():
    """Yields the name and the last lines of each log of the running clusters."""
    for cluster in running_clusters:
        for path in sorted(cluster.directory.glob("logs/*.log")) + cluster.list_compute_log_paths():
            lines = path.read_text(errors="replace").splitlines()[-LOG_TAIL_LINE_COUNT:]
            yield str(path.relative_to(cluster.directory)), "\n".join(lines)
