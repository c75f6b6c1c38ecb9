"""The benchmark comparison.time_breakdown at a small size."""

import sys

from support.cluster import REPOSITORY, run_program
from support.namespaces import needs_namespaces

# The benchmark lists every process that it can see. The shell reaps the nodes.
ISOLATION_COMMAND = ["unshare", "--pid", "--mount-proc", "--kill-child", "bash", "-c", '"$@"; exit $?', "bash"]
SIZE_FLAGS = "--parcels=1000 --clients=3 --transactions=50 --tenants=2 --failover-seconds=3 --wal-mb=32".split()


@needs_namespaces
def test_summary_has_every_phase_and_worker(tmp_path):
    command = ["env", f"PYTHONPATH={REPOSITORY}:{REPOSITORY}/tests", sys.executable, "-m", "bench"]
    result = run_program(*ISOLATION_COMMAND, *command, "comparison.time_breakdown", *SIZE_FLAGS, "--output", tmp_path)

    summary_table = result.stdout.split("\n\n")[1]
    headings, _, *rows = (line.strip("| ").split(" | ") for line in summary_table.splitlines())
    worker_counts = {row[0]: int(row[headings.index("Workers")]) for row in rows}
    assert worker_counts == {
        "Load 1,000 parcels": 6,
        "150 transactions of 3 clients": 3,
        "Replace 2 crashed computes": 2,
    }
    assert result.stdout.count("### The last ones") == len(rows)
