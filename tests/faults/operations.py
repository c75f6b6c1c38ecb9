"""Management operations that a round runs on the local cluster, and their records. Each takes an Injector."""

import contextlib
import functools
import http.client
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

from faults.deployment import TENANTS
from faults.recorder import read_registers
from support.api import ApiClient
from support.waiting import wait_until

GROWING_TENANT = "small"
# With a memory range, pages that were unused for a second lose their memory, also while statements wait for reads.
EXPIRY_SETTINGS = ["baton.working_set_window=1s", "baton.working_set_wait_percent=1000000"]
MAX_BACKUP_LAG_SECONDS = 60  # An older copy has too few of the recorded commits to test anything.


@functools.cache
def get_api_client(deployment):
    return ApiClient(deployment, "admin")


def swap_through_api(injector):
    name, client = injector.tenant["name"], get_api_client(injector.deployment)
    injector.expect_swap()
    start = time.monotonic()
    term = client.fetch_result("POST", f"/v1/tenants/{name}/swap", {})["term"]
    injector.commands.record(name, "swap", start, end := time.monotonic())
    injector.commands.record(name, "status", end, end, term=term)
    injector.add_evidence(f"the API returned {term=}")


def interrupt_api_branch(injector):
    """Kills the controller during a request for a branch, and repeats that with its idempotency key until it ends."""
    name, client = injector.tenant["name"], get_api_client(injector.deployment)
    branch, replies = f"branch-{uuid.uuid4().hex[:8]}", []
    body = {"name": branch, "settings": {"shared_buffers": "128MB"}}

    def has_operation_ended():
        with contextlib.suppress(OSError, http.client.HTTPException):
            status, reply = client.send_request("POST", f"/v1/tenants/{name}/branches", body, idempotency_key=branch)
            assert status in (200, 202, 503), f"{status=} {reply=}"
            if status != 503:
                replies.append({field: reply[field] for field in ("id", "state", "is_committed", "error")})
                return reply["state"] != "running"

    start = time.monotonic()
    with ThreadPoolExecutor(1) as executor:
        first_request = executor.submit(has_operation_ended)
        time.sleep(injector.random.uniform(0, 0.1))
        injector.kill_nodes(injector.deployment.list_node_ids("controller"))
        first_request.result()
    injector.repairs.close()
    wait_until(has_operation_ended, f"the operation of {branch=}", interval=0.2)
    end = time.monotonic()
    has_operation_ended()
    has_effect = client.get_status("GET", f"/v1/tenants/{branch}") == 200
    injector.commands.record(name, "operation", start, end, value={"replies": replies, "has_effect": has_effect})
    assert replies[-1]["state"] == "succeeded", f"the operation of {branch=} ended with {replies[-1]}"
    injector.commands.read_and_purge_branch(name, branch, start, end)


def resize_memory(injector):
    """Gives the tenant a memory limit or range, and its former size at the repair."""
    name = injector.tenant["name"]

    def resize(expected_size, *flags):
        start = time.monotonic()
        injector.deployment.run("tenant", "set", name, *flags)
        [(actual_size,)] = injector.deployment.query("SHOW shared_buffers", name=name)
        value = {"expected": expected_size, "actual": actual_size}
        injector.commands.record(name, "resize", start, time.monotonic(), value=value)
        injector.add_evidence(f"shared_buffers={actual_size}")

    injector.expect_swap()
    former_size = TENANTS[name][2]
    injector.repairs.callback(resize, former_size, "--memory=0", f"shared_buffers={former_size}")
    resize("1GB", injector.random.choice(["--memory=2GB", "--memory=32MB..2GB"]), *EXPIRY_SETTINGS)


def grow_until_split(injector):
    """Exceeds max_shard_size. The repair waits for the split, so the round's later faults overlap it."""
    client = get_api_client(injector.deployment)

    def get_shard_count():
        return client.fetch_result("GET", f"/v1/tenants/{GROWING_TENANT}")["shard_count"]

    def wait_for_split():
        wait_until(lambda: get_shard_count() > shard_count, f"a split of {shard_count=}", interval=0.2)
        injector.add_evidence(f"{GROWING_TENANT} has shard_count={get_shard_count()}")

    shard_count = get_shard_count()
    with injector.deployment.connect(GROWING_TENANT) as connection:
        connection.execute("CREATE TABLE IF NOT EXISTS ballast (payload text)")
        for _ in range(64 * shard_count):
            connection.execute("INSERT INTO ballast SELECT repeat('x', 1000) FROM generate_series(1, 1000)")
    injector.repairs.callback(wait_for_split)


def recover_at_second_site(injector):
    """Restores the tenant from its continuous backup, records its registers, and purges it.

    The record starts at the time up to which the command says that the tenant has all commits.
    """
    name, site = injector.tenant["name"], injector.deployment.second_site
    command_start = time.monotonic()
    report = site.read_report(site, "restore", f"--tenant={name}", "--accept-data-loss")
    end = time.monotonic()
    try:
        [complete_until] = [entry["complete_until"] for entry in report["timelines"]]
        start = datetime.fromisoformat(complete_until).timestamp() - time.time() + time.monotonic()
        injector.commands.record(name, "backup", start, end, rows=read_registers(site.get_url(name)))
    finally:
        site.run("tenant", "delete", name, "--purge")
    if (lag_seconds := command_start - start) < MAX_BACKUP_LAG_SECONDS:
        injector.add_evidence(f"the copy had {lag_seconds=:.1f}")
