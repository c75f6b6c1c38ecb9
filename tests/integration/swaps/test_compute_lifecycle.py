"""What agents do besides swaps: credentials, parameters, replicas, suspension, handover and admission."""

import itertools
import os
import re
import signal
import struct
import time

import psutil
import psycopg
import pytest

from support.load import WriteLoad
from support.processes import (
    find_processes,
    freeze_tree,
    is_running,
    kill_tree,
    list_process_tree,
    resume_processes,
    send_signal,
)
from support.rpc import call_node
from support.waiting import wait_until


def try_query(cluster, statement, **options):
    """Returns None if a swap or a restart interrupted the statement."""
    try:
        return cluster.query(statement, **options)
    except psycopg.OperationalError:
        return None


def wait_for_parameter(cluster, name, parameter, expected, **options):
    statement = f"SHOW {parameter}"
    wait_until(lambda: try_query(cluster, statement, name=name, **options) == [(expected,)], f"{parameter}={expected}")


def wait_for_suspension(cluster, name):
    def count_suspensions():
        logs = "".join(cluster.read_log(agent["id"]) for agent in cluster.list_nodes("agent"))
        return len(re.findall(f"{name}: term {term} ended: suspended", logs))

    term = cluster.get_tenant(name)["term"]
    wait_until(count_suspensions, f"the suspension of {name}")
    return term


def check_stays_running(cluster, name):
    """A tenant that idles with the same timeout shows that enough time has passed."""
    term = cluster.wait_for_primary(name)["term"]
    cluster.create_tenant(f"{name}_idle", "--suspend-after=1s")
    for _ in range(2):
        cluster.query("CREATE TEMPORARY TABLE touch ()", name=f"{name}_idle")
        wait_for_suspension(cluster, f"{name}_idle")
    assert cluster.get_tenant(name)["primary"] and cluster.get_tenant(name)["term"] == term


def test_password_set_by_the_user_survives_swaps_until_rotation(shared_cluster):
    cluster = shared_cluster
    cluster.create_tenant("passwords")
    original_url = cluster.get_url("passwords")
    cluster.query("ALTER ROLE app PASSWORD 'chosen by the user'", name="passwords")
    cluster.swap("passwords")
    psycopg.connect(original_url, password="chosen by the user").close()
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        psycopg.connect(original_url)

    cluster.run("tenant", "set", "passwords", "--rotate-passwords")
    wait_until(lambda: try_query(cluster, "SELECT 1", name="passwords"), "the rotated password")
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        psycopg.connect(original_url, password="chosen by the user")


def test_branch_gets_its_own_name_and_passwords(shared_cluster):
    cluster = shared_cluster
    cluster.create_tenant("trunk")
    cluster.query("BEGIN; CREATE TABLE prepared_table (); PREPARE TRANSACTION 'inherited'", name="trunk")
    cluster.run("tenant", "branch", "trunk", "twig")
    assert cluster.query("SELECT current_database(), gid FROM pg_prepared_xacts", name="twig") == [
        ("twig", "inherited")
    ]
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        psycopg.connect(cluster.get_url("trunk"), dbname="twig")


def test_parameter_is_reloaded_or_causes_one_planned_swap(shared_cluster):
    cluster = shared_cluster
    cluster.create_tenant("tuned")
    term = cluster.wait_for_primary("tuned")["term"]
    cluster.run("tenant", "set", "tuned", "work_mem=17MB")
    wait_for_parameter(cluster, "tuned", "work_mem", "17MB")
    assert cluster.get_tenant("tuned")["term"] == term
    cluster.run("tenant", "set", "tuned", "shared_buffers=48MB")
    wait_for_parameter(cluster, "tuned", "shared_buffers", "48MB")
    assert cluster.get_tenant("tuned")["term"] == term + 1


def test_tenant_survives_a_superuser_locking_the_agent_out(shared_cluster):
    cluster = shared_cluster
    cluster.create_tenant("locked")
    cluster.query("ALTER ROLE baton_agent NOLOGIN", name="locked", admin=True)
    cluster.swap("locked")
    assert cluster.query("SELECT 1", name="locked") == [(1,)]


def freeze_replay(pid):
    send_signal(find_processes(pid, "startup"), signal.SIGSTOP)


