"""The checker accepts a correct synthetic history, and reports each kind of violation planted in it."""

import pytest

from faults.check_liveness import check_faults
from faults.check_partitions import check_digests, make_digest
from faults.checker import check_directory, find_violations
from faults.history import CLIENT_TIMEOUT, COMMAND_KINDS, Fault, History, RecordWriter, Request, read_requests


class HistoryBuilder:
    """A correct history: the transactions a and b write the keys 0 and 1, in term 1, while a probe uses key 9."""

    def __init__(self):
        self.requests, self.faults, self.entries, self.xact_statuses = [], [], [], {}
        self.first_write = self.write(1, "a", {0: 1, 1: 1})
        self.second_write = self.write(2, "b", {0: 2, 1: 2})
        self.probe(0, 0.9)

    def add(self, kind, start, session=None, duration=0.01, term=1, **fields):
        if not fields.get("is_replica") and kind not in ("connect", *COMMAND_KINDS):
            fields["session_term"] = term
        fields["term"] = None if fields.get("error") or fields.get("is_replica") else term
        request = Request(kind, session or str(len(self.requests)), start, start + duration, "proxy", **fields)
        self.requests.append(request)
        return request

    def write(self, start, token, versions, is_applied=True, is_autocommit=True, **fields):
        request = self.add("write", start, token=token, keys=sorted(versions), is_autocommit=is_autocommit, **fields)
        if not request.error:
            request.rows = [[key, version, token, True] for key, version in versions.items()]
            request.xid = 100 + len(self.requests)
            self.xact_statuses[request.xid] = "committed" if is_applied else "aborted"
        for key, version in versions.items() if is_applied else ():
            self.entries.append([key, version, token, request.session_term, len(self.entries) + 1])
        return request

    def read(self, start, rows, **fields):
        """rows maps a key to its version and token."""
        rows = [[key, *value, True] for key, value in rows.items()]
        return self.add("read", start, keys=[row[0] for row in rows], rows=rows, **fields)

    def probe(self, start, end, **fields):
        for step in range(round((end - start) * 10)):
            version = 1 + sum(entry[0] == 9 for entry in self.entries)
            self.write(start + step / 10, f"probe-{version}", {9: version}, **fields)
            self.read(start + step / 10 + 0.05, {9: (version, f"probe-{version}")}, **fields)

    def connect_replica(self, start, session):
        self.add("connect", start, session, is_replica=True)
        for step in range(100):
            self.read(start + 0.02, {8: (0, "")}, session=session, is_replica=True, duration=step / 1e4)

    def add_fault(self, start, end, **fields):
        self.faults.append(Fault("fault", start, end, start, end, evidence="observed", **fields))

    def get_rules(self):
        registers = {key: [key, version, token, True] for key, version, token, _, _ in sorted(self.entries)}
        final = {"entries": self.entries, "registers": registers.values(), "xact_statuses": self.xact_statuses.items()}
        final["lists"] = []
        requests = sorted(self.requests, key=lambda request: request.start)
        return {violation.rule for violation in find_violations(History("main", requests, self.faults, final))}


@pytest.fixture
def history():
    return HistoryBuilder()


def test_correct_history_passes(history):
    history.read(3, {0: (2, "b"), 1: (2, "b")})
    history.add("get_outcome", 3, token="b", value="committed")
    assert history.get_rules() == set()


@pytest.mark.parametrize("row", [(1, "a"), (2, "b")])
def test_read_concurrent_with_write_may_see_either_version(history, row):
    history.read(2.005, {0: row})
    assert history.get_rules() == set()


def test_reports_lost_commit(history):
    history.write(3, "c", {0: 3}, is_applied=False)
    assert history.get_rules() == {"P1.lost_commit"}


def test_reports_lost_commit_without_rows(history):
    history.write(3, "c", {}, is_applied=False)
    assert history.get_rules() == {"P1.lost_commit"}


def test_reports_lost_prepared_transaction(history):
    history.write(3, "c", {0: 3}, is_applied=False, is_autocommit=False)
    history.add("prepare", 3.1, token="c")
    assert history.get_rules() == {"P1.lost_commit"}


