"""Checks the promises about a failed site. SessionChecker evaluates the sessions that move or that survive it."""

from math import inf

from .accepted_limits import AcceptedLimits
from .record import JOINING_KINDS, LEASE_TIME, PROPAGATION_BOUND, Episode, Fault, Flow, Packet, PacketKind

SITE_RESUME_BOUND = 1
# A filter announces the end of its lease with its next BFD packet.
BFD_INTERVAL = 0.02


class SiteChecker:
    def __init__(self, limits: AcceptedLimits) -> None:
        self.history = history = limits.history
        self.record, self.verdict, self.evaluate_packet = history.record, limits.verdict, limits.evaluate_packet

    def check_join(self, flow: Flow, probes: list[Packet], resume_time: float) -> None:
        """Evaluates the first round of probes after the deadline."""
        deadline = max(flow.proof_time + PROPAGATION_BOUND, resume_time)
        for probe in probes:
            if deadline <= probe.send_start < deadline + PROPAGATION_BOUND and self.history.is_routed(probe):
                detail = f"not established {probe.send_start - flow.proof_time:.3f} s after its proof"
                self.evaluate_packet("sites-joins-resume", probe.receive_count > 0, probe, detail)

    def check_joins(self, episode: Episode, failure_time: float) -> None:
        """A join at another site's server is established SITE_RESUME_BOUND after the failure, or else as usual."""
        first_time = inf
        for index, flow in enumerate(self.record.flows):
            if flow.kind in JOINING_KINDS and flow.site != episode.failed_site:
                if episode.start - PROPAGATION_BOUND < flow.proof_time < episode.end:
                    probes = [p for p in self.history.packets_by_flow[index] if p.kind == PacketKind.PROBE]
                    self.check_join(flow, probes, failure_time + SITE_RESUME_BOUND)
                    if flow.start_time > failure_time:
                        first_time = min([first_time, *(probe.receive_time for probe in probes)])
        notes = self.verdict.notes
        notes["site_pause_seconds_max"] = max(notes["site_pause_seconds_max"], first_time - failure_time)

    def check_withdrawal(self, node: str, fault: Fault) -> None:
        """A filter of a cut-off site is not ready from the end of its lease until the end of the cut."""
        deadline = fault.start + fault.margin + LEASE_TIME + BFD_INTERVAL
        ready = self.history.ready[node]
        if self.verdict.add_sample("sites-cut-off-withdraws", not ready.overlaps(deadline, fault.end - fault.margin)):
            message = f"{node} was ready until {ready.get_next_end(deadline) - fault.start:.3f} s after the cut"
            self.verdict.add_violation("sites-cut-off-withdraws", deadline, message)

    def check_episodes(self) -> None:
        for episode in self.record.episodes:
            if episode.failed_site:
                faults = self.history.get_faults(episode)
                self.check_joins(episode, max(fault.start + fault.margin for fault in faults))
                for node in self.record.filters:
                    if faults[0].kind == "partition" and self.record.sites[node] == episode.failed_site:
                        self.check_withdrawal(node, faults[0])
