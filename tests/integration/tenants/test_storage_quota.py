"""A full storage quota admits what frees space, and each of its exemptions has a limit."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.extensions import build_extensions
from support.waiting import wait_until

QUOTA_MIB = 64
RESERVE_MIB = QUOTA_MIB // 4
INSERT_MIB = "INSERT INTO {} (payload) SELECT repeat('x', 1000) FROM generate_series(1, {} * 896)"


class LimitedTenant:
    def __init__(self, cluster, *arguments, settings=None):
        self.cluster = cluster
        settings = {"shared_buffers": "32MB", "autovacuum": "off"} | (settings or {})
        cluster.create_tenant("limited", f"--storage-quota={QUOTA_MIB}MB", *arguments, settings=settings)
        self.connection = cluster.connect("limited")
        self.execute("CREATE TABLE filler (payload text)")

    def execute(self, *statements):
        return [self.connection.execute(statement) for statement in statements][-1]

    def get_value(self, query):
        return self.execute(query).fetchone()[0]

    def get_size_mib(self):
        query = "SELECT sum(pg_database_size(oid))::bigint FROM pg_database"
        return self.cluster.query(query, name="limited", admin=True)[0][0] / (1 << 20)

    def expect_refusal(self, statement):
        with pytest.raises(psycopg.errors.DiskFull, match=f"storage quota of {QUOTA_MIB} MB"):
            self.execute(statement)

    def set_quota(self, quota):
        self.cluster.run("tenant", "set", "limited", f"--storage-quota={quota}")
        wait_until(lambda: self.get_value("SHOW baton.storage_quota") == quota, f"the quota {quota}")

    def fill_quota(self):
        statement = INSERT_MIB.format("filler", 1)
        self.expect_refusal(f"DO $$BEGIN FOR batch IN 1..100 LOOP {statement}; COMMIT; END LOOP; END$$")

    def create_writing_index(self, statement):
        """Creates the table seed, whose index expression runs the PL/pgSQL `statement`."""
        function = "CREATE OR REPLACE FUNCTION write_data() RETURNS void LANGUAGE plpgsql AS $$DECLARE id oid; {}$$"
        self.execute(
            "CREATE TABLE parcel (payload text); CREATE TABLE seed AS SELECT 1 AS id",
            function.format("BEGIN END"),
            """CREATE FUNCTION get_key(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql
               AS 'BEGIN PERFORM public.write_data(); RETURN id; END'""",
            "CREATE INDEX seed_key ON seed (get_key(id))",
            function.format(f"BEGIN {statement}; END"),
        )


@pytest.fixture
def create_tenant(shared_cluster):
    tenants = []

    def create_limited_tenant(*arguments, **options):
        tenants.append(LimitedTenant(shared_cluster, *arguments, **options))
        return tenants[0]

    yield create_limited_tenant
    for tenant in tenants:
        tenant.connection.close()
        shared_cluster.run("tenant", "delete", "limited", "--purge")


def test_index_expression_does_not_inherit_an_exemption(create_tenant):
    tenant = create_tenant(settings={"autovacuum": "on", "autovacuum_naptime": "1s"})
    tenant.create_writing_index(INSERT_MIB.format("public.parcel", 100))

    for statement in ("REINDEX INDEX seed_key", "VACUUM FULL seed", "VACUUM ANALYZE seed"):
        tenant.expect_refusal(statement)
    tenant.execute(
        "TRUNCATE parcel",
        "DELETE FROM seed",
        "CREATE OR REPLACE FUNCTION write_data() RETURNS void LANGUAGE plpgsql AS $$BEGIN IF pg_backend_pid() IN "
        "(SELECT pid FROM pg_stat_activity WHERE usesysid IS NOT NULL) THEN RETURN; END IF; "
        f"{INSERT_MIB.format('public.parcel', 100)}; END$$",
        "INSERT INTO seed SELECT generate_series(1, 100)",
    )

    wait_until(lambda: "automatic analyze of table" in tenant.cluster.read_tenant_log("limited"), "the failed ANALYZE")
    assert tenant.get_size_mib() <= QUOTA_MIB + RESERVE_MIB / 2


def test_rebuild_may_copy_a_table_but_not_multiply_it(create_tenant):
    tenant = create_tenant()
    tenant.fill_quota()

    tenant.execute("VACUUM FULL filler")
    # The first copy exceeds the limit of a copy, and the second only that of its commit.
    for fillfactor in (10, 50):
        tenant.execute(f"ALTER TABLE filler SET (fillfactor = {fillfactor})")
        tenant.expect_refusal("VACUUM FULL filler")
    assert tenant.get_size_mib() <= QUOTA_MIB + 1


def test_tenant_far_above_a_lowered_quota_frees_space(create_tenant):
    tenant = create_tenant()
    tenant.set_quota("0")
    tenant.execute("CREATE TABLE item (id serial PRIMARY KEY, payload text)", INSERT_MIB.format("item", 110))
    tenant.set_quota(f"{QUOTA_MIB}MB")

    tenant.execute(
        "REINDEX TABLE CONCURRENTLY item", "DELETE FROM item WHERE id % 2 = 0", "CLUSTER item USING item_pkey"
    )
    tenant.expect_refusal(INSERT_MIB.format("item", 1))
    tenant.execute("TRUNCATE item", INSERT_MIB.format("item", 1))


@pytest.mark.parametrize("old_quota, new_quota", [("0", f"{QUOTA_MIB}MB"), (f"{QUOTA_MIB}MB", "1GB")])
def test_running_statement_obeys_a_new_quota(create_tenant, old_quota, new_quota):
    tenant = create_tenant()
    tenant.set_quota(old_quota)
    tenant.execute("CREATE TABLE parcel (payload text)", "SELECT pg_advisory_lock(1)")
    with ThreadPoolExecutor(1) as executor:
        statement = f"DO $$BEGIN PERFORM pg_advisory_xact_lock(1); {INSERT_MIB.format('parcel', 45)}; END$$"
        load = executor.submit(tenant.cluster.query, statement, name="limited")
        try:
            wait_until(lambda: tenant.get_value("SELECT count(*) FROM pg_locks WHERE NOT granted"), "the load's wait")
            tenant.set_quota(new_quota)
        finally:
            tenant.execute("SELECT pg_advisory_unlock(1)")

        assert type(load.exception()) is (psycopg.errors.DiskFull if old_quota == "0" else type(None))


def test_parallel_vacuum_merges_pending_lists(create_tenant):
    tenant = create_tenant(settings={"min_parallel_index_scan_size": "0"})
    columns = ("tags", "routes", "hubs")
    tenant.execute(
        f"CREATE TABLE parcel ({', '.join(f'{column} int[]' for column in columns)})",
        *(f"CREATE INDEX ON parcel USING gin ({column})" for column in columns),
        "INSERT INTO parcel SELECT tags, tags, tags FROM generate_series(1, 60000) id, "
        "LATERAL (SELECT ARRAY[hashint4(id), hashint4(-id)] AS tags) AS arrays",
    )
    tenant.fill_quota()

    tenant.execute("VACUUM (PARALLEL 2) parcel")


def test_triggers_of_a_deletion_have_their_own_reserve(create_tenant):
    tenant = create_tenant()
    tenant.execute(
        "CREATE TABLE route (id int PRIMARY KEY); INSERT INTO route SELECT generate_series(0, 9)",
        "CREATE TABLE parcel (route int REFERENCES route ON DELETE SET NULL ON UPDATE CASCADE)",
        "INSERT INTO parcel SELECT id % 10 FROM generate_series(1, 50000) id",
        "CREATE TABLE audit (payload text); CREATE TABLE probe (id int PRIMARY KEY)",
        "CREATE FUNCTION write_audit() RETURNS trigger LANGUAGE plpgsql "
        f"AS $$BEGIN {INSERT_MIB.format('audit', 100)}; RETURN NULL; END$$",
        "CREATE TRIGGER audit AFTER DELETE ON probe EXECUTE FUNCTION write_audit()",
    )
    tenant.fill_quota()

    tenant.expect_refusal("UPDATE route SET id = 10 WHERE id = 9")
    tenant.execute(
        "DELETE FROM route WHERE id = 0",
        "WITH deleted AS (DELETE FROM route WHERE id = 1 RETURNING id) SELECT count(*) FROM deleted",
        "MERGE INTO route USING (VALUES (2)) AS source (id) ON route.id = source.id WHEN MATCHED THEN DELETE",
    )
    assert tenant.get_value("SELECT count(*) FROM parcel WHERE route IS NULL") == 15000
    tenant.expect_refusal("DELETE FROM probe")
    tenant.cluster.swap("limited")
    tenant.expect_refusal("DELETE FROM probe")
    assert tenant.get_size_mib() <= QUOTA_MIB + RESERVE_MIB + 1
    tenant.execute("TRUNCATE probe", "VACUUM FULL audit")


def test_deferred_trigger_of_a_deletion_uses_the_reserve(create_tenant):
    tenant = create_tenant()
    tenant.execute(
        "CREATE TABLE item AS SELECT 1 AS id; CREATE TABLE audit (payload text)",
        "CREATE FUNCTION write_audit() RETURNS trigger LANGUAGE plpgsql "
        f"AS $$BEGIN {INSERT_MIB.format('audit', 1)}; RETURN NULL; END$$",
        "CREATE CONSTRAINT TRIGGER audit AFTER INSERT OR DELETE ON item INITIALLY DEFERRED "
        "FOR EACH ROW EXECUTE FUNCTION write_audit()",
    )
    tenant.fill_quota()

    tenant.execute("DELETE FROM item")
    tenant.expect_refusal("INSERT INTO item VALUES (2)")


def test_vacuumed_pages_of_an_indexed_table_are_reused(create_tenant):
    tenant = create_tenant()
    insert = "INSERT INTO scan (payload) SELECT repeat('x', 100) FROM generate_series(1, {})"
    tenant.execute("CREATE TABLE scan (id serial PRIMARY KEY, payload text)", insert.format(100000))
    tenant.fill_quota()

    tenant.execute("DELETE FROM scan WHERE id % 2 = 0", "VACUUM scan", insert.format(45000))
    tenant.expect_refusal(insert.format(45000))
    tenant.expect_refusal("CREATE INDEX ON scan USING hash (id)")


def test_dropped_database_frees_its_space_at_once(create_tenant):
    tenant = create_tenant()
    tenant.execute("CREATE DATABASE scratch")
    tenant.fill_quota()

    tenant.execute("DROP DATABASE scratch", INSERT_MIB.format("filler", 5))
    tenant.expect_refusal("CREATE DATABASE scratch")
    tenant.execute(INSERT_MIB.format("filler", 1))


def test_tags_and_outcomes_have_separate_reserves(create_tenant):
    tenant = create_tenant()
    tenant.fill_quota()
    token = "(SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 32))"

    tenant.expect_refusal(
        "DO $$BEGIN FOR attempt IN 1..20000 LOOP SET LOCAL synchronous_commit = off; "
        f"PERFORM baton.tag_transaction({token}); COMMIT; END LOOP; END$$"
    )
    assert tenant.get_value(f"SELECT baton.get_outcome({token})") == "aborted"
    assert QUOTA_MIB + RESERVE_MIB - 1 <= tenant.get_size_mib() <= QUOTA_MIB + RESERVE_MIB + 1


def test_scheduled_jobs_outlast_the_reserve_of_their_history(create_tenant):
    build_extensions()
    tenant = create_tenant("--extension=pg_cron")
    tenant.execute("CREATE EXTENSION pg_cron", "CREATE TABLE expired AS SELECT generate_series(1, 1000) AS id")
    # Each run stores its command, which has 5 MB.
    tenant.execute(
        """SELECT cron.schedule('1 seconds', 'DELETE FROM expired WHERE id = (SELECT min(id) FROM expired) -- ' ||
                  string_agg(md5(id::text), '')) FROM generate_series(1, 160000) id"""
    )
    tenant.fill_quota()

    initial_count = tenant.get_value("SELECT count(*) FROM expired")
    wait_until(lambda: tenant.get_value("SELECT count(*) FROM expired") <= initial_count - 7, "seven more runs")
    assert tenant.get_size_mib() <= QUOTA_MIB + RESERVE_MIB + 8


def test_unlogged_table_never_counts(create_tenant):
    def store_logged_rows():
        tenant.execute("BEGIN; CREATE TABLE parcel (payload text)", INSERT_MIB.format("parcel", 20), "ROLLBACK")

    tenant = create_tenant()
    tenant.execute("CREATE UNLOGGED TABLE cache (payload text)", INSERT_MIB.format("cache", 30))
    size_mib = tenant.get_size_mib()

    tenant.cluster.swap("limited")
    assert tenant.get_size_mib() == pytest.approx(size_mib, abs=2)
    store_logged_rows()
    assert tenant.get_value("SELECT count(*) FROM cache") == 30 * 896
    assert tenant.get_size_mib() == pytest.approx(size_mib, abs=2)

    tenant.connection.close()
    tenant.cluster.wait_for_primary("limited", above_term=tenant.cluster.kill_primary("limited"))
    tenant.connection = tenant.cluster.connect("limited")
    store_logged_rows()
    assert tenant.get_size_mib() == pytest.approx(size_mib - 30, abs=2)
