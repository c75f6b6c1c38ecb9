"""Runs the commands of an import into the tenant `depot`."""

import contextlib
import subprocess

from psycopg.conninfo import make_conninfo

from support.cluster import BATON
from support.pgbench_tables import execute_on
from support.plain_postgres import run_managed_postgres, run_plain_postgres


class DepotImport:
    """`url` is that of --from, and `superuser_url` names the same database."""

    def __init__(self, cluster, superuser_url, url):
        self.cluster, self.superuser_url, self.url = cluster, superuser_url, url

    def make_arguments(self, command, *options):
        size_options = ["--set=shared_buffers=32MB"] if command == "import" else []
        return ["tenant", command, "depot", "--from", self.url, *size_options, *options]

    def run(self, command, *options):
        """Returns the command's messages."""
        return self.cluster.run(*self.make_arguments(command, *options)).stderr

    def get_refusal(self, command, *options):
        result = self.cluster.run(*self.make_arguments(command, *options), check=False)
        assert result.returncode == 1 and "has all data" not in result.stderr, result.stderr
        return result.stderr

    @contextlib.contextmanager
    def start(self, command, *options):
        arguments = [BATON, "--dir", self.cluster.directory, *self.make_arguments(command, *options)]
        with subprocess.Popen(arguments, stderr=subprocess.PIPE, text=True) as process:
            try:
                yield process
            finally:
                process.kill()

    def cut_over_and_reopen_source(self, *options):
        """Runs `cutover --reverse`, and then the statements that it prints."""
        lines = self.run("cutover", "--reverse", *options).splitlines()
        statements = next(line for line in lines if "READ WRITE" in line)
        execute_on(make_conninfo(self.superuser_url, dbname="template1"), statements)

    def get_tenant_url(self):
        return self.cluster.get_url("depot", admin=True)


@contextlib.contextmanager
def start_source(cluster, is_superuser=True, **options):
    """Yields a DepotImport for a new server's empty database `depot`, whose owner `postgres` is the role of --from."""
    options["wal_retrieve_retry_interval"] = "200ms"
    with contextlib.ExitStack() as stack:
        if is_superuser:
            server_url = stack.enter_context(run_plain_postgres("postgres", wal_level="logical", **options))
            execute_on(server_url, "CREATE DATABASE depot")
            urls = [make_conninfo(server_url, dbname="depot")] * 2
        else:
            urls = stack.enter_context(run_managed_postgres("depot", **options))
            if not options.get("is_version_15"):
                execute_on(urls[0], "GRANT pg_create_subscription TO postgres")
        stack.callback(cluster.run, "tenant", "delete", "depot", "--purge", check=False)
        yield DepotImport(cluster, *urls)
