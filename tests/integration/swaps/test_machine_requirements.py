"""A compute serves only on a machine with its tenant's locales, collations, extensions and files."""

import os
import re
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from support.cluster import BATON, BUILD_DIRECTORY, run_program
from support.computes import crash_primary
from support.machines import Machine, can_create_mount_namespace, compile_older_c_locale
from support.waiting import wait_until

pytestmark = pytest.mark.skipif(not can_create_mount_namespace(), reason="a mount namespace needs root")

FILL_TABLE = """
    INSERT INTO item SELECT prefix || id FROM unnest(ARRAY['a', chr(228), 'z']) prefix, generate_series(1, 500) id"""
COUNT_INDEXED_KEYS = "SELECT count((SELECT 1 FROM item WHERE name = chr(228) || id)) FROM generate_series(1, 500) id"


@pytest.fixture(scope="module")
def locales(tmp_path_factory):
    """The directory of compiled locales. Swedish sorts chr(228) after z, and Icelandic money has no fraction."""
    directory = tmp_path_factory.mktemp("locales")
    for name in ("en_US", "sv_SE", "is_IS"):
        run_program("localedef", "--no-archive", "-i", name, "-f", "UTF-8", directory / name)
    return directory


@pytest.fixture(scope="module")
def machines(shared_suite_cluster, suite_parent_directory):
    groups = (["agent-1", "controller-1"], ["agent-2"])
    return [Machine(shared_suite_cluster, node_ids, Path(suite_parent_directory)) for node_ids in groups]


class Tenant:
    def __init__(self, cluster, name):
        self.cluster = cluster
        self.name = name
        self.locale = f"{name}.utf8"

    def run(self, command, *arguments, **options):
        return self.cluster.run("tenant", command, self.name, *arguments, **options)

    def query(self, statement, admin=True, **options):
        settings = f"-c baton.tenant={self.name} -c enable_seqscan=off"
        return self.cluster.query(statement, name=self.name, admin=admin, options=settings, **options)

    def get_status(self):
        return self.cluster.get_tenant(self.name)

    def try_swap(self, agent_id):
        return self.run("swap", "--agent", agent_id, check=False).returncode == 0

    def assert_swap_is_declined(self, agent_id, expected_error):
        term = self.get_status()["term"]
        result = self.run("swap", "--agent", agent_id, check=False)
        assert result.returncode == 1 and re.search(expected_error, result.stderr), result
        assert self.get_status()["term"] == term

    def wait_for_problem(self, pattern):
        def get_status_with_problem():
            status = self.get_status()
            return status if any(re.search(pattern, problem) for problem in status["problems"]) else None

        return wait_until(get_status_with_problem, f"the problem {pattern}")

    def create_indexed_table(self):
        self.query(f"CREATE COLLATION street (locale = '{self.locale}')", admin=False)
        self.query(f"CREATE TABLE item (name text COLLATE street PRIMARY KEY); {FILL_TABLE}", admin=False)


@pytest.fixture
def tenant(shared_suite_cluster, machines):
    """A tenant whose primary runs on agent-1. No machine has its locale yet."""
    tenant = Tenant(shared_suite_cluster, f"t{os.urandom(4).hex()}")
    shared_suite_cluster.create_tenant(tenant.name, settings={"shared_buffers": "16MB"})
    tenant.run("swap", "--agent", "agent-1")
    yield tenant
    tenant.run("delete", "--purge")


@pytest.fixture
def different_collations(tenant, machines, locales):
    machines[0].install_locale(tenant.locale, locales / "en_US")
    machines[1].install_locale(tenant.locale, locales / "sv_SE")


