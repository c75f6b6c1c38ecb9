"""Lists the benchmarks, or runs one: ./baton bench [NAME [ARGUMENT...]]."""

import ast
import runpy
import sys
from pathlib import Path


def main() -> None:
    paths = [path for path in sorted(Path(__file__).parent.glob("*/*.py")) if '== "__main__"' in path.read_text()]
    benchmarks = {f"{path.parent.name}.{path.stem}": path for path in paths}
    name = sys.argv.pop(1) if len(sys.argv) > 1 else "--help"
    if name in benchmarks:
        sys.argv[0] = f"baton bench {name}"
        runpy.run_module(f"bench.{name}", run_name="__main__")
    elif name == "--help":
        for name, path in benchmarks.items():
            print(f"{name:28} {(ast.get_docstring(ast.parse(path.read_text())) or '').splitlines()[0]}")
    else:
        sys.exit(f"unknown benchmark {name!r}: run ./baton bench for the list")


main()
