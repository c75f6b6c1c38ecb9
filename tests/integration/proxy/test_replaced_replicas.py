"""A replica connection does not read a history that has been replaced."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.control_plane import disconnect_from_etcd
from support.rpc import call_node
from support.waiting import wait_until


def has_ended(session):
    try:
        session.execute("TABLE discarded")
    except psycopg.OperationalError:
        return True
    return False


def test_proxy_without_etcd_refuses_the_replica_of_a_sealed_log(cluster):
    def is_sealed(keeper_id):
        state = call_node(cluster, keeper_id, "GetLogStateRequest", f"timeline: 0x{timeline}", "LogState")
        return f"term: {2**64 - 1}" in state

    cluster.run("tenant", "set", "main", "--replicas=1")
    timeline, replica_url = cluster.get_tenant()["timeline"], cluster.get_url(replica=True)
    [(lsn,)] = cluster.query("SELECT pg_current_wal_lsn()::text")
    cluster.query("CREATE TABLE discarded ()")
    with ThreadPoolExecutor() as pool, disconnect_from_etcd(cluster, ["proxy", "agent"]) as reconnect:
        wait_until(lambda: cluster.get_tenant()["replicas"], "the replica's restart")
        session = psycopg.connect(replica_url, autocommit=True)
        session.execute("TABLE discarded")
        # The keepers retain the replaced log until this page server has answered.
        cluster.kill_node("pageserver-2")
        restoration = pool.submit(cluster.run, "tenant", "restore", "main", "--at", lsn, check=False)
        wait_until(lambda: all(map(is_sealed, ["keeper-1", "keeper-2", "keeper-3"])), "the sealed log")
        try:
            with pytest.raises(psycopg.OperationalError, match="has been deleted or replaced"):
                psycopg.connect(replica_url).close()
            wait_until(lambda: has_ended(session), "the end of the open session")
        finally:
            session.close()
            reconnect()
        restoration.result()
    assert cluster.query("SELECT to_regclass('discarded')", replica=True) == [(None,)]
