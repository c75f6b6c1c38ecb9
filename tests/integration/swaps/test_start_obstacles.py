"""No SQL and no accepted parameter keeps a tenant from starting, or costs it a healthy primary."""

import time
from pathlib import Path

import psycopg
import pytest

from support.computes import crash_primary, limit_compute_stacks
from support.processes import kill_tree
from support.waiting import wait_until

HANG_TIMEOUT_SECONDS = 1


def connect_to_database(cluster, name, database):
    return cluster.connect(name, admin=True, dbname=database, options=f"-c baton.tenant={name}")


def can_log_in(url, **options):
    try:
        psycopg.connect(url, **options).close()
    except psycopg.OperationalError as error:
        assert "password authentication failed" in str(error)
        return False
    return True


@pytest.mark.skipif(Path("/proc/sys/vm/nr_hugepages").read_text() != "0\n", reason="the machine has huge pages")
def test_parameter_that_the_machine_cannot_provide_is_refused(shared_cluster):
    cluster = shared_cluster
    cluster.create_tenant("huge")
    with cluster.connect("huge") as connection:
        for arguments in (["set", "huge"], ["create", "huge_new", "--set"]):
            result = cluster.run("tenant", *arguments, "huge_pages=on", check=False)
            assert result.returncode == 1 and "could not map anonymous shared memory" in result.stderr
        connection.execute("SELECT 1")
    crash_primary(cluster, "huge")
    assert cluster.query("SHOW huge_pages", name="huge") == [("try",)]


@pytest.mark.parametrize("setting", ["max_files_per_process=64", "max_connections=4"])
def test_setting_that_fails_after_the_trial_does_not_stay(shared_cluster, setting):
    name = setting.split("=")[0]
    shared_cluster.create_tenant(name)
    expected = shared_cluster.query(f"SHOW {name}", name=name)
    assert shared_cluster.run("tenant", "set", name, setting, check=False).returncode == 1
    assert f'"{name}":' not in shared_cluster.run("tenant", "list", "--json").stdout
    assert shared_cluster.query(f"SHOW {name}", name=name) == expected


def test_set_returns_once_the_change_is_in_effect(shared_cluster):
    cluster = shared_cluster
    cluster.create_tenant("prompt", "--replicas=1")
    for parameter, value in [("work_mem", "19MB"), ("shared_buffers", "40MB")]:
        cluster.run("tenant", "set", "prompt", f"{parameter}={value}")
        for replica in (False, True):
            assert cluster.query(f"SHOW {parameter}", name="prompt", replica=replica) == [(value,)]
    previous_url = cluster.get_url("prompt")
    cluster.run("tenant", "set", "prompt", "--rotate-passwords")
    assert can_log_in(cluster.get_url("prompt")) and not can_log_in(previous_url)


def test_computes_use_the_previous_settings_when_the_current_ones_stop_working(cluster):
    cluster.create_tenant("reverted", "--replicas=1", settings={"shared_buffers": "24MB"})
    cluster.run("tenant", "set", "reverted", "max_stack_depth=6MB", "work_mem=21MB")
    (replica,) = wait_until(lambda: cluster.get_tenant("reverted")["replicas"], "the replica")
    limit_compute_stacks(cluster)
    kill_tree(replica["pid"])
    crash_primary(cluster, "reverted")
    statement = "SELECT current_setting('shared_buffers'), current_setting('work_mem')"
    for replica in (False, True):
        assert cluster.query(statement, name="reverted", replica=replica) == [("24MB", "21MB")]


def test_computes_start_with_more_prepared_locks_than_their_limit(shared_cluster):
    cluster = shared_cluster
    cluster.create_tenant("locks", settings={"max_locks_per_transaction": "500", "shared_buffers": "16MB"})
    statement = "BEGIN; SELECT count(pg_advisory_xact_lock(i)) FROM generate_series(1, 60000) i"
    cluster.query(f"{statement}; PREPARE TRANSACTION 'many'", name="locks")
    cluster.run("tenant", "set", "locks", "max_locks_per_transaction=10", "max_prepared_transactions=0")
    cluster.run("tenant", "set", "locks", "--replicas=1")
    assert cluster.query("SELECT pg_is_in_recovery()", name="locks", replica=True) == [(True,)]
    cluster.query("COMMIT PREPARED 'many'", name="locks")


