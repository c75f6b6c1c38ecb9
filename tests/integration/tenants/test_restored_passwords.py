"""Passwords that SQL has changed, across a restore or an undeletion."""

import re
import shutil
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

from support.items import create_item_tenant, insert_item, list_items, run_sql
from support.processes import kill_trees
from support.restored_machines import start_nodes
from support.rpc import call_node
from support.verifiers import make_long_verifier
from support.waiting import wait_until

RECREATE_OWNER = (
    "CREATE ROLE successor LOGIN PASSWORD 'changed'; REASSIGN OWNED BY app TO successor; DROP OWNED BY app;"
    "DROP ROLE app; ALTER ROLE successor RENAME TO app"
)


def change_password(url, password):
    """Returns the URL with the new password."""
    run_sql(url, f"ALTER ROLE CURRENT_USER PASSWORD '{password}'")
    return re.sub(":[^:]*@", f":{password}@", url)


def check_is_refused(url):
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        list_items(url)


@pytest.mark.parametrize("point", ["before", "after"])
@pytest.mark.parametrize("command", ["restore", "undelete"])
def test_replaced_passwords_stay_replaced(shared_cluster, command, point):
    name = f"{command}_{point}"
    old_urls = [create_item_tenant(shared_cluster, name), shared_cluster.get_url(name, admin=True)]
    times = {"before": insert_item(old_urls[0], 1)}
    new_urls = [change_password(url, "changed") for url in old_urls]
    times["after"] = run_sql(new_urls[0], "SELECT clock_timestamp()::text")
    insert_item(new_urls[0], 2)
    if command == "undelete":
        shared_cluster.run("tenant", "delete", name)
    shared_cluster.run("tenant", command, name, "--at", times[point])

    for old_url, new_url in zip(old_urls, new_urls):
        assert list_items(new_url) == [1]
        check_is_refused(old_url)


def test_undeletion_keeps_a_password_that_followed_a_rotation(shared_cluster):
    create_item_tenant(shared_cluster, "rotated")
    shared_cluster.run("tenant", "set", "rotated", "--rotate-passwords")
    old_url = shared_cluster.get_url("rotated")
    new_url = change_password(old_url, "changed")
    shared_cluster.run("tenant", "delete", "rotated")
    shared_cluster.run("tenant", "undelete", "rotated")
    assert list_items(new_url) is None
    check_is_refused(old_url)


def test_restore_of_a_suspended_tenant_keeps_its_password_until_a_rotation(shared_cluster):
    old_url = create_item_tenant(shared_cluster, "suspended")
    time = insert_item(old_url, 1)
    new_url = change_password(old_url, "changed")
    shared_cluster.run("tenant", "set", "suspended", "--suspend-after=1s")
    wait_until(lambda: shared_cluster.get_tenant("suspended")["state"] == "suspended", "the suspension")
    shared_cluster.run("tenant", "restore", "suspended", "--at", time)
    assert list_items(new_url) == [1]

    shared_cluster.run("tenant", "set", "suspended", "--rotate-passwords")
    shared_cluster.run("tenant", "restore", "suspended", "--undo")
    assert list_items(shared_cluster.get_url("suspended")) == [1]
    check_is_refused(new_url)


@pytest.mark.parametrize("role_count", [0, 1100])
def test_restore_of_a_suspended_tenant_revives_no_removed_password(shared_cluster, role_count):
    name = f"roles_{role_count}"
    old_urls = [create_item_tenant(shared_cluster, name), shared_cluster.get_url(name, admin=True)]
    time = insert_item(old_urls[0], 1)
    roles = "".join(f"CREATE ROLE courier_{index} LOGIN PASSWORD 'secret';" for index in range(role_count))
    run_sql(old_urls[1], f"SET scram_iterations = 1; {roles}")
    run_sql(old_urls[1], "ALTER ROLE app NOLOGIN PASSWORD 'changed'; ALTER ROLE postgres PASSWORD NULL")
    shared_cluster.run("tenant", "set", name, "--suspend-after=1s")
    wait_until(lambda: shared_cluster.get_tenant(name)["state"] == "suspended", "the suspension")
    shared_cluster.run("tenant", "restore", name, "--at", time)

    assert list_items(re.sub(":[^:]*@", ":changed@", old_urls[0])) == [1]
    for url in old_urls:
        check_is_refused(url)


@pytest.mark.parametrize("state", ["running", "suspended"])
def test_restore_gives_the_owner_its_own_password_after_another_role_took_its_name(shared_cluster, state):
    name = f"renamed_{state}"
    old_url = create_item_tenant(shared_cluster, name)
    time = insert_item(old_url, 1)
    new_url = change_password(old_url, "changed")
    run_sql(
        shared_cluster.get_url(name, admin=True),
        "ALTER ROLE app RENAME TO owner; CREATE ROLE app LOGIN PASSWORD 'unprivileged'",
    )
    if state == "suspended":
        shared_cluster.run("tenant", "set", name, "--suspend-after=1s")
        wait_until(lambda: shared_cluster.get_tenant(name)["state"] == "suspended", "the suspension")
    shared_cluster.run("tenant", "restore", name, "--at", time)

    assert list_items(new_url) == [1]
    check_is_refused(old_url)
    check_is_refused(new_url.replace(":changed@", ":unprivileged@"))


