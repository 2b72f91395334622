"""Shows that the expected failure for a repeated burst hides no other failure."""

import pytest

from .budget_checks import check_budget
from .history import History
from .record import PACKET_BUDGETS, SERVICE_BUDGETS, FloodPacket, Health, Record
from .repeated_burst import CHECK, has_only_repeated_burst_violations
from .verdict import CHECKS, KNOWN_FAILING_CHECK, Verdict

REPEATED_BURST_COUNTS = [100, 100, 100, 523]


def check_counts(counts: list[int], pause_seconds: range = range(10, 12)) -> tuple[Record, Verdict]:
    """Checks a record in which `counts[second]` flows pass a total of 200 per second, after 10 s at that rate.

    PACKET_BUDGETS admit half of their rate in `pause_seconds`, which count from the start of the record.
    """
    record, verdict = Record(["filter-1"], [], 0, 0, health_changes=[(0, "filter-1", Health.READY)]), Verdict()
    times = (second + index / count for second, count in enumerate([200] * 10 + counts) for index in range(count))
    record.flood_packets = [FloodPacket(time, time, SERVICE_BUDGETS[0]) for time in times]
    for second in range(10 + len(counts)):
        for budget in PACKET_BUDGETS:
            count = budget.get_rate() // (2 if second in pause_seconds else 1)
            times = (second + index / count for index in range(count))
            record.flood_packets += [FloodPacket(time, time, budget) for time in times]
    check_budget(History(record), verdict, CHECK, SERVICE_BUDGETS)
    assert verdict.get_outcome() == "FAILED"
    return record, verdict


def test_burst_after_unused_tokens_is_expected() -> None:
    assert has_only_repeated_burst_violations(*check_counts(REPEATED_BURST_COUNTS))


@pytest.mark.parametrize(
    "counts",
    [[450], [190, 523], [100, 100, *[200] * 6, 523], [523, 100, 100], [100, 100, 100, 650], [100, 100, *[240] * 20]],
    ids=["none_unused", "few_unused", "unused_long_before", "unused_afterwards", "above_one_second", "sustained"],
)
def test_any_other_excess_fails(counts: list[int]) -> None:
    assert not has_only_repeated_burst_violations(*check_counts(counts, pause_seconds=range(40)))


@pytest.mark.parametrize("pause_seconds", [range(0), range(2, 4), range(14, 16)], ids=["none", "long_before", "after"])
def test_burst_without_a_recent_pause_fails(pause_seconds: range) -> None:
    assert not has_only_repeated_burst_violations(*check_counts([*REPEATED_BURST_COUNTS, 100, 100], pause_seconds))


def test_unused_share_of_a_withdrawn_filter_is_no_pause() -> None:
    record, verdict = check_counts(REPEATED_BURST_COUNTS)
    record.filters.append("filter-2")
    record.health_changes += [(0, "filter-2", Health.READY), (10, "filter-2", Health.DOWN)]
    assert not has_only_repeated_burst_violations(record, verdict)


def test_any_other_violation_fails() -> None:
    for check in set(CHECKS) - {CHECK, KNOWN_FAILING_CHECK}:
        record, verdict = check_counts(REPEATED_BURST_COUNTS)
        verdict.add_violation(check, 10, "1 above the budget")
        assert not has_only_repeated_burst_violations(record, verdict), check


def test_invalid_run_fails() -> None:
    record, verdict = check_counts(REPEATED_BURST_COUNTS)
    verdict.invalid_reasons.append("p5-expires has no samples")
    assert not has_only_repeated_burst_violations(record, verdict)
