"""A subscription's initial copy of a table, while either side ends and while other tenants copy the same table."""

import contextlib
import random

import psycopg
import pytest

from support.computes import crash_primary
from support.holding_relay import HoldingRelay
from support.page_store import repeat_in_background
from support.pgbench_tables import execute_on
from support.plain_postgres import run_plain_postgres
from support.waiting import wait_until

DROP_SYNC_SLOT = r'DROP_REPLICATION_SLOT "?pg_\d+_sync_'
CREATE_TABLE = "CREATE TABLE parcel (id serial PRIMARY KEY)"
INSERT_ROW = "INSERT INTO parcel DEFAULT VALUES"
LIST_SYNC_SLOTS = "SELECT slot_name FROM pg_replication_slots WHERE slot_name ~ '_sync_'"
SETTINGS = {"wal_level": "logical", "wal_retrieve_retry_interval": "200ms", "shared_buffers": "32MB"}


@pytest.fixture
def plain_url(request):
    """Without the library baton, the bundled server synchronizes tables as an unpatched one does."""
    is_version_15 = getattr(request, "param", 17) == 15
    with run_plain_postgres("postgres", is_version_15, **SETTINGS, max_replication_slots=30, max_wal_senders=30) as url:
        yield url


@pytest.fixture
def create_tenant(shared_cluster):
    def create_logical_tenant(name, **settings):
        shared_cluster.create_tenant(name, settings={**SETTINGS, **settings})
        return shared_cluster.get_url(name, admin=True)

    yield create_logical_tenant
    for tenant in shared_cluster.get_status()["tenants"]:
        shared_cluster.run("tenant", "delete", tenant["name"], "--purge")


def publish_table(url):
    execute_on(url, f"{CREATE_TABLE}; {INSERT_ROW}; CREATE PUBLICATION feed FOR TABLE parcel")


def subscribe(url, publisher_url, name="feed"):
    execute_on(url, f"CREATE SUBSCRIPTION {name} CONNECTION '{publisher_url}' PUBLICATION feed")


def subscribe_to_table(url, publisher_url, name="feed"):
    execute_on(url, CREATE_TABLE)
    subscribe(url, publisher_url, name)


def check_table_follows(url, publisher_url):
    execute_on(publisher_url, INSERT_ROW)
    expected_rows = execute_on(publisher_url, "TABLE parcel ORDER BY id")
    wait_until(lambda: execute_on(url, "TABLE parcel ORDER BY id") == expected_rows, "the publisher's rows", 30)
    wait_until(lambda: execute_on(url, "SELECT srsubstate FROM pg_subscription_rel") == [("r",)], "the state r")


def wait_for_slot_drop(publisher_url):
    wait_until(lambda: not execute_on(publisher_url, LIST_SYNC_SLOTS), "the drop of the synchronization slots")


@pytest.mark.parametrize("holds_reply", [True, False], ids=["after_drop", "before_drop"])
@pytest.mark.parametrize("fault", ["crash", "swap"])
def test_subscribing_tenant_ends_at_the_drop_of_its_slot(shared_cluster, create_tenant, plain_url, fault, holds_reply):
    publish_table(plain_url)
    url = create_tenant("subscriber")
    with HoldingRelay(plain_url, DROP_SYNC_SLOT, holds_reply) as relay:
        subscribe_to_table(url, relay.url)
        relay.wait_until_holding()
        crash_primary(shared_cluster, "subscriber") if fault == "crash" else shared_cluster.swap("subscriber")
        relay.release(disconnect=True)

        check_table_follows(url, plain_url)
        assert execute_on(plain_url, LIST_SYNC_SLOTS) == []