# The files of agent-1 alone, the statement that needs them, the error of agent-2, and the statement that ends the need.
SQL_REQUIREMENTS = {
    "database locale": (
        {},
        "CREATE DATABASE depot TEMPLATE template0 LOCALE_PROVIDER libc LOCALE '{locale}'",
        "LC_COLLATE of locale .* has version .*, but the tenant's data requires",
        "DROP DATABASE depot",
    ),
    "collation of an expression": (
        {},
        "CREATE COLLATION street (locale = '{locale}'); CREATE TABLE item (id text CHECK (id COLLATE street < 'b'))",
        "LC_COLLATE of locale",
        "DROP TABLE item",
    ),
    "setting of a role": (
        {},
        "ALTER ROLE app SET lc_monetary = '{locale}'",
        "LC_MONETARY of locale",
        "ALTER ROLE app RESET ALL",
    ),
    "setting of a database": (
        {"timezonesets/Depot": "DPT 3600"},
        "ALTER DATABASE postgres SET timezone_abbreviations = 'Depot'",
        'abbreviation file "Depot" is missing',
        "ALTER DATABASE postgres RESET timezone_abbreviations",
    ),
    "dictionary": (
        {"tsearch_data/street.syn": "rd road"},
        "CREATE TEXT SEARCH DICTIONARY street (TEMPLATE = synonym, SYNONYMS = street)",
        'text search file "street.syn" is missing',
        "DROP TEXT SEARCH DICTIONARY street",
    ),
    "altered built-in dictionary": (
        {"tsearch_data/street.stop": "road"},
        "ALTER TEXT SEARCH DICTIONARY english_stem (STOPWORDS = street)",
        'text search file "street.stop" is missing',
        "ALTER TEXT SEARCH DICTIONARY english_stem (STOPWORDS = english)",
    ),
    "version of an extension": (
        {"extension/seg--1.4--9.0.sql": ""},
        "CREATE EXTENSION seg; COMMIT; ALTER EXTENSION seg UPDATE TO '9.0'",
        'extension "seg--9.0" is missing',
        "DROP EXTENSION seg",
    ),
}


@pytest.mark.parametrize("case", SQL_REQUIREMENTS)
def test_agent_declines_before_fencing_until_the_object_is_dropped(tenant, machines, different_collations, case):
    files, creation, expected_error, removal = SQL_REQUIREMENTS[case]
    for path, content in files.items():
        (machines[0].share_directory / path).write_text(content)
    tenant.query(creation.format(locale=tenant.locale))
    assert tenant.wait_for_problem(f"agent-2 cannot run the tenant: .*{expected_error}")["health"] == "degraded"
    tenant.assert_swap_is_declined("agent-2", expected_error)
    tenant.query(removal)
    wait_until(lambda: tenant.try_swap("agent-2"), "agent-2 to accept the tenant")
    wait_until(lambda: tenant.get_status()["health"] == "ok", "the end of the warning")


def test_agent_declines_after_its_election_if_the_drain_commits_a_requirement(tenant, different_collations):
    tenant.query(f"CREATE COLLATION street (locale = '{tenant.locale}')")
    status = tenant.get_status()
    computes_directory = tenant.cluster.directory / "data/agent-2/computes"
    earlier_computes = set(computes_directory.iterdir())
    with ThreadPoolExecutor() as executor, tenant.cluster.connect(tenant.name) as connection, connection.transaction():
        connection.execute(f"CREATE UNLOGGED TABLE item (name text COLLATE street PRIMARY KEY); {FILL_TABLE}")
        executor.submit(tenant.try_swap, "agent-2")
        wait_until(lambda: set(computes_directory.glob(f"{status['timeline']}*")) - earlier_computes, "the successor")
    assert tenant.query(COUNT_INDEXED_KEYS) == [(500,)]
    assert tenant.cluster.wait_for_primary(tenant.name, above_term=status["term"] + 1)["primary"]["agent"] == "agent-1"


def test_suspended_tenant_resumes_on_the_only_agent_with_its_locale(tenant, machines, locales):
    for machine in machines:
        machine.install_locale(tenant.locale, locales / "en_US")
    tenant.query(f"CREATE DATABASE depot TEMPLATE template0 LOCALE_PROVIDER libc LOCALE '{tenant.locale}'")
    tenant.run("set", "--suspend-after=1s")
    for index, machine in enumerate(machines):
        wait_until(lambda: tenant.get_status()["state"] == "suspended", "the suspension")
        machine.remove_locale(tenant.locale)
        tenant.query(f"CREATE TABLE item_{index} ()", dbname="depot")
        machine.install_locale(tenant.locale, locales / "en_US")


