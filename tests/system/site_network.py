"""An event loop for simulated clients and floods, on the emulated router of probe_network.py.

All simulated addresses exist only inside VXLAN datagrams that travel between sockets on 127.0.0.1.
"""

import collections
import contextlib
import heapq
import ipaddress
import itertools
import math
import random
import socket
import struct
import sys
import time
import zlib
from typing import NamedTuple

from probe_network import ENCAPSULATION, Network

TCP, UDP = 6, 17
FIN, SYN, RST, ACK = 1, 2, 4, 16
MORE_FRAGMENTS = 0x2000
IP_HEADER, UDP_HEADER, TCP_HEADER = struct.Struct("!BBHHHBBHII"), struct.Struct("!HHHH"), struct.Struct("!HHIIBBHHH")
FLOW_FIELDS = struct.Struct("!28xHxB2xIIHH")
TRANSPORT_OFFSET = len(ENCAPSULATION) + IP_HEADER.size
SO_RCVBUFFORCE, SO_MEMINFO, UDP_SEGMENT, UDP_GRO = 33, 55, 103, 104
SEGMENTS_PER_SEND = 40  # Frames of up to 1,522 bytes then fit into one UDP datagram.
MAX_LAG_SECONDS = 1.0

Endpoint = tuple[int, int]  # An IPv4 address as an integer, and a port.


class Packet(NamedTuple):
    protocol: int
    source: Endpoint
    destination: Endpoint
    frame: bytes

    def get_udp_payload(self):
        return self.frame[TRANSPORT_OFFSET + UDP_HEADER.size :]

    def get_tcp_fields(self):
        """Returns the flags, the sequence number and the acknowledgement number."""
        _, _, sequence, acknowledgement, _, flags, *_ = TCP_HEADER.unpack_from(self.frame, TRANSPORT_OFFSET)
        return flags, sequence, acknowledgement


def format_address(address):
    return str(ipaddress.IPv4Address(address))


def get_address_range(prefix):
    network = ipaddress.IPv4Network(prefix)
    return range(int(network.network_address) + 1, int(network.broadcast_address))


def build_ip(protocol, source_address, destination_address, payload, identification=0, fragment_field=0):
    fields = (IP_HEADER.size + len(payload), identification, fragment_field, 64, protocol)
    return ENCAPSULATION + IP_HEADER.pack(0x45, 0, *fields, 0, source_address, destination_address) + payload


def build_udp(source, destination, payload):
    header = UDP_HEADER.pack(source[1], destination[1], UDP_HEADER.size + len(payload), 0)
    return build_ip(UDP, source[0], destination[0], header + payload)


def build_tcp(source, destination, flags, sequence, acknowledgement=0, payload=b""):
    header = TCP_HEADER.pack(source[1], destination[1], sequence, acknowledgement, 0x50, flags, 65535, 0, 0)
    return build_ip(TCP, source[0], destination[0], header + payload)


