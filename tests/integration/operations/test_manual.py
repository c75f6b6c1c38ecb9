"""Runs the manual's shell examples as they are written, and compares its command reference with the CLI."""

import re
import shlex
import shutil

import pytest

from support.cluster import BATON, CLIENT_ENVIRONMENT, REPOSITORY, run_program
from support.manual import list_broken_links, list_examples
from support.waiting import wait_until

# The other examples need several machines, or are the launcher's commands that run this test.
LOCAL_PAGES = ["README.md", "docs/operations.md", "docs/clients.md", "docs/compatibility.md", "docs/formats/wal.md"]
LOCAL_PAGES += ["docs/disaster-recovery.md", "docs/monitoring.md", "docs/import.md", "docs/history.md"]


def prepare_failure(cluster, heading):
    if heading == "etcd has lost its data":
        cluster.wipe_nodes(["etcd-1"])
    elif heading == "A majority of a tenant's keepers is lost":
        cluster.wipe_nodes(cluster.get_tenant()["keepers"][:2])


def wait_until_healthy(cluster):
    def is_healthy():
        status = cluster.get_status()
        return all(node["state"] == "up" or node["pid"] is None for node in status["nodes"])

    wait_until(is_healthy, "every running node to be up")
    cluster.wait_for_primary()


@pytest.mark.parametrize("page", LOCAL_PAGES)
def test_examples_run(new_cluster, tmp_path, page):
    url = new_cluster.start()
    directory = shutil.copytree(REPOSITORY / "packaging/prometheus", tmp_path / "checkout")
    (directory / "baton").symlink_to(BATON)
    (directory / ".baton").symlink_to(new_cluster.directory)
    environment = {**CLIENT_ENVIRONMENT, "PATH": f"{directory}:{CLIENT_ENVIRONMENT['PATH']}"}
    environment.pop("BATON_DIR", None)
    # An online import needs a source with wal_level=logical, so test_tutorial.py runs it.
    examples = [(heading, script) for heading, script in list_examples(page) if "--follow" not in script]
    assert examples
    for heading, script in examples:
        prepare_failure(new_cluster, heading)
        script = script.replace("postgresql://user:password@old-host/depot", shlex.quote(url))
        script = re.sub(r"#.*exit status 1$", "&& exit 2 || test $? = 1", script, flags=re.M)
        run_program("bash", "-euxc", script, cwd=directory, env=environment)
        wait_until_healthy(new_cluster)
    new_cluster.query("CREATE TABLE written_afterwards ()")


def list_commands(*parents):
    """Returns the help text of each command by its words."""
    text = run_program(BATON, *parents, "--help").stdout
    children = re.findall(r"^  ([a-z-]+) ", text.partition("Subcommands:")[2], re.M)
    commands = {name: help for child in children for name, help in list_commands(*parents, child).items()}
    return commands or {" ".join(parents): text}


def test_command_reference_agrees_with_the_cli():
    reference, commands = (REPOSITORY / "docs/commands.md").read_text(), list_commands()
    assert [name for name in commands if f"`{name}" not in reference] == []
    for name, help_text in commands.items():
        for synopsis in re.findall(rf"`{name} [^`]*`", reference):
            assert [flag for flag in re.findall(r"--[a-z-]+", synopsis) if flag not in help_text] == [], name


def test_links_have_targets():
    assert list_broken_links(REPOSITORY) == []
