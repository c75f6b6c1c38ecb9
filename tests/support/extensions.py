"""The extensions of scripts/build-extensions."""

from support.cluster import REPOSITORY, run_program

EXTENSION_SOURCE_DIRECTORY = REPOSITORY / "build/extensions"


def build_extensions():
    """Returns at once if they are current."""
    run_program("nice", "-n19", REPOSITORY / "scripts/build-extensions", timeout=1800)
