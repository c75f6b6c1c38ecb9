"""A replica forgets the transactions that its primary's crashes have interrupted."""

from support.computes import crash_primary
from support.storage import get_value


def test_replica_survives_crashes_behind_a_prepared_transaction(cluster):
    settings = {"max_connections": 40, "max_prepared_transactions": 2, "shared_buffers": "32MB"}
    cluster.create_tenant("depot", "--replicas=1", settings=settings)
    primary = cluster.connect("depot")
    primary.execute("CREATE TABLE item (id int)")
    primary.execute("BEGIN; INSERT INTO item VALUES (1); SAVEPOINT step; INSERT INTO item VALUES (2)")
    primary.execute("PREPARE TRANSACTION 'pending'")
    replica = cluster.connect("depot", replica=True)

    def wait_for_replay():
        replica.execute("SELECT baton.wait_for_lsn(%s)", (get_value(primary, "SELECT baton.get_session_lsn()"),))

    # The 5,000 interrupted ids exceed the replica's space of 65 for each connection.
    for _ in range(5):
        writers = [cluster.connect("depot", autocommit=False) for _ in range(20)]
        for writer in writers:
            writer.execute("SAVEPOINT step; INSERT INTO item VALUES (100); RELEASE step;" * 50)
        primary.execute("INSERT INTO item VALUES (0)")
        crash_primary(cluster, "depot")
        for writer in writers:
            writer.close()
    primary.execute("INSERT INTO item VALUES (0)")
    wait_for_replay()
    replica.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    assert get_value(replica, "SELECT sum(id) FROM item") == 0
    primary.execute("COMMIT PREPARED 'pending'")
    assert cluster.query("SELECT sum(id) FROM item", name="depot", replica=True) == [(3,)]
    assert get_value(replica, "SELECT sum(id) FROM item") == 0
    assert "too many KnownAssignedXids" not in cluster.read_tenant_log("depot")
