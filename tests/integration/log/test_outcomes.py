"""baton.tag_transaction, baton.get_outcome and baton.purge_tokens."""

import uuid
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from psycopg import errors
from psycopg.conninfo import make_conninfo

from support.cluster import run_program
from support.computes import crash_primary, wait_for_event
from support.storage import get_value


@pytest.fixture
def connect(shared_cluster):
    connections = []

    def open_connection(**options):
        connections.append(shared_cluster.connect(**options))
        return connections[-1]

    yield open_connection
    for connection in connections:
        connection.close()


@pytest.fixture
def token():
    return str(uuid.uuid4())


def tag_transaction(connection, token):
    connection.execute("SELECT baton.tag_transaction(%s)", [token])


def get_outcome(connection, token):
    return get_value(connection, "SELECT baton.get_outcome(%s)", [token])


def test_tag_in_one_statement_commits_once(connect, token):
    connection = connect()
    connection.execute("CREATE TABLE tagged (id int)")
    statement = "INSERT INTO tagged SELECT n FROM generate_series(1, 3) n WHERE baton.tag_transaction(%s) IS NOT NULL"
    connection.execute(statement, [token])

    with pytest.raises(errors.UniqueViolation, match="already committed"):
        connection.execute(statement, [token])
    assert get_outcome(connection, token) == "committed"
    assert get_value(connection, "SELECT count(*) FROM tagged") == 3


def test_rolled_back_token_is_reusable_until_resolved(connect, token):
    connection = connect()
    for _ in range(2):
        with connection.transaction(force_rollback=True):
            tag_transaction(connection, token)

    assert get_outcome(connection, token) == "aborted"
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match="resolved as aborted"):
        tag_transaction(connection, token)


@pytest.mark.parametrize("ending, expected", [("COMMIT", "committed"), ("ROLLBACK", "aborted")])
def test_get_outcome_waits_for_tag_after_rollback_to_savepoint(connect, token, ending, expected):
    writer, reader = connect(), connect()
    writer.execute("BEGIN; SAVEPOINT point")
    tag_transaction(writer, token)
    writer.execute("ROLLBACK TO point; SELECT pg_advisory_unlock_all()")
    reader.execute("BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY; SELECT 1")

    with ThreadPoolExecutor() as executor:
        outcome = executor.submit(get_outcome, reader, token)
        wait_for_event(connect(), reader, "advisory")
        writer.execute(ending)
        assert outcome.result() == expected


def test_failed_tag_does_not_belong_to_the_transaction(connect, token):
    writer = connect()
    assert get_outcome(writer, token) == "aborted"
    with writer.transaction():
        with pytest.raises(errors.ObjectNotInPrerequisiteState), writer.transaction():
            tag_transaction(writer, token)
        assert get_outcome(connect(), token) == "aborted"
    assert get_outcome(writer, token) == "aborted"


def test_verdicts_survive_rollback_crash_and_vacuum(shared_cluster, connect, token):
    tag_transaction(connect(), token + "committed")
    running, reader = connect(), connect()
    running.execute("BEGIN")
    tag_transaction(running, token + "running")
    with reader.transaction(force_rollback=True):
        assert get_outcome(reader, token + "rolled back") == "aborted"
    reader.execute("BEGIN")
    assert get_outcome(reader, token + "open") == "aborted"
    crash_primary(shared_cluster)

    admin = connect(admin=True)
    for maintenance in ("SELECT", "VACUUM (FREEZE) baton.tokens", "VACUUM FULL baton.tokens"):
        admin.execute(maintenance)
        for suffix in ("rolled back", "open"):
            with pytest.raises(errors.ObjectNotInPrerequisiteState):
                tag_transaction(admin, token + suffix)
    assert get_outcome(admin, token + "committed") == "committed"
    assert get_outcome(admin, token + "running") == "aborted"


def test_prepared_transaction_keeps_its_tag_across_a_crash(shared_cluster, connect, token):
    writer = connect()
    writer.execute("BEGIN")
    tag_transaction(writer, token)
    writer.execute("PREPARE TRANSACTION 'tagged'")
    crash_primary(shared_cluster)

    reader, writer = connect(), connect()
    with ThreadPoolExecutor() as executor:
        outcome = executor.submit(get_outcome, reader, token)
        wait_for_event(writer, reader, "advisory")
        writer.execute("COMMIT PREPARED 'tagged'")
        assert outcome.result() == "committed"


