"""After a move, each token has the outcome that it has in the source, or an error."""

import random
import re

import psycopg
import pytest
from psycopg import errors
from psycopg.conninfo import make_conninfo

from support.cluster import run_program
from support.pgbench_tables import execute_on
from support.plain_postgres import run_plain_postgres
from support.storage import get_value
from support.waiting import wait_until


def get_database_url(cluster, database, name="main", admin=False):
    return make_conninfo(cluster.get_url(name, admin), dbname=database, options=f"-c baton.tenant={name}")


def create_database(cluster, database, options=""):
    cluster.query(f"CREATE DATABASE {database} {options}")
    return get_database_url(cluster, database)


def get_outcomes(url, tokens):
    """An error counts as the outcome "purged" or "unknown"."""

    def get_outcome(token):
        try:
            return get_value(connection, "SELECT baton.get_outcome(%s)", [token])
        except errors.ObjectNotInPrerequisiteState as error:
            return error.diag.message_primary.split()[-1]

    with psycopg.connect(url, autocommit=True, client_encoding="UTF8") as connection:
        return {token: get_outcome(token) for token in tokens}


def add_random_tokens(url, seed, count):
    """Returns the outcome of each token. Half of the committed ones are purged."""
    generator, outcomes = random.Random(seed), {}
    with psycopg.connect(url, autocommit=True, client_encoding="UTF8") as connection:
        for outcome, function in (
            ("purged", "tag_transaction"),
            ("committed", "tag_transaction"),
            ("aborted", "get_outcome"),
        ):
            for _ in range(count):
                token = "".join(generator.choices("ab'\"\\.;$%\t\n\r\1é ", k=generator.choice([12, 500])))
                connection.execute(f"SELECT baton.{function}(%s)", [token])
                outcomes[token] = outcome
            if outcome == "purged":
                connection.execute("SELECT baton.purge_tokens('0')")
    return outcomes


@pytest.fixture(scope="module")
def outcomes(shared_cluster):
    shared_cluster.query("CREATE TABLE payment AS SELECT 1 AS id")
    return add_random_tokens(shared_cluster.get_url(), seed=0, count=120)


def restore_script(url, *dump_arguments, directory):
    run_program("pg_dump", "--file", directory / "dump.sql", *dump_arguments)
    return run_program("psql", "--set=ON_ERROR_STOP=1", "--file", directory / "dump.sql", url)


@pytest.mark.parametrize(
    "database, argument",
    [
        ("plain", "--no-owner"),
        ("one_table", "--table=payment"),
        ("latin", "--encoding=LATIN1"),
        ("inserts", "--inserts"),
    ],
)
def test_script_adds_its_tokens_to_those_of_the_target(shared_cluster, outcomes, tmp_path, database, argument):
    url = create_database(shared_cluster, database)
    expected_outcomes = outcomes | {"unused": "aborted"} | add_random_tokens(url, seed=1, count=40)
    restore_script(url, argument, shared_cluster.get_url(), directory=tmp_path)

    aborted_token = next(token for token, outcome in outcomes.items() if outcome == "aborted")
    with psycopg.connect(url, client_encoding="UTF8") as connection, pytest.raises(errors.ObjectNotInPrerequisiteState):
        connection.execute("SELECT baton.tag_transaction(%s)", [aborted_token])
    assert get_outcomes(url, expected_outcomes) == expected_outcomes


def test_parallel_dump_restores_its_tokens_into_a_database_from_template0(shared_cluster, outcomes, tmp_path):
    url = create_database(shared_cluster, "bare", "TEMPLATE template0")
    run_program("pg_dump", "--format=directory", "--jobs=2", "--file", tmp_path / "dump", shared_cluster.get_url())
    run_program("pg_restore", "--jobs=2", "--dbname", url, tmp_path / "dump")
    admin_url = get_database_url(shared_cluster, "bare", admin=True)
    repetition = run_program(
        "pg_restore", "--data-only", "--disable-triggers", "--dbname", admin_url, tmp_path / "dump"
    )

    assert repetition.stderr == ""
    assert get_outcomes(url, [*outcomes, "unused"]) == outcomes | {"unused": "aborted"}


