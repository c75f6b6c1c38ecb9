"""A tenant gets a new timeline while its page servers cannot reach etcd."""

from support.control_plane import disconnect_from_etcd


def test_restore_keeps_a_primary_while_the_page_servers_cannot_reach_etcd(cluster):
    cluster.query("CREATE TABLE item AS SELECT 7 AS id")
    lsn = cluster.query("SELECT pg_current_wal_flush_lsn()::text")[0][0]
    cluster.query("DELETE FROM item")
    with disconnect_from_etcd(cluster, ["pageserver"]) as reconnect:
        for node in cluster.list_nodes("pageserver"):
            cluster.wait_until_up(node["id"])
        # A creation is retried until the controller considers a page server live.
        cluster.create_tenant("later", "--no-start")
        cluster.run("tenant", "restore", "main", "--at", lsn)
        cluster.wait_for_primary(timeout=30)
        cluster.query("INSERT INTO item VALUES (8)")
        assert cluster.query("SELECT 1", name="later") == [(1,)]
        reconnect()
    cluster.run("tenant", "flush", "main")
    cluster.swap()
    assert cluster.query("TABLE item ORDER BY id") == [(7,), (8,)]
