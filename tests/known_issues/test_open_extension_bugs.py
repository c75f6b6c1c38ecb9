"""The open bugs of bundled extensions."""

from support.dumps import copy_through_dump
from support.extensions import build_extensions
from support.known_issues import expect_bug, mark_open_bug
from support.pgbench_tables import execute_on


@mark_open_bug()
def test_dump_restores_the_jobs_of_its_role(cluster, tmp_path):
    build_extensions()
    for name in ("source", "target"):
        cluster.create_tenant(name, "--extension", "pg_cron", settings={"shared_buffers": "16MB"})
    source_url, target_url = cluster.get_url("source"), cluster.get_url("target")
    execute_on(source_url, "CREATE EXTENSION pg_cron; SELECT cron.schedule('report', '@yearly', 'SELECT 1')")

    with expect_bug():
        copy_through_dump(source_url, target_url, tmp_path / "dump")
        assert execute_on(target_url, "SELECT jobname, username FROM cron.job") == [("report", "app")]
