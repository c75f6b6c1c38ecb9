"""One session's invalid input or large state has no effect on the others."""

import contextlib
from pathlib import Path

import pytest

from support.protocol_client import SYNC, ProtocolClient, encode_execution, encode_message, encode_parse


def connect(cluster):
    return contextlib.closing(ProtocolClient(cluster.get_url()))


def prepare_statements(client, size_megabytes):
    for index in range(size_megabytes):
        client.query(encode_parse(f"s{index}", f"SELECT {index} -- {'x' * 2**20}") + SYNC)


def test_invalid_flush_does_not_skip_the_request_of_another_session(shared_cluster):
    with connect(shared_cluster) as faulty, connect(shared_cluster) as other:
        for _ in range(5):
            faulty.socket.sendall(encode_message(b"H", b"x"))
            assert faulty.reader.peek(1).startswith(b"E")
            assert other.query(encode_parse("", "SELECT 1") + encode_execution("") + SYNC) == [("1",)]
            assert [message[0] for message in faulty.execute(SYNC)] == ["E", "Z"]


def test_exit_on_error_applies_only_to_its_session(shared_cluster):
    with connect(shared_cluster) as strict, connect(shared_cluster) as other:
        strict.query("SET exit_on_error = on")
        for _ in range(3):
            assert other.execute("SELECT 1 / 0")[0][:3] == ("E", "ERROR", "22012")
            assert strict.query("SHOW exit_on_error") == [("on",)]


def test_session_whose_state_exceeds_the_input_window_moves(shared_cluster):
    with connect(shared_cluster) as client:
        prepare_statements(client, 40)
        # The request is sent right behind the session's state.
        shared_cluster.kill_primary()
        assert client.query("EXECUTE s39") == [("39",)]


def test_session_whose_state_exceeds_the_limit_is_pinned(shared_cluster):
    with connect(shared_cluster) as client, connect(shared_cluster) as other:
        prepare_statements(client, 65)
        assert client.query("EXECUTE s64") == [("64",)]
        shared_cluster.kill_primary()
        assert other.query("SELECT 1") == [("1",)]
        assert client.execute("SELECT 1")[0][:2] == ("E", "FATAL")


@pytest.mark.parametrize(
    "statement",
    ["LISTEN channel_{index:050}", "CREATE SEQUENCE number_{index}; SELECT nextval('number_{index}')"],
    ids=["channels", "sequences"],
)
def test_channels_and_sequence_values_count_toward_the_limit(shared_cluster, statement):
    with connect(shared_cluster) as client, connect(shared_cluster) as other:
        prepare_statements(client, 63)
        # This leaves about 5 kB below the limit.
        client.query(encode_parse("last", f"SELECT 1 -- {'x' * (2**20 - 10_000)}") + SYNC)
        client.query(";".join(statement.format(index=index) for index in range(200)))
        # A planned swap would move a listener.
        shared_cluster.swap() if "LISTEN" in statement else shared_cluster.kill_primary()
        assert other.query("SELECT 1") == [("1",)]
        assert client.execute("SELECT 1")[0][:2] == ("E", "FATAL")


def test_partial_reply_does_not_carry_settings_above_the_limit(shared_cluster):
    def get_peak_bytes():
        statuses = (Path(f"/proc/{proxy['pid']}/status").read_text() for proxy in shared_cluster.list_nodes("proxy"))
        return sum(int(status.split("VmHWM:")[1].split()[0]) << 10 for status in statuses)

    setting_bytes = 100 << 20
    with connect(shared_cluster) as client:
        for proxy in shared_cluster.list_nodes("proxy"):
            Path(f"/proc/{proxy['pid']}/clear_refs").write_text("5")  # This resets VmHWM.
        initial_bytes = get_peak_bytes()
        client.query(
            f"BEGIN; SELECT length(set_config('app.large', repeat('x', {setting_bytes}), false)); COMMIT;"
            "SELECT repeat('y', 1000) FROM generate_series(1, 1000)"
        )
        assert client.query("SELECT length(current_setting('app.large'))") == [(str(setting_bytes),)]
        assert get_peak_bytes() - initial_bytes < setting_bytes
