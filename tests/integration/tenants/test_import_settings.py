"""An import computes stored results with the settings and extension rows that later sessions have."""

import contextlib
import shlex

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from support.cluster import CLIENT_ENVIRONMENT
from support.extensions import build_extensions
from support.imports import start_source
from support.pgbench_tables import execute_on
from support.waiting import wait_until

# By parameter: a value, and an expression whose text depends on it.
SETTINGS = {
    "timezone": ("Asia/Tokyo", "timestamptz '2026-01-01 22:00Z' + $1 * interval '1 hour'"),
    "timezone_abbreviations": ("India", "extract(epoch FROM ('2026-01-05 12:00:0' || $1 || ' IST')::timestamptz)"),
    "datestyle": ("German", "date '2026-01-02' + $1"),
    "intervalstyle": ("iso_8601", "$1 * interval '1 hour'"),
    "default_text_search_config": ("pg_catalog.german", "to_tsvector('Pakete ' || $1)"),
    "extra_float_digits": ("0", "$1 * 0.1::float8 + 0.2"),
    "bytea_output": ("escape", "convert_to('p' || $1, 'UTF8')"),
    "array_nulls": ("off", "$1"),
    "pg_trgm.similarity_threshold": ("0.8", "('Anita Sharma' || $1) OPERATOR(public.%) 'Anil Sharma'"),
    "depot.region": ("north", "current_setting('depot.region', true) || $1"),
}
DAY_INDEX = """
    CREATE FUNCTION get_day(timestamptz) RETURNS date IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1::date; END';
    CREATE TABLE delivery (id int PRIMARY KEY, delivered_at timestamptz DEFAULT '2026-01-01 22:00Z');
    CREATE INDEX delivery_day ON delivery (get_day(delivered_at))"""


def make_schema(kind):
    schema = "CREATE EXTENSION pg_trgm; CREATE EXTENSION amcheck; CREATE TABLE item (id int PRIMARY KEY, tags text[]);"
    for index, (_, expression) in enumerate(SETTINGS.values()):
        call = f"compute_{index}(id)"
        schema += f"""CREATE FUNCTION compute_{index}(int) RETURNS text IMMUTABLE LANGUAGE plpgsql
                      AS $$ BEGIN RETURN ({expression})::text; END $$;"""
        schema += {
            "index": f"CREATE INDEX ON item ({call});",
            "generated": f"ALTER TABLE item ADD value_{index} text GENERATED ALWAYS AS ({call}) STORED;",
            "view": f"CREATE MATERIALIZED VIEW value_{index} AS SELECT id, {call} FROM item;",
        }[kind]
    return schema


def insert_item(url, item_id):
    execute_on(url, f"INSERT INTO item VALUES ({item_id}, ARRAY[NULL])")
    for (name,) in execute_on(url, "SELECT matviewname FROM pg_matviews"):
        execute_on(url, f"REFRESH MATERIALIZED VIEW {name}")


def read_results(url):
    """Checks the indexes, and returns the stored rows and the results of the expressions."""
    execute_on(url, "SELECT bt_index_check(indexrelid, true) FROM pg_index WHERE indrelid = 'item'::regclass")
    sources = ["item"] + [name for (name,) in execute_on(url, "SELECT matviewname FROM pg_matviews")]
    sources += [f"compute_{index}(1)" for index in range(len(SETTINGS))]
    return {source: sorted(execute_on(url, f"SELECT to_json(t)::text FROM {source} AS t")) for source in sources}


@pytest.mark.parametrize("kind", ["index", "generated", "view"])
@pytest.mark.parametrize("scope", ["server", "database", "all_roles"])
def test_results_are_those_of_the_source(shared_cluster, scope, kind):
    values = {name: value for name, (value, _) in SETTINGS.items()}
    with start_source(shared_cluster, is_version_15=kind == "index", **(values if scope == "server" else {})) as depot:
        if scope != "server":
            target = "DATABASE depot" if scope == "database" else "ROLE ALL"
            execute_on(depot.url, "".join(f"ALTER {target} SET {name} = '{value}';" for name, value in values.items()))
        execute_on(depot.url, make_schema(kind))
        insert_item(depot.url, 1)
        shared_cluster.run(*depot.make_arguments("import", "--follow"), env={**CLIENT_ENVIRONMENT, "PGTZ": "CET"})
        assert read_results(depot.get_tenant_url()) == read_results(depot.url)

        insert_item(depot.url, 2)
        depot.run("cutover")
        assert read_results(depot.get_tenant_url()) == read_results(depot.url)


