"""A cutover refuses every difference between the schemas, privileges and roles of the source and the tenant."""

import psycopg
import pytest

from support.pgbench_tables import execute_on
from support.plain_postgres import run_plain_postgres

SCHEMA = """
    CREATE ROLE clerk LOGIN; CREATE ROLE auditor BYPASSRLS ROLE clerk; CREATE ROLE intern; CREATE ROLE manager;
    GRANT manager TO clerk WITH ADMIN OPTION;
    CREATE EXTENSION citext; CREATE EXTENSION postgres_fdw; CREATE EXTENSION hstore;
    CREATE SCHEMA archive; CREATE COLLATION street_order (provider = icu, locale = 'de@collation=phonebook');
    REVOKE SELECT ON information_schema.views FROM PUBLIC; GRANT SELECT ON information_schema.views TO clerk;
    CREATE TABLE customer (id serial PRIMARY KEY, name varchar, card text, email citext, code int UNIQUE);
    CREATE TABLE note (id int PRIMARY KEY, customer_id int REFERENCES customer, owner name);
    CREATE TABLE salary (id int PRIMARY KEY);
    CREATE TABLE scan (id int PRIMARY KEY GENERATED ALWAYS AS IDENTITY, body json) PARTITION BY RANGE (id);
    CREATE TABLE old_scan PARTITION OF scan FOR VALUES FROM (0) TO (10);
    ALTER TABLE note ENABLE ROW LEVEL SECURITY;
    CREATE POLICY all_rows ON note USING (true);
    CREATE UNIQUE INDEX known_name ON customer (lower(name)) WHERE name IN ('a', 'b');
    CREATE SEQUENCE invoice_number;
    CREATE VIEW card AS SELECT card FROM customer;
    CREATE TYPE address AS (street text, postcode int);
    CREATE FUNCTION get_fee(json, json[]) RETURNS int SECURITY DEFINER RETURN 1;
    CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
    CREATE TRIGGER audit BEFORE UPDATE ON note FOR EACH ROW EXECUTE FUNCTION keep_row();
    CREATE TRIGGER renamed BEFORE UPDATE ON customer FOR EACH ROW WHEN (NEW.name IN ('a', 'b') AND OLD.id > 0)
        EXECUTE FUNCTION keep_row();
    CREATE RULE keep_known AS ON DELETE TO customer WHERE OLD.name IN ('a', 'b') DO INSTEAD NOTHING;
    CREATE AGGREGATE total(int) (sfunc = int4pl, stype = int);
    CREATE OPERATOR +# (function = int4pl, leftarg = int, rightarg = int);
    CREATE CAST (address AS int) WITH INOUT;
    CREATE TEXT SEARCH CONFIGURATION search (COPY = german);
    CREATE SERVER partner FOREIGN DATA WRAPPER postgres_fdw;
    CREATE USER MAPPING FOR clerk SERVER partner OPTIONS (user 'clerk', password 'old secret');
    GRANT ALL ON salary TO clerk; GRANT SELECT (email) ON customer TO clerk;
    GRANT SELECT ON note TO clerk WITH GRANT OPTION;
    GRANT USAGE ON SCHEMA archive TO clerk; GRANT USAGE ON invoice_number TO clerk;
    GRANT USAGE ON FOREIGN SERVER partner TO clerk; GRANT EXECUTE ON FUNCTION pg_reload_conf TO clerk;
    GRANT SET ON PARAMETER log_statement TO clerk; GRANT CREATE ON DATABASE depot TO clerk;
    ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO clerk;
    ALTER ROLE clerk SET depot.region = 'old secret'; ALTER DATABASE depot SET search_path = archive, public"""