def test_racing_verdicts_match_the_commits(connect, token):
    tokens = [f"{token}-{index}" for index in range(500)]

    def try_commit(connection, candidate):
        try:
            tag_transaction(connection, candidate)
            return "committed"
        except errors.ObjectNotInPrerequisiteState:
            return "aborted"

    writer, first_reader, second_reader = connect(), connect(), connect()
    with ThreadPoolExecutor() as executor:
        for candidate in tokens:
            calls = [(try_commit, writer), (get_outcome, first_reader), (get_outcome, second_reader)]
            results = [executor.submit(function, connection, candidate) for function, connection in calls]
            assert len({result.result() for result in results}) == 1


def test_only_the_database_owner_purges(connect, token):
    owner = connect()
    tag_transaction(owner, token)
    admin = connect(admin=True)
    admin.execute("CREATE ROLE courier; SET ROLE courier")
    assert get_outcome(admin, token) == "committed"
    for statement in ("SELECT baton.purge_tokens('0')", "DELETE FROM baton.tokens"):
        with pytest.raises(errors.InsufficientPrivilege):
            admin.execute(statement)

    assert get_value(owner, "SELECT baton.purge_tokens('1 hour')") == 0
    assert get_outcome(owner, token) == "committed"
    assert get_value(owner, "SELECT baton.purge_tokens('0')") >= 1
    tag_transaction(owner, token)


def test_purged_commit_never_reads_as_aborted(connect, token):
    owner = connect()
    owner.execute(
        """CREATE FUNCTION pg_temp.try_outcome(token text) RETURNS text LANGUAGE plpgsql AS
           $$ BEGIN RETURN baton.get_outcome(token); EXCEPTION WHEN SQLSTATE '55000' THEN RETURN 'purged'; END $$"""
    )
    # Later purges merge their fingerprints into the rows of earlier ones, and split them.
    for first, last in [(1, 1), (2, 200), (201, 210), (211, 700)]:
        owner.execute(
            "SELECT baton.tag_transaction(%s::text || n) FROM generate_series(%s::int, %s) n", (token, first, last)
        )
        assert get_value(owner, "SELECT baton.purge_tokens('0')") >= last - first + 1
    assert get_value(owner, "SELECT baton.purge_tokens('-infinity')") == 0
    statement = (
        "SELECT pg_temp.try_outcome(%s::text || n), min(n), max(n) FROM generate_series(1, 750) n GROUP BY 1 ORDER BY 2"
    )
    assert owner.execute(statement, (token,)).fetchall() == [("purged", 1, 700), ("aborted", 701, 750)]


@pytest.mark.parametrize(
    "statement, sqlstate",
    [
        ("SELECT baton.tag_transaction(NULL)", "22004"),
        ("SELECT baton.get_outcome('')", "22023"),
        ("SELECT baton.tag_transaction(repeat('x', 1025))", "22023"),
        ("BEGIN READ ONLY; SELECT baton.tag_transaction('read only')", "25006"),
        ("SELECT baton.tag_transaction('own'), baton.get_outcome('own')", "55000"),
        ("SELECT baton.purge_tokens('1 day'), baton.get_outcome('purged')", "55000"),
    ],
)
def test_invalid_call_fails(connect, statement, sqlstate):
    with pytest.raises(psycopg.Error) as error:
        connect().execute(statement)
    assert error.value.sqlstate == sqlstate


def test_dump_omits_the_extension_and_restores_into_a_further_database(shared_cluster, connect, token):
    owner = connect()
    owner.execute("CREATE TABLE dumped AS SELECT 7 AS id")
    owner.execute("CREATE DATABASE restored")
    tag_transaction(owner, token)
    dump = run_program("pg_dump", shared_cluster.get_url()).stdout
    assert "baton" not in dump

    target = make_conninfo(shared_cluster.get_url(), dbname="restored", options="-c baton.tenant=main")
    run_program("psql", "--set=ON_ERROR_STOP=1", target, input=dump)
    with psycopg.connect(target, autocommit=True) as restored:
        assert get_value(restored, "SELECT id FROM dumped") == 7
        assert get_outcome(restored, token) == "committed"
    assert get_outcome(owner, token) == "committed"


def test_owner_installs_the_extension_in_a_database_from_template0(connect, token):
    connect().execute("CREATE DATABASE bare TEMPLATE template0")
    connection = connect(dbname="bare", options="-c baton.tenant=main")
    connection.execute("CREATE EXTENSION baton")
    tag_transaction(connection, token)
    assert get_outcome(connection, token) == "committed"
