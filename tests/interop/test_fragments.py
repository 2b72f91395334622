"""The kernel's own fragmentation and reassembly beside a fragment flood. routed_site.py draws the network."""

import os
import re
import signal
import socket
import struct

import pytest
from linked_cluster import open_socket
from local_cluster import SEAWALL, wait_until
from packets import build_udp
from routed_site import CLIENT_ADDRESSES, IPV6_SERVER, TUNNEL_ADDRESSES, UDP_SERVER, RoutedSite
from test_router_access import bind_socket

PORT = 7001
FORGED_SESSION_ADDRESS = "198.19.0.1"
MORE_FRAGMENTS = 0x2000


class FragmentTraffic:
    """Players whose datagrams exceed the MTU, and forged fragments that no others complete."""

    def __init__(self, site: RoutedSite) -> None:
        self.site = site
        self.servers = [bind_socket(site.servers, address, PORT) for address in (UDP_SERVER, IPV6_SERVER)]
        self.players = [bind_socket(site.internet, address, 50000) for address in CLIENT_ADDRESSES]
        self.flood_socket = open_socket(site.internet, socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
        self.flood_count = 0
        path = site.directory / "sessions.csv"
        path.write_text(
            "protocol,client,client_port,server,server_port,proof,timeout_class\n"
            f"udp,{CLIENT_ADDRESSES[0]},50000,{UDP_SERVER},{PORT},strong,udp\n"
            f"udp,{CLIENT_ADDRESSES[1]},50000,{IPV6_SERVER},{PORT},strong,udp\n"
            f"udp,{FORGED_SESSION_ADDRESS},50000,{UDP_SERVER},{PORT},weak,udp\n"
        )
        site.run_seawall("sessions", "import", path)

    def send_flood(self) -> None:
        """Sends first and later fragments from unknown addresses, and from one that has a weak session."""
        for fragment_field in (MORE_FRAGMENTS, 185) * 2:
            for source in (f"198.18.{self.flood_count // 250 % 250}.{self.flood_count % 250}", FORGED_SESSION_ADDRESS):
                self.flood_count += 1
                packet = build_udp(source, 50000, UDP_SERVER, PORT, bytes(1472))
                fields = struct.pack("!HH", self.flood_count % 65535 + 1, fragment_field)
                self.flood_socket.sendto(packet[:4] + fields + packet[8:], (UDP_SERVER, 0))

    def exchange_datagrams(self, round_count: int, clients: list[socket.socket] | None = None) -> None:
        """Requires each datagram to arrive, once and unchanged."""
        for index in range(round_count):
            self.send_flood()
            for client, server in zip(clients or self.players, self.servers, strict=True):
                payload = os.urandom((2000, 4000, 9000, 65000)[index % 4])
                client.sendto(payload, server.getsockname())
                assert server.recv(65536) == payload

    def count_incomplete_datagrams(self) -> int:
        statistics = self.site.servers.run_command("cat", "/proc/net/sockstat", "/proc/net/sockstat6")
        return sum(map(int, re.findall(r"FRAG6?: inuse (\d+)", statistics)))


def split_datagrams(site: RoutedSite) -> None:
    """Sends every second tunnel packet to filter-1, so that the fragments of a datagram reach different filters."""
    site.router.run_script(f"""
        ip route add {TUNNEL_ADDRESSES["filter"]} via 192.0.2.21 table 77
        ip rule add priority 1 fwmark 77 table 77
        nft 'add table ip split; add chain ip split output {{ type route hook output priority 0; }}
             add rule ip split output ip daddr {TUNNEL_ADDRESSES["filter"]} numgen inc mod 2 == 0 meta mark set 77'""")


@pytest.mark.parametrize("is_split", [False, True], ids=["one-filter", "split"])
def test_fragment_flood_costs_no_datagram_across_a_drain_and_a_crash(site: RoutedSite, is_split: bool) -> None:
    site.deploy_seawall("enforce")
    if is_split:
        split_datagrams(site)
    traffic = FragmentTraffic(site)
    traffic.exchange_datagrams(400)  # The flood has twice as many datagrams as the server's reassembly memory holds.
    for _ in range(10):
        traffic.exchange_datagrams(3, [bind_socket(site.internet, address) for address in CLIENT_ADDRESSES])

    drain = site.router.start_process("drain", SEAWALL, "drain", "filter-2", "--cluster", site.cluster_directory)
    while drain.is_running():
        traffic.exchange_datagrams(4)
    assert drain.handle.returncode == 0, drain.read_log()

    os.kill(site.get_nodes()["filter-3"]["pid"], signal.SIGKILL)
    wait_until(lambda: "192.0.2.23" not in site.get_next_hops("filter"))
    while "192.0.2.23" not in site.get_next_hops("filter"):
        traffic.exchange_datagrams(4)
    traffic.exchange_datagrams(100)
    assert traffic.count_incomplete_datagrams() == 0
