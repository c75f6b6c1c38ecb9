"""A tenant that misbehaves or is damaged harms only itself."""

import random
import re

import psycopg
import pytest

from support.load import WriteLoad
from support.page_store import get_timeline
from support.rpc import NOTIFICATION, call_node, make_frame


def append_random_wal(cluster, name):
    """Writes the first term of a tenant that has never started, with bytes that are no WAL."""
    timeline = f"timeline: {int(get_timeline(cluster, name), 16)}"
    for keeper in cluster.list_nodes("keeper"):
        state = call_node(cluster, keeper["id"], "GetLogStateRequest", timeline, "LogState")
        configuration = re.search(r"^configuration \{.*?^\}", state, re.MULTILINE | re.DOTALL)[0]
        position = "term: 1 start_lsn: " + re.search(r"flush_lsn: (\d+)", state)[1]
        attach = f"{timeline} nonce: 1 {configuration} history {{ {position} }} writer {{ term: 1 }}"
        append = make_frame(NOTIFICATION, "Append", f"{timeline} {position}", random.Random(1).randbytes(16384))
        call_node(cluster, keeper["id"], "AttachRequest", attach, "LogState", later_frames=append)


def test_tenant_with_undecodable_wal_is_refused_while_others_work(cluster):
    cluster.create_tenant("broken", "--no-start")
    pids = [node["pid"] for node in cluster.get_status()["nodes"]]
    term = cluster.get_tenant()["term"]

    with WriteLoad(cluster.get_url()) as load:
        append_random_wal(cluster, "broken")
        with pytest.raises(psycopg.OperationalError, match="broken"):
            cluster.connect("broken")
        assert cluster.get_tenant("broken")["term"] > 1
        cluster.create_tenant("later")
        cluster.run("tenant", "flush", "main")
        cluster.run("tenant", "delete", "broken")

    assert not load.errors
    load.check_durability()
    assert cluster.get_tenant()["term"] == term
    assert [node["pid"] for node in cluster.get_status()["nodes"]] == pids


def test_backend_that_exceeds_the_memory_limit_is_terminated_alone(new_cluster):
    new_cluster.start(node_options={"agent.max_private_memory": "256MB"})
    with new_cluster.connect() as other_connection, new_cluster.connect() as connection:
        with pytest.raises(psycopg.OperationalError, match="exceeds its memory limit"):
            connection.execute("DO $$ DECLARE value text := repeat('x', 400000000); BEGIN PERFORM pg_sleep(60); END $$")
        assert connection.closed
        assert other_connection.execute("SELECT baton.get_term()").fetchone() == (1,)
