"""Runs programs, SQL and background servers."""

import contextlib
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[2]
# A directory with bin/baton and postgres/: a build or a package.
DEFAULT_INSTALLATION = REPOSITORY / "build/release"
STOP_TIMEOUT_SECONDS = 5


def run_command(*arguments: object, **options: Any) -> str:
    result = subprocess.run(list(map(str, arguments)), check=True, stdout=subprocess.PIPE, text=True, **options)
    return str(result.stdout).strip()


def run_sql(url: str, *arguments: object, **options: Any) -> str:
    return run_command("psql", "-XqAt", "-v", "ON_ERROR_STOP=1", *arguments, url, **options)


def wait_until(condition: Callable[[], object], description: str, timeout_seconds: float = 120) -> None:
    """A command that fails inside `condition` counts as false."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        with contextlib.suppress(subprocess.CalledProcessError):
            if condition():
                return
        time.sleep(0.2)
    raise TimeoutError(f"timed out after {timeout_seconds} s waiting for {description}")


@contextlib.contextmanager
def run_server(log_path: Path, *arguments: object, **options: Any) -> Iterator[None]:
    with log_path.open("a") as log:
        process = subprocess.Popen(list(map(str, arguments)), stdout=log, stderr=log, **options)
    try:
        yield
    finally:
        process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(STOP_TIMEOUT_SECONDS)
        process.kill()
        process.wait()
