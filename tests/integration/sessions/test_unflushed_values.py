"""A function or a scan shows no state of the WAL that differs from what the keepers have."""

import contextlib

import pytest

from support.computes import stall_log, wait_for_event
from support.libpq_requests import has_result, read_result, send_query

# After a stall that exceeds these timeouts, an agent that resumes would replace the primary.
SHARED_NODE_OPTIONS = {"keeper.silence_timeout": "60s", "agent.hang_timeout": "60s"}
# A reply that was wrongly released arrives within this many seconds.
HOLD_TIME = 0.3


@pytest.fixture
def connect(shared_cluster):
    with contextlib.ExitStack() as stack:
        yield lambda: stack.enter_context(contextlib.closing(shared_cluster.connect()))


@pytest.mark.parametrize("query", ["SELECT last_value FROM ticket", "SELECT pg_sequence_last_value('ticket')"])
def test_last_value_waits_for_the_record_that_covers_it(shared_cluster, connect, query):
    writer, reader, observer = connect(), connect(), connect()
    writer.execute("DROP SEQUENCE IF EXISTS ticket; CREATE SEQUENCE ticket; SELECT nextval('ticket')")
    reader.execute(f"BEGIN; {query}; COMMIT AND CHAIN")
    writer.execute("BEGIN; SELECT pg_current_xact_id()")
    observer.execute("SELECT pg_advisory_lock(1)")
    with stall_log(shared_cluster):
        send_query(writer, "SELECT max(nextval('ticket')), pg_advisory_xact_lock(1) FROM generate_series(1, 100)")
        wait_for_event(observer, writer, "advisory")
        send_query(reader, query)
        assert not has_result(reader, HOLD_TIME)

    assert read_result(reader).get_value(0, 0) == b"101"


def test_each_call_of_the_current_position_covers_the_visible_commits(shared_cluster, connect):
    writer, reader = connect(), connect()
    writer.execute(
        """CREATE TABLE item (id int);
           CREATE FUNCTION get_position() RETURNS pg_lsn LANGUAGE plpgsql AS 'BEGIN RETURN pg_current_wal_lsn(); END'"""
    )
    writer.execute("BEGIN; INSERT INTO item VALUES (1)")
    reader.execute("BEGIN; SELECT get_position(), count(*) FROM item")
    with stall_log(shared_cluster):
        send_query(writer, "SELECT pg_current_wal_insert_lsn(); COMMIT")
        send_query(
            reader,
            """DO $$ BEGIN WHILE NOT EXISTS (TABLE item) LOOP PERFORM pg_sleep(0.01); END LOOP;
               PERFORM set_config('test.position', get_position()::text, false); END $$""",
        )
        assert not has_result(reader, HOLD_TIME)

    insert_lsn = read_result(writer).get_value(0, 0).decode()
    while read_result(reader):
        pass
    assert reader.execute("SELECT current_setting('test.position')::pg_lsn > %s", (insert_lsn,)).fetchone() == (True,)