@pytest.mark.parametrize("entry", [[0, 2, "a", 1, 90], [0, 4, "a", 1, 90], [5, 1, "unknown", 1, 90]])
def test_reports_duplicate_missing_and_unknown_entries(history, entry):
    history.entries.append(entry)
    assert "P1.content" in history.get_rules()


def test_reports_partly_applied_transaction(history):
    history.write(3, "c", {0: 3}, error="08007").keys = [0, 1]
    assert history.get_rules() == {"P1.content"}


@pytest.mark.parametrize("error", ["08007", "lost"])
@pytest.mark.parametrize("is_applied", [False, True])
def test_unknown_outcome_may_go_either_way(history, error, is_applied):
    history.write(3, "c", {0: 3}, is_applied, error=error)
    assert history.get_rules() == set()


@pytest.mark.parametrize("error", ["57P01", "53100", "57014"])
def test_reports_applied_write_after_definite_error(history, error):
    history.add_fault(2.5, 3.5, over_quota_tenants=["main"])
    history.write(3, "c", {0: 3}, error=error, sends_cancel=True)
    assert history.get_rules() == {"P5.failed_write_applied"}


@pytest.mark.parametrize("is_applied, expected", [(False, set()), (True, {"P5.failed_write_applied"})])
def test_commit_that_fails_with_40001_must_not_be_applied(history, is_applied, expected):
    history.write(3, "c", {0: 3}, is_applied, is_autocommit=False)
    history.add_fault(3.05, 3.5)
    history.add("commit", 3.1, token="c", error="40001", is_in_transaction=True)
    assert history.get_rules() == expected


def test_reports_40001_for_autocommit_write(history):
    history.write(3, "c", {0: 3}, is_applied=False, error="40001")
    assert history.get_rules() == {"errors.undocumented"}


@pytest.mark.parametrize(
    "kind, fields", [("observe", {"value": "committed"}), ("observe", {"error": "23505"}), ("notification", {})]
)
@pytest.mark.parametrize("is_applied, expected", [(True, set()), (False, {"P3.uncommitted_observation"})])
def test_observed_commit_must_survive(history, kind, fields, is_applied, expected):
    history.write(3, "c", {0: 3}, is_applied, error="08007")
    history.add(kind, 3, token="c", **fields)
    assert history.get_rules() == expected


@pytest.mark.parametrize("name", ["setting", "statement", "temporary_table", "advisory_lock", "cursor", "channel"])
@pytest.mark.parametrize("value, is_correct", [("new", True), ("old", False), (None, False)])
def test_session_must_keep_its_state(history, name, value, is_correct):
    history.add("set_state", 3, "session", state={name: "old"})
    history.add("set_state", 3.1, "session", state={name: "new"})
    history.add("get_state", 4, "session", term=2, value={name: value})
    assert history.get_rules() == (set() if is_correct else {"session.wrong_state"})


def test_reports_state_of_another_session(history):
    history.add("set_state", 3, state={"setting": "private"})
    history.add("get_state", 4, value={"setting": "private"})
    assert history.get_rules() == {"session.wrong_state"}


@pytest.mark.parametrize("is_applied", [False, True])
@pytest.mark.parametrize("value", [None, "c"])
def test_write_changes_a_setting_exactly_if_it_commits(history, is_applied, value):
    history.write(3, "c", {0: 3}, is_applied, session="session", error="08007", state={"setting": "c"})
    history.add("get_state", 4, "session", value={"setting": value})
    assert history.get_rules() == (set() if is_applied == bool(value) else {"session.wrong_state"})


@pytest.mark.parametrize("offset, expected", [(0, set()), (-1, {"session.wrong_state"})])
def test_currval_must_be_that_of_the_last_write(history, offset, expected):
    history.write(3, "c", {0: 3}, session="session")
    history.add("get_state", 4, "session", value={"currval": history.entries[-1][4] + offset})
    assert history.get_rules() == expected


