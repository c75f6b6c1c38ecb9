"""An import gives the source's rows, query results and privileges, or is refused before it copies anything."""

import contextlib
import os
import tempfile

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from support.cluster import CLIENT_ENVIRONMENT, run_program
from support.pgbench_tables import execute_on
from support.plain_postgres import run_plain_postgres
from support.waiting import wait_until

VARIED_SCHEMA = r"""
    CREATE TYPE region AS ENUM ('north', 'south');
    CREATE DOMAIN code AS varchar(8);
    CREATE TYPE address AS (postcode code, floors int[]);
    CREATE TABLE parcel (
        id serial PRIMARY KEY, label text, body json,
        lookup_key text GENERATED ALWAYS AS (regexp_replace(label, '\s', '', 'g')) STORED);
    CREATE TABLE scan (parcel_id int, region region, address address, period int4range, network cidr);
    CREATE TABLE keyed_event (id int PRIMARY KEY, location point);
    ALTER TABLE scan REPLICA IDENTITY FULL;
    ALTER TABLE keyed_event REPLICA IDENTITY FULL;
    CREATE TABLE route (id int, region region, PRIMARY KEY (id, region)) PARTITION BY LIST (region);
    CREATE TABLE north_route PARTITION OF route FOR VALUES IN ('north') PARTITION BY HASH (id);
    CREATE TABLE north_route_0 PARTITION OF north_route FOR VALUES WITH (MODULUS 2, REMAINDER 0);
    CREATE TABLE north_route_1 PARTITION OF north_route FOR VALUES WITH (MODULUS 2, REMAINDER 1);
    CREATE TABLE south_route PARTITION OF route DEFAULT PARTITION BY RANGE (id);
    CREATE TABLE south_route_all PARTITION OF south_route FOR VALUES FROM (MINVALUE) TO (MAXVALUE);
    ALTER TABLE route ADD FOREIGN KEY (id) REFERENCES parcel ON DELETE CASCADE, ADD CHECK (id > 0);
    CREATE INDEX ON route (region);
    CREATE TABLE ledger (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), event text);
    CREATE FUNCTION log_change() RETURNS trigger LANGUAGE plpgsql AS
        $$ BEGIN INSERT INTO public.ledger (event) VALUES (tg_op || ' é'); RETURN NULL; END $$;
    CREATE TRIGGER log_change AFTER INSERT OR DELETE ON route FOR EACH ROW EXECUTE FUNCTION log_change();
    CREATE TRIGGER disabled AFTER INSERT ON parcel FOR EACH ROW EXECUTE FUNCTION log_change();
    ALTER TABLE parcel DISABLE TRIGGER disabled;
    CREATE VIEW spaced_parcel AS SELECT id FROM parcel WHERE label ~ '\s';
    CREATE MATERIALIZED VIEW route_count AS SELECT count(*) FROM route;
    CREATE MATERIALIZED VIEW a_route_total AS TABLE route_count;
    CREATE TABLE ddl_log (id serial PRIMARY KEY, tag text);
    CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS
        $$ BEGIN INSERT INTO public.ddl_log (tag) VALUES (tg_tag); END $$;
    CREATE EVENT TRIGGER log_ddl ON ddl_command_end EXECUTE FUNCTION log_ddl();
"""
CHANGE_ROWS = """
    WITH added AS (
        INSERT INTO parcel (label, body) SELECT 'SW1' || chr(160) || n, '{}' FROM generate_series(1, 9) AS n
        RETURNING id)
    INSERT INTO route SELECT id, 'north' FROM added;
    INSERT INTO scan SELECT id, 'north', ROW('SW1', '{1}')::address, '[1,2)', '10.0.0.0/8' FROM parcel;
    INSERT INTO keyed_event SELECT id, '(1,2)' FROM parcel ON CONFLICT (id) DO UPDATE SET location = '(3,4)';
    UPDATE route SET region = 'south' WHERE id % 3 = 0;
    DELETE FROM scan WHERE parcel_id % 2 = 0;
    DELETE FROM parcel WHERE id % 4 = 0;
    REFRESH MATERIALIZED VIEW route_count;
    REFRESH MATERIALIZED VIEW a_route_total;
"""
SECURED_SCHEMA = """
    CREATE TABLE salary (year int, amount int) PARTITION BY LIST (year);
    CREATE TABLE salary_2026 PARTITION OF salary DEFAULT;
    CREATE TABLE document (id int);
    CREATE TABLE contract () INHERITS (document);
    CREATE TABLE depot AS SELECT 1 AS id;
    INSERT INTO salary VALUES (2026, 100);
    INSERT INTO contract VALUES (1);
    ALTER TABLE salary ENABLE ROW LEVEL SECURITY;
    ALTER TABLE contract ENABLE ROW LEVEL SECURITY;
    CREATE VIEW salary_view AS TABLE salary;
    CREATE VIEW nested_view AS SELECT (SELECT max(amount) FROM salary_view);
    CREATE VIEW invoker_view WITH (security_invoker) AS TABLE salary;
    CREATE VIEW verifier_view AS SELECT passwd FROM pg_shadow;
    CREATE VIEW depot_view AS SELECT id, relname FROM depot, pg_class WHERE relname = 'depot';
    CREATE FUNCTION sum_salaries() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT sum(amount) FROM public.salary';
    CREATE MATERIALIZED VIEW stored_salary AS TABLE salary;
    CREATE MATERIALIZED VIEW stored_sum AS SELECT sum_salaries();
    CREATE MATERIALIZED VIEW stored_depot AS SELECT abs(id), now() FROM depot;
    CREATE TABLE request (id int);
    CREATE RULE remove_salaries AS ON INSERT TO request DO ALSO DELETE FROM salary;
    CREATE ROLE backup BYPASSRLS;
    CREATE ROLE backup_operator IN ROLE backup;
    CREATE ROLE feed REPLICATION;
    CREATE ROLE analyst IN ROLE pg_read_all_data;
    CREATE ROLE loader;
    GRANT SET ON PARAMETER session_replication_role TO loader;
"""


