"""An import names before its copy what it could not carry over, and a check leaves nothing."""

import pytest

from support.imports import DepotImport, start_source
from support.pgbench_tables import execute_on
from support.waiting import wait_until

CHANGED_SEARCH = """
    ALTER TEXT SEARCH CONFIGURATION english ALTER MAPPING FOR word WITH simple;
    ALTER TEXT SEARCH CONFIGURATION french DROP MAPPING FOR url;
    ALTER TEXT SEARCH DICTIONARY german_stem (stopwords = english)"""
CHANGED_NAMES = ["configuration english", "configuration french", "dictionary german_stem"]


def test_changed_built_in_text_search_is_refused(shared_cluster):
    with start_source(shared_cluster, is_version_15=True) as depot:
        depot.run("import", "--follow")
        execute_on(depot.url, CHANGED_SEARCH)
        messages = [depot.get_refusal("cutover")]
        execute_on(depot.get_tenant_url(), CHANGED_SEARCH)
        depot.run("cutover", "--check")
        shared_cluster.run("tenant", "delete", "depot", "--purge")
        messages.append(depot.get_refusal("import", "--check"))

        assert [[name for name in CHANGED_NAMES if name in message] for message in messages] == [CHANGED_NAMES] * 2


def test_changes_that_would_stop_the_subscription_are_obstacles(shared_cluster):
    with start_source(shared_cluster) as depot:
        execute_on(
            depot.url,
            """CREATE ROLE auditor; CREATE DOMAIN weight AS int; CREATE TABLE parcel (id weight PRIMARY KEY);
               ALTER TABLE parcel OWNER TO auditor; REVOKE DELETE ON parcel FROM auditor;
               ALTER DOMAIN weight ADD CHECK (VALUE > 0) NOT VALID;
               CREATE FUNCTION pg_catalog.get_rate() RETURNS int RETURN 1""",
        )
        message = depot.get_refusal("import", "--follow", "--check")

        assert "GRANT DELETE ON public.parcel TO auditor" in message and "of domain public.weight" in message
        assert "such as function get_rate(), are not copied" in message


def test_unlogged_table_of_a_standby_is_an_obstacle(shared_cluster):
    shared_cluster.create_tenant("origin", "--replicas=1", settings={"shared_buffers": "32MB"})
    shared_cluster.query("CREATE UNLOGGED TABLE cart AS SELECT 1 AS id", name="origin")
    url = shared_cluster.get_url("origin", admin=True, replica=True)
    wait_until(lambda: execute_on(url, "SELECT 1 FROM pg_class WHERE relname = 'cart'"), "the replica's replay")

    assert "the unlogged public.cart" in DepotImport(shared_cluster, url, url).get_refusal("import")


def test_protection_begins_once_the_copy_is_complete(shared_cluster):
    with start_source(shared_cluster) as depot:
        depot.run("import", "--protect", "--check")
        depot.run("import", "--protect")

        assert "protected" in shared_cluster.run("tenant", "delete", "depot", check=False).stderr
        shared_cluster.run("tenant", "set", "depot", "--no-protect")


@pytest.mark.parametrize(
    "schema, expected_text",
    [
        (
            "CREATE EXTENSION pg_stat_statements; GRANT EXECUTE ON FUNCTION pg_stat_statements_reset TO PUBLIC",
            "pg_stat_statements_reset",
        ),
        (
            """CREATE TABLE rate (id int); CREATE FUNCTION get_rate() RETURNS int LANGUAGE sql AS 'TABLE rate';
               CREATE MATERIALIZED VIEW tax AS SELECT get_rate()""",
            "need qualified names",
        ),
        (
            """CREATE MATERIALIZED VIEW rate AS SELECT 1;
               CREATE FUNCTION get_rate() RETURNS int LANGUAGE sql AS 'TABLE public.rate';
               CREATE MATERIALIZED VIEW tax AS SELECT get_rate(); REFRESH MATERIALIZED VIEW rate WITH NO DATA""",
            '"rate" has not been populated',
        ),
        (
            """CREATE TABLE rate AS SELECT 7 AS id; CREATE FUNCTION get_rate(int) RETURNS int LANGUAGE plpgsql
                 AS 'BEGIN RETURN (TABLE rate); END';
               CREATE MATERIALIZED VIEW tax AS SELECT get_rate(id) FROM rate""",
            "need qualified names",
        ),
        (
            """CREATE TABLE rate AS SELECT 7 AS id; CREATE MATERIALIZED VIEW tax AS SELECT 1 / id FROM rate;
               UPDATE rate SET id = 0""",
            "public.tax cannot be refreshed: division by zero",
        ),
    ],
    ids=["extension_version", "unqualified_name", "unpopulated_view", "call_for_a_row", "invalid_row"],
)
def test_check_finds_what_only_a_restore_shows(shared_cluster, schema, expected_text):
    with start_source(shared_cluster, is_version_15=True) as depot:
        execute_on(depot.url, schema)

        assert expected_text in depot.get_refusal("import", "--check")
        assert "depot" not in shared_cluster.run("tenant", "list").stdout
        message = depot.get_refusal("import")
        assert expected_text in message and "into tenant depot" not in message