@pytest.mark.parametrize("value, expected", [(1001, set()), (1000, {"session.wrong_state"})])
def test_currval_of_a_cached_sequence_must_be_its_last_value(history, value, expected):
    history.add("cached_nextval", 3, "session", value=1000)
    history.add("cached_nextval", 3.1, "session", value=1001)
    history.add("get_state", 4, "session", value={"cached_currval": value})
    assert history.get_rules() == expected


def test_reports_reused_value_of_a_cached_sequence(history):
    history.add("cached_nextval", 3, value=1000)
    history.add("cached_nextval", 4, value=1000)
    assert history.get_rules() == {"sequence.reused_value"}


@pytest.mark.parametrize(
    "violates_constraint, error, expected",
    [(True, "23514", set()), (False, "23514", {"errors.undocumented"}), (True, None, {"P1.content"})],
)
def test_write_fails_exactly_if_it_violates_a_deferred_constraint(history, violates_constraint, error, expected):
    history.write(3, "c", {0: 3}, is_applied=not error, error=error, violates_constraint=violates_constraint)
    assert history.get_rules() == expected


@pytest.mark.parametrize("count", [0, 1, 2])
def test_listener_must_receive_a_notification_once(history, count):
    history.add("set_state", 3, "listener", state={"channel": "writes"})
    history.write(4, "c", {0: 3}, notifies=True)
    history.add("get_state", 4.1, "listener", value={"channel": "writes"})
    for _ in range(count):
        history.add("notification", 4.11, "listener", token="c")
    assert history.get_rules() == (set() if count == 1 else {"session.wrong_notifications"})


@pytest.mark.parametrize("error", ["57P01", "08007", "lost"])
@pytest.mark.parametrize("may_disconnect, expected", [(True, set()), (False, {"session.disconnected"})])
def test_portable_session_must_survive_a_swap(history, error, may_disconnect, expected):
    history.add("identify", 3, "session")
    history.add_fault(3.5, 4.5, may_disconnect=may_disconnect)
    history.add("get_state", 4, "session", error=error, is_portable=True)
    assert history.get_rules() == expected


def test_session_may_continue_in_a_later_term(history):
    history.add("identify", 3, term=2)
    history.write(4, "c", {0: 3}, term=2).session_term = 1
    assert history.get_rules() == set()


def test_reports_applied_write_without_commit(history):
    history.write(3, "c", {0: 3}, is_autocommit=False)
    assert history.get_rules() == {"P5.failed_write_applied"}


def test_reports_stale_read(history):
    history.read(3, {0: (1, "a")})
    assert history.get_rules() == {"P3.stale_read"}


def test_reports_read_that_is_older_than_an_earlier_read(history):
    history.write(3, "c", {0: 3}, error="08007")
    history.read(4, {0: (3, "c")})
    history.read(4.1, {0: (2, "b")})
    assert history.get_rules() == {"P3.stale_read"}


def test_reports_invisible_write_after_committed_verdict(history):
    history.write(3, "c", {0: 3}, error="08007")
    history.add("get_outcome", 4, token="c", value="committed")
    history.read(4.1, {0: (2, "b")})
    assert history.get_rules() == {"P3.stale_read"}


def test_reports_write_ordered_before_an_earlier_write(history):
    history.write(3, "c", {5: 2})
    history.write(4, "d", {5: 1})
    assert history.get_rules() == {"P3.stale_read"}


def test_reports_read_of_aborted_write(history):
    history.write(3, "c", {0: 3}, is_applied=False, error="08007")
    history.read(4, {0: (3, "c")})
    assert history.get_rules() == {"P3.uncommitted_read"}


def test_reports_read_before_commit(history):
    history.write(3, "c", {0: 3}, is_autocommit=False)
    history.read(3.5, {0: (3, "c")})
    history.add("commit", 4, token="c")
    assert history.get_rules() == {"P3.uncommitted_read"}


def test_reports_read_of_half_a_transaction(history):
    history.read(2.005, {0: (2, "b"), 1: (1, "a")})
    assert history.get_rules() == {"P3.partial_transaction"}


