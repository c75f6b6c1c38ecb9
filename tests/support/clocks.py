"""Runs a node as on a machine whose wall clock is wrong."""

import ctypes
import mmap
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.cluster import CLIENT_ENVIRONMENT, run_program
from support.items import create_item_tenant, insert_item, list_items
from support.name_service import CLONE_NEWNS, call_libc, mount_private_etc

# The timeout of a probe bounds the error with which a controller corrects its clock.
MAX_PROBE_SECONDS = 2
SOURCE_PATH = Path(__file__).with_name("clock_offset.c")
PRELOAD_ENVIRONMENT = CLIENT_ENVIRONMENT | {"ASAN_OPTIONS": "verify_asan_link_order=0"}


def make_clock_environment(cluster, offset_seconds):
    library = cluster.directory / "clock_offset.so"
    if not library.exists():
        run_program("cc", "-shared", "-fPIC", "-o", library, SOURCE_PATH)
    return PRELOAD_ENVIRONMENT | {"LD_PRELOAD": str(library), "CLOCK_OFFSET_SECONDS": str(offset_seconds)}


def restart_with_clock_offset(cluster, node_id, offset_seconds):
    environment = make_clock_environment(cluster, offset_seconds)
    cluster.stop_node(node_id)
    cluster.run("node", "start", node_id, env=environment)
    cluster.wait_until_up(node_id)


def restart_with_adjustable_clock(cluster, node_id, offset_seconds):
    """Returns the offset in seconds as a c_int64, whose `value` sets the clock of the node and of its computes.

    A compute inherits no LD_PRELOAD, so the node gets a mount namespace with its own /etc/ld.so.preload.
    """

    def start_in_namespace():
        call_libc("unshare", CLONE_NEWNS)
        run_program("mount", "--make-rprivate", "/")
        mount_private_etc(cluster.directory / f"{node_id}-etc")
        library, offset_path, preload_path = (Path("/etc", name) for name in ("clock.so", "clock", "ld.so.preload"))
        run_program("cc", "-shared", "-fPIC", f'-DOFFSET_PATH="{offset_path}"', "-o", library, SOURCE_PATH)
        offset_path.write_bytes(ctypes.c_int64(offset_seconds))
        preload_path.write_text(f"{library}\n")
        for path in (library, offset_path, preload_path):
            path.chmod(0o644)
        cluster.run("node", "start", node_id, env=PRELOAD_ENVIRONMENT)
        with offset_path.open("r+b") as file:
            return ctypes.c_int64.from_buffer(mmap.mmap(file.fileno(), 0))

    cluster.stop_node(node_id)
    # The namespace belongs to that thread and its descendants.
    with ThreadPoolExecutor(1) as executor:
        offset = executor.submit(start_in_namespace).result()
    cluster.wait_until_up(node_id)
    return offset


def restore_commits_beside_wrong_clock(cluster, is_failure_first):
    """Returns the items of a branch that should have 1 and 2. `cluster` has three agents and page servers.

    The primary's machine is a day ahead, and item 1 is committed while another machine is down.
    """
    roles = ("keeper", "pageserver", "agent")

    def fail_third_machine():
        for role in roles:
            cluster.kill_node(f"{role}-3")

    url = create_item_tenant(cluster, "shop")
    for role in roles[:2]:
        restart_with_clock_offset(cluster, f"{role}-1", 24 * 3600)
    if is_failure_first:
        fail_third_machine()
    restart_with_adjustable_clock(cluster, "agent-1", 24 * 3600)
    time.sleep(2 * MAX_PROBE_SECONDS)
    cluster.run("tenant", "swap", "shop", "--agent=agent-1")
    if not is_failure_first:
        fail_third_machine()
    time.sleep(2 * MAX_PROBE_SECONDS)
    insert_item(url, 1)
    for role in roles:
        cluster.start_node(f"{role}-3")
    cluster.run("tenant", "swap", "shop", "--agent=agent-2")
    cluster.run("tenant", "branch", "shop", "trial", "--at", insert_item(url, 2))
    return list_items(cluster.get_url("trial"))
