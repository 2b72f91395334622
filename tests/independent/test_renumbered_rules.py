"""Shows that old rules may run under a higher number only after a failover has lost the set between them."""

import pytest

from .record import Episode, Fault, Push, Record, Status
from .rule_checks import find_renumbered_versions


def make_record() -> Record:
    """Version 14 runs, the trackers die during the push of 16, and a filter then reports 17."""
    record = Record(["filter-1"], ["tracker-1"], 0, 0)
    record.episodes, record.faults = [Episode("outage", 2, 6)], [Fault("kill", "tracker-1", 3, 5)]
    record.pushes = [Push(14, 0, "valid", 1, 1.1, "accepted"), Push(16, 1, "valid", 2.9, 6)]
    report_versions(record, 14, 17)
    return record


def report_versions(record: Record, *versions: int) -> None:
    record.statuses = [Status("filter-1", 7, 7, "ready", None, None, 0, version, True, False) for version in versions]


def test_previous_set_takes_the_number_after_a_lost_one() -> None:
    record = make_record()
    assert find_renumbered_versions(record, record.pushes) == {14: 17}


@pytest.mark.parametrize("change", ["no_failover", "lost_set_ran", "number_of_another_push", "higher_number"])
def test_nothing_else_is_renumbered(change: str) -> None:
    record = make_record()
    if change == "no_failover":
        record.faults.clear()
    elif change == "lost_set_ran":
        report_versions(record, 14, 16, 17)
    elif change == "number_of_another_push":
        record.pushes.append(Push(17, 2, "valid", 6.1, 6.2, "accepted"))
    else:
        report_versions(record, 14, 18)
    assert find_renumbered_versions(record, record.pushes) == {}
