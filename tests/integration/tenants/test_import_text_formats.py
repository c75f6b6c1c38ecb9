"""The subscriptions of an import pass values unchanged, whatever settings the two databases have."""

import os
import tempfile

import psycopg
from psycopg.conninfo import make_conninfo

from support.cluster import CLIENT_ENVIRONMENT, run_program
from support.imports import start_source
from support.pgbench_tables import execute_on
from support.waiting import wait_until


def test_reverse_cutover_names_the_parser_settings_that_would_change_values(shared_cluster):
    with start_source(shared_cluster, is_version_15=True, array_nulls="off", xmloption="document") as depot:
        execute_on(depot.url, "CREATE TABLE parcel (id int PRIMARY KEY, labels text[], note xml)")
        # An apply worker does not get these options.
        depot.url = make_conninfo(depot.url, options="--array_nulls=on")
        depot.run("import", "--follow")
        for name in ("array_nulls", "xmloption"):
            message = depot.get_refusal("cutover", "--reverse")
            assert name in message and "stopping writes" not in message
            execute_on(depot.url, message.splitlines()[-1])
        depot.cut_over_and_reopen_source()
        execute_on(
            depot.get_tenant_url(), "INSERT INTO parcel VALUES (1, ARRAY['a', NULL], xmlparse(content '<a/><b/>'))"
        )

        assert "has all data" in depot.run("cutover", "--back")
        assert execute_on(depot.url, "SELECT labels, note::text FROM parcel") == [(["a", None], "<a/><b/>")]


def test_subscriber_without_format_options_gets_exact_values(shared_cluster):
    """Before PostgreSQL 15, a subscriber passes no options."""
    with start_source(shared_cluster, datestyle="SQL,DMY", intervalstyle="sql_standard", extra_float_digits=0) as depot:
        depot.run("import", "--follow")
        depot.run("cutover", "--reverse")
        [(url,)] = execute_on(depot.url, "SELECT subconninfo FROM pg_subscription")

        query = "SELECT concat_ws(' ', date '2026-01-02', interval '-1 day -1 hour', 0.1::float8 + 0.2)"
        with psycopg.connect(url) as connection:
            assert connection.execute(query).fetchall() == [("2026-01-02 -1 days -01:00:00 0.30000000000000004",)]


def set_monetary_locale(url, name):
    execute_on(url, f"ALTER SYSTEM SET lc_monetary = '{name}'")
    execute_on(url, "SELECT pg_reload_conf()")
    wait_until(lambda: execute_on(url, "SHOW lc_monetary") == [(name,)], "the reload")


def test_both_subscriptions_refuse_another_format_of_money(shared_cluster, monkeypatch):
    with tempfile.TemporaryDirectory(prefix="baton-locales-") as directory, monkeypatch.context() as environment:
        os.chmod(directory, 0o755)
        run_program("localedef", "--inputfile=es_AR", "--charmap=UTF-8", f"{directory}/es_AR.UTF-8")
        environment.setitem(CLIENT_ENVIRONMENT, "LOCPATH", f"{directory}:/usr/lib/locale")
        with start_source(shared_cluster) as depot:
            execute_on(depot.url, "CREATE TABLE invoice (id int PRIMARY KEY, amount money)")
            set_monetary_locale(depot.superuser_url, "es_AR.UTF-8")
            depot.url = make_conninfo(depot.url, options="--lc_monetary=C")
            assert "ignores the options of --from" in depot.get_refusal("import", "--follow")

            set_monetary_locale(depot.superuser_url, "C")
            depot.run("import", "--follow")
            set_monetary_locale(depot.superuser_url, "es_AR.UTF-8")
            message = depot.get_refusal("cutover", "--reverse")
            assert "has the type money" in message and "stopping writes" not in message
