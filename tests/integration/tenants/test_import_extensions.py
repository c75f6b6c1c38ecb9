"""An import and its cutover carry over the state of the bundled extensions."""

import pytest

from support.extensions import build_extensions
from support.imports import start_source
from support.pgbench_tables import execute_on


@pytest.fixture(scope="module", autouse=True)
def extensions():
    build_extensions()


@pytest.mark.parametrize("is_superuser", [False, True])
def test_corrected_projections_of_postgis_arrive(shared_cluster, is_superuser):
    correction = "UPDATE spatial_ref_sys SET proj4text = proj4text || ' +x_0=1' WHERE srid = {}"
    query = "SELECT count(*), md5(string_agg(t::text, '' ORDER BY srid)) FROM spatial_ref_sys AS t"
    with start_source(shared_cluster, is_superuser) as depot:
        execute_on(depot.superuser_url, "CREATE EXTENSION postgis; INSERT INTO spatial_ref_sys VALUES (900001)")
        execute_on(depot.superuser_url, correction.format(31467))
        depot.run("import", "--follow")
        assert execute_on(depot.get_tenant_url(), query) == execute_on(depot.url, query)

        execute_on(depot.superuser_url, correction.format(31468) + "; DELETE FROM spatial_ref_sys WHERE srid = 31469")
        depot.run("cutover")
        assert execute_on(depot.get_tenant_url(), query) == execute_on(depot.superuser_url, query)


def test_cutover_accepts_a_rewritten_table_of_jobs_with_a_mapped_role(shared_cluster):
    cron_settings = {"cron.database_name": "depot", "cron.launch_active_jobs": "off"}
    with start_source(shared_cluster, shared_preload_libraries="pg_cron", **cron_settings) as depot:
        execute_on(depot.url, "CREATE EXTENSION pg_cron; SELECT cron.schedule('@yearly', 'ANALYZE')")
        depot.run("import", "--follow", "--map-role=postgres=app")
        execute_on(depot.url, "VACUUM FULL cron.job")
        depot.run("cutover")

        assert execute_on(depot.get_tenant_url(), "SELECT username FROM cron.job") == [("app",)]


def test_ivfflat_index_gets_the_memory_that_it_needs(shared_cluster):
    with start_source(shared_cluster) as depot:
        execute_on(
            depot.url,
            """CREATE EXTENSION vector; CREATE TABLE item (embedding vector(1536));
               INSERT INTO item SELECT array_fill(id, '{1536}') FROM generate_series(1, 20) AS id;
               SET maintenance_work_mem = '1GB'; CREATE INDEX ON item USING ivfflat (embedding) WITH (lists = 300);
               CREATE MATERIALIZED VIEW item_copy AS TABLE item;
               CREATE INDEX ON item_copy USING ivfflat (embedding) WITH (lists = 300)""",
        )
        depot.run("import", "--set=maintenance_work_mem=64MB")

        query = "SELECT indisvalid FROM pg_index WHERE indrelid = 'item'::regclass"
        assert execute_on(depot.get_tenant_url(), query) == [(True,)]
