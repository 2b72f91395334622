"""Filters' and trackers' packet ports on real interfaces; linked_cluster.py draws the network."""

import contextlib
import socket
from collections.abc import Iterator
from pathlib import Path

import pytest
from linked_cluster import MACHINE, MACHINE_IPV6, ROUTER, ROUTER_IPV6, SWITCH, VXLAN_PORT, LinkedCluster, open_socket
from local_cluster import wait_until
from packets import SERVER, build_udp, encapsulate

XDP_SETTING = 'xdp_interface = "eth0"'
ETHERNET_HEADER = "0200000000aa 0200000000bb 0800"
GRE_HEADERS = {
    "ERSPAN I": f"0000 88be {ETHERNET_HEADER}",
    "ERSPAN II": f"1000 88be 00000009 1064 1801 00000002 {ETHERNET_HEADER}",
    "ERSPAN III": f"1000 22eb 00000009 2064 0001 11223344 0000 0016 {ETHERNET_HEADER}",
    "Ethernet with a VLAN tag": "0000 6558 0200000000aa 0200000000bb 8100 0064 0800",
    "IP": "0000 0800",
}


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[LinkedCluster]:
    with contextlib.ExitStack() as cleanup:
        yield LinkedCluster(tmp_path, cleanup)


def start_filter(cluster: LinkedCluster, settings: str) -> socket.socket:
    """Returns the router's VXLAN socket."""
    cluster.link_node("filter-1", settings)
    cluster.start()
    cluster.run("bypass", "on", "--all")
    tunnel = open_socket(cluster.router, socket.AF_INET, socket.SOCK_DGRAM)
    tunnel.bind((ROUTER, VXLAN_PORT))
    tunnel.settimeout(5)
    return tunnel


def forward_flows(tunnel: socket.socket, sender: socket.socket, flow_count: int) -> list[int]:
    """Sends a packet of each flow through the filter, and returns the outer source ports that they come back with."""
    source_ports = []
    for flow in range(flow_count):
        packet = build_udp(f"203.0.113.{flow}", 40000, SERVER, 27015, b"move")
        sender.sendto(encapsulate(packet), (MACHINE, VXLAN_PORT))
        datagram, source = tunnel.recvfrom(2000)
        assert datagram.endswith(packet)
        source_ports.append(source[1])
    return source_ports


def build_exchange(remote_port: int) -> list[bytes]:
    """Returns enough packets for a session. The answer exceeds the link's MTU once it is encapsulated."""
    remote = "203.0.113.7"
    return [
        build_udp(remote, remote_port, SERVER, 27015, b"join"),
        build_udp(SERVER, 27015, remote, remote_port, b"welcome".ljust(1472)),
        build_udp(remote, remote_port, SERVER, 27015, b"move"),
    ]


@pytest.mark.parametrize("settings", ["", XDP_SETTING])
def test_outer_source_port_follows_the_flow(cluster: LinkedCluster, settings: str) -> None:
    tunnel = start_filter(cluster, settings)
    source_ports = forward_flows(tunnel, tunnel, 200)
    assert len(set(source_ports)) > 40
    assert forward_flows(tunnel, tunnel, 200) == source_ports


def test_fragments_share_the_outer_source_port_of_their_address_pair(cluster: LinkedCluster) -> None:
    tunnel = start_filter(cluster, "")
    ports_by_client: list[set[int]] = [set() for _ in range(100)]
    for client, source_ports in enumerate(ports_by_client):
        packet = build_udp(f"203.0.113.{client}", 40000, SERVER, 27015, bytes(56))
        # A first fragment, the last one and a whole datagram.
        fragments = [packet[:6] + bytes.fromhex(field) + packet[8:] for field in ("2000", "0008", "0000")]
        for fragment in fragments:
            tunnel.sendto(encapsulate(fragment), (MACHINE, VXLAN_PORT))
        for fragment in fragments:
            datagram, source = tunnel.recvfrom(2000)
            assert datagram.endswith(fragment)
            source_ports.add(source[1])
        assert len(source_ports) == 1
    assert len(set().union(*ports_by_client)) > 20


@pytest.mark.parametrize("settings", ["", XDP_SETTING])
def test_interleaved_packets_of_two_routers_return_to_their_own(cluster: LinkedCluster, settings: str) -> None:
    table = f'[[router]]\naddress = "{SWITCH}"\nbfd_address = "127.0.0.9:13784"\nnext_hop = "{SWITCH}:{VXLAN_PORT}"\n'
    cluster.edit_config(r"^\[\[router\]\]", f"{table}[[router]]")
    tunnels = [start_filter(cluster, settings), open_socket(cluster.router, socket.AF_INET, socket.SOCK_DGRAM)]
    tunnels[1].bind((SWITCH, VXLAN_PORT))
    tunnels[1].settimeout(5)
    packets = [build_udp("203.0.113.7", 40000, SERVER, 27015, bytes([index])) for index in range(60)]
    for _ in range(10):
        for index, packet in enumerate(packets):
            tunnels[index % 2].sendto(encapsulate(packet), (MACHINE, VXLAN_PORT))
        for first_index, tunnel in enumerate(tunnels):
            assert sorted(tunnel.recv(2000)[-1] for _ in range(30)) == list(range(first_index, 60, 2))


