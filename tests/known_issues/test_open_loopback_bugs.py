"""The open bugs of a cluster on loopback."""

import os

from support.foreign_listener import needs_root, receive_first_messages
from support.known_issues import expect_bug, mark_open_bug
from support.rpc import derive_token


@needs_root
@mark_open_bug(is_timing_dependent=True)
def test_another_users_listener_on_a_stopped_nodes_port_gets_no_timeline_token(cluster):
    timeline = int(cluster.wait_for_primary()["timeline"], 16)
    messages = receive_first_messages(cluster, "keeper-1")
    with expect_bug():
        assert derive_token(cluster, timeline).encode() not in messages


@mark_open_bug()
def test_listener_on_a_stopped_nodes_loopback_port_gets_no_token(cluster):
    messages = receive_first_messages(cluster, "keeper-1", user_id=os.geteuid())
    with expect_bug():
        assert derive_token(cluster).encode() not in messages
