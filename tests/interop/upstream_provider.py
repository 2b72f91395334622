"""A transit provider in the internet namespace: BIRD receives the router's announcements, and nftables applies them.

As a program, it sends a reflection flood. Usage: upstream_provider.py ADDRESS BITS_PER_SECOND
"""

import contextlib
import itertools
import os
import random
import re
import signal
import socket
import struct
import sys
import threading
import time

from namespace import Namespace

PROVIDER_ADDRESS = "203.0.113.7"
ROUTER_SETTINGS = f'asn = 64496\nupstream_neighbours = [{{address = "{PROVIDER_ADDRESS}", asn = 64511}}]'
BIRD_CONFIG = f"""
router id {PROVIDER_ADDRESS};
protocol device {{}}
flow4 table flows;
flow6 table flows6;
protocol bgp customer {{
  local {PROVIDER_ADDRESS} as 64511; neighbor 203.0.113.1 as 64496; passive;
  ipv4 {{ import all; export none; }};
  flow4 {{ table flows; import all; export none; }};
  flow6 {{ table flows6; import all; export none; }};
}}
"""
NFT_FIELDS = {
    "dst": "{ip} daddr",
    "src": "{ip} saddr",
    "proto": "meta l4proto",
    "next header": "meta l4proto",
    "sport": "th sport",
    "dport": "th dport",
    "icmp type": "{icmp} type",
    "length": "meta length",
}
MONLIST_REPLY_LENGTH = 468
ETHERNET_HEADER_LENGTH = 14


def normalize_components(text: str) -> str:
    """Rewrites the comparisons that BIRD prints for open ranges as FIRST..LAST."""
    text = re.sub(r"<= (\d+)", r"0..\1", text.replace(" || ", ","))
    return "; ".join(
        re.sub(r">= (\d+)", r"\1..255" if component.startswith("icmp") else r"\1..65535", component)
        for component in text.split("; ")
    )


def convert_flow_rule(components: str, attributes: str) -> str:
    """Returns the nftables rules for a route as BIRD prints it. They also count the players' packets that match."""
    ip, icmp = ("ip6", "icmpv6") if ":" in components else ("ip", "icmp")
    conditions = []
    for component in filter(None, map(str.strip, components.split(";"))):
        name, values = component.rsplit(" ", 1)
        if component == "fragment is_fragment":
            conditions.append("frag frag-off != 0" if ip == "ip6" else "ip frag-off & 0x1fff != 0")
        else:
            conditions.append(f"{NFT_FIELDS[name].format(ip=ip, icmp=icmp)} {{ {values.replace('..', '-')} }}")
    action = re.search(r"\(generic, 0x8006[0-9a-f]{4}, 0x([0-9a-f]+)\)", attributes)  # traffic-rate-bytes, RFC 8955.
    assert action, attributes
    byte_rate = round(struct.unpack("!f", int(action[1], 16).to_bytes(4))[0])
    match = " ".join(conditions)
    limit = f"limit rate over {byte_rate} bytes/second" if byte_rate else ""
    players = "2001:db8:c::/64" if ip == "ip6" else "203.0.113.0/24"
    return f"{match} {ip} saddr {players} counter name players\n{match} {limit} drop"


