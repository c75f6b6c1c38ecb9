"""Commands that wait until their change is in effect."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.waiting import wait_until


def test_creation_waits_for_the_replica_of_a_serializable_tenant(cluster):
    cluster.create_tenant("strict", "--replicas=1", settings={"default_transaction_isolation": "serializable"})
    cluster.swap("strict")
    with cluster.connect("strict", replica=True) as replica:
        replica.execute("SET default_transaction_isolation = 'repeatable read'")
        assert replica.execute("SELECT 1").fetchall() == [(1,)]


def test_only_a_rotation_needs_no_reply_of_an_idle_candidate(cluster):
    primary_agent_id = cluster.wait_for_primary()["primary"]["agent"]
    (idle_agent_id,) = {"agent-1", "agent-2"} - {primary_agent_id}
    old_url = cluster.get_url()
    cluster.kill_node(idle_agent_id)

    cluster.run("tenant", "set", "main", "--rotate-passwords")
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        psycopg.connect(old_url)

    with ThreadPoolExecutor() as pool:
        command = pool.submit(cluster.run, "tenant", "set", "main", "work_mem=9MB")
        wait_until(lambda: cluster.query("SHOW work_mem") == [("9MB",)], "work_mem=9MB on the primary")
        with pytest.raises(TimeoutError):
            command.result(timeout=2)
        cluster.start_node(idle_agent_id)
        command.result()
