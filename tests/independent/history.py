"""Answers questions about a record by time: routes, faults and pressure."""

from collections import defaultdict
from itertools import combinations
from math import inf

from .periods import Periods
from .record import ROUTER_CONVERGENCE_TIME, Episode, Fault, Flow, FlowKind, Health, Packet, PacketKind, Record
from .router import select_nodes_in_use

# How long before a failure a packet may have been sent and still be on its way through the node.
QUEUE_TIME = 0.02
NODE_FAILURE_KINDS = ("kill", "pause", "disconnect")
GRACEFUL_KINDS = ("drain", "stop", "upgrade")
RESTART_KINDS = ("kill", "stop", "upgrade")
# These must change no verdict and no deadline, so they are part of no episode.
HARMLESS_KINDS = ("clock_step", "clock_rate", "slow_disk", "full_disk", "overload")


def find_periods(steps: list[tuple[float, list[str]]], node: str) -> Periods:
    """Returns the periods in which `node` is listed, given the time at which each list takes effect."""
    ends = [time for time, _ in steps[1:]] + [inf]
    return Periods((start, end) for (start, nodes), end in zip(steps, ends, strict=True) if node in nodes)


class History:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.in_use: dict[str, Periods] = {}
        self.ready: dict[str, Periods] = {}
        self.usable: dict[str, Periods] = {}
        for group in (record.filters, *record.group_by_site(record.trackers)):
            self.replay_health(group)
        self.packets_by_kind: dict[PacketKind, list[Packet]] = defaultdict(list)
        self.packets_by_flow: dict[int, list[Packet]] = defaultdict(list)
        for packet in record.packets:
            self.packets_by_kind[packet.kind].append(packet)
            if packet.has_flow():
                self.packets_by_flow[packet.subject].append(packet)
        nodes = record.filters + record.trackers
        self.undetected_failures = {node: self.find_undetected_failures(node) for node in nodes}
        self.restarted = {node: self.find_faults(node, RESTART_KINDS) for node in nodes}
        self.dead_mirrors = {node: self.find_faults(node, ("dead_mirror",)) for node in record.trackers}
        self.episodes = Periods((episode.start, episode.end) for episode in record.episodes)
        self.site_failures = Periods((e.start, e.end) for e in record.episodes if e.failed_site)
        self.converging = {node: self.find_converging_periods(node) for node in record.filters}
        self.simple_episodes = [episode for episode in record.episodes if self.is_simple(episode)]
        self.single_failures = [
            fault
            for episode in self.simple_episodes
            for fault in self.get_faults(episode)
            if fault.kind in NODE_FAILURE_KINDS
        ]
        kills = [f for f in record.faults if f.kind == "kill" and f.node in record.get_voters()]
        self.without_quorum = Periods(
            (max(f.start + f.margin for f in pair), min(f.end - f.margin for f in pair))
            for pair in combinations(kills, 2)
        )
        filled = Periods(record.fill_periods)
        full_statuses = [
            status
            for status in record.statuses
            if status.session_count >= record.get_full_count() and filled.covers(status.reply_time, status.reply_time)
        ]
        self.full = Periods((s.request_time - 0.5, s.reply_time + 0.5) for s in full_statuses)
        self.pressure = Periods((s.request_time - 0.5, s.reply_time + 0.5) for s in full_statuses if s.under_pressure)

    def get_faults(self, episode: Episode) -> list[Fault]:
        faults = (fault for fault in self.record.faults if fault.kind not in HARMLESS_KINDS)
        return [fault for fault in faults if episode.start <= fault.start <= episode.end]

    def is_simple(self, episode: Episode) -> bool:
        """Returns whether `episode` has only graceful faults, or one fault of one node."""
        kinds = [fault.kind for fault in self.get_faults(episode)]
        is_single_fault = len(kinds) == 1 and kinds[0] in (*NODE_FAILURE_KINDS, "dead_mirror")
        return is_single_fault or set(kinds) <= set(GRACEFUL_KINDS)

    def get_failure_time(self, fault: Fault) -> float:
        """Returns the last moment within the margin of `fault` at which its node provably worked."""
        latest_time = fault.start + fault.margin
        times = [self.usable[fault.node].get_next_end(fault.start) - self.record.bfd_detection_time]
        if fault.margin > QUEUE_TIME:
            times += [
                p.send_start for p in self.record.packets if p.node == fault.node and p.receive_time < latest_time
            ]
        return max([fault.start, *(time for time in times if time <= latest_time)])

    def find_undetected_failures(self, node: str) -> Periods:
        """Returns when `node` was dead, paused or disconnected, until BFD noticed or its detection time had passed."""
        intervals = []
        for fault in self.record.faults:
            if fault.node == node and fault.kind in NODE_FAILURE_KINDS:
                deadline = fault.start + fault.margin + self.record.bfd_detection_time
                withdrawal_times = [time for time in self.in_use[node].ends if fault.start <= time <= deadline]
                end = max([min(fault.end, deadline), *withdrawal_times])
                if fault.kind != "kill":  # A resumed or reconnected node still has its table.
                    end = min(end, fault.end + QUEUE_TIME)
                intervals.append((self.get_failure_time(fault) - QUEUE_TIME, end))
        return Periods(intervals)

    def find_converging_periods(self, node: str) -> Periods:
        """Returns when a slow router still uses `node` after its graceful withdrawal."""
        graceful = self.find_faults(node, GRACEFUL_KINDS)
        return Periods((t, t + ROUTER_CONVERGENCE_TIME) for t in self.in_use[node].ends if graceful.covers(t, t))

    def describe_packet(self, packet: Packet, detail: str) -> str:
        time = packet.send_start
        health = Health(self.ready[packet.node].covers(time, time) + self.usable[packet.node].covers(time, time))
        text = f"{packet.node} ({health.name.lower()}): {detail}"
        if packet.has_flow():
            flow = self.record.flows[packet.subject]
            text += f"; {flow.description}, proven at {flow.proof_time - self.record.start:.3f} s"
        return text

    def replay_health(self, group: list[str]) -> None:
        health_by_node = dict.fromkeys(group, Health.DOWN)
        in_use_steps, ready_steps, usable_steps = [], [], []
        for time, node, health in self.record.health_changes:
            if node in health_by_node:
                health_by_node[node] = health
                in_use_steps.append((time, select_nodes_in_use(health_by_node)))
                ready_steps.append((time, [name for name in group if health_by_node[name] == Health.READY]))
                usable_steps.append((time, [name for name in group if health_by_node[name] != Health.DOWN]))
        for node in group:
            self.in_use[node], self.ready[node] = find_periods(in_use_steps, node), find_periods(ready_steps, node)
            self.usable[node] = find_periods(usable_steps, node)

    def find_flows(self, kind: FlowKind) -> list[tuple[Flow, list[Packet]]]:
        """Returns each flow of `kind` that has packets, with those packets."""
        flows = ((self.record.flows[index], packets) for index, packets in self.packets_by_flow.items() if packets)
        return [(flow, packets) for flow, packets in flows if flow.kind == kind]

    def find_faults(self, node: str, kinds: tuple[str, ...]) -> Periods:
        return Periods((f.start, f.end) for f in self.record.faults if f.node == node and f.kind in kinds)

    def is_routed(self, packet: Packet) -> bool:
        """Returns whether a router that follows BFD without delay would have sent `packet` to its node."""
        return self.in_use[packet.node].covers(packet.send_start, packet.send_end)

    def is_routed_by_own_site(self, packet: Packet) -> bool:
        """Returns whether a backup announcement can have attracted `packet` to a usable filter of a withdrawn site."""
        sites, period = self.record.sites, (packet.send_start, packet.send_end)
        neighbours = (node for node in self.record.filters if sites.get(node) == sites.get(packet.node))
        return self.usable[packet.node].covers(*period) and not any(self.ready[n].overlaps(*period) for n in neighbours)

    def is_sent_during_drain(self, packet: Packet) -> bool:
        return self.converging[packet.node].covers(packet.send_start, packet.send_end)

    def is_sent_to_failed_node(self, packet: Packet) -> bool:
        return self.undetected_failures[packet.node].overlaps(packet.send_start, packet.send_end)

    def has_reached_tracker(self, packet: Packet) -> bool:
        is_cut = self.dead_mirrors[packet.node].overlaps(packet.send_start, packet.send_end)
        return self.is_routed(packet) and not is_cut and not self.is_sent_to_failed_node(packet)

    def is_undisturbed(self, start: float, end: float) -> bool:
        return not self.episodes.overlaps(start, end)