def test_reports_inconsistent_audit(history):
    history.add("audit", 3, value=[4, 5])
    assert history.get_rules() == {"P3.partial_transaction"}


def test_reports_corrupt_and_missing_rows(history):
    read = history.read(3, {0: (2, "b")})
    read.rows[0][3] = False
    assert history.get_rules() == {"P3.corrupt_row"}
    read.rows = None
    assert history.get_rules() == {"P3.corrupt_row"}


def test_reports_changed_snapshot(history):
    history.read(1.5, {0: (1, "a")}, session="s")
    read = history.read(3, {0: (1, "a")}, session="s", has_old_snapshot=True)
    assert history.get_rules() == set()
    read.rows = [[0, 2, "b", True]]
    assert history.get_rules() == {"P3.snapshot_changed"}


def test_replica_session_may_lag_but_not_go_backward(history):
    history.connect_replica(1.5, "s")
    history.read(3, {0: (1, "a")}, session="s", is_replica=True)
    history.read(3.1, {0: (2, "b")}, session="s", is_replica=True)
    assert history.get_rules() == set()
    history.read(3.2, {0: (1, "a")}, session="s", is_replica=True)
    assert history.get_rules() == {"P3.session_backward"}


def test_reports_replica_behind_wait_for_lsn(history):
    history.connect_replica(1.5, "s")
    history.add("wait_for_lsn", 3, "s", is_replica=True, value=[[0, 2], [1, 2]])
    history.read(3.1, {0: (1, "a")}, session="s", is_replica=True)
    assert history.get_rules() == {"P3.session_backward"}


def test_reports_new_replica_connection_behind_an_earlier_one(history):
    history.write(3, "c", {0: 3}, error="08007")
    history.connect_replica(3.1, "first")
    history.read(3.5, {0: (3, "c")}, session="first", is_replica=True)
    history.connect_replica(4, "second")
    history.read(4.1, {0: (2, "b")}, session="second", is_replica=True)
    assert history.get_rules() == {"P3.reconnect_backward"}


def test_reports_reply_from_fenced_compute(history):
    history.add("status", 3, term=2)
    history.read(4, {0: (2, "b")}, term=1)
    assert history.get_rules() == {"P2.stale_term"}


def test_reports_unacknowledged_write_of_fenced_compute(history):
    history.add("status", 3, term=2)
    history.write(4, "c", {0: 3}, term=1, error="08007")
    assert history.get_rules() == {"P2.fenced_write"}


def test_reports_transaction_that_continues_in_a_later_term(history):
    history.read(4, {0: (2, "b")}, term=2, is_in_transaction=True, transaction_term=1)
    assert history.get_rules() == {"P5.transaction_in_two_terms"}


def test_reports_write_that_a_repetition_applied_twice(history):
    history.entries.append([0, 3, "c", 1, 50])
    history.write(3, "c", {0: 4}, term=2)
    assert history.get_rules() == {"P5.applied_twice"}


def test_reports_two_computes_in_one_term(history):
    history.add("identify", 3, postmaster="first")
    history.add("identify", 4, postmaster="second")
    assert history.get_rules() == {"P2.two_computes"}


@pytest.mark.parametrize("kind", ["get_outcome", "xact_status"])
@pytest.mark.parametrize("is_applied, verdict", [(True, "aborted"), (False, "committed"), (False, None)])
def test_reports_wrong_verdict(history, kind, is_applied, verdict):
    history.write(3, "c", {0: 3}, is_applied, error="08007")
    history.add(kind, 4, token="c", value=verdict)
    assert history.get_rules() == {"P5.wrong_outcome"}


def test_reports_transaction_in_progress_after_its_term(history):
    history.write(3, "c", {0: 3}, is_applied=False, is_autocommit=False)
    history.add("xact_status", 3.5, token="c", value="in progress")
    assert history.get_rules() == set()
    history.add("xact_status", 4, token="c", value="in progress", term=2)
    assert history.get_rules() == {"P5.wrong_outcome"}


