"""Legitimate flows at servers that the flood attacks. They depend on ranked admission and on hints."""

from ipaddress import ip_address

from . import frames
from .frames import ACK, SYN, TCP, UDP, FlowKey, build_datagram
from .record import DATA_PACKET_INTERVAL, PROPAGATION_BOUND, FlowKind, PacketKind
from .traffic import Traffic
from .wire import Task

FIRST_CLIENT = ip_address("100.112.0.0")
ACTIVE_PLAYER_SECONDS = 20


class AttackedPlayers:
    def __init__(self, traffic: Traffic) -> None:
        self.traffic, self.wire, self.generator = traffic, traffic.wire, traffic.generator

    def create_client_address(self) -> bytes:
        return (FIRST_CLIENT + len(self.traffic.keys)).packed

    def run_join_beside_flood(self) -> Task:
        yield from self.traffic.join_by_tcp(FlowKind.BESIDE_FLOOD, frames.FLOODED_SERVER)

    def run_active_player(self) -> Task:
        """Exchanges data through one filter until it leaves the routes, and never gets a session."""
        key = FlowKey(UDP, self.create_client_address(), 4445, frames.NO_QUOTA_SERVER, frames.GENERIC_PORT)
        index, node = self.traffic.add_flow(FlowKind.ACTIVE, key), ""
        for _ in range(int(ACTIVE_PLAYER_SECONDS / DATA_PACKET_INTERVAL)):
            if not self.wire.filters:
                return
            node = node if node in self.wire.filters else self.generator.choice(self.wire.filters)
            yield from self.traffic.exchange_data(index, node)

    def run_outbound_flow(self) -> Task:
        """The server opens a flow from a closed port, while floods exhaust its budgets for replies."""
        protocol, port = self.generator.choice((TCP, UDP)), self.generator.randrange(20000, 60000)
        key = FlowKey(protocol, self.create_client_address(), 443, frames.FLOODED_SERVER, port)
        index = self.traffic.add_flow(FlowKind.OUTBOUND, key)
        self.wire.mirror_datagrams(index, key, [build_datagram(key, 0, is_outbound=True, flags=SYN)])
        yield PROPAGATION_BOUND
        for node in self.wire.filters:
            self.wire.send_to_filter(PacketKind.DATA, index, node, key, flags=SYN | ACK, acknowledgement=1)

    def start_tasks(self) -> None:
        for create_task, rate in (
            (self.run_join_beside_flood, 3),
            (self.run_active_player, 0.3),
            (self.run_outbound_flow, 5),
        ):
            self.wire.start_task(self.traffic.repeat_task(create_task, rate))
