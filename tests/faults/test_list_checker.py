"""The rules of the list workload accept what each isolation level allows, and report each planted violation."""

import pytest

from faults import lists
from faults.checker import find_violations
from faults.history import History, Request
from faults.lists import READ_COMMITTED, REPEATABLE_READ, SERIALIZABLE


class ListHistoryBuilder:
    """Keys are offsets into the range of one level. An item's first character is its transaction's token."""

    def __init__(self, level):
        self.level, self.requests = level, []
        self.first_key = lists.ISOLATION_LEVELS.index(level) * lists.KEYS_PER_LEVEL

    def add_request(self, kind, start, token, duration=0.1, **fields):
        self.requests.append(Request(kind, token, start, start + duration, token=token, session_term=1, **fields))

    def add_read(self, start, token, texts, kind="list_read", **fields):
        keys = [self.first_key + key for key in texts]
        result = [[key, text] for key, text in zip(keys, texts.values()) if text]
        self.add_request(kind, start, token, keys=keys, lists=None if fields.get("error") else result, **fields)

    def add_append(self, start, key, text, **fields):
        item = text.split()[-1]
        self.add_read(start, item[0], {key: text}, "list_append", value=item, **fields)

    def add_commit(self, start, token, **fields):
        self.add_request("list_commit", start, token, **fields)

    def add_two_appends(self):
        self.add_append(1, 0, "a1")
        self.add_append(2, 1, "a2")

    def get_rules(self, *final_texts):
        final = {"entries": [], "registers": [], "xact_statuses": []}
        final["lists"] = list(enumerate(final_texts, self.first_key))
        history = History("main", sorted(self.requests, key=lambda request: request.start), [], final)
        return {violation.rule for violation in find_violations(history)} - {"run.too_few_operations"}

    def get_cycle_rules(self, *forbidding_levels):
        return {"isolation." + self.level.lower().replace(" ", "_")} if self.level in forbidding_levels else set()


@pytest.fixture(params=lists.ISOLATION_LEVELS)
def history(request):
    return ListHistoryBuilder(request.param)


def test_serial_history_passes(history):
    history.add_two_appends()
    history.add_append(2.2, 1, "a2 a3", is_rolled_back=True)
    history.add_read(2.5, "a", {0: "a1", 1: "a2", 2: ""})
    history.add_commit(3, "a")
    history.add_append(4, 0, "a1 b1")
    history.add_read(5, "b", {2: ""}, "list_append", value="b2")
    history.add_commit(6, "b")
    history.add_read(7, "c", {0: "a1 b1", 1: "a2"}, is_autocommit=True)
    assert history.get_rules("a1 b1", "a2") == set()


@pytest.mark.parametrize(
    "error, final_texts, expected",
    [
        (None, ["", ""], {"P1.lost_commit"}),
        (None, ["a1 a1", "a2"], {"P5.applied_twice"}),
        (None, ["a1 z1", "a2"], {"P1.content"}),
        ("08007", ["", ""], set()),
        ("08007", ["a1", "a2"], set()),
        ("08007", ["", "a2"], {"P1.content"}),
        ("57P01", ["a1", "a2"], {"P5.failed_write_applied"}),
    ],
)
@pytest.mark.parametrize("kind", ["list_commit", "list_prepare"])
def test_final_lists_must_match_the_reported_outcome(history, kind, error, final_texts, expected):
    history.add_two_appends()
    history.add_request(kind, 3, "a", error=error)
    assert history.get_rules(*final_texts) == expected


def test_reports_item_of_rolled_back_savepoint(history):
    history.add_append(1, 0, "a1", is_rolled_back=True)
    history.add_commit(2, "a")
    assert history.get_rules("a1") == {"P5.failed_write_applied"}


@pytest.mark.parametrize("is_append", [False, True])
def test_reports_lost_commit_that_an_unfinished_transaction_saw(history, is_append):
    history.add_append(1, 0, "a1", is_autocommit=True, duration=5, error="08007")
    history.add_append(2, 0, "a1 b1") if is_append else history.add_read(2, "b", {0: "a1"})
    assert history.get_rules("") == {"P3.uncommitted_read"}


@pytest.mark.parametrize("start, expected", [(2.5, {"P3.uncommitted_read"}), (4, {"P3.uncommitted_read"}), (5, set())])
def test_items_are_invisible_until_the_commit_is_sent(history, start, expected):
    history.add_two_appends()
    history.add_request("list_prepare", 3, "a")
    history.add_request("list_commit_prepared", 5, "a")
    history.add_read(start, "b", {0: "a1"})
    assert history.get_rules("a1", "a2") == expected


@pytest.mark.parametrize("text, is_rolled_back", [("", False), ("a1", True), ("a1 a1", False)])
def test_reports_wrong_own_items(history, text, is_rolled_back):
    history.add_append(1, 0, "a1", is_rolled_back=is_rolled_back)
    history.add_read(2, "a", {0: text})
    assert history.get_rules("") == {"isolation.own_writes"}


