"""Runs `baton demo`."""

import os
import re


def check_demo(cluster, temporary_directory):
    """Runs the demonstration on the address of a cluster that is not running, and checks its output."""
    environment = {**os.environ, "TMPDIR": str(temporary_directory)}
    output = cluster.run("demo", "--host", cluster.host, "--base-port", cluster.base_port, env=environment).stdout
    print(output)
    acknowledged_count, found_count = re.search(r"commits: (\d+)\nFound in the database: (\d+)\n$", output).groups()
    assert int(acknowledged_count) == int(found_count) > 100
    assert "OUTAGE" in output.split("== Freeze the primary")[1].split("==")[0]
    terms = [int(term) for term in re.findall(r"The primary has term (\d+)", output)]
    assert len(terms) == 6 and 1 < terms[0] < terms[1] < terms[-1]
    assert not list(temporary_directory.glob("baton-demo-*"))
