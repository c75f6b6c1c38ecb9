"""Replaces the blob service's directory by an older copy."""

import contextlib
import shutil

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


def repair_tenant(cluster, name):
    """Flushes the tenant after lose_uploads. The first flush fails if it finds that restore points are lost."""
    result = cluster.run("tenant", "flush", name, check=False, timeout=60)
    if result.returncode != 0:
        assert "repeat the flush to continue without them" in result.stderr, result.stderr
        cluster.run("tenant", "flush", name, timeout=60)
