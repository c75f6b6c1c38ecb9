"""Restoring a tenant under its own URL, and undeleting one."""

import contextlib
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import psutil
import psycopg
import pytest

from support.control_plane import call_etcd, disconnect_from_etcd, encode_base64, list_etcd_keys
from support.items import create_item_tenant, insert_item, list_items, run_sql
from support.processes import kill_trees
from support.waiting import wait_until


@pytest.mark.parametrize("function", ["clock_timestamp", "pg_current_wal_insert_lsn"])
def test_restore_keeps_url_options_and_restore_points_and_can_be_undone(shared_cluster, function):
    shared_cluster.create_tenant(function, "--replicas=1", settings={"work_mem": "7MB"})
    url = shared_cluster.get_url(function)
    run_sql(url, "CREATE TABLE item (id int)")
    points = []
    for item in (1, 2, 3):
        run_sql(url, f"INSERT INTO item VALUES ({item})")
        points.append(run_sql(url, f"SELECT {function}()::text"))

    with psycopg.connect(url, autocommit=True) as old_session:
        shared_cluster.run("tenant", "restore", function, "--at", points[1])
        with pytest.raises(psycopg.OperationalError):
            old_session.execute("INSERT INTO item VALUES (0)")
    assert list_items(url) == list_items(shared_cluster.get_url(function, replica=True)) == [1, 2]
    assert run_sql(url, "SHOW work_mem") == "7MB"
    run_sql(url, "INSERT INTO item VALUES (4)")

    shared_cluster.run("tenant", "restore", function, "--at", points[0])
    assert list_items(url) == [1]
    shared_cluster.run("tenant", "restore", function, "--undo")
    assert list_items(url) == [1, 2, 4]
    if function == "clock_timestamp":
        shared_cluster.run("tenant", "restore", function, "--at", points[2])
        assert list_items(url) == [1, 2, 3]


def test_no_history_assigns_a_transaction_id_of_a_discarded_one(shared_cluster):
    def roll_back_transaction():
        run_sql(url, "DO $$ BEGIN FOR i IN 1..3000 LOOP PERFORM pg_current_xact_id(); ROLLBACK; END LOOP; END $$")
        with psycopg.connect(url) as connection, connection.transaction(force_rollback=True):
            return connection.execute("SELECT pg_current_xact_id()::text").fetchone()[0]

    url = create_item_tenant(shared_cluster, "skipping")
    point = insert_item(url, 1)
    xids = [roll_back_transaction()]
    for commands in [
        [("restore", "--at", point)],
        [("restore", "--at", point)],
        [("restore", "--undo")],
        [("delete",), ("undelete", "--at", point)],
    ]:
        for command, *flags in commands:
            shared_cluster.run("tenant", command, "skipping", *flags)
        url = shared_cluster.get_url("skipping")
        xids.append(roll_back_transaction())
        assert run_sql(url, f"SELECT pg_xact_status('{xids[0]}')") is None
    assert len({int(xid) >> 32 for xid in xids}) == len(xids)

    shared_cluster.run("tenant", "delete", "skipping")
    shared_cluster.run("tenant", "undelete", "skipping")
    assert run_sql(url, f"SELECT pg_xact_status('{xids[-1]}')") == "aborted" and list_items(url) == [1]


@pytest.mark.parametrize(
    "flags, status, message",
    [("--at=2001-01-01", 1, "before"), ("--at=FF/0", 1, "beyond"), ("--undo", 1, "no restore"), ("--json", 2, "--at")],
)
def test_invalid_restore_changes_nothing(shared_cluster, flags, status, message):
    with shared_cluster.connect() as connection:
        result = shared_cluster.run("tenant", "restore", "main", flags, check=False)
        assert (result.returncode, message in result.stderr) == (status, True), result.stderr
        assert connection.execute("SELECT 1").fetchone() == (1,)


def test_deleted_tenant_can_be_undeleted_until_it_is_purged_or_expires(cluster):
    url = cluster.get_url()
    run_sql(url, "CREATE TABLE item AS SELECT 1 AS id")
    time = run_sql(url, "SELECT clock_timestamp()::text")
    run_sql(url, "INSERT INTO item VALUES (2)")
    for flags, expected_items in (([], [1, 2]), (["--at", time], [1])):
        cluster.run("tenant", "delete", "main")
        cluster.run("tenant", "undelete", "main", *flags)
        assert list_items(url) == expected_items

    cluster.run("tenant", "delete", "main")
    cluster.run("tenant", "delete", "main", "--purge")
    cluster.create_tenant("expiring", "--retention=1s")
    cluster.run("tenant", "delete", "expiring")
    wait_until(lambda: not list_etcd_keys(cluster, "/baton/v1/deletions/"), "every history to be deleted")
    for name in ("main", "expiring"):
        assert "no deleted tenant" in cluster.run("tenant", "undelete", name, check=False).stderr


