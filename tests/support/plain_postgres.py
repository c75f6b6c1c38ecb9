"""PostgreSQL without Baton: the result of `postgres/build --stock` if there is one, else the bundled server."""

import contextlib
import os
import shutil
import tempfile
from pathlib import Path

from support.addresses import BASE_PORT, reserve_loopback_host
from support.cluster import POSTGRES_BIN_DIRECTORY, REPOSITORY, run_program

STOCK_DIRECTORY = REPOSITORY / "build/postgres-stock/install"
PLAIN_DIRECTORY = STOCK_DIRECTORY if STOCK_DIRECTORY.exists() else POSTGRES_BIN_DIRECTORY.parent


@contextlib.contextmanager
def run_plain_postgres(superuser, **settings):
    """Yields the connection string of the superuser. No role needs a password."""
    host, user = reserve_loopback_host(), "nobody" if os.geteuid() == 0 else None
    with tempfile.TemporaryDirectory(prefix="baton-plain-") as directory:
        # The server's user may be unable to reach the repository.
        installation = Path(directory) / "postgres"
        shutil.copytree(PLAIN_DIRECTORY, installation, ignore=shutil.ignore_patterns("include", "*.a", "baton*"))
        os.chmod(directory, 0o777)

        def run_server_program(name, *arguments):
            options = {"cwd": directory, "user": user, "env": {**os.environ, "HOME": directory}}
            run_program(installation / "bin" / name, "-D", "data", *arguments, **options)

        locale = ["--locale=C.UTF-8", "--locale-provider=builtin"]
        run_server_program("initdb", "-U", superuser, "-A", "trust", "--no-sync", "-c", "timezone=UTC", *locale)
        options = f"-h {host} -p {BASE_PORT} -k '' -F" + "".join(f" --{k}={v}" for k, v in settings.items())
        run_server_program("pg_ctl", "-l", "log", "-o", options, "start")
        try:
            yield f"host={host} port={BASE_PORT} user={superuser} dbname=postgres"
        finally:
            run_server_program("pg_ctl", "-m", "immediate", "stop")
