"""An import and its cutover compare or copy the state that neither a dump nor a subscription has."""

import concurrent.futures
import threading

import psycopg
import pytest

from support.pgbench_tables import execute_on
from support.plain_postgres import run_plain_postgres
from support.waiting import wait_until

EXCHANGE_LABELS = """
    ALTER TYPE state RENAME VALUE 'lost' TO 'other'; ALTER TYPE state RENAME VALUE 'found' TO 'lost';
    ALTER TYPE state RENAME VALUE 'other' TO 'found';"""
EXCHANGE_NAMES = "ALTER {0} a {1} c; ALTER {0} b {1} a; ALTER {0} c {1} b;"
QUOTED_TOKEN = 'é "(a,b)" \\ {NULL}\n'


@pytest.fixture
def run_on_depot(shared_cluster):
    """Returns a function that runs `tenant import` or `tenant cutover` for the tenant depot."""

    def run_command(command, source_url, *arguments, check=True):
        if command == "import":
            arguments += ("--set=shared_buffers=32MB",)
        return shared_cluster.run("tenant", command, "depot", "--from", source_url, *arguments, check=check)

    yield run_command
    shared_cluster.run("tenant", "delete", "depot", "--purge", check=False)


@pytest.fixture(params=[15, 17])
def source_url(request):
    with run_plain_postgres("postgres", is_version_15=request.param == 15, wal_level="logical") as url:
        yield url


@pytest.fixture
def origin_url(shared_cluster):
    shared_cluster.create_tenant("origin", settings={"wal_level": "logical", "shared_buffers": "32MB"})
    shared_cluster.query("CREATE TABLE scan (token text PRIMARY KEY)", name="origin")
    yield shared_cluster.get_url("origin", admin=True)
    shared_cluster.run("tenant", "delete", "origin", "--purge", check=False)


def insert_tagged_row(url, token):
    with psycopg.connect(url, client_encoding="UTF8") as connection:
        connection.execute("SELECT baton.tag_transaction(%s)", [token])
        connection.execute("INSERT INTO scan VALUES (%s)", [token])


def get_outcome(url, token):
    with psycopg.connect(url) as connection:
        return connection.execute("SELECT baton.get_outcome(%s)", [token]).fetchall()[0][0]


def test_cutover_compares_tables_whose_values_changed_without_a_rewrite(shared_cluster, source_url, run_on_depot):
    columns = {
        "label": "value state DEFAULT 'lost'",
        "nested_label": """value history DEFAULT '("{lost}")'""",
        "label_range": "value state_multirange DEFAULT '{[lost,lost]}'",
        "attribute": "value pair DEFAULT '(1,2)'",
        "column_type": "value timestamp DEFAULT localtimestamp(0)",
        "reverted_rename": "a int DEFAULT 1, b int DEFAULT 2",
        "object_name": "value regclass DEFAULT 'public.a'",
        "nested_function": "value int GENERATED ALWAYS AS (get_fee(id)) STORED",
        "unaffected": "value int GENERATED ALWAYS AS (get_weight(id)) STORED",
    }
    execute_on(
        source_url,
        """CREATE TYPE state AS ENUM ('lost', 'found'); CREATE DOMAIN states AS state[];
           CREATE TYPE history AS (states states); CREATE TYPE state_range AS RANGE (subtype = state);
           CREATE TYPE pair AS (a int, b int); CREATE SEQUENCE a; CREATE SEQUENCE b;
           CREATE FUNCTION get_rate() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2';
           CREATE FUNCTION get_fee(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 * public.get_rate()';
           CREATE FUNCTION get_weight(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1';"""
        + "".join(f"CREATE TABLE {table}_case (id int PRIMARY KEY, {text});" for table, text in columns.items()),
    )
    insert_rows = "".join(f"INSERT INTO {table}_case VALUES ({{0}});" for table in columns)
    execute_on(source_url, insert_rows.format(1))
    run_on_depot("import", source_url, "--follow")
    url = shared_cluster.get_url("depot", admin=True)
    exchange_columns = EXCHANGE_NAMES.format("TABLE reverted_rename_case RENAME", "TO")
    repeated_changes = f"""
        {EXCHANGE_LABELS} {EXCHANGE_NAMES.format("SEQUENCE", "RENAME TO")}
        ALTER TABLE column_type_case ALTER value TYPE timestamptz;
        CREATE OR REPLACE FUNCTION get_rate() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 3';"""
    execute_on(source_url, f"SET TimeZone = UTC; {repeated_changes} {exchange_columns}")
    execute_on(source_url, insert_rows.format(2))
    execute_on(source_url, f"{exchange_columns} ALTER TABLE attribute_case ALTER value DROP DEFAULT")
    execute_on(source_url, "ALTER TYPE pair DROP ATTRIBUTE b, ADD ATTRIBUTE b int")
    wait_until(lambda: execute_on(url, "SELECT id FROM unaffected_case WHERE id = 2"), "the replicated rows")
    execute_on(url, f"SET TimeZone = 'Asia/Tokyo'; {repeated_changes}")
    execute_on(url, "ALTER TABLE attribute_case ALTER value DROP DEFAULT")
    result = run_on_depot("cutover", source_url, check=False)

    assert result.returncode == 1
    assert [table for table in columns if f"public.{table}_case" not in result.stderr] == ["unaffected"], result.stderr
    execute_on(source_url, "".join(f"UPDATE {table}_case SET id = id;" for table in columns))
    run_on_depot("cutover", source_url)
    for table in columns:
        query = f"SELECT * FROM {table}_case ORDER BY id"
        assert execute_on(url, query) == execute_on(source_url, query)