@pytest.mark.parametrize("plain_url", [15, 17], indirect=True)
@pytest.mark.parametrize("fault", ["crash", "swap", "disconnection"])
def test_stock_subscriber_misses_the_reply_to_the_drop_of_its_slot(shared_cluster, create_tenant, plain_url, fault):
    url = create_tenant("publisher")
    publish_table(url)
    with HoldingRelay(url, DROP_SYNC_SLOT) as relay:
        subscribe_to_table(plain_url, relay.url)
        relay.wait_until_holding()
        execute_on(url, INSERT_ROW)
        if fault != "disconnection":
            crash_primary(shared_cluster, "publisher") if fault == "crash" else shared_cluster.swap("publisher")
        relay.release(disconnect=True)

        check_table_follows(plain_url, url)
        wait_for_slot_drop(url)


def test_dropped_slot_of_a_vanished_client_expires_once_the_other_slots_have_advanced(shared_cluster, create_tenant):
    url = create_tenant("publisher", **{"baton.sync_slot_timeout": "0"})
    for name in ("feed", "pg_1_sync_2_3"):
        execute_on(url, f"SELECT pg_create_logical_replication_slot('{name}', 'test_decoding')")
    with contextlib.closing(psycopg.connect(url, autocommit=True, replication="database")) as connection:
        connection.pgconn.exec_(b"START_REPLICATION SLOT pg_1_sync_2_3 LOGICAL 0/0")
        connection.pgconn.put_copy_end()
        while connection.pgconn.get_copy_data(0)[0] >= 0:
            pass
        while connection.pgconn.get_result():
            pass
        connection.execute("DROP_REPLICATION_SLOT pg_1_sync_2_3")
        crash_primary(shared_cluster, "publisher")

    execute_on(url, "CHECKPOINT")
    assert execute_on(url, LIST_SYNC_SLOTS) == [("pg_1_sync_2_3",)]
    execute_on(url, "SELECT pg_replication_slot_advance('feed', pg_current_wal_lsn())")
    execute_on(url, "CHECKPOINT")
    assert execute_on(url, "SELECT slot_name FROM pg_replication_slots") == [("feed",)]


def test_tenants_with_equal_object_ids_copy_one_table_at_the_same_time(create_tenant, plain_url):
    publish_table(plain_url)
    north_url, south_url = create_tenant("north"), create_tenant("south")
    with HoldingRelay(plain_url, "COPY public.parcel") as relay:
        subscribe_to_table(north_url, relay.url, "north")
        relay.wait_until_holding()
        execute_on(plain_url, INSERT_ROW)
        subscribe_to_table(south_url, plain_url, "south")
        check_table_follows(south_url, plain_url)
        relay.release()

        check_table_follows(north_url, plain_url)


@pytest.mark.parametrize("wal_level", ["logical", "replica"])
def test_branch_drops_no_slot_of_its_source(shared_cluster, create_tenant, plain_url, wal_level):
    publish_table(plain_url)
    url = create_tenant("trunk")
    with HoldingRelay(plain_url, "COPY public.parcel") as relay:
        subscribe_to_table(url, relay.url)
        relay.wait_until_holding()
        execute_on(url, "CREATE SUBSCRIPTION idle CONNECTION '' PUBLICATION feed WITH (connect = false)")
        shared_cluster.run("tenant", "branch", "trunk", "child", f"--set=wal_level={wal_level}")
        child_url = shared_cluster.get_url("child", admin=True)
        assert execute_on(child_url, "SELECT subenabled, subslotname FROM pg_subscription") == [(False, None)] * 2
        execute_on(child_url, "DROP SUBSCRIPTION feed")
        relay.release()

        check_table_follows(url, plain_url)


def test_branch_rolls_back_a_prepared_subscription(shared_cluster, create_tenant):
    url = create_tenant("prepared")
    execute_on(url, "BEGIN; CREATE TABLE parcel (); PREPARE TRANSACTION 'table'")
    execute_on(
        url,
        "BEGIN; CREATE SUBSCRIPTION feed CONNECTION '' PUBLICATION feed WITH (connect = false); "
        "PREPARE TRANSACTION 'subscription'",
    )
    shared_cluster.run("tenant", "branch", "prepared", "offshoot")

    query = "SELECT gid FROM pg_prepared_xacts ORDER BY gid"
    assert execute_on(shared_cluster.get_url("offshoot", admin=True), query) == [("table",)]
    assert execute_on(url, query) == [("subscription",), ("table",)]