class Provider:
    def __init__(self, host: Namespace, bits_per_second: int) -> None:
        self.host = host
        self.history: list[set[str]] = [set()]  # Each state of the applied announcements.
        self.error: Exception | None = None
        config_path = host.log_directory / "provider.conf"
        config_path.write_text(BIRD_CONFIG)
        self.socket_path = host.log_directory / "provider.socket"
        host.start_process("provider", "bird", "-f", "-c", config_path, "-s", self.socket_path.name)
        host.run_script(f"""
            tc qdisc add dev eth0 root handle 1: tbf rate {bits_per_second}bit burst 32k limit 64k
            tc qdisc add dev eth0 parent 1:1 pfifo limit 200
            nft add table inet provider
            nft add counter inet provider players
            nft 'add chain inet provider customer {{ type filter hook postrouting priority filter; }}'""")
        stop = threading.Event()
        thread = threading.Thread(target=self.apply_announcements_until, args=(stop,))
        thread.start()
        host.cleanup.callback(thread.join)
        host.cleanup.callback(stop.set)

    def query_bird(self, *arguments: str) -> str:
        return self.host.run_command(
            "sh", "-c", f"cd {self.socket_path.parent}; birdc -s provider.socket $0 || true", " ".join(arguments)
        )

    def is_connected(self) -> bool:
        return "Established" in self.query_bird("show protocols customer")

    def get_announcements(self) -> set[str]:
        assert self.error is None
        return self.history[-1]

    def count_matched_player_packets(self) -> int:
        return int(
            re.findall(
                r"packets (\d+)", self.host.run_command("nft", "list", "counter", "inet", "provider", "players")
            )[0]
        )

    def read_announcements(self) -> dict[str, str]:
        """Returns the nftables rules by announcement."""
        rules = {}
        for route in re.split(r"\n(?=\S)", self.query_bird("show route table all all")):
            if flow := re.match(r"flow[46] \{ (.*?) ?\}", route):
                components = normalize_components(flow[1])
                rules[components] = convert_flow_rule(components, route)
            elif prefix := re.match(r"[\d.]+/\d+", route):
                is_blackhole = "(65535,666)" in route
                rules[f"{'blackhole' if is_blackhole else 'route'} {prefix[0]}"] = (
                    f"ip daddr {prefix[0]} drop" if is_blackhole else ""
                )
        return rules

    def apply_announcements_until(self, stop: threading.Event) -> None:
        try:
            while not stop.wait(0.1):
                rules = self.read_announcements()
                if set(rules) == self.history[-1]:
                    continue
                path = self.host.log_directory / "provider.nft"
                lines = "\n".join(rules.values())
                path.write_text(
                    f"flush chain inet provider customer\ntable inet provider {{\nchain customer {{\n{lines}\n}}\n}}\n"
                )
                self.host.run_command("nft", "-f", path)
                self.history.append(set(rules))
        except Exception as error:
            self.error = error


def send_reflection(address: str, bits_per_second: str) -> None:
    """Sends NTP monlist replies from 198.18.0.0/15 to random ports, evenly spaced, for at most 5 minutes."""
    signal.alarm(300)
    os.nice(-15)  # Otherwise the nodes, which raise their priority, starve the flood on busy cores.
    interval = 8 * (MONLIST_REPLY_LENGTH + ETHERNET_HEADER_LENGTH) / int(bits_per_second)
    header = struct.pack("!BBHIBBH", 0x45, 0, MONLIST_REPLY_LENGTH, 0, 64, socket.IPPROTO_UDP, 0)
    tail = struct.pack("!HH", MONLIST_REPLY_LENGTH - 20, 0).ljust(MONLIST_REPLY_LENGTH - 24, b"\0")
    destination = socket.inet_aton(address)
    sender = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
    sender.setblocking(False)
    sender.setsockopt(socket.SOL_SOCKET, 32, 1 << 24)  # SO_SNDBUFFORCE, so that only the uplink's queue limits it.
    print(time.monotonic(), flush=True)
    due_time = time.monotonic()
    for _ in itertools.count():
        source = (0xC6120000 + random.getrandbits(17)).to_bytes(4)
        ports = struct.pack("!HH", 123, random.randrange(10000, 65536))
        with contextlib.suppress(OSError):  # A rule or the queue has dropped it.
            sender.sendto(header + source + destination + ports + tail, (address, 0))
        now = time.monotonic()
        due_time = max(due_time + interval, now - 0.01)  # No burst follows a pause.
        if due_time - now > 0.001:
            time.sleep(due_time - now)


if __name__ == "__main__":
    send_reflection(*sys.argv[1:])