@pytest.mark.parametrize("command", ["restore", "delete"])
def test_undo_has_every_commit_acknowledged_during_the_command(shared_cluster, command):
    name = f"busy_{command}"
    shared_cluster.create_tenant(name)
    url = shared_cluster.get_url(name)
    run_sql(url, "CREATE TABLE item (id int)")
    lsn = run_sql(url, "SELECT pg_current_wal_insert_lsn()::text")
    acknowledged_items = []

    def insert_until_disconnected():
        with contextlib.suppress(psycopg.OperationalError), psycopg.connect(url, autocommit=True) as connection:
            for item in itertools.count():
                connection.execute("INSERT INTO item VALUES (%s)", (item,))
                acknowledged_items.append(item)

    with ThreadPoolExecutor(1) as pool:
        writer = pool.submit(insert_until_disconnected)
        wait_until(lambda: acknowledged_items, "the first commit")
        shared_cluster.run("tenant", command, name, *(["--at", lsn] if command == "restore" else []))
        writer.result()
    shared_cluster.run("tenant", *(["restore", name, "--undo"] if command == "restore" else ["undelete", name]))
    assert list_items(url)[: len(acknowledged_items)] == acknowledged_items


@pytest.fixture
def reconnect_nodes(cluster):
    """The proxy, the agents and the page servers cannot reach etcd until the fixture's value is called."""
    cluster.query("CREATE TABLE item (id int)")
    with disconnect_from_etcd(cluster, ["proxy", "agent", "pageserver"]) as reconnect:
        yield reconnect


@pytest.mark.parametrize("command", ["restore", "delete"])
def test_undo_has_every_commit_acknowledged_by_nodes_without_etcd(cluster, reconnect_nodes, command):
    url = cluster.get_url()
    lsn = run_sql(url, "SELECT pg_current_wal_insert_lsn()::text")
    acknowledged_items = []
    is_finished = threading.Event()

    def insert_until_finished():
        for item in itertools.takewhile(lambda _: not is_finished.is_set(), itertools.count()):
            with contextlib.suppress(psycopg.OperationalError):
                run_sql(url, f"INSERT INTO item VALUES ({item})")
                acknowledged_items.append(item)

    def is_log_deleted():
        # The deletion record is written when it begins, with the history's end, and after the log's deletion.
        entries = call_etcd(cluster, "kv/range", {"key": encode_base64(deletion_key)})["kvs"]
        return int(entries[0]["version"]) >= 3

    with ThreadPoolExecutor(2) as pool:
        writer = pool.submit(insert_until_finished)
        try:
            wait_until(lambda: acknowledged_items, "the first commit")
            cluster.run("blob", "fault", "--latency-ms=300")
            request = pool.submit(cluster.run, "tenant", command, "main", *["--at", lsn] * (command == "restore"))
            [deletion_key] = wait_until(lambda: list_etcd_keys(cluster, "/baton/v1/deletions/"), "the deletion record")
            # The uploads between the fence and the log's deletion then take longer than an election.
            cluster.run("blob", "fault", "--latency-ms=3000")
            wait_until(is_log_deleted, "the log's deletion")
        finally:
            is_finished.set()
        cluster.run("blob", "fault", "--clear")
        reconnect_nodes()
        writer.result()
        request.result()
    cluster.run("tenant", *(["restore", "main", "--undo"] if command == "restore" else ["undelete", "main"]))
    assert set(acknowledged_items) <= set(list_items(url))


def test_nodes_without_etcd_start_no_term_on_a_deleted_tenant(cluster, reconnect_nodes):
    url = cluster.get_url()
    insert_item(url, 1)
    # The log stays on the keepers until its WAL is uploaded, and no controller fences it again.
    cluster.run("blob", "fault", "--outage")
    insert_item(url, 2)
    cluster.run("tenant", "delete", "main")
    cluster.kill_node("controller-1")
    with pytest.raises(psycopg.OperationalError):
        insert_item(url, 3)


