"""Runs nodes in mount namespaces with their own locales and their own `share` directory of PostgreSQL."""

import shutil
from pathlib import Path

from support.cluster import BATON, BUILD_DIRECTORY, run_program

MOUNT_SCRIPT = """
    mount --bind "$1" "$0/bin/baton" && mount --bind "$2" "$0/postgres" &&
    mount --bind "$0/share" "$0/postgres/share" && mount --bind "$0/locales" /usr/lib/locale &&
    exec "$0/bin/baton" "${@:3}"
"""

# Removes U+A7C0 and U+A7C1, a pair of letters that Unicode 14 added, from the case mappings and the letter classes.
CTYPE_REPLACEMENTS = {
    "(<UA7C0>,<UA7C1>);": "",
    "(<UA7C1>,<UA7C0>);": "",
    "<UA7C0>;": "",
    "<UA7C1>;": "",
    "<UA78B>..<UA7CA>": "<UA78B>..<UA7BF>;<UA7C2>..<UA7CA>",
}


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
    run_program("localedef", "--no-archive", "-i", source_path, "-f", "UTF-8", directory / "C.utf8")
    return directory / "C.utf8"


def can_create_mount_namespace():
    return run_program("unshare", "--mount", "true", check=False).returncode == 0


class Machine:
    def __init__(self, cluster, node_ids, parent_directory):
        """Restarts the nodes with the locale C.UTF-8 alone."""
        self.directory = parent_directory / node_ids[0]
        self.locale_directory = self.directory / "locales"
        self.share_directory = self.directory / "share"
        shutil.copytree("/usr/lib/locale/C.utf8", self.locale_directory / "C.utf8")
        shutil.copytree(BUILD_DIRECTORY / "postgres/share", self.share_directory)
        for name in ("bin", "postgres"):
            (self.directory / name).mkdir()
        (self.directory / "bin/baton").touch()
        arguments = [self.directory, BATON, BUILD_DIRECTORY / "postgres", "--dir", cluster.directory]
        for node_id in node_ids:
            cluster.stop_node(node_id)
            run_program("unshare", "--mount", "bash", "-c", MOUNT_SCRIPT, *arguments, "node", "start", node_id)

    def install_locale(self, name, compiled_directory):
        """Replaces each file atomically."""
        (self.locale_directory / name / "LC_MESSAGES").mkdir(parents=True, exist_ok=True)
        for path in compiled_directory.rglob("*"):
            if path.is_file():
                copy = shutil.copy(path, self.directory / "new_file")
                copy.rename(self.locale_directory / name / path.relative_to(compiled_directory))

    def remove_locale(self, name):
        shutil.rmtree(self.locale_directory / name)
