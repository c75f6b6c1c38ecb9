"""Runs a node as on a machine whose wall clock is wrong."""

from pathlib import Path

from support.cluster import CLIENT_ENVIRONMENT, run_program


def restart_with_clock_offset(cluster, node_id, offset_seconds):
    library = cluster.directory / "clock_offset.so"
    if not library.exists():
        run_program("cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("clock_offset.c"))
    environment = {
        "LD_PRELOAD": str(library),
        "CLOCK_OFFSET_SECONDS": str(offset_seconds),
        "ASAN_OPTIONS": "verify_asan_link_order=0",
    }
    cluster.stop_node(node_id)
    cluster.run("node", "start", node_id, env=CLIENT_ENVIRONMENT | environment)
    cluster.wait_until_up(node_id)