@pytest.mark.parametrize("command", ["restore", "undelete", "branch"])
def test_lsn_selects_the_ancestry_before_an_undone_history(shared_cluster, command):
    name = f"ancestry_{command}"
    url = create_item_tenant(shared_cluster, name)
    early_time = insert_item(url, 1)
    run_sql(url, "CREATE TABLE filler AS SELECT generate_series(1, 20000)")
    insert_item(url, 2)
    lsn = run_sql(url, "SELECT pg_current_wal_insert_lsn()::text")
    insert_item(url, 3)
    shared_cluster.run("tenant", "restore", name, "--at", early_time)
    insert_item(url, 100)
    run_sql(url, "CREATE TABLE filler AS SELECT generate_series(1, 60000)")
    undone_lsn = run_sql(url, "SELECT pg_current_wal_insert_lsn()::text")
    shared_cluster.run("tenant", "restore", name, "--undo")

    shared_cluster.run("tenant", "branch", name, f"{name}_undone", "--at", undone_lsn)
    assert list_items(shared_cluster.get_url(f"{name}_undone")) == [1, 100]
    if command == "undelete":
        shared_cluster.run("tenant", "delete", name)
    names = [name, f"{name}_copy"] if command == "branch" else [name]
    shared_cluster.run("tenant", command, *names, "--at", lsn)
    assert list_items(shared_cluster.get_url(names[-1])) == [1, 2]


def test_insert_position_in_a_page_header_selects_the_current_timeline(shared_cluster):
    url = create_item_tenant(shared_cluster, "boundary")
    admin_url = shared_cluster.get_url("boundary", admin=True)
    time = insert_item(url, 1)
    for _ in range(3):
        insert_item(url, -1)
        run_sql(admin_url, "SELECT pg_switch_wal()")
    shared_cluster.run("tenant", "restore", "boundary", "--at", time)
    insert_item(url, 2)
    run_sql(admin_url, "SELECT pg_switch_wal()")
    lsn = run_sql(url, "SELECT pg_current_wal_insert_lsn()::text")
    wait_until(lambda: run_sql(url, f"SELECT pg_current_wal_flush_lsn() + 40 >= '{lsn}'"), "the flush of the switch")
    shared_cluster.run("tenant", "branch", "boundary", "boundary_copy", "--at", lsn)
    assert list_items(shared_cluster.get_url("boundary_copy")) == [1, 2]


def test_uncommitted_insert_position_selects_the_current_timeline(shared_cluster):
    url = create_item_tenant(shared_cluster, "unflushed")
    time = insert_item(url, 1)
    for _ in range(3):
        insert_item(url, -1)
        run_sql(shared_cluster.get_url("unflushed", admin=True), "SELECT pg_switch_wal()")
    shared_cluster.run("tenant", "restore", "unflushed", "--at", time)
    insert_item(url, 2)
    with psycopg.connect(url) as open_transaction:
        open_transaction.execute("INSERT INTO item VALUES (3)")
        (lsn,) = open_transaction.execute("SELECT pg_current_wal_insert_lsn()::text").fetchone()
        shared_cluster.run("tenant", "branch", "unflushed", "unflushed_copy", "--at", lsn)
    assert list_items(shared_cluster.get_url("unflushed_copy")) == [1, 2]


@pytest.mark.parametrize(
    "name, call",
    [("position", "pg_current_wal_insert_lsn()"), ("point", "pg_create_restore_point('point')")],
)
def test_position_that_was_reported_before_a_crash_selects_the_current_timeline(shared_cluster, name, call):
    url = create_item_tenant(shared_cluster, name)
    admin_url = shared_cluster.get_url(name, admin=True)
    time = insert_item(url, 1)
    for _ in range(3):
        insert_item(url, -1)
        run_sql(admin_url, "SELECT pg_switch_wal()")
    shared_cluster.run("tenant", "restore", name, "--at", time)
    insert_item(url, 2)
    tenant = shared_cluster.wait_for_primary(name)
    primary = psutil.Process(tenant["primary"]["pid"])
    with contextlib.closing(psycopg.connect(admin_url)) as open_transaction:
        open_transaction.execute("SELECT")
        (wal_writer,) = (child for child in primary.children() if "walwriter" in " ".join(child.cmdline()))
        wal_writer.suspend()
        open_transaction.execute("INSERT INTO item SELECT generate_series(3, 200)")
        (lsn,) = open_transaction.execute(f"SELECT {call}::text").fetchone()
        kill_trees([primary.pid])
    shared_cluster.wait_for_primary(name, above_term=tenant["term"])
    shared_cluster.run("tenant", "branch", name, f"{name}_copy", "--at", lsn)
    assert list_items(shared_cluster.get_url(f"{name}_copy")) == [1, 2]


@pytest.mark.parametrize("command", ["delete", "restore"])
def test_end_of_a_running_tenants_history_has_its_unlogged_rows(shared_cluster, command):
    name = f"unlogged_{command}"
    url = create_item_tenant(shared_cluster, name)
    time = insert_item(url, 1)
    run_sql(url, "CREATE UNLOGGED TABLE cache AS SELECT generate_series(1, 10000) AS id")
    with contextlib.closing(psycopg.connect(url)) as open_transaction:
        open_transaction.execute("INSERT INTO cache VALUES (-1)")
        shared_cluster.run("tenant", command, name, *(["--at", time] if command == "restore" else []))
    shared_cluster.run("tenant", *(["restore", name, "--undo"] if command == "restore" else ["undelete", name]))
    assert run_sql(url, "SELECT count(*) FROM cache") == 10000


