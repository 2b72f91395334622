"""The limit on the companion sessions of one address."""

import os
import signal
import socket
from ipaddress import IPv4Address

import pytest
from local_cluster import LocalCluster, wait_until
from packets import SERVER
from probe_network import parse_socket_address
from site_network import ACK, build_tcp, build_udp

CLIENT = IPv4Address("192.0.2.7")
VOICE_ENDPOINT = (int(IPv4Address(SERVER)), 64738)


def mirror_until_established(cluster: LocalCluster, name: str, client_port: int, frames: list[bytes]) -> str:
    """Repeats `frames`, as a running flow does. Returns the session's proof level."""
    address = parse_socket_address(cluster.get_nodes()[name]["packet_address"])

    def find_proof() -> str:
        with socket.socket(type=socket.SOCK_DGRAM) as mirror:
            for frame in frames:
                mirror.sendto(frame, address)
        sessions = cluster.run_json("sessions", "list", "--client", f"{CLIENT}:{client_port}")["sessions"]
        return str(sessions[0]["proof"]) if sessions else ""

    return wait_until(find_proof)


def start_voice_flow(cluster: LocalCluster, name: str, client_port: int) -> str:
    client = (int(CLIENT), client_port)
    frames = [build_udp(client, VOICE_ENDPOINT, payload) for payload in (b"first", b"second")]
    return mirror_until_established(cluster, name, client_port, [*frames, build_udp(VOICE_ENDPOINT, client, b"voice")])


def reach_companion_limit(cluster: LocalCluster) -> None:
    cluster.push_rules('[[protected]]\nprefix = "198.51.100.0/24"\nservices = ["tcp/64738", "udp/64738:mumble"]')
    control_endpoint = (int(CLIENT), 40000)
    segments = [
        build_tcp(VOICE_ENDPOINT, control_endpoint, ACK, 500),
        build_tcp(control_endpoint, VOICE_ENDPOINT, ACK, 1, 500),
    ]
    mirror_until_established(cluster, "tracker-1", 40000, segments)
    wait_until(lambda: all(node["session_count"] == 1 for node in cluster.get_nodes().values()))
    assert [start_voice_flow(cluster, "tracker-1", port) for port in range(50000, 50005)] == ["strong"] * 4 + ["weak"]


def test_the_limit_holds_when_another_tracker_owns_the_address(cluster: LocalCluster) -> None:
    reach_companion_limit(cluster)
    for number in (1, 2, 3):
        cluster.run("drain", f"tracker-{number}")
        assert start_voice_flow(cluster, f"tracker-{number % 3 + 1}", 51000 + number) == "weak"
        cluster.run("drain", f"tracker-{number}", "--resume")
        cluster.wait_until_ready()


def test_the_limit_holds_after_the_trackers_restart(cluster: LocalCluster) -> None:
    def restart_tracker(name: str) -> None:
        pid = cluster.get_nodes()[name]["pid"]
        os.kill(pid, signal.SIGTERM)
        wait_until(lambda: cluster.get_nodes()[name]["pid"] not in (None, pid))
        cluster.wait_until_ready()

    reach_companion_limit(cluster)
    for number in (1, 2, 3):  # Any of them may own the address.
        restart_tracker(f"tracker-{number}")
    start_voice_flow(cluster, "tracker-1", 51000)
    sessions = cluster.run_json("sessions", "list", "--client", CLIENT)["sessions"]
    companion_count = sum((session["protocol"], session["proof"]) == ("udp", "strong") for session in sessions)
    assert companion_count <= 4


def test_upgraded_companions_count_at_another_tracker(cluster: LocalCluster) -> None:
    services = 'services = ["tcp/64738", "udp/64738:mumble"]'
    cluster.push_rules(f'[[protected]]\nprefix = "198.51.100.0/24"\nmode = "observe"\n{services}')
    ports = range(50000, 50004)
    assert "strong" not in {start_voice_flow(cluster, "tracker-1", port) for port in ports}
    client = (int(CLIENT), 40000)
    segments = [build_tcp(VOICE_ENDPOINT, client, ACK, 500), build_tcp(client, VOICE_ENDPOINT, ACK, 1, 500)]
    mirror_until_established(cluster, "tracker-1", 40000, segments)
    wait_until(lambda: {start_voice_flow(cluster, "tracker-1", port) for port in ports} == {"strong"})
    for number in (1, 2, 3):
        cluster.run("drain", f"tracker-{number}")
        if start_voice_flow(cluster, f"tracker-{number % 3 + 1}", 51000 + number) == "strong":
            pytest.fail(f"{CLIENT} has a fifth companion session after the drain of tracker-{number}")
        cluster.run("drain", f"tracker-{number}", "--resume")
        cluster.wait_until_ready()
