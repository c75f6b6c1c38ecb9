"""baton.wait_for_lsn does not delay the replay that it awaits, and releases no snapshot that is still needed."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from support.storage import get_value
from support.waiting import wait_until

SETTINGS = {"hot_standby_feedback": "off", "max_standby_streaming_delay": "-1"}
WAITERS = "FROM pg_stat_activity WHERE wait_event = 'RecoveryWalStream' AND query LIKE '%wait_for_lsn%'"


@pytest.fixture(scope="module")
def replicated_cluster(shared_cluster):
    shared_cluster.create_tenant("shop", "--replicas=1", settings=SETTINGS)
    shared_cluster.query(
        """CREATE TABLE item WITH (autovacuum_enabled = off) AS SELECT 0 AS value; CREATE TABLE marker ();
           CREATE FUNCTION wait_in_cursor(lsn pg_lsn) RETURNS int STABLE LANGUAGE plpgsql AS $$DECLARE row record;
           BEGIN FOR row IN SELECT baton.wait_for_lsn(lsn) LOOP END LOOP; RETURN (TABLE item); END$$""",
        name="shop",
    )
    return shared_cluster


def run_during_paused_replay(cluster, preparation, call, changes):
    """Returns whether the session has an xmin while `call` waits for the replay of `changes`."""
    with cluster.connect("shop", admin=True) as writer, ThreadPoolExecutor(1) as executor:
        with cluster.connect("shop", admin=True, replica=True) as observer:
            with cluster.connect("shop", replica=True) as reader:
                observer.execute(f"SELECT baton.wait_for_lsn('{get_value(writer, 'SELECT baton.get_session_lsn()')}')")
                reader.execute("SET baton.wait_timeout_ms = 30000")
                reader.execute(preparation)
                observer.execute("SELECT pg_wal_replay_pause()")
                try:
                    wait_until(
                        lambda: get_value(observer, "SELECT pg_get_wal_replay_pause_state()") == "paused", "the pause"
                    )
                    for statement in changes:
                        writer.execute(statement)
                    result = executor.submit(
                        reader.execute, call.format(get_value(writer, "SELECT baton.get_session_lsn()"))
                    )
                    query = f"SELECT backend_xmin IS NOT NULL {WAITERS}"
                    # The view reads the xmin before the wait event, so the first row's xmin can precede the wait.
                    wait_until(lambda: observer.execute(query).fetchall(), "the start of the wait")
                    [(has_xmin,)] = wait_until(lambda: observer.execute(query).fetchall(), "the wait")
                finally:
                    observer.execute("SELECT pg_wal_replay_resume()")
                    observer.close()
                result.result()
                assert get_value(reader, "TABLE item") == get_value(writer, "TABLE item")
                return has_xmin


@pytest.mark.parametrize(
    "preparation, call",
    [
        ("SELECT", "SELECT baton.wait_for_lsn('{}')"),
        ("PREPARE wait_for_lsn AS SELECT baton.wait_for_lsn($1) LIMIT 1", "EXECUTE wait_for_lsn('{}')"),
        ("BEGIN; TABLE item", "SELECT * FROM baton.wait_for_lsn('{}')"),
        ("SET default_transaction_isolation = 'repeatable read'", "SELECT baton.wait_for_lsn('{}')::text"),
    ],
)
def test_wait_passes_the_removal_of_rows_that_its_snapshot_sees(replicated_cluster, preparation, call):
    changes = ["UPDATE item SET value = value + 1", "VACUUM (TRUNCATE false) item", "UPDATE item SET value = value + 1"]
    assert not run_during_paused_replay(replicated_cluster, preparation, call, changes)


@pytest.mark.parametrize(
    "preparation, call",
    [
        ("BEGIN; DECLARE items CURSOR FOR TABLE item", "SELECT baton.wait_for_lsn('{}')"),
        ("SELECT", "SELECT baton.wait_for_lsn('{}')::text || (TABLE item)"),
        ("PREPARE wait_for_lsn AS SELECT wait_in_cursor($1)", "EXECUTE wait_for_lsn('{}')"),
        ("SELECT", "SELECT wait_in_cursor('{}') /* wait_for_lsn */"),
    ],
)
def test_wait_keeps_a_snapshot_that_is_used_afterwards(replicated_cluster, preparation, call):
    assert run_during_paused_replay(replicated_cluster, preparation, call, ["INSERT INTO marker DEFAULT VALUES"])
