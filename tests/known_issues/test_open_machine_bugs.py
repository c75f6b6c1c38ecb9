"""The open bugs of agents whose machines differ.

With CONTROL=1 and --runxfail, the machines have the same files and the tests pass.
"""

import os
import shutil
from pathlib import Path

import pytest

from support.cluster import run_program
from support.known_issues import expect_bug, mark_open_bug
from support.machines import Machine, can_create_mount_namespace

pytestmark = pytest.mark.skipif(not can_create_mount_namespace(), reason="a mount namespace needs root")

IS_CONTROL_RUN = os.environ.get("CONTROL") == "1"

# Removes U+A7C0 and U+A7C1, a pair of letters that Unicode 14 added, from the case mappings and the letter classes.
CTYPE_REPLACEMENTS = {
    "(<UA7C0>,<UA7C1>);": "",
    "(<UA7C1>,<UA7C0>);": "",
    "<UA7C0>;": "",
    "<UA7C1>;": "",
    "<UA78B>..<UA7CA>": "<UA78B>..<UA7BF>;<UA7C2>..<UA7CA>",
}


@pytest.fixture
def machines(suite_cluster, suite_directory):
    """The machines of agent-1 and agent-2."""
    suite_directory.chmod(0o755)
    return [Machine(suite_cluster, [agent_id], suite_directory) for agent_id in ("agent-1", "agent-2")]


def compile_locale(source, output_directory):
    run_program("localedef", "--no-archive", "-i", source, "-f", "UTF-8", output_directory)
    return output_directory


def compile_older_c_locale(directory):
    source_directory = Path("/usr/share/i18n/locales")
    definition = (source_directory / "i18n_ctype").read_text()
    for old_text, new_text in CTYPE_REPLACEMENTS.items():
        assert old_text in definition, f"i18n_ctype does not contain {old_text}"
        definition = definition.replace(old_text, new_text)
    ctype_path = directory / "older_ctype"
    ctype_path.write_text(definition)
    escaped_path = str(ctype_path).replace("/", "//")  # The escape_char of the definition is "/".
    source_path = directory / "older_c"
    source_path.write_text((source_directory / "C").read_text().replace('"i18n_ctype"', f'"{escaped_path}"'))
    return compile_locale(source_path, directory / "C.utf8")


def create_tenant_on_first_agent(cluster):
    cluster.create_tenant("shop", settings={"shared_buffers": "16MB", "enable_seqscan": "off"})
    cluster.run("tenant", "swap", "shop", "--agent", "agent-1")


def swap_unless_declined(cluster):
    result = cluster.run("tenant", "swap", "shop", "--agent", "agent-2", check=False)
    assert result.returncode == 0 or "the tenant's data requires" in result.stderr, result


@mark_open_bug()
def test_text_search_index_finds_its_row_despite_other_character_classes(suite_cluster, machines, tmp_path):
    if not IS_CONTROL_RUN:
        machines[0].install_locale("C.utf8", compile_older_c_locale(tmp_path))
    create_tenant_on_first_agent(suite_cluster)
    word = r"U&'ab\A7C1cd'"
    count_rows = f"SELECT count(*) FROM item WHERE to_tsvector('simple', name) @@ plainto_tsquery('simple', {word})"
    with suite_cluster.connect("shop") as connection:
        connection.execute(f"CREATE TABLE item AS SELECT {word} AS name")
        connection.execute("CREATE INDEX ON item USING gin (to_tsvector('simple', name))")
        assert connection.execute(count_rows).fetchall() == [(1,)]
    swap_unless_declined(suite_cluster)
    rows = suite_cluster.query(count_rows, name="shop")
    with expect_bug():
        assert rows == [(1,)]


@mark_open_bug()
def test_expression_index_finds_its_row_despite_other_time_zone_rules(suite_cluster, machines):
    if not IS_CONTROL_RUN:
        # Before tzdata 2024a, the offset of Asia/Almaty in 2025 was +06 instead of +05.
        zone_directory = machines[0].share_directory / "timezone"
        shutil.copy(zone_directory / "Etc/GMT-6", zone_directory / "Asia/Almaty")
    create_tenant_on_first_agent(suite_cluster)
    timestamp = "timestamptz '2025-06-01 12:00+00'"
    conversion = "AT TIME ZONE 'Asia/Almaty'"
    count_rows = f"SELECT count(*) FROM sale WHERE sold_at {conversion} = {timestamp} {conversion}"
    with suite_cluster.connect("shop") as connection:
        connection.execute(f"CREATE TABLE sale AS SELECT {timestamp} AS sold_at")
        connection.execute(f"CREATE INDEX ON sale ((sold_at {conversion}))")
        assert connection.execute(count_rows).fetchall() == [(1,)]
    swap_unless_declined(suite_cluster)
    rows = suite_cluster.query(count_rows, name="shop")
    with expect_bug():
        assert rows == [(1,)]