@pytest.mark.parametrize("fail", [kill_tree, freeze_tree, freeze_replay])
def test_failed_replica_is_replaced(shared_cluster, fail):
    cluster, name = shared_cluster, f"replica_{fail.__name__}"
    cluster.create_tenant(name, "--replicas=1")
    cluster.query("CREATE TABLE numbers AS SELECT 7 AS number", name=name)
    (replica,) = cluster.get_tenant(name)["replicas"]
    processes = list_process_tree(replica["pid"])
    fail(replica["pid"])
    wait_until(lambda: not any(map(is_running, processes)), "the exit of the replica")
    assert cluster.query("SELECT number, pg_is_in_recovery() FROM numbers", name=name, replica=True) == [(7, True)]


def test_replica_follows_raised_and_lowered_limits(shared_cluster):
    cluster = shared_cluster
    cluster.create_tenant("limits", "--replicas=1")
    cluster.query("CREATE TABLE steps (max_connections text)", name="limits")
    for value in ("400", "50"):
        cluster.run("tenant", "set", "limits", f"max_connections={value}")
        wait_for_parameter(cluster, "limits", "max_connections", value)
        cluster.query("INSERT INTO steps VALUES (%s)", [value], name="limits")
        statement = f"SELECT 1 FROM steps WHERE max_connections = '{value}'"
        wait_until(lambda: try_query(cluster, statement, name="limits", replica=True), f"the row {value} on a replica")


def test_replica_count_changes_online(shared_cluster):
    cluster = shared_cluster
    cluster.create_tenant("scaled")
    for count in (3, 0):
        cluster.run("tenant", "set", "scaled", f"--replicas={count}")
        wait_until(lambda: len(cluster.get_tenant("scaled")["replicas"]) == count, f"{count} replicas")


def test_deletion_removes_processes_and_directories(shared_cluster):
    cluster = shared_cluster
    cluster.create_tenant("doomed", "--replicas=1")
    tenant = cluster.wait_for_primary("doomed")
    computes = [tenant["primary"], *tenant["replicas"]]
    processes = [process for compute in computes for process in list_process_tree(compute["pid"])]
    cluster.run("tenant", "delete", "doomed")
    wait_until(lambda: not any(map(is_running, processes)), "the exit of the computes")
    wait_until(lambda: not any(os.path.exists(compute["data_dir"]) for compute in computes), "directory removal")


def test_idle_tenant_is_suspended_and_resumes_on_connection(shared_cluster):
    cluster = shared_cluster
    cluster.create_tenant("sleepy", "--suspend-after=1s")
    with cluster.connect("sleepy") as connection:
        connection.execute("CREATE UNLOGGED TABLE empty (id int PRIMARY KEY); CREATE TABLE kept AS SELECT 7")
        pid = cluster.wait_for_primary("sleepy")["primary"]["pid"]
    term = wait_for_suspension(cluster, "sleepy")
    wait_until(lambda: not psutil.pid_exists(pid), "the exit of the compute")
    assert cluster.get_tenant("sleepy")["primary"] is None
    assert cluster.query("SELECT *, baton.get_term() FROM kept", name="sleepy") == [(7, term + 1)]


@pytest.mark.parametrize("statement", ["BEGIN", "LISTEN news", "CREATE TEMPORARY TABLE pinned ()"])
def test_session_that_needs_its_compute_prevents_a_suspension(shared_cluster, statement):
    name = f"after_{statement.split()[0].lower()}"
    shared_cluster.create_tenant(name)
    with shared_cluster.connect(name) as connection:
        connection.execute(statement)
        shared_cluster.run("tenant", "set", name, "--suspend-after=1s")
        check_stays_running(shared_cluster, name)
        connection.execute("SELECT 1")


