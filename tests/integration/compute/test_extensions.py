"""Contrib modules pass their own tests, and an extension builds against the shipped pg_config."""

import pytest

from support.cluster import run_program
from support.postgres_suites import format_failures, run_contrib_suite
from support.storage import check_verified_pages

MODULES = """amcheck bloom btree_gin btree_gist earthdistance pg_freespacemap pg_prewarm pg_stat_statements
             pg_surgery pg_trgm pg_visibility pgcrypto pgstattuple""".split()

EXTENSION_SOURCE = """
#include "postgres.h"
#include "fmgr.h"

PG_MODULE_MAGIC;
PG_FUNCTION_INFO_V1(add_one);
Datum add_one(PG_FUNCTION_ARGS) { PG_RETURN_INT32(PG_GETARG_INT32(0) + 1); }
"""


@pytest.fixture(scope="module")
def contrib_cluster(shared_suite_cluster):
    settings = {"shared_preload_libraries": "pg_stat_statements", "autovacuum": "off", "baton.verify_pages": "on"}
    shared_suite_cluster.create_tenant("contrib", settings=settings)
    return shared_suite_cluster


@pytest.mark.parametrize("module", MODULES)
def test_contrib_suite(contrib_cluster, suite_directory, module):
    failures = run_contrib_suite(contrib_cluster, "contrib", suite_directory, module)
    assert not failures, format_failures(failures)
    check_verified_pages(contrib_cluster, "contrib", min_page_count=500)


def test_extension_builds_with_pgxs(shared_suite_cluster, suite_directory):
    pg_config = shared_suite_cluster.run("pg-bindir").stdout.strip() + "/pg_config"
    (suite_directory / "add_one.c").write_text(EXTENSION_SOURCE)
    (suite_directory / "Makefile").write_text(
        "MODULES = add_one\nPGXS := $(shell $(PG_CONFIG) --pgxs)\ninclude $(PGXS)\n"
    )
    run_program("make", "-C", suite_directory, f"PG_CONFIG={pg_config}")
    run_program("chmod", "-R", "a+rX", suite_directory)

    definition = f"CREATE FUNCTION add_one(int) RETURNS int LANGUAGE C STRICT AS '{suite_directory}/add_one'"
    shared_suite_cluster.query(definition, admin=True)
    assert shared_suite_cluster.query("SELECT add_one(41)") == [(42,)]
