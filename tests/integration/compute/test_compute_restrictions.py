"""A compute refuses connections that bypass the proxy, and features that need durable local files."""

import psycopg
import pytest

from support.computes import connect_to_compute
from support.storage import get_value


@pytest.mark.parametrize("token", ["", "0" * 64])
def test_connection_without_the_proxy_token_is_refused(shared_cluster, token):
    with pytest.raises(psycopg.OperationalError, match="only from a Baton proxy"):
        connect_to_compute(shared_cluster, shared_cluster.wait_for_primary()["primary"], token=token)


def test_session_cannot_read_the_proxy_token(shared_cluster):
    primary = shared_cluster.wait_for_primary()["primary"]
    for connection in (shared_cluster.connect(), connect_to_compute(shared_cluster, primary)):
        with connection:
            assert get_value(connection, "SHOW baton.proxy_token") == ""


@pytest.mark.parametrize(
    "statement, message",
    [
        ("ALTER SYSTEM SET work_mem = '8MB'", "baton tenant set"),
        ("SELECT pg_create_physical_replication_slot('slot')", "replication slots"),
        ("SELECT * FROM pg_create_logical_replication_slot('slot', 'pgoutput')", "replication slots"),
        ("CREATE SUBSCRIPTION copy CONNECTION 'host=/nonexistent' PUBLICATION parcels", "logical replication"),
        ("ALTER SUBSCRIPTION copy ENABLE", "logical replication"),
        ("SELECT pg_backup_start('label')", "baton tenant branch"),
        ("SELECT pg_promote()", "baton tenant swap"),
        ("CREATE EXTENSION pg_walinspect", "pg_walinspect"),
    ],
)
def test_unsupported_feature_names_the_cause(shared_cluster, statement, message):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match=message):
        shared_cluster.query(statement, admin=True)


def test_tenant_without_a_worker_slot_for_the_proposer_is_refused(shared_cluster):
    result = shared_cluster.run("tenant", "create", "no-workers", "--set=max_worker_processes=0", check=False)
    assert result.returncode == 1 and "max_worker_processes=0" in result.stderr
