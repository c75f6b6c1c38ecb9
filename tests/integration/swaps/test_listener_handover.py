"""A listener that stays connected through a planned swap has every committed notification."""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.computes import wait_for_event
from support.libpq_requests import has_result, read_idle_error, read_result, send_query
from support.processes import freeze_tree, list_process_tree, resume_processes
from support.rpc import stop_without_successor
from support.waiting import wait_until

ANNOUNCE_JOBS = """
    CREATE FUNCTION announce_job() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN PERFORM pg_notify(''job'', new.id::text); RETURN NULL; END';
    CREATE TRIGGER announce_job AFTER INSERT ON job FOR EACH ROW EXECUTE FUNCTION announce_job();
    ALTER TABLE job ENABLE ALWAYS TRIGGER announce_job"""
DRAIN_TIMEOUT_SECONDS = 5


def open_listener(cluster, **options):
    listener, job_ids = cluster.connect(**options), []
    listener.add_notify_handler(lambda notification: job_ids.append(int(notification.payload)))
    listener.execute("LISTEN job")
    return listener, job_ids


def check_notifications(cluster, listeners):
    """Notifications arrive in commit order, so a last one bounds the wait for the others."""
    cluster.query("NOTIFY job, '-1'")
    expected_ids = [-1, *(job_id for (job_id,) in cluster.query("SELECT id FROM job ORDER BY id"))]
    for listener, job_ids in listeners:
        wait_until(lambda: listener.execute("SELECT") and -1 in job_ids, "the last notification")
        assert sorted(job_ids) == expected_ids


def wait_for_last_pause(probe):
    """Returns the send time of the first request that the drain holds back near its deadline."""
    time.sleep(DRAIN_TIMEOUT_SECONDS - 0.5)
    deadline = time.monotonic() + 3
    while (send_time := time.monotonic()) < deadline:
        send_query(probe, "SELECT")
        if not has_result(probe, 0.04):
            break
        while read_result(probe):
            pass
    return send_time


@pytest.mark.parametrize("commit_delay_seconds", [0.01, 0.15])
def test_commit_around_the_deadline_of_the_drain(cluster, commit_delay_seconds):
    cluster.query(f"CREATE TABLE job (id int); {ANNOUNCE_JOBS}")
    listeners = [open_listener(cluster) for _ in range(8)]
    writer, probe = cluster.connect(), cluster.connect()
    writer.execute("BEGIN; INSERT INTO job VALUES (1)")
    with ThreadPoolExecutor() as pool:
        swap = pool.submit(cluster.swap)
        time.sleep(max(0, wait_for_last_pause(probe) + commit_delay_seconds - time.monotonic()))
        with contextlib.suppress(psycopg.errors.SerializationFailure):
            writer.execute("COMMIT")
        swap.result()
    check_notifications(cluster, listeners)


def test_notifications_of_an_apply_worker(cluster):
    cluster.create_tenant("source", settings={"wal_level": "logical", "shared_buffers": "32MB"})
    cluster.run("tenant", "set", "main", "wal_level=logical")
    cluster.query("CREATE TABLE job (id int); CREATE PUBLICATION jobs FOR TABLE job", name="source", admin=True)
    cluster.query(f"CREATE TABLE job (id int); {ANNOUNCE_JOBS}")
    source_url = cluster.get_url("source", admin=True)
    statement = f"CREATE SUBSCRIPTION jobs CONNECTION '{source_url}' PUBLICATION jobs WITH (copy_data = false)"
    cluster.query(statement, admin=True)
    listener, job_ids = open_listener(cluster)
    row_count = 0

    def swap_while_rows_arrive():
        for _ in range(3):
            initial_count = row_count
            wait_until(lambda: cluster.query("SELECT 1 FROM job WHERE id > %s", (initial_count,)), "applied rows")
            cluster.swap()

    with cluster.connect("source", admin=True) as writer, ThreadPoolExecutor() as pool:
        swaps = pool.submit(swap_while_rows_arrive)
        while not swaps.done():
            writer.execute("INSERT INTO job VALUES (%s)", (row_count,))
            row_count += 1
        swaps.result()
    wait_until(lambda: cluster.query("SELECT count(*) FROM job") == [(row_count,)], "every row")
    check_notifications(cluster, [(listener, job_ids)])


