"""What a tenant's default role and its superuser can reach beyond their database."""

import ctypes
import os
import re
from pathlib import Path

import psycopg
import pytest

LANDLOCK_VERSION = ctypes.CDLL(None).syscall(444, None, 0, 1)
pytestmark = pytest.mark.skipif(LANDLOCK_VERSION < 2, reason="the kernel has no Landlock")


@pytest.fixture(scope="module")
def neighbor(shared_cluster):
    """The primary of another tenant. The cluster's directories are opened up, so only confinement protects it."""
    shared_cluster.create_tenant("neighbor")
    primary = shared_cluster.get_tenant("neighbor")["primary"]
    for directory in Path(primary["data_dir"]).parents:
        if directory.is_relative_to(shared_cluster.directory.parent):
            directory.chmod(0o755)
    return primary


def run_server_program(cluster, command):
    """Returns the output of a shell command that the superuser of `main` runs, followed by its exit status."""
    with cluster.connect(admin=True) as connection:
        connection.execute("CREATE TEMPORARY TABLE output (line text)")
        connection.execute(f"COPY output FROM PROGRAM $command$({command}) 2>&1; echo status=$?$command$")
        return " ".join(line for (line,) in connection.execute("TABLE output"))


@pytest.mark.parametrize(
    "statement",
    [
        "SELECT pg_read_file('baton.spec')",
        "SELECT pg_ls_dir('.')",
        "SELECT lo_import('baton.spec')",
        "COPY (SELECT 1) TO '/proc/self/cwd/output'",
        "COPY (SELECT 1) TO PROGRAM 'true'",
        "CREATE FUNCTION native() RETURNS int LANGUAGE C AS 'baton'",
        "LOAD 'baton'",
        "CREATE EXTENSION file_fdw",
        "CREATE EXTENSION dblink",
        "CREATE ROLE reader IN ROLE pg_read_server_files",
        "GRANT pg_execute_server_program TO app",
        "CREATE ROLE administrator SUPERUSER",
        "ALTER ROLE postgres PASSWORD 'known'",
        "SET ROLE baton_agent",
        "TABLE pg_authid",
    ],
)
def test_default_role_reaches_no_file_program_or_superuser(shared_cluster, statement):
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        shared_cluster.query(statement)


def test_superuser_reads_no_file_of_the_cluster_or_another_tenant(shared_cluster, neighbor):
    public_file = shared_cluster.directory / "public"
    public_file.write_text("content")
    public_file.chmod(0o644)
    process_directory = f"/proc/{neighbor['pid']}"
    paths = [public_file, shared_cluster.directory / "secret", f"{neighbor['data_dir']}/baton.spec"]
    for path in (*paths, f"{process_directory}/cwd/baton.spec", f"{process_directory}/maps", "/proc/self/fd/2"):
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            shared_cluster.query("SELECT pg_read_binary_file(%s)", (str(path),), admin=True)
    assert shared_cluster.query("SELECT pg_read_file('PG_VERSION')", admin=True) == [("17\n",)]


def test_superuser_programs_change_nothing_outside_their_directory(shared_cluster, neighbor):
    assert run_server_program(shared_cluster, "echo own > file && cat file") == "own status=0"
    directory = neighbor["data_dir"]
    for command in (f"touch {directory}/new", f"rm {directory}/PG_VERSION", f"chmod 777 {directory}", "ln -s / link"):
        assert run_server_program(shared_cluster, command).endswith(("denied status=1", "permitted status=1")), command
    assert os.stat(directory).st_mode & 0o777 == 0o700


@pytest.mark.skipif(LANDLOCK_VERSION < 6, reason="Landlock confines signals from Linux 6.12 on")
def test_superuser_programs_cannot_signal_or_listen(shared_cluster, neighbor):
    assert "not permitted" in run_server_program(shared_cluster, f"kill -0 {neighbor['pid']}")
    address = f"('{shared_cluster.host}', {shared_cluster.base_port + 219})"
    for arguments in ("", "proto=socket.IPPROTO_MPTCP", "socket.AF_UNIX"):
        script = f"import socket; socket.socket({arguments}).bind({address})"
        assert "PermissionError" in run_server_program(shared_cluster, f'python3 -S -c "{script}"'), arguments


# Each would otherwise succeed on any file or process of the compute's user.
UNGOVERNED_OPERATIONS = {
    "extended attribute": "os.setxattr('PG_VERSION', 'user.name', b'value')",
    "extended attribute by descriptor": "os.setxattr(os.open('PG_VERSION', 0), 'user.name', b'value')",
    "attribute removal": "os.removexattr('PG_VERSION', 'system.posix_acl_access')",
    "owner": "os.chown('PG_VERSION', -1, os.getgid())",
    "times": "os.utime('PG_VERSION')",
    "file lock": "fcntl.flock(os.open('PG_VERSION', 0), fcntl.LOCK_EX)",
    "lease": "fcntl.fcntl(os.open('PG_VERSION', 0), fcntl.F_SETLEASE, fcntl.F_RDLCK)",
    "file flags": "fcntl.ioctl(os.open('PG_VERSION', 0), 0x40086602, bytes(8))",
    "resource limit": "resource.prlimit(os.getppid(), resource.RLIMIT_CORE, (0, 0))",
    "priority": "os.setpriority(os.PRIO_PROCESS, os.getppid(), 19)",
    "affinity": "os.sched_setaffinity(os.getppid(), os.sched_getaffinity(0))",
    "datagram socket pair": "socket.socketpair(type=socket.SOCK_DGRAM)",
    "System V shared memory": "call_libc('shmget', 0, 4096, 0o600)",
    "change notification": "call_libc('inotify_init')",
    "user namespace": "call_libc('unshare', 0x10000000)",
}


@pytest.mark.parametrize("operation", UNGOVERNED_OPERATIONS)
def test_operation_that_landlock_does_not_govern_is_refused(shared_cluster, operation):
    script = (
        "import ctypes, fcntl, os, resource, socket\n"
        "def call_libc(name, *arguments):\n"
        "    if getattr(ctypes.CDLL(None, use_errno=True), name)(*arguments) < 0:\n"
        "        raise OSError(ctypes.get_errno(), name)\n"
        f"{UNGOVERNED_OPERATIONS[operation]}"
    )
    assert "PermissionError" in run_server_program(shared_cluster, f'python3 -S -c "{script}"')


def test_agent_role_needs_its_password_beside_the_proxy_token(shared_cluster):
    primary = shared_cluster.get_tenant()["primary"]
    specification = Path(primary["data_dir"], "baton.spec").read_bytes()
    proxy_token = re.search(rb"\x2a.([0-9a-f]{32,64})", specification, re.DOTALL)[1].decode()
    (port,) = shared_cluster.query("SHOW port")[0]
    options = f"-c baton.proxy_token={proxy_token}"
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        psycopg.connect(host=shared_cluster.host, port=port, user="baton_agent", password="wrong", options=options)
    assert shared_cluster.query("SELECT 1 FROM pg_hba_file_rules WHERE auth_method = 'trust'", admin=True) == []