@pytest.mark.parametrize(
    "source_encoding, target_encoding", [("UTF8", "LATIN1"), ("LATIN9", "UTF8"), ("LATIN1", "EUC_JP")]
)
def test_purged_tokens_survive_another_encoding(shared_cluster, tmp_path, source_encoding, target_encoding):
    options = "TEMPLATE template0 LOCALE_PROVIDER libc LOCALE 'C' ENCODING"
    source_url = create_database(shared_cluster, f"from_{source_encoding.lower()}", f"{options} {source_encoding}")
    url = create_database(shared_cluster, f"to_{target_encoding.lower()}", f"{options} {target_encoding}")
    execute_on(source_url, "CREATE EXTENSION baton")
    expected_outcomes = add_random_tokens(source_url, seed=2, count=10) | {"inutilisé": "aborted"}
    restore_script(url, "--encoding=UTF8", source_url, directory=tmp_path)

    assert get_outcomes(url, expected_outcomes) == expected_outcomes


@pytest.mark.parametrize("database, argument", [("selected_copy", "--no-owner"), ("selected_inserts", "--inserts")])
def test_outcome_is_unknown_after_a_restore_of_one_table(shared_cluster, outcomes, tmp_path, database, argument):
    url = create_database(shared_cluster, database)
    run_program("pg_dump", "--format=custom", argument, "--file", tmp_path / "dump", shared_cluster.get_url())
    run_program("pg_restore", "--table=payment", "--schema-only", "--dbname", url, tmp_path / "dump")
    assert get_outcomes(url, ["before"]) == {"before": "aborted"}

    run_program("pg_restore", "--table=payment", "--data-only", "--dbname", url, tmp_path / "dump")
    assert set(get_outcomes(url, outcomes).values()) == {"unknown"}
    copy_url = create_database(shared_cluster, f"copy_of_{database}")
    restore_script(copy_url, url, directory=tmp_path)
    assert get_outcomes(copy_url, ["before", "unused"]) == {"before": "aborted", "unused": "unknown"}

    run_program("pg_restore", "--data-only", "--dbname", url, tmp_path / "dump")
    assert get_outcomes(url, [*outcomes, "unused"]) == outcomes | {"unused": "aborted"}


def test_outcome_is_unknown_after_an_unpatched_pg_dump(shared_cluster, outcomes, tmp_path):
    """Debian 12 has no pg_dump 17, so this removes from a script what patch 94 has added."""
    url = create_database(shared_cluster, "unpatched", "TEMPLATE template0")
    script = run_program("pg_dump", "--exclude-extension=baton", shared_cluster.get_url()).stdout
    (tmp_path / "dump.sql").write_text(re.sub(r"(pg_source_tokens)_\d+", r"\1", script))

    for token in ("first", "second"):
        assert "lacks the transaction tokens" in run_program("psql", "--file", tmp_path / "dump.sql", url).stderr
        assert get_outcomes(url, [token]) == {token: "unknown"}
        with pytest.raises(errors.ActiveSqlTransaction):
            execute_on(url, "BEGIN; SET outcome_tokens.complete = on")
        execute_on(url, "SET outcome_tokens.complete = on")
        assert get_outcomes(url, [token]) == {token: "aborted"}


def test_dump_without_rows_of_tagged_transactions_has_no_marker(shared_cluster, outcomes):
    url = create_database(shared_cluster, "untagged")
    assert get_outcomes(url, ["unused"]) == {"unused": "aborted"}

    assert "pg_source_tokens" not in run_program("pg_dump", url).stdout
    assert "pg_source_tokens" not in run_program("pg_dump", "--schema-only", shared_cluster.get_url()).stdout


