"""Copies a database with pg_dump and pg_restore."""

from support.cluster import run_program


def copy_through_dump(source_url, target_url, dump_path):
    run_program("pg_dump", "--format=custom", "--file", dump_path, "--dbname", source_url)
    run_program("pg_restore", "--single-transaction", "--dbname", target_url, dump_path)