def test_generated_column_without_a_user_defined_function_is_compared(shared_cluster):
    with start_source(shared_cluster) as depot:
        execute_on(
            depot.url,
            "CREATE TABLE label (id int PRIMARY KEY, code bytea, text text GENERATED ALWAYS AS (code::text) STORED)",
        )
        execute_on(depot.url, "SET bytea_output = escape; INSERT INTO label VALUES (1, 'a')")
        assert "column text of table public.label" in depot.get_refusal("import")
        execute_on(depot.url, "UPDATE label SET code = code")
        depot.run("import", "--follow")
        execute_on(depot.url, "SET bytea_output = escape; INSERT INTO label VALUES (2, 'b')")

        assert "other rows than the source in table public.label" in depot.get_refusal("cutover")


def test_generated_column_of_rows_that_move_to_other_partitions(shared_cluster):
    schema = """
        CREATE TYPE region AS ENUM ('north', 'south', 'east', 'west');
        CREATE TABLE tour (region region, id int, half int GENERATED ALWAYS AS (id / 2) STORED)
            PARTITION BY HASH (region);"""
    for index in range(4):
        schema += f"CREATE TABLE tour_{index} PARTITION OF tour FOR VALUES WITH (MODULUS 4, REMAINDER {index});"
    schema += (
        "INSERT INTO tour SELECT region, 2 * id FROM unnest(enum_range(NULL::region)) WITH ORDINALITY r(region, id)"
    )
    with start_source(shared_cluster) as depot:
        execute_on(depot.url, schema)
        depot.run("import")

        assert execute_on(depot.get_tenant_url(), "SELECT sum(half) FROM tour") == [(10,)]


def test_index_that_depends_on_a_setting_of_a_role_is_refused(shared_cluster):
    with start_source(shared_cluster) as depot:
        execute_on(depot.url, f"{DAY_INDEX}; CREATE ROLE courier LOGIN SUPERUSER")
        execute_on(depot.url, "ALTER ROLE courier SET timezone = 'Asia/Tokyo'; ALTER ROLE courier SET datestyle = SQL")
        courier_url = make_conninfo(depot.url, user="courier")
        depot.run("import", "--follow")
        execute_on(courier_url, "INSERT INTO delivery VALUES (1)")
        expected_text = "index public.delivery_day has other entries with the settings of the role courier"
        assert expected_text in depot.get_refusal("cutover")
        shared_cluster.run("tenant", "delete", "depot", "--purge")
        assert expected_text in depot.get_refusal("import")

        execute_on(depot.url, "ALTER FUNCTION get_day SET timezone = 'Asia/Tokyo'")
        depot.run("import")
        assert execute_on(depot.get_tenant_url(), "SHOW timezone") == [("UTC",)]


def test_check_of_an_index_runs_its_function_as_the_owner_of_its_table(shared_cluster):
    schema = """
        CREATE ROLE courier LOGIN; ALTER ROLE courier SET timezone = 'Asia/Tokyo';
        CREATE TABLE "%s delivery" (delivered_at timestamptz);
        INSERT INTO "%s delivery" VALUES ('2026-01-01 22:00Z');
        ALTER TABLE "%s delivery" OWNER TO courier, ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
        CREATE FUNCTION get_day("%s delivery") RETURNS date IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN
            BEGIN PERFORM set_config('role', 'none', true); EXCEPTION WHEN insufficient_privilege THEN END;
            IF current_user <> 'courier' THEN RAISE WARNING 'get_day runs as %', current_user; END IF;
            RETURN $1.delivered_at::date;
        END $$;
        CREATE INDEX delivery_day ON "%s delivery" (get_day("%s delivery"))"""
    with start_source(shared_cluster) as depot:
        execute_on(depot.url, schema)
        message = depot.get_refusal("import")
    assert "delivery_day has other entries" in message and "get_day runs as" not in message


def test_index_that_depends_on_a_setting_of_the_tenant_is_refused(shared_cluster):
    with start_source(shared_cluster) as depot:
        execute_on(depot.url, f"{DAY_INDEX}; INSERT INTO delivery VALUES (1)")

        assert "with the settings of the database" in depot.get_refusal("import", "--set=timezone=Asia/Tokyo")


