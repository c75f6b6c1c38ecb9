"""Runs the programs in tests/clients."""

import os

from support.cluster import REPOSITORY, run_program

CLIENTS = REPOSITORY / "tests/clients"
JARS = ":".join(f"/usr/share/java/{name}.jar" for name in ("postgresql", "HikariCP", "slf4j-api", "slf4j-nop"))
JAVA = ["java", "--class-path", JARS]


def make_driver_environment(cluster):
    """A driver that ignores the hosts of its URL still reaches only this cluster."""
    node_path = run_program(REPOSITORY / "scripts/unpack-node-packages").stdout.strip()
    return {**os.environ, "NODE_PATH": node_path, "PGHOST": cluster.host, "PGPORT": str(cluster.base_port)}
