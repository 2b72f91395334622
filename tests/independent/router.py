"""The router's control plane: a BFD speaker (RFC 5880) with two sessions per node, and the resulting routes."""

import multiprocessing
import os
import select
import socket
import struct
import time
from contextlib import suppress
from dataclasses import dataclass
from itertools import chain
from multiprocessing.synchronize import Event

from .cluster import Cluster
from .frames import Endpoint, KernelClock, open_receiver
from .record import Health

ADMIN_DOWN, DOWN, INIT, UP = range(4)
POLL, FINAL = 0x20, 0x10
CONTROL_PACKET = struct.Struct("!BBBBIIIII")
# The nodes time the router out after this long, so that a late recorder does not end a session. It is 3 x 300 ms.
ROUTER_TIMEOUT_MICROSECONDS = 900_000
STALL_THRESHOLD = 0.03


def select_nodes_in_use(health_by_node: dict[str, Health]) -> list[str]:
    """Returns the ready nodes, or the degraded ones if none is ready."""
    best = max(Health.DEGRADED, *health_by_node.values())
    return [node for node, health in health_by_node.items() if health == best]


def open_bfd_sender(host: str) -> socket.socket:
    sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    sender.setsockopt(socket.IPPROTO_IP, socket.IP_TTL, 255)
    sender.bind((host, 65000))
    return sender


@dataclass
class BfdSession:
    node: str
    endpoint: Endpoint
    discriminator: int
    interval_microseconds: int
    state: int = DOWN
    remote_discriminator: int = 0
    deadline: float = 0

    def build_packet(self, flags: int = 0) -> bytes:
        discriminators = (self.discriminator, self.remote_discriminator)
        intervals = (self.interval_microseconds, self.interval_microseconds, 0)
        multiplier = max(3, ROUTER_TIMEOUT_MICROSECONDS // self.interval_microseconds)
        return CONTROL_PACKET.pack(0x20, self.state << 6 | flags, multiplier, 24, *discriminators, *intervals)

    def apply_remote_state(self, remote_state: int) -> None:
        """Follows section 6.8.6."""
        if remote_state == ADMIN_DOWN:
            self.state = DOWN
        elif self.state == DOWN:
            self.state = {DOWN: INIT, INIT: UP}.get(remote_state, DOWN)
        elif self.state == INIT and remote_state != DOWN:
            self.state = UP
        elif self.state == UP and remote_state == DOWN:
            self.state = DOWN


class Router:
    """Publishes each node's health to the other recorder processes, and logs it by kernel arrival times."""

    def __init__(self, cluster: Cluster, interval_milliseconds: int) -> None:
        self.cluster, self.interval = cluster, interval_milliseconds / 1000
        self.detection_time = 0.0
        self.shared_health = {name: multiprocessing.RawValue("b", 0) for name in cluster.nodes}
        self.sessions: dict[str, list[BfdSession]] = {}
        for index, node in enumerate(cluster.nodes.values()):
            self.sessions[node.name] = [
                BfdSession(node.name, endpoint, 1 + 2 * index + offset, 1000 * interval_milliseconds)
                for offset, endpoint in enumerate((node.bfd_ready_endpoint, node.bfd_usable_endpoint))
            ]
        self.change_times: dict[str, float] = {}
        self.health_changes: list[tuple[float, str, Health]] = []

    def get_health(self, node: str) -> Health:
        return Health(self.shared_health[node].value)

    def get_nodes_in_use(self, nodes: list[str]) -> list[str]:
        return select_nodes_in_use({node: self.get_health(node) for node in nodes})

    def get_trackers_in_use(self) -> dict[str, list[str]]:
        """Returns them by site, because a router mirrors only to its own site."""
        nodes, trackers = self.cluster.nodes, self.cluster.trackers
        return {
            site: self.get_nodes_in_use([name for name in trackers if nodes[name].site == site])
            for site in self.cluster.sites
        }

    def publish_health(self, node: str, event_time: float) -> None:
        ready, usable = self.sessions[node]
        health = Health.READY if ready.state == UP else Health.DEGRADED if usable.state == UP else Health.DOWN
        if health != self.get_health(node):
            self.shared_health[node].value = health
            # Two timeouts that are noticed together must keep their order when the changes are sorted.
            self.change_times[node] = max(event_time, self.change_times.get(node, 0))
            self.health_changes.append((self.change_times[node], node, health))

    def expire_session(self, session: BfdSession, now: float) -> None:
        if session.remote_discriminator and now > session.deadline:
            session.state, session.remote_discriminator = DOWN, 0
            self.publish_health(session.node, session.deadline)

    def handle_packet(self, session: BfdSession, data: bytes, arrival_time: float, sender: socket.socket) -> None:
        _, flags, multiplier, _, discriminator, _, interval, _, _ = CONTROL_PACKET.unpack_from(data)
        self.expire_session(session, arrival_time)
        previous_state = session.state
        session.remote_discriminator = discriminator
        detection_time = multiplier * max(interval * 1e-6, self.interval)
        session.deadline = arrival_time + detection_time
        session.apply_remote_state(flags >> 6)
        if flags >> 6 == UP:
            self.detection_time = min(max(self.detection_time, detection_time), 3 * self.interval)
        self.publish_health(session.node, arrival_time)
        if flags & POLL or session.state != previous_state:
            sender.sendto(session.build_packet(FINAL if flags & POLL else 0), session.endpoint)

    def run_until(self, stop: Event) -> tuple[list[tuple[float, str, Health]], list[tuple[float, float]], float]:
        """Returns the health changes, the periods in which this process was not scheduled, and the detection time."""
        with suppress(PermissionError):
            os.nice(-15)  # As the manual runs BIRD.
        endpoints, clock = self.cluster.router_endpoints, KernelClock()
        receivers = [open_receiver(endpoint) for endpoint in endpoints.values()]
        site_senders = {site: open_bfd_sender(host) for site, (host, _) in endpoints.items()}
        senders = {node.name: site_senders[node.site] for node in self.cluster.nodes.values()}
        sessions = {session.discriminator: session for pair in self.sessions.values() for session in pair}
        sessions_by_endpoint = {session.endpoint: session for session in sessions.values()}
        stalls = []
        previous_time = transmit_time = time.monotonic()
        while not stop.is_set():
            select.select(receivers, [], [], 0.002)
            now = time.monotonic()
            if now - previous_time > STALL_THRESHOLD:
                stalls.append((previous_time, now))
            previous_time = now
            for arrival_time, data, source in chain.from_iterable(map(clock.receive_datagrams, receivers)):
                discriminator = int.from_bytes(data[8:12])
                if session := sessions.get(discriminator) if discriminator else sessions_by_endpoint.get(source):
                    self.handle_packet(session, data, arrival_time, senders[session.node])
            for session in sessions.values():
                self.expire_session(session, now)
            if now >= transmit_time:
                transmit_time = now + 0.9 * self.interval
                for session in sessions.values():
                    senders[session.node].sendto(session.build_packet(), session.endpoint)
        return sorted(self.health_changes, key=lambda change: change[0]), stalls, self.detection_time
