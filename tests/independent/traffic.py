"""Players, servers and probes. After its handshake a flow sends only probes, which no rule admits, and never has
both directions mirrored. So neither admission nor adoption can hide a lost session."""

import random
import struct
import time
from collections.abc import Callable, Generator
from ipaddress import ip_address, ip_network
from multiprocessing.synchronize import Event

from . import frames
from .cases import BLOCKED_CASE_INDEX, CASES, CLIENT, FORBIDDEN, SERVER
from .frames import ACK, FIN, RST, SYN, TCP, UDP, FlowKey, build_datagram
from .record import (
    DATA_PACKET_INTERVAL,
    EXPIRY_BOUND,
    LONG_TIMEOUT,
    PROPAGATION_BOUND,
    ROUTER_CONVERGENCE_TIME,
    SERVER_SESSION_LIMIT,
    SESSION_PACKETS_PER_SECOND,
    SHORT_TIMEOUT,
    Flow,
    FlowKind,
    Packet,
    PacketKind,
    Record,
)
from .router import Router
from .rule_pushes import RulePusher
from .session_files import Churn, get_imported_key
from .wire import Task, Wire

NETWORKS = (ip_network(frames.IPV4_PREFIX), ip_network(frames.IPV6_PREFIX))
FIRST_CLIENTS = (ip_address("100.64.0.0"), ip_address("2001:db8:c000::"))
# Both are above frames.KERNEL_CLIENTS, whose packets are not recorded.
FIRST_BLIND_CLIENT, FIRST_CONTINUOUS_CLIENT = ip_address("100.80.0.0"), ip_address("100.96.0.0")
# In each millisecond after a filter comes into use.
REJOIN_PROBE_COUNTS = [20] * 150 + [5] * 450
# For each other player, this many pause their handshake for up to ROUND_TRIP_TIME_MAX.
DISTANT_PLAYER_FACTOR = 0.5
ROUND_TRIP_TIME_MAX = 0.08
RECENT_FLOW_COUNT = 100