@pytest.fixture(scope="module", params=[15, 17])
def server_url(request):
    with run_plain_postgres("postgres", is_version_15=request.param == 15, wal_level="logical") as url:
        yield url


@pytest.fixture
def create_source(shared_cluster, server_url):
    """The database is called depot, as is the tenant that a test imports it into."""

    def create_database(schema, locale_clauses=""):
        execute_on(server_url, f"CREATE DATABASE depot TEMPLATE template0 {locale_clauses}")
        url = make_conninfo(server_url, dbname="depot")
        execute_on(url, schema)
        return url

    yield create_database
    shared_cluster.run("tenant", "delete", "depot", "--purge", check=False)
    execute_on(server_url, "DROP DATABASE depot (FORCE)")


def import_database(cluster, source_url, *arguments, check=True):
    return cluster.run(
        "tenant", "import", "depot", "--set=shared_buffers=32MB", "--from", source_url, *arguments, check=check
    )


def read_all_relations(url):
    names = execute_on(
        url, "SELECT relname FROM pg_class WHERE relnamespace = 'public'::regnamespace AND relkind IN ('r', 'v', 'm')"
    )
    return {name: sorted(execute_on(url, f"SELECT t::text FROM {name} t")) for (name,) in names}


def try_query(url, statement):
    with contextlib.suppress(psycopg.errors.InsufficientPrivilege):
        return execute_on(url, statement) or []
    return "denied"


def test_online_import_gives_the_rows_and_results_of_the_source(shared_cluster, create_source):
    source_url = create_source(VARIED_SCHEMA + CHANGE_ROWS, "LOCALE_PROVIDER libc")
    import_database(shared_cluster, source_url, "--follow")
    execute_on(source_url, CHANGE_ROWS)
    shared_cluster.run("tenant", "cutover", "depot", "--from", source_url)

    url = shared_cluster.get_url("depot")
    expected = read_all_relations(source_url)
    assert read_all_relations(url) == expected
    execute_on(url, "CREATE TABLE courier ()")
    assert execute_on(url, "SELECT count(*) FROM ddl_log") == [(len(expected["ddl_log"]) + 1,)]


@pytest.mark.parametrize("locale_clauses", ["LOCALE_PROVIDER icu ICU_LOCALE 'en'", "LOCALE_PROVIDER libc LOCALE 'C'"])
def test_tenant_has_the_locale_of_the_source_and_exposes_no_object_of_its_own(
    shared_cluster, create_source, locale_clauses
):
    source_url = create_source("CREATE TABLE tokens (id int)", locale_clauses)
    import_database(shared_cluster, source_url, "--set=wal_level=logical")

    url = shared_cluster.get_url("depot", admin=True)
    query = "SELECT 'a' < 'B', upper('é')"
    assert execute_on(url, query) == execute_on(source_url, query)
    assert "baton" not in run_program("pg_dump", url).stdout
    execute_on(url, "CREATE PUBLICATION feed FOR ALL TABLES")
    assert execute_on(url, "SELECT schemaname, tablename FROM pg_publication_tables") == [("public", "tokens")]


def test_online_import_names_what_it_could_not_follow(shared_cluster, create_source):
    source_url = create_source(
        VARIED_SCHEMA
        + """
        ALTER TABLE parcel ENABLE REPLICA TRIGGER disabled;
        ALTER TABLE route ENABLE ALWAYS TRIGGER log_change;
        ALTER TYPE address ADD ATTRIBUTE notes xml[];
        ALTER TABLE keyed_event DROP CONSTRAINT keyed_event_pkey;
        CREATE TYPE region_range AS RANGE (subtype = region);
        CREATE TABLE tour (regions region_range[] PRIMARY KEY) PARTITION BY HASH (regions);
        CREATE TABLE shelf (id int, aisle int GENERATED ALWAYS AS (id / 9) STORED, PRIMARY KEY (id, aisle));
        CREATE TABLE leg (region region) PARTITION BY HASH ((ARRAY[region]));
        CREATE DOMAIN district AS region;
        CREATE TABLE zone (district district PRIMARY KEY) PARTITION BY HASH (district)"""
    )
    result = import_database(shared_cluster, source_url, "--follow", check=False)

    assert result.returncode == 1 and "importing" not in result.stderr
    for expected_text in [
        "trigger disabled on public.parcel",
        "trigger log_change on public.north_route_0",
        "public.scan needs a primary key, because the type xml",
        "public.keyed_event needs a primary key, because the type point",
        "public.tour is partitioned by the hash of an enum",
        "public.leg is partitioned by the hash of an enum",
        "public.shelf has the generated column aisle",
        "public.zone is partitioned by the hash of an enum",
    ]:
        assert expected_text in result.stderr


def test_online_import_changes_the_identical_row_among_equal_ones(shared_cluster, create_source):
    value_pairs = {
        "numeric": ("1.0", "1.00"),
        "interval": ("1 day", "24 hours"),
        "float8": ("0", "-0"),
        "jsonb": ("[1.0]", "[1.00]"),
        "citext": ("Ann" * 9000, "ann" * 9000),
    }
    schema, changes = "CREATE EXTENSION citext;", ""
    for type_name, (first, second) in value_pairs.items():
        for table in (f"plain_{type_name}", f"indexed_{type_name}"):
            schema += f"""
                CREATE TABLE {table} (id int, value {type_name});
                ALTER TABLE {table} REPLICA IDENTITY FULL;
                INSERT INTO {table} VALUES (1, '{first}'), (1, '{second}'), (2, '{first}'), (2, '{second}');"""
            changes += f"""
                DELETE FROM {table} WHERE ctid = '(0,2)';
                UPDATE {table} SET id = 3 WHERE ctid = '(0,4)';"""
        schema += f"CREATE INDEX ON indexed_{type_name} (id);"
    source_url = create_source(schema)
    import_database(shared_cluster, source_url, "--follow")
    execute_on(source_url, changes)
    shared_cluster.run("tenant", "cutover", "depot", "--from", source_url)

    assert read_all_relations(shared_cluster.get_url("depot")) == read_all_relations(source_url)


