"""`baton demo`. test_package.py runs it from the installed package."""

import os
import signal
import socket
import subprocess

import pytest

from support.cluster import BATON
from support.demo import check_demo


def test_demo_shows_outages_and_finds_every_acknowledged_commit(new_cluster, tmp_path):
    check_demo(new_cluster, tmp_path)


def test_interrupted_demo_leaves_nothing_behind(new_cluster, tmp_path):
    command = [BATON, "demo", "--host", new_cluster.host, "--base-port", str(new_cluster.base_port)]
    environment = {**os.environ, "TMPDIR": str(tmp_path)}
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=environment) as demo:
        assert any("Freeze the primary" in line for line in demo.stdout)
        demo.send_signal(signal.SIGINT)
        assert demo.wait(timeout=60) == 1
    assert list(tmp_path.iterdir()) == []
    with pytest.raises(ConnectionRefusedError):
        socket.create_connection((new_cluster.host, new_cluster.base_port))