def test_rows_of_extensions_precede_those_that_need_them(shared_cluster):
    build_extensions()
    schema = """
        CREATE EXTENSION postgis; CREATE EXTENSION postgis_topology; SELECT topology.CreateTopology('zones', 4326);
        INSERT INTO spatial_ref_sys (srid, proj4text) VALUES (900001, '+proj=tmerc +lon_0=15 +ellps=GRS80 +units=m');
        CREATE TABLE parcel (position geometry,
            grid geometry GENERATED ALWAYS AS (ST_Transform(position, 900001)) STORED);
        INSERT INTO parcel VALUES (ST_Point(13.4, 52.5, 4326));"""
    for index in range(20):
        schema += f"""CREATE TABLE zone_{index} ();
                      SELECT topology.AddTopoGeometryColumn('zones', 'public', 'zone_{index}', 'area', 'POLYGON');"""
    with start_source(shared_cluster) as depot:
        execute_on(depot.url, schema)
        query = "SELECT grid::text, (SELECT count(*) FROM topology.layer) FROM parcel"
        for job_count in (1, 4):
            depot.run("import", f"--jobs={job_count}")
            assert execute_on(depot.get_tenant_url(), query) == execute_on(depot.url, query)
            shared_cluster.run("tenant", "delete", "depot", "--purge")


@pytest.mark.parametrize("scope", ["role", "url", "login_trigger"])
def test_custom_setting_of_the_importing_role_reaches_no_other_role(shared_cluster, scope):
    with start_source(shared_cluster) as depot:
        execute_on(
            depot.url,
            """CREATE FUNCTION is_admin() RETURNS bool RETURN current_setting('app.is_admin', true) = 'on';
               CREATE FUNCTION get_key(int) RETURNS int IMMUTABLE RETURN $1;
               CREATE TABLE street (id int PRIMARY KEY, key int GENERATED ALWAYS AS (get_key(id)) STORED)""",
        )
        if scope == "role":
            execute_on(depot.url, "ALTER ROLE postgres SET app.is_admin = 'on'")
        elif scope == "login_trigger":
            execute_on(
                depot.url,
                """CREATE FUNCTION mark_admin() RETURNS event_trigger LANGUAGE plpgsql
                   AS $$ BEGIN IF session_user = 'postgres' THEN SET app.is_admin = 'on'; END IF; END $$;
                   CREATE EVENT TRIGGER mark_admin ON login EXECUTE FUNCTION mark_admin()""",
            )
        else:
            depot.url = make_conninfo(depot.url, options="--app.is-admin=on")
        assert "WARNING" not in depot.run("import", "--follow")
        assert execute_on(shared_cluster.get_url("depot"), "SELECT is_admin()") == [(None,)]

        execute_on(depot.get_tenant_url(), "ALTER DATABASE depot SET app.is_admin = 'on'")
        assert "only the tenant has setting app.is_admin" in depot.get_refusal("cutover")


@pytest.mark.parametrize(
    "setting, result_type, expression",
    [
        ("app.region = 'jp'", "text", "concat(current_setting('app.region', true), $1::date)"),
        ("app.region = 'jp'", "bool", "current_setting('app.region', true) ISNULL AND $1 NOTNULL"),
        ("timezone = 'Asia/Tokyo'", "seg", "extract(day FROM $1)::text::seg"),
    ],
    ids=["parameter_without_default", "existence_of_parameter", "type_without_binary_output"],
)
def test_index_is_checked_with_each_setting_of_a_role(shared_cluster, setting, result_type, expression):
    with start_source(shared_cluster) as depot:
        execute_on(
            depot.url,
            f"""CREATE EXTENSION seg; CREATE ROLE clerk LOGIN; ALTER ROLE clerk SET {setting};
                CREATE FUNCTION get_key(timestamptz) RETURNS {result_type} IMMUTABLE RETURN {expression};
                CREATE TABLE scan AS SELECT timestamptz '2020-01-01 20:00Z' AS at;
                CREATE INDEX ON scan (get_key(at))""",
        )

        assert "other entries with the settings of the role clerk" in depot.get_refusal("import")