@pytest.mark.parametrize("streaming", ["off", "on", "parallel"])
def test_outcome_is_unknown_once_a_subscription_delivers_tagged_rows(shared_cluster, streaming):
    name = f"streaming_{streaming}"
    settings = {"wal_level": "logical", "logical_decoding_work_mem": "64kB", "shared_buffers": "32MB"}
    shared_cluster.create_tenant(name, settings=settings)
    source_url = shared_cluster.get_url(name, admin=True)
    execute_on(source_url, "CREATE TABLE payment AS SELECT 0 AS id; CREATE PUBLICATION feed FOR ALL TABLES")

    def wait_for_payment(url, payment_id):
        wait_until(lambda: execute_on(url, "SELECT max(id) FROM payment") == [(payment_id,)], "the subscriber")

    def subscribe(database):
        execute_on(source_url, f"CREATE DATABASE {database}")
        execute_on(source_url, f"SELECT pg_create_logical_replication_slot('{database}', 'pgoutput')")
        url = get_database_url(shared_cluster, database, name, admin=True)
        execute_on(
            url,
            f"""CREATE TABLE payment (id int); CREATE SUBSCRIPTION {database} CONNECTION '{source_url}'
                PUBLICATION feed WITH (create_slot = false, streaming = {streaming})""",
        )
        return url

    def get_outcome_after_payment(payment_id, is_tagged):
        tag = f"SELECT baton.tag_transaction('{payment_id}');" if is_tagged else ""
        execute_on(source_url, f"{tag} INSERT INTO payment SELECT {payment_id} FROM generate_series(1, 2000)")
        wait_for_payment(early_url, payment_id)
        return get_outcomes(early_url, [str(payment_id)])[str(payment_id)]

    early_url = subscribe("early")
    assert get_outcome_after_payment(1, is_tagged=False) == "aborted"
    assert get_outcome_after_payment(2, is_tagged=True) == "unknown"
    late_url = subscribe("late")
    wait_for_payment(late_url, 2)
    assert get_outcomes(late_url, ["2"]) == {"2": "unknown"}
    execute_on(early_url, "SET outcome_tokens.complete = on")
    assert get_outcome_after_payment(3, is_tagged=True) == "aborted"


@pytest.mark.parametrize("delivery", ["stream", "two_phase", "copy", "dump"])
def test_outcome_is_unknown_behind_a_database_that_has_received_tagged_rows(shared_cluster, delivery):
    name = f"cascade_{delivery}"
    settings = {"wal_level": "logical", "shared_buffers": "32MB", "max_prepared_transactions": "4"}
    shared_cluster.create_tenant(name, settings=settings)
    urls = {role: get_database_url(shared_cluster, role, name, admin=True) for role in ("source", "middle", "target")}
    for role, url in urls.items():
        execute_on(shared_cluster.get_url(name, admin=True), f"CREATE DATABASE {role}")
        execute_on(
            url, "CREATE EXTENSION IF NOT EXISTS baton; CREATE TABLE scan (id int); CREATE TABLE parcel (id int)"
        )

    def subscribe(role, publisher, tables, is_two_phase=False):
        execute_on(urls[publisher], f"CREATE PUBLICATION feed FOR TABLE {tables}")
        execute_on(urls[publisher], f"SELECT pg_create_logical_replication_slot('{role}', 'pgoutput')")
        connection_text = urls[publisher].replace("'", "''")
        execute_on(
            urls[role],
            f"CREATE SUBSCRIPTION {role} CONNECTION '{connection_text}' PUBLICATION feed "
            f"WITH (create_slot = false, two_phase = {is_two_phase})",
        )
        statement = """SELECT bool_and(srsubstate = 'r' AND subtwophasestate <> 'p')
                       FROM pg_subscription_rel JOIN pg_subscription ON srsubid = oid"""
        wait_until(lambda: execute_on(urls[role], statement) == [(True,)], f"the initial copy of {role}")

    subscribe("target", "middle", "parcel")
    if delivery in ("stream", "two_phase"):
        subscribe("middle", "source", "scan, parcel", is_two_phase=delivery == "two_phase")
    for table in ("scan", "parcel"):
        statement = f"INSERT INTO {table} SELECT 1 FROM baton.tag_transaction('{table}')"
        if delivery == "two_phase":
            execute_on(urls["source"], f"BEGIN; {statement}; PREPARE TRANSACTION 'insertion'")
            statement = "COMMIT PREPARED 'insertion'"
        execute_on(urls["source"], statement)
    if delivery == "copy":
        subscribe("middle", "source", "scan, parcel")
    if delivery == "dump":
        dump = run_program("pg_dump", "--data-only", "--exclude-extension=baton", urls["source"]).stdout
        run_program("psql", "-Xq", "-vON_ERROR_STOP=1", urls["middle"], input=dump)
    wait_until(lambda: execute_on(urls["target"], "TABLE parcel"), "the row in target")

    for role in ("middle", "target"):
        assert get_outcomes(urls[role], ["parcel"]) == {"parcel": "unknown"}