def test_idle_sessions_outlast_a_suspension(new_cluster):
    cluster = new_cluster
    cluster.start("--proxies=2")
    cluster.create_tenant("pooled")
    ports = psycopg.conninfo.conninfo_to_dict(cluster.get_url("pooled"))["port"].split(",")
    with (
        cluster.connect("pooled", host=cluster.host, port=ports[0]) as connection,
        cluster.connect("pooled", host=cluster.host, port=ports[1]) as other_connection,
    ):
        connection.execute("SET work_mem = '7MB'; PREPARE get_setting AS SELECT current_setting('work_mem')")
        cluster.run("tenant", "set", "pooled", "--suspend-after=1s")
        term = wait_for_suspension(cluster, "pooled")
        cluster.run("tenant", "set", "pooled", "--suspend-after=0")
        # A proxy waits 5 s for the keepers to report a suspension.
        time.sleep(7)
        assert cluster.get_tenant("pooled")["term"] == term
        assert connection.execute("EXECUTE get_setting").fetchall() == [("7MB",)]
        statement = (
            f"SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid = {other_connection.info.backend_pid}"
        )
        wait_until(lambda: connection.execute(statement).fetchall(), "the other session on the new primary")
        with pytest.raises(psycopg.OperationalError):
            other_connection.execute("SELECT pg_sleep(10)")


def test_dead_rows_of_short_terms_add_up_to_an_autovacuum(shared_cluster):
    cluster = shared_cluster
    cluster.create_tenant("churn", "--suspend-after=1s")
    cluster.query(
        """CREATE TABLE items WITH (autovacuum_vacuum_threshold = 250, autovacuum_vacuum_scale_factor = 0,
                                    autovacuum_vacuum_insert_threshold = -1)
           AS SELECT generate_series(1, 1000) AS id""",
        name="churn",
    )
    # VACUUM alone sets relallvisible. No single term reaches the threshold.
    for limit in (100, 200, 300):
        assert cluster.query("SELECT relallvisible FROM pg_class WHERE relname = 'items'", name="churn") == [(0,)]
        cluster.query(f"DELETE FROM items WHERE id <= {limit}", name="churn")
        wait_for_suspension(cluster, "churn")
    statement = "SELECT relallvisible > 0, reltuples FROM pg_class WHERE relname = 'items'"
    assert cluster.query(statement, name="churn") == [(True, 700)]


def test_autovacuum_visits_every_database_before_a_suspension(shared_cluster):
    cluster = shared_cluster
    cluster.create_tenant("customers", settings={"shared_buffers": "64MB"})
    databases = [f"customer_{index}" for index in range(30)]

    def query_database(database, statement):
        return cluster.query(
            statement, name="customers", admin=True, dbname=database, options="-c baton.tenant=customers"
        )

    query_database("template1", "CREATE TABLE item AS SELECT generate_series(1, 2000)")
    for database in databases:
        query_database("postgres", f"CREATE DATABASE {database}")
    for database in databases:
        query_database(database, "DELETE FROM item; SELECT pg_stat_force_next_flush()")
    cluster.run("tenant", "set", "customers", "--suspend-after=1s")
    wait_for_suspension(cluster, "customers")
    assert {query_database(database, "SELECT pg_relation_size('item')")[0] for database in databases} == {(0,)}


def test_wraparound_protection_runs_although_every_term_is_short(shared_cluster):
    cluster = shared_cluster
    cluster.create_tenant("aging", settings={"autovacuum_freeze_max_age": "100000", "shared_buffers": "32MB"})
    cluster.query(
        """CREATE TABLE items (id int);
           DO $$ BEGIN FOR i IN 1..110000 LOOP
             BEGIN INSERT INTO items VALUES (i); RAISE no_data_found; EXCEPTION WHEN no_data_found THEN END;
           END LOOP; END $$""",
        name="aging",
    )

    def swap_until_frozen():
        cluster.swap("aging")
        return cluster.query("SELECT max(age(datfrozenxid)) < 100000 FROM pg_database", name="aging") == [(True,)]

    wait_until(swap_until_frozen, "a vacuum of every database", interval=2)


def test_table_counters_survive_a_crash(shared_cluster):
    cluster = shared_cluster
    cluster.create_tenant("counted", settings={"autovacuum": "off"})
    cluster.query("CREATE TABLE items AS SELECT generate_series(1, 54321) AS id", name="counted")
    # The counters are 64-bit little-endian integers, and 54321 is 0xd431.
    saved = "SELECT 1 FROM baton_agent.saved_state WHERE position('\\x31d4000000000000' IN value) > 0"
    options = {"name": "counted", "admin": True, "dbname": "postgres", "options": "-c baton.tenant=counted"}
    wait_until(lambda: cluster.query("SELECT to_regnamespace('baton_agent')", **options) != [(None,)], "the schema")
    wait_until(lambda: cluster.query(saved, **options), "the agent to save the counters")
    cluster.kill_primary("counted")
    statement = "SELECT n_mod_since_analyze FROM pg_stat_user_tables WHERE relname = 'items'"
    wait_until(lambda: try_query(cluster, statement, name="counted") == [(54321,)], "the restored counter")


