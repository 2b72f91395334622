"""The emulated router: it plays the router, the mirror and the next hop of a loopback cluster, one packet at a time.

Network --VXLAN--> filter --VXLAN--> Network (the next hop)
Network --VXLAN--> tracker (the mirror of both directions)

site_network.py adds an event loop for floods, and bfd_responder.py the BFD sessions.
"""

import contextlib
import ipaddress
import itertools
import select
import socket
import struct
import threading
import tomllib
from collections.abc import Iterator
from typing import Any, Self

import packets
from local_cluster import LocalCluster, wait_until
from packets import build_udp, encapsulate

CLIENT = "203.0.113.7"
SERVER = "198.51.100.7"
SERVER_PORT = 25565
SYN, RST, ACK = 0x02, 0x04, 0x10
RECEIVE_TIMEOUT, PROBE_TIMEOUT = 30, 0.5
# The VXLAN and Ethernet headers of IPv4 in the tunnels of deploy/router.
ENCAPSULATION = bytes.fromhex("0800000000000100 020000000002 020000000003 0800")


def compute_checksum(data: bytes) -> bytes:
    return (0xFFFF - int.from_bytes(data, "big") % 0xFFFF).to_bytes(2, "big")


def build_tcp_packet(client_port: int, flags: int, sequence: int, acknowledgement: int, is_inbound: bool) -> bytes:
    ends = [(CLIENT, client_port), (SERVER, SERVER_PORT)]
    source, destination = ends if is_inbound else reversed(ends)
    addresses = ipaddress.ip_address(source[0]).packed + ipaddress.ip_address(destination[0]).packed
    tcp = struct.pack("!HHIIBBH", source[1], destination[1], sequence, acknowledgement, 5 << 4, flags, 65535)
    tcp += compute_checksum(addresses + struct.pack("!HH", socket.IPPROTO_TCP, 20) + tcp) + bytes(2)
    header = struct.pack("!BBHHHBB", 0x45, 0, 40, 0, 0, 64, socket.IPPROTO_TCP)
    return header + compute_checksum(header + addresses) + addresses + tcp


def parse_socket_address(text: str) -> tuple[str, int]:
    host, port = text.rsplit(":", 1)
    return host, int(port)


class Network:
    def __init__(self, cluster: LocalCluster) -> None:
        self.cluster = cluster
        nodes = tomllib.loads((cluster.directory / "cluster.toml").read_text())["node"]
        self.filter_addresses, self.tracker_addresses = (
            [parse_socket_address(node["packet_address"]) for node in nodes if node["role"] == role]
            for role in ("filter", "tracker")
        )
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind(cluster.next_hop)
        self.socket.settimeout(RECEIVE_TIMEOUT)
        self.sequence_numbers = itertools.count(2000)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.socket.close()

    def send_packet(self, node: dict[str, Any], packet: bytes) -> None:
        self.socket.sendto(encapsulate(packet), parse_socket_address(node["packet_address"]))

    def send_to_first_filter(self, *ip_packets: bytes) -> None:
        for packet in ip_packets:
            self.socket.sendto(encapsulate(packet), self.filter_addresses[0])

    def mirror_exchange(self, remote: str, remote_port: int) -> None:
        """Shows a tracker enough of a UDP flow with packets.SERVER to make it a weak session."""
        for packet in (
            build_udp(remote, remote_port, packets.SERVER, 27015, b"join"),
            build_udp(packets.SERVER, 27015, remote, remote_port, b"welcome"),
            build_udp(remote, remote_port, packets.SERVER, 27015, b"move"),
        ):
            self.socket.sendto(encapsulate(packet), self.tracker_addresses[0])

    @contextlib.contextmanager
    def repeat_packet(self, node: dict[str, Any], packet: bytes, interval_seconds: float = 0.002) -> Iterator[None]:
        """Sends `packet` every `interval_seconds`, whatever the node's BFD state is."""
        is_finished = threading.Event()

        def send_packets() -> None:
            while not is_finished.wait(interval_seconds):
                self.send_packet(node, packet)

        thread = threading.Thread(target=send_packets)
        thread.start()
        try:
            yield
        finally:
            is_finished.set()
            thread.join()

    def establish_session(self, client_port: int) -> None:
        """Mirrors a TCP handshake to a ready tracker until every ready filter forwards the flow."""

        def mirror_handshake() -> bool:
            nodes = [node for node in self.cluster.get_nodes().values() if node["state"] == "ready"]
            tracker = next(node for node in nodes if node["role"] == "tracker")
            self.send_packet(tracker, build_tcp_packet(client_port, SYN, 1000, 0, is_inbound=True))
            self.send_packet(tracker, build_tcp_packet(client_port, SYN | ACK, 5000, 1001, is_inbound=False))
            self.send_packet(tracker, build_tcp_packet(client_port, ACK, 1001, 5001, is_inbound=True))
            return all(self.is_forwarded(node, client_port) for node in nodes if node["role"] == "filter")

        wait_until(mirror_handshake)

    def is_forwarded(self, node: dict[str, Any], client_port: int) -> bool:
        """Probes with SYN and RST together, which no rule admits without a session."""
        packet = build_tcp_packet(client_port, SYN | RST, next(self.sequence_numbers), 0, is_inbound=True)
        self.send_packet(node, packet)
        while select.select([self.socket], [], [], PROBE_TIMEOUT)[0]:
            if packet in self.socket.recv(65536):
                return True
        return False

    def require_session_everywhere(self, client_port: int) -> None:
        """Checks that every filter forwards the session, and drops a flow that has none."""
        filters = [node for node in self.cluster.get_nodes().values() if node["role"] == "filter"]
        assert all(self.is_forwarded(node, client_port) for node in filters)
        assert not self.is_forwarded(filters[-1], 1024)