def test_online_import_applies_changes_with_any_index_and_parser_settings(shared_cluster, create_source):
    source_url = create_source(
        """ALTER DATABASE depot SET array_nulls = off;
           ALTER DATABASE depot SET xmloption = document;
           CREATE TABLE label (id int PRIMARY KEY, tags text[], note xml);
           CREATE TABLE scan (id int, half int GENERATED ALWAYS AS (id / 2) STORED);
           CREATE TABLE route (id int, courier_id int);
           CREATE INDEX ON scan (id, half);
           CREATE INDEX ON route USING hash (courier_id)"""
        + "".join(f"; ALTER TABLE {table} REPLICA IDENTITY FULL" for table in ("scan", "route"))
    )
    import_database(shared_cluster, source_url, "--follow")
    execute_on(source_url, "INSERT INTO label VALUES (1, ARRAY['a', NULL], xmlparse(CONTENT 'text'))")
    for table in ("scan", "route"):
        execute_on(source_url, f"INSERT INTO {table} VALUES (1), (2); DELETE FROM {table} WHERE id = 1")
        execute_on(source_url, f"UPDATE {table} SET id = 4")
    shared_cluster.run("tenant", "cutover", "depot", "--from", source_url)

    assert read_all_relations(shared_cluster.get_url("depot")) == read_all_relations(source_url)


def test_subscription_searches_hash_indexes_and_those_with_generated_columns(shared_cluster, create_source):
    source_url = create_source(
        """CREATE TABLE scan (id int, half int GENERATED ALWAYS AS (id / 2) STORED, state int);
           CREATE TABLE route (id int, state int);
           CREATE INDEX ON scan (id, half, state);
           CREATE INDEX ON route USING hash (id)"""
        + "".join(
            f"; ALTER TABLE {table} REPLICA IDENTITY FULL; INSERT INTO {table} VALUES (1), (2)"
            for table in ("scan", "route")
        )
    )
    import_database(shared_cluster, source_url, "--follow")
    execute_on(source_url, "UPDATE scan SET state = 1; UPDATE route SET state = 1")
    shared_cluster.run("tenant", "cutover", "depot", "--from", source_url)

    url = shared_cluster.get_url("depot")
    assert read_all_relations(url) == read_all_relations(source_url)
    query = "SELECT count(*) FROM pg_stat_user_indexes WHERE relname IN ('scan', 'route') AND idx_scan >= 2"
    wait_until(lambda: execute_on(url, query) == [(2,)], "the apply worker's index scans")


def test_cutover_compares_definitions_across_versions(shared_cluster, create_source):
    """The deparsed texts of this schema depend on the version and the settings, or change when they are parsed."""
    source_url = create_source(
        r"""
        ALTER DATABASE depot SET DateStyle = 'SQL, DMY';
        ALTER DATABASE depot SET TimeZone = 'Asia/Tokyo';
        CREATE DOMAIN code AS varchar(8) CHECK (VALUE IN ('a', 'b\'));
        CREATE TABLE parcel (
            id int PRIMARY KEY CONSTRAINT low_id CHECK (id < 9), "json" varchar CHECK ("json" IN ('a', 'b')),
            sent_at timestamptz DEFAULT '2026-01-02 03:04', label text DEFAULT substring('é$$' FOR 1), weight int,
            is_known bool GENERATED ALWAYS AS ("json" IN ('a', 'b')) STORED);
        CREATE POLICY own_rows ON parcel
            USING (EXISTS (SELECT FROM parcel p WHERE p.id = parcel.id AND "json" IN ('a', 'b')));
        CREATE VIEW known_parcel (parcel_id) AS
            SELECT id, 'x' AS mark, NULL FROM parcel WHERE "json" IN ('a', 'b') GROUP BY id UNION SELECT 1, 'y', NULL;
        CREATE RECURSIVE VIEW counter (n) AS VALUES (1) UNION ALL SELECT n + 1 FROM counter WHERE n < 3;
        CREATE MATERIALIZED VIEW last_parcel AS SELECT max(id), current_date > '2020-01-02' AS is_late FROM parcel;
        CREATE FUNCTION get_rate() RETURNS int RETURN (SELECT 19 FROM parcel WHERE "json" IN ('a', 'b'));
        CREATE PROCEDURE add_parcel(new_id int DEFAULT 1) BEGIN ATOMIC INSERT INTO parcel VALUES (new_id); END;
        CREATE DOMAIN rate AS int DEFAULT 19;
        CREATE DOMAIN mark AS varchar(3) DEFAULT 'a';
        CREATE TABLE document (title varchar(9) DEFAULT 'none', mark mark DEFAULT 'b', page_count int DEFAULT 1);
        CREATE TABLE contract () INHERITS (document);
        ALTER TABLE contract ALTER title DROP DEFAULT, ALTER mark DROP DEFAULT, ALTER page_count DROP DEFAULT;
        ALTER TABLE document REPLICA IDENTITY FULL;
        ALTER TABLE contract REPLICA IDENTITY FULL;
        CREATE POLICY monitor ON document AS RESTRICTIVE FOR SELECT TO pg_monitor, CURRENT_USER USING (true);
        CREATE VIEW titled WITH (security_barrier, check_option = 'LOCAL') AS TABLE document;
        CREATE AGGREGATE total(int) (sfunc = int4pl, stype = int)"""
    )
    import_database(shared_cluster, source_url, "--follow")
    cutover = ("tenant", "cutover", "depot", "--from", source_url)
    shared_cluster.run(*cutover, "--check")
    changes = [
        {
            "ALTER DOMAIN code ADD CONSTRAINT short CHECK (length(VALUE) < 3)": "constraint short on public.code",
            "ALTER DOMAIN code SET NOT NULL": "public.code: typnotnull",
            "ALTER TABLE parcel ALTER weight SET NOT NULL": "public.parcel.weight: attnotnull",
            "ALTER POLICY monitor ON document TO pg_monitor": "policy monitor on public.document: polroles",
            "ALTER TABLE parcel ALTER label DROP DEFAULT": "tenant has default value for public.parcel.label",
            "ALTER DOMAIN mark DROP DEFAULT": "type public.mark: definition",
            "ALTER VIEW titled RESET (security_barrier)": "view public.titled: reloptions",
        },
        {
            "CREATE OR REPLACE FUNCTION get_rate() RETURNS int RETURN (SELECT 7 + id FROM parcel)": "public.get_rate()",
            "ALTER PROCEDURE add_parcel SECURITY DEFINER": "procedure public.add_parcel(",
            "CREATE OR REPLACE VIEW counter (n) AS SELECT id FROM parcel": "view public.counter",
            "ALTER TABLE parcel DROP CONSTRAINT low_id, ADD CONSTRAINT low_id CHECK (id < 99)": "constraint low_id",
            "ALTER DOMAIN code DROP CONSTRAINT short; ALTER DOMAIN code ADD CONSTRAINT short CHECK (true)": "short on",
            "ALTER TABLE parcel ALTER weight SET DEFAULT 1": "default value for public.parcel.weight",
            "ALTER DOMAIN rate SET DEFAULT 7": "type public.rate: definition",
            "ALTER POLICY own_rows ON parcel WITH CHECK (id > 0)": "policy own_rows",
        },
    ]
    for expected_texts in changes:
        execute_on(source_url, ";".join(expected_texts))
        result = shared_cluster.run(*cutover, check=False)
        assert result.returncode == 1
        assert [text for text in expected_texts.values() if text not in result.stderr] == [], result.stderr
        shared_cluster.query(";".join(expected_texts), name="depot", admin=True)

    assert "has all data" in shared_cluster.run(*cutover).stderr


