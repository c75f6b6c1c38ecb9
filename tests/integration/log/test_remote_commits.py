"""A COMMIT that fails has committed nothing on a foreign server, unless its SQLSTATE is 08007."""

import itertools

import pytest
from psycopg.conninfo import conninfo_to_dict

from support.libpq_requests import read_error, send_query
from support.quota import exhaust_quota
from support.storage import get_value
from support.waiting import wait_until

REMOTE_WRITE = "INSERT INTO payment VALUES ({id})"
TAG = "SELECT baton.tag_transaction('payment-{id}')"
# The steps that do their work during the commit.
DEFERRED_STEPS = (
    TAG,
    "NOTIFY payments",
    "SELECT FROM scratch",
    "DECLARE held_{id} CURSOR WITH HOLD FOR SELECT pg_current_xact_id()",
)


@pytest.fixture
def connection(cluster):
    """A session of the tenant `depot`, whose foreign tables `payment` and `refund` are on two servers."""
    cluster.query(
        "CREATE TABLE payment (id int UNIQUE INITIALLY DEFERRED); CREATE TABLE refund (LIKE payment INCLUDING ALL)"
    )
    cluster.create_tenant("depot", "--log-quota=16MB", settings={"wal_level": "logical"})
    password = conninfo_to_dict(cluster.get_url())["password"]
    with cluster.connect("depot", admin=True) as connection:
        connection.execute("CREATE EXTENSION postgres_fdw; CREATE TABLE filler (payload text STORAGE EXTERNAL)")
        for name in ("payment", "refund"):
            connection.execute(
                f"""CREATE SERVER {name} FOREIGN DATA WRAPPER postgres_fdw
                      OPTIONS (host '{cluster.host}', port '{cluster.base_port}', dbname 'main');
                    CREATE USER MAPPING FOR CURRENT_USER SERVER {name} OPTIONS (user 'app', password '{password}');
                    CREATE FOREIGN TABLE {name} (id int) SERVER {name}"""
            )
        yield connection


def try_commit(connection):
    """Returns the SQLSTATE of a failed commit, or None."""
    sqlstate = connection.pgconn.exec_(b"COMMIT").error_field(ord("C"))
    return sqlstate and sqlstate.decode()


def test_every_combination_of_steps_commits_everywhere_or_nowhere_at_the_log_quota(cluster, connection):
    connection.execute("CREATE EXTENSION dblink; CREATE TEMP TABLE scratch (id int PRIMARY KEY) ON COMMIT DELETE ROWS")
    immediate_write = f"SELECT dblink_exec('{cluster.get_url()}', '{REMOTE_WRITE}')"
    transactions = [
        (REMOTE_WRITE, *steps) for count in range(5) for steps in itertools.combinations(DEFERRED_STEPS, count)
    ]
    transactions += [(immediate_write, step) for step in DEFERRED_STEPS[:3]]
    sqlstates = []
    with exhaust_quota(cluster, connection):
        for index, statements in enumerate(transactions):
            connection.execute("; ".join(("BEGIN", *statements)).format(id=index))
            sqlstates.append(try_commit(connection))

    assert set(sqlstates) == {None, "53100"}
    assert cluster.query("TABLE payment ORDER BY id") == [
        (index,) for index, error in enumerate(sqlstates) if not error
    ]
    for index, statements in enumerate(transactions):
        outcome = get_value(connection, f"SELECT baton.get_outcome('payment-{index}')")
        assert (outcome == "committed") == (TAG in statements and not sqlstates[index])


def test_unreadable_token_table_fails_the_commit_before_the_remote_one(cluster, connection):
    connection.execute(TAG.format(id=0))
    cluster.swap("depot")
    connection.execute(f"SET baton.pageserver_timeout = '1s'; BEGIN; {TAG}; {REMOTE_WRITE}".format(id=1))
    with cluster.connect() as remote:
        # This loads the catalogs that the remote commit needs.
        remote.execute("INSERT INTO refund VALUES (0)")
        for node in cluster.list_nodes("pageserver"):
            cluster.kill_node(node["id"])
        sqlstate = try_commit(connection)
        cluster.start_node("pageserver-1")

        assert (sqlstate, get_value(remote, "SELECT count(*) FROM payment")) == ("58030", 0)