def test_reports_wrong_final_xact_status(history):
    history.xact_statuses[history.first_write.xid] = "aborted"
    assert history.get_rules() == {"P5.wrong_outcome"}


def test_reports_reused_xid(history):
    history.second_write.xid = history.first_write.xid
    assert history.get_rules() == {"P5.reused_xid"}


def test_reports_reused_sequence_value(history):
    history.add("nextval", 3, value=history.entries[0][4])
    assert history.get_rules() == {"sequence.reused_value"}


@pytest.mark.parametrize("error", ["XX000", "42P01", "53100", "58030", "40001", "40P01"])
def test_reports_error_without_its_cause(history, error):
    history.add("read", 3, error=error)
    assert history.get_rules() == {"errors.undocumented"}


def test_reports_hang_unless_the_proxy_is_stalled(history):
    history.add("read", 3, duration=13, error="08007")
    assert history.get_rules() == {"P4.hang"}
    history.add_fault(4, 10, stalled_proxies=["proxy"])
    assert history.get_rules() == set()


def test_only_a_replica_read_may_wait_for_pages_without_quorum(history):
    history.connect_replica(1.5, "s")
    history.add_fault(3, 16, is_outage=True, has_no_quorum=True)
    read = history.add("read", 3.5, "s", duration=21, is_replica=True, error="58030")
    assert history.get_rules() == set()
    read.is_replica = False
    assert history.get_rules() == {"P4.hang", "errors.undocumented"}


def test_pipelined_request_is_timed_from_the_previous_reply(history):
    history.add("begin", 3, "s", duration=7)
    second_request = history.add("begin", 3.001, "s", duration=14)
    assert history.get_rules() == set()
    second_request.end += 6
    assert history.get_rules() == {"P4.hang"}


def test_reports_pipeline_that_reaches_the_client_timeout(history):
    history.add("begin", 3, "s", duration=7)
    history.add("begin", 3.001, "s", duration=14, error=CLIENT_TIMEOUT)
    assert history.get_rules() == {"P4.hang"}


def test_reports_slow_recovery_unless_there_is_an_outage(history):
    history.add_fault(2.5, 8)
    history.probe(13, 20)
    assert history.get_rules() == {"P4.unavailable"}
    history.faults[0].is_outage = True
    assert history.get_rules() == set()


def test_reports_success_without_quorum(history):
    history.add_fault(1.5, 3, is_outage=True, has_no_quorum=True)
    assert history.get_rules() == {"P4.no_quorum"}


def test_reports_any_reply_without_quorum(history):
    history.add_fault(2.5, 3.5, is_outage=True, has_no_quorum=True)
    history.add("nextval", 3, value=1000)
    assert history.get_rules() == {"P4.no_quorum"}


def test_reports_read_that_fails_at_the_quota(history):
    history.add_fault(2.5, 3.5, over_quota_tenants=["main"])
    history.add("read", 3, error="53100")
    assert history.get_rules() == {"errors.undocumented"}


def test_reports_primary_behind_the_position_of_a_replica(history):
    history.write(3, "c", {0: 3}, error="08007")
    history.add("wait_for_lsn", 4, value=[[0, 3]])
    history.read(4.1, {0: (2, "b")})
    assert history.get_rules() == {"P3.stale_read"}


@pytest.mark.parametrize(
    "is_applied, error, is_correct",
    [(True, "23505", True), (False, "55000", True), (True, None, False), (False, None, False), (True, "55000", False)],
)
def test_resolved_token_must_be_refused_with_its_outcome(history, is_applied, error, is_correct):
    history.write(3, "c", {0: 3}, is_applied, error="08007")
    history.add("reuse_token", 4, token="c", error=error)
    assert history.get_rules() == (set() if is_correct else {"P5.reused_token"})


def test_reports_previous_term_after_a_swap_command(history):
    history.add("swap", 3, term=None)
    read = history.read(4, {0: (2, "b")}, term=2)
    assert history.get_rules() == set()
    read.term = read.session_term = 1
    assert history.get_rules() == {"P2.stale_term"}


