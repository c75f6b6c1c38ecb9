"""No role gains access through an import, and REVOKE works in the tenant as in the source."""

import psycopg
import pytest
from psycopg.conninfo import make_conninfo

from support.imports import start_source
from support.pgbench_tables import execute_on

# By kind: the object of a grant, its option, and a query for the access of clerk.
GRANTS = {
    "payroll": ("ADMIN", "pg_has_role('clerk', 'payroll', 'USAGE')"),
    "CREATE ON DATABASE depot": ("GRANT", "has_database_privilege('clerk', 'depot', 'CREATE')"),
    "SET ON PARAMETER log_statement": ("GRANT", "has_parameter_privilege('clerk', 'log_statement', 'SET')"),
}
READ_ACCESS = "SELECT " + ", ".join(query for _, query in GRANTS.values())


@pytest.mark.parametrize("is_version_15", [False, True])
def test_grantors_can_revoke_their_grants(shared_cluster, is_version_15):
    with start_source(shared_cluster, is_version_15=is_version_15) as depot:
        execute_on(depot.url, "CREATE ROLE clerk; CREATE ROLE deputy; CREATE ROLE manager; CREATE ROLE payroll")
        for name, (option, _) in GRANTS.items():
            execute_on(
                depot.url,
                f"""GRANT {name} TO manager WITH {option} OPTION;
                    SET ROLE manager; GRANT {name} TO deputy WITH {option} OPTION;
                    SET ROLE deputy; GRANT {name} TO clerk""",
            )
        depot.run("import", "--follow", "--map-role=deputy=assistant")
        depot.run("cutover")
        url = depot.get_tenant_url()
        assert execute_on(url, READ_ACCESS) == [(True,) * 3]

        execute_on(url, "SET ROLE assistant;" + "".join(f"REVOKE {name} FROM clerk;" for name in GRANTS))
        assert execute_on(url, READ_ACCESS) == [(False,) * 3]


def test_customer_of_a_managed_service_can_revoke_its_memberships(shared_cluster):
    with start_source(shared_cluster, is_superuser=False) as depot:
        execute_on(depot.url, "CREATE ROLE clerk; CREATE ROLE payroll; GRANT payroll TO clerk")
        depot.run("import", "--map-role=postgres=app")
        url = shared_cluster.get_url("depot")
        execute_on(url, "REVOKE payroll FROM clerk")

        assert execute_on(url, "SELECT pg_has_role('clerk', 'payroll', 'MEMBER')") == [(False,)]


@pytest.mark.parametrize("grant", ["SELECT ON message TO PUBLIC", "pg_read_all_data TO app"])
def test_role_app_without_grants_of_its_own_keeps_its_rows(shared_cluster, grant):
    with start_source(shared_cluster) as depot:
        execute_on(
            depot.url,
            f"""CREATE ROLE app LOGIN; CREATE ROLE migrator; CREATE TABLE message (recipient name);
                INSERT INTO message VALUES ('app'), ('board');
                ALTER TABLE message OWNER TO migrator, ENABLE ROW LEVEL SECURITY;
                CREATE POLICY own_rows ON message USING (recipient = current_user); GRANT {grant}""",
        )
        depot.run("import")

        assert execute_on(shared_cluster.get_url("depot"), "TABLE message") == [("app",)]


@pytest.mark.parametrize("privilege, statement", [("SELECT", "TABLE report"), ("DELETE", "DELETE FROM report")])
def test_view_of_an_ordinary_role_postgres_gains_no_privilege(shared_cluster, privilege, statement):
    with start_source(shared_cluster, is_superuser=False) as depot:
        execute_on(depot.superuser_url, "CREATE ROLE clerk; CREATE TABLE salary (); GRANT ALL ON salary TO postgres")
        execute_on(depot.url, "CREATE VIEW report AS TABLE salary; GRANT ALL ON report TO clerk")
        execute_on(depot.superuser_url, f"REVOKE {privilege} ON salary FROM postgres")
        depot.url = depot.superuser_url
        depot.run("import")

        with pytest.raises(psycopg.errors.InsufficientPrivilege, match="table salary"):
            execute_on(depot.get_tenant_url(), f"SET ROLE clerk; {statement}")


def test_function_of_another_role_does_not_run_as_the_superuser(shared_cluster):
    with start_source(shared_cluster, is_superuser=False) as depot:
        execute_on(depot.superuser_url, "CREATE ROLE clerk LOGIN; GRANT CREATE ON SCHEMA public TO clerk")
        function = "CREATE FUNCTION get_role() RETURNS text LANGUAGE sql AS $$ SELECT current_user::text $$"
        execute_on(make_conninfo(depot.url, user="clerk"), function)
        execute_on(depot.url, "CREATE MATERIALIZED VIEW report AS SELECT get_role() AS name")
        depot.run("import")

        query = "SELECT rolsuper FROM report JOIN pg_roles ON name = rolname"
        assert execute_on(depot.get_tenant_url(), query) == [(False,)]
