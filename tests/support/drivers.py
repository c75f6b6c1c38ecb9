"""Runs the programs in tests/clients."""

import os

from support.cluster import REPOSITORY, run_program

CLIENTS = REPOSITORY / "tests/clients"
JARS = ":".join(f"/usr/share/java/{name}.jar" for name in ("postgresql", "HikariCP", "slf4j-api", "slf4j-nop"))
JAVA = ["java", "--class-path", JARS]


def make_driver_environment():
    return {**os.environ, "NODE_PATH": run_program(REPOSITORY / "scripts/unpack-node-packages").stdout.strip()}
