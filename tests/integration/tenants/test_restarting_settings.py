"""`tenant set` applies the parameters that need a new compute, or refuses them."""

import pytest


def test_pooled_backends_get_a_parameter_of_the_backend_context(shared_cluster):
    cluster = shared_cluster
    cluster.create_tenant("pooled", "--replicas=1")
    with cluster.connect("pooled") as session:
        for value in ("on", "off"):
            cluster.query("SELECT 1", name="pooled", replica=True)
            cluster.run("tenant", "set", "pooled", f"log_disconnections={value}")
            assert session.execute("SHOW log_disconnections").fetchall() == [(value,)]
            for is_replica in (False, True):
                assert cluster.query("SHOW log_disconnections", name="pooled", replica=is_replica) == [(value,)]
    statement = "SELECT count(*) FROM pg_settings WHERE context IN ('backend', 'superuser-backend')"
    assert cluster.query(statement, name="pooled") == [(6,)], "update select_backend_parameters"


def test_replica_gets_lowered_limits(shared_cluster):
    cluster = shared_cluster
    cluster.create_tenant("lowered", "--replicas=1")
    cluster.query("SELECT 1", name="lowered", replica=True)
    for name, value in (("max_connections", "50"), ("max_locks_per_transaction", "32")):
        cluster.run("tenant", "set", "lowered", f"{name}={value}")
        assert cluster.query(f"SHOW {name}", name="lowered", replica=True) == [(value,)]


def test_replica_gets_the_default_of_a_limit_that_is_reset(shared_cluster):
    cluster, name = shared_cluster, "max_locks_per_transaction"
    cluster.create_tenant("defaulted", "--replicas=1", settings={name: "200"})
    assert cluster.query(f"SHOW {name}", name="defaulted", replica=True) == [("200",)]
    # The first reset lowers the limit, and the second one raises it.
    for argument, expected in ((f"--reset={name}", "64"), (f"{name}=32", "32"), (f"--reset={name}", "64")):
        cluster.run("tenant", "set", "defaulted", argument)
        assert cluster.query(f"SHOW {name}", name="defaulted", replica=True) == [(expected,)]


def test_replica_keeps_the_limit_that_a_prepared_transaction_needs(shared_cluster):
    cluster, name = shared_cluster, "max_locks_per_transaction"
    cluster.create_tenant("prepared", "--replicas=1", settings={name: "100", "max_prepared_transactions": "5"})
    with cluster.connect("prepared") as session:
        session.execute("BEGIN; CREATE TABLE item ()")
        session.execute("SELECT count(pg_advisory_xact_lock(id)) FROM generate_series(1, 36000) id")
        session.execute("PREPARE TRANSACTION 'batch'")
    cluster.query("SELECT 1", name="prepared", replica=True)
    # The reset restarts the primary, and the second change leaves its parameters as they are.
    for argument in (f"--reset={name}", f"{name}=32"):
        cluster.run("tenant", "set", "prepared", argument)
        ((primary_limit,),) = cluster.query(f"SHOW {name}", name="prepared")
        assert int(primary_limit) > 64
        assert cluster.query(f"SHOW {name}", name="prepared", replica=True) == [(primary_limit,)]


@pytest.mark.parametrize("setting", ["max_connections=200000", "max_locks_per_transaction=100000"])
def test_capacity_that_no_start_could_initialize_is_refused(shared_cluster, setting):
    result = shared_cluster.run("tenant", "set", "main", setting, check=False)
    assert result.returncode == 1 and "shared memory beside shared_buffers" in result.stderr
    assert setting.split("=")[0] not in shared_cluster.run("tenant", "show", "main", "--json").stdout
