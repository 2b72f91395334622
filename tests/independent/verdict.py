"""The result of checking a record."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field
from enum import Enum

from .periods import Periods
from .record import Record

CHECKS = """
p1-established-forwarded p1-header-variants p1-drain-loses-nothing p1-unchanged-once p1-needs-two-trackers
p1-join-deadline p1-establishment-resumes p1-stays-ready p1-ready-despite-other-fault p1-stays-usable
p2-rejoin-complete p2-table-complete p2-no-extra-session p2-version-names-one-table p2-verified-before-service
p3-no-rollback p3-push-reaches-filters p3-refused-never-runs p3-one-content-per-version p3-current-rules-apply
p3-rollback-takes-next-number p3-push-completes p3-block-overrides-session p3-cap-limits-heavy-session
p3-cap-spares-sessions p4-no-eviction p4-refusal-needs-pressure p4-challenge-admits-client p5-no-early-expiry p5-expires
p6-forbidden-dropped p6-flow-budget p6-other-budgets p7-half-open-dropped p7-weak-quota p7-strong-join-beside-weak
p1-join-despite-full-disk p1-stops-keep-service p2-foreign-node-unused p4-provisional-forwarded
p4-budget-without-quorum p4-delayed-join-completes p4-server-limit p4-join-below-server-limit operations
p1-join-despite-tracker-failure p1-join-despite-dead-mirror p4-join-beside-flood p4-active-flow-forwarded
p4-own-flow-beside-flood p1-session-survives p4-service-keeps-share p6-server-total
""".split()
SITE_CHECKS = """
sites-move-keeps-session sites-failure-keeps-session sites-joins-resume sites-cut-off-withdraws sites-cut-off-forwards
""".split()
TENANT_CHECKS = """
p8-tenant-isolation p8-revocation-holds p8-token-works p8-edit-not-lost p8-customer-rules-apply p8-neighbour-unaffected
edits-kick-applies edits-feed-applies edits-complete edits-no-rollback sources-bot-refused
""".split()
# These need every version number for the pushes, so they exclude edits.
PUSH_CHECKS = """
p3-push-reaches-filters p3-refused-never-runs p3-one-content-per-version p3-rollback-takes-next-number p3-push-completes
p3-no-rollback
""".split()


class Limit(Enum):
    FAILED_FILTER = "1, sent to a failed filter within the BFD detection time"
    NO_REACHABLE_HOLDER = "2, no filter was ready and no holder was reachable"
    STATE_LOST = "3, every holder had lost its state"


def list_checks(record: Record) -> list[str]:
    """Returns the checks that apply to the layout and the workload of `record`."""
    checks = [check for check in CHECKS if check not in PUSH_CHECKS] + TENANT_CHECKS if record.tenants else CHECKS
    return checks + (SITE_CHECKS if record.sites else [])


def find_episode_name(record: Record, time: float) -> str:
    """Names the last episode that began before `time`."""
    names = [f"{e.name} at {e.start - record.start:.1f} s" for e in record.episodes if e.start <= time + 0.1]
    return names[-1] if names else "the start"


def format_violations(record: Record, violations: list[tuple[float, str]]) -> list[str]:
    """Returns the count and the first and last examples of each episode."""
    stalls, groups, lines = Periods(record.recorder_stalls), defaultdict(list), []
    for violation in sorted(violations):
        groups[find_episode_name(record, violation[0])].append(violation)
    for name, group in groups.items():
        lines.append(f"  {len(group)} after {name}")
        for time, message in group[:1] + group[1:][-1:]:
            remark = " (the recorder or a link stalled)" if stalls.overlaps(time - 0.5, time + 0.1) else ""
            lines.append(f"    {time - record.start:.3f} s: {message}{remark}")
    return lines


@dataclass
class Verdict:
    sample_counts: Counter[str] = field(default_factory=Counter)
    violations: dict[str, list[tuple[float, str]]] = field(default_factory=lambda: defaultdict(list))
    # The time, the check and the description of each excused packet. None of them is a sample.
    excused: dict[Limit, list[tuple[float, str, str]]] = field(default_factory=lambda: {limit: [] for limit in Limit})
    notes: dict[str, float] = field(default_factory=lambda: defaultdict(int))
    invalid_reasons: list[str] = field(default_factory=list)

    def add_sample(self, check: str, has_held: bool) -> bool:
        """Counts a sample of `check`, and returns whether the caller must add a violation."""
        self.sample_counts[check] += 1
        return not has_held

    def add_violation(self, check: str, time: float, message: str) -> None:
        self.violations[check].append((time, message))

    def get_outcome(self) -> str:
        return "FAILED" if self.violations else "INVALID" if self.invalid_reasons else "PASSED"

    def format_excused_packets(self, record: Record) -> str:
        return "".join(
            f"{time - record.start:.4f} s, {limit.name}, {check}: {message}\n"
            for limit, packets in self.excused.items()
            for time, check, message in sorted(packets)
        )

    def format_text(self, record: Record) -> str:
        lines = [f"{'check':32}{'samples':>10}{'violations':>12}"]
        for check in sorted(list_checks(record)):
            violations = self.violations.get(check, [])
            lines.append(f"{check:32}{self.sample_counts[check]:>10}{len(violations):>12}")
            lines += format_violations(record, violations)
        lines += [f"{name} = {value:g}" for name, value in sorted(self.notes.items())]
        for limit, packets in self.excused.items():
            counts = Counter(check for _, check, _ in packets)
            lines.append(f"Excused by limit {limit.value}: {len(packets)} packets {dict(counts) or ''}".strip())
        return "\n".join([*lines, *self.invalid_reasons, self.get_outcome()])