def test_suspended_tenant_resumes_on_a_draining_agent_if_no_other_has_its_locale(tenant, different_collations):
    cluster = tenant.cluster
    tenant.create_indexed_table()
    tenant.wait_for_problem("agent-2")
    try:
        # The command waits until the tenant has left, and the drain outlasts it.
        with subprocess.Popen([BATON, "--dir", cluster.directory, "node", "drain", "agent-1"]) as drain:
            try:
                wait_until(lambda: cluster.get_node("agent-1")["is_draining"], "the drain")
            finally:
                drain.kill()
        tenant.run("set", "--suspend-after=1s")
        wait_until(lambda: tenant.get_status()["state"] == "suspended", "the suspension")

        assert tenant.query(COUNT_INDEXED_KEYS) == [(500,)]
    finally:
        cluster.run("node", "drain", "agent-1", "--cancel")


def test_icu_collations_and_libraries_are_recorded_before_the_commit(tenant):
    path = Path(tenant.get_status()["primary"]["data_dir"]) / "baton_replication_requirements"
    for name, creation, removal in [
        (b"sv-SE", 'CREATE TABLE item (name text COLLATE "sv-SE-x-icu")', "DROP TABLE item"),
        (b"und", "CREATE TABLE item (name text); CREATE INDEX ON item (name COLLATE unicode)", "DROP TABLE item"),
        (b"und", "CREATE TABLE item (name text) PARTITION BY RANGE (name COLLATE unicode)", "DROP TABLE item"),
        (b"und", "CREATE TABLE item (name text CHECK (name COLLATE unicode < 'b'))", "DROP TABLE item"),
        (b"$libdir/cube", "CREATE EXTENSION cube", "DROP EXTENSION cube"),
        (b"Asia/Tokyo", "CREATE ROLE clerk; ALTER ROLE clerk SET timezone = 'Asia/Tokyo'", "DROP ROLE clerk"),
    ]:
        tenant.query(creation)
        assert name in path.read_bytes(), creation
        tenant.query(removal)
        wait_until(lambda: name not in path.read_bytes(), f"the removal of {name}")


def test_text_search_index_requires_its_character_classes(tenant, machines, tmp_path, request):
    request.addfinalizer(lambda: machines[1].install_locale("C.utf8", Path("/usr/lib/locale/C.utf8")))
    machines[1].install_locale("C.utf8", compile_older_c_locale(tmp_path))
    word = r"U&'ab\A7C1cd'"
    tenant.query(f"CREATE TABLE item AS SELECT {word} AS name; CREATE INDEX ON item (lower(name))")
    check_index_through_upgrade(
        tenant,
        "CREATE INDEX ON item USING gin (to_tsvector('simple', name))",
        f"SELECT count(*) FROM item WHERE to_tsvector('simple', name) @@ plainto_tsquery('simple', {word})",
        'LC_CTYPE of locale "C.UTF-8" has version',
    )


def test_expression_index_requires_the_rules_of_its_time_zone(tenant, machines):
    # Before tzdata 2024a, the offset of Asia/Almaty in 2025 was +06 instead of +05.
    zone_directory = machines[1].share_directory / "timezone"
    shutil.copy(zone_directory / "Etc/GMT-6", zone_directory / "Asia/Almaty")
    timestamp = "timestamptz '2025-06-01 12:00+00'"
    conversion = "AT TIME ZONE 'Asia/Almaty'"
    tenant.query(f"CREATE TABLE sale AS SELECT {timestamp} AS sold_at")
    tenant.query("CREATE INDEX ON sale ((sold_at AT TIME ZONE 'Asia/Tokyo'))")
    check_index_through_upgrade(
        tenant,
        f"CREATE INDEX ON sale ((sold_at {conversion}))",
        f"SELECT count(*) FROM sale WHERE sold_at {conversion} = {timestamp} {conversion}",
        'definition of time zone "Asia/Almaty" has version',
    )


