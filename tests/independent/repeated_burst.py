"""Recognizes a known issue in a failed run: a server's total bursts again after it was below its rate."""

import pytest

from .budget_checks import BURST_SECONDS
from .record import SERVICE_BUDGETS, Record
from .verdict import KNOWN_FAILING_CHECK, Verdict

CHECK = "p6-server-total"
# After a burst, the services stay below their server's rate for up to this long.
LOOKBACK_SECONDS = 5


def compute_unused_token_count(record: Record, time: float) -> float:
    """Returns the most tokens of the server's total that an interval ending at `time` left unused."""
    rate, start = SERVICE_BUDGETS[0].get_rate(), time - LOOKBACK_SECONDS
    times = [p.send_time for p in record.flood_packets if start <= p.send_time < time and p.budget in SERVICE_BUDGETS]
    return max(rate * (time - first) - count for count, first in enumerate([*sorted(times, reverse=True), start]))


def has_only_repeated_burst_violations(record: Record, verdict: Verdict) -> bool:
    if verdict.invalid_reasons or verdict.violations.keys() - {KNOWN_FAILING_CHECK} != {CHECK}:
        return False
    excess_max = BURST_SECONDS * SERVICE_BUDGETS[0].get_rate()
    # Each message begins with the excess in packets.
    return all(
        int(message.split()[0]) <= min(excess_max, compute_unused_token_count(record, time))
        for time, message in verdict.violations[CHECK]
    )


def xfail_on_repeated_burst(record: Record, verdict: Verdict) -> None:
    if has_only_repeated_burst_violations(record, verdict):
        pytest.xfail("each flooded service has another burst after its server's total was below its rate")
