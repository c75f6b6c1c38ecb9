"""Listens on the port of a stopped node with a socket that an unrelated user owns."""

import os
import socket

import pytest

FOREIGN_USER_ID = 54321
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can change the owner of a socket")


def receive_first_messages(cluster, node_id, connection_count=30, user_id=FOREIGN_USER_ID):
    """Stops the node. Returns the concatenated first bytes of the next connection_count connections to its port."""
    host, port = cluster.get_node(node_id)["address"].split(":")
    cluster.stop_node(node_id)
    messages = b""
    with socket.socket() as listener:
        os.fchown(listener.fileno(), user_id, -1)
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        listener.bind((host, int(port)))
        listener.listen()
        listener.settimeout(60)
        for _ in range(connection_count):
            with listener.accept()[0] as connection:
                connection.settimeout(60)
                messages += connection.recv(4096)
    return messages
