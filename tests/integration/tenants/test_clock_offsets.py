"""A node's wrong clock changes no restore point."""

from support.clocks import restart_with_clock_offset


def test_swap_beside_a_pageserver_whose_clock_is_ahead(new_cluster):
    cluster = new_cluster
    cluster.start("--pageservers=1")
    cluster.query("CREATE TABLE item AS SELECT 1 AS id")
    restart_with_clock_offset(cluster, "pageserver-1", 300)
    cluster.wait_for_primary(above_term=cluster.kill_primary())
    cluster.query("INSERT INTO item VALUES (2)")
    [(restore_time,)] = cluster.query("SELECT clock_timestamp()::text")
    cluster.query("DELETE FROM item")

    cluster.run("tenant", "restore", "main", "--at", restore_time)
    assert cluster.query("TABLE item") == [(1,), (2,)]
