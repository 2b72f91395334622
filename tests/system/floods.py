"""Paced floods of several kinds, spread over the filters of a loopback cluster."""

import random
import socket
import struct
import time
import tomllib
from collections.abc import Callable

from local_cluster import LocalCluster
from packets import SERVER, build_ipv4, build_udp, encapsulate


def draw_source() -> str:
    return f"198.{random.randint(18, 19)}.{random.randrange(256)}.{random.randrange(256)}"


def draw_port() -> int:
    return random.randrange(32768, 65536)


def build_tcp(flags: int) -> bytes:
    header = struct.pack("!HHIIBBHI", draw_port(), 25565, random.getrandbits(32), 0, 5 << 4, flags, 65535, 0)
    return build_ipv4(draw_source(), SERVER, socket.IPPROTO_TCP, header)


def build_fragment() -> bytes:
    packet = build_ipv4(draw_source(), SERVER, socket.IPPROTO_UDP, bytes(200))
    return packet[:6] + struct.pack("!H", 100) + packet[8:]


FLOODS: dict[str, Callable[[], bytes]] = {
    "syn": lambda: build_tcp(0x02),
    "ack": lambda: build_tcp(0x10),
    "udp": lambda: build_udp(draw_source(), draw_port(), SERVER, 27015, bytes(72)),
    "ntp": lambda: build_udp(draw_source(), 123, SERVER, draw_port(), bytes(440)),
    "icmp": lambda: build_ipv4(draw_source(), SERVER, socket.IPPROTO_ICMP, b"\x08" + bytes(7)),
    "fragment": build_fragment,
    "gre": lambda: build_ipv4(draw_source(), SERVER, socket.IPPROTO_GRE, bytes(40)),
    "malformed": lambda: build_ipv4(draw_source(), SERVER, socket.IPPROTO_TCP, bytes(4)),
}


def send_flood(
    cluster: LocalCluster,
    build_packet: Callable[[], bytes],
    packets_per_second: int,
    seconds: float,
    is_cancelled: Callable[[], bool] = lambda: False,
) -> int:
    """Returns the number of packets sent."""
    nodes = tomllib.loads((cluster.directory / "cluster.toml").read_text())["node"]
    ports = [int(node["packet_address"].split(":")[1]) for node in nodes if node["role"] == "filter"]
    start, sent_count = time.monotonic(), 0
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        while sent_count < packets_per_second * seconds and not is_cancelled():
            for port in ports * 10:
                sender.sendto(encapsulate(build_packet()), ("127.0.0.1", port))
                sent_count += 1
            time.sleep(max(0, start + sent_count / packets_per_second - time.monotonic()))
    return sent_count