def test_cutover_refreshes_a_view_after_those_that_its_functions_read(shared_cluster, create_source):
    source_url = create_source(
        """CREATE TABLE parcel (id int PRIMARY KEY);
           CREATE VIEW parcel_view AS TABLE parcel;
           CREATE MATERIALIZED VIEW a_total AS SELECT count(*) FROM parcel_view;
           CREATE FUNCTION get_total() RETURNS bigint RETURN (TABLE a_total);
           CREATE FUNCTION get_total_of_string() RETURNS bigint LANGUAGE sql AS 'TABLE public.a_total';
           CREATE MATERIALIZED VIEW report AS SELECT get_total();
           CREATE MATERIALIZED VIEW string_report AS SELECT get_total_of_string()"""
    )
    import_database(shared_cluster, source_url, "--follow", "--jobs=1")
    execute_on(source_url, "INSERT INTO parcel VALUES (1)")
    for name in ("a_total", "report", "string_report"):
        execute_on(source_url, f"REFRESH MATERIALIZED VIEW {name}")
    shared_cluster.run("tenant", "cutover", "depot", "--from", source_url)

    assert read_all_relations(shared_cluster.get_url("depot", admin=True)) == read_all_relations(source_url)


@pytest.mark.parametrize("extra_column", ["0", "clock_timestamp()"])
def test_cutover_stores_no_fallback_of_a_function_that_catches_errors(shared_cluster, create_source, extra_column):
    """Each view reads the one that was created after it, which is the reverse of the order of the refreshes."""
    schema = """
        CREATE TABLE parcel (id int PRIMARY KEY);
        CREATE FUNCTION read_total(view_name text) RETURNS bigint LANGUAGE plpgsql AS $$
            DECLARE total bigint;
            BEGIN EXECUTE 'TABLE public.' || view_name INTO total; RETURN total;
            EXCEPTION WHEN OTHERS THEN RETURN -100; END $$;
        CREATE MATERIALIZED VIEW noise AS SELECT random(), read_total('total_0');"""
    for index in range(4):
        columns = f"read_total('total_{index + 1}') + 1 AS v, {extra_column}"
        schema += f"CREATE MATERIALIZED VIEW total_{index} AS SELECT {columns};"
    source_url = create_source(schema + "CREATE MATERIALIZED VIEW total_4 AS SELECT count(*) FROM parcel")
    import_database(shared_cluster, source_url, "--follow", "--jobs=1")
    url = shared_cluster.get_url("depot", admin=True)
    assert execute_on(url, "SELECT v, read_total FROM total_0, noise") == [(4, 4)]

    execute_on(source_url, "INSERT INTO parcel VALUES (1)")
    shared_cluster.run("tenant", "cutover", "depot", "--from", source_url)
    assert execute_on(url, "SELECT v, read_total FROM total_0, noise") == [(5, 5)]


def test_import_refuses_money_in_another_format(shared_cluster, monkeypatch):
    with tempfile.TemporaryDirectory(prefix="baton-locales-") as directory:
        os.chmod(directory, 0o755)
        run_program("localedef", "--inputfile=es_AR", "--charmap=UTF-8", f"{directory}/es_AR.UTF-8")
        with monkeypatch.context() as environment:
            environment.setitem(CLIENT_ENVIRONMENT, "LOCPATH", f"{directory}:/usr/lib/locale")
            with run_plain_postgres("postgres", lc_monetary="es_AR.UTF-8") as source_url:
                execute_on(source_url, "CREATE TABLE invoice AS SELECT 12.5::money AS amount")
                result = import_database(shared_cluster, source_url, check=False)
                assert result.returncode == 1 and "--set lc_monetary=es_AR.UTF-8" in result.stderr
                import_database(shared_cluster, make_conninfo(source_url, options="--lc_monetary=C"))

    assert shared_cluster.query("SELECT amount::numeric::text FROM invoice", name="depot") == [("12.50",)]
    shared_cluster.run("tenant", "delete", "depot", "--purge")