@pytest.mark.parametrize("source_url", [17], indirect=True)
def test_cutover_of_views_that_became_unpopulated(shared_cluster, source_url, run_on_depot):
    execute_on(
        source_url,
        """CREATE MATERIALIZED VIEW staging AS SELECT 1 AS id; CREATE MATERIALIZED VIEW report AS TABLE staging;
           CREATE MATERIALIZED VIEW summary AS SELECT 2 AS id WITH NO DATA;
           CREATE MATERIALIZED VIEW unused AS TABLE summary WITH NO DATA""",
    )
    run_on_depot("import", source_url, "--follow")
    run_on_depot("cutover", source_url, "--check")
    execute_on(source_url, "REFRESH MATERIALIZED VIEW staging WITH NO DATA; REFRESH MATERIALIZED VIEW summary")
    check_result = run_on_depot("cutover", source_url, "--check", check=False)
    cutover_result = run_on_depot("cutover", source_url, check=False)
    execute_on(source_url, "REFRESH MATERIALIZED VIEW report WITH NO DATA")
    run_on_depot("cutover", source_url)

    list_populated_views = "SELECT relname FROM pg_class WHERE relkind = 'm' AND relispopulated"
    assert (check_result.returncode, shared_cluster.query(list_populated_views, name="depot")) == (1, [("summary",)])
    for result in (check_result, cutover_result):
        assert "staging, which is not populated" in result.stderr and "stopping writes" not in result.stderr


@pytest.mark.parametrize("follows_source", [False, True])
def test_import_keeps_the_outcomes_of_tokens(shared_cluster, origin_url, run_on_depot, follows_source):
    insert_tagged_row(origin_url, "purged")
    if follows_source:
        run_on_depot("import", origin_url, "--follow")
    execute_on(origin_url, "SELECT baton.purge_tokens('0')")
    insert_tagged_row(origin_url, QUOTED_TOKEN)
    assert get_outcome(origin_url, "interrupted") == "aborted"
    execute_on(
        origin_url,
        """DO $$ BEGIN FOR batch IN 1..21 LOOP
               PERFORM baton.tag_transaction(batch || '-' || n) FROM generate_series(1, 500) AS n; COMMIT;
           END LOOP; END $$""",
    )
    run_on_depot("cutover" if follows_source else "import", origin_url)
    shared_cluster.swap("depot")

    query = "SELECT token, is_committed, extract(epoch FROM resolved_at) FROM baton.tokens ORDER BY token"
    rows = shared_cluster.query(query, name="depot", admin=True)
    assert len(rows) == 10_503 and rows == execute_on(origin_url, query)
    url = shared_cluster.get_url("depot")
    assert get_outcome(url, QUOTED_TOKEN) == "committed"
    with pytest.raises(psycopg.errors.UniqueViolation, match="has already committed"):
        insert_tagged_row(url, QUOTED_TOKEN)
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="resolved as aborted"):
        insert_tagged_row(url, "interrupted")
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="has been purged"):
        get_outcome(url, "purged")


def test_outcome_of_a_later_token_is_unknown_until_the_cutover(shared_cluster, origin_url, run_on_depot):
    run_on_depot("import", origin_url, "--follow")
    insert_tagged_row(origin_url, "order")
    url = shared_cluster.get_url("depot")
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="until the cutover"):
        get_outcome(url, "order")

    run_on_depot("cutover", origin_url)
    assert [get_outcome(url, token) for token in ("order", "unused")] == ["committed", "aborted"]


def test_tokens_and_rows_are_of_one_snapshot(shared_cluster, origin_url, run_on_depot):
    is_imported = threading.Event()

    def insert_rows():
        with psycopg.connect(origin_url, autocommit=True) as connection:
            while not is_imported.wait(0.002):
                connection.execute(
                    "INSERT INTO scan SELECT id FROM gen_random_uuid() AS id, baton.tag_transaction(id::text)"
                )

    insert_tagged_row(origin_url, "first")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        writer = executor.submit(insert_rows)
        try:
            run_on_depot("import", origin_url)
        finally:
            is_imported.set()
        writer.result()

    url = shared_cluster.get_url("depot", admin=True)
    assert sorted(execute_on(url, "SELECT token FROM baton.tokens")) == sorted(execute_on(url, "TABLE scan"))


def test_import_refuses_a_role_that_cannot_read_existing_tokens(shared_cluster, origin_url, run_on_depot):
    owner_url = shared_cluster.get_url("origin")
    run_on_depot("import", owner_url)
    shared_cluster.run("tenant", "delete", "depot", "--purge")
    insert_tagged_row(owner_url, "first")
    result = run_on_depot("import", owner_url, check=False)
    assert result.returncode == 1 and "GRANT SELECT ON baton.tokens" in result.stderr and "pg_dump" not in result.stderr

    execute_on(origin_url, "GRANT SELECT ON baton.tokens TO app")
    run_on_depot("import", owner_url)
    assert get_outcome(shared_cluster.get_url("depot"), "first") == "committed"


def test_import_keeps_purged_tokens_in_another_encoding(shared_cluster, origin_url, run_on_depot):
    execute_on(origin_url, "CREATE DATABASE latin TEMPLATE template0 ENCODING LATIN1 LOCALE_PROVIDER libc LOCALE 'C'")
    latin_url = origin_url + "?dbname=latin&options=-c%20baton.tenant%3Dorigin"
    execute_on(latin_url, "CREATE EXTENSION baton; CREATE TABLE scan (token text)")
    insert_tagged_row(latin_url, "é")
    execute_on(latin_url, "SELECT baton.purge_tokens('0')")
    run_on_depot("import", latin_url, "--ignore-locale")

    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="has been purged"):
        get_outcome(shared_cluster.get_url("depot"), "é")