def test_serialization_failure_and_remote_refusal_have_no_effect(cluster, connection):
    write_skew = "BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO filler SELECT count(*) FROM filler"
    connection.execute(f"{write_skew}; {REMOTE_WRITE.format(id=1)}")
    cluster.query(f"{write_skew}; COMMIT", name="depot", admin=True)
    assert try_commit(connection) == "40001"
    connection.execute("BEGIN; TABLE refund; INSERT INTO payment VALUES (2), (2)")
    assert try_commit(connection) == "23505"

    assert cluster.query("TABLE payment") == []


def test_failure_after_a_possible_remote_commit_has_an_unknown_outcome(cluster, connection):
    for accepting, refusing in itertools.permutations(("payment", "refund")):
        connection.execute(f"BEGIN; INSERT INTO {accepting} VALUES (1); INSERT INTO {refusing} VALUES (2), (2)")
        assert try_commit(connection) == "08007"

    # PostgreSQL detects this unsupported combination only after the remote commit.
    connection.execute(
        """BEGIN; CREATE TEMP TABLE parent (id int PRIMARY KEY) ON COMMIT DELETE ROWS;
           CREATE TEMP TABLE child (id int REFERENCES parent); INSERT INTO payment VALUES (3)"""
    )
    assert try_commit(connection) == "08007"

    with cluster.connect() as blocker:
        blocker.execute("BEGIN; INSERT INTO payment VALUES (4)")
        send_query(connection, REMOTE_WRITE.format(id=4))
        wait_until(lambda: cluster.query("SELECT 1 FROM pg_locks WHERE NOT granted"), "the remote commit")
        connection.cancel()
        assert read_error(connection)[0] == "08007"
        assert connection.pgconn.get_result() is None
        blocker.execute("ROLLBACK")
    assert connection.pgconn.exec_(b"SELECT 1 / 0").error_field(ord("C")) == b"22012"


def test_refusal_beside_another_written_remote_transaction_has_an_unknown_outcome(cluster, connection):
    password = conninfo_to_dict(cluster.get_url())["password"]
    connection.execute(
        f"""CREATE USER MAPPING FOR app SERVER payment OPTIONS (user 'app', password '{password}');
            CREATE TABLE ledger (id int) PARTITION BY RANGE (id); ALTER TABLE ledger ATTACH PARTITION payment DEFAULT;
            GRANT ALL ON payment, ledger TO app;
            CREATE VIEW app_payment AS TABLE payment; ALTER VIEW app_payment OWNER TO app"""
    )
    for statement in (
        "INSERT INTO app_payment VALUES (1)",
        "SET LOCAL ROLE app; INSERT INTO ledger VALUES (3)",
        "TRUNCATE refund",
    ):
        connection.execute(f"BEGIN; INSERT INTO payment VALUES (2), (2); {statement}")
        assert try_commit(connection) == "08007", statement


def test_rollback_of_a_write_without_xid_returns_the_changes_of_a_slot(connection):
    connection.execute("SELECT pg_create_logical_replication_slot('feed', 'test_decoding')")
    connection.execute("INSERT INTO filler VALUES ('a')")
    read = "SELECT 1 FROM pg_logical_slot_get_changes('feed', NULL, NULL) WHERE data ^@ 'table'"
    connection.execute(f"BEGIN; INSERT INTO payment {read}; ROLLBACK")
    connection.execute(f"BEGIN; SELECT pg_notify('feed', change::text) FROM ({read}) AS change; ROLLBACK")

    assert connection.execute(read).fetchall() == [(1,)]
