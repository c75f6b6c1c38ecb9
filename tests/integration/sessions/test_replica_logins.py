"""A login on a replica is checked against a catalog that has every earlier commit."""

import psycopg
import pytest


def test_lagging_replica_does_not_check_an_old_password(new_cluster):
    cluster = new_cluster
    cluster.start(node_options={"proxy.wait_limit": "3s"})
    cluster.create_tenant("depot", "--replicas", 1)
    url = cluster.get_url("depot", replica=True)
    with cluster.connect("depot", admin=True, replica=True) as replica:
        replica.execute("SELECT pg_wal_replay_pause()")
        cluster.query("ALTER ROLE app PASSWORD 'changed'", name="depot")
        with pytest.raises(psycopg.OperationalError, match="did not catch up"):
            psycopg.connect(url, password="changed")
        replica.execute("SELECT pg_wal_replay_resume()")

    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        psycopg.connect(url)
    psycopg.connect(url, password="changed").close()
