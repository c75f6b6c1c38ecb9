"""Commands that wait for a tenant whose login or record has changed."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from support.waiting import wait_until


@pytest.mark.parametrize("attribute", ["PASSWORD 'changed'", "NOLOGIN"])
def test_up_starts_a_tenant_that_refuses_the_generated_superuser_login(cluster, attribute):
    with cluster.connect(admin=True) as connection:
        connection.execute(f"ALTER ROLE postgres {attribute}")
    term = cluster.wait_for_primary()["term"]
    cluster.stop()
    cluster.start()
    cluster.wait_for_primary(above_term=term)
    assert cluster.query("SELECT 1") == [(1,)]


def create_tenant_during_command(cluster, *arguments):
    """Returns the result of a creation that waits for a proxy while `tenant *arguments` runs."""
    cluster.kill_node("proxy-1")
    with ThreadPoolExecutor(1) as pool:
        creation = pool.submit(cluster.run, "tenant", "create", "shop", "--replicas=1", check=False)
        wait_until(lambda: "shop" in cluster.run("tenant", "list").stdout, "the active record")
        cluster.run("tenant", *arguments)
        cluster.start_node("proxy-1")
        return creation.result()


@pytest.mark.parametrize("arguments", [("set", "shop", "--rotate-passwords"), ("set", "shop", "--replicas=0")])
def test_creation_follows_a_concurrent_change(cluster, arguments):
    result = create_tenant_during_command(cluster, *arguments)
    assert result.returncode == 0, result.stderr


def test_creation_reports_a_concurrent_deletion(cluster):
    result = create_tenant_during_command(cluster, "delete", "shop", "--purge")
    assert result.returncode != 0
    assert "another request has deleted tenant shop" in result.stderr
