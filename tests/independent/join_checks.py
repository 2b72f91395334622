"""Checks when new flows are admitted and established: P1's deadlines and its two replicas, and P4."""

from math import inf

from .accepted_limits import AcceptedLimits
from .periods import Periods
from .record import (
    CONNECT_TIMEOUT,
    EXPIRY_BOUND,
    JOINING_KINDS,
    PROPAGATION_BOUND,
    SERVER_SESSION_LIMIT,
    Budget,
    Connection,
    Flow,
    FlowKind,
    Packet,
    PacketKind,
)
from .site_checks import SITE_RESUME_BOUND

RESUME_BOUND = 0.5
# A tracker withdraws after 1 s without mirrored packets in which the others confirm flows. This allows a second try.
MIRROR_SILENCE_BOUND = 2
# Linux repeats a challenged SYN after 10 ms.
KERNEL_REACTION_BOUND = 0.1
# A late connection lasts about nine times as long as another, so at this fraction the relay is late half of the time.
LATE_RELAY_FRACTION_MAX = 0.1
# Below this share per filter, the manual lets an answered SYN of an address above its allowance need a retry.
ANSWER_SHARE_RATE_MIN = 50
# Of that address's challenged connections. A short run has under ten, so one refusal is always within the bound.
REFUSED_ANSWER_FRACTION_MAX = 0.1


def is_delayed_by_recorder(connection: Connection) -> bool:
    """Returns whether the filters replied to each SYN correctly and in time, but the kernel got a reply too late."""
    time_limit = CONNECT_TIMEOUT - KERNEL_REACTION_BOUND
    filter_delay = connection.challenge_time - connection.syn_times[0]
    if answered_syn_times := [time for time in connection.syn_times if time > connection.answer_time]:
        filter_delay += connection.admission_time - answered_syn_times[0]
    return filter_delay < time_limit and connection.delivery_time > connection.start + time_limit


def is_answered_syn_refused(connection: Connection) -> bool:
    """Returns whether the client repeated its SYN after answering the challenge, and no filter forwarded it."""
    has_answered_syn = connection.syn_times[-1] > connection.answer_time
    return has_answered_syn and connection.admission_time == inf and not connection.is_connected


