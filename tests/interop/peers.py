"""Small programs on the kernel's TCP and on the ENet library, and a flood. Usage: peers.py FUNCTION ADDRESS...

Each client prints a line for every answer, and exits when it is disconnected. No program runs for over 10 minutes.
"""

import contextlib
import itertools
import os
import random
import signal
import socket
import socketserver
import struct
import sys
import time

import enet
from probe_network import ENCAPSULATION, compute_checksum

TCP_PORT = 7000
ENET_PORT = 7001
FLOOD_ROUNDS_PER_SECOND = 3000
UDP_SEGMENT = 103  # The socket option of udp(7).
IP_MTU_DISCOVER, IP_PMTUDISC_PROBE = 10, 3  # As in ip(7).
# Per port, whose budgets are 1,000 and 2,000. The higher rate takes a whole core, and on two the game servers starve.
JOIN_FLOOD_RATE = 20_000 if len(os.sched_getaffinity(0)) > 2 else 6000
# By port, first packets that match the profile. The Teeworlds server answers its own; the others discard theirs.
GAME_FIRST_PACKETS = {
    8303: bytes.fromhex("040000ffffffff05").ljust(520, b"\1"),
    ENET_PORT: bytes.fromhex("8fff").ljust(52, b"\0"),
    4433: bytes.fromhex("e00000000108").ljust(1200, b"\0"),
}
TURN_FIRST_PACKETS = {3478: bytes.fromhex("000300042112a442").ljust(20, b"\0")}


def serve_tcp() -> None:
    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            while data := self.request.recv(65536):
                self.request.sendall(data)

    class Server(socketserver.ThreadingTCPServer):
        address_family = socket.AF_INET6
        request_queue_size = 4096

    Server(("::", TCP_PORT), Handler).serve_forever()


def connect_tcp(address: str) -> None:
    connection = socket.create_connection((address, TCP_PORT), timeout=20)
    reader = connection.makefile("rb")
    for count in itertools.count():
        message = os.urandom(4000)  # Includes full-size segments.
        connection.sendall(message)
        assert reader.read(len(message)) == message
        print(count, flush=True)
        time.sleep(0.05)


def serve_large_replies(address: str) -> None:
    """Answers each datagram with 1,400 bytes that routers must not fragment, whatever the known path MTU."""
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE)
        server.bind((address, ENET_PORT))
        print("ready", flush=True)
        while True:
            server.sendto(bytes(1400), server.recvfrom(100)[1])


def serve_enet(address: str) -> None:
    host = enet.Host(enet.Address(address.encode(), ENET_PORT), 32, 1, 0, 0)
    while True:
        event = host.service(50)
        if event.type == enet.EVENT_TYPE_RECEIVE:
            event.peer.send(0, enet.Packet(event.packet.data, enet.PACKET_FLAG_RELIABLE))


def connect_enet(address: str) -> None:
    host = enet.Host(None, 1, 1, 0, 0)
    peer = host.connect(enet.Address(address.encode(), ENET_PORT), 1)
    count = 0
    while (event := host.service(50)).type != enet.EVENT_TYPE_DISCONNECT:
        if event.type != enet.EVENT_TYPE_NONE:
            print(count := count + 1, flush=True)
            time.sleep(0.03)
            peer.send(0, enet.Packet(b"input %d" % count, enet.PACKET_FLAG_RELIABLE))


def probe_closed_ports(address: str) -> None:
    """Sends 300 flows from one CPU, so that only the router's hash can spread them."""
    os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for port in range(2000, 2300):
            sender.sendto(b"probe", (address, port))
            time.sleep(0.001)


def wrap_segment(addresses: bytes, protocol: int, segment: bytes) -> bytes:
    """Returns a VXLAN datagram. `addresses` holds the IPv4 source and destination."""
    header = struct.pack("!BBHIBB", 0x45, 0, 20 + len(segment), 0, 64, protocol)
    return ENCAPSULATION + header + compute_checksum(header + addresses) + addresses + segment


def build_spoofed_datagram(server: str, protocol: int, source_port: int, port: int) -> bytes:
    """Returns a VXLAN datagram with a SYN or with random UDP data from 198.18.0.0/15."""
    addresses = struct.pack("!I", 0xC6120000 + random.getrandbits(17)) + socket.inet_aton(server)
    if protocol == socket.IPPROTO_TCP:
        segment = struct.pack("!HHIIBBH", source_port, port, random.getrandbits(32), 0, 5 << 4, 0x02, 65535)
        segment += compute_checksum(addresses + struct.pack("!HH", protocol, 20) + segment) + bytes(2)
    else:
        segment = struct.pack("!4H", source_port, port, 108, 0) + random.randbytes(100)
    return wrap_segment(addresses, protocol, segment)