@pytest.mark.parametrize("server_url", [15], indirect=True)
def test_materialized_view_of_a_source_with_the_time_zone_of_its_machine(shared_cluster, create_source):
    source_url = make_conninfo(create_source("CREATE TABLE sale (id int)"), options="--TimeZone=localtime")
    execute_on(source_url, "CREATE MATERIALIZED VIEW day AS SELECT timestamptz '2026-01-01 22:00Z'::timestamp")
    import_database(shared_cluster, source_url)

    assert read_all_relations(shared_cluster.get_url("depot", admin=True)) == read_all_relations(source_url)


def test_default_role_bypasses_no_row_security(shared_cluster, create_source):
    source_url = create_source(SECURED_SCHEMA)
    import_database(shared_cluster, source_url)

    url = shared_cluster.get_url("depot")
    visible_row_counts = {"salary": 0, "contract": 0, "invoker_view": 0, "depot": 1, "depot_view": 1, "stored_depot": 1}
    for name in read_all_relations(source_url):
        expected = [(visible_row_counts[name],)] if name in visible_row_counts else "denied"
        assert try_query(url, f"SELECT count(*) FROM {name}") == expected, name
    assert try_query(url, "TABLE salary") == []
    for statement in ("TRUNCATE salary", "TRUNCATE contract"):
        assert try_query(url, statement) == "denied"
    for role in ("backup", "backup_operator", "feed", "analyst"):
        assert try_query(url, f"GRANT {role} TO app WITH SET true") == "denied"
        assert try_query(url, f"ALTER ROLE {role} LOGIN PASSWORD 'new'") == "denied"
    assert (
        try_query(url, "GRANT loader TO app WITH SET true; SET ROLE loader; SET session_replication_role = replica")
        == []
    )


@pytest.mark.parametrize("attributes", ["CONNECTION LIMIT 20", "CREATEROLE CREATEDB REPLICATION"])
def test_role_app_keeps_its_attributes(shared_cluster, create_source, attributes):
    source_url = create_source(
        f"DROP ROLE IF EXISTS app; CREATE ROLE app LOGIN {attributes}; GRANT USAGE ON SCHEMA public TO app"
    )
    import_database(shared_cluster, source_url)

    query = "SELECT rolcreaterole, rolcreatedb, rolreplication, rolconnlimit FROM pg_roles WHERE rolname = 'app'"
    assert execute_on(shared_cluster.get_url("depot"), query) == execute_on(source_url, query)


def test_online_import_from_another_tenant(shared_cluster):
    shared_cluster.create_tenant("origin", settings={"wal_level": "logical", "shared_buffers": "32MB"})
    source_url = shared_cluster.get_url("origin", admin=True)
    execute_on(source_url, VARIED_SCHEMA + CHANGE_ROWS)
    shared_cluster.run("tenant", "import", "copy", "--follow", "--from", source_url)
    execute_on(source_url, CHANGE_ROWS)
    shared_cluster.run("tenant", "cutover", "copy", "--from", source_url)

    assert read_all_relations(shared_cluster.get_url("copy", admin=True)) == read_all_relations(source_url)
    assert execute_on(source_url, "TABLE pg_replication_slots") == []
    with pytest.raises(psycopg.OperationalError, match="too many connections"):
        shared_cluster.query("SELECT", name="origin")


def test_cutover_compares_names_across_versions_and_encodings(shared_cluster, create_source):
    schema = r"""
        CREATE TYPE color AS ENUM (U&'gr\00FCn');
        CREATE TABLE "json_table" (id int PRIMARY KEY, "json" color);
        CREATE MATERIALIZED VIEW "system_user" AS SELECT 1"""
    source_url = create_source(schema, "ENCODING LATIN1 LOCALE_PROVIDER libc LOCALE 'C'")
    import_database(shared_cluster, source_url, "--follow", "--ignore-locale")

    assert "has all data" in shared_cluster.run("tenant", "cutover", "depot", "--from", source_url).stderr


def test_materialized_views_have_the_rows_of_the_source(shared_cluster, create_source):
    source_url = create_source("ALTER DATABASE depot SET timezone = 'America/New_York'")
    execute_on(
        source_url,
        """CREATE TABLE sale (id int PRIMARY KEY, sold_at timestamptz);
           INSERT INTO sale VALUES (1, '2026-01-01 22:00');
           CREATE FUNCTION get_rate() RETURNS int STABLE LANGUAGE sql AS 'SELECT 7';
           CREATE MATERIALIZED VIEW sale_day AS SELECT sold_at::date, get_rate() FROM sale GROUP BY id;
           CREATE VIEW day AS TABLE sale_day;
           CREATE MATERIALIZED VIEW last_day AS SELECT max(sold_at) FROM day""",
    )
    import_database(shared_cluster, source_url, "--follow")
    url = shared_cluster.get_url("depot")
    assert read_all_relations(url) == read_all_relations(source_url)

    execute_on(source_url, "INSERT INTO sale VALUES (2, '2026-02-01 22:00')")
    execute_on(source_url, "REFRESH MATERIALIZED VIEW sale_day; REFRESH MATERIALIZED VIEW last_day")
    shared_cluster.run("tenant", "cutover", "depot", "--from", source_url)
    assert read_all_relations(url) == read_all_relations(source_url)


