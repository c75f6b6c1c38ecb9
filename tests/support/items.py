"""A table of integers, for tests that compare a tenant's rows with an earlier state."""

import psycopg


def run_sql(url, statement):
    """Returns the first value of the result, if there is one."""
    with psycopg.connect(url, autocommit=True) as connection:
        cursor = connection.execute(statement)
        return cursor.fetchone()[0] if cursor.description else None


def create_item_tenant(cluster, name, *arguments):
    """Returns the URL of a new tenant with the empty table `item`."""
    cluster.create_tenant(name, *arguments, settings={"shared_buffers": "16MB"})
    url = cluster.get_url(name)
    run_sql(url, "CREATE TABLE item (id int)")
    return url


def insert_item(url, item):
    """Returns a time after the commit, with its UTC offset."""
    run_sql(url, f"INSERT INTO item VALUES ({item})")
    return run_sql(url, "SELECT clock_timestamp()::text")


def list_items(url):
    return run_sql(url, "SELECT array_agg(id ORDER BY id) FROM item")
