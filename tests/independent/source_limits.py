"""A service with a limit per source: bots that exceed it, and players that do not. Only runs with --tenants have it."""

from collections import defaultdict
from ipaddress import ip_address

from .frames import TCP, TCP_PORT, FlowKey
from .history import History
from .record import Flow, FlowKind, PacketKind
from .traffic import Traffic
from .verdict import Verdict
from .wire import Task

SERVER = ip_address("198.51.100.242")
LIMITS = "limits.sources.source_flows_per_minute = 300\n"
SERVER_ENTRY = {
    "name": "source-limited",
    "tenant": "other-tenant",
    "addresses": [{"address": str(SERVER), "services": [f"tcp/{TCP_PORT}@short"], "limits": "sources"}],
}
FIRST_BOT = ip_address("100.124.0.0")
BOT_ATTEMPT_COUNT, BOT_ATTEMPT_INTERVAL = 40, 0.05
# The manual gives such a bot 6 flows, and those that are admitted before the refusal has reached the filters.
BOT_FLOW_COUNT, EXTRA_FLOWS_PER_FILTER = 6, 2


class SourceLimitClients:
    def __init__(self, traffic: Traffic) -> None:
        self.traffic, self.wire = traffic, traffic.wire

    def run_bot_flow(self, key: FlowKey) -> Task:
        """An admitted flow goes on after the refusal of its source."""
        if not self.wire.filters:
            return
        index = self.traffic.add_flow(FlowKind.BOT, key)
        if (yield from self.traffic.perform_handshake(index)) and (
            yield from self.traffic.wait_until_established(index)
        ):
            yield from self.traffic.play_steadily(index)

    def run_bot(self) -> Task:
        client = (FIRST_BOT + len(self.traffic.keys)).packed
        for attempt in range(BOT_ATTEMPT_COUNT):
            self.wire.start_task(self.run_bot_flow(FlowKey(TCP, client, 2000 + attempt, SERVER.packed, TCP_PORT)))
            yield BOT_ATTEMPT_INTERVAL

    def run_player(self) -> Task:
        yield from self.traffic.join_by_tcp(FlowKind.PLAYER, SERVER.packed)

    def start_tasks(self) -> None:
        self.wire.start_task(self.traffic.repeat_task(self.run_bot, 0.4))
        self.wire.start_task(self.traffic.repeat_task(self.run_player, 2))


def check_bots(history: History, verdict: Verdict) -> None:
    """The trackers' counts are soft state, so this evaluates the bots between episodes that kept their pace."""
    record, flows_by_client = history.record, defaultdict(list[tuple[Flow, bool]])
    for flow, packets in history.find_flows(FlowKind.BOT):
        is_admitted = any(packet.kind == PacketKind.HANDSHAKE and packet.receive_count for packet in packets)
        flows_by_client[flow.description.split(",")[1]].append((flow, is_admitted))
    for client, flows in flows_by_client.items():
        start, end = flows[0][0].start_time, flows[-1][0].start_time
        is_fast = len(flows) == BOT_ATTEMPT_COUNT and end - start < 2 * BOT_ATTEMPT_COUNT * BOT_ATTEMPT_INTERVAL
        if is_fast and history.is_undisturbed(start, end):
            count = sum(is_admitted for _, is_admitted in flows)
            if verdict.add_sample(
                "sources-bot-refused", count <= BOT_FLOW_COUNT + EXTRA_FLOWS_PER_FILTER * len(record.filters)
            ):
                verdict.add_violation(
                    "sources-bot-refused", start, f"{client} got {count} flows in {end - start:.2f} s"
                )
            verdict.notes["bot_flow_count_max"] = max(verdict.notes["bot_flow_count_max"], count)