def test_dump_with_tokens_restores_into_stock_postgres(shared_cluster, outcomes, tmp_path):
    with run_plain_postgres("app") as url:
        restore_script(url, shared_cluster.get_url(), directory=tmp_path)
        assert execute_on(url, "TABLE payment") == [(1,)]


def test_restore_keeps_a_final_verdict_and_refuses_invalid_rows(shared_cluster):
    with psycopg.connect(create_database(shared_cluster, "verdicts"), autocommit=True) as connection:
        warnings = []
        connection.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
        assert get_value(connection, "SELECT baton.get_outcome('a')") == "aborted"
        connection.execute("SET outcome_tokens.restore = 'a\tt\t2020-01-01'")
        assert get_value(connection, "SELECT baton.get_outcome('a')") == "aborted" and "differs" in warnings[0]
        for row in ("b", "\tt\tinfinity", "\\N\tt\tepoch", "b\t\\N\tepoch", "b" * 1025 + "\tt\tepoch"):
            with pytest.raises(psycopg.DataError):
                connection.execute(f"SET outcome_tokens.restore = '{row}'")


def test_dump_by_a_role_that_may_not_read_tokens_warns(shared_cluster, outcomes):
    shared_cluster.query("CREATE ROLE reader; GRANT SELECT ON payment TO reader", admin=True)
    result = run_program("pg_dump", "--role=reader", shared_cluster.get_url(admin=True))

    assert "omits baton.tokens" in result.stderr and "outcome_tokens" not in result.stdout
    copy = run_program(
        "psql", "-c", "SET ROLE reader; COPY baton.tokens TO STDOUT", shared_cluster.get_url(admin=True), check=False
    )
    assert "permission denied" in copy.stderr


def test_publication_of_a_database_from_template0_omits_tokens(shared_cluster):
    shared_cluster.create_tenant("published", settings={"wal_level": "logical"})
    shared_cluster.query("CREATE DATABASE bare TEMPLATE template0", name="published")
    url = get_database_url(shared_cluster, "bare", "published", admin=True)
    execute_on(url, "CREATE TABLE payment (id int); CREATE PUBLICATION feed FOR ALL TABLES")
    execute_on(url, "SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
    execute_on(url, "CREATE EXTENSION baton; SELECT baton.tag_transaction('a'); INSERT INTO payment VALUES (1)")
    execute_on(url, "SELECT baton.get_outcome('b'), baton.purge_tokens('0')")

    assert execute_on(url, "SELECT tablename FROM pg_publication_tables") == [("payment",)]
    list_message_types = """SELECT string_agg(chr(get_byte(data, 0)), '') FROM pg_logical_slot_get_binary_changes(
                              'feed', NULL, NULL, 'proto_version', '1', 'publication_names', 'feed')"""
    assert execute_on(url, list_message_types) == [("BRIC",)]