def test_import_copies_the_materialized_views_of_a_schema_named_data(shared_cluster, create_source):
    source_url = create_source(
        """CREATE SCHEMA "DATA";
           CREATE MATERIALIZED VIEW "DATA".total AS SELECT 1 AS amount;
           CREATE MATERIALIZED VIEW "DATA".unpopulated AS SELECT 2 AS amount WITH NO DATA""",
    )
    import_database(shared_cluster, source_url)

    url = shared_cluster.get_url("depot")
    assert execute_on(url, 'TABLE "DATA".total') == [(1,)]
    assert execute_on(url, "SELECT matviewname FROM pg_matviews WHERE NOT ispopulated") == [("unpopulated",)]


def test_cutover_refuses_exchanged_enum_labels(shared_cluster, create_source):
    source_url = create_source(
        """CREATE TYPE state AS ENUM ('lost', 'found'); CREATE TABLE parcel (state state PRIMARY KEY);
           INSERT INTO parcel VALUES ('lost')"""
    )
    import_database(shared_cluster, source_url, "--follow")
    url = shared_cluster.get_url("depot", admin=True)
    exchange_labels = ";".join(
        f"ALTER TYPE state RENAME VALUE '{old}' TO '{new}'"
        for old, new in [("lost", "other"), ("found", "lost"), ("other", "found")]
    )
    execute_on(source_url, exchange_labels)
    result = shared_cluster.run("tenant", "cutover", "depot", "--from", source_url, check=False)
    assert result.returncode == 1 and "{found,lost} in the source" in result.stderr

    execute_on(url, exchange_labels)
    shared_cluster.run("tenant", "cutover", "depot", "--from", source_url)
    assert execute_on(url, "TABLE parcel") == [("found",)]


def test_trigger_of_a_partitioned_table_does_not_fire_for_the_copied_rows(shared_cluster, create_source):
    """A dump does not make such a trigger depend on the partitions' rows, so a parallel job could create it first."""
    schema = """
        CREATE TABLE ledger (id int);
        CREATE FUNCTION log_row() RETURNS trigger LANGUAGE plpgsql AS
            $$ BEGIN INSERT INTO public.ledger VALUES (NEW.id); RETURN NULL; END $$;"""
    for index in range(12):
        schema += f"""
            CREATE TABLE scan_{index} (id int) PARTITION BY LIST (id);
            CREATE TABLE scan_{index}_all PARTITION OF scan_{index} DEFAULT;
            INSERT INTO scan_{index} VALUES ({index});
            CREATE TRIGGER log_row AFTER INSERT ON scan_{index} FOR EACH ROW EXECUTE FUNCTION log_row();"""
    import_database(shared_cluster, create_source(schema), "--jobs=25")

    assert execute_on(shared_cluster.get_url("depot"), "TABLE ledger") == []


@pytest.mark.parametrize("server_url", [15], indirect=True)
def test_generated_columns_use_the_settings_of_the_source(shared_cluster, create_source):
    database_url = create_source(
        """ALTER DATABASE depot SET depot.label = 'north gate';
           CREATE TEXT SEARCH CONFIGURATION "parcel search" (COPY = german);
           CREATE FUNCTION describe_sale(timestamptz) RETURNS text IMMUTABLE LANGUAGE sql AS
               $$ SELECT concat_ws(' ', $1::date, current_setting('depot.label'), to_tsvector('Pakete')) $$;
           CREATE TABLE sale (
               id serial PRIMARY KEY, sold_at timestamptz DEFAULT '2026-01-01 22:00Z',
               description text GENERATED ALWAYS AS (describe_sale(sold_at)) STORED)"""
    )
    execute_on(database_url, """ALTER DATABASE depot SET default_text_search_config = 'public."parcel search"'""")
    source_url = make_conninfo(database_url, options="--TimeZone=Asia/Tokyo")
    execute_on(source_url, "INSERT INTO sale DEFAULT VALUES")
    import_database(shared_cluster, source_url, "--follow")
    execute_on(source_url, "INSERT INTO sale DEFAULT VALUES")
    shared_cluster.run("tenant", "cutover", "depot", "--from", source_url)

    descriptions = shared_cluster.query("SELECT description FROM sale", name="depot")
    assert descriptions == [("2026-01-02 north gate 'paket':1",)] * 2


@pytest.mark.parametrize("server_url", [17], indirect=True)
def test_import_refuses_a_view_of_an_unpopulated_view_before_the_copy(shared_cluster, create_source):
    source_url = create_source(
        """CREATE MATERIALIZED VIEW staging AS SELECT 1 AS id; CREATE VIEW staged AS TABLE staging;
           CREATE MATERIALIZED VIEW report AS TABLE staged; REFRESH MATERIALIZED VIEW staging WITH NO DATA"""
    )
    result = import_database(shared_cluster, source_url, check=False)
    assert result.returncode == 1 and "report reads" in result.stderr and "staging, which is not" in result.stderr

    execute_on(source_url, "REFRESH MATERIALIZED VIEW staging")
    import_database(shared_cluster, source_url)
    assert shared_cluster.query("TABLE report", name="depot") == [(1,)]


def test_import_refuses_generated_values_of_a_replaced_function(shared_cluster, create_source):
    source_url = create_source(
        """CREATE FUNCTION get_fee(int) RETURNS int IMMUTABLE RETURN $1 * 2;
           CREATE TABLE parcel (weight int, fee int GENERATED ALWAYS AS (get_fee(weight)) STORED);
           INSERT INTO parcel VALUES (1);
           CREATE OR REPLACE FUNCTION get_fee(int) RETURNS int IMMUTABLE RETURN $1 * 3"""
    )
    result = import_database(shared_cluster, source_url, check=False)
    assert result.returncode == 1 and "column fee of table public.parcel" in result.stderr

    execute_on(source_url, "UPDATE parcel SET weight = weight")
    import_database(shared_cluster, source_url)
    assert shared_cluster.query("TABLE parcel", name="depot") == [(1, 3)]


