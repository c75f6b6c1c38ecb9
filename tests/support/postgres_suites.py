"""Runs PostgreSQL's own test suites, from the fetched source, through the proxy."""

import re
import shutil

from psycopg.conninfo import conninfo_to_dict, make_conninfo

from support.cluster import CLIENT_ENVIRONMENT, POSTGRES_BIN_DIRECTORY, REPOSITORY, run_program

SOURCE_DIRECTORY = REPOSITORY / "build/postgres/source"
# docs/compatibility.md gives the reason for each.
EXCLUDED_TESTS = {"database", "subscription"}


def get_conninfo(cluster, name, database, replica=False):
    """Returns the superuser's connection string for a further database of the tenant."""
    url = cluster.get_url(name, admin=True, replica=replica)
    return make_conninfo(url, dbname=database, options=f"-c baton.tenant={name}")


def copy_inputs(suite, directory):
    """The server reads and writes these files, and may run as a user that cannot reach the repository."""
    for subdirectory in ("data", "expected", "specs", "sql"):
        if (SOURCE_DIRECTORY / suite / subdirectory).exists():
            shutil.copytree(SOURCE_DIRECTORY / suite / subdirectory, directory / subdirectory)
    for library in ("regress", "autoinc", "refint"):
        shutil.copy(POSTGRES_BIN_DIRECTORY.parent / f"lib/{library}.so", directory)
    (directory / "results").mkdir()
    run_program("chmod", "-R", "a+rwX", directory)


def write_schedule(schedule, output, excluded_tests):
    lines = []
    for line in schedule.splitlines():
        if line.startswith("test:") and (tests := [test for test in line.split()[1:] if test not in excluded_tests]):
            lines.append(f"test: {' '.join(tests)}\n")
    output.write_text("".join(lines))
    return sum(len(line.split()) - 1 for line in lines)


def make_suite_environment(cluster, name):
    parameters = conninfo_to_dict(cluster.get_url(name, admin=True))
    return {
        **CLIENT_ENVIRONMENT,
        "PGHOST": parameters["host"],
        "PGPORT": parameters["port"],
        "PGUSER": parameters["user"],
        "PGPASSWORD": parameters["password"],
        "PGOPTIONS": f"-c baton.tenant={name}",
        # The expected files have libpq's messages for connections without TLS.
        "PGSSLMODE": "disable",
    }


def run_suite(
    cluster, name, directory, suite, program, schedule, ignore_plans=False, excluded_tests=EXCLUDED_TESTS, arguments=()
):
    """Returns the differences of each failed test."""
    copy_inputs(suite, directory)
    test_count = write_schedule(schedule, directory / "schedule", excluded_tests)
    result = run_program(
        POSTGRES_BIN_DIRECTORY / program,
        *(f"--{option}={directory}" for option in ("inputdir", "outputdir", "dlpath")),
        f"--bindir={POSTGRES_BIN_DIRECTORY}",
        f"--schedule={directory / 'schedule'}",
        *arguments,
        check=False,
        timeout=1500,
        env=make_suite_environment(cluster, name),
        cwd=directory,
        umask=0,
    )
    outcomes = re.findall(r"^(ok|not ok) +\d+ +[-+] (\S+)", result.stdout, re.MULTILINE)
    assert len(outcomes) == test_count > 0, result.stdout + result.stderr
    failed_tests = [test for outcome, test in outcomes if outcome != "ok"]
    if ignore_plans:
        failed_tests = [test for test in failed_tests if not differs_only_in_plans(directory, test)]
    return {test: read_differences(directory, test) for test in failed_tests}


def read_output_without_plans(path):
    """Also sorts the lines of each result, because another plan can return rows in another order."""
    text = re.sub(r"^ *QUERY PLAN *\n-+\n(?: .*\n)*\(\d+ rows?\)\n", "", path.read_text(errors="replace"), flags=re.M)
    return [sorted(paragraph.splitlines()) for paragraph in text.split("\n\n")]


def differs_only_in_plans(directory, test):
    actual = read_output_without_plans(directory / f"results/{test}.out")
    variants = [directory / f"expected/{test}.out", *directory.glob(f"expected/{test}_[0-9].out")]
    return any(actual == read_output_without_plans(path) for path in variants)


def read_differences(directory, test):
    sections = (directory / "regression.diffs").read_text(errors="replace").split("diff -U3 ")
    return "".join(section for section in sections if section.partition("\n")[0].endswith(f"/{test}.out"))


def run_regression_suite(cluster, name, directory, ignore_plans=False):
    schedule = (SOURCE_DIRECTORY / "src/test/regress/parallel_schedule").read_text()
    return run_suite(cluster, name, directory, "src/test/regress", "pg_regress", schedule, ignore_plans)


def run_isolation_suite(cluster, name, directory):
    schedule = (SOURCE_DIRECTORY / "src/test/isolation/isolation_schedule").read_text()
    return run_suite(cluster, name, directory, "src/test/isolation", "pg_isolation_regress", schedule)


def run_module_suite(cluster, name, directory, source_directory, arguments=()):
    listing = run_program(
        "make", "-sC", source_directory, "--eval=list-tests: ; @echo $(REGRESS)", "USE_PGXS=1", "list-tests"
    )
    schedule = "".join(f"test: {test}\n" for test in listing.stdout.split())
    suite = next(source_directory.glob("**/expected")).parent
    arguments = ["--dbname=contrib_regression", *arguments]
    return run_suite(cluster, name, directory, suite, "pg_regress", schedule, arguments=arguments)


def run_contrib_suite(cluster, name, directory, module):
    return run_module_suite(cluster, name, directory, SOURCE_DIRECTORY / "contrib" / module)


def format_failures(failures):
    return f"failed tests: {sorted(failures)}\n" + "".join(text[:4000] for text in failures.values())
