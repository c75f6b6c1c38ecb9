"""The open bugs of an online import's cutover."""

import subprocess

import pytest

from support.cluster import BATON
from support.known_issues import expect_bug, mark_open_bug
from support.pgbench_tables import execute_on
from support.plain_postgres import run_managed_postgres

CREATE_ITEM = "CREATE TABLE item (id int PRIMARY KEY, version int); INSERT INTO item VALUES (1, 0)"
# Above 32 MB, the checksums precede the end of the source's writes.
CREATE_FILLER = """CREATE TABLE filler (id int PRIMARY KEY, payload text);
    INSERT INTO filler SELECT id, repeat('x', 1000) FROM generate_series(1, 36000) id"""
IMPORT_OPTIONS = ["--follow", "--map-role=postgres=app", "--set=shared_buffers=32MB"]


@pytest.mark.parametrize("published_changes", [pytest.param("insert", marks=mark_open_bug()), "insert, update"])
def test_cutover_loses_no_change_that_the_publication_omits(cluster, published_changes):
    with run_managed_postgres("depot") as (_, url):
        execute_on(url, f"{CREATE_ITEM}; {CREATE_FILLER}")
        cluster.run("tenant", "import", "depot", "--from", url, *IMPORT_OPTIONS)
        [(publication_name,)] = execute_on(url, "SELECT pubname FROM pg_publication")
        execute_on(url, f"ALTER PUBLICATION {publication_name} SET (publish = '{published_changes}')")
        command = [BATON, "--dir", cluster.directory, "tenant", "cutover", "depot", "--from", url]
        with cluster.connect("depot") as connection:
            # The lock delays the checksums, whose snapshots exist by then.
            connection.execute("BEGIN; LOCK filler")
            with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as cutover:
                if any(line.startswith("comparing the checksums") for line in cutover.stderr):
                    execute_on(url, "UPDATE item SET version = 1")
                connection.execute("ROLLBACK")
                cutover.communicate()

        with expect_bug():
            assert cutover.returncode != 0 or cluster.query("SELECT version FROM item", name="depot") == [(1,)]


@mark_open_bug()
def test_cutover_accepts_a_regrole_value_of_a_mapped_role(cluster):
    with run_managed_postgres("depot") as (_, url):
        execute_on(url, "CREATE TABLE item (id int PRIMARY KEY, owner regrole)")
        execute_on(url, "INSERT INTO item VALUES (1, 'postgres')")
        cluster.run("tenant", "import", "depot", "--from", url, *IMPORT_OPTIONS)
        with expect_bug():
            cluster.run("tenant", "cutover", "depot", "--from", url)