class JoinChecker:
    def __init__(self, limits: AcceptedLimits) -> None:
        self.history = history = limits.history
        self.record, self.verdict, self.evaluate_packet = history.record, limits.verdict, limits.evaluate_packet
        self.resume_bound = bound = SITE_RESUME_BOUND if self.record.sites else RESUME_BOUND
        tracker_faults = [fault for fault in history.single_failures if fault.node in self.record.trackers]
        self.tracker_failure_times = [history.get_failure_time(fault) for fault in tracker_faults]
        self.resumed = Periods(
            (start + bound, fault.end - fault.margin)
            for start, fault in zip(self.tracker_failure_times, tracker_faults, strict=True)
        )
        self.full_disks = Periods((f.start, f.end) for f in self.record.faults if f.kind == "full_disk")
        self.failing_over = Periods((time - bound, time + bound) for time in self.tracker_failure_times)
        self.other_episodes = Periods(
            (episode.start, episode.end)
            for episode in self.record.episodes
            if not any(episode.start <= fault.start <= episode.end for fault in tracker_faults)
        )
        self.silent_mirrors = Periods(
            (f.start + f.margin + MIRROR_SILENCE_BOUND, f.end) for f in self.record.faults if f.kind == "dead_mirror"
        )

    def find_deadline(self, flow: Flow, packets: list[Packet]) -> tuple[str, float] | None:
        """Returns the check and the time by which a promise has `flow` established, or None during other faults."""
        start, end = flow.start_time, min(flow.proof_time, flow.start_time + 1) + PROPAGATION_BOUND
        trackers = {p.node for p in packets if p.kind == PacketKind.MIRROR and p.send_start <= flow.proof_time}
        is_mirrored = not any(self.history.undetected_failures[node].overlaps(start, end) for node in trackers)
        if self.history.is_undisturbed(start, end):
            return "p1-join-despite-full-disk" if self.full_disks.covers(start, end) else "p1-join-deadline", end
        if self.silent_mirrors.covers(start, end):
            return "p1-join-despite-dead-mirror", end
        # A router with slow BFD still mirrors to the failed tracker after `resume_bound`.
        if self.resumed.covers(start, end) and (is_mirrored or self.record.bfd_detection_time < self.resume_bound):
            return "p1-establishment-resumes", end
        end += self.resume_bound - PROPAGATION_BOUND
        if is_mirrored and self.failing_over.covers(start, start) and not self.other_episodes.overlaps(start, end):
            return "p1-join-despite-tracker-failure", end
        return None

    def check_join(self, flow: Flow, packets: list[Packet]) -> None:
        """A join is established by its deadline, unless the recorder has filled the table and a node says so."""
        history = self.history
        if not (deadline := self.find_deadline(flow, packets)) or deadline[1] > self.record.end - 0.5:
            return
        check, end = deadline
        if history.full.overlaps(flow.start_time, end):
            check = "p4-refusal-needs-pressure"
        elif flow.kind == FlowKind.BESIDE_WEAK:
            check = "p7-strong-join-beside-weak"
        elif flow.kind == FlowKind.LIMITED:
            check = "p4-join-below-server-limit"
        for packet in packets:
            if packet.kind == PacketKind.HANDSHAKE and not history.is_routed(packet):  # check_admissions has the rest.
                self.evaluate_packet("p4-refusal-needs-pressure", packet.receive_count > 0, packet, "not admitted")
            elif packet.kind == PacketKind.PROBE and end <= packet.send_start < end + 0.2:
                if not packet.receive_count and history.pressure.overlaps(flow.start_time, end):
                    self.verdict.notes["full_table_refused_probe_count"] += 1
                else:
                    self.evaluate_packet(check, packet.receive_count > 0, packet, "not established by the deadline")

    def check_admissions(self) -> None:
        """No player exceeds a budget, so every filter in use admits every handshake, during any fault."""
        for packet in filter(self.history.is_routed, self.history.packets_by_kind[PacketKind.HANDSHAKE]):
            if (kind := self.record.flows[packet.subject].kind) != FlowKind.BOT:
                check = "p4-join-beside-flood" if kind == FlowKind.BESIDE_FLOOD else "p4-refusal-needs-pressure"
                self.evaluate_packet(check, packet.receive_count > 0, packet, "not admitted")

    def check_two_replicas(self, flow: Flow, packets: list[Packet]) -> None:
        for packet in packets:
            end = packet.receive_time if packet.receive_count else packet.send_end
            if packet.kind == PacketKind.PROBE and self.history.without_quorum.covers(flow.start_time, end):
                detail = "established while two trackers were dead"
                self.evaluate_packet("p1-needs-two-trackers", not packet.receive_count, packet, detail)

    def check_establishment_resumes(self, fault_time: float) -> None:
        """Fails if no join made after `fault_time` passes in time, although ten probes of such joins came later."""
        probes = [
            packet
            for index, flow in enumerate(self.record.flows)
            if flow.kind == FlowKind.PLAYER and fault_time + 0.01 < flow.start_time < fault_time + 5
            for packet in self.history.packets_by_flow[index]
            if packet.kind == PacketKind.PROBE
        ]
        resume_time = min((probe.send_start for probe in probes if probe.receive_count), default=inf)
        late_count = sum(fault_time + self.resume_bound < probe.send_start < resume_time for probe in probes)
        notes = self.verdict.notes
        notes["establishment_pause_seconds_max"] = max(
            notes["establishment_pause_seconds_max"], resume_time - fault_time
        )
        if self.verdict.add_sample("p1-establishment-resumes", late_count < 10):
            message = f"no new session for {resume_time - fault_time:.3f} s after a tracker failed"
            self.verdict.add_violation("p1-establishment-resumes", fault_time, message)

    def check_challenges(self) -> None:
        late_count = 0
        low_share_connections = []
        has_low_share = Budget.TCP_FLOWS.get_rate() < ANSWER_SHARE_RATE_MIN * len(self.record.filters)
        for connection in self.record.connections:
            start, end = connection.start, max([connection.end, *connection.syn_times])
            if (
                connection.challenge_time == inf
                or end >= self.record.end
                or not self.history.is_undisturbed(start, end)
            ):
                continue
            if not connection.is_connected and is_delayed_by_recorder(connection):
                late_count += 1
                continue
            if has_low_share and connection.is_above_allowance:
                low_share_connections.append(connection)
                if is_answered_syn_refused(connection):
                    continue
            if self.verdict.add_sample("p4-challenge-admits-client", connection.is_connected):
                message = f"a challenged kernel client did not connect within {CONNECT_TIMEOUT} s: {connection}"
                self.verdict.add_violation("p4-challenge-admits-client", start, message)
        self.verdict.notes["late_relayed_connection_count"] = late_count
        challenged_count = late_count + self.verdict.sample_counts["p4-challenge-admits-client"]
        if late_count > LATE_RELAY_FRACTION_MAX * challenged_count:
            self.verdict.invalid_reasons.append(
                f"the recorder delayed {late_count} of {challenged_count} challenged clients"
            )
        self.check_refused_answers(low_share_connections)

    def check_refused_answers(self, connections: list[Connection]) -> None:
        """Bounds the refusals among `connections`, whose address is above its allowance at a low share."""
        if not (refused := list(filter(is_answered_syn_refused, connections))):
            return
        self.verdict.notes["low_share_retry_count"] = len(refused)
        is_within_bound = len(refused) <= max(1, REFUSED_ANSWER_FRACTION_MAX * len(connections))
        if self.verdict.add_sample("p4-challenge-admits-client", is_within_bound):
            message = f"{len(refused)} of {len(connections)} answered SYNs of the repeated address were refused"
            self.verdict.add_violation("p4-challenge-admits-client", refused[0].start, message)

    def check_server_limit(self) -> None:
        """At most SERVER_SESSION_LIMIT sessions surely exist at once. While fewer may exist, a join must succeed."""
        flows = self.history.find_flows(FlowKind.LIMITED)
        possible = [(flow.start_time, self.get_expiry_deadline(packets[-1].send_end)) for flow, packets in flows]
        certain = []
        for flow, packets in flows:
            deadline = flow.proof_time + PROPAGATION_BOUND
            if sum(start < deadline and end > flow.start_time for start, end in possible) <= SERVER_SESSION_LIMIT:
                self.check_join(flow, packets)
            if passed := [p for p in packets if p.kind == PacketKind.PROBE and p.receive_count]:
                certain.append((passed[0].receive_time, passed[-1].send_start + flow.timeout))
        for time, _ in certain:
            count = sum(start <= time < end for start, end in certain)
            if self.verdict.add_sample("p4-server-limit", count <= SERVER_SESSION_LIMIT):
                message = f"{count} sessions at a server with max_sessions = {SERVER_SESSION_LIMIT}"
                self.verdict.add_violation("p4-server-limit", time, message)

    def get_expiry_deadline(self, last_packet_time: float) -> float:
        """Returns the end of the first EXPIRY_BOUND without an episode after `last_packet_time`."""
        episodes = self.history.episodes
        starts = [last_packet_time, *(end + 0.001 for end in episodes.ends if end >= last_packet_time)]
        return next((t for t in starts if not episodes.overlaps(t, t + EXPIRY_BOUND)), inf) + EXPIRY_BOUND

    def check_joins(self) -> None:
        for index, flow in enumerate(self.record.flows):
            if flow.kind in JOINING_KINDS:
                self.check_join(flow, self.history.packets_by_flow[index])
            if flow.kind in (*JOINING_KINDS, FlowKind.CONTINUOUS):
                self.check_two_replicas(flow, self.history.packets_by_flow[index])
        for start in self.tracker_failure_times:
            if not self.history.full.overlaps(start, start + 1):
                self.check_establishment_resumes(start)
        self.check_admissions()
        self.check_challenges()
        self.check_server_limit()
