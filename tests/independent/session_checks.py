"""Checks each flow's probes against P1, P2, P4, P5, P7 and the per-session rate cap."""

from ipaddress import ip_address
from math import ceil, inf

from .accepted_limits import AcceptedLimits, ReplicatedItem
from .frames import CAPPED_SERVER, TCP_PORT, UNCAPPED_SERVER
from .periods import Periods
from .record import (
    EXPIRY_BOUND,
    JOINING_KINDS,
    LONG_TIMEOUT,
    LOSS_DETECTION_TIME,
    PROPAGATION_BOUND,
    SESSION_PACKETS_PER_SECOND,
    WEAK_SESSION_QUOTA,
    Flow,
    FlowKind,
    Packet,
    PacketKind,
)

# A probe is evaluated only this far into the timeout, because the filter reads it later than it was sent.
TIMEOUT_FRACTION = 0.95
RATE_CAP_SUFFIXES = tuple(f",{ip_address(server)},{TCP_PORT}" for server in (CAPPED_SERVER, UNCAPPED_SERVER))


class SessionChecker:
    def __init__(self, limits: AcceptedLimits) -> None:
        self.history = history = limits.history
        self.record, self.verdict, self.evaluate_packet = history.record, limits.verdict, limits.evaluate_packet
        self.has_every_holder_lost_state = limits.has_every_holder_lost_state
        self.final_tables = [(export, set(export.flow_descriptions)) for export in self.record.exports]
        self.first_use = {node: Periods((t, t + 1) for t in use.starts) for node, use in history.in_use.items()}
        self.detected_outages = Periods(
            (f.start + f.margin + LOSS_DETECTION_TIME, f.end - f.margin) for f in history.single_failures
        )

    def classify_probe(self, packet: Packet, idle_time: float, flow: Flow, witness: Packet | None) -> str:
        if not self.history.is_routed(packet):
            return "p1-drain-loses-nothing"
        if self.first_use[packet.node].covers(packet.send_start, packet.send_start):
            return "p2-rejoin-complete"
        if self.history.site_failures.covers(packet.send_start, packet.send_start):
            return "sites-failure-keeps-session"
        if self.history.full.covers(packet.send_start, packet.send_start):
            return "p4-no-eviction"
        if flow.description.endswith(RATE_CAP_SUFFIXES):
            return "p3-cap-spares-sessions"
        if idle_time > flow.timeout / 2 or (witness and witness.kind == PacketKind.MIRROR):
            return "p5-no-early-expiry"
        if witness and self.record.sites.get(witness.node) != self.record.sites.get(packet.node):
            return "sites-move-keeps-session"
        return "p1-established-forwarded"

    def check_backup_route(self, packet: Packet, established_time: float) -> None:
        """A filter of a withdrawn site forwards every session that was established while it was ready."""
        was_ready = self.history.ready[packet.node].overlaps(established_time + PROPAGATION_BOUND, packet.send_start)
        if was_ready and self.history.is_routed_by_own_site(packet):
            self.evaluate_packet("sites-cut-off-forwards", packet.receive_count > 0, packet, "dropped an older session")

    @staticmethod
    def create_item(flow: Flow, established_time: float, probes: list[Packet], lost: Packet) -> ReplicatedItem:
        """A continuous player can be established anew, so its later probes are no witnesses of this session."""
        end = lost.send_start if flow.kind == FlowKind.CONTINUOUS else inf
        witnesses = tuple((probe.receive_time, probe.node) for probe in probes if probe.receive_time < end)
        return ReplicatedItem(flow.start_time, established_time, witnesses)

    def check_established_flow(self, flow: Flow, packets: list[Packet]) -> None:
        """From 250 ms after a probe first passed, every probe must pass, until the flow idles for its timeout."""
        probes = [packet for packet in packets if packet.kind == PacketKind.PROBE]
        established_time = min((probe.receive_time for probe in probes), default=inf)
        if flow.kind == FlowKind.IMPORTED:
            established_time = flow.proof_time
        seen_time = flow.start_time
        witness: Packet | None = None
        for packet in packets:
            idle_time = packet.send_end - seen_time
            if idle_time > flow.timeout * TIMEOUT_FRACTION:
                return
            is_due = packet.kind == PacketKind.PROBE and packet.send_start >= established_time + PROPAGATION_BOUND
            if is_due and (self.history.is_routed(packet) or self.history.is_sent_during_drain(packet)):
                item = None if packet.receive_count else self.create_item(flow, established_time, probes, packet)
                check = self.classify_probe(packet, idle_time, flow, witness)
                detail = f"dropped {idle_time:.3f} s after {witness.node if witness else 'the import'} saw the flow"
                self.evaluate_packet(check, packet.receive_count > 0, packet, detail, item)
            elif is_due and self.record.sites:
                self.check_backup_route(packet, established_time)
            if packet.receive_count or (packet.kind == PacketKind.MIRROR and self.history.has_reached_tracker(packet)):
                seen_time, witness = packet.send_start, packet

    def check_expiry(self, flow: Flow, packets: list[Packet]) -> None:
        """Probes within 100 ms of each other are one round, and all must be dropped."""
        for index, packet in enumerate(packets):
            deadline = packet.send_start - EXPIRY_BOUND
            if packet.kind != PacketKind.PROBE or deadline < flow.proof_time or flow.timeout > EXPIRY_BOUND:
                continue
            earlier = [p for p in packets[:index] if p.send_end < packet.send_start - 0.1]
            if all(max(p.send_end, p.receive_time if p.receive_count else 0) < deadline for p in earlier[-8:]):
                is_outage = self.detected_outages.covers(deadline, packet.send_end)
                if is_outage or self.history.is_undisturbed(deadline, packet.send_end):
                    idle_time = packet.send_start - earlier[-1].send_end
                    detail = f"passed after {idle_time:.3f} s of silence"
                    self.evaluate_packet("p5-expires", not packet.receive_count, packet, detail)

    def check_rate_cap(self, flow: Flow, probes: list[Packet]) -> None:
        """In the last second of the probes, a filter forwards at most the cap, with half a second of burst."""
        if len(probes) < 10 * SESSION_PACKETS_PER_SECOND:  # A filter notices a heavy session by sampling.
            return
        probes = [probe for probe in probes if probe.send_start > probes[-1].send_start - 1]
        start, end = probes[0].send_start, probes[-1].send_end
        if self.history.is_sent_to_failed_node(probes[-1]):  # A paused filter reads its queue later.
            end = max(probe.receive_time if probe.receive_count else probe.send_end for probe in probes)
        limit = ceil(SESSION_PACKETS_PER_SECOND * (end - start + 0.5))
        if len(probes) > limit and all(map(self.history.is_routed, probes)):
            count = sum(probe.receive_count for probe in probes)
            if self.verdict.add_sample("p3-cap-limits-heavy-session", count <= limit):
                message = self.history.describe_packet(probes[-1], f"forwarded {count} packets in {end - start:.2f} s")
                self.verdict.add_violation("p3-cap-limits-heavy-session", end, message)

    def check_final_tables(self, flow: Flow, probes: list[Packet]) -> None:
        """A session with LONG_TIMEOUT that any filter forwarded is in every final export, except under limit 3."""
        witnesses = tuple((probe.receive_time, probe.node) for probe in probes if probe.receive_count)
        for export, descriptions in self.final_tables if witnesses else ():
            is_present, item = (
                flow.description in descriptions,
                ReplicatedItem(flow.start_time, min(witnesses)[0], witnesses),
            )
            message = f"the final table of {export.node} lacks {flow.description}"
            if not is_present and self.has_every_holder_lost_state(item, export.time):
                self.verdict.notes["limit_3_missing_entry_count"] += 1
            elif self.verdict.add_sample("p1-session-survives", is_present):
                self.verdict.add_violation("p1-session-survives", item.commit_time, message)

    def check_flows(self) -> None:
        weak_session_count = 0
        for index, flow in enumerate(self.record.flows):
            packets = self.history.packets_by_flow[index]
            probes = [packet for packet in packets if packet.kind == PacketKind.PROBE]
            if flow.kind in (*JOINING_KINDS, FlowKind.IMPORTED, FlowKind.LIMITED, FlowKind.CONTINUOUS, FlowKind.BOT):
                self.check_established_flow(flow, packets)
            if flow.kind == FlowKind.PLAYER:
                self.check_expiry(flow, packets)
            if flow.kind == FlowKind.PLAYER and flow.timeout == LONG_TIMEOUT:
                self.check_final_tables(flow, probes)
            if flow.kind == FlowKind.CAPPED:
                self.check_rate_cap(flow, probes)
            for probe in probes if flow.kind == FlowKind.HALF_OPEN else ():
                self.evaluate_packet("p7-half-open-dropped", not probe.receive_count, probe, "passed")
            for probe in probes if flow.kind == FlowKind.BLIND_EXCHANGE else ():
                weak_session_count += probe.receive_count > 0
                has_held = not probe.receive_count or weak_session_count <= WEAK_SESSION_QUOTA
                self.evaluate_packet("p7-weak-quota", has_held, probe, f"weak session {weak_session_count}")
        self.verdict.notes["blind_weak_session_count"] = weak_session_count