def test_reports_swap_without_a_cause(history):
    history.add_fault(1.5, 5, stable_tenants=["main"])
    assert history.get_rules() == set()
    history.probe(3, 4, term=2)
    assert history.get_rules() == {"P4.needless_swap"}


def test_reports_slow_status(history):
    history.add("status", 0.5, duration=3.1)
    assert history.get_rules() == {"status.slow"}


@pytest.mark.parametrize(
    "rows, rules",
    [
        ([[0, 1, "a", True], [1, 1, "a", True]], set()),
        ([], {"branch.missing_commit"}),
        ([[0, 2, "b", True], [1, 2, "b", True]], {"branch.later_commit"}),
        ([[0, 1, "a", False], [1, 1, "a", True]], {"branch.content"}),
        ([[0, 1, "unknown", True], [1, 1, "a", True]], {"branch.content"}),
        ([[0, 1, "a", True]], {"branch.content", "branch.missing_commit"}),
    ],
)
@pytest.mark.parametrize("kind", ["branch", "backup"])
def test_copy_has_exactly_the_commits_before_its_point(history, kind, rows, rules):
    history.add(kind, 1.5, term=None, rows=[*rows, [9, 9, "probe-9", True]])
    assert history.get_rules() == {rule.replace("branch", kind) for rule in rules}


@pytest.mark.parametrize("kind", ["branch", "backup"])
@pytest.mark.parametrize("version, token, has_gap", [(1, "a", True), (2, "b", False)])
def test_copy_with_a_commit_has_all_that_preceded_it(history, kind, version, token, has_gap):
    history.write(2.5, "c", {2: 1})
    rows = [[0, version, token, True], [1, version, token, True], [2, 1, "c", True], [9, 9, "probe-9", True]]
    history.add(kind, 1.5, duration=2, term=None, rows=rows)
    assert history.get_rules() == ({f"{kind}.gap"} if has_gap else set())


@pytest.mark.parametrize(
    "replies, has_effect, rules",
    [
        ([(1, "running", False), (1, "succeeded", True), (1, "succeeded", True)], True, set()),
        ([(1, "failed", False)], False, set()),
        ([(1, "failed", True)], True, set()),
        ([(1, "running", False), (2, "succeeded", True)], True, {"api.repeated_operation"}),
        ([(1, "succeeded", True)], False, {"api.wrong_state"}),
        ([(1, "failed", False)], True, {"api.wrong_state"}),
        ([(1, "failed", True), (1, "succeeded", True)], True, {"api.wrong_state"}),
        ([(1, "running", True)], True, {"api.wrong_state"}),
    ],
)
def test_idempotency_key_has_one_operation_with_a_true_state(history, replies, has_effect, rules):
    replies = [dict(zip(("id", "state", "is_committed"), reply)) for reply in replies]
    history.add("operation", 1.5, term=None, value={"replies": replies, "has_effect": has_effect})
    assert history.get_rules() == rules


@pytest.mark.parametrize("actual, rules", [("1GB", set()), ("2MB", {"resize.wrong_size"})])
def test_primary_has_the_requested_size(history, actual, rules):
    history.add("resize", 1.5, term=None, value={"expected": "1GB", "actual": actual})
    assert history.get_rules() == rules


def test_reports_too_few_operations(history):
    history.add("read", 9, error="57P01")
    assert history.get_rules() == {"run.too_few_operations"}


def test_reports_fault_that_replaced_no_primary(history):
    history.add_fault(2.5, 3.5, fenced_tenants=["main"])
    assert history.get_rules() == {"run.no_effect"}
    history.probe(3, 4, term=2)
    assert history.get_rules() == set()


@pytest.mark.parametrize(
    "faults, rule",
    [([], "run.no_effect"), ([Fault("a", 1)], "run.no_effect"), ([Fault("a", 1, failure="down")], "P4.not_repaired")],
)
def test_reports_missing_ineffective_and_unrepaired_faults(faults, rule):
    assert [violation.rule for violation in check_faults(faults)] == [rule]


