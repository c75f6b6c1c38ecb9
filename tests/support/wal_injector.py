"""Inserts arbitrary WAL records, which ages a tenant without running its transactions."""

import struct
from pathlib import Path

from support.cluster import BUILD_DIRECTORY, run_program

XIDS_PER_PAGE = 32768
# (resource manager, info)
CLOG_ZEROPAGE = (3, 0x00)


def install_wal_injector(connection, shared_directory):
    """Needs a superuser, and a directory within the agents' compute_shared_directories."""
    shared_directory.chmod(0o755)
    module_path = shared_directory / "wal_injector.so"
    if not module_path.exists():
        include_flag = f"-I{BUILD_DIRECTORY}/postgres/include/server"
        run_program("gcc", "-shared", "-fPIC", include_flag, Path(__file__).with_suffix(".c"), "-o", module_path)
    connection.execute(f"CREATE FUNCTION insert_wal_record(int, int, bytea) RETURNS void LANGUAGE C AS '{module_path}'")


def insert_wal_record(connection, record_type, layout, *fields):
    connection.execute("SELECT insert_wal_record(%s, %s, %s)", [*record_type, struct.pack(layout, *fields)])


def skip_to_xid(cluster, name, xid):
    """Starts a term whose first transaction id is on the commit log page of xid."""
    with cluster.connect(name, admin=True) as connection:
        insert_wal_record(connection, CLOG_ZEROPAGE, "q", xid // XIDS_PER_PAGE)
    cluster.swap(name)
