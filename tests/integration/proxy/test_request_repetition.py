"""When a request is repeated: how often, and after which notices."""

import contextlib

import pytest
from psycopg.pq import ExecStatus

from support.computes import crash_primary, wait_for_event
from support.libpq_requests import read_error, read_result, send_query
from support.processes import freeze_tree
from support.protocol_client import SYNC, ProtocolClient, encode_query, encode_statement


def freeze_primary(cluster):
    freeze_tree(cluster.wait_for_primary()["primary"]["pid"])


def restart_agent(cluster):
    agent_id = cluster.wait_for_primary()["primary"]["agent"]
    cluster.kill_node(agent_id)
    cluster.start_node(agent_id)


def interrupt_insert(cluster, connection, end_term, interruption_count):
    """Sends an INSERT that blocks until its primary has been replaced interruption_count times."""
    connection.execute("CREATE TABLE item (id int)")
    last_term = cluster.wait_for_primary()["term"] + interruption_count
    send_query(connection, f"INSERT INTO item SELECT 1 FROM pg_sleep((baton.get_term() < {last_term})::int * 600)")
    while (term := cluster.wait_for_primary()["term"]) < last_term:
        with cluster.connect() as observer:
            wait_for_event(observer, connection, "PgSleep")
        end_term(cluster)
        cluster.wait_for_primary(above_term=term)


@pytest.mark.parametrize("end_term", [freeze_primary, restart_agent])
def test_write_outlasts_terms_that_it_did_not_crash(cluster, end_term):
    with cluster.connect() as connection:
        interrupt_insert(cluster, connection, end_term, 3)
        result = read_result(connection)
        assert result.status == ExecStatus.COMMAND_OK, result.error_message
        assert read_result(connection) is None
    assert cluster.query("TABLE item") == [(1,)]


def test_write_fails_after_three_crashes(cluster):
    with cluster.connect() as connection:
        interrupt_insert(cluster, connection, lambda cluster: cluster.kill_primary(), 3)
        assert read_error(connection)[0] == "40001"
        assert read_result(connection) is None
    assert cluster.query("TABLE item") == []


SAME_NOTICE = "RAISE NOTICE 'checking'"
# The first attempt of each trigger sends a notice. Only a repetition that sends the same one may commit.
TRIGGER_RESULTS = {
    SAME_NOTICE: "CZ",
    f"{SAME_NOTICE}; IF NOT is_first THEN RAISE NOTICE 'done'; END IF": "NCZ",
    "RAISE NOTICE 'checking %', is_first": "EZ",
    f"IF is_first THEN {SAME_NOTICE}; END IF": "EZ",
    f"IF NOT is_first THEN RAISE NOTICE 'other'; END IF; {SAME_NOTICE}": "EZ",
    "BEGIN RAISE NOTICE '%', is_first; PERFORM pg_sleep(600); EXCEPTION WHEN query_canceled THEN END": "EZ",
    "RAISE NOTICE '%', is_first; PERFORM pg_sleep(600)": "EZ",
}


def test_write_that_has_sent_a_notice_commits_only_with_the_same_notice(cluster):
    term = cluster.wait_for_primary()["term"]
    with contextlib.ExitStack() as stack:
        cases = []
        for body, expected_types in TRIGGER_RESULTS.items():
            for encode_request in (encode_query, lambda text: encode_statement(text) + SYNC):
                client = stack.enter_context(contextlib.closing(ProtocolClient(cluster.get_url())))
                name = f"item_{len(cases)}"
                client.query(
                    f"""CREATE TABLE {name} (id int);
                        CREATE FUNCTION {name}() RETURNS trigger LANGUAGE plpgsql AS $$
                          DECLARE is_first bool := baton.get_term() = {term};
                          BEGIN {body}; PERFORM pg_sleep(is_first::int * 600); RETURN NEW; END $$;
                        CREATE TRIGGER check_item BEFORE INSERT ON {name} FOR EACH ROW EXECUTE FUNCTION {name}()"""
                )
                client.socket.sendall(encode_request(f"INSERT INTO {name} VALUES (1)"))
                while client.read_message()[0] != "N":
                    pass
                cases.append((client, name, expected_types))
        crash_primary(cluster)

        for client, name, expected_types in cases:
            reply = client.execute(b"")
            assert "".join(message[0] for message in reply) == expected_types, (name, reply)
            assert all(message[2] == "40001" for message in reply if message[0] == "E")
            # The lock waits for an abandoned repetition.
            rows = client.query(f"BEGIN; LOCK {name}; TABLE {name}; COMMIT")
            assert rows == [("1",)] * ("C" in expected_types), name


def test_repeated_transaction_start_reports_no_parameter_change(cluster):
    with contextlib.closing(ProtocolClient(cluster.get_url(), client_encoding="UTF8")) as client:
        client.query("BEGIN; SET LOCAL client_encoding = LATIN1")
        client.query("SET standard_conforming_strings = off")
        crash_primary(cluster)

        # The reply includes every message since the crash.
        messages = client.execute("SELECT chr(233), current_setting('standard_conforming_strings')")
        assert [message for message in messages if message[0] in "DES"] == [("D", "\xe9", "off")]
        assert [message[1] for message in client.execute("ROLLBACK") if message[0] == "S"] == [
            b"client_encoding\0UTF8\0",
            b"standard_conforming_strings\0on\0",
        ]
