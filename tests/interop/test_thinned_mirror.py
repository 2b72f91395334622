"""`seawall mirror`, which `tunnels create` starts. routed_site.py draws the network."""

import json
import select
import socket
import subprocess
import time
from collections.abc import Sequence

import pytest
from linked_cluster import open_socket
from local_cluster import SEAWALL, wait_until
from namespace import Namespace
from routed_site import CLIENT_ADDRESSES, IPV6_SERVER, TCP_SERVER, TUNNEL_ADDRESSES, UDP_SERVER, RoutedSite
from router_setup import (
    MARKER,
    MARKER_PREFIX,
    NODE_ADDRESS,
    bind_socket,
    create_node,
    open_tunnel_endpoint,
    write_edited_script,
)

HEAD_PACKET_COUNT = 15
SO_RCVBUFFORCE = 33
Flow = tuple[socket.socket, socket.socket]


def open_flow(site: RoutedSite, is_ipv6: bool, server_port: int = 0) -> Flow:
    """Returns the sockets of a client and of its server."""
    client = bind_socket(site.internet, CLIENT_ADDRESSES[is_ipv6])
    return client, bind_socket(site.servers, IPV6_SERVER if is_ipv6 else UDP_SERVER, server_port)


def exchange_packets(flow: Flow, count: int) -> None:
    for index in range(count):
        for sender, receiver in (flow, flow[::-1]):
            sender.sendto(b"packet %d" % index, receiver.getsockname())
            receiver.recv(100)


def open_tracker(site: RoutedSite, node: Namespace) -> socket.socket:
    tracker = open_tunnel_endpoint(site, node, "tracker")
    tracker.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 24)
    return tracker


def receive_copies(site: RoutedSite, tracker: socket.socket) -> list[bytes]:
    """Returns the copies of exchange_packets so far. The first packet of a new flow marks their end."""
    client, server = open_flow(site, is_ipv6=False)
    client.sendto(b"last", server.getsockname())
    copies = [tracker.recv(2000)]
    while not copies[-1].endswith(b"last"):
        copies.append(tracker.recv(2000))
    while select.select([tracker], [], [], 0.2)[0]:  # Another core may deliver some later.
        copies.append(tracker.recv(2000))
    return [copy for copy in copies if b"packet " in copy]


def get_mirror_status(site: RoutedSite) -> dict:
    return json.loads(site.router.run_command(SEAWALL, "mirror", "status", "--json"))


@pytest.mark.parametrize("is_ipv6", [False, True], ids=["ipv4", "ipv6"])
def test_a_busy_flow_is_thinned_after_its_first_packets(site: RoutedSite, is_ipv6: bool) -> None:
    tracker = open_tracker(site, create_node(site))
    exchange_packets(open_flow(site, is_ipv6), 2000)
    copies = receive_copies(site, tracker)
    for index in range(HEAD_PACKET_COUNT):
        assert sum(copy.endswith(b"packet %d" % index) for copy in copies) == 2
    assert len(copies) < 400
    assert {copy[MARKER] for copy in copies} == {MARKER_PREFIX}
    status = get_mirror_status(site)
    assert 4000 <= status["packets"] and len(copies) <= status["copies"] < 500

    site.router.run_command(SEAWALL, "mirror", "whole")
    exchange_packets(open_flow(site, is_ipv6), 200)
    assert len(receive_copies(site, tracker)) == 400
    assert get_mirror_status(site) == {"is_thinned": False}


def test_a_flow_that_a_full_cache_lacks_is_mirrored_whole(site: RoutedSite) -> None:
    tracker = open_tracker(site, create_node(site))
    site.router.run_command(SEAWALL, "mirror", "thin", "--max-flows", 4)
    flows = [open_flow(site, is_ipv6=False) for _ in range(5)]
    for flow in flows[:4]:
        exchange_packets(flow, HEAD_PACKET_COUNT)
    for _ in range(200):
        for flow in flows:
            exchange_packets(flow, 1)
    ports = (flows[4][0].getsockname()[1].to_bytes(2), flows[4][1].getsockname()[1].to_bytes(2))
    copies = receive_copies(site, tracker)
    assert sum(copy[42:46] in (ports[0] + ports[1], ports[1] + ports[0]) for copy in copies) == 400
    assert len(copies) < 800
    assert get_mirror_status(site)["uncached_copies"] >= 400


def test_only_a_vxlan_device_is_thinned(site: RoutedSite) -> None:
    for device, message in (("trackers", "there is no interface 'trackers'"), ("servers", "is no VXLAN device")):
        command = site.router.wrap_command(SEAWALL, "mirror", "thin", "--device", device)
        result = subprocess.run(command, capture_output=True, text=True, timeout=60)
        assert result.returncode == 1 and message in result.stderr
    assert site.router.run_command("tc", "filter", "show", "dev", "servers", "egress") == ""


