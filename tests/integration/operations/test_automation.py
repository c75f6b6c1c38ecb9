"""Tenant commands as a script uses them."""

import json

import pytest


def run_twice(cluster, command):
    results = [json.loads(cluster.run("tenant", *command.split(), "--json").stdout) for _ in range(2)]
    for result in results:
        result.pop("size_bytes", None)
    assert results[0] == results[1], command
    return results[0]


def test_commands_print_json_and_can_be_repeated(shared_cluster):
    created = run_twice(shared_cluster, "create depot --if-not-exists")
    assert run_twice(shared_cluster, "branch depot copy --if-not-exists")["timeline"] != created["timeline"]
    assert run_twice(shared_cluster, "set depot work_mem=8MB")["settings"] == {"work_mem": "8MB"}
    assert run_twice(shared_cluster, "split depot --shards 4")["shard_count"] == 4
    assert run_twice(shared_cluster, "flush depot") == {"name": "depot"}
    assert run_twice(shared_cluster, "delete copy --if-exists") == {"name": "copy"}
    swapped = json.loads(shared_cluster.run("tenant", "swap", "depot", "--json").stdout)
    assert shared_cluster.query("SELECT baton.get_term()", name="depot") == [(swapped["term"],)]
    tenants = json.loads(shared_cluster.run("tenant", "list", "--json").stdout)
    assert {tenant["name"]: tenant["shard_count"] for tenant in tenants} == {"main": 1, "depot": 4}


def test_further_commands_print_json(shared_cluster, tmp_path):
    def run_once(*arguments):
        return json.loads(shared_cluster.run("tenant", *arguments, "--json").stdout)

    shared_cluster.run("tenant", "delete", "main")
    assert run_twice(shared_cluster, "undelete main --if-not-exists")["name"] == "main"
    assert run_once("url", "main")["url"] == shared_cluster.get_url()
    shared_cluster.query("CREATE DATABASE latin TEMPLATE template0 ENCODING LATIN1 LOCALE 'C'")
    shared_cluster.query(
        "DO $$ BEGIN RAISE LOG 'caf%', chr(233); END $$", dbname="latin", options="-c baton.tenant=main"
    )
    assert any("LOG:  caf" in line["text"] for line in run_once("logs", "main"))
    lsn = run_once("export-wal", "main", tmp_path)["end_lsn"]
    assert run_once("restore", "main", "--at", lsn)["name"] == "main"


@pytest.mark.parametrize("command", ["craete", "tenant craete depot", "node craete"])
def test_unknown_subcommand_is_named(shared_cluster, command):
    result = shared_cluster.run(*command.split(), check=False)
    assert (result.returncode, '"craete"' in result.stderr) == (2, True)
