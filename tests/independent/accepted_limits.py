"""The three accepted limits. Nothing else excuses a packet. They are decided from the recorder's own ground truth:
the faults that it injected, its BFD sessions, and the packets that reached it."""

from bisect import bisect_left, bisect_right
from dataclasses import dataclass
from functools import cache
from itertools import combinations, product
from math import inf

from .history import NODE_FAILURE_KINDS, RESTART_KINDS, History
from .periods import Periods
from .record import PROPAGATION_BOUND, Fault, Packet
from .verdict import Limit, Verdict

# Voters sync their image every second.
IMAGE_AGE_MAX = 1 + PROPAGATION_BOUND
# A node that stays behind a peer for this long changes its upstream.
UPSTREAM_CHANGE_TIME = 0.03


@dataclass(frozen=True)
class ReplicatedItem:
    """A session or a rule set. It was committed between `start_time` and `commit_time`."""

    start_time: float
    commit_time: float
    witnesses: tuple[tuple[float, str], ...] = ()  # When which filter forwarded a packet that needs it.
    is_rule_set: bool = False  # Every holder syncs it to disk at once, and no episode destroys all those disks.


class AcceptedLimits:
    def __init__(self, history: History, verdict: Verdict) -> None:
        self.history, self.record, self.verdict = history, history.record, verdict
        self.nodes = self.record.filters + self.record.trackers
        self.voters = self.record.get_voters()
        self.restarts = [fault for fault in self.record.faults if fault.kind in RESTART_KINDS]
        self.absent = {node: self.find_absent_periods(node) for node in self.nodes}
        self.cut = {frozenset(pair): self.find_cut_periods(*pair) for pair in combinations(self.nodes, 2)}
        self.dead = {node: history.find_faults(node, ("kill",)) for node in self.nodes}
        self.failed = {node: self.find_failed_periods(node) for node in self.nodes}
        all_periods = [*self.absent.values(), *self.cut.values()]
        changes = {time for periods in all_periods for time in periods.starts + periods.ends}
        self.checkpoints = sorted(t for time in changes for t in (time - 1e-6, *self.list_hop_times(time)))
        self.list_holder_changes = cache(self.compute_holder_changes)

    @staticmethod
    def list_hop_times(time: float) -> list[float]:
        return [time + hop_count * (PROPAGATION_BOUND + 1e-6) for hop_count in (1, 2, 3)]

    def get_exit_time(self, fault: Fault) -> float:
        """Returns the start of a kill, or the withdrawal that precedes a graceful exit."""
        if fault.kind == "kill":
            return fault.start
        return min(self.history.usable[fault.node].get_next_end(fault.start), fault.end)

    def find_absent_periods(self, node: str) -> Periods:
        """Returns when `node` was paused, dead, or restarted and had not announced a table by BFD or in a status."""
        intervals = [(f.start, f.end) for f in self.record.faults if f.node == node and f.kind == "pause"]
        verified = [status for status in self.record.statuses if status.node == node and status.is_verified]
        for fault in self.restarts:
            if fault.node == node:
                usable_time = self.history.usable[node].get_next_start(max(fault.start, fault.end - fault.margin))
                return_time = min(
                    usable_time, next((s.reply_time for s in verified if s.request_time > fault.end), inf)
                )
                intervals.append((self.get_exit_time(fault), return_time))
        return Periods(intervals)

    def find_failed_periods(self, node: str) -> Periods:
        """Returns when `node` was dead, paused or disconnected, or a link of it was cut."""
        partitions = (f for f in self.record.faults if f.kind == "partition" and any(node in link for link in f.links))
        return Periods([*self.history.find_faults(node, NODE_FAILURE_KINDS), *((f.start, f.end) for f in partitions)])

    def find_cut_periods(self, first: str, second: str) -> Periods:
        """A cut in either direction stops a TCP connection."""
        return Periods(
            (fault.start, fault.end)
            for fault in self.record.faults
            if (fault.kind == "disconnect" and fault.node in (first, second))
            or (fault.kind == "partition" and {(first, second), (second, first)} & set(fault.links))
        )

    def can_reach_peer(self, node: str, peer: str, start: float, end: float) -> bool:
        return not self.absent[peer].overlaps(start, end) and not self.cut[frozenset((node, peer))].overlaps(start, end)

    def can_reach_holder(self, node: str, holders: dict[str, float], time: float) -> bool:
        """Returns whether `node` could reach one holder throughout the PROPAGATION_BOUND before `time`."""
        start = time - PROPAGATION_BOUND
        return any(since <= start and self.can_reach_peer(node, peer, start, time) for peer, since in holders.items())

    def find_committing_trackers(self, item: ReplicatedItem) -> set[str]:
        """Returns the trackers that stayed connected to another one for UPSTREAM_CHANGE_TIME after the commit."""
        period = (item.commit_time, item.commit_time + UPSTREAM_CHANGE_TIME)
        return {
            node
            for pair in combinations(self.voters, 2)
            if self.can_reach_peer(*pair, *period) and self.can_reach_peer(*pair[::-1], *period)
            for node in pair
        }

    def is_kept_across_restart(self, item: ReplicatedItem, fault: Fault, held_since: float) -> bool:
        """An intact disk keeps a rule set. A tracker's keeps a session after a graceful stop or IMAGE_AGE_MAX."""
        if fault.is_warm and not item.is_rule_set:
            return True
        if fault.disk != "intact" or not (item.is_rule_set or fault.node in self.voters):
            return False
        bad_disk = self.history.find_faults(fault.node, ("full_disk", "slow_disk"))
        sync_time = IMAGE_AGE_MAX if fault.kind == "kill" and not item.is_rule_set else 0
        return any(
            held_since <= start <= self.get_exit_time(fault) - sync_time
            and not bad_disk.overlaps(start + 1e-6, start + sync_time + 1e-6)
            for start in (held_since, *bad_disk.ends)
        )

    def compute_holder_changes(self, item: ReplicatedItem) -> list[tuple[float, dict[str, float]]]:
        """Returns, after each change, the nodes that hold `item` and since when.

        A node holds it once it has committed or forwarded it, or has reached a holder for PROPAGATION_BOUND.
        """
        checkpoints = self.checkpoints[bisect_left(self.checkpoints, item.commit_time) :]
        events: list[tuple[float, str | Fault | None]] = [
            *((item.commit_time, node) for node in self.find_committing_trackers(item)),
            *item.witnesses,
            *((self.get_exit_time(fault) + fault.margin, fault) for fault in self.restarts),
            *((time, None) for time in checkpoints + self.list_hop_times(item.commit_time)),
        ]
        changes: list[tuple[float, dict[str, float]]] = [(-inf, {})]
        for time, event in sorted(events, key=lambda event: event[0]):
            holders = dict(changes[-1][1])
            if isinstance(event, str):
                holders.setdefault(event, time)
            elif event is None:
                for node in set(self.nodes) - set(holders):
                    is_running = not self.absent[node].overlaps(time - PROPAGATION_BOUND, time)
                    if is_running and self.can_reach_holder(node, holders, time):
                        holders[node] = time
            elif event.node in holders and not self.is_kept_across_restart(item, event, holders[event.node]):
                del holders[event.node]
            if holders != changes[-1][1]:
                changes.append((time, holders))
        return changes

    def get_holders(self, item: ReplicatedItem, time: float) -> dict[str, float]:
        changes = self.list_holder_changes(item)
        return changes[bisect_right(changes, time, key=lambda change: change[0]) - 1][1]

    def has_ready_filter(self, start: float, end: float) -> bool:
        return any(self.history.ready[node].overlaps(start, end) for node in self.record.filters)

    def may_have_missed_session(self, packet: Packet, item: ReplicatedItem) -> bool:
        """Two trackers failed while the session was new, or all were killed before their images had it, and the filter
        too. Or the filter has failed, and has not been ready since."""
        start, end = item.start_time, item.commit_time + PROPAGATION_BOUND
        if sum(self.failed[node].overlaps(start, end) for node in self.voters) >= 2:
            return True
        image_time = min(packet.send_end, item.commit_time + IMAGE_AGE_MAX)
        if all(self.dead[node].overlaps(start, image_time) for node in (*self.voters, packet.node)):
            return True
        was_ready = self.history.ready[packet.node].overlaps(end, packet.send_end)
        return not was_ready and self.failed[packet.node].overlaps(start, packet.send_end)

    def is_cut_off_from_holders(self, packet: Packet, item: ReplicatedItem) -> bool:
        """Limit 2. It does not cover a session that the trackers began to establish when no filter was ready."""
        holders = self.get_holders(item, packet.send_start)
        establishment = (item.start_time - PROPAGATION_BOUND, item.commit_time + PROPAGATION_BOUND)
        return (
            not self.has_ready_filter(packet.send_start, packet.send_start)
            and (item.is_rule_set or self.has_ready_filter(*establishment))
            and (item.is_rule_set or self.may_have_missed_session(packet, item))
            and packet.node not in holders
            and not self.can_reach_holder(packet.node, holders, packet.send_start)
        )

    def is_every_possible_holder_dead(self, item: ReplicatedItem, time: float) -> bool:
        """Two trackers are dead at `time`, and no running node has been linked to a dead one since `item` began."""
        dead_nodes = {node for node in self.nodes if self.dead[node].covers(time, time)}
        return len(dead_nodes & set(self.voters)) >= 2 and all(
            self.cut[frozenset(pair)].covers(item.start_time, time)
            or any(self.absent[node].covers(item.start_time, time) for node in pair)
            for pair in product(dead_nodes, set(self.nodes) - dead_nodes)
        )

    def has_every_holder_lost_state(self, item: ReplicatedItem, time: float) -> bool:
        """Limit 3. All nodes that could hold `item` were dead at once, no disk had it, and no witness follows."""
        kill_times = (start for periods in self.dead.values() for start in periods.starts if start <= time)
        loss_times = (max(kill_time, item.start_time) for kill_time in kill_times)
        return (
            not item.is_rule_set
            and any(self.is_every_possible_holder_dead(item, loss_time) for loss_time in loss_times)
            and not self.get_holders(item, time)
            and all(witness_time < time for witness_time, _ in item.witnesses)
        )

    def find_limit(self, packet: Packet, item: ReplicatedItem | None) -> Limit | None:
        if not packet.receive_count and self.history.is_sent_to_failed_node(packet):
            return Limit.FAILED_FILTER
        if item and self.is_cut_off_from_holders(packet, item):
            return Limit.NO_REACHABLE_HOLDER
        if item and self.has_every_holder_lost_state(item, packet.send_start):
            return Limit.STATE_LOST
        return None

    def evaluate_packet(
        self, check: str, has_held: bool, packet: Packet, detail: str, item: ReplicatedItem | None = None
    ) -> None:
        """Counts `packet` as a sample of `check`, or as excused. Limits 2 and 3 apply only if it needs an `item`."""
        if not has_held and (limit := self.find_limit(packet, item)):
            self.verdict.excused[limit].append((packet.send_start, check, self.history.describe_packet(packet, detail)))
        elif self.verdict.add_sample(check, has_held):
            self.verdict.add_violation(check, packet.send_start, self.history.describe_packet(packet, detail))
