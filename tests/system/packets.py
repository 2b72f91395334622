"""Builds IPv4 packets, and their VXLAN datagrams."""

import socket
import struct

SERVER = "198.51.100.10"


def encapsulate(packet: bytes) -> bytes:
    """The VNI and the MAC addresses are not the cluster's, so a test can tell which of them a filter rewrites."""
    ether_type = b"\x08\x00" if packet[0] >> 4 == 4 else b"\x86\xdd"
    return bytes.fromhex("0800000000002a00 0200000000aa 0200000000bb") + ether_type + packet


def build_ipv4(source: str, destination: str, protocol: int, segment: bytes) -> bytes:
    """The checksums are zero: Seawall does not verify them."""
    header = struct.pack("!BBHIBBH", 0x45, 0, 20 + len(segment), 0, 64, protocol, 0)
    return header + socket.inet_aton(source) + socket.inet_aton(destination) + segment


def build_udp(source: str, source_port: int, destination: str, destination_port: int, payload: bytes) -> bytes:
    header = struct.pack("!4H", source_port, destination_port, 8 + len(payload), 0)
    return build_ipv4(source, destination, socket.IPPROTO_UDP, header + payload)
