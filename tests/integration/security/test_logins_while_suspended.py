"""A login starts a tenant that has no compute if, and only if, its password is valid."""

from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
import pytest
from psycopg.conninfo import conninfo_to_dict

from support.namespaces import add_partition, needs_namespaces, run_in_namespaces
from support.storage import freeze_pageservers
from support.verifiers import make_long_verifier
from support.waiting import wait_until

SETTINGS = {"shared_buffers": "16MB"}


def wait_for_suspension(cluster, name):
    cluster.run("tenant", "set", name, "--suspend-after=1s")
    wait_until(lambda: cluster.get_tenant(name)["state"] == "suspended", f"the suspension of {name}")


def check_refused_without_start(cluster, name, *credentials):
    term = cluster.get_tenant(name)["term"]
    for user, password in credentials:
        with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
            cluster.connect(name, user=user, password=password)
    assert cluster.get_tenant(name)["term"] == term


def rotate_passwords(cluster, name):
    cluster.run("tenant", "set", name, "--rotate-passwords")
    # An unknown tenant makes the proxy read the current catalog.
    with pytest.raises(psycopg.OperationalError, match="does not exist"):
        cluster.connect(name, dbname="absent", user="absent")


def create_roles(cluster, name, role_count):
    roles = "".join(f"CREATE ROLE courier_{index} LOGIN PASSWORD 'secret';" for index in range(role_count))
    with cluster.connect(name, admin=True) as connection:
        connection.execute(f"SET scram_iterations = 1; {roles}")


@pytest.mark.parametrize("admin", [False, True])
def test_tenant_that_has_never_run(shared_cluster, admin):
    name = f"unstarted_{int(admin)}"
    shared_cluster.create_tenant(name, "--no-start", settings=SETTINGS)
    owner_password = conninfo_to_dict(shared_cluster.get_url(name))["password"]

    check_refused_without_start(
        shared_cluster, name, ("app", "wrong"), ("postgres", owner_password), ("absent", owner_password)
    )
    assert shared_cluster.query("SELECT 1", name=name, admin=admin, channel_binding="require") == [(1,)]


def test_branch_that_has_never_run_accepts_a_kept_password(shared_cluster):
    shared_cluster.create_tenant("source", settings=SETTINGS)
    create_roles(shared_cluster, "source", 1)
    shared_cluster.run("tenant", "branch", "source", "copy", "--keep-passwords", "--no-start")
    shared_cluster.run("tenant", "branch", "source", "staging", "--no-start")

    check_refused_without_start(shared_cluster, "copy", ("courier_0", "wrong"), ("app", "wrong"))
    check_refused_without_start(shared_cluster, "staging", ("courier_0", "secret"))
    assert shared_cluster.query("SELECT 1", name="copy", user="courier_0", password="secret") == [(1,)]


@pytest.mark.parametrize("user", ["app", "courier_0"])
def test_rotation_while_suspended(shared_cluster, user):
    name = f"rotated_{user}"
    shared_cluster.create_tenant(name, settings=SETTINGS)
    create_roles(shared_cluster, name, 1)
    old_password = conninfo_to_dict(shared_cluster.get_url(name))["password"]
    wait_for_suspension(shared_cluster, name)
    rotate_passwords(shared_cluster, name)

    check_refused_without_start(shared_cluster, name, ("app", old_password), ("courier_0", "wrong"), ("absent", "x"))
    credentials = {} if user == "app" else {"user": user, "password": "secret"}
    assert shared_cluster.query("SELECT current_user", name=name, **credentials) == [(user,)]


def test_rotation_while_suspended_reaches_a_renamed_role(shared_cluster):
    shared_cluster.create_tenant("renamed", settings=SETTINGS)
    shared_cluster.query("ALTER ROLE app RENAME TO shop", name="renamed", admin=True)
    old_password = conninfo_to_dict(shared_cluster.get_url("renamed"))["password"]
    wait_for_suspension(shared_cluster, "renamed")
    rotate_passwords(shared_cluster, "renamed")

    check_refused_without_start(shared_cluster, "renamed", ("shop", old_password), ("absent", "wrong"))
    assert shared_cluster.query("SELECT current_user", name="renamed", user="shop") == [("shop",)]


