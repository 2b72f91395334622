"""A filter that takes plain IP packets from its link; linked_cluster.py draws the network."""

import contextlib
import socket
import struct
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from linked_cluster import MACHINE, MACHINE_IPV6, SWITCH, VXLAN_PORT, LinkedCluster, open_socket
from local_cluster import SEAWALL, wait_until
from packets import SERVER, build_udp

ROUTER_MAC, FILTER_MAC, OTHER_MAC = (bytes.fromhex(f"0200000000{last}") for last in ("01", "02", "09"))
IPV4, IPV6 = b"\x08\x00", b"\x86\xdd"
CLIENT = "203.0.113.7"
INPUT_SETTING = 'input_interface = "eth0"'
ALL_PROTOCOLS = 3


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[LinkedCluster]:
    with contextlib.ExitStack() as cleanup:
        cluster = LinkedCluster(tmp_path, cleanup)
        # A veth receives what XDP sends only while GRO is on.
        cluster.router.run_script("ethtool -K nodes gro on tx off; ethtool -K tap gro on")
        rules = '[[protected]]\nprefix = "{}"\nmode = "enforce"\nservices = ["udp/27015"]\n'
        for path in cluster.directory.glob("**/rules.toml"):
            path.write_text("version = 1\n" + rules.format("198.51.100.0/24") + rules.format("2001:db8:5ea::/64"))
        yield cluster


def open_link(cluster: LinkedCluster, interface: str) -> socket.socket:
    link = open_socket(cluster.router, socket.AF_PACKET, socket.SOCK_RAW)
    link.bind((interface, ALL_PROTOCOLS))
    link.settimeout(10)
    return link


def receive_frame(link: socket.socket, marker: bytes = b"game") -> bytes:
    """Returns the next arriving frame that contains `marker`."""
    while True:
        frame, address = link.recvfrom(2000)
        if address[2] != socket.PACKET_OUTGOING and marker in frame:
            return frame


def build_udp6(payload: bytes) -> bytes:
    addresses = (socket.inet_pton(socket.AF_INET6, text) for text in ("2001:db8:c::7", "2001:db8:5ea::10"))
    size = 8 + len(payload)
    header = struct.pack("!IHBB", 6 << 28, size, socket.IPPROTO_UDP, 64) + b"".join(addresses)
    return header + struct.pack("!4H", 40000, 27015, size, 1) + payload


def test_accepted_packets_return_unchanged_and_the_machine_stays_reachable(cluster: LinkedCluster) -> None:
    cluster.link_node("filter-1", INPUT_SETTING, worker_count=5)  # One more than the interface has queues.
    cluster.start()
    link = open_link(cluster, "nodes")
    for refused in (
        build_udp(CLIENT, 1, "198.18.0.1", 27015, b"game"),
        build_udp(CLIENT, 1, SERVER, 27015, b"game")[:22],
    ):
        link.send(FILTER_MAC + ROUTER_MAC + IPV4 + refused)
    link.send(OTHER_MAC + ROUTER_MAC + IPV4 + build_udp(CLIENT, 40000, SERVER, 27015, b"game for another filter"))
    packets = [IPV4 + build_udp(CLIENT, 40000, SERVER, 27015, b"game".ljust(size)) for size in (4, 1472)]
    for packet in [*packets, IPV6 + build_udp6(b"game")]:
        link.send(FILTER_MAC + ROUTER_MAC + packet)
        assert receive_frame(link) == ROUTER_MAC + FILTER_MAC + packet

    def count_drops() -> int:
        return cluster.get_status("filter-1")["counters"]["packets_dropped"]

    wait_until(lambda: count_drops() == 2)

    cluster.machine.run_script("ip address add 192.0.2.77/24 dev eth0")
    for address in (MACHINE, MACHINE_IPV6, "192.0.2.77"):
        family = socket.AF_INET6 if ":" in address else socket.AF_INET
        listener, client = (open_socket(host, family, socket.SOCK_STREAM) for host in (cluster.machine, cluster.router))
        listener.bind((address, 7000))
        listener.listen()
        client.settimeout(10)
        client.connect((address, 7000))