class SiteNetwork(Network):
    """An event loop that acts as the router, the next hop, and a lossless mirror after the filters.

    Floods and clients share one queue that is ordered by due time. A client's packet therefore has a random position
    within the flood even if the loop is late, and never gets the tokens that accrued between two batches.
    """

    def __init__(self, cluster, protected_prefix, round_trip_range):
        super().__init__(cluster)
        self.round_trip_range = round_trip_range
        self.protected_addresses = get_address_range(protected_prefix)
        self.routes = list(self.filter_addresses)
        self.sender = socket.socket(type=socket.SOCK_DGRAM)  # Unlike the next hop's socket, it blocks.
        try:
            self.socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 128 << 20)
        except PermissionError:
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 20)
        self.socket.setsockopt(socket.SOL_UDP, UDP_GRO, 1)
        self.socket.setblocking(False)
        self.handlers = {}  # By (protocol, destination endpoint). Later fragments have port 0.
        self.send_queues = collections.defaultdict(list)  # Frames by a node's packet address.
        self.events, self.event_numbers = [], itertools.count()
        self.current_time, self.max_lag = 0.0, 0.0

    def __exit__(self, exception_type, *_):
        with self.sender, self.socket:
            if exception_type is None:
                self.check_validity()

    def check_validity(self):
        drop_count = struct.unpack("9I", self.socket.getsockopt(socket.SOL_SOCKET, SO_MEMINFO, 36))[8]
        assert drop_count == 0, f"the next hop's socket dropped {drop_count} datagrams; raise net.core.rmem_max"
        assert self.max_lag <= MAX_LAG_SECONDS, f"the loop was {self.max_lag:.1f} s late, so it did not hold its rates"

    def count_sessions(self, server_address, client_prefix):
        options = ("--server", format_address(server_address), "--client", client_prefix)
        return self.cluster.run_json("sessions", "list", *options)["match_count"]

    def withdraw_filter(self, index):
        """Moves only the flows of that filter, as resilient hashing does."""
        others = self.filter_addresses[:index] + self.filter_addresses[index + 1 :]
        self.routes = [route if route in others else other for other in others for route in self.filter_addresses]

    def send_inbound(self, frame):
        """Hashes addresses and ports, or only the addresses of a fragment."""
        key = frame[34:46] if frame[28:30] == b"\0\0" else frame[34:42]
        self.send_queues[self.routes[(zlib.crc32(key) * 2654435761 >> 16) % len(self.routes)]].append(frame)

    def send_mirror(self, frame):
        self.send_queues[self.tracker_addresses[zlib.crc32(frame[34:46]) % len(self.tracker_addresses)]].append(frame)

    def flush_send_queues(self):
        """Keeps each queue's order, and sends consecutive frames of one size with one system call."""
        for address, queue in self.send_queues.items():
            for size, group in itertools.groupby(queue, len):
                frames, control = list(group), [(socket.SOL_UDP, UDP_SEGMENT, struct.pack("H", size))]
                for offset in range(0, len(frames), SEGMENTS_PER_SEND):
                    self.sender.sendmsg(frames[offset : offset + SEGMENTS_PER_SEND], control, 0, address)
        self.send_queues.clear()

    def send_outbound(self, frame):
        """Mirrors a server's packet, and delivers it to its client, if that exists, after a round trip."""
        self.send_mirror(frame)
        self.deliver_remote(frame)

    def deliver_remote(self, frame):
        _, protocol, source_address, address, source_port, port = FLOW_FIELDS.unpack_from(frame)
        if handler := self.handlers.get((protocol, (address, port))):
            packet = Packet(protocol, (source_address, source_port), (address, port), frame)
            self.schedule_call(random.uniform(*self.round_trip_range), handler, packet)

    def receive_frames(self):
        with contextlib.suppress(BlockingIOError):
            while True:
                data, control, _, _ = self.socket.recvmsg(65536, socket.CMSG_SPACE(4))
                size = int.from_bytes(control[0][2], sys.byteorder) if control else len(data)
                for offset in range(0, len(data), size):
                    self.deliver_forwarded(data[offset : offset + size])

    def deliver_forwarded(self, frame):
        fragment_field, protocol, source_address, address, source_port, port = FLOW_FIELDS.unpack_from(frame)
        if address not in self.protected_addresses:
            self.deliver_remote(frame)  # A filter's challenge.
            return
        self.send_mirror(frame)
        if fragment_field & 0x1FFF:
            source_port = port = 0
        if handler := self.handlers.get((protocol, (address, port))):
            handler(Packet(protocol, (source_address, source_port), (address, port), frame))

    def schedule_call(self, delay, callback, *arguments):
        heapq.heappush(self.events, (self.current_time + delay, next(self.event_numbers), callback, arguments))

    def start_stream(self, packets_per_second, build_frame, duration=math.inf):
        """Sends build_frame(0), build_frame(1) and so on at even intervals."""
        interval, packet_count = 1 / packets_per_second, packets_per_second * duration

        def send_packet(number):
            self.send_inbound(build_frame(number))
            if number + 1 < packet_count:
                self.schedule_call(interval, send_packet, number + 1)

        self.schedule_call(0, send_packet, 0)

    def start_flood(self, packets_per_second, build_frame, duration=math.inf, retry_interval=None):
        """Sends at Poisson times, because an evenly spaced flood wins a token more often than a client's packet does.

        With `retry_interval`, half of the packets repeat a frame after that many seconds.
        """
        flow_rate, end_time = packets_per_second / (2 if retry_interval else 1), self.current_time + duration

        def send_packet(number):
            frame = build_frame(number)
            self.send_inbound(frame)
            if retry_interval:
                self.schedule_call(retry_interval, self.send_inbound, frame)
            if self.current_time < end_time:
                self.schedule_call(random.expovariate(flow_rate), send_packet, number + 1)

        self.schedule_call(0, send_packet, 0)

    def run_loop(self, duration):
        """Advances `current_time` by `duration`, in real time. That clock does not advance between two calls."""
        end_time, origin = self.current_time + duration, time.monotonic() - self.current_time
        while self.current_time < end_time:
            real_time = time.monotonic() - origin
            due_time = min(real_time, end_time, self.current_time + 0.005)
            while self.events and self.events[0][0] <= due_time:
                self.current_time, _, callback, arguments = heapq.heappop(self.events)
                callback(*arguments)
            self.current_time, self.max_lag = due_time, max(self.max_lag, real_time - due_time)
            self.receive_frames()
            self.flush_send_queues()
            if due_time == real_time:
                time.sleep(0.0005)
