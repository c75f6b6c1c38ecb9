"""The extensions that a tenant's owner can create."""

import psycopg
import pytest


def test_owner_creates_uuid_ossp(cluster):
    cluster.query('CREATE EXTENSION "uuid-ossp"')
    [values] = cluster.query("SELECT uuid_generate_v1(), uuid_generate_v4(), uuid_generate_v5(uuid_ns_dns(), 'depot')")
    assert [value.version for value in values] == [1, 4, 5]


def test_operator_allows_an_extension_for_one_tenant(cluster):
    def assert_denied(extension, name="main"):
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            cluster.query(f"CREATE EXTENSION {extension} CASCADE", name=name)

    cluster.create_tenant("other")
    assert_denied("earthdistance")
    for prefix in ("", "ALTER ROLE app", "ALTER DATABASE main"):
        with pytest.raises(psycopg.errors.CantChangeRuntimeParam):
            cluster.query(f"{prefix} SET baton.allowed_extensions = earthdistance")
    result = cluster.run("tenant", "set", "main", "baton.allowed_extensions=a b", check=False)
    assert "comma-separated" in result.stderr

    term = cluster.get_tenant()["term"]
    cluster.run("tenant", "set", "main", "baton.allowed_extensions=bloom,earthdistance")
    assert cluster.get_tenant()["term"] == term
    cluster.query("CREATE EXTENSION earthdistance CASCADE")
    assert_denied("file_fdw")
    assert_denied("earthdistance", name="other")
    cluster.swap()
    assert cluster.query("SELECT round(earth_distance(ll_to_earth(0, 0), ll_to_earth(0, 1)) / 1000)") == [(111,)]
    cluster.query("DROP EXTENSION earthdistance")

    cluster.run("tenant", "set", "main", "--reset", "baton.allowed_extensions")
    assert_denied("earthdistance")