# Each statement, and a part of the line that reports it.
CHANGES = {
    "REVOKE SELECT ON salary FROM clerk": "GRANT SELECT ON table public.salary TO clerk",
    "REVOKE SELECT (email) ON customer FROM clerk": "GRANT SELECT ON table column public.customer.email TO clerk",
    "REVOKE GRANT OPTION FOR SELECT ON note FROM clerk": "SELECT WITH GRANT OPTION ON table public.note",
    "REVOKE USAGE ON SCHEMA archive FROM clerk": "USAGE ON schema archive",
    "REVOKE USAGE ON SCHEMA public FROM PUBLIC": "USAGE ON schema public",
    "REVOKE USAGE ON invoice_number FROM clerk": "USAGE ON sequence public.invoice_number",
    "REVOKE USAGE ON FOREIGN SERVER partner FROM clerk": "USAGE ON server partner",
    "REVOKE USAGE ON TYPE address FROM PUBLIC": "USAGE ON type public.address",
    "REVOKE USAGE ON LANGUAGE plpgsql FROM PUBLIC": "USAGE ON language plpgsql",
    "REVOKE EXECUTE ON FUNCTION keep_row FROM PUBLIC": "EXECUTE ON function public.keep_row() FROM PUBLIC",
    "REVOKE EXECUTE ON FUNCTION citext_hash FROM PUBLIC": "EXECUTE ON function public.citext_hash(",
    "REVOKE EXECUTE ON FUNCTION pg_reload_conf FROM clerk": "EXECUTE ON function pg_catalog.pg_reload_conf()",
    "REVOKE SELECT ON pg_roles FROM PUBLIC": "SELECT ON view pg_catalog.pg_roles",
    "REVOKE SELECT ON information_schema.routines FROM PUBLIC": "SELECT ON view information_schema.routines",
    "REVOKE USAGE ON SCHEMA information_schema FROM PUBLIC": "USAGE ON schema information_schema",
    """DROP COLLATION street_order;
       CREATE COLLATION street_order (provider = icu, locale = 'de@colNumeric=yes')""": "collation public.street_order",
    "REVOKE SET ON PARAMETER log_statement FROM clerk": "SET ON parameter log_statement",
    "REVOKE CREATE ON DATABASE depot FROM clerk": "CREATE ON the database TO clerk",
    "REVOKE CONNECT ON DATABASE depot FROM PUBLIC": "CONNECT ON the database TO PUBLIC",
    "ALTER DEFAULT PRIVILEGES REVOKE DELETE ON TABLES FROM clerk": "DELETE ON default acl",
    "REVOKE auditor FROM clerk": "GRANT auditor TO clerk",
    "REVOKE ADMIN OPTION FOR manager FROM clerk": "GRANT manager TO clerk: the membership",
    "ALTER ROLE auditor NOBYPASSRLS": "role auditor: rolbypassrls",
    "ALTER ROLE clerk NOLOGIN": "role clerk: rolcanlogin",
    "ALTER ROLE clerk VALID UNTIL '2020-01-01Z'": "role clerk: rolvaliduntil",
    "DROP ROLE intern": "has role intern",
    "ALTER ROLE clerk SET depot.region = 'new secret'": "setting depot.region of role clerk",
    "ALTER DATABASE depot RESET search_path": "setting search_path",
    "ALTER DATABASE depot OWNER TO manager": "the database: the owner",
    "ALTER FUNCTION get_fee OWNER TO clerk": "function public.get_fee(json,json[]): proowner",
    "ALTER TABLE scan OWNER TO manager": "table public.scan: relowner",
    "ALTER TABLE note DISABLE ROW LEVEL SECURITY": "table public.note: relrowsecurity",
    "ALTER TABLE salary FORCE ROW LEVEL SECURITY": "table public.salary: relforcerowsecurity",
    "DROP POLICY all_rows ON note": "has policy all_rows on public.note",
    "DROP VIEW card": "has view public.card",
    "ALTER TABLE customer DROP card": "has table column public.customer.card",
    "ALTER TABLE customer DROP CONSTRAINT customer_code_key": "constraint customer_code_key",
    "ALTER TABLE note ALTER CONSTRAINT note_customer_id_fkey DEFERRABLE": "condeferrable",
    "ALTER TABLE scan DETACH PARTITION old_scan; ALTER TABLE scan ATTACH PARTITION old_scan DEFAULT": "relpartbound",
    "ALTER TABLE note DISABLE TRIGGER audit": "trigger audit on public.note: tgenabled",
    """CREATE OR REPLACE TRIGGER renamed BEFORE UPDATE ON customer FOR EACH ROW
       WHEN (NEW.name IN ('a', 'c') AND OLD.id > 0) EXECUTE FUNCTION keep_row()""": "trigger renamed",
    """CREATE OR REPLACE RULE keep_known AS ON DELETE TO customer WHERE OLD.name IN ('a', 'c')
       DO INSTEAD NOTHING""": "rule keep_known",
    """DROP INDEX known_name;
       CREATE UNIQUE INDEX known_name ON customer (lower(name)) WHERE name IN ('a', 'c')""": "index public.known_name",
    "ALTER SEQUENCE invoice_number INCREMENT 2": "seqincrement",
    "ALTER SEQUENCE customer_id_seq OWNED BY NONE": "customer_id_seq: owned by",
    "ALTER TYPE address ALTER ATTRIBUTE postcode TYPE text": "public.address.postcode: atttypid",
    "CREATE OR REPLACE AGGREGATE total(int) (sfunc = int4pl, stype = int, initcond = 1)": "agginitval",
    "DROP OPERATOR +# (int, int)": "has operator public.+#",
    "DROP CAST (address AS int)": "has cast",
    "DROP EXTENSION hstore": "has extension hstore",
    "ALTER TEXT SEARCH CONFIGURATION search DROP MAPPING FOR word": "public.search: mappings",
    "ALTER USER MAPPING FOR clerk SERVER partner OPTIONS (SET password 'new secret')": "umoptions differs",
    "COMMENT ON COLUMN note.owner IS 'The author'": "public.note.owner: comment",
}


