"""An online import ends, and names the cause, if a change of the source during the copy keeps it from following."""

import contextlib

from support.holding_relay import HoldingRelay
from support.imports import start_source
from support.pgbench_tables import execute_on
from support.waiting import wait_until


@contextlib.contextmanager
def hold_copy(depot):
    """Yields a function that lets the import continue from its dump, and returns the message of its failure."""

    def finish_import():
        relay.release()
        message = process.communicate(timeout=90)[1]
        assert process.returncode == 1, message
        return message

    with HoldingRelay(depot.url, 'COPY "public"."parcel"') as relay:
        depot.url = relay.url
        with depot.start("import", "--follow") as process:
            relay.wait_until_holding()
            yield finish_import


def test_import_fails_if_its_slot_is_lost(shared_cluster):
    with start_source(shared_cluster, max_slot_wal_keep_size="16MB") as depot:
        execute_on(depot.url, "CREATE TABLE parcel (id serial PRIMARY KEY)")
        with hold_copy(depot) as finish_import:
            for statement in ["INSERT INTO parcel DEFAULT VALUES", "SELECT pg_switch_wal()", "CHECKPOINT"] * 4:
                execute_on(depot.superuser_url, statement)
            assert execute_on(depot.superuser_url, "SELECT wal_status FROM pg_replication_slots") == [("lost",)]

            assert "is lost, so its subscriber cannot become current" in finish_import()


def test_import_keeps_the_tenant_if_the_source_gets_a_table(shared_cluster):
    new_table = "CREATE TABLE scan (id int PRIMARY KEY)"
    with start_source(shared_cluster) as depot:
        execute_on(depot.url, "CREATE TABLE parcel (id int PRIMARY KEY)")
        with hold_copy(depot) as finish_import:
            execute_on(depot.superuser_url, f"{new_table}; INSERT INTO scan VALUES (1); INSERT INTO parcel VALUES (2)")
            assert "the tenant does not follow public.scan" in finish_import()

            url = depot.get_tenant_url()
            execute_on(url, new_table)
            execute_on(url, "ALTER SUBSCRIPTION baton_import REFRESH PUBLICATION")
            wait_until(
                lambda: execute_on(url, "SELECT srsubstate FROM pg_subscription_rel") == [("r",)] * 2, "the copy"
            )
            depot.run("cutover")
        assert execute_on(url, "SELECT * FROM scan, parcel") == [(1, 2)]
