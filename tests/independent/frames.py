"""Builds VXLAN datagrams (RFC 7348) and names the site's addresses and ports."""

import socket
import struct
import time
from dataclasses import dataclass
from ipaddress import ip_address, ip_network

ICMP, TCP, UDP = 1, 6, 17
FIN, SYN, RST, ACK = 1, 2, 4, 16
IP_OFFSET = 8 + 14
TAG = struct.Struct("!Q")
PLAYER_TTL, PROBE_TTL, BLOCKED_TTL = 57, 7, 8
# VXLAN and the MAC addresses.
LINK_HEADERS = b"\x08\0\0\0\0\0\x2a\0" + b"\x02\0\0\0\0\x0a\x02\0\0\0\0\x0b"

IPV4_PREFIX, IPV6_PREFIX = "198.51.100.0/24", "2001:db8:0:77::/64"
BACKGROUND_PREFIX, BACKGROUND_IPV6_PREFIX, TRANSIENT_PREFIX = "198.18.0.0/16", "2001:db8:0:18::/64", "198.19.0.0/16"
OBSERVE_PREFIX, BYPASS_PREFIX = "192.0.2.128/26", "192.0.2.192/26"
KERNEL_CLIENTS = ip_network("100.65.0.0/16")
KERNEL_CLIENT_PREFIX = KERNEL_CLIENTS[0].packed[:2]
CHALLENGING_SERVER = ip_address("198.51.100.243").packed  # Has a low challenges_per_second.
RANKED_SERVER = ip_address(
    "198.51.100.244"
).packed  # Its budgets are 16 times as high, and its flood has the worst rank.
WILDCARD_SERVER = ip_address("198.51.100.245").packed  # Every UDP port is open.
NO_QUOTA_SERVER = ip_address("198.51.100.246").packed  # Is flooded, and gets no weak session.
CORRUPTED_SERVER = ip_address("198.51.100.247").packed  # Bits of its sessions flip in one filter.
LIMITED_SERVER = ip_address("198.51.100.248").packed  # Has a low max_sessions.
LOW_BUDGET_SERVER = ip_address("198.51.100.249").packed  # Its packets_per_second is below one player's rate per filter.
FLOODED_SERVER = ip_address("198.51.100.250").packed
WEAK_QUOTA_SERVER = ip_address("198.51.100.251").packed
PACKET_SERVER = ip_address("198.51.100.252").packed  # Its flood has few flows.
CAPPED_SERVER = ip_address("198.51.100.253").packed  # Has session_cap = "all".
UNCAPPED_SERVER = ip_address("198.51.100.254").packed  # Has the same rates, with the default session_cap.
TCP_PORT, ECHO_PORT, GENERIC_PORT = 2000, 3000, 4000  # With the short timeout; the next port has the long one.
CLOSED_PORT, ALLOWED_PORT, RATE_LIMITED_PORT, FIRST_MARKER_PORT = 5000, 9000, 9001, 10000
NTP_PORT = 123
ECHO_CHALLENGE, ECHO_RESPONSE, QUERY = b"TOKEN", b"ENTER", b"QUERY"

SO_RCVBUFFORCE, SO_TIMESTAMPNS = 33, 35
TIMESPEC = struct.Struct("qq")
Endpoint = tuple[str, int]


@dataclass(slots=True)
class FlowKey:
    protocol: int
    client: bytes
    client_port: int
    server: bytes
    server_port: int

    def __str__(self) -> str:
        protocol = "tcp" if self.protocol == TCP else "udp"
        family = socket.AF_INET if len(self.client) == 4 else socket.AF_INET6
        client, server = socket.inet_ntop(family, self.client), socket.inet_ntop(family, self.server)
        return f"{protocol},{client},{self.client_port},{server},{self.server_port}"


def compute_checksum(data: bytes) -> bytes:
    """Computes RFC 1071's checksum: the one's complement sum of 16-bit words is the number modulo 65535."""
    return (0xFFFF - int.from_bytes(data + b"\0" * (len(data) % 2)) % 0xFFFF).to_bytes(2)


def build_ip_datagram(
    protocol: int,
    addresses: bytes,
    segment: bytes,
    *,
    ttl: int = PLAYER_TTL,
    fragment: int = 0x4000,
    identification: int = 0,
    options: bytes = b"",
) -> bytes:
    """`addresses` is the source and the destination. The arguments after `ttl` apply only to IPv4."""
    if len(addresses) == 8:
        length = 20 + len(options)
        fields = (length + len(segment), identification, fragment, ttl, protocol)
        header = struct.pack("!BBHHHBB", 0x40 + length // 4, 0, *fields)
        header = b"\x08\x00" + header + compute_checksum(header + addresses + options)
    else:
        header = b"\x86\xdd" + struct.pack("!IHBB", 6 << 28, len(segment), protocol, ttl)
    return LINK_HEADERS + header + addresses + options + segment


def build_datagram(
    key: FlowKey,
    tag: int,
    *,
    is_outbound: bool = False,
    ttl: int = PLAYER_TTL,
    flags: int = ACK,
    sequence: int = 0,
    acknowledgement: int = 0,
    payload: bytes = b"",
) -> bytes:
    """Builds a datagram that ends with `tag`: in the TCP timestamp option, or after the UDP `payload`."""
    addresses, ports = key.client + key.server, (key.client_port, key.server_port)
    if is_outbound:
        addresses, ports = key.server + key.client, ports[::-1]
    if key.protocol == TCP:
        numbers = (sequence % 2**32, acknowledgement % 2**32)
        segment = struct.pack("!HHIIBBHIIQ", *ports, *numbers, 0x80, flags, 64240, 0, 0x0101080A, tag)
        offset = 16
    else:
        segment = struct.pack("!HHHH", *ports, 16 + len(payload), 0) + payload + TAG.pack(tag)
        offset = 6
    checksum = compute_checksum(addresses + struct.pack("!HH", key.protocol, len(segment)) + segment)
    segment = segment[:offset] + checksum + segment[offset + 2 :]
    return build_ip_datagram(key.protocol, addresses, segment, ttl=ttl)


def enable_timestamps(receiver: socket.socket) -> None:
    """Prepares `receiver` for KernelClock.receive_datagrams."""
    receiver.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    receiver.setblocking(False)


def open_receiver(endpoint: Endpoint) -> socket.socket:
    """Opens a non-blocking UDP socket with a large buffer and kernel receive timestamps."""
    receiver = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    try:
        receiver.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 256 << 20)
    except PermissionError:
        receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 256 << 20)
    enable_timestamps(receiver)
    receiver.bind(endpoint)
    return receiver


class KernelClock:
    """Converts the kernel's receive timestamps to the monotonic clock, so that a late reader does not change them."""

    def __init__(self) -> None:
        self.offset = min(-time.monotonic() + time.time() for _ in range(100))

    def receive_datagrams(self, receiver: socket.socket) -> list[tuple[float, bytes, Endpoint]]:
        """Returns (arrival time, datagram, sender) for everything that is queued on `receiver`."""
        datagrams = []
        while True:
            try:
                data, control, _, sender = receiver.recvmsg(2048, 64)
            except BlockingIOError:
                return datagrams
            seconds, nanoseconds = TIMESPEC.unpack(control[0][2])
            datagrams.append((seconds + nanoseconds * 1e-9 - self.offset, data, sender))