def check_index_through_upgrade(tenant, create_index, count_rows, expected_error):
    """The machines' difference must matter only after `create_index`, and an upgrade must repair the index."""
    for agent_id in ("agent-2", "agent-1"):
        tenant.run("swap", "--agent", agent_id)
    tenant.query(create_index)
    tenant.wait_for_problem(f"agent-2 cannot run the tenant: {expected_error}")
    tenant.assert_swap_is_declined("agent-2", expected_error)
    assert tenant.query(count_rows) == [(1,)]
    tenant.run("set", "baton.upgrade_agent=agent-2")
    assert tenant.query(count_rows) == [(0,)]
    tenant.query("REINDEX DATABASE")
    tenant.run("set", "--reset", "baton.upgrade_agent")
    tenant.assert_swap_is_declined("agent-1", expected_error)
    assert tenant.query(count_rows) == [(1,)]


def make_function_index(body, options="LANGUAGE sql"):
    function = f"CREATE FUNCTION make_key(time_value timestamptz, name text) RETURNS text IMMUTABLE {options} {body}"
    return f"{function}; CREATE INDEX ON item (make_key(sold_at, name))"


CTYPE, TOKYO, ALL_ZONES = "C.UTF-8", "Asia/Tokyo", "*"
DEFINITION_REQUIREMENTS = {
    "CREATE INDEX ON item (lower(name), sold_at, (sold_at AT TIME ZONE 'UTC')) WHERE name ~ 'a'": [],
    "CREATE INDEX ON item USING gist (name, sold_at)": [],
    "ALTER TABLE item ADD CHECK (sold_at::date > '2000-01-01')": [],
    "ALTER TABLE item ADD day date DEFAULT (now() AT TIME ZONE 'Asia/Tokyo')": [],
    "ALTER TABLE item ADD day date GENERATED ALWAYS AS (sold_at AT TIME ZONE 'Asia/Tokyo') STORED": [TOKYO],
    "ALTER TABLE item ADD CHECK (date_trunc('day', sold_at, 'Asia/Tokyo') = sold_at)": [TOKYO],
    "CREATE TABLE part (LIKE item) PARTITION BY RANGE (date_add(sold_at, '1 day', 'Asia/Tokyo'))": [TOKYO],
    "CREATE INDEX ON item (name) WHERE sold_at AT TIME ZONE name > '2000-01-01'": [ALL_ZONES],
    "CREATE INDEX ON item USING gin (name gin_trgm_ops)": [CTYPE],
    "ALTER TABLE item ADD words tsvector": [CTYPE],
    "CREATE COLLATION plain (locale = 'C.UTF-8'); CREATE INDEX ON item (lower(name COLLATE plain))": [CTYPE],
    make_function_index("RETURN lower(name)"): [],
    make_function_index("RETURN (SELECT time_value AT TIME ZONE 'Asia/Tokyo')"): [TOKYO],
    make_function_index("RETURN name::timestamptz"): [ALL_ZONES],
    make_function_index("RETURN time_value::date", "LANGUAGE sql SET timezone = 'Asia/Tokyo'"): [TOKYO],
    make_function_index("AS $$ SELECT time_value AT TIME ZONE 'UTC' $$"): [CTYPE],
    make_function_index("AS $$ SELECT timezone(name, time_value) $$"): [CTYPE, ALL_ZONES],
    make_function_index("AS $$ BEGIN RETURN Convert_Time($1); END $$", "LANGUAGE plpgsql"): [CTYPE, TOKYO],
    make_function_index("AS $$ BEGIN EXECUTE name; END $$", "LANGUAGE plpgsql"): [CTYPE, ALL_ZONES],
    make_function_index("RETURN name")
    + """; COMMIT; CREATE OR REPLACE FUNCTION make_key(time_value timestamptz, name text) RETURNS text IMMUTABLE
        RETURN convert_time(time_value)""": [
        CTYPE,
        TOKYO,
    ],
}


