"""Recognizes a known issue in a failed run: a server's total bursts again after the flood has paused and resumed."""

from bisect import bisect_left

import pytest

from .budget_checks import BURST_SECONDS
from .history import History
from .record import PACKET_BUDGETS, SERVICE_BUDGETS, Record
from .verdict import KNOWN_FAILING_CHECK, Verdict

CHECK = "p6-server-total"
# After a burst, the services stay below their server's rate for up to this long.
LOOKBACK_SECONDS = 5
# The first burst, LOOKBACK_SECONDS below the rate, and the second burst.
PAUSE_LOOKBACK_SECONDS = LOOKBACK_SECONDS + 2 * BURST_SECONDS
PAUSE_WINDOW_SECONDS = 0.5
PAUSE_STEP_SECONDS = 0.1
# The flood exceeds each of PACKET_BUDGETS 2.3 times or more, so this takes a drop to about a third of its rate.
PAUSE_RATE_FRACTION = 0.8


def has_flood_paused(history: History, time: float) -> bool:
    """Returns whether the flood left PACKET_BUDGETS partly unused within PAUSE_LOOKBACK_SECONDS before `time`.

    Those budgets are independent of the server's total. Only the shares of the filters in use count.
    """
    record = history.record
    send_times = sorted(p.send_time for p in record.flood_packets if p.budget in PACKET_BUDGETS)
    filter_rate = sum(budget.get_rate() for budget in PACKET_BUDGETS) / len(record.filters)
    start = max(record.start, time - PAUSE_LOOKBACK_SECONDS)
    while (end := start + PAUSE_WINDOW_SECONDS) <= time:
        filter_count = sum(history.in_use[node].covers(start, end) for node in record.filters)
        admitted_count = bisect_left(send_times, end) - bisect_left(send_times, start)
        if admitted_count < PAUSE_RATE_FRACTION * filter_count * filter_rate * PAUSE_WINDOW_SECONDS:
            return True
        start += PAUSE_STEP_SECONDS
    return False


def compute_unused_token_count(record: Record, time: float) -> float:
    """Returns the most tokens of the server's total that an interval ending at `time` left unused."""
    rate, start = SERVICE_BUDGETS[0].get_rate(), time - LOOKBACK_SECONDS
    times = [p.send_time for p in record.flood_packets if start <= p.send_time < time and p.budget in SERVICE_BUDGETS]
    return max(rate * (time - first) - count for count, first in enumerate([*sorted(times, reverse=True), start]))


def has_only_repeated_burst_violations(record: Record, verdict: Verdict) -> bool:
    if verdict.invalid_reasons or verdict.violations.keys() - {KNOWN_FAILING_CHECK} != {CHECK}:
        return False
    excess_max = BURST_SECONDS * SERVICE_BUDGETS[0].get_rate()
    history = History(record)
    # Each message begins with the excess in packets.
    return all(
        int(message.split()[0]) <= min(excess_max, compute_unused_token_count(record, time))
        and has_flood_paused(history, time)
        for time, message in verdict.violations[CHECK]
    )


def xfail_on_repeated_burst(record: Record, verdict: Verdict) -> None:
    if has_only_repeated_burst_violations(record, verdict):
        pytest.xfail("each flooded service has another burst after the flood has paused and resumed")