class OnlineImport:
    def __init__(self, cluster, source_url):
        self.cluster, self.source_url = cluster, source_url

    def start(self, schema):
        """Returns the URLs of the source and the tenant."""
        execute_on(self.source_url, schema)
        self.cluster.run(
            "tenant", "import", "depot", "--follow", "--set=shared_buffers=32MB", "--from", self.source_url
        )
        return self.source_url, self.cluster.get_url("depot", admin=True)

    def cut_over(self, *options, check=True):
        return self.cluster.run("tenant", "cutover", "depot", "--from", self.source_url, *options, check=check)

    def get_refusal(self):
        result = self.cut_over(check=False)
        assert result.returncode == 1 and "stopping writes" not in result.stderr, result.stderr
        return result.stderr


@pytest.fixture(params=[15, 17])
def online_import(request, shared_cluster):
    with run_plain_postgres("postgres", is_version_15=request.param == 15, wal_level="logical") as url:
        execute_on(url, "CREATE DATABASE depot")
        yield OnlineImport(shared_cluster, url.replace("dbname=postgres", "dbname=depot"))
        shared_cluster.run("tenant", "delete", "depot", "--purge", check=False)


@pytest.mark.parametrize("changed_index", [0, 1], ids=["source", "tenant"])
def test_cutover_names_each_change_of_one_database(online_import, changed_index):
    urls = online_import.start(SCHEMA)
    with psycopg.connect(urls[0], autocommit=True) as connection:
        connection.execute(
            """CREATE TEMPORARY TABLE draft (id serial PRIMARY KEY CHECK (id > 0), body text);
               GRANT SELECT (id) ON draft TO PUBLIC; CREATE VIEW draft_id AS SELECT id FROM draft"""
        )
        online_import.cut_over("--check")
    statements = ";".join(["SET search_path = public", *CHANGES])

    execute_on(urls[changed_index], statements)

    message = online_import.get_refusal()
    assert [text for text in CHANGES.values() if text not in message] == [], message
    assert "secret" not in message
    execute_on(urls[1 - changed_index], statements)
    assert "has all data" in online_import.cut_over().stderr


@pytest.mark.parametrize("online_import", [17], indirect=True)
def test_role_that_is_valid_until_infinity_equals_one_without_an_expiry(online_import):
    source_url, url = online_import.start("CREATE ROLE clerk; CREATE ROLE intern")
    execute_on(source_url, "ALTER ROLE clerk VALID UNTIL 'infinity'")
    execute_on(url, "ALTER ROLE intern VALID UNTIL 'infinity'")

    assert "has all data" in online_import.cut_over().stderr


@pytest.mark.parametrize("online_import", [17], indirect=True)
def test_cutover_compares_the_role_app_after_the_source_has_revoked_its_last_privilege(online_import):
    source_url, url = online_import.start(
        "CREATE ROLE app LOGIN; CREATE TABLE salary (id int PRIMARY KEY); GRANT SELECT ON salary TO app"
    )
    execute_on(source_url, "REVOKE SELECT ON salary FROM app")

    assert "only the tenant has GRANT SELECT ON table public.salary TO app" in online_import.get_refusal()

    execute_on(url, "REVOKE SELECT ON salary FROM app")
    online_import.cut_over()