def test_definitions_require_only_the_character_classes_and_zones_that_they_can_use(tenant):
    def list_required_names():
        content = path.read_bytes()
        # 0x12 is the tag of Requirement.name.
        return [name for name in (CTYPE, TOKYO, ALL_ZONES) if bytes([0x12, len(name)]) + name.encode() in content]

    path = Path(tenant.get_status()["primary"]["data_dir"]) / "baton_replication_requirements"
    tenant.query(
        """CREATE EXTENSION pg_trgm; CREATE EXTENSION btree_gist;
        CREATE FUNCTION convert_time(timestamptz) RETURNS text LANGUAGE sql
            AS 'SELECT $1 at time zone ''Asia/Tokyo'''"""
    )
    for definition, expected_names in DEFINITION_REQUIREMENTS.items():
        tenant.query("CREATE SCHEMA shop CREATE TABLE item (name text, sold_at timestamptz)")
        tenant.query(f"SET search_path = shop, public; {definition}")
        assert list_required_names() == expected_names, definition
        tenant.query("DROP SCHEMA shop CASCADE")
        wait_until(lambda: not list_required_names(), f"the removal of {expected_names}")


def test_copied_database_and_branch_inherit_requirements(tenant, different_collations):
    tenant.create_indexed_table()
    tenant.query(f"CREATE DATABASE copy TEMPLATE {tenant.name}", dbname="postgres")
    tenant.query("DROP TABLE item")
    branch = Tenant(tenant.cluster, f"{tenant.name}_branch")
    tenant.run("branch", branch.name)
    branch.wait_for_problem("agent-2 cannot run the tenant")
    branch.assert_swap_is_declined("agent-2", "LC_COLLATE")
    assert branch.query(COUNT_INDEXED_KEYS, dbname="copy") == [(500,)]
    branch.query("DROP DATABASE copy")
    wait_until(lambda: branch.try_swap("agent-2"), "agent-2 to accept the branch")
    branch.run("delete", "--purge")


def commit_prepared_after_scans(tenant, statement):
    count_sessions = "SELECT sessions FROM pg_stat_database WHERE datname = current_database()"
    with tenant.cluster.connect(tenant.name, admin=True) as connection:
        connection.execute(statement)
        (session_count,) = connection.execute(count_sessions).fetchone()
        wait_until(lambda: connection.execute(count_sessions).fetchone()[0] > session_count + 1, "the agent's scans")
        connection.execute("COMMIT PREPARED 'a'")


def test_prepared_transaction_keeps_its_requirements_through_a_crash_and_a_scan(tenant, different_collations):
    tenant.query(f"CREATE EXTENSION cube; CREATE COLLATION street (locale = '{tenant.locale}')")
    tenant.query(f"BEGIN; CREATE TABLE item (name text COLLATE street UNIQUE); {FILL_TABLE}; PREPARE TRANSACTION 'a'")
    crash_primary(tenant.cluster, tenant.name)
    commit_prepared_after_scans(tenant, "DROP EXTENSION cube")
    tenant.assert_swap_is_declined("agent-2", "LC_COLLATE")
    assert tenant.query(COUNT_INDEXED_KEYS) == [(500,)]
    commit_prepared_after_scans(tenant, "BEGIN; DROP TABLE item; PREPARE TRANSACTION 'a'")
    wait_until(lambda: tenant.try_swap("agent-2"), "agent-2 to accept the tenant")


def test_tenant_without_recorded_requirements_gets_them_from_its_catalogs(tenant, different_collations):
    tenant.create_indexed_table()
    path = Path(tenant.get_status()["primary"]["data_dir"]) / "baton_replication_requirements"
    expected_content = path.read_bytes()
    path.unlink()
    wait_until(lambda: path.exists() and path.read_bytes() == expected_content, "the scan of all databases")


def test_tenant_without_recorded_requirements_leaves_a_machine_without_its_locale(tenant, machines, locales):
    machines[1].install_locale(tenant.locale, locales / "is_IS")
    tenant.query("ALTER ROLE app SET lc_monetary = 'C'")
    tenant.query(f"UPDATE pg_db_role_setting SET setconfig = '{{lc_monetary={tenant.locale}}}'")
    (Path(tenant.get_status()["primary"]["data_dir"]) / "baton_replication_requirements").unlink()
    wait_until(lambda: (tenant.get_status()["primary"] or {}).get("agent") == "agent-2", "the primary to leave")
    assert tenant.query("SHOW lc_monetary", admin=False) == [(tenant.locale,)]

    machines[1].remove_locale(tenant.locale)
    tenant.wait_for_problem("the primary does not start: LC_MONETARY")
    tenant.run("set", "baton.upgrade_agent=agent-1")
    tenant.query("ALTER ROLE app RESET lc_monetary")
    tenant.run("set", "--reset", "baton.upgrade_agent")
    assert tenant.query("SHOW lc_monetary", admin=False) == [("C",)]


