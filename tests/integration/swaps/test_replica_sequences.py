"""A planned swap skips no value of a sequence, and does not lower the value that replicas show."""

from support.storage import get_value

READ_VALUE = "SELECT last_value FROM parcel_number"
FETCH_VALUE = "SELECT nextval('parcel_number')"


def test_replica_value_does_not_decrease_in_planned_swaps(cluster):
    cluster.create_tenant("depot", "--replicas=1")
    with cluster.connect("depot") as primary:
        primary.execute("CREATE SEQUENCE parcel_number INCREMENT 10")
        assert get_value(primary, FETCH_VALUE) == 1
        with cluster.connect("depot", replica=True) as replica:
            replica_values = [get_value(replica, READ_VALUE)]
            for exact_value in (1, 11):
                cluster.swap("depot")
                # A new connection waits until the replica has replayed the swap.
                replica_values += cluster.query(READ_VALUE, name="depot", replica=True)[0]
                replica_values.append(get_value(replica, READ_VALUE))
                assert get_value(primary, READ_VALUE) == exact_value
                assert get_value(primary, FETCH_VALUE) == exact_value + 10

    assert replica_values == sorted(replica_values)


def test_exact_value_is_used_once(cluster):
    cluster.query(f"CREATE SEQUENCE parcel_number; {FETCH_VALUE}")
    cluster.swap()
    cluster.swap()
    assert cluster.query(f"{FETCH_VALUE} FROM generate_series(1, 3)") == [(2,), (3,), (4,)]
    cluster.wait_for_primary(above_term=cluster.kill_primary())
    assert cluster.query(FETCH_VALUE)[0][0] > 4