def test_directory_without_final_content_fails(history, tmp_path):
    RecordWriter(tmp_path / "main.0.requests.jsonl").append(history.first_write)
    RecordWriter(tmp_path / "faults.jsonl").append(Fault("a", 1, 2, evidence="observed"))
    assert read_requests(tmp_path, "main") == [history.first_write]
    assert check_directory(tmp_path) == 1


@pytest.mark.parametrize(
    "kind, fields", [("observe", {}), ("observe", {"error": "22012"}), ("xact_status", {"value": "in progress"})]
)
def test_reports_observation_that_misses_an_acknowledged_commit(history, kind, fields):
    history.add(kind, 2.005, token="b", **fields)
    assert history.get_rules() == set()
    history.add(kind, 3, token="b", **fields)
    assert history.get_rules() == {"P3.stale_read"}


def test_reports_changed_process_id(history):
    history.add("identify", 3, "session", pid=7)
    history.add("identify", 4, "session", pid=8)
    assert history.get_rules() == {"session.wrong_state"}


@pytest.mark.parametrize("session, rules", [("sender", set()), ("other", {"session.foreign_cancel"})])
def test_cancel_request_may_affect_only_its_own_session(history, session, rules):
    history.write(3, "c", {0: 3}, session="sender", sends_cancel=True)
    history.add("read", 3.1, session, error="57014")
    assert history.get_rules() == rules


@pytest.mark.parametrize("error", ["25P02", "25P03"])
def test_reports_transaction_error_outside_a_transaction(history, error):
    history.add("read", 3, error=error, is_in_transaction=True)
    assert history.get_rules() == set()
    history.add("read", 3, error=error)
    assert history.get_rules() == {"errors.undocumented"}


@pytest.mark.parametrize("proxy, rules", [("proxy", set()), ("other", {"P4.refused_connection"})])
def test_only_a_fault_of_its_own_proxy_excuses_a_refused_connection(history, proxy, rules):
    history.add_fault(2.5, 3.5, may_disconnect=True, affected_proxies=[proxy])
    history.add("connect", 3, error="lost")
    assert history.get_rules() == rules


@pytest.mark.parametrize("may_stop_compute, rules", [(True, set()), (False, {"P4.unavailable"})])
def test_only_the_loss_of_a_compute_restarts_the_recovery_limit(history, may_stop_compute, rules):
    history.add_fault(9, 10, may_stop_compute=may_stop_compute)
    history.probe(15, 20)
    assert history.get_rules() == rules


@pytest.mark.parametrize(
    "fields, rules",
    [
        ({}, set()),
        ({"xid": 1}, {"P5.reused_xid"}),
        ({"postmaster": "second"}, {"P2.two_computes"}),
        ({"term": 1}, {"P2.stale_term"}),
    ],
)
def test_load_partitions_share_terms_and_transaction_ids(fields, rules):
    first = Request("write", "a", 1, 2, term=2, xid=1, postmaster="first")
    second = Request("write", "b", 3, 4, **{"term": 2, "xid": 2, "postmaster": "first", **fields})
    digests = [make_digest(History("main", [request], [], {})) for request in (first, second)]
    assert {violation.rule for violation in check_digests(digests)} == rules


@pytest.mark.parametrize(
    "tokens, rules",
    [
        ("ab", set()),
        ("aabab", set()),
        ("a", {"slot.lost_change"}),
        ("ba", {"slot.lost_change"}),
        ("abc", {"slot.uncommitted_change"}),
    ],
)
def test_slot_delivers_exactly_the_committed_changes_in_order(history, tokens, rules):
    history.write(2.5, "c", {0: 3, 1: 3}, is_applied=False, error="08007")
    changes = [entry[:3] for entry in history.entries if entry[0] == 9]
    changes += [[key, "abc".index(token) + 1, token] for token in tokens for key in (0, 1)]
    history.add("decode", 3, value=["0/1", changes])
    assert history.get_rules() == rules