def send_flood(tunnel_address: str, tcp_server: str, udp_server: str) -> None:
    """Runs on the router and sends into its tunnel: SYNs at three times the budget, invalid UDP, and reflection.

    With an empty `tunnel_address` it runs behind an uplink instead, and sends plain IP packets.
    Each UDP service gets 750 packets per second, and a filter needs a fifth of them to detect the flood.
    The router hashes each sender to a random filter, so 512 senders give each filter 33% with a deviation of 2%.
    """
    senders = itertools.cycle([socket.socket(type=socket.SOCK_DGRAM) for _ in range(512)])
    raw_socket = socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_RAW)
    os.nice(-15)  # Otherwise the nodes, which raise their priority, starve the flood on busy cores.
    start_time = time.monotonic()
    for round_index in itertools.count():
        source_port = random.randrange(1024, 65536)
        for packet in (
            (tcp_server, socket.IPPROTO_TCP, source_port, TCP_PORT),
            (udp_server, socket.IPPROTO_UDP, source_port, random.choice((3478, 4433, ENET_PORT, 8303))),
            (udp_server, socket.IPPROTO_UDP, 123, random.randrange(10000, 65536)),
        ):
            with contextlib.suppress(
                OSError
            ):  # No route, while a stall of the whole machine has every BFD session down.
                datagram = build_spoofed_datagram(*packet)
                if tunnel_address:
                    next(senders).sendto(datagram, (tunnel_address, 4789))
                else:
                    raw_socket.sendto(datagram[len(ENCAPSULATION) :], (packet[0], 0))
        if round_index % 10 == 0:
            time.sleep(max(0.0, start_time + round_index / FLOOD_ROUNDS_PER_SECOND - time.monotonic()))


def send_join_flood(tunnel_address: str, server: str, attack: str) -> None:
    """Runs on the router and sends first packets into its tunnel.

    `attack` is "real_sources" (100 hosts that retry), "other_port" (spoofed retries at TURN) or "random_sources".
    Each round sends one new flow and one retry. In larger batches, a client's packet would find the budget refilled.
    """
    senders = itertools.cycle([socket.socket(type=socket.SOCK_DGRAM) for _ in range(50)])
    os.nice(-15)  # Otherwise the flood pauses whenever a client runs.
    rounds_per_second = JOIN_FLOOD_RATE // 2
    # Half a second, and a multiple of the senders, so that a retry has the same route. Random sources never retry.
    retry_distance = 1 << 30 if attack == "random_sources" else rounds_per_second // 2
    source_count = 100 if attack == "real_sources" else 1 << 17
    source_port_offset = len(ENCAPSULATION) + 20
    templates = []
    for port, payload in (TURN_FIRST_PACKETS if attack == "other_port" else GAME_FIRST_PACKETS).items():
        segment = struct.pack("!4H", 0, port, 8 + len(payload), 0) + payload
        pairs = (struct.pack("!I", 0xC6120000 + index) + socket.inet_aton(server) for index in range(source_count))
        headers = [wrap_segment(pair, socket.IPPROTO_UDP, segment)[:source_port_offset] for pair in pairs]
        templates.append((headers, segment[2:]))
    start_time = time.monotonic()
    for round_index in itertools.count():
        sender, flow_indexes = next(senders), (round_index, round_index - retry_distance)
        sources = [(index % source_count, (32768 + index % 32749).to_bytes(2, "big")) for index in flow_indexes]
        for headers, tail in templates:
            datagrams = [headers[source_index] + source_port + tail for source_index, source_port in sources]
            segment_size = (socket.IPPROTO_UDP, UDP_SEGMENT, struct.pack("H", len(datagrams[0])))
            with contextlib.suppress(OSError):  # As in send_flood.
                sender.sendmsg(datagrams, [segment_size], 0, (tunnel_address, 4789))
        if round_index % rounds_per_second == 0:
            print(f"{2 * round_index} packets per port after {time.monotonic() - start_time:.1f} s", flush=True)
        if (delay := start_time + round_index / rounds_per_second - time.monotonic()) > 0:
            time.sleep(delay)


if __name__ == "__main__":
    signal.alarm(600)
    functions = (
        serve_tcp,
        connect_tcp,
        serve_large_replies,
        serve_enet,
        connect_enet,
        probe_closed_ports,
        send_flood,
        send_join_flood,
    )
    {function.__name__: function for function in functions}[sys.argv[1]](*sys.argv[2:])