def test_index_is_checked_with_every_value_of_a_parameter_that_its_functions_name(shared_cluster):
    schema = """
        CREATE FUNCTION is_turkish() RETURNS bool STABLE RETURN current_setting('app.country', true) = '99';
        CREATE FUNCTION get_key(text) RETURNS text IMMUTABLE LANGUAGE plpgsql
            AS $$ BEGIN RETURN CASE WHEN public.is_turkish() THEN $1 ELSE lower($1) END; END $$;
        CREATE TABLE city AS SELECT 'IZMIR' AS name; CREATE INDEX ON city (get_key(name));"""
    for code in range(88, 100):
        schema += f"CREATE ROLE clerk_{code} LOGIN; ALTER ROLE clerk_{code} SET app.country = {code};"
    with start_source(shared_cluster) as depot:
        execute_on(depot.url, schema)

        assert "other entries with the settings of the role clerk_99" in depot.get_refusal("import")


def test_index_whose_function_has_a_default_for_an_unset_parameter_is_accepted(shared_cluster):
    with start_source(shared_cluster) as depot:
        execute_on(
            depot.url,
            """CREATE FUNCTION get_prefix(text) RETURNS text IMMUTABLE
                   RETURN left($1, coalesce(current_setting('app.length', true), '3')::int);
               CREATE TABLE scan AS SELECT 'parcel' AS label; CREATE INDEX ON scan (get_prefix(label));
               CREATE ROLE clerk LOGIN; ALTER ROLE clerk SET app.length = 3""",
        )
        depot.run("import")

        assert execute_on(depot.get_tenant_url(), "SELECT get_prefix(label) FROM scan") == [("par",)]


def test_options_of_the_url_hide_no_other_parameter_and_none_of_an_extension(shared_cluster):
    with start_source(shared_cluster, **{"depot.fee": "5"}) as depot:
        depot.url = make_conninfo(depot.url, options="-c depot.fee_currency=EUR --pg_trgm.similarity-threshold=0.8")
        execute_on(
            depot.url,
            """CREATE EXTENSION pg_trgm; CREATE MATERIALIZED VIEW result AS
               SELECT current_setting('depot.fee', true) AS fee, 'Anita Sharma' % 'Anil Sharma' AS is_similar""",
        )
        depot.run("import")

        assert execute_on(depot.get_tenant_url(), "TABLE result") == [("5", False)]


def test_service_file_of_the_source_replaces_no_setting_of_the_restore(shared_cluster, tmp_path, monkeypatch):
    (tmp_path / "services").write_text("[source]\noptions=-c lock_timeout=10min\n")
    with start_source(shared_cluster, **{"depot.fee": "5"}) as depot:
        execute_on(
            depot.url,
            """CREATE FUNCTION get_fee() RETURNS text IMMUTABLE RETURN current_setting('depot.fee', true);
               CREATE TABLE parcel (id int, fee text GENERATED ALWAYS AS (get_fee()) STORED);
               INSERT INTO parcel VALUES (1)""",
        )
        with monkeypatch.context() as patch:
            patch.setitem(CLIENT_ENVIRONMENT, "PGSERVICEFILE", str(tmp_path / "services"))
            patch.setitem(CLIENT_ENVIRONMENT, "PGSERVICE", "source")
            depot.run("import")

        assert execute_on(depot.get_tenant_url(), "SELECT fee FROM parcel") == [("5",)]


def test_source_that_quotes_all_identifiers_and_lacks_information_schema(shared_cluster):
    with start_source(shared_cluster, quote_all_identifiers="on") as depot:
        execute_on(depot.url, "DROP SCHEMA information_schema CASCADE; CREATE TABLE parcel (id int PRIMARY KEY)")
        depot.run("import", "--follow")

        assert "has all data" in depot.run("cutover")


def test_tenant_set_changes_a_setting_of_the_source_server(shared_cluster):
    with start_source(shared_cluster, timezone="Europe/Berlin") as depot:
        depot.run("import")
        url = depot.get_tenant_url()
        assert execute_on(url, "SHOW timezone") == [("Europe/Berlin",)]

        shared_cluster.run("tenant", "set", "depot", "timezone=Asia/Tokyo")
        wait_until(lambda: execute_on(url, "SHOW timezone") == [("Asia/Tokyo",)], "the new time zone")