def test_a_hypervisor_starts_only_the_mirror(site: RoutedSite) -> None:
    """The router's namespace stands for the hypervisor."""
    node = Namespace(site.directory, site.cleanup)
    site.router.connect_peer("node", node, [f"{NODE_ADDRESS}/24"], mtu=1600)
    site.router.run_script("ip link set node master scrub")

    def start_mirror(interface: str) -> str:
        script = write_edited_script(site, mirror_interface=interface)
        command = site.router.wrap_command("bash", script, "mirror")
        return subprocess.run(command, capture_output=True, text=True, timeout=60).stderr

    assert f"add a route to {TUNNEL_ADDRESSES['tracker']}" in start_mirror("servers")
    tracker = open_tracker(site, node)
    assert "leaves by a mirrored interface" in start_mirror("scrub")
    assert start_mirror("servers") == start_mirror("servers") == ""
    exchange_packets(open_flow(site, is_ipv6=False), 1000)
    assert 2 * HEAD_PACKET_COUNT <= len(receive_copies(site, tracker)) < 200
    assert "filters" not in site.router.run_command("ip", "link")


def test_a_download_from_before_the_deployment_is_adopted(site: RoutedSite) -> None:
    listener, client = (open_socket(host, socket.AF_INET, socket.SOCK_STREAM) for host in (site.servers, site.internet))
    listener.bind((TCP_SERVER, 7000))
    listener.listen()
    client.connect((TCP_SERVER, 7000))
    server = site.cleanup.enter_context(listener.accept()[0])
    client.settimeout(60)
    reader = site.cleanup.enter_context(client.makefile("rb"))
    # The trackers must miss the first packets that the thinner sees, too.
    drop_copies(site, percent=100)
    site.deploy_seawall("observe")

    def download_and_get_proofs() -> dict:
        for _ in range(100):
            server.sendall(bytes(8000))
            reader.read(8000)
            time.sleep(0.002)
        return site.get_proofs()

    assert download_and_get_proofs() == {}
    drop_copies(site, percent=0)
    assert list(wait_until(download_and_get_proofs, 60).values()) == ["strong"]


def drop_copies(site: RoutedSite, percent: int) -> None:
    rule = f"ip daddr {TUNNEL_ADDRESSES['tracker']} numgen random mod 100 le {percent - 1} drop;" if percent else ""
    site.router.run_script(f"""nft -f - <<EOF
        table ip mirror_loss
        delete table ip mirror_loss
        table ip mirror_loss {{ chain output {{ type filter hook output priority 0; {rule} }}; }}\nEOF""")


def send_packets(flows: Sequence[Flow], round_count: int) -> float:
    """Sends about 100 packets per second from the first socket of each flow. Returns the start of the last round."""
    for index in range(round_count):
        time.sleep(0.01)
        send_time = time.monotonic()
        for sender, receiver in flows:
            sender.sendto(b"\x8f\xff" + index.to_bytes(50), receiver.getsockname())
    return send_time


def count_copies(site: RoutedSite) -> int:
    trackers = (node for node in site.get_nodes().values() if node["role"] == "tracker")
    return sum(sum(node["counters"]["mirror_packets"].values()) for node in trackers)


def test_a_tenth_of_the_packets_keeps_sessions_alive_until_a_timeout_after_the_last(site: RoutedSite) -> None:
    timeout_seconds = 5
    site.extra_rules = f'[timeouts]\nudp = "{timeout_seconds}s"\n'
    site.deploy_seawall("enforce")
    servers = [bind_socket(site.servers, address, 7001) for address in (UDP_SERVER, IPV6_SERVER)]
    inbound = [(bind_socket(site.internet, CLIENT_ADDRESSES[index % 2]), servers[index % 2]) for index in range(20)]
    outbound = [(server, client) for client, server in inbound]
    wait_until(lambda: send_packets(inbound + outbound, 20) and len(site.get_proofs()) == 20)

    previous_count = count_copies(site)
    send_packets(inbound + outbound, 200)
    assert 0 < count_copies(site) - previous_count <= 40 * 200 / 10

    # Without inbound packets, only the mirror keeps a session alive, and one that has expired cannot return.
    drop_copies(site, percent=20)
    send_packets(outbound, 100 * 2 * timeout_seconds)
    drop_copies(site, percent=0)
    last_packet_time = send_packets(outbound, 100)
    wait_until(lambda: len(site.get_proofs()) < 20, 60)
    assert time.monotonic() >= last_packet_time + timeout_seconds
    wait_until(lambda: not site.get_proofs())