@pytest.mark.parametrize("is_replica, expected", [(False, {"P3.stale_read"}), (True, set())])
@pytest.mark.parametrize("is_acknowledged", [False, True])
def test_primary_must_show_acknowledged_or_observed_commit(history, is_acknowledged, is_replica, expected):
    history.add_two_appends()
    history.add_commit(3, "a", duration=0.1 if is_acknowledged else 5)
    if not is_acknowledged:
        history.add_read(4, "b", {0: "a1"})
    history.add_read(5, "c", {1: ""}, is_replica=is_replica)
    assert history.get_rules("a1", "a2") == expected


@pytest.mark.parametrize("texts", [{0: "a1", 1: ""}, {1: "a2"}])
def test_reports_part_of_a_transaction_on_a_replica(history, texts):
    history.add_two_appends()
    history.add_append(2.5, 1, "a2 a3")
    history.add_commit(3, "a")
    history.add_read(4, "b", texts, is_replica=True)
    assert history.get_rules("a1", "a2 a3") == {"P3.partial_transaction"}


@pytest.mark.parametrize("texts, rule", [({0: "a1"}, "P3.snapshot_changed"), ({1: "a2"}, "P3.partial_transaction")])
def test_only_read_committed_allows_nonrepeatable_read_and_read_skew(history, texts, rule):
    history.add_read(0, "b", {0: ""})
    history.add_two_appends()
    history.add_commit(3, "a")
    history.add_read(4, "b", texts)
    history.add_commit(5, "b")
    cycle_rules = history.get_cycle_rules(REPEATABLE_READ, SERIALIZABLE)
    assert history.get_rules("a1", "a2") == (cycle_rules and cycle_rules | {rule})


def test_no_level_allows_a_write_cycle(history):
    history.add_two_appends()
    history.add_append(1, 1, "b1")
    history.add_append(2, 0, "b2")
    history.add_commit(3, "a")
    history.add_commit(3, "b")
    assert history.get_rules("a1 b2", "b1 a2") == history.get_cycle_rules(READ_COMMITTED, REPEATABLE_READ, SERIALIZABLE)


def test_only_serializable_forbids_write_skew(history):
    for key, token in enumerate("ab"):
        history.add_read(1, token, {0: "", 1: ""})
        history.add_append(2, key, f"{token}1")
        history.add_commit(3, token)
    assert history.get_rules("a1", "b1") == history.get_cycle_rules(SERIALIZABLE)


@pytest.mark.parametrize("is_upsert", [False, True])
@pytest.mark.parametrize("prefix", ["", "c1 "], ids=["absent", "existing"])
def test_rolled_back_append_is_a_serializable_read_unless_it_upserts_an_absent_row(history, is_upsert, prefix):
    if prefix:
        history.add_append(0, 0, "c1")
        history.add_commit(0.5, "c")
    history.add_append(1, 0, f"{prefix}a1", is_rolled_back=True, is_upsert=is_upsert)
    history.add_append(2, 1, "a2")
    history.add_append(2, 0, f"{prefix}b1")
    history.add_read(2.5, "b", {1: ""})
    for token in "ab":
        history.add_commit(3, token)
    expected_rules = set() if is_upsert and not prefix else history.get_cycle_rules(SERIALIZABLE)
    assert history.get_rules(f"{prefix}b1", "a2") == expected_rules


def test_rolled_back_upsert_has_the_snapshot_of_its_transaction(history):
    history.add_read(0, "a", {2: ""})
    history.add_append(1, 0, "b1")
    history.add_commit(2, "b")
    history.add_read(3, "c", {0: "b1"})
    history.add_append(4, 1, "c1")
    history.add_commit(5, "c")
    history.add_read(6, "a", {1: "c1"})
    history.add_append(7, 0, "a1", is_rolled_back=True, is_upsert=True)
    history.add_commit(8, "a")
    cycle_rules = {rule for rule in history.get_rules("b1", "c1") if rule.startswith("isolation.")}
    assert cycle_rules == history.get_cycle_rules(REPEATABLE_READ, SERIALIZABLE)


@pytest.mark.parametrize("is_replica", [False, True])
def test_snapshots_of_the_primary_agree_on_the_commit_order(history, is_replica):
    for key, token in enumerate("ab"):
        history.add_append(1, key, f"{token}1")
        history.add_commit(2, token, duration=5)
    for token, texts in {"c": {0: "a1", 1: ""}, "d": {0: "", 1: "b1"}}.items():
        history.add_read(3, token, texts, is_replica=is_replica and token == "d")
        history.add_commit(4, token)
    expected = set() if is_replica else history.get_cycle_rules(REPEATABLE_READ, SERIALIZABLE)
    assert history.get_rules("a1", "b1") == expected


def test_read_committed_has_no_serialization_failure(history):
    message = "could not serialize access due to concurrent update"
    history.add_append(1, 0, "a1", error="40001", message=message, is_in_transaction=True)
    assert history.get_rules("") == ({"errors.undocumented"} if history.level == READ_COMMITTED else set())