@pytest.mark.parametrize("function", ["pg_current_wal_lsn", "pg_current_wal_flush_lsn"])
def test_current_position_includes_the_preceding_commit(shared_cluster, function):
    url = create_item_tenant(shared_cluster, function)
    with psycopg.connect(url, autocommit=True) as connection:
        for item in range(1, 21):  # A cold backend is slower than the flush.
            cursor = connection.execute(f"BEGIN; INSERT INTO item VALUES ({item}); COMMIT; SELECT {function}()::text")
            while cursor.nextset():
                pass
            (lsn,) = cursor.fetchone()
    shared_cluster.run("tenant", "branch", function, f"{function}_copy", "--at", lsn)
    assert list_items(shared_cluster.get_url(f"{function}_copy")) == list(range(1, 21))


def test_undeletion_is_no_restore_to_undo(shared_cluster):
    url = create_item_tenant(shared_cluster, "undeleted")
    shared_cluster.run("tenant", "delete", "undeleted")
    shared_cluster.run("tenant", "undelete", "undeleted")
    insert_item(url, 1)
    assert "no restore to undo" in shared_cluster.run("tenant", "restore", "undeleted", "--undo", check=False).stderr
    assert list_items(url) == [1]


def test_undelete_refuses_a_time_without_a_zone(shared_cluster):
    url = create_item_tenant(shared_cluster, "tokyo", "--set=timezone=Asia/Tokyo")
    time = insert_item(url, 1)
    insert_item(url, 2)
    shared_cluster.run("tenant", "delete", "tokyo")
    result = shared_cluster.run("tenant", "undelete", "tokyo", "--at", time.removesuffix("+09"), check=False)
    assert result.returncode == 1 and "UTC offset" in result.stderr
    shared_cluster.run("tenant", "undelete", "tokyo", "--at", time)
    assert list_items(url) == [1]


def test_replaced_history_expires_no_later_than_its_deleted_tenant(shared_cluster):
    url = create_item_tenant(shared_cluster, "lowered")
    time = insert_item(url, 1)
    keys = {f"/baton/v1/deletions/{shared_cluster.get_tenant('lowered')['timeline']}"}
    shared_cluster.run("tenant", "restore", "lowered", "--at", time)
    key = f"/baton/v1/deletions/{shared_cluster.get_tenant('lowered')['timeline']}"
    shared_cluster.run("tenant", "set", "lowered", "--retention=1s")
    shared_cluster.run("tenant", "delete", "lowered")
    wait_until(lambda: not list_etcd_keys(shared_cluster, key), "the expiry of the deleted tenant")
    assert "no deleted tenant" in shared_cluster.run("tenant", "undelete", "lowered", check=False).stderr
    wait_until(lambda: keys.isdisjoint(list_etcd_keys(shared_cluster, "/baton/v1/deletions/")), "the older expiry")


def test_raised_retention_applies_to_a_replaced_history(shared_cluster):
    retention = "--retention=20s"
    url = create_item_tenant(shared_cluster, "raised", retention)
    create_item_tenant(shared_cluster, "expiring", retention)
    key = f"/baton/v1/deletions/{shared_cluster.get_tenant('expiring')['timeline']}"
    time = insert_item(url, 1)
    insert_item(url, 2)
    shared_cluster.run("tenant", "restore", "raised", "--at", time)
    shared_cluster.run("tenant", "set", "raised", "--retention=1d")
    shared_cluster.run("tenant", "delete", "expiring")
    wait_until(lambda: not list_etcd_keys(shared_cluster, key), "the expiry of a later history")
    shared_cluster.run("tenant", "restore", "raised", "--undo")
    assert list_items(url) == [1, 2]


def test_time_in_a_history_that_a_recovery_replaced_is_refused(cluster):
    url = create_item_tenant(cluster, "depot")
    early_time = insert_item(url, 1)
    insert_item(url, -1)
    cluster.run("tenant", "restore", "depot", "--at", early_time)
    time = insert_item(url, 2)
    cluster.wipe_nodes(["keeper-1", "keeper-2"])
    cluster.run("tenant", "recover", "depot", "--accept-data-loss")
    result = cluster.run("tenant", "branch", "depot", "past", "--at", time, check=False)
    assert result.returncode == 1 and "replaced by a recovery" in result.stderr