def test_replica_exits_before_it_replays_an_index_of_another_collation(tenant, different_collations):
    tenant.run("set", "--replicas=1")
    (replica,) = wait_until(lambda: tenant.get_status()["replicas"], "the replica")
    tenant.run("swap", "--agent", "agent-1" if replica["agent"] == "agent-2" else "agent-2")
    tenant.query("SELECT", replica=True)
    # Its agent would otherwise stop it soon afterwards.
    agent_pid = tenant.cluster.get_node(replica["agent"])["pid"]
    with tenant.cluster.connect(tenant.name) as connection:
        os.kill(agent_pid, signal.SIGSTOP)
        try:
            connection.execute(f"CREATE COLLATION street (locale = '{tenant.locale}')")
            connection.execute("CREATE TABLE item (name text COLLATE street PRIMARY KEY)")
            wait_until(lambda: not (Path(replica["data_dir"]) / "postmaster.pid").exists(), "the replica's exit")
        finally:
            os.kill(agent_pid, signal.SIGCONT)
    tenant.wait_for_problem(f"{replica['agent']} cannot run the tenant")
    tenant.wait_for_problem("0 of 1 replicas are ready")


def test_tenant_waits_for_the_locale_of_its_setting(tenant, machines, locales):
    for machine in machines:
        machine.install_locale(tenant.locale, locales / "is_IS")
    tenant.run("set", f"lc_monetary={tenant.locale}")
    tenant.query("CREATE TABLE fee AS SELECT '500'::money AS amount")
    for machine in reversed(machines):
        machine.remove_locale(tenant.locale)

    expected_error = f'LC_MONETARY of locale "{tenant.locale}" is missing'
    assert tenant.wait_for_problem(f"the primary does not start: {expected_error}")["health"] == "unavailable"
    with pytest.raises(psycopg.OperationalError, match=expected_error):
        tenant.query("INSERT INTO fee VALUES ('500')")

    machines[1].install_locale(tenant.locale, locales / "is_IS")
    tenant.query("INSERT INTO fee VALUES ('500')")
    assert tenant.query("SELECT amount::numeric FROM fee") == [(500,), (500,)]


def test_tenant_waits_for_its_preloaded_library_until_the_setting_changes(tenant, suite_directory):
    suite_directory.chmod(0o755)
    library = suite_directory / "removable.so"
    library.symlink_to((BUILD_DIRECTORY / "postgres/lib/auto_explain.so").resolve())
    tenant.run("set", f"shared_preload_libraries={library}")
    library.unlink()
    assert tenant.wait_for_problem("agent-1 cannot run the tenant")["state"] == "running"
    tenant.cluster.kill_primary(tenant.name)
    tenant.wait_for_problem(f'the primary does not start: library "{library}" is missing')
    tenant.run("set", "shared_preload_libraries=auto_explain")
    assert tenant.query("SHOW shared_preload_libraries") == [("baton,auto_explain",)]


def test_collation_upgrade_of_all_machines(tenant, machines, locales):
    for machine in machines:
        machine.install_locale(tenant.locale, locales / "en_US")
    tenant.create_indexed_table()
    machines[0].install_locale(tenant.locale, locales / "sv_SE")
    wait_until(lambda: (tenant.get_status()["primary"] or {}).get("agent") == "agent-2", "the primary to leave")
    assert tenant.query(COUNT_INDEXED_KEYS, admin=False) == [(500,)]

    assert "names no agent" in tenant.run("set", "baton.upgrade_agent=agent-9", check=False).stderr
    tenant.run("set", "baton.upgrade_agent=agent-1", "wal_level=logical")
    with pytest.raises(psycopg.OperationalError, match="only superusers can connect"):
        tenant.query(COUNT_INDEXED_KEYS, admin=False)
    tenant.query("ALTER ROLE app REPLICATION")
    with pytest.raises(psycopg.OperationalError, match="only superusers can connect"):
        tenant.query(COUNT_INDEXED_KEYS, admin=False, replication="database")
    assert tenant.query(COUNT_INDEXED_KEYS) != [(500,)]
    assert tenant.query("SHOW max_logical_replication_workers") == [("0",)]
    tenant.query("REINDEX DATABASE")
    tenant.query("ALTER COLLATION street REFRESH VERSION")
    tenant.run("set", "--reset", "baton.upgrade_agent")

    assert tenant.query(COUNT_INDEXED_KEYS, admin=False) == [(500,)]
    tenant.assert_swap_is_declined("agent-2", "LC_COLLATE")
    machines[1].install_locale(tenant.locale, locales / "sv_SE")
    tenant.run("swap", "--agent", "agent-2")
    assert tenant.query(COUNT_INDEXED_KEYS, admin=False) == [(500,)]