def test_list_of_hot_pages_puts_reused_pages_before_appended_ones(shared_cluster):
    cluster = shared_cluster
    cluster.create_tenant("ranked", settings={"autovacuum": "off", "shared_buffers": "256MB"})
    options = {"name": "ranked", "admin": True, "dbname": "postgres", "options": "-c baton.tenant=ranked"}
    with cluster.connect(**options) as connection:
        wait_until(lambda: connection.execute("SELECT to_regnamespace('baton_agent')").fetchone()[0], "the schema")
        connection.execute("CREATE TABLE appended (id int) WITH (fillfactor = 10)")
        connection.execute("CREATE TABLE reused WITH (fillfactor = 10) AS SELECT generate_series(1, 60000) id")
        names = dict(connection.execute("SELECT relfilenode, relname FROM pg_class WHERE relkind = 'r'"))

        def list_tables_in_loading_order():
            connection.execute("INSERT INTO appended SELECT generate_series(1, 5000)")
            connection.execute("SELECT count(*) FROM reused;" * 4)
            (value,) = connection.execute("SELECT baton_agent.export_hot_pages()").fetchone()
            extents = struct.iter_unpack("<8xIH10xQ", value[4:])
            pages = [(names.get(relation), mask) for relation, fork, mask in extents if fork == 0]
            # Of the appended table, only the last page of the previous round is used again.
            tables = [name for name, mask in pages if name in ("appended", "reused") and mask.bit_count() > 8]
            return [name for name, _ in itertools.groupby(tables)]

        assert list_tables_in_loading_order() == ["appended", "reused"]
        # The agent's own export can lower the usage counts in between.
        wait_until(lambda: list_tables_in_loading_order() == ["reused", "appended"], "the order", timeout=5)


def test_busy_tenants_hot_pages_are_loaded_after_a_swap(shared_cluster):
    cluster = shared_cluster
    cluster.create_tenant("warm", settings={"autovacuum": "off", "shared_buffers": "256MB"})
    cluster.query("CREATE EXTENSION pg_buffercache", name="warm", admin=True)
    for table in ("hot", "dropped", "truncated", "cold"):
        cluster.query(
            f"CREATE TABLE {table} WITH (fillfactor = 10) AS SELECT generate_series(1, 60000) id", name="warm"
        )
    cluster.swap("warm")
    options = {"name": "warm", "admin": True, "dbname": "postgres", "options": "-c baton.tenant=warm"}

    def read_until_saved():
        cluster.query(
            "; ".join(f"SELECT count(*) FROM {table}" for table in ("hot", "dropped", "truncated")), name="warm"
        )
        return cluster.query(
            "SELECT 1 FROM baton_agent.saved_state WHERE name = 'hot_pages' AND value <> ''", **options
        )

    wait_until(read_until_saved, "the list of hot pages", interval=0)
    cluster.query("DROP TABLE dropped; DELETE FROM truncated WHERE id > 100", name="warm")
    cluster.query("VACUUM truncated", name="warm")
    cluster.swap("warm")

    def count_pages(table):
        """Returns the number of pages that are not in shared buffers, and of those that are."""
        statement = """SELECT pg_relation_size(%(table)s) / 8192 - count(*), count(*) FROM pg_buffercache
                       WHERE relfilenode = pg_relation_filenode(%(table)s) AND relforknumber = 0"""
        return cluster.query(statement, {"table": table}, name="warm", admin=True)[0]

    wait_until(lambda: count_pages("hot")[0] == count_pages("truncated")[0] == 0, "the hot pages")
    assert count_pages("cold")[1] == 0
    assert cluster.query("SELECT (SELECT count(*) FROM hot), count(*) FROM truncated", name="warm") == [(60000, 100)]