def test_restore_keeps_the_password_of_a_role_that_was_created_again(shared_cluster):
    old_url = create_item_tenant(shared_cluster, "recreated")
    time = insert_item(old_url, 1)
    run_sql(shared_cluster.get_url("recreated", admin=True), RECREATE_OWNER)
    shared_cluster.run("tenant", "restore", "recreated", "--at", time)

    assert list_items(re.sub(":[^:]*@", ":changed@", old_url)) == [1]
    check_is_refused(old_url)


@pytest.mark.parametrize("state", ["running", "suspended", "restored"])
def test_restore_gives_a_recreated_owner_no_other_roles_password(shared_cluster, state):
    name = f"recreated_{state}"
    url = create_item_tenant(shared_cluster, name)
    admin_url = shared_cluster.get_url(name, admin=True)
    run_sql(admin_url, RECREATE_OWNER)
    time = insert_item(admin_url, 1)
    run_sql(admin_url, "ALTER ROLE app RENAME TO owner; CREATE ROLE app LOGIN PASSWORD 'unprivileged'")
    if state == "restored":
        shared_cluster.run("tenant", "restore", name, "--at", insert_item(admin_url, 2))
    else:
        run_sql(admin_url, "ALTER ROLE owner PASSWORD 'latest'")
    if state == "suspended":
        shared_cluster.run("tenant", "set", name, "--suspend-after=1s")
        wait_until(lambda: shared_cluster.get_tenant(name)["state"] == "suspended", "the suspension")
    shared_cluster.run("tenant", "restore", name, "--at", time)

    check_is_refused(re.sub(":[^:]*@", ":unprivileged@", url))
    assert list_items(re.sub(":[^:]*@", ":changed@" if state == "restored" else ":latest@", url)) == [1]


@pytest.mark.parametrize("command", ["restore", "undelete", "branch"])
def test_sharded_tenant_keeps_a_long_verifier_of_a_rewritten_catalog(shared_cluster, command):
    name = f"sharded_{command}"
    shared_cluster.create_tenant(name, "--shards=4", settings={"max_prepared_transactions": 1})
    url = shared_cluster.get_url(name, admin=True)
    time = run_sql(url, "SELECT clock_timestamp()::text")
    verifier = make_long_verifier("changed", salt_bytes=7500)
    run_sql(url, f"ALTER ROLE app PASSWORD '{verifier}'")
    run_sql(url, "VACUUM FULL pg_authid")
    run_sql(url, "BEGIN; ALTER ROLE app PASSWORD 'prepared'; PREPARE TRANSACTION 'change'")
    if command == "undelete":
        shared_cluster.run("tenant", "delete", name)
    names = [name, "sharded_copy"] if command == "branch" else [name]
    shared_cluster.run("tenant", command, *names, "--at", time, *["--keep-passwords"] * (command == "branch"))

    query = "SELECT rolpassword FROM pg_authid WHERE rolname = 'app'"
    assert shared_cluster.query(query, name=names[-1], admin=True) == [(verifier,)]


def test_restore_of_an_undeleted_tenant_that_never_ran_keeps_its_password(shared_cluster):
    old_url = create_item_tenant(shared_cluster, "unstarted")
    time = insert_item(old_url, 1)
    new_url = change_password(old_url, "changed")
    shared_cluster.run("tenant", "delete", "unstarted")
    # Unlike the command, this request starts no primary.
    request = 'name: "unstarted" is_undeletion: true'
    call_node(shared_cluster, "controller-1", "CreateTenantRequest", request, "TenantRecord")
    shared_cluster.run("tenant", "restore", "unstarted", "--at", time)

    assert list_items(new_url) == [1]
    check_is_refused(old_url)


@pytest.mark.parametrize("are_disks_lost", [False, True])
def test_restore_without_a_keeper_quorum_keeps_a_password_that_no_page_server_has(new_cluster, are_disks_lost):
    cluster = new_cluster
    old_url = cluster.start("--keepers=5", node_options={"controller.balance": "false", "keeper.upload_age": "1h"})
    run_sql(old_url, "CREATE TABLE item AS SELECT 1 AS id")
    lsn = run_sql(old_url, "SELECT pg_current_wal_lsn()::text")
    old_url = change_password(old_url, "first")
    cluster.run("tenant", "flush", "main")
    tenant = cluster.get_tenant()
    with psycopg.connect(old_url) as connection:
        connection.execute("ALTER ROLE CURRENT_USER PASSWORD 'second'")
        for server_id in tenant["pageservers"]:
            cluster.kill_node(server_id)
    # Only the two other keepers have a quorum for the new log if all three of the old one are down.
    failed_ids = tenant["keepers"][: 2 if are_disks_lost else 3]
    kill_trees([cluster.get_node(keeper_id)["pid"] for keeper_id in failed_ids])
    if are_disks_lost:
        for keeper_id in failed_ids:
            shutil.rmtree(cluster.directory / "data" / keeper_id)
        start_nodes(cluster, failed_ids)
    start_nodes(cluster, tenant["pageservers"])

    with ThreadPoolExecutor(1) as pool:
        restore = pool.submit(cluster.run, "tenant", "restore", "main", "--at", lsn)
        if not are_disks_lost:
            wait_until(lambda: restore.done() or "cannot delete the data" in cluster.read_log("controller-1"), "a wait")
            start_nodes(cluster, failed_ids)
        restore.result()
    assert list_items(old_url.replace(":first@", ":second@")) == [1]
    check_is_refused(old_url)
