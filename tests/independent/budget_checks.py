"""Checks P6: the part of the flood that reached the next hop is within each budget."""

from bisect import bisect_left, bisect_right
from collections import Counter
from math import inf

from .history import History
from .periods import Periods
from .record import SERVICE_BUDGETS, Budget
from .rule_pushes import SERVICES
from .verdict import Verdict

CLOCK_RATE_MAX = 1.1
EXTRA_TOKENS_PER_FILTER = 4
# The manual's bound. Only a server's total needs more than EXTRA_TOKENS_PER_FILTER.
EXTRA_TOTAL_TOKENS_PER_FILTER, EXTRA_TOKENS_PER_RETURN, LOW_SHARE_RATE = 8, 25, 100
WINDOW_SECONDS = 10
# The flood spends a full bucket within this time.
BURST_SECONDS = 1


def list_return_times(history: History) -> list[float]:
    """Returns when a filter came into use during the flood."""
    record = history.record
    return sorted(time for node in record.filters for time in history.in_use[node].starts if time > record.start)


def check_budget(history: History, verdict: Verdict, check: str, budgets: tuple[Budget, ...]) -> None:
    """In T seconds at most rate * (T + 1) packets pass, plus a few per filter. T runs from a send to a receive.

    Several `budgets` are a server's total, which has the rate of one.
    """
    record, budget, is_total = history.record, budgets[0], len(budgets) > 1
    extra_count = (EXTRA_TOTAL_TOKENS_PER_FILTER if is_total else EXTRA_TOKENS_PER_FILTER) * len(record.filters)
    name = " + ".join(budget.name for budget in budgets)
    packets = sorted((p for p in record.flood_packets if p.budget in budgets), key=lambda packet: packet.receive_time)
    skewed_clocks = Periods((fault.start, fault.end) for fault in record.faults if fault.kind == "clock_rate")
    has_low_share = budget.get_rate() < LOW_SHARE_RATE * len(record.filters)
    return_times = list_return_times(history) if is_total and has_low_share else []
    for first_index in range(0, len(packets), budget.get_rate() // 4):
        start, count, excess = packets[first_index].send_time, 0, -inf
        rate = budget.get_rate() * (CLOCK_RATE_MAX if skewed_clocks.overlaps(start, start + WINDOW_SECONDS) else 1)
        earlier_return_count = bisect_left(return_times, start - BURST_SECONDS)
        for packet in packets[first_index : first_index + WINDOW_SECONDS * budget.get_rate()]:
            count += packet.send_time >= start
            if (value := count - rate * (packet.receive_time - start + 1) - extra_count) > 0:
                return_count = bisect_right(return_times, packet.receive_time) - earlier_return_count
                excess = max(excess, value - return_count * EXTRA_TOKENS_PER_RETURN)
        if verdict.add_sample(check, excess <= 0):
            verdict.add_violation(check, start, f"{excess:.0f} above the {name} budget of {rate:g} per second")
    if not packets and budget != Budget.UNMATCHED_FRAGMENT:  # Only earlier releases forward those.
        verdict.invalid_reasons.append(f"the {name} budget admitted nothing")


def check_service_shares(history: History, verdict: Verdict) -> None:
    """Between episodes, each flooded service admits at least an equal share of its server's total."""
    record = history.record
    duration = record.end - record.start - sum(min(end, record.end) - start for start, end in history.episodes)
    counts = Counter(p.budget for p in record.flood_packets if history.is_undisturbed(p.send_time, p.send_time))
    for budget in SERVICE_BUDGETS:
        expected_count = int(duration * budget.get_rate() / len(SERVICES))
        if verdict.add_sample("p4-service-keeps-share", counts[budget] >= expected_count):
            message = f"{budget.name} admitted {counts[budget]} in {duration:.1f} s, expected at least {expected_count}"
            verdict.add_violation("p4-service-keeps-share", record.start, message)


def check_flood(history: History, verdict: Verdict) -> None:
    for packet in history.record.flood_packets:
        if packet.budget == Budget.NONE:
            verdict.add_violation("p6-forbidden-dropped", packet.send_time, "a flood packet reached a closed port")
    for budget in Budget:
        if budget != Budget.NONE:
            check_budget(
                history, verdict, "p6-flow-budget" if budget.is_flow_budget() else "p6-other-budgets", (budget,)
            )
    check_budget(history, verdict, "p6-server-total", SERVICE_BUDGETS)
    check_service_shares(history, verdict)
