"""Checks P3 by the marker packets, each of which only the rule set of one push allows."""

from bisect import bisect_left
from collections import defaultdict
from dataclasses import replace
from itertools import accumulate
from math import inf

from .accepted_limits import AcceptedLimits, ReplicatedItem
from .history import HARMLESS_KINDS
from .periods import Periods
from .record import PROPAGATION_BOUND, Packet, PacketKind, Push, Record

# Activation waits up to 3 s for a compilation, and the reply up to 800 ms for the acknowledgements.
PUSH_DURATION_MAX = 5


class VersionFloor:
    """The highest version known before each time."""

    def __init__(self, events: list[tuple[float, int]]) -> None:
        events = sorted(events)
        self.times = [time for time, _ in events]
        self.versions = list(accumulate((version for _, version in events), max, initial=0))

    def get_version(self, time: float) -> int:
        return self.versions[bisect_left(self.times, time)]

    def get_time(self, version: int) -> float:
        """Returns when `version`, which is above 0, or a higher one was first known."""
        index = bisect_left(self.versions, version) - 1
        return self.times[index] if index < len(self.times) else inf


def find_failovers(record: Record) -> Periods:
    fault_times = [
        (fault.start, fault.end)
        for fault in record.faults
        if fault.links or (fault.node in record.trackers and fault.kind not in HARMLESS_KINDS)
    ]
    return Periods((e.start, e.end) for e in record.episodes if Periods(fault_times).overlaps(e.start, e.end))


def find_renumbered_versions(record: Record, pushes: list[Push]) -> dict[int, int]:
    """Maps a version to the number under which it ran again, because a failover lost the next set before it ran.

    That number follows the lost set's, a filter reported it, and no push ran under it or between the two versions.
    """
    run_versions = {push.version for push in pushes if push.outcome == "accepted"}
    run_versions |= {
        pushes[p.subject].version for p in record.packets if p.kind is PacketKind.MARKER and p.receive_count
    }
    reported_versions = {status.rule_version or 0 for status in record.statuses}
    failovers, renumbered_versions = find_failovers(record), {}
    for push in record.pushes:
        if (
            push.intent in ("valid", "rollback")
            and failovers.overlaps(push.start, push.end)
            and push.version not in run_versions | reported_versions
            and push.version + 1 in reported_versions - run_versions
        ):
            previous_version = max((v for v in run_versions | reported_versions if v < push.version), default=0)
            renumbered_versions[previous_version] = push.version + 1
    return renumbered_versions


def apply_reported_versions(record: Record) -> list[Push]:
    """A push takes the number in its reply only if a failover can have used up its own, and no set between them ran."""
    pushes = record.pushes
    used_versions = {push.version for push in pushes if push.outcome == "accepted"}
    used_versions |= {status.rule_version for status in record.statuses}
    used_versions |= {
        pushes[p.subject].version for p in record.packets if p.kind is PacketKind.MARKER and p.receive_count
    }
    failovers = find_failovers(record)
    return [
        replace(push, version=max(push.version, push.reported_version))
        if push.intent == "valid"
        and push.reported_version
        and failovers.overlaps(push.start, push.end)
        and used_versions.isdisjoint(range(push.version + 1, push.reported_version))
        else push
        for push in pushes
    ]


