"""Shows what excuses a challenged client's failure: the recorder's delay, or a rare refusal at a low share."""

from dataclasses import replace
from math import inf

import pytest

from .accepted_limits import AcceptedLimits
from .history import History
from .join_checks import JoinChecker, is_delayed_by_recorder
from .record import Connection, Record
from .verdict import Verdict

# Each filter replied within 75 ms, but the recorder relayed the answer and the second SYN 0.64 s late.
LATE_RELAY = Connection(
    0, 0.9, syn_times=[0.2, 0.885], answer_time=0.884, challenge_time=0.245, admission_time=0.959, delivery_time=0.96
)
LATE_CHALLENGE = Connection(0, 0.9, syn_times=[0.9], challenge_time=0.91, delivery_time=0.95)


@pytest.mark.parametrize("connection", [LATE_RELAY, LATE_CHALLENGE], ids=["answer", "first_syn"])
def test_late_relay_is_excused(connection: Connection) -> None:
    assert is_delayed_by_recorder(connection)


@pytest.mark.parametrize(("late_count", "expected_outcome"), [(2, "PASSED"), (3, "INVALID")])
def test_many_late_relays_make_the_run_invalid(late_count: int, expected_outcome: str) -> None:
    record, verdict = Record([], [], 0, 0, end=10), Verdict()
    record.connections = [LATE_RELAY] * late_count + [replace(LATE_RELAY, is_connected=True)] * 20
    JoinChecker(AcceptedLimits(History(record), verdict)).check_challenges()
    assert verdict.get_outcome() == expected_outcome


FILTER_FAILURES = {
    "answered_syn_refused": replace(LATE_RELAY, admission_time=inf),
    "slow_admission": replace(LATE_RELAY, syn_times=[0, 0.26], answer_time=0.25),
    "slow_challenge": replace(LATE_CHALLENGE, syn_times=[0]),
    "challenge_ignored_by_kernel": replace(LATE_CHALLENGE, syn_times=[0], challenge_time=0.01, delivery_time=0.02),
}


@pytest.mark.parametrize("name", FILTER_FAILURES)
def test_failure_of_a_filter_is_not_excused(name: str) -> None:
    assert not is_delayed_by_recorder(FILTER_FAILURES[name])


def check_repeated_address(filter_count: int, failures: list[Connection]) -> str:
    """Returns the outcome for `failures` and 18 successful connections, all of the address above its allowance."""
    record, verdict = Record([], [], 0, 0, end=10), Verdict()
    checker = JoinChecker(AcceptedLimits(History(record), verdict))
    record.filters = [f"filter-{index}" for index in range(filter_count)]  # History would need their health.
    connections = failures + [replace(LATE_RELAY, is_connected=True)] * 18
    record.connections = [replace(connection, is_above_allowance=True) for connection in connections]
    checker.check_challenges()
    return verdict.get_outcome()


@pytest.mark.parametrize(
    ("filter_count", "refused_count", "expected_outcome"), [(6, 2, "PASSED"), (6, 3, "FAILED"), (4, 1, "FAILED")]
)
def test_low_share_excuses_few_refused_answers(filter_count: int, refused_count: int, expected_outcome: str) -> None:
    failures = [FILTER_FAILURES["answered_syn_refused"]] * refused_count
    assert check_repeated_address(filter_count, failures) == expected_outcome


@pytest.mark.parametrize("name", ["slow_admission", "slow_challenge", "challenge_ignored_by_kernel"])
def test_low_share_excuses_no_other_failure(name: str) -> None:
    assert check_repeated_address(6, [FILTER_FAILURES[name]]) == "FAILED"
