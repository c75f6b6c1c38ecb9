"""A command does what the text of its arguments says, or refuses them."""

import json
import re
from datetime import datetime, timedelta, timezone

import pytest

from support.api import ApiClient
from support.cluster import BATON, CLIENT_ENVIRONMENT, run_program
from support.items import create_item_tenant, insert_item, list_items


def list_tenants(cluster):
    """Omits the size, which the controller updates by itself."""
    return [tenant | {"size_bytes": 0} for tenant in json.loads(cluster.run("tenant", "list", "--json").stdout)]


def list_value_options(*words):
    """Yields the words of each command, with each of its options that takes a value and the value's type."""
    options, _, subcommands = run_program(BATON, *words, "--help").stdout.partition("Subcommands:")
    yield from ((words, *match) for match in re.findall(r"^ +(--[a-z-]+) ([A-Z]{2}[^\s:]*)", options, re.M))
    for child in re.findall(r"^  ([a-z-]+) ", subcommands, re.M):
        yield from list_value_options(*words, child)


def test_every_option_refuses_an_empty_or_nondecimal_value(tmp_path):
    options = [option for option in list_value_options() if option[:2] != (("tenant", "set"), "--project")]
    assert len(options) > 50
    for words, flag, value_type in options:
        for value in ["", "0x10", "-1"] if value_type in ("INT", "UINT", "WEIGHT") else [""]:
            # Values are checked before --help takes effect, and no command runs.
            result = run_program(BATON, *words, flag, value, "--help", check=False, cwd=tmp_path)
            assert result.returncode == 2 and flag in result.stderr, (words, flag, value)


@pytest.mark.parametrize(
    "arguments, expected_text",
    [
        (["create", "depot", "--retention=1M"], "months"),
        (["create", "depot", "--expires", "6 M"], "months"),
        (["set", "main", "--storage-quota=0.5"], "0.5"),
        (["set", "main", "--memory=256MB...6GB"], "MIN..MAX"),
        (["set", "main", "--protect", "--no-protect"], "--protect"),
        (["set", "main", "--protect=perhaps"], "--protect"),
        (["set", "main", "--reset=work_mem lock_timeout"], "work_mem lock_timeout"),
        (["set", "main", "work_mem=9MB", "--reset=work_mem"], "twice"),
        (["set", "main", "work_mem=9MB", "WORK_MEM=8MB"], "twice"),
        (["set", "main", "client_encoding=LATIN1"], "ALTER DATABASE"),
        (["branch", "", "copy"], "SOURCE"),
        (["branch", "main", "copy", "--at=2999-01-01T00:00:00Z"], "future"),
        (["restore", "main", "--at=tomorrow 01:00"], "future"),
        (["restore", "main", "--undo=false"], "either `at` or `undo`"),
        (["delete", "", "--if-exists"], "NAME"),
        (["delete", "main", "--purge="], "--purge="),
    ],
)
def test_ambiguous_arguments_change_nothing(shared_cluster, arguments, expected_text):
    tenants = list_tenants(shared_cluster)
    result = shared_cluster.run("tenant", *arguments, check=False)
    assert result.returncode in (1, 2) and expected_text in result.stderr
    assert list_tenants(shared_cluster) == tenants


def test_values_are_read_as_typed(shared_cluster):
    settings = {"lock_timeout": "1h", "work_mem": "9MB"}
    shared_cluster.create_tenant("typed", "--no-start", "--project=shop", settings=settings)
    flags = ["--cpu=050", "--reset=lock_timeout,work_mem", "--project", "", "--json"]
    tenant = json.loads(shared_cluster.run("tenant", "set", "typed", *flags).stdout)
    assert (tenant["cpu_weight"], tenant["settings"], tenant["project"]) == (50, {}, None)


def test_api_refuses_conflicting_arguments(shared_cluster):
    client = ApiClient(shared_cluster, "admin")
    for query, body in [
        ("", {"expires_at_us": 1_900_000_000}),
        ("", {"expires_at_us": 0, "expires_in_seconds": 3600}),
        ("?shard_count=1", {"shard_count": 2}),
    ]:
        assert client.get_status("PUT", f"/v1/tenants/conflicting{query}", body) == 400


@pytest.mark.parametrize(
    "name, variables",
    [("zone", {"PGTZ": "Asia/Tokyo"}), ("options", {"PGOPTIONS": "-c timezone=America/New_York"})],
)
def test_environment_does_not_change_a_point(shared_cluster, name, variables):
    url = create_item_tenant(shared_cluster, name)
    time_text = insert_item(url, 1).removesuffix("+00")
    insert_item(url, 2)
    shared_cluster.run("tenant", "restore", name, "--at", time_text, env=CLIENT_ENVIRONMENT | variables)
    assert list_items(url) == [1]


def test_point_just_ahead_of_the_clock_is_awaited(shared_cluster):
    point = datetime.now(timezone.utc) + timedelta(seconds=3)
    shared_cluster.run("tenant", "branch", "main", "ahead", "--no-start", "--at", point.isoformat())
    assert datetime.now(timezone.utc) >= point


def test_url_and_directory_must_name_one_cluster(shared_cluster, tmp_path):
    client = ApiClient(shared_cluster, "read,delete")
    shared_cluster.create_tenant("kept", "--no-start")
    environment = CLIENT_ENVIRONMENT | {"BATON_URL": client.url, "BATON_TOKEN": client.token}
    result = run_program(BATON, "--dir", tmp_path, "tenant", "delete", "kept", env=environment, check=False)
    assert result.returncode == 1 and "BATON_URL" in result.stderr
    shared_cluster.run("tenant", "show", "kept", env=environment)


def test_unknown_route_is_no_missing_tenant(shared_cluster):
    client = ApiClient(shared_cluster, "delete")
    environment = CLIENT_ENVIRONMENT | {"BATON_URL": f"{client.url}/v1", "BATON_TOKEN": client.token}
    result = run_program(BATON, "tenant", "delete", "main", "--if-exists", env=environment, check=False)
    assert result.returncode == 1 and "/v1/v1/" in result.stderr


def test_change_succeeds_although_its_token_cannot_print_the_tenant(shared_cluster):
    client = ApiClient(shared_cluster, "set")
    environment = CLIENT_ENVIRONMENT | {"BATON_URL": client.url, "BATON_TOKEN": client.token}
    result = run_program(BATON, "tenant", "set", "main", "--cpu=100", "--json", env=environment)
    assert json.loads(result.stdout) == {"name": "main"}