def test_query_of_a_view_runs_read_only_as_its_owner_in_the_source(shared_cluster):
    with start_source(shared_cluster) as depot:
        execute_on(
            depot.url,
            """CREATE ROLE analyst;
               CREATE FUNCTION get_rate() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
               CREATE MATERIALIZED VIEW tax AS SELECT get_rate();
               ALTER MATERIALIZED VIEW tax OWNER TO analyst;
               CREATE OR REPLACE FUNCTION get_rate() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
                 BEGIN RESET ROLE; EXCEPTION WHEN insufficient_privilege THEN END;
                 RETURN format('role=%s read_only=%s', current_user, current_setting('transaction_read_only'))::int;
               END $$""",
        )

        assert "role=analyst read_only=on" in depot.get_refusal("import")


@pytest.mark.parametrize(
    "schema, options",
    [
        (
            """CREATE EXTENSION cube; CREATE EXTENSION earthdistance VERSION '1.1';
               CREATE TABLE depot AS SELECT 48 AS latitude;
               CREATE MATERIALIZED VIEW report AS SELECT latitude(ll_to_earth(latitude, 11))::int FROM depot""",
            [],
        ),
        (
            "SET depot.latitude = 1; CREATE MATERIALIZED VIEW report AS SELECT current_setting('depot.latitude')::int",
            ["--set=depot.latitude=48"],
        ),
        (
            """SET depot.divisor = 1;
               CREATE MATERIALIZED VIEW report AS
                 SELECT 96 / coalesce(current_setting('depot.divisor', true)::int, 0)""",
            ["--set=depot.divisor=2"],
        ),
        (
            """CREATE TABLE old_depot AS SELECT 48 AS latitude;
               CREATE MATERIALIZED VIEW depot_table AS SELECT tablename FROM pg_tables WHERE tablename ~ '_depot$';
               CREATE FUNCTION get_latitude() RETURNS int LANGUAGE plpgsql AS $$ DECLARE latitude int; BEGIN
                 EXECUTE 'TABLE public.' || (TABLE public.depot_table) INTO latitude; RETURN latitude; END $$;
               CREATE MATERIALIZED VIEW report AS SELECT get_latitude();
               ALTER TABLE old_depot RENAME TO new_depot""",
            [],
        ),
    ],
    ids=["older_extension", "required_parameter", "optional_parameter", "outdated_input"],
)
def test_import_accepts_a_view_whose_query_fails_only_in_the_source(shared_cluster, schema, options):
    with start_source(shared_cluster, is_version_15=True) as depot:
        execute_on(depot.url, schema)
        depot.run("import", *options)

        assert execute_on(depot.get_tenant_url(), "TABLE report") == [(48,)]


def test_trial_accepts_a_table_name_from_a_row(shared_cluster):
    with start_source(shared_cluster, is_version_15=True) as depot:
        execute_on(
            depot.url,
            """CREATE TABLE sale_2026 AS SELECT 7 AS id; CREATE TABLE period AS SELECT '2026' AS name;
               CREATE FUNCTION count_sales() RETURNS int LANGUAGE plpgsql AS $$ DECLARE row_count int; BEGIN
                 EXECUTE concat('SELECT count(*) FROM public.sale_', (TABLE public.period)) INTO row_count;
                 RETURN row_count; END $$;
               CREATE MATERIALIZED VIEW total AS SELECT count_sales()""",
        )

        assert "no obstacle" in depot.run("import", "--check")
        assert "trying the schema" in depot.run("import")
        assert execute_on(depot.get_tenant_url(), "TABLE total") == [(1,)]


def test_trial_accepts_a_function_that_raises_for_a_missing_row(shared_cluster):
    with start_source(shared_cluster, is_version_15=True) as depot:
        execute_on(
            depot.url,
            """CREATE TABLE rate AS SELECT 7 AS id;
               CREATE FUNCTION get_rate() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
                 IF NOT EXISTS (TABLE public.rate) THEN RAISE 'the rate does not exist'; END IF; RETURN 7; END $$;
               CREATE MATERIALIZED VIEW tax AS SELECT get_rate()""",
        )

        assert "trying the schema" in depot.run("import")
        assert execute_on(depot.get_tenant_url(), "TABLE tax") == [(7,)]


def test_check_accepts_views_that_need_rows(shared_cluster):
    with start_source(shared_cluster) as depot:
        execute_on(
            depot.url,
            """CREATE TABLE parcel AS SELECT 1 AS id; CREATE MATERIALIZED VIEW share AS SELECT 1 / count(*) FROM parcel;
               CREATE MATERIALIZED VIEW report AS TABLE share""",
        )

        assert "no obstacle" in depot.run("import", "--check")