def test_filter_is_down_while_its_output_link_or_gateway_is(cluster: LinkedCluster) -> None:
    cluster.router.run_script("ip link set tap address 02:00:00:00:01:01; ip address add 192.0.3.1/24 dev tap")
    cluster.machine.run_script("ip link set eth1 address 02:00:00:00:01:02; ip address add 192.0.3.2/24 dev eth1")
    cluster.edit_config(r"^next_hop = .*", f'next_hop = "192.0.3.1:{VXLAN_PORT}"')
    cluster.link_node("filter-1", f'{INPUT_SETTING}\noutput_interface = "eth1"')
    cluster.start()
    packet = IPV4 + build_udp(CLIENT, 40000, SERVER, 27015, b"game")

    def assert_packet_is_forwarded() -> None:
        wait_until(lambda: cluster.get_status("filter-1")["state"] == "ready")
        output_link = open_link(cluster, "tap")
        open_link(cluster, "nodes").send(FILTER_MAC + ROUTER_MAC + packet)
        assert receive_frame(output_link) == bytes.fromhex("020000000101 020000000102") + packet

    def wait_until_down(reason: str) -> None:
        wait_until(lambda: cluster.get_status("filter-1")["reason"] == reason)
        assert cluster.get_status("filter-1")["state"] == "down"

    assert_packet_is_forwarded()
    cluster.router.run_script("ip link set tap down")
    wait_until_down("output_interface eth1 is down")
    cluster.router.run_script("ip address flush dev tap; ip link set tap up")
    cluster.machine.run_script("ip neighbour flush dev eth1")
    wait_until_down("the next hop 192.0.3.1 does not answer ARP on eth1")
    cluster.router.run_script("ip address add 192.0.3.1/24 dev tap")
    assert_packet_is_forwarded()


@pytest.mark.xfail(raises=TimeoutError, strict=False, reason="a known issue of the README")
@pytest.mark.parametrize(
    ("host", "script"),
    [
        ("router", "ip address flush dev tap"),
        ("machine", "ip link set eth0 mtu 1400"),
        ("machine", f"ip address del {MACHINE_IPV6}/64 dev eth0"),
    ],
    ids=["silent_next_hop", "low_mtu", "lost_ipv6_address"],
)
def test_filter_that_cannot_carry_its_sessions_withdraws(cluster: LinkedCluster, host: str, script: str) -> None:
    cluster.router.run_script("ip address add 192.0.3.1/24 dev tap")
    cluster.machine.run_script("ip address add 192.0.3.2/24 dev eth1")
    cluster.edit_config(r"^next_hop = .*", f'next_hop = "192.0.3.1:{VXLAN_PORT}"')
    cluster.link_node("filter-1", f'{INPUT_SETTING}\noutput_interface = "eth1"\nipv6_address = "{MACHINE_IPV6}"')
    cluster.start()
    wait_until(lambda: cluster.get_status("filter-1")["state"] == "ready")
    getattr(cluster, host).run_script(script)
    time.sleep(2)
    if cluster.get_status("filter-1")["state"] == "ready":
        raise TimeoutError(f"filter-1 is still ready 2 s after {script!r}")


def test_packets_of_two_routers_return_to_their_own(cluster: LinkedCluster) -> None:
    table = f'[[router]]\naddress = "{SWITCH}"\nbfd_address = "127.0.0.9:13784"\nnext_hop = "{SWITCH}:{VXLAN_PORT}"\n'
    cluster.edit_config(r"^\[\[router\]\]", f"{table}[[router]]")
    cluster.machine.run_script(f"ip neighbour add {SWITCH} lladdr {OTHER_MAC.hex(':')} dev eth0")
    cluster.link_node("filter-1", INPUT_SETTING)
    cluster.start()
    link = open_link(cluster, "nodes")
    packet = IPV4 + build_udp(CLIENT, 40000, SERVER, 27015, b"game")
    link.send(FILTER_MAC + bytes.fromhex("0200000000ee") + packet)
    for router_mac in (OTHER_MAC, ROUTER_MAC, OTHER_MAC):
        link.send(FILTER_MAC + router_mac + packet)
        assert receive_frame(link) == router_mac + FILTER_MAC + packet
    wait_until(lambda: cluster.get_status("filter-1")["counters"]["dropped"]["unlisted_router"] == 1)


def start_refused_node(cluster: LinkedCluster, name: str) -> str:
    """Returns the node's error output."""
    command = cluster.machine.wrap_command(SEAWALL, name.split("-")[0], "--name", name, "--cluster", cluster.directory)
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode != 0
    return result.stderr


def test_jumbo_interface_is_refused(cluster: LinkedCluster) -> None:
    cluster.machine.run_script("ip link set eth0 mtu 2000")
    cluster.link_node("filter-1", INPUT_SETTING)
    assert "eth0 has MTU 2000, and routed delivery allows at most 1766" in start_refused_node(cluster, "filter-1")


@pytest.mark.parametrize(
    ("name", "settings", "message"),
    [
        ("tracker-1", INPUT_SETTING, "only a filter receives routed packets"),
        ("filter-1", 'output_interface = "eth1"', "set input_interface too"),
        ("filter-1", f'{INPUT_SETTING}\nxdp_interface = "eth0"', "remove xdp_interface"),
        ("filter-1", 'input_interface = "eth9"', 'input_interface "eth9" does not exist'),
    ],
)
def test_wrong_setting_is_refused(cluster: LinkedCluster, name: str, settings: str, message: str) -> None:
    cluster.link_node(name, settings)
    assert message in start_refused_node(cluster, name)
