"""A login starts a tenant that has no compute if, and only if, its password is valid."""

import psycopg
import pytest
from psycopg.conninfo import conninfo_to_dict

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
        cluster.connect(name, dbname="absent")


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


@pytest.mark.parametrize("role_count, checked_user", [(1000, "courier_7"), (1100, "app")])
def test_tenant_with_many_roles(shared_cluster, role_count, checked_user):
    name = f"roles_{role_count}"
    shared_cluster.create_tenant(name, settings=SETTINGS)
    create_roles(shared_cluster, name, role_count)
    wait_for_suspension(shared_cluster, name)

    check_refused_without_start(shared_cluster, name, (checked_user, "wrong"))
    assert shared_cluster.query("SELECT 1", name=name, user="courier_7", password="secret") == [(1,)]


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
