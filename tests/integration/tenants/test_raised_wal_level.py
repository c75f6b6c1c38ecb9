"""A subscription runs again when wal_level is raised, without any client."""

from support.pgbench_tables import execute_on
from support.plain_postgres import run_plain_postgres
from support.waiting import wait_until


def test_subscription_of_a_suspended_tenant_resumes(cluster):
    def is_slot_active():
        return execute_on(publisher_url, "SELECT active FROM pg_replication_slots") == [(True,)]

    cluster.create_tenant("depot", "--suspend-after=1s", settings={"wal_level": "logical"})
    with run_plain_postgres("postgres", wal_level="logical") as publisher_url:
        execute_on(publisher_url, "CREATE PUBLICATION feed")
        statement = f"CREATE SUBSCRIPTION feed CONNECTION '{publisher_url}' PUBLICATION feed"
        cluster.query(statement, name="depot", admin=True)
        cluster.run("tenant", "set", "depot", "wal_level=replica")
        wait_until(lambda: cluster.get_tenant("depot")["primary"] is None and not is_slot_active(), "the suspension")

        cluster.run("tenant", "set", "depot", "wal_level=logical")
        wait_until(is_slot_active, "the subscription", timeout=30)


def test_level_is_raised_although_the_superuser_has_changed_its_password(cluster):
    cluster.query("ALTER ROLE postgres PASSWORD 'changed'", admin=True)
    cluster.run("tenant", "set", "main", "wal_level=logical")
    assert cluster.query("SHOW wal_level") == [("logical",)]
