"""The bundled PostgreSQL without Baton: one dedicated backend per connection."""

import contextlib
import os
import shutil
import tempfile
from pathlib import Path

from psycopg.conninfo import make_conninfo

from support.addresses import BASE_PORT, reserve_loopback_host
from support.cluster import POSTGRES_BIN_DIRECTORY, run_program
from support.pgbench_tables import execute_on

DEBIAN_BIN_DIRECTORY = Path("/usr/lib/postgresql/15/bin")


@contextlib.contextmanager
def run_plain_postgres(superuser, is_version_15=False, **settings):
    """Yields the connection string of the superuser. No role needs a password. Version 15 is Debian's."""
    host, user = reserve_loopback_host(), "nobody" if os.geteuid() == 0 else None
    with tempfile.TemporaryDirectory(prefix="baton-plain-") as directory:
        # The server's user may be unable to reach the repository.
        installation = Path(directory) / "postgres"
        if is_version_15:
            installation.symlink_to(DEBIAN_BIN_DIRECTORY.parent)
        else:
            shutil.copytree(
                POSTGRES_BIN_DIRECTORY.parent, installation, ignore=shutil.ignore_patterns("include", "*.a")
            )
        os.chmod(directory, 0o777)

        def run_server_program(name, *arguments):
            run_program(installation / "bin" / name, "-D", "data", *arguments, cwd=directory, user=user)

        newer_options = [] if is_version_15 else ["--locale-provider=builtin", "-c", "timezone=UTC"]
        run_server_program("initdb", "-U", superuser, "-A", "trust", "--no-sync", "--locale=C.UTF-8", *newer_options)
        options = f"-h {host} -p {BASE_PORT} -k '' -F" + "".join(f" --{k}={v}" for k, v in settings.items())
        run_server_program("pg_ctl", "-l", "log", "-o", options, "start")
        try:
            yield f"host={host} port={BASE_PORT} user={superuser} dbname=postgres"
        finally:
            run_server_program("pg_ctl", "-m", "immediate", "stop")


@contextlib.contextmanager
def run_managed_postgres(database_name, **options):
    """Yields the URLs of a provider's superuser and of its customer `postgres`, which is no superuser."""
    with run_plain_postgres("provider", wal_level="logical", **options) as server_url:
        execute_on(server_url, "CREATE ROLE postgres LOGIN CREATEDB CREATEROLE REPLICATION")
        execute_on(server_url, f"CREATE DATABASE {database_name} OWNER postgres")
        provider_url = make_conninfo(server_url, dbname=database_name)
        yield provider_url, make_conninfo(provider_url, user="postgres")
