#!/usr/bin/python3
"""Shows that the simulation finds each bug of planted_bugs.toml. The sources are not modified.

Each bug is compiled from a copy of one source file. Its object file precedes the libraries in the link
command of `simulate`, so the linker never extracts the original. A bug with `unit_test = "PROGRAM:FILTER"` must
instead fail that test.
"""

import argparse
import json
import os
import re
import shlex
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = REPOSITORY / "build" / "release"


def get_compile_command(source: Path) -> list[str]:
    entries = json.loads((BUILD_DIRECTORY / "compile_commands.json").read_text())
    return shlex.split(next(entry["command"] for entry in entries if Path(entry["file"]) == source))


def get_link_command(program_name: str) -> list[str]:
    commands = subprocess.check_output(
        ["ninja", "-t", "commands", "-s", f"bin/{program_name}"], cwd=BUILD_DIRECTORY, text=True
    )
    return shlex.split(commands.split("&&")[1])


def replace_argument(command: list[str], option: str, value: Path) -> list[str]:
    index = command.index(option) + 1
    return [*command[:index], str(value), *command[index + 1 :]]


def build_program(program_name: str, bug: dict[str, str], directory: Path) -> Path:
    """Returns the path of a copy of `program_name` in `directory` that has `bug`."""
    source = REPOSITORY / "src" / bug["file"]
    text = source.read_text()
    if text.count(bug["original"]) != 1:
        raise ValueError(f"{source} has {text.count(bug['original'])} occurrences of {bug['original']!r}, expected 1")
    copy, object_file, program = directory / source.name, directory / "bug.o", directory / program_name
    copy.write_text(text.replace(bug["original"], bug["replacement"]))
    compile_command = replace_argument(replace_argument(get_compile_command(source), "-c", copy), "-o", object_file)
    subprocess.run([*compile_command, "-w"], cwd=BUILD_DIRECTORY, check=True)
    linker, *link_arguments = replace_argument(get_link_command(program_name), "-o", program)
    subprocess.run([linker, str(object_file), *link_arguments], cwd=BUILD_DIRECTORY, check=True)
    return program


def find_bug_with_unit_test(name: str, bug: dict[str, str]) -> bool:
    program_name, test_filter = bug["unit_test"].split(":")
    with tempfile.TemporaryDirectory(prefix="baton-planted-bug-") as directory:
        program = build_program(program_name, bug, Path(directory))
        result = subprocess.run([program, f"--gtest_filter={test_filter}"], capture_output=True, text=True)
    failures = [line for line in result.stdout.splitlines() if line.startswith("[  FAILED  ]")]
    print(f"{name}: {failures[0] if failures else 'NOT FOUND'}", flush=True)
    return bool(failures)


def find_bug(name: str, bug: dict[str, str], options: argparse.Namespace) -> bool:
    """Prints the first failing schedule or test, and returns whether there was one."""
    if "unit_test" in bug:
        return find_bug_with_unit_test(name, bug)
    program_name = bug.get("program", "simulate")
    arguments = [] if "program" in bug else [f"--seconds={options.seconds}"]
    with tempfile.TemporaryDirectory(prefix="baton-planted-bug-") as directory:
        program = build_program(program_name, bug, Path(directory))
        result = subprocess.run([program, f"--count={options.count}", *arguments], capture_output=True, text=True)
    match = re.search(r"seed (\d+)", result.stderr)
    if result.returncode == 0 or match is None:
        print(f"{name}: NOT FOUND", flush=True)
        return False
    control_program = BUILD_DIRECTORY / "bin" / program_name
    is_found = subprocess.run([control_program, f"--seed={match[1]}", *arguments], capture_output=True).returncode == 0
    prefix = "" if is_found else "NOT FOUND, because this also fails without the bug: "
    print(f"{name}: {prefix}{' '.join(result.stderr.splitlines())}", flush=True)
    return is_found


def main() -> int:
    bugs = tomllib.loads(Path(__file__).with_name("planted_bugs.toml").read_text())
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the bugs to plant; by default all")
    parser.add_argument("--count", type=int, default=15000, help="the most schedules per bug")
    parser.add_argument("--seconds", type=int, default=3, help="simulated seconds of faults per schedule")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    options = parser.parse_args()
    if unknown_names := set(options.names) - set(bugs):
        parser.error(f"unknown bugs: {', '.join(sorted(unknown_names))}")
    targets = ["simulate", "simulate_operations", "keeper_test", "proxy_test"]
    subprocess.run([REPOSITORY / "baton", "build", *targets], check=True)
    with ThreadPoolExecutor(options.jobs) as executor:
        results = list(executor.map(lambda name: find_bug(name, bugs[name], options), options.names or bugs))
    print(f"found {sum(results)} of {len(results)} planted bugs")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
