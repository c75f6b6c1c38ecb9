"""The open bugs of an online import's cutover."""

from support.known_issues import expect_bug, mark_open_bug
from support.pgbench_tables import execute_on
from support.plain_postgres import run_managed_postgres

IMPORT_OPTIONS = ["--follow", "--map-role=postgres=app", "--set=shared_buffers=32MB"]


@mark_open_bug()
def test_cutover_accepts_a_regrole_value_of_a_mapped_role(cluster):
    with run_managed_postgres("depot") as (_, url):
        execute_on(url, "CREATE TABLE item (id int PRIMARY KEY, owner regrole)")
        execute_on(url, "INSERT INTO item VALUES (1, 'postgres')")
        cluster.run("tenant", "import", "depot", "--from", url, *IMPORT_OPTIONS)
        with expect_bug():
            cluster.run("tenant", "cutover", "depot", "--from", url)
