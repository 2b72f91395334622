"""The router's data plane, the mirror and the next hop: records each packet sent and each that comes back."""

import heapq
import itertools
import random
import select
import struct
import time
import zlib
from collections.abc import Callable, Iterator
from typing import Any

from . import frames
from .flood import BUDGET_SHIFT, FLOOD_BIT
from .frames import FlowKey
from .record import Budget, FloodPacket, Packet, PacketKind
from .router import Router

# A task is a generator that yields the seconds until its next step.
Task = Iterator[float]


class Wire:
    def __init__(self, router: Router, generator: random.Random) -> None:
        self.router, self.cluster, self.generator = router, router.cluster, generator
        self.packets: list[Packet] = []
        self.checksums: list[int] = []
        self.flood_packets: list[FloodPacket] = []
        self.filters: list[str] = []
        self.trackers_by_site: dict[str, list[str]] = {}
        self.on_flood_packet: Callable[[bytes], None] = lambda datagram: None
        self.on_client_packet: Callable[[bytes, float], None] = lambda datagram, arrival_time: None
        # Runs in every round, whereas a task waits behind all that are overdue.
        self.on_poll: Callable[[], None] = lambda: None
        self.senders = self.cluster.open_senders()
        # Each site's router is the next hop of its filters.
        endpoint = ("", self.cluster.next_hop[1]) if len(self.cluster.sites) > 1 else self.cluster.next_hop
        self.receiver, self.clock = frames.open_receiver(endpoint), frames.KernelClock()
        self.tasks: list[tuple[float, int, Task]] = []
        self.task_numbers = itertools.count()

    def start_task(self, task: Task, delay: float = 0) -> None:
        heapq.heappush(self.tasks, (time.monotonic() + delay, next(self.task_numbers), task))

    def send_datagram(self, kind: PacketKind, subject: int, node: str, datagram: bytes) -> Packet:
        send_start = time.monotonic()
        self.generator.choice(self.senders[node]).sendto(datagram, self.cluster.nodes[node].packet_endpoint)
        self.packets.append(Packet(kind, subject, node, send_start, time.monotonic()))
        self.checksums.append(zlib.crc32(datagram[frames.IP_OFFSET :]))
        return self.packets[-1]

    def send_to_filter(self, kind: PacketKind, subject: int, node: str, key: FlowKey, **fields: Any) -> Packet:
        return self.send_datagram(kind, subject, node, frames.build_datagram(key, len(self.packets), **fields))

    def get_trackers(self, key: FlowKey) -> list[str]:
        """Returns the trackers in use at the site of the server of `key`."""
        return self.trackers_by_site.get(self.cluster.get_server_site(key.server), [])

    def mirror_datagrams(self, subject: int, key: FlowKey, datagrams: list[bytes]) -> None:
        """Sends each of `datagrams` to a random tracker in use, in a random order, and some of them twice."""
        trackers = self.get_trackers(key)
        for datagram in self.generator.sample(datagrams, len(datagrams)) if trackers else ():
            tracker = self.generator.choice(trackers)
            for _ in range(self.generator.choice((1, 1, 2))):
                self.send_datagram(PacketKind.MIRROR, subject, tracker, datagram)

    def receive_packets(self) -> None:
        for arrival_time, datagram, _ in self.clock.receive_datagrams(self.receiver):
            source, destination = struct.unpack_from("4s4s", datagram, frames.IP_OFFSET + 12)
            if datagram[frames.IP_OFFSET] == 0x45 and frames.KERNEL_CLIENT_PREFIX in (source[:2], destination[:2]):
                self.on_client_packet(datagram, arrival_time)
                continue
            if source == frames.CHALLENGING_SERVER:
                self.flood_packets.append(FloodPacket(arrival_time, arrival_time, Budget.CHALLENGE))
            if source == frames.FLOODED_SERVER or frames.CHALLENGING_SERVER in (source, destination):
                continue  # A challenge has no tag, and an admitted SYN is no challenge.
            (tag,) = frames.TAG.unpack(datagram[-8:])
            if tag & FLOOD_BIT:
                budget, send_microseconds = divmod(tag - FLOOD_BIT, 1 << BUDGET_SHIFT)
                send_time = send_microseconds * 1e-6 or arrival_time
                self.flood_packets.append(FloodPacket(send_time, arrival_time, Budget(budget)))
                if Budget(budget).is_flow_budget() and destination == frames.FLOODED_SERVER:
                    self.on_flood_packet(datagram)
            elif tag < len(self.packets):
                packet = self.packets[tag]
                packet.receive_time = min(packet.receive_time, arrival_time)
                packet.receive_count += 1
                packet.is_changed |= zlib.crc32(datagram[frames.IP_OFFSET :]) != self.checksums[tag]

    def run_due_tasks(self) -> None:
        """Runs at most 50 steps, so that the routes are never much older than the packets that follow them."""
        self.filters = self.router.get_nodes_in_use(self.cluster.filters)
        self.trackers_by_site = self.router.get_trackers_in_use()
        self.receive_packets()
        self.on_poll()
        now = time.monotonic()
        for _ in range(50):
            if self.tasks[0][0] > now:
                time.sleep(0.0005)
                return
            task = heapq.heappop(self.tasks)[2]
            if (delay := next(task, None)) is not None:
                self.start_task(task, delay)

    def receive_remaining_packets(self) -> None:
        while select.select([self.receiver], [], [], 1)[0]:
            self.receive_packets()

    def get_drop_count(self) -> int:
        """Returns how many datagrams the kernel dropped at the next hop's socket."""
        port_suffix = f":{self.cluster.next_hop[1]:04X}"
        with open("/proc/net/udp") as table:
            return sum(int(line.split()[-1]) for line in table if line.split()[1].endswith(port_suffix))