def test_statistics_use_the_settings_of_the_source_and_fail_no_import(shared_cluster):
    schema = """
        CREATE FUNCTION parse_date(text) RETURNS date IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1::date; END';
        CREATE TABLE ratio AS SELECT 0 AS divisor; CREATE STATISTICS ON (1 / divisor) FROM ratio;
        CREATE TABLE parcel AS SELECT '31/01/2026' AS sent_on; CREATE INDEX parcel_date ON parcel (parse_date(sent_on));
        CREATE TABLE tour (year int) PARTITION BY LIST (year); CREATE TABLE new_tour PARTITION OF tour DEFAULT;
        CREATE TABLE scan (year int) PARTITION BY LIST (year); CREATE TABLE new_scan PARTITION OF scan DEFAULT;
        INSERT INTO tour VALUES (2026); INSERT INTO scan VALUES (2026);
        CREATE EXTENSION postgres_fdw; CREATE SERVER archive FOREIGN DATA WRAPPER postgres_fdw;
        CREATE FOREIGN TABLE old_scan PARTITION OF scan FOR VALUES IN (2020) SERVER archive"""
    with start_source(shared_cluster) as depot:
        execute_on(depot.url, "ALTER DATABASE depot SET DateStyle = 'ISO, DMY'")
        execute_on(depot.url, schema)
        message = depot.run("import")

        assert message.count("cannot analyze") == 1 and "cannot analyze public.ratio: division by zero" in message
        query = "SELECT array_agg(tablename ORDER BY tablename) FROM pg_stats WHERE schemaname = 'public'"
        expected_names = ["new_scan", "new_tour", "parcel", "parcel_date", "tour"]
        assert execute_on(depot.get_tenant_url(), query) == [(expected_names,)]


def test_sessions_and_jobs_get_the_defaults_of_the_source_server(shared_cluster):
    build_extensions()
    defaults = {
        "search_path": "depot,public",
        "default_transaction_isolation": "repeatable read",
        "cron.timezone": "Asia/Tokyo",
    }
    cron_settings = {"shared_preload_libraries": "pg_cron", "cron.database_name": "depot"}
    quoted_defaults = {name: shlex.quote(value) for name, value in defaults.items()}
    with start_source(shared_cluster, **quoted_defaults, **cron_settings) as depot:
        execute_on(depot.url, "CREATE EXTENSION pg_cron; CREATE SCHEMA depot; CREATE TABLE price (id int PRIMARY KEY)")
        depot.run("import", "--follow")
        execute_on(depot.url, "INSERT INTO price VALUES (1)")
        depot.run("cutover")

        url = depot.get_tenant_url()
        assert {name: execute_on(url, f"SHOW {name}")[0][0] for name in defaults} == defaults
        assert execute_on(url, "TABLE price") == [(1,)]


def test_import_names_a_server_default_that_its_role_hides(shared_cluster):
    with start_source(shared_cluster, search_path="depot", default_transaction_isolation="serializable") as depot:
        execute_on(depot.url, "ALTER ROLE postgres SET search_path = public")
        message = depot.run("import", "--set=default_transaction_isolation=repeatable read")

        assert "does not show the source server's search_path" in message
        query = "SELECT current_setting('search_path'), current_setting('transaction_isolation')"
        assert execute_on(shared_cluster.get_url("depot"), query) == [('"$user", public', "repeatable read")]


def test_import_names_a_serializable_default_and_keeps_replicas_usable(shared_cluster):
    with start_source(shared_cluster, default_transaction_isolation="serializable") as depot:
        assert "default_transaction_isolation=serializable is not copied" in depot.run("import", "--replicas=1")

        def is_replica_serving():
            with contextlib.suppress(psycopg.OperationalError):
                return shared_cluster.query("SELECT pg_is_in_recovery()", name="depot", replica=True) == [(True,)]
            return False

        wait_until(is_replica_serving, "a replica's answer")


def test_import_names_a_search_path_that_needs_an_encoding_conversion(shared_cluster):
    with start_source(shared_cluster, search_path="büro,public") as depot:
        server_url = make_conninfo(depot.url, dbname="postgres")
        execute_on(server_url, "DROP DATABASE depot (FORCE)")
        execute_on(server_url, "CREATE DATABASE depot ENCODING LATIN1 LOCALE 'C' TEMPLATE template0")

        assert "is not copied, because it is not ASCII" in depot.run("import")
        assert execute_on(shared_cluster.get_url("depot"), "SHOW search_path") == [('"$user", public',)]


def test_import_stores_server_defaults_despite_an_unrelated_api_url(shared_cluster):
    environment = CLIENT_ENVIRONMENT | {"BATON_URL": f"https://{shared_cluster.host}:{shared_cluster.base_port}"}
    with start_source(shared_cluster, search_path="depot,public") as depot:
        shared_cluster.run(*depot.make_arguments("import"), env=environment)

        query = "SHOW search_path"
        wait_until(lambda: execute_on(depot.get_tenant_url(), query) == [("depot,public",)], "the source's search_path")