@pytest.mark.parametrize("state", ["d", "f"])
def test_synchronization_of_an_earlier_release_continues(create_tenant, plain_url, state):
    """Such a release has named the slot after the system identifier, and stored the state without an LSN."""
    publish_table(plain_url)
    url = create_tenant("upgraded")
    execute_on(url, CREATE_TABLE)
    execute_on(url, f"CREATE SUBSCRIPTION feed CONNECTION '{plain_url}' PUBLICATION feed WITH (enabled = false)")
    ((slot_name, _),) = execute_on(
        url,
        f"UPDATE pg_subscription_rel SET srsubstate = '{state}' RETURNING "
        "format('pg_%s_sync_%s_%s', srsubid, srrelid, (pg_control_system()).system_identifier), "
        "pg_replication_origin_create(format('%s_%s', srsubid, srrelid))",
    )
    # The function refuses this prefix.
    execute_on(url, "UPDATE pg_replication_origin SET roname = 'pg_' || roname WHERE roname !~ '^pg_'")
    execute_on(plain_url, f"SELECT pg_create_logical_replication_slot('{slot_name}', 'pgoutput')")
    if state == "f":
        execute_on(url, INSERT_ROW)
    execute_on(plain_url, INSERT_ROW)
    execute_on(url, "ALTER SUBSCRIPTION feed ENABLE")

    check_table_follows(url, plain_url)
    wait_for_slot_drop(plain_url)


def test_tenants_copy_many_tables_from_a_tenant_while_all_primaries_end(shared_cluster, create_tenant, plain_url):
    tables = [f"parcel_{index}" for index in range(16)]
    tenant_urls = {name: create_tenant(name) for name in ("publisher", "north", "south")}
    publisher_url = tenant_urls["publisher"]
    subscriber_urls = {"north": tenant_urls["north"], "south": tenant_urls["south"], "stock": plain_url}
    for url in (publisher_url, *subscriber_urls.values()):
        execute_on(url, "".join(f"CREATE TABLE {table} (id serial);" for table in tables))
    insert_rows = "".join(f"INSERT INTO {table} SELECT FROM generate_series(1, 20);" for table in tables)
    execute_on(publisher_url, f"{insert_rows} CREATE PUBLICATION feed FOR ALL TABLES")

    def try_insert_rows():
        with contextlib.suppress(psycopg.Error):
            execute_on(publisher_url, insert_rows + "SELECT pg_sleep(0.02)")

    def count_ready_tables():
        statement = "SELECT count(*) FROM pg_subscription_rel WHERE srsubstate = 'r'"
        return sum(execute_on(url, statement)[0][0] for url in subscriber_urls.values())

    generator = random.Random(1)
    with repeat_in_background(try_insert_rows):
        for name, url in subscriber_urls.items():
            subscribe(url, publisher_url, name)
        while (ready_count := count_ready_tables()) < len(tables) * len(subscriber_urls):
            for name in generator.sample(sorted(tenant_urls), 2):
                generator.choice([crash_primary, type(shared_cluster).swap])(shared_cluster, name)
            wait_until(lambda: count_ready_tables() > ready_count, "another table in state r")

    digest_query = " UNION ALL ".join(f"SELECT '{table}', count(*), sum(id) FROM {table}" for table in tables)
    expected_digests = sorted(execute_on(publisher_url, digest_query))
    for name, url in subscriber_urls.items():
        wait_until(lambda: sorted(execute_on(url, digest_query)) == expected_digests, f"equal rows in {name}")