def test_tenant_starts_with_more_prepared_transactions_than_its_limit(shared_cluster):
    cluster = shared_cluster
    cluster.create_tenant("prepared")
    for index in range(3):
        cluster.query(f"BEGIN; CREATE TABLE t{index} (); PREPARE TRANSACTION 'p{index}'", name="prepared")
    cluster.run("tenant", "set", "prepared", "max_prepared_transactions=0")
    wait_for_parameter(cluster, "prepared", "max_prepared_transactions", "3")
    for index in range(3):
        cluster.query(f"COMMIT PREPARED 'p{index}'", name="prepared")
    cluster.swap("prepared")
    assert cluster.query("SELECT current_setting('max_prepared_transactions'), 't2'::regclass", name="prepared") == [
        ("0", "t2")
    ]


def test_stopping_agent_hands_its_primary_over(cluster):
    with WriteLoad(cluster.get_url()) as load:
        tenant = cluster.wait_for_primary()
        cluster.stop_node(tenant["primary"]["agent"])
        successor = cluster.get_tenant()["primary"]
        load.wait_for_progress()
    load.check_durability()
    assert f"reason: {tenant['primary']['agent']} is stopping" in cluster.read_log(successor["agent"])
    assert not os.path.exists(tenant["primary"]["data_dir"])


def test_drained_agent_gives_up_its_primary_and_replica(cluster):
    cluster.run("tenant", "set", "main", "--replicas=2")
    wait_until(lambda: len(cluster.get_tenant()["replicas"]) == 2, "two replicas")
    with WriteLoad(cluster.get_url()) as load:
        agent = cluster.get_node(cluster.wait_for_primary()["primary"]["agent"])
        cluster.run("node", "drain", agent["id"])
        wait_until(lambda: not psutil.Process(agent["pid"]).children(), "the drained agent to have no compute")
        load.wait_for_progress()
    load.check_durability()


def test_replicas_separate_again_after_their_agent_returns(new_cluster):
    def wait_for_replicas(*expected):
        def list_agents():
            return sorted(replica["agent"] for replica in new_cluster.get_tenant()["replicas"])

        wait_until(lambda: list_agents() == list(expected), f"replicas on {expected}")

    new_cluster.start(node_options={"controller.balance_delay": "1s"})
    new_cluster.run("tenant", "set", "main", "--replicas=2")
    wait_for_replicas("agent-1", "agent-2")
    new_cluster.kill_node("agent-2")
    wait_for_replicas("agent-1", "agent-1")
    new_cluster.start_node("agent-2")
    wait_for_replicas("agent-1", "agent-2")


def test_full_agent_leaves_the_start_to_another_candidate(new_cluster):
    new_cluster.start(node_options={"agent.max_computes": 2})
    for name in ("second", "third", "fourth"):
        new_cluster.create_tenant(name)
    new_cluster.create_tenant("fifth", "--no-start")
    with pytest.raises(psycopg.OperationalError, match="max_computes=2"):
        new_cluster.connect("fifth")
    new_cluster.run("tenant", "delete", "second")
    assert new_cluster.query("SELECT 1", name="fifth") == [(1,)]


def test_busiest_tenant_starts_first_after_an_agent_is_lost(new_cluster):
    cluster = new_cluster
    cluster.start(node_options={"agent.max_concurrent_starts": 1})
    names = [f"tenant{index}" for index in range(8)]
    for name in names:
        cluster.create_tenant(name, settings={"shared_buffers": "16MB"})
        cluster.run("tenant", "swap", name, "--agent", "agent-1")
    cluster.query("CREATE TABLE bulk AS SELECT generate_series(1, 200000)", name="tenant5")
    log_offset = len(cluster.read_log("agent-2"))
    survivor = freeze_tree(cluster.get_node("agent-2")["pid"])
    cluster.kill_node("agent-1")

    def count_silent_logs(keeper):
        return call_node(cluster, keeper, "ListLogsRequest", "", "LogStateList").count("is_writer_silent: true")

    for keeper in ("keeper-1", "keeper-2", "keeper-3"):
        wait_until(lambda: count_silent_logs(keeper) == len(names) + 1, f"{keeper} to report every writer as silent")
    resume_processes(survivor)

    def list_started_tenants():
        return re.findall(r"(tenant\d) primary-\w+: term \d+ is ready", cluster.read_log("agent-2")[log_offset:])

    wait_until(lambda: len(list_started_tenants()) == len(names), "all primaries")
    # The first start begins before the others are queued.
    assert "tenant5" in list_started_tenants()[:2]