class RuleChecker:
    def __init__(self, limits: AcceptedLimits) -> None:
        self.history = history = limits.history
        self.record, self.verdict, self.evaluate_packet = history.record, limits.verdict, limits.evaluate_packet
        self.pushes, self.find_limit = apply_reported_versions(self.record), limits.find_limit
        self.renumbered_versions = find_renumbered_versions(self.record, self.pushes)
        self.markers = history.packets_by_kind[PacketKind.MARKER]
        self.passed_markers = [packet for packet in self.markers if packet.receive_count]
        self.accepted = VersionFloor([(push.end, push.version) for push in self.pushes if push.outcome == "accepted"])
        self.rollbacks = [push for push in self.pushes if push.intent == "rollback" and push.outcome != "refused"]
        self.report_times = {(s.rule_version, s.node): s.reply_time for s in reversed(self.record.statuses)}

    def create_item(self, push: Push) -> ReplicatedItem:
        """A filter holds the set of `push` once it reports its version. `commit_time` is inf without such evidence."""
        keys = ((push.version, node) for node in self.record.filters)
        witnesses = tuple((self.report_times[key], key[1]) for key in keys if key in self.report_times)
        commit_time = min([push.end if push.outcome == "accepted" else inf, *(time for time, _ in witnesses)])
        return ReplicatedItem(push.start, commit_time, witnesses, is_rule_set=True)

    def select_missed_item(self, packet: Packet, running_version: int, due_version: int) -> ReplicatedItem | None:
        """Returns a set up to `due_version` that no limit excuses, or else any that `running_version` has missed."""
        if running_version >= due_version:
            return None
        pushes = (p for p in self.pushes if running_version < p.version <= due_version and p.outcome != "refused")
        items = [item for item in map(self.create_item, pushes) if item.commit_time < packet.send_start]
        return next((item for item in items if not self.find_limit(packet, item)), items[0] if items else None)

    def get_running_version(self, packet: Packet) -> int:
        """Returns the highest version that can have forwarded the marker `packet`."""
        versions = [p.version for p in self.rollbacks if p.marker == packet.subject and p.start < packet.receive_time]
        version = max([self.pushes[packet.subject].version, *versions])
        return self.renumbered_versions.get(version, version)

    def check_rollbacks(self) -> None:
        """A filter acknowledges a version by reporting it as its `rule_version`."""
        for node in self.record.filters:
            statuses = [status for status in self.record.statuses if status.node == node]
            floor = VersionFloor([(status.reply_time, status.rule_version or 0) for status in statuses])
            for packet in self.passed_markers:
                if packet.node != node:
                    continue
                version, reported = self.get_running_version(packet), floor.get_version(packet.send_start)
                self.evaluate_packet("p3-no-rollback", version >= reported, packet, f"ran {version} after {reported}")

    def check_activation(self) -> None:
        """A ready filter runs a set when its push returns, and any other filter in use PROPAGATION_BOUND later."""
        for packet in filter(self.history.is_routed, self.passed_markers):
            is_ready = self.history.ready[packet.node].covers(packet.send_start, packet.send_end)
            due_time = packet.send_start - (0 if is_ready else PROPAGATION_BOUND)
            accepted = self.accepted.get_version(due_time)
            version = self.get_running_version(packet)
            item = self.select_missed_item(packet, version, accepted)
            detail = f"ran version {version} after the push of {accepted} returned"
            self.evaluate_packet("p3-push-reaches-filters", version >= accepted, packet, detail, item)

    def check_contents(self) -> None:
        running_indexes = {packet.subject for packet in self.passed_markers}
        indexes_by_version = defaultdict(list)
        for index, push in enumerate(self.pushes):
            has_run = index in running_indexes or push.outcome == "accepted"
            if has_run:
                indexes_by_version[push.version].append(index)
            if push.intent == "rollback" and push.outcome == "accepted":
                if self.verdict.add_sample("p3-rollback-takes-next-number", push.reported_version == push.version):
                    self.verdict.add_violation("p3-rollback-takes-next-number", push.start, str(push))
            if push.outcome == "refused" or push.intent in ("invalid", "stale"):
                if self.verdict.add_sample("p3-refused-never-runs", not has_run):
                    self.verdict.add_violation("p3-refused-never-runs", push.start, f"took effect: {push}")
        for version, indexes in indexes_by_version.items():
            if self.verdict.add_sample(
                "p3-one-content-per-version", len({self.pushes[i].marker for i in indexes}) == 1
            ):
                message = f"version {version} had the contents of pushes {indexes}"
                self.verdict.add_violation("p3-one-content-per-version", self.pushes[indexes[-1]].start, message)
        self.verdict.notes["accepted_push_count"] = sum(push.outcome == "accepted" for push in self.pushes)

    def check_current_rules(self) -> None:
        """A ready filter passes the marker of the accepted set while no newer set can be active."""
        possible = VersionFloor([(push.start - 0.1, push.version) for push in self.pushes if push.outcome != "refused"])
        marker_by_version = {push.version: push.marker for push in self.pushes if push.outcome == "accepted"}
        for packet in self.markers:
            version = self.accepted.get_version(packet.send_start)
            if marker_by_version.get(version) == packet.subject and possible.get_version(packet.send_end) == version:
                if self.history.ready[packet.node].covers(packet.send_start, packet.send_end):
                    detail = f"dropped the marker of the current version {version}"
                    self.evaluate_packet("p3-current-rules-apply", packet.receive_count > 0, packet, detail)

    def check_pushes(self) -> None:
        self.check_rollbacks()
        self.check_activation()
        self.check_contents()
        self.check_current_rules()
        self.check_completion()

    def has_competitor(self, push: Push) -> bool:
        others = (other for other in self.pushes if other is not push and other.intent != "invalid")
        return any(other.version >= push.version and other.start < push.end for other in others)

    def check_completion(self) -> None:
        """A valid push without a competitor succeeds in time, also while one other filter is dead or paused."""
        record = self.record
        slow_disks = Periods((fault.start, fault.end) for fault in record.faults if fault.kind == "slow_disk")
        for push in self.pushes:
            start, end = push.start, min(push.end, push.start + PUSH_DURATION_MAX)
            is_filter_failed = any(
                f.node in record.filters and f.node != push.node and f.start < start < f.end
                for f in self.history.single_failures
            )
            is_due = is_filter_failed or self.history.is_undisturbed(start, end)
            is_late = push.end > start + PUSH_DURATION_MAX
            if push.intent == "valid" and is_due and not slow_disks.overlaps(start, end):
                has_held = not is_late and (push.outcome == "accepted" or self.has_competitor(push))
                if self.verdict.add_sample("p3-push-completes", has_held):
                    self.verdict.add_violation("p3-push-completes", start, f"after {push.end - start:.2f} s: {push}")