@pytest.mark.parametrize("shard_count", [1, 4])
def test_wrong_password_does_not_resume_a_tenant_with_many_roles(shared_cluster, shard_count):
    name = f"roles_{shard_count}"
    shared_cluster.create_tenant(name, f"--shards={shard_count}", settings=SETTINGS)
    create_roles(shared_cluster, name, 5000)
    shared_cluster.query("VACUUM FULL pg_authid", name=name, admin=True)
    wait_for_suspension(shared_cluster, name)

    check_refused_without_start(shared_cluster, name, ("app", "wrong"), ("courier_4999", "wrong"), ("absent", "secret"))
    assert shared_cluster.query("SELECT 1", name=name, user="courier_4999", password="secret") == [(1,)]


def test_tenant_with_an_oversized_verifier_and_a_name_that_is_not_utf8(shared_cluster):
    shared_cluster.create_tenant("unusual", settings=SETTINGS)
    create_roles(shared_cluster, "unusual", 1)
    shared_cluster.query("CREATE DATABASE legacy ENCODING LATIN1 LOCALE 'C' TEMPLATE template0", name="unusual")
    options = {"dbname": "legacy", "options": "-c baton.tenant=unusual", "client_encoding": "UTF8"}
    verifier = make_long_verifier("secret", salt_bytes=1 << 20)
    roles = f"CREATE ROLE büro LOGIN PASSWORD 'secret'; CREATE ROLE oversized LOGIN PASSWORD '{verifier}'"
    shared_cluster.query(roles, name="unusual", **options)
    wait_for_suspension(shared_cluster, "unusual")

    check_refused_without_start(shared_cluster, "unusual", ("courier_0", "wrong"), ("oversized", "wrong"))
    assert shared_cluster.query("SELECT 1", name="unusual", user="courier_0", password="secret") == [(1,)]


def test_branch_from_an_earlier_point_that_has_never_run(shared_cluster):
    shared_cluster.create_tenant("later", settings=SETTINGS)
    old_password = conninfo_to_dict(shared_cluster.get_url("later"))["password"]
    [(time,)] = shared_cluster.query("SELECT clock_timestamp()::text", name="later")
    create_roles(shared_cluster, "later", 1)
    shared_cluster.query("ALTER ROLE app PASSWORD 'changed'", name="later")
    shared_cluster.run("tenant", "branch", "later", "earlier", "--at", time, "--keep-passwords", "--no-start")

    check_refused_without_start(shared_cluster, "earlier", ("app", old_password), ("courier_0", "secret"))
    assert shared_cluster.query("SELECT 1", name="earlier", password="changed") == [(1,)]


def test_expired_password_and_long_user_name(shared_cluster):
    long_name = "courier_" * 9
    expiry_times = {
        "expired": "2001-01-01",
        "never_valid": "-infinity",
        "unlimited": "infinity",
        long_name: "2999-01-01",
    }
    shared_cluster.create_tenant("expiring", settings=SETTINGS)
    for user, expiry_time in expiry_times.items():
        shared_cluster.query(f"CREATE ROLE {user} LOGIN PASSWORD 'secret' VALID UNTIL '{expiry_time}'", name="expiring")

    for user in ("unlimited", long_name):
        wait_for_suspension(shared_cluster, "expiring")
        check_refused_without_start(shared_cluster, "expiring", ("expired", "secret"), ("never_valid", "secret"))
        rows = shared_cluster.query("SELECT current_user", name="expiring", user=user, password="secret")
        assert rows == [(user[:63],)]


def test_wrong_password_resumes_no_tenant_while_its_page_servers_are_silent(cluster):
    wait_for_suspension(cluster, "main")
    term = cluster.get_tenant()["term"]
    url = cluster.get_url()

    with ThreadPoolExecutor(1) as pool:
        with freeze_pageservers(cluster):
            login = pool.submit(psycopg.connect, url, password="wrong")
            # The proxy waits 3 s for the roles, and 10 s for a primary.
            wait([login], timeout=5)
        with pytest.raises(psycopg.OperationalError):
            login.result()

    assert cluster.get_tenant()["term"] == term


@needs_namespaces
def test_proxy_that_reaches_no_page_server_checks_passwords_through_an_agent():
    with run_in_namespaces(agent=2, proxy=1) as cluster:
        cluster.create_tenant("shop", settings=SETTINGS)
        wait_for_suspension(cluster, "shop")
        add_partition(cluster, "proxy", ["proxy-1"], cluster.list_node_ids("pageserver"))

        check_refused_without_start(cluster, "shop", ("app", "wrong"))
        assert cluster.query("SELECT 1", name="shop") == [(1,)]