class Traffic:
    def __init__(self, router: Router, pusher: RulePusher, churn: Churn, record: Record, seed: int) -> None:
        self.generator = random.Random(f"traffic {seed}")
        self.wire = Wire(router, self.generator)
        self.wire.on_flood_packet = self.answer_flood_packet
        self.pusher, self.churn, self.record = pusher, churn, record
        self.all_filters = router.cluster.filters
        self.flows: list[Flow] = []
        self.keys: list[FlowKey] = []
        self.long_flows: list[int] = []
        self.start_time = time.monotonic()
        self.play_styles = [self.play_steadily, self.play_sparsely, self.play_past_trackers]
        self.play_styles += [self.play_at_one_site] if record.sites else []

    def add_flow(self, kind: FlowKind, key: FlowKey) -> int:
        timeout = LONG_TIMEOUT if key.server_port % 2 else SHORT_TIMEOUT
        site = self.wire.cluster.get_server_site(key.server)
        self.flows.append(Flow(kind, str(key), timeout, time.monotonic(), site=site))
        self.keys.append(key)
        return len(self.flows) - 1

    def send_probe(self, index: int, node: str) -> Packet:
        flags = self.generator.choice((ACK, ACK, ACK, ACK | FIN, RST))
        payload = bytes(self.generator.choice((0, 33, 200, 1200)))
        fields = {"ttl": frames.PROBE_TTL, "flags": flags, "payload": payload}
        return self.wire.send_to_filter(PacketKind.PROBE, index, node, self.keys[index], **fields)

    def send_case(self, index: int, node: str) -> None:
        self.wire.send_datagram(PacketKind.CASE, index, node, CASES[index].build_datagram(len(self.wire.packets)))

    def probe_any_filter(self, index: int) -> list[Packet]:
        return [self.send_probe(index, self.generator.choice(self.wire.filters))] if self.wire.filters else []

    def probe_every_filter(self, index: int) -> list[Packet]:
        return [self.send_probe(index, node) for node in self.wire.filters]

    def create_player_key(self) -> FlowKey:
        """Returns a new 5-tuple. A few servers are far busier than the rest, and clients share addresses."""
        family = int(self.generator.random() < 0.3)
        server = NETWORKS[family][min(200, int(self.generator.paretovariate(0.6)))]
        client = FIRST_CLIENTS[family] + (self.generator.randrange(5000) << 64 * family)
        port = self.generator.choice((frames.TCP_PORT, frames.ECHO_PORT, frames.GENERIC_PORT))
        protocol = TCP if port == frames.TCP_PORT else UDP
        port += self.generator.random() < 0.25
        return FlowKey(protocol, client.packed, 1024 + len(self.keys) % 64000, server.packed, port)

    def perform_handshake(self, index: int, round_trip_time: float = 0) -> Generator[float, None, bool]:
        """Mirrors each client packet only once a filter has forwarded it. Returns whether both were forwarded."""
        key, token = self.keys[index], self.generator.randbytes(8)
        client_sequence, server_sequence = self.generator.getrandbits(32), self.generator.getrandbits(32)
        numbers = {"sequence": server_sequence, "acknowledgement": client_sequence + 1}
        challenge, response = frames.ECHO_CHALLENGE + token, frames.ECHO_RESPONSE + token
        answers = [build_datagram(key, 0, is_outbound=True, flags=SYN | ACK, payload=challenge, **numbers)]
        node = self.generator.choice(self.wire.filters)
        for fields in (
            {"flags": SYN, "sequence": client_sequence, "payload": b"HELLO"},
            {"sequence": client_sequence + 1, "acknowledgement": server_sequence + 1, "payload": response},
        ):
            datagram = build_datagram(key, len(self.wire.packets), **fields)
            packet = self.wire.send_datagram(PacketKind.HANDSHAKE, index, node, datagram)
            while not packet.receive_count:
                if time.monotonic() > packet.send_end + 1:
                    return False
                yield 0.003
            self.wire.mirror_datagrams(index, key, [datagram, *answers])
            if answers and round_trip_time:
                yield round_trip_time
                node = node if node in self.wire.filters else self.generator.choice(self.wire.filters or [node])
            answers = []
        self.flows[index].proof_time = time.monotonic()
        return True

    def wait_until_established(self, index: int) -> Generator[float, None, bool]:
        """Probes one filter at growing intervals, and every filter at the promised deadline."""
        probes: list[Packet] = []
        for delay in (0.01, 0.02, 0.04, 0.08):
            yield delay
            if not any(probe.receive_count for probe in probes):
                probes += self.probe_any_filter(index)
        yield self.flows[index].proof_time + PROPAGATION_BOUND - time.monotonic()
        for _ in range(6):
            probes += self.probe_every_filter(index)
            yield PROPAGATION_BOUND
            if any(probe.receive_count for probe in probes):
                return True
        return False

    def run_player(self, round_trip_time: float = 0) -> Task:
        if not self.wire.filters:
            return
        index = self.add_flow(FlowKind.PLAYER, self.create_player_key())
        if not (yield from self.perform_handshake(index, round_trip_time)):
            return
        if not (yield from self.wait_until_established(index)):
            return
        self.probe_every_filter(index)
        if self.flows[index].timeout == LONG_TIMEOUT:
            self.long_flows.append(index)
            return
        yield from self.generator.choice(self.play_styles)(index)
        while True:
            yield EXPIRY_BOUND + 0.05
            probes = self.probe_every_filter(index)
            yield 0.05
            if not any(probe.receive_count for probe in probes):
                return

    def run_distant_player(self) -> Task:
        return self.run_player(self.generator.uniform(0, ROUND_TRIP_TIME_MAX))

    def play_steadily(self, index: int) -> Task:
        for _ in range(self.generator.randrange(60)):
            yield self.generator.uniform(0.05, 0.4)
            self.probe_any_filter(index)

    def play_sparsely(self, index: int) -> Task:
        """Makes one filter the only witness of one packet per timeout."""
        for _ in range(self.generator.randrange(12)):
            yield SHORT_TIMEOUT * self.generator.uniform(0.7, 0.945)
            self.probe_any_filter(index)

    def play_at_one_site(self, index: int) -> Task:
        """Stays at one site while that has a usable filter, like a network that prefers its backup announcement."""
        site = self.generator.choice(self.wire.cluster.sites)
        filters = [name for name in self.all_filters if self.record.sites[name] == site]
        for _ in range(self.generator.randrange(30)):
            yield self.generator.uniform(0.2, 1)
            if nodes := self.wire.router.get_nodes_in_use(filters) or self.wire.filters:
                self.send_probe(index, self.generator.choice(nodes))
        while self.wire.router.get_nodes_in_use(filters) and not set(filters) & set(self.wire.filters):
            self.send_probe(index, self.generator.choice(filters))
            yield self.generator.uniform(0.2, 1)
        yield PROPAGATION_BOUND
        self.probe_every_filter(index)

    def play_past_trackers(self, index: int) -> Task:
        """Makes one tracker the only witness of each packet, all in one direction, for longer than the timeout."""
        is_outbound = self.generator.random() < 0.7
        for _ in range(self.generator.randrange(2, 5)):
            yield SHORT_TIMEOUT * self.generator.uniform(0.5, 0.93)
            flags = self.generator.choice((ACK, ACK | FIN, RST))
            datagram = build_datagram(self.keys[index], 0, is_outbound=is_outbound, flags=flags)
            self.wire.mirror_datagrams(index, self.keys[index], [datagram])
        yield SHORT_TIMEOUT * 0.9
        self.probe_every_filter(index)

    def join_by_tcp(self, kind: FlowKind, server: bytes) -> Generator[float, None, int | None]:
        """Returns the index of a new strong session with `server`, or None if the join failed."""
        client = (FIRST_CLIENTS[0] + self.generator.randrange(5000)).packed
        if self.wire.filters:
            index = self.add_flow(kind, FlowKey(TCP, client, 1024 + len(self.keys) % 64000, server, frames.TCP_PORT))
            if (yield from self.perform_handshake(index)) and (yield from self.wait_until_established(index)):
                return index
        return None

    def run_join_beside_weak(self) -> Task:
        yield from self.join_by_tcp(FlowKind.BESIDE_WEAK, frames.WEAK_QUOTA_SERVER)

    def may_exceed_quotas(self) -> bool:
        """Returns true only in pulses, because a quota's refusals also make the nodes report pressure."""
        return (time.monotonic() - self.start_time) % 20 <= 3

    def run_limited_player(self) -> Task:
        if self.may_exceed_quotas():
            if (index := (yield from self.join_by_tcp(FlowKind.LIMITED, frames.LIMITED_SERVER))) is not None:
                yield from self.play_steadily(index)

    def run_limited_players(self, rate: float) -> Task:
        """Starts the random arrivals only after the deadlines of joins that are below the limit in every run."""
        for _ in range(SERVER_SESSION_LIMIT // 2):
            self.wire.start_task(self.run_limited_player())
        yield 0
        flows = [flow for flow in self.flows if flow.kind == FlowKind.LIMITED]
        while any(time.monotonic() <= flow.proof_time + PROPAGATION_BOUND for flow in flows):
            yield 0.01
        yield from self.repeat_task(self.run_limited_player, rate)

    def run_continuous_player(self) -> Task:
        """Sends data and probes through one filter until ten probes have passed. The server answers the data."""
        server = self.generator.choice((SERVER, frames.LOW_BUDGET_SERVER))
        key = FlowKey(UDP, (FIRST_CONTINUOUS_CLIENT + len(self.keys)).packed, 4445, server, frames.GENERIC_PORT)
        index, node = self.add_flow(FlowKind.CONTINUOUS, key), ""
        probes: list[Packet] = []
        while self.wire.filters and sum(probe.receive_count for probe in probes) < 10:
            node = node if node in self.wire.filters else self.generator.choice(self.wire.filters)
            probes.append(self.send_probe(index, node))
            yield from self.exchange_data(index, node)

    def exchange_data(self, index: int, node: str) -> Task:
        """Sends one packet. If it was forwarded DATA_PACKET_INTERVAL later, mirrors it with the server's answer."""
        key, tag = self.keys[index], len(self.wire.packets)
        packet = self.wire.send_datagram(PacketKind.DATA, index, node, datagram := build_datagram(key, tag))
        yield DATA_PACKET_INTERVAL
        if packet.receive_count:
            self.wire.mirror_datagrams(index, key, [datagram, build_datagram(key, tag, is_outbound=True)])

    def run_fast_players(self, kind: FlowKind, server: bytes, rate_factor: float, gap: float) -> Task:
        while True:
            yield from self.run_fast_player(kind, server, rate_factor)
            yield gap

    def run_fast_player(self, kind: FlowKind, server: bytes, rate_factor: float) -> Task:
        """Sends to one filter for at least 2.5 s. Only a session above the cap of CAPPED_SERVER may lose packets."""
        index = yield from self.join_by_tcp(kind, server)
        if index is not None and self.wire.filters:
            node, rate = self.generator.choice(self.wire.filters), SESSION_PACKETS_PER_SECOND * rate_factor
            due_time = time.monotonic()
            for _ in range(int(2.5 * rate)):
                if node not in self.wire.filters:
                    return
                self.send_probe(index, node)
                # A late step sends what is due, up to 0.2 s of it, so that a busy machine does not lower the rate.
                due_time = max(due_time + 1 / rate, time.monotonic() - 0.2)
                if (delay := due_time - time.monotonic()) > 0:
                    yield delay

    def answer_flood_packet(self, datagram: bytes) -> None:
        protocol = datagram[frames.IP_OFFSET + 9]
        client, server, client_port, port, sequence = struct.unpack_from("!4s4sHHI", datagram, frames.IP_OFFSET + 12)
        index = self.add_flow(FlowKind.HALF_OPEN, FlowKey(protocol, client, client_port, server, port))
        self.wire.start_task(self.run_half_open_flow(index, datagram, sequence))

    def run_half_open_flow(self, index: int, request: bytes, client_sequence: int) -> Task:
        """Mirrors the server's answer, and for a strong proof a guess that is off by a little."""
        key, token, sequence = self.keys[index], self.generator.randbytes(8), self.generator.getrandbits(32)
        fields = {
            "sequence": sequence,
            "acknowledgement": client_sequence + 1,
            "payload": frames.ECHO_CHALLENGE + token,
        }
        datagrams = [request, build_datagram(key, 0, is_outbound=True, flags=SYN | ACK, **fields)]
        if key.server_port != frames.GENERIC_PORT + 1:
            guess = frames.ECHO_RESPONSE + token[:7] + bytes([token[7] ^ 1])
            numbers = {"sequence": client_sequence + 1, "acknowledgement": sequence + self.generator.choice((0, 2))}
            datagrams.append(build_datagram(key, 1, payload=guess, **numbers))
            self.wire.mirror_datagrams(index, key, datagrams)
        elif trackers := self.wire.get_trackers(key):
            # Copies that a pause delays by 1 s would be a documented exchange, so one tracker gets them all.
            tracker = self.generator.choice(trackers)
            for datagram in self.generator.sample(datagrams * 2, 4):
                self.wire.send_datagram(PacketKind.MIRROR, index, tracker, datagram)
        yield self.generator.uniform(0.3, 2)
        self.probe_any_filter(index)

    def run_blind_exchange(self) -> Task:
        if not self.may_exceed_quotas():
            return
        client = (FIRST_BLIND_CLIENT + len(self.keys)).packed
        key = FlowKey(UDP, client, 4444, frames.WEAK_QUOTA_SERVER, frames.GENERIC_PORT + 1)
        index = self.add_flow(FlowKind.BLIND_EXCHANGE, key)
        self.wire.mirror_datagrams(index, key, [build_datagram(key, tag, is_outbound=tag == 0) for tag in range(3)])
        yield 0.5
        self.probe_any_filter(index)

    def probe_old_session(self, node: str) -> None:
        """Probes an imported session, or that of a player with the long timeout. Often also probes a recent one."""
        if self.long_flows and self.generator.random() < 0.3:
            self.send_probe(self.generator.choice(self.long_flows[-RECENT_FLOW_COUNT:]), node)
        if self.long_flows and self.generator.random() < 0.5:
            self.send_probe(self.generator.choice(self.long_flows), node)
            return
        index = self.add_flow(
            FlowKind.IMPORTED, get_imported_key(self.generator.randrange(self.record.background_count))
        )
        self.flows[index].start_time = self.flows[index].proof_time = self.start_time
        self.send_probe(index, node)

    def probe_churn_session(self) -> Task:
        """Probes a session of the newest import, no earlier than every filter must have it."""
        batch, start_time, end_time = self.churn.newest_import[:]
        if batch and self.churn.batch_size:
            key = get_imported_key(self.generator.choice(self.churn.get_indexes(int(batch))))
            yield end_time + PROPAGATION_BOUND - time.monotonic()
            flow = self.flows[index := self.add_flow(FlowKind.IMPORTED, key)]
            flow.start_time, flow.proof_time, flow.timeout = start_time, end_time, SHORT_TIMEOUT
            self.probe_every_filter(index)

    def follow_route_changes(self) -> Task:
        previous_filters: list[str] = []
        while True:
            for node in set(self.wire.filters) - set(previous_filters):
                self.wire.start_task(self.probe_returning_filter(node))
            for node in set(previous_filters) - set(self.wire.filters):
                self.wire.start_task(self.probe_leaving_filter(node))
            previous_filters = self.wire.filters
            yield 0.001

    def probe_returning_filter(self, node: str) -> Task:
        for probe_count in REJOIN_PROBE_COUNTS:
            for _ in range(probe_count if node in self.wire.filters else 0):
                self.probe_old_session(node)
            if node in self.wire.filters:
                self.send_case(BLOCKED_CASE_INDEX, node)
            yield 0.001

    def probe_leaving_filter(self, node: str) -> Task:
        """Keeps sending like a router that converges slowly."""
        deadline = time.monotonic() + ROUTER_CONVERGENCE_TIME
        while time.monotonic() < deadline:
            self.probe_old_session(node)
            yield 0.002

    def send_control_probes(self) -> Task:
        """Probes every filter, whatever its state, with rule markers and with CASES."""
        newest_index, accepted_marker = self.pusher.push_count.value - 1, self.pusher.accepted_marker.value
        for node in self.all_filters:
            for marker in (accepted_marker, max(0, newest_index - int(self.generator.expovariate(0.4)))):
                key = FlowKey(
                    UDP, CLIENT, self.generator.randrange(1024, 65536), SERVER, frames.FIRST_MARKER_PORT + marker
                )
                self.wire.send_to_filter(PacketKind.MARKER, marker, node, key)
            # A session's packet would make a draining filter wait longer than the router needs.
            for index in self.generator.sample(range(len(CASES) if node in self.wire.filters else len(FORBIDDEN)), 3):
                self.send_case(index, node)
            if node in self.wire.filters:
                self.probe_old_session(node)
        yield from ()

    def repeat_task(self, create_task: Callable[[], Task], rate: float) -> Task:
        while True:
            self.wire.start_task(create_task())
            yield self.generator.expovariate(rate)

    def run_until(self, stop: Event, joins_per_second: int) -> None:
        self.wire.start_task(self.repeat_task(self.run_player, joins_per_second))
        self.wire.start_task(self.repeat_task(self.run_distant_player, joins_per_second * DISTANT_PLAYER_FACTOR))
        self.wire.start_task(self.repeat_task(self.run_blind_exchange, 40))
        self.wire.start_task(self.repeat_task(self.run_join_beside_weak, 5))
        self.wire.start_task(self.run_limited_players(8))
        self.wire.start_task(self.repeat_task(self.run_continuous_player, 3))
        self.wire.start_task(self.run_fast_players(FlowKind.CAPPED, frames.CAPPED_SERVER, rate_factor=5, gap=1))
        self.wire.start_task(self.run_fast_players(FlowKind.PLAYER, frames.CAPPED_SERVER, rate_factor=0.5, gap=2))
        self.wire.start_task(self.run_fast_players(FlowKind.PLAYER, frames.UNCAPPED_SERVER, rate_factor=5, gap=2))
        self.wire.start_task(self.repeat_task(self.probe_churn_session, 30))
        self.wire.start_task(self.repeat_task(self.send_control_probes, joins_per_second))
        self.wire.start_task(self.follow_route_changes())
        while not stop.is_set():
            self.wire.run_due_tasks()
        self.wire.receive_remaining_packets()