@pytest.mark.parametrize("server_url", [15], indirect=True)
def test_cutover_compares_the_rows_of_rewritten_tables(shared_cluster, create_source):
    changes = {
        "unlogged": "ALTER TABLE {0} SET UNLOGGED; INSERT INTO {0} VALUES (2, 'b'); ALTER TABLE {0} SET LOGGED",
        "converted": "ALTER TABLE {0} ALTER json TYPE text USING replace(json, 'é', 'è')",
        "replaced_column": "ALTER TABLE {0} DROP json; ALTER TABLE {0} ADD json text",
        "vacuumed": "VACUUM FULL {0}",
        "truncated": "TRUNCATE {0}; INSERT INTO {0} VALUES (3, 'ü')",
    }
    schema = "CREATE TABLE {0} (id int PRIMARY KEY, json text); INSERT INTO {0} VALUES (1, 'é');"
    source_url = create_source("".join(map(schema.format, changes)), "ENCODING LATIN1 LOCALE_PROVIDER libc LOCALE 'C'")
    import_database(shared_cluster, source_url, "--follow", "--ignore-locale")
    for table, statements in changes.items():
        execute_on(source_url, statements.format(table))
    cutover = ("tenant", "cutover", "depot", "--from", source_url)
    result = shared_cluster.run(*cutover, check=False)

    changed_tables = ["unlogged", "converted", "replaced_column"]
    assert result.returncode == 1
    assert [table for table in changes if f"table public.{table}" in result.stderr] == changed_tables
    for table in changed_tables:
        shared_cluster.query(changes[table].format(table).replace("json", '"json"'), name="depot", admin=True)
    shared_cluster.run(*cutover)
    assert read_all_relations(shared_cluster.get_url("depot")) == read_all_relations(source_url)


@pytest.mark.parametrize("server_url", [15], indirect=True)
def test_materialized_views_read_sequences_and_later_views_through_functions(shared_cluster, create_source):
    source_url = create_source(
        """CREATE TABLE parcel (id serial PRIMARY KEY);
           CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM parcel;
           CREATE FUNCTION add_total(bigint, int) RETURNS bigint LANGUAGE sql AS 'SELECT $1 + count FROM public.total';
           CREATE OPERATOR +# (function = add_total, leftarg = bigint, rightarg = int);
           CREATE AGGREGATE sum_total(int) (sfunc = add_total, stype = bigint, initcond = 0);
           CREATE MATERIALIZED VIEW operator_report AS SELECT 1::bigint +# 0 AS result;
           CREATE MATERIALIZED VIEW aggregate_report AS SELECT sum_total(1);
           CREATE MATERIALIZED VIEW last_id AS SELECT last_value, is_called FROM parcel_id_seq;
           CREATE MATERIALIZED VIEW unpopulated AS SELECT 1 / 0 WITH NO DATA"""
    )
    source_url = make_conninfo(source_url, options="--default_text_search_config=simple")
    import_database(shared_cluster, source_url, "--follow", "--jobs=1")
    views = ("total", "operator_report", "aggregate_report", "last_id")
    query = f"SELECT * FROM {', '.join(views)}"
    assert shared_cluster.query(query, name="depot", admin=True) == [(0, 1, 0, 1, False)]

    execute_on(source_url, "INSERT INTO parcel SELECT FROM generate_series(1, 3)")
    shared_cluster.run("tenant", "cutover", "depot", "--from", source_url)
    assert shared_cluster.query(query, name="depot", admin=True) == [(3, 4, 3, 3, True)]


@pytest.mark.parametrize("server_url", [17], indirect=True)
def test_materialized_views_that_together_exceed_the_lock_table(shared_cluster, create_source):
    # The advisory locks stand for those on many partitions, which take minutes to create.
    source_url = create_source(
        """CREATE FUNCTION take_locks(key int) RETURNS bigint LANGUAGE plpgsql AS
           'BEGIN RETURN (SELECT count(pg_advisory_xact_lock(key, id)) FROM generate_series(1, 5000) id); END'"""
    )
    for index in range(40):
        execute_on(source_url, f"CREATE MATERIALIZED VIEW total_{index} AS SELECT take_locks({index})")
    import_database(shared_cluster, source_url, "--follow")
    shared_cluster.run("tenant", "cutover", "depot", "--from", source_url)

    assert shared_cluster.query("TABLE total_39", name="depot", admin=True) == [(5000,)]


def test_import_with_a_text_search_configuration_that_the_database_lacks(shared_cluster):
    with run_plain_postgres("postgres", default_text_search_config="public.missing") as source_url:
        execute_on(source_url, "CREATE MATERIALIZED VIEW total AS SELECT 1")
        import_database(shared_cluster, source_url)

    assert shared_cluster.query("TABLE total", name="depot") == [(1,)]
    shared_cluster.run("tenant", "delete", "depot", "--purge")


@pytest.mark.parametrize("server_url", [15], indirect=True)
def test_import_routes_rows_by_the_hash_of_an_enum_array(shared_cluster, create_source):
    schema = """
        CREATE TYPE region AS ENUM ('north', 'south', 'east', 'west');
        CREATE TABLE tour (regions region[]) PARTITION BY HASH (regions);"""
    for index in range(4):
        schema += f"CREATE TABLE tour_{index} PARTITION OF tour FOR VALUES WITH (MODULUS 4, REMAINDER {index});"
    schema += "INSERT INTO tour SELECT ARRAY[a, b] FROM unnest(enum_range(NULL::region)) a, unnest(enum_range(a)) b"
    import_database(shared_cluster, create_source(schema))

    query = "SELECT count(*), count(*) FILTER (WHERE regions = '{north,west}') FROM tour"
    assert shared_cluster.query(query, name="depot") == [(16, 1)]


