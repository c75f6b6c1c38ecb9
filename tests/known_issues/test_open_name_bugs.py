"""The open bugs of name lookups."""

from pathlib import Path

import psycopg

from support.known_issues import expect_bug, mark_open_bug
from support.name_service import run_with_host_names
from support.namespaces import needs_namespaces
from support.pgbench_tables import execute_on


@needs_namespaces
@mark_open_bug()
def test_outgoing_connection_uses_a_replaced_hosts_file():
    def check_cluster(cluster, name_server):
        url = cluster.get_url(admin=True)
        execute_on(url, "CREATE EXTENSION dblink")
        cluster.create_tenant("depot")
        remote_url = psycopg.conninfo.make_conninfo(cluster.get_url("depot"), host="added.test", sslmode="require")
        query = f"SELECT * FROM dblink($${remote_url}$$, 'SELECT 1') AS t(id int)"
        assert execute_on(url, query) == [(1,)]

        # /etc is private to this thread. The rename gives the file a new inode.
        path = Path("/etc/hosts.new")
        path.write_text(f"127.0.0.1 localhost\n{cluster.host} added.test\n")
        path.chmod(0o644)
        path.rename("/etc/hosts")
        name_server.addresses = []
        assert execute_on(remote_url, "SELECT 1") == [(1,)]
        with expect_bug():
            assert execute_on(url, query) == [(1,)]

    run_with_host_names(check_cluster)