def test_tenant_is_not_suspended_before_the_end_of_its_collation_upgrade_is_recorded(tenant):
    tenant.run("set", "baton.upgrade_agent=agent-2")
    tenant.run("set", "--suspend-after=1s")
    time.sleep(6)  # An idle tenant is suspended within about 4 s.
    tenant.run("set", "--reset", "baton.upgrade_agent")

    branch_name = f"{tenant.name}_copy"
    tenant.run("branch", branch_name)
    assert tenant.cluster.query("SELECT 1", name=branch_name) == [(1,)]
    tenant.cluster.run("tenant", "delete", branch_name, "--purge")


def test_restore_into_a_collation_upgrade_waits_for_its_repetition(tenant, different_collations):
    def finish_upgrade():
        tenant.query("REINDEX TABLE item")
        tenant.run("set", "--reset", "baton.upgrade_agent")

    tenant.create_indexed_table()
    tenant.run("set", "baton.upgrade_agent=agent-2")
    [(lsn,)] = tenant.query("SELECT pg_current_wal_flush_lsn()::text")
    finish_upgrade()
    with ThreadPoolExecutor() as executor:
        # The command waits for a client's write after the restore itself.
        executor.submit(tenant.run, "restore", "--at", lsn, check=False)
        tenant.wait_for_problem("the primary does not start: the data is from an unfinished collation upgrade")
        tenant.run("set", "baton.upgrade_agent=agent-2")
        finish_upgrade()
    assert tenant.query(COUNT_INDEXED_KEYS, admin=False) == [(500,)]


def test_each_session_gets_the_warnings_about_collation_versions_once(tenant):
    tenant.query("CREATE DATABASE legacy TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'de' COLLATION_VERSION '1'")
    tenant.query("CREATE COLLATION street (provider = icu, locale = 'sv', version = '1')", dbname="legacy")
    url = psycopg.conninfo.make_conninfo(
        tenant.cluster.get_url(tenant.name, admin=True), dbname="legacy", options=f"-c baton.tenant={tenant.name}"
    )
    for _ in range(5):
        output = run_program("psql", url, *["-c", "SELECT 'a' < 'b' COLLATE street"] * 2).stderr
        assert re.findall("WARNING: +(.*)", output) == [
            'database "legacy" has a collation version mismatch',
            'collation "street" has version mismatch',
        ]
    tenant.run("swap", "--agent", "agent-2")


@pytest.mark.parametrize(
    "statement",
    [
        "ALTER ROLE app SET lc_time = 'C_US.UTF-8;'",
        "ALTER ROLE app SET lc_monetary = 'C_US.U;TF=8'",
        "CREATE DATABASE depot TEMPLATE template0 LOCALE_PROVIDER libc LOCALE 'C_US.UTF-8;'",
    ],
)
def test_locale_name_that_only_setlocale_accepts_is_met(tenant, statement):
    tenant.query(statement)
    path = Path(tenant.get_status()["primary"]["data_dir"]) / "baton_replication_requirements"
    wait_until(lambda: b"C_US" in path.read_bytes(), "the requirement")
    tenant.run("swap", "--agent", "agent-2")
    assert tenant.query("SELECT to_char(date '2027-01-10', 'TMMonth')", admin=False) == [("January",)]
