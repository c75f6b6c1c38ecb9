"""Replaces the blob service's directory by an older copy."""

import contextlib
import shutil

from support.rpc import is_refused_by_node
from support.waiting import wait_until

# Keepers drop WAL as soon as it is uploaded, so that it cannot replace lost layers.
TRIMMING_OPTIONS = {"keeper.reader_retention": "0", "keeper.upload_size": "1MB"}


@contextlib.contextmanager
def lose_uploads(cluster, omitted_paths=()):
    """Copies the blob directory without omitted_paths before the block, and puts the copy back after it."""
    directory, copy_directory = cluster.directory / "data/blob-1/objects", cluster.directory / "blob-copy"
    cluster.stop_node("blob-1")
    shutil.copytree(directory, copy_directory, ignore=lambda *_: [path.name for path in omitted_paths])
    cluster.start_node("blob-1")
    yield
    cluster.stop_node("blob-1")
    shutil.rmtree(directory)
    copy_directory.rename(directory)
    cluster.start_node("blob-1")


def wait_until_trimmed(cluster, name, lsn_text):
    """Returns once no keeper has the WAL at lsn_text. A keeper trims WAL up to a second after its upload."""
    high_bits, low_bits = (int(part, 16) for part in lsn_text.split("/"))
    tenant = cluster.get_tenant(name)
    request = f"timeline: 0x{tenant['timeline']} start_lsn: {high_bits << 32 | low_bits} max_bytes: 1"
    for keeper_id in tenant["keepers"]:
        wait_until(lambda: is_refused_by_node(cluster, keeper_id, "FetchWalRequest", request), f"{keeper_id} to trim")


def repair_tenant(cluster, name):
    """Flushes the tenant after lose_uploads. The first flush fails if it finds that restore points are lost."""
    result = cluster.run("tenant", "flush", name, check=False, timeout=60)
    if result.returncode != 0:
        assert "repeat the flush to continue without them" in result.stderr, result.stderr
        cluster.run("tenant", "flush", name, timeout=60)
