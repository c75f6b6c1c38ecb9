"""The open bugs of imports."""

from support.known_issues import expect_bug, mark_open_bug
from support.pgbench_tables import execute_on
from support.plain_postgres import run_plain_postgres


@mark_open_bug()
def test_import_refreshes_views_that_together_exceed_the_lock_table(cluster):
    with run_plain_postgres("postgres") as source_url:
        # The advisory locks stand for those on many partitions, which take minutes to create.
        execute_on(
            source_url,
            """CREATE FUNCTION take_locks(key int) RETURNS bigint LANGUAGE plpgsql AS
               'BEGIN RETURN (SELECT count(pg_advisory_xact_lock(key, id)) FROM generate_series(1, 5000) id); END'""",
        )
        for index in range(40):
            execute_on(source_url, f"CREATE MATERIALIZED VIEW total_{index} AS SELECT take_locks({index})")
        result = cluster.run("tenant", "import", "depot", "--jobs=1", "--from", source_url, check=False)
    assert result.returncode == 0 or "out of shared memory" in result.stderr, result.stderr
    with expect_bug():
        assert result.returncode == 0