def test_branch_rolls_back_only_the_prepared_transactions_that_block_its_provisioning(shared_cluster):
    cluster = shared_cluster
    cluster.create_tenant("source")
    for gid, statement in {
        "grant": "SAVEPOINT inner_level; GRANT CONNECT ON DATABASE source TO pg_monitor",
        "role": "ALTER ROLE app CONNECTION LIMIT 50",
        "password": "CREATE ROLE reader LOGIN PASSWORD 'source'",
        "unrelated": "CREATE TABLE item AS SELECT rolname FROM pg_authid; ALTER DATABASE template1 CONNECTION LIMIT 9",
    }.items():
        cluster.query(f"BEGIN; {statement}; PREPARE TRANSACTION '{gid}'", name="source", admin=True)
    cluster.run("tenant", "branch", "source", "copy")
    assert cluster.query("SELECT gid FROM pg_prepared_xacts", name="copy") == [("unrelated",)]
    assert not can_log_in(cluster.get_url("source"), dbname="copy")
    assert cluster.query("SELECT count(*) FROM pg_prepared_xacts", name="source") == [(4,)]


def test_blocked_password_change_is_postponed(shared_cluster):
    cluster = shared_cluster
    cluster.create_tenant("rotated")
    previous_url = cluster.get_url("rotated")
    cluster.query("BEGIN; ALTER ROLE app PASSWORD 'example'; PREPARE TRANSACTION 'password'", name="rotated")
    result = cluster.run("tenant", "set", "rotated", "--rotate-passwords", check=False)
    assert result.returncode == 1 and "prepared transaction" in result.stderr
    crash_primary(cluster, "rotated")
    assert can_log_in(previous_url)
    cluster.query("COMMIT PREPARED 'password'", name="rotated", admin=True)
    wait_until(lambda: can_log_in(cluster.get_url("rotated")), "the new password")


def test_exclusive_lock_on_a_catalog_cannot_be_prepared(shared_cluster):
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        shared_cluster.query("BEGIN; LOCK pg_authid; PREPARE TRANSACTION 'lockout'", admin=True)
    assert shared_cluster.query("SELECT count(*) FROM pg_prepared_xacts") == [(0,)]


@pytest.mark.parametrize(
    "name, statement",
    [
        ("closed", "ALTER DATABASE postgres ALLOW_CONNECTIONS false; ALTER ROLE baton_agent NOLOGIN NOSUPERUSER"),
        ("renamed", "ALTER ROLE baton_agent RENAME TO former_agent"),
        ("dropped", "DROP DATABASE postgres WITH (FORCE)"),
        ("preloading", "ALTER ROLE baton_agent SET session_preload_libraries = absent"),
        ("demoted", "ALTER ROLE baton_agent SET role = app"),
    ],
)
def test_superuser_cannot_keep_the_agent_from_provisioning(shared_cluster, name, statement):
    cluster = shared_cluster
    cluster.create_tenant(name)
    cluster.query(statement, name=name, admin=True)
    previous_url = cluster.get_url(name)
    cluster.swap(name)
    cluster.run("tenant", "branch", name, f"{name}_copy")
    cluster.run("tenant", "set", name, "--rotate-passwords")
    for tenant_name in (name, f"{name}_copy"):
        assert can_log_in(cluster.get_url(tenant_name)) and not can_log_in(previous_url, dbname=tenant_name)


def test_catalog_locks_and_stored_settings_cause_no_swap(new_cluster):
    new_cluster.start(node_options={"agent.hang_timeout": f"{HANG_TIMEOUT_SECONDS}s"})
    term = new_cluster.wait_for_primary()["term"]
    with connect_to_database(new_cluster, "main", "postgres") as connection:
        connection.execute("ALTER DATABASE postgres SET session_preload_libraries = absent")
        connection.execute("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'baton_agent'")
        with connection.transaction():
            connection.execute("LOCK pg_class, pg_proc, pg_authid, pg_database")
            time.sleep(4 * HANG_TIMEOUT_SECONDS)  # The duration of the fault.
    assert new_cluster.query("SELECT baton.get_term()") == [(term,)]