def test_filter_forwards_after_its_xdp_interface_is_recreated(cluster: LinkedCluster) -> None:
    tunnel = start_filter(cluster, XDP_SETTING)
    forward_flows(tunnel, tunnel, 10)
    cluster.recreate_links()
    wait_until(lambda: forward_flows(tunnel, tunnel, 10) and cluster.read_log("filter-1").count("by AF_XDP") == 2)
    forward_flows(tunnel, tunnel, 10)
    assert cluster.get_status("filter-1")["counters"]["packet_path"] == {
        "sockets": 0,
        "xdp_copy": 1,
        "xdp_zero_copy": 0,
    }


@pytest.mark.parametrize("settings", ["", XDP_SETTING])
def test_filter_is_down_while_it_cannot_send(cluster: LinkedCluster, settings: str) -> None:
    cluster.edit_config(r"^next_hop = .*", f'next_hop = "203.0.113.1:{VXLAN_PORT}"')
    tunnel = start_filter(cluster, settings)
    tunnel.sendto(encapsulate(build_exchange(40000)[0]), (MACHINE, VXLAN_PORT))
    wait_until(lambda: cluster.get_status("filter-1")["state"] == "down", 10)
    reason = cluster.get_status("filter-1")["reason"]
    assert reason == "cannot send to the next hop 203.0.113.1:4789: Network is unreachable"
    cluster.machine.run_script(f"ip route add 203.0.113.1 via {ROUTER}")
    wait_until(lambda: cluster.get_status("filter-1")["state"] == "ready", 10)


def test_one_worker_receives_four_queues_by_xdp(cluster: LinkedCluster) -> None:
    tunnel = start_filter(cluster, XDP_SETTING)
    cluster.machine.run_command(
        "nft", f"table ip test {{ chain input {{ type filter hook input priority 0; udp dport {VXLAN_PORT} drop; }}; }}"
    )
    for _ in range(40):
        forward_flows(tunnel, open_socket(cluster.router, socket.AF_INET, socket.SOCK_DGRAM), 1)


def test_limited_receive_buffer_is_reported(cluster: LinkedCluster) -> None:
    limit = int(Path("/proc/sys/net/core/rmem_max").read_text())
    if limit >= 64 << 20:
        pytest.skip("net.core.rmem_max does not limit the buffer on this machine")
    cluster.start("setpriv", "--bounding-set=-net_admin,-net_raw")
    assert "sysctl net.core.rmem_max=67108864" in cluster.read_log("filter-1")
    counters = cluster.get_status("tracker-1")["counters"]
    assert counters["receive_buffer_bytes"] == limit
    assert (counters["port_problem"]["small_receive_buffer"], counters["accepts_gre"]) == (1, 0)


@pytest.mark.parametrize(
    ("family", "source", "destination", "settings"),
    [
        (socket.AF_INET, ROUTER, MACHINE, ""),
        (socket.AF_INET, SWITCH, MACHINE, XDP_SETTING),
        (socket.AF_INET6, ROUTER_IPV6, MACHINE_IPV6, ""),
    ],
)
def test_every_gre_mirror_establishes_sessions(
    cluster: LinkedCluster, family: int, source: str, destination: str, settings: str
) -> None:
    if source != ROUTER:
        cluster.edit_config(r"^next_hop = ", f'mirror_sources = ["{source}"]\nnext_hop = ')
    address = destination if family == socket.AF_INET else f"[{destination}]"
    cluster.link_node("tracker-1", settings, address, worker_count=2)
    cluster.start()
    mirror = open_socket(cluster.router, family, socket.SOCK_RAW, socket.IPPROTO_GRE)
    mirror.bind((source, 0))
    for index, header in enumerate(GRE_HEADERS.values()):
        for packet in build_exchange(40000 + index):
            mirror.sendto(bytes.fromhex(header) + packet, (destination, 0))
    wait_until(lambda: cluster.get_status("filter-1")["session_count"] == len(GRE_HEADERS), 10)


def test_gre_of_an_unlisted_source_or_unknown_type_is_counted_and_ignored(cluster: LinkedCluster) -> None:
    cluster.link_node("tracker-1")
    cluster.start()
    for source, header in ((SWITCH, GRE_HEADERS["IP"]), (ROUTER, "0000 8847")):
        mirror = open_socket(cluster.router, socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_GRE)
        mirror.bind((source, 0))
        for packet in build_exchange(40000):
            mirror.sendto(bytes.fromhex(header) + packet, (MACHINE, 0))

    def count_ignored_packets() -> tuple[int, int]:
        counts = cluster.get_status("tracker-1")["counters"]["mirror_ignored_packets"]
        return counts["unlisted_router"], counts["malformed"]

    wait_until(lambda: count_ignored_packets() == (3, 3), 10)
    assert cluster.get_status("tracker-1")["counters"]["flow_summaries"]["created"] == 0


def test_tap_establishes_sessions_and_survives_a_recreated_interface(cluster: LinkedCluster) -> None:
    cluster.link_node("tracker-1", 'mirror_interface = "eth1"', worker_count=2)
    cluster.start()

    def mirror_sessions(first_port: int, total_count: int) -> None:
        tap = open_socket(cluster.router, socket.AF_PACKET, socket.SOCK_RAW)
        for remote_port in range(first_port, first_port + 30):
            for packet in build_exchange(remote_port):
                tap.sendto(bytes.fromhex(ETHERNET_HEADER) + packet, ("tap", 0))
        wait_until(lambda: cluster.get_status("filter-1")["session_count"] == total_count, 10)

    mirror_sessions(40000, 30)
    cluster.recreate_links()
    wait_until(lambda: cluster.read_log("tracker-1").count("receiving every frame of eth1") == 2)
    mirror_sessions(41000, 60)
