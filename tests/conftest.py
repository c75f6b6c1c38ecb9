"""Cluster fixtures. A failed test's report ends with the last lines of each node's log.

A sanitizer report in any node's log fails the fixture's teardown.
"""

import os
import tempfile
from pathlib import Path

import pytest

from support.cluster import REPOSITORY, Cluster
from support.cluster_logs import keep_logs, list_log_tails
from support.sanitizers import check_sanitizer_reports

FAILURE_LOG_PATH = REPOSITORY / "build/test-report/failures.log"
# Parts of the ids of tests that take about a minute or more.
LONG_TEST_PATTERNS = [
    "test_fleet.py::test_suspended",
    "test_model.py::test_promises",
    "test_scenarios.py",
    "test_package.py",
    "test_postgis_suite",
    "test_postgres_suites.py",
    "test_random_workload",
    "test_far_behind_keeper",
    "test_secret_is_replaced",
    "test_new_fixture_opens",
    "test_ten_thousand_idle",
]


def manage_cluster(temporary_directory=None):
    parent_directory = tempfile.TemporaryDirectory(prefix="baton-test-", dir=temporary_directory)
    cluster = Cluster(Path(parent_directory.name) / "cluster")
    with keep_logs(cluster):
        yield cluster
        cluster.stop_if_configured()
    try:
        check_sanitizer_reports(cluster.directory / "logs")
    finally:
        cluster.destroy()
        parent_directory.cleanup()


@pytest.fixture
def new_cluster():
    """A cluster that the test starts itself."""
    yield from manage_cluster()


@pytest.fixture
def new_disk_cluster():
    """The same on a disk, for a test that depends on more than tmpfs provides; see journal/test-storage.md."""
    yield from manage_cluster("/var/tmp")


@pytest.fixture
def cluster(new_cluster):
    """A running default cluster for one test."""
    new_cluster.start()
    return new_cluster


def share_cluster(node_options=None):
    manager = manage_cluster()
    cluster = next(manager)
    try:
        cluster.start(node_options=node_options)
        yield cluster
    finally:
        next(manager, None)


@pytest.fixture(scope="module")
def shared_cluster(request):
    """A running cluster with the module's SHARED_NODE_OPTIONS, if any. Its tests leave its nodes alone."""
    yield from share_cluster(getattr(request.module, "SHARED_NODE_OPTIONS", None))


@pytest.fixture(scope="module")
def suite_parent_directory():
    with tempfile.TemporaryDirectory(prefix="baton-suite-") as directory:
        os.chmod(directory, 0o755)
        yield directory


@pytest.fixture
def suite_directory(suite_parent_directory):
    """A directory that the computes of suite_cluster and shared_suite_cluster can be given access to."""
    with tempfile.TemporaryDirectory(dir=suite_parent_directory) as directory:
        yield Path(directory)


@pytest.fixture
def suite_cluster(new_cluster, suite_parent_directory):
    new_cluster.start(node_options={"agent.compute_shared_directories": suite_parent_directory})
    return new_cluster


@pytest.fixture(scope="module")
def shared_suite_cluster(suite_parent_directory):
    yield from share_cluster({"agent.compute_shared_directories": suite_parent_directory})


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """Starts the long tests first, each on any worker. The tests that share a module's cluster go to one worker."""

    def is_long(item):
        return any(pattern in item.nodeid for pattern in LONG_TEST_PATTERNS)

    items.sort(key=lambda item: not is_long(item))
    for item in items:
        scopes = {definitions[-1].scope for definitions in item._fixtureinfo.name2fixturedefs.values()}
        if "module" in scopes and not is_long(item):
            item.add_marker(pytest.mark.xdist_group(item.path.stem))


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport():
    report = (yield).get_result()
    if report.skipped and not hasattr(report, "wasxfail") and os.environ.get("CI"):
        report.outcome = "failed"
        report.longrepr = f"CI may skip no test, because a fault would then go untested: {report.longrepr}"
    if report.failed:
        report.sections.extend(list_log_tails())


def pytest_runtest_logreport(report):
    """pytest itself prints failures only at the end of a run."""
    if report.failed and "PYTEST_XDIST_WORKER" in os.environ:
        FAILURE_LOG_PATH.parent.mkdir(exist_ok=True)
        with FAILURE_LOG_PATH.open("a") as log:
            log.write(f"FAILED {report.nodeid}\n{report.longreprtext}\n")
            log.writelines(f"{title}\n{text}\n" for title, text in report.sections)
