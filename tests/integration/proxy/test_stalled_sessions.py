"""One stalled session or proxy does not stall the others."""

import time

from psycopg.conninfo import conninfo_to_dict

from support.computes import wait_for_event
from support.libpq_requests import read_result, send_query, start_sleeping_query
from support.processes import freeze_tree, resume_processes
from support.storage import get_value


def test_locks_of_a_frozen_proxy_are_released_and_those_of_a_quiet_one_are_not(new_cluster):
    cluster = new_cluster
    cluster.start("--proxies", 2)
    cluster.query("CREATE TABLE item AS SELECT 0 AS value")
    frozen_port, live_port = conninfo_to_dict(cluster.get_url())["port"].split(",")
    holder, quiet, writer = (
        cluster.connect(host=cluster.host, port=port) for port in (frozen_port, live_port, live_port)
    )
    quiet.execute("BEGIN; SELECT pg_advisory_lock(1)")
    holder.execute("BEGIN; UPDATE item SET value = 1")
    send_query(writer, "UPDATE item SET value = value + 2")
    time.sleep(1)
    processes = freeze_tree(cluster.get_node("proxy-1")["pid"])
    try:
        assert read_result(writer).command_status == b"UPDATE 1"
    finally:
        resume_processes(processes)
    assert get_value(quiet, "SELECT value FROM item") == 2
    assert holder.pgconn.exec_(b"COMMIT").error_field(ord("C")) == b"40001"


def test_queued_session_of_a_frozen_proxy_keeps_no_lock(new_cluster):
    cluster = new_cluster
    cluster.start("--proxies", 2, node_options={"proxy.wait_limit": "60s"})
    cluster.create_tenant("small", settings={"max_connections": 20})
    frozen_port, live_port = conninfo_to_dict(cluster.get_url())["port"].split(",")
    queued, writer, *blockers = (
        cluster.connect("small", host=cluster.host, port=port) for port in [frozen_port] + [live_port] * 31
    )
    writer.execute("CREATE TABLE item AS SELECT 0 AS value; SET lock_timeout = '25s'")
    for blocker in blockers:
        send_query(blocker, "BEGIN; SELECT 1")
    time.sleep(0.5)
    send_query(queued, "BEGIN; UPDATE item SET value = 1")
    time.sleep(0.5)
    processes = freeze_tree(cluster.get_node("proxy-1")["pid"])
    try:
        # The heartbeat timeout of 10 s expires while the session waits for a backend.
        time.sleep(11.5)
        for blocker in blockers:
            blocker.close()
        time.sleep(1)
        assert get_value(writer, "UPDATE item SET value = value + 2 RETURNING value") == 2
    finally:
        resume_processes(processes)


def test_old_request_does_not_make_a_recent_outcome_depend_on_object_storage(cluster):
    reporter, writer, observer = (cluster.connect() for _ in range(3))
    writer.execute("CREATE TABLE item (content text); ALTER TABLE item ALTER content SET STORAGE EXTERNAL")
    start_sleeping_query(cluster, reporter)
    writer.execute("INSERT INTO item SELECT repeat('x', 1000000) FROM generate_series(1, 200)")
    cluster.run("tenant", "flush", "main")
    # The keepers trim the reporter's WAL meanwhile.
    time.sleep(12)
    term = get_value(writer, "INSERT INTO item VALUES ('') RETURNING baton.get_term()")
    cluster.stop_node("blob-1")
    send_query(writer, f"INSERT INTO item SELECT '' FROM pg_sleep((baton.get_term() = {term})::int * 600)")
    wait_for_event(observer, writer, "PgSleep")
    cluster.kill_primary()
    assert read_result(writer).command_status == b"INSERT 0 1"
