"""Builds released versions from the repository's history, for the tests of upgrades."""

import fcntl
import os
import tempfile
from pathlib import Path

from support.cluster import REPOSITORY, run_program

RELEASE_COMMITS = ["8f25d47", "57b6eab"]
# Computes run as another user, who cannot enter a private home directory.
RELEASES_DIRECTORY = Path("/var/tmp") / f"baton-releases-{os.getuid()}"
BUILD_TIMEOUT_SECONDS = 3600


def get_released_program(commit):
    """Returns the packaged `baton` of one of RELEASE_COMMITS. The first call on a machine builds it."""
    RELEASES_DIRECTORY.mkdir(mode=0o755, exist_ok=True)
    assert RELEASES_DIRECTORY.lstat().st_uid == os.getuid(), f"{RELEASES_DIRECTORY} belongs to another user"
    installation = RELEASES_DIRECTORY / commit
    with open(RELEASES_DIRECTORY / f"{commit}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not installation.exists():
            with tempfile.TemporaryDirectory(dir=RELEASES_DIRECTORY) as directory:
                source = Path(directory) / "source"
                run_program("git", "clone", "--quiet", "--no-checkout", REPOSITORY, source)
                run_program("git", "checkout", "--quiet", commit, cwd=source)
                run_program(source / "scripts/package", "--directory-only", directory, timeout=BUILD_TIMEOUT_SECONDS)
                (Path(directory) / "baton").rename(installation)
    return installation / "bin/baton"


if __name__ == "__main__":
    for release_commit in RELEASE_COMMITS:
        print(get_released_program(release_commit))
