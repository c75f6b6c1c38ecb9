"""Gives nodes small, full, slow or failing disks."""

import contextlib
import os
import shutil
from pathlib import Path

import pytest

from support.cluster import CLIENT_ENVIRONMENT, run_program


@contextlib.contextmanager
def mount_small_disks(cluster, megabytes_by_node_id, temporary_directory):
    """Moves each node to a file system of its own, and yields the mount points by node id. Stops the cluster."""
    mount_points = {}
    try:
        for node_id, megabytes in megabytes_by_node_id.items():
            data_directory = cluster.directory / "data" / node_id
            cluster.stop_node(node_id)
            shutil.move(data_directory, temporary_directory / node_id)
            data_directory.mkdir()
            options = f"size={megabytes}m"
            if run_program("mount", "-t", "tmpfs", "-o", options, "tmpfs", data_directory, check=False).returncode:
                pytest.skip("mounting a file system is not permitted")
            mount_points[node_id] = data_directory
            shutil.copytree(temporary_directory / node_id, data_directory, dirs_exist_ok=True)
            cluster.start_node(node_id)
            cluster.wait_until_up(node_id)
        yield mount_points
    finally:
        cluster.stop()
        for mount_point in mount_points.values():
            run_program("umount", "--lazy", mount_point)


def fill_disk(mount_point):
    """Uses all free space, and returns the path of the file that holds it."""
    path = mount_point / "filler"
    result = run_program("dd", "if=/dev/zero", f"of={path}", "bs=64K", "oflag=append", "conv=notrunc", check=False)
    assert "No space left" in result.stderr
    return path


def build_slow_disk_library(output_directory):
    """Returns the environment variables that enable set_write_delay for a node."""
    library = output_directory / "slow_disk.so"
    run_program("cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("slow_disk.c"))
    return {"LD_PRELOAD": str(library), "ASAN_OPTIONS": "verify_asan_link_order=0"}


def preload_slow_disk_library(monkeypatch, output_directory):
    """Enables set_write_delay for the nodes that start afterwards."""
    for name, value in build_slow_disk_library(output_directory).items():
        for environment in (os.environ, CLIENT_ENVIRONMENT):
            monkeypatch.setitem(environment, name, value)


def set_write_delay(cluster, node_id, delay_ms):
    """Applies to the existing directories of the node. A negative delay_ms fails each write."""
    for directory, _, _ in os.walk(cluster.directory / "data" / node_id):
        with contextlib.suppress(FileNotFoundError):  # The node has deleted the directory, or it has no delay.
            path = Path(directory, "slow-disk")
            path.write_text(str(delay_ms)) if delay_ms else path.unlink()
