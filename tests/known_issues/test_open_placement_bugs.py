"""The open bugs of the placement of shards."""

from support.known_issues import expect_bug, mark_open_bug


@mark_open_bug(is_timing_dependent=True)
def test_branch_starts_on_a_page_server_that_has_its_layers(new_cluster):
    cluster = new_cluster
    cluster.start("--pageservers=6", node_options={"controller.balance": "false"})
    cluster.run("tenant", "flush", "main")
    cluster.run("tenant", "branch", "main", "trial", "--no-start")

    source_ids, branch_ids = (cluster.get_tenant(name)["pageservers"] for name in ("main", "trial"))
    with expect_bug():
        assert branch_ids[0] in source_ids