@pytest.mark.parametrize("server_url", [15], indirect=True)
def test_names_that_later_became_keywords_and_a_nondeterministic_collation(shared_cluster, create_source):
    source_url = create_source(
        """CREATE ROLE system_user;
           CREATE COLLATION ignore_case (provider = icu, locale = 'und-u-ks-level2', deterministic = false);
           CREATE TABLE system_user (system_user text PRIMARY KEY CHECK (system_user <> ''), json int);
           CREATE VIEW json AS SELECT system_user FROM system_user WHERE json = 1;
           CREATE TABLE courier (name text COLLATE ignore_case);
           CREATE TABLE depot (name text COLLATE ignore_case PRIMARY KEY, code int);
           CREATE INDEX ON courier (name);
           ALTER TABLE courier REPLICA IDENTITY FULL;
           GRANT CONNECT ON DATABASE depot TO system_user;
           INSERT INTO system_user VALUES ('ann', 1);
           INSERT INTO courier VALUES ('Ann'), ('ann'), ('Bob'), ('bob');
           INSERT INTO depot VALUES ('North', 1)"""
    )
    import_database(shared_cluster, source_url, "--follow")
    execute_on(
        source_url,
        """DELETE FROM courier WHERE name COLLATE "C" = 'ann';
           UPDATE courier SET name = 'BOB' WHERE name COLLATE "C" = 'bob';
           UPDATE depot SET name = 'NORTH', code = 2 WHERE name = 'north'""",
    )
    shared_cluster.run("tenant", "cutover", "depot", "--from", source_url)

    url = shared_cluster.get_url("depot", admin=True)
    assert execute_on(url, 'TABLE "json"') == [("ann",)]
    assert sorted(execute_on(url, "TABLE courier")) == [("Ann",), ("BOB",), ("Bob",)]
    assert execute_on(url, "SELECT * FROM depot WHERE name = 'north'") == [("NORTH", 2)]


@pytest.mark.parametrize("server_url", [15], indirect=True)
def test_import_refuses_a_column_that_only_the_child_generates(shared_cluster, create_source):
    source_url = create_source(
        """CREATE TABLE document (id int, half int);
           CREATE TABLE contract (half int GENERATED ALWAYS AS (id / 2) STORED) INHERITS (document)"""
    )
    result = import_database(shared_cluster, source_url, check=False)

    assert result.returncode == 1 and "public.contract.half" in result.stderr and "importing" not in result.stderr


def test_each_role_has_the_results_and_privileges_of_the_source(shared_cluster, create_source):
    source_url = create_source(
        VARIED_SCHEMA
        + CHANGE_ROWS
        + """
        CREATE ROLE dispatcher; CREATE ROLE driver IN ROLE dispatcher; CREATE ROLE visitor;
        CREATE ROLE auditor BYPASSRLS IN ROLE pg_read_all_data;
        CREATE TABLE note (author name, body json, title text);
        INSERT INTO note VALUES ('driver', '{}', 'Zebra'), ('dispatcher', '[]', 'Äpfel'), ('driver', '1', 'ärger');
        CREATE TRIGGER always AFTER INSERT ON note FOR EACH ROW EXECUTE FUNCTION log_change();
        CREATE TRIGGER replica AFTER INSERT ON note FOR EACH ROW EXECUTE FUNCTION log_change();
        ALTER TABLE note ENABLE ALWAYS TRIGGER always, ENABLE REPLICA TRIGGER replica, ENABLE ROW LEVEL SECURITY;
        CREATE POLICY own_notes ON note USING (author = current_user);
        CREATE VIEW first_title WITH (security_invoker) AS SELECT min(title) FROM note;
        GRANT SELECT ON note, first_title, route, spaced_parcel TO dispatcher;
        GRANT INSERT ON note, ledger TO driver;
        GRANT SELECT (id) ON parcel TO visitor;
        ALTER TABLE scan OWNER TO driver""",
        "LOCALE_PROVIDER icu ICU_LOCALE 'de'",
    )
    import_database(shared_cluster, source_url)
    statements = [f"SELECT t::text FROM {name} t ORDER BY 1" for name in read_all_relations(source_url)] + [
        "SELECT id FROM parcel ORDER BY 1",
        "INSERT INTO note VALUES (current_user) RETURNING author",
        "INSERT INTO note VALUES ('visitor')",
        "SELECT count(*) FROM ledger",
        "DELETE FROM scan",
    ]

    def run_statements(url):
        results = {}
        with psycopg.connect(url, autocommit=True) as connection:
            for role in ("dispatcher", "driver", "visitor", "auditor"):
                connection.execute(f"SET ROLE {role}")
                for statement in statements:
                    try:
                        cursor = connection.execute(statement)
                        results[role, statement] = cursor.fetchall() if cursor.description else cursor.rowcount
                    except psycopg.errors.InsufficientPrivilege:
                        results[role, statement] = "denied"
        # The ledger has a random key in each row that a trigger has added.
        del results["auditor", "SELECT t::text FROM ledger t ORDER BY 1"]
        return results

    assert run_statements(shared_cluster.get_url("depot", admin=True)) == run_statements(source_url)


def test_initial_superuser_that_becomes_app_still_bypasses_row_security(shared_cluster):
    with run_plain_postgres("postgres") as source_url:
        execute_on(
            source_url,
            """CREATE TABLE parcel AS SELECT 1 AS id;
               ALTER TABLE parcel ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
               CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM parcel;
               CREATE FUNCTION count_parcels() RETURNS bigint SECURITY DEFINER RETURN (SELECT count(*) FROM parcel)""",
        )
        import_database(shared_cluster, source_url, "--map-role=postgres=app")

    rows = shared_cluster.query("SELECT *, count_parcels() FROM total", name="depot", admin=True)
    shared_cluster.run("tenant", "delete", "depot", "--purge")
    assert rows == [(1, 1)]