def test_only_listeners_of_the_last_handover_move(new_cluster):
    cluster = new_cluster
    cluster.start("--proxies=2")
    cluster.query(f"CREATE TABLE job (id int); {ANNOUNCE_JOBS}")
    tenant = cluster.wait_for_primary()
    ports = sorted(psycopg.conninfo.conninfo_to_dict(cluster.get_url())["port"].split(","))
    first_proxy, second_proxy = ({"host": cluster.host, "port": port} for port in ports)
    stalled_listener, _ = open_listener(cluster, **first_proxy)
    frozen_processes = freeze_tree(cluster.get_node("proxy-1")["pid"])

    stop_without_successor(cluster, "main")
    listener, job_ids = open_listener(cluster, **second_proxy)
    assert listener.execute("INSERT INTO job VALUES (1) RETURNING baton.get_term()").fetchone() == (tenant["term"],)
    cluster.swap()
    resume_processes(frozen_processes)

    assert read_idle_error(stalled_listener)[0] == "57P01"
    check_notifications(cluster, [(listener, job_ids)])


def test_listener_that_still_waits_for_its_backend_survives_the_next_swap(cluster):
    cluster.query(f"CREATE TABLE job (id int); {ANNOUNCE_JOBS}")
    listeners = [open_listener(cluster) for _ in range(24)]
    # In the term that applies this, some listeners get a backend only after others have left.
    cluster.run("tenant", "set", "main", "max_connections=22")
    postmaster_pid = cluster.wait_for_primary()["primary"]["pid"]
    wait_until(lambda: len(list_process_tree(postmaster_pid)) > 22, "the backends of the first listeners")

    with ThreadPoolExecutor() as pool:
        swap = pool.submit(cluster.swap)
        time.sleep(1)  # The drain begins. The assertion also holds if it begins later.
        for listener, _ in listeners[:10]:
            listener.close()
        swap.result()

    check_notifications(cluster, listeners[10:])


def test_listener_with_unread_notifications_survives_a_swap(cluster):
    cluster.query(f"CREATE TABLE job (id int); {ANNOUNCE_JOBS}")
    listeners = [open_listener(cluster) for _ in range(2)]
    cluster.query("ALTER TABLE job DISABLE TRIGGER announce_job")
    # The 28 MB exceed the link's window and the sockets' buffers.
    cluster.query(
        """WITH inserted AS (INSERT INTO job SELECT generate_series(1, 4000) RETURNING id)
           SELECT count(pg_notify('job', id || repeat(' ', 7000))) FROM inserted"""
    )

    cluster.swap()

    check_notifications(cluster, listeners)


def test_listener_whose_commit_is_followed_by_unread_notifications_survives_a_swap(cluster):
    listener, job_ids = open_listener(cluster)
    with contextlib.closing(listener), cluster.connect() as observer:
        listener.execute("BEGIN; SELECT")
        observer.execute("SELECT count(pg_notify('job', id || repeat(' ', 7000))) FROM generate_series(1, 4000) id")
        send_query(listener, "COMMIT")
        wait_for_event(observer, listener, "ClientWrite")

        cluster.swap()

        assert read_result(listener).command_status == b"COMMIT" and read_result(listener) is None
        wait_until(lambda: listener.execute("SELECT") and len(job_ids) == 4000, "the last notification")


def test_drain_does_not_make_the_proxy_buffer_a_listeners_result(cluster):
    row_count = 26_000
    agent_id = cluster.get_tenant()["primary"]["agent"]
    listener, _ = open_listener(cluster)
    statement = f"COPY (SELECT repeat('x', 10000) FROM generate_series(1, {row_count})) TO STDOUT"
    with ThreadPoolExecutor() as pool, listener:
        with listener.cursor().copy(statement) as copy:
            drain = pool.submit(cluster.run, "node", "drain", agent_id)
            wait_until(lambda: cluster.get_node(agent_id)["is_draining"], "the drain")
            time.sleep(8)  # The duration of the client's stall, in which the 260 MB would exceed the proxy's limit.
            assert sum(1 for _ in copy) == row_count
        drain.result()


def test_large_batches_of_notifications_do_not_delay_a_swap_until_its_timeout(cluster):
    def exchange_batches():
        notifications = listener.notifies()
        while not is_done.is_set():
            sender.execute("SELECT count(pg_notify('job', id || repeat('x', 7000))) FROM generate_series(1, 1500) id")
            has_committed.set()
            time.sleep(0.2)  # The listener's delay.
            for _ in range(1500):
                next(notifications)

    def is_swap_prompt():
        has_committed.clear()
        assert has_committed.wait(60)
        start_time = time.monotonic()
        cluster.swap()
        return time.monotonic() - start_time < DRAIN_TIMEOUT_SECONDS - 1

    is_done, has_committed = threading.Event(), threading.Event()
    with cluster.connect() as sender, cluster.connect() as listener, ThreadPoolExecutor() as pool:
        listener.execute("LISTEN job")
        exchange = pool.submit(exchange_batches)
        try:
            wait_until(lambda: all(is_swap_prompt() for _ in range(4)), "four prompt swaps in a row", timeout=45)
        finally:
            is_done.set()
        exchange.result()
