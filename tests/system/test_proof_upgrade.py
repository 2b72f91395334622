"""Refreshes race with proof upgrades across ticks. The lab only starts the nodes and slows their commits."""

import contextlib
import json
import socket
import struct
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import pytest
from local_cluster import run_seawall, wait_until
from packets import build_ipv4, encapsulate
from probe_network import ACK, CLIENT, RST, SERVER_PORT, SYN
from scenario_runner import start_lab

SCENARIO = """
duration = "5m"
[cluster]
filters = 2
[rules]
tcp_timeout = "6s"
[[population.class]]
name = "players"
sessions = 10
[[fault]]
kind = "slow_link"
nodes = "primary"
peers = "backups"
latency = "15ms"
"""
SERVER = "198.18.0.50"
CLIENT_PORTS = range(2000, 6000)


@pytest.fixture
def cluster_directory(tmp_path: Path) -> Iterator[Path]:
    with start_lab(tmp_path, SCENARIO) as lab, contextlib.ExitStack() as cleanup:
        cleanup.callback(lab.kill)
        assert lab.stdout is not None and any("slow_link" in line for line in lab.stdout)
        yield next(tmp_path.glob("seawall-lab-*/cluster"))


def build_copy(client_port: int, flags: int, sequence: int = 0, acknowledgement: int = 0) -> bytes:
    """Returns a mirrored TCP segment. Only a SYN-ACK is outbound."""
    ends = [(CLIENT, client_port), (SERVER, SERVER_PORT)]
    source, destination = reversed(ends) if flags == SYN | ACK else ends
    segment = struct.pack("!HHIIBBHI", source[1], destination[1], sequence, acknowledgement, 5 << 4, flags, 65535, 0)
    return encapsulate(build_ipv4(source[0], destination[0], socket.IPPROTO_TCP, segment))


def test_refresh_does_not_undo_a_proof_upgrade(cluster_directory: Path) -> None:
    def run_command(*arguments: object) -> str:
        return run_seawall(*arguments, "--cluster", cluster_directory).stdout

    primary = next(
        node for node in json.loads(run_command("status", "--json", "--wait", 60))["nodes"] if node.get("is_primary")
    )
    host, port = primary["packet_address"].split(":")
    path = cluster_directory / "sessions.csv"
    rows = (f"tcp,{CLIENT},{client_port},{SERVER},{SERVER_PORT},weak,tcp\n" for client_port in CLIENT_PORTS)
    path.write_text("protocol,client,client_port,server,server_port,proof,timeout_class\n" + "".join(rows))
    run_command("sessions", "import", path)
    with socket.socket(type=socket.SOCK_DGRAM) as mirror:
        mirror.connect((host, int(port)))
        for index, client_port in enumerate(CLIENT_PORTS):
            for fields in ((SYN, 1, 0), (SYN | ACK, 5, 2), (ACK, 2, 6)):
                mirror.send(build_copy(client_port, *fields))
            # A RST refreshes its session but proves nothing.
            uncommitted_ports = [CLIENT_PORTS[index - 10], CLIENT_PORTS[index - 20]]
            keepalive_ports = CLIENT_PORTS[index % 1000 :: 1000]
            for refreshed_port in (*uncommitted_ports, *keepalive_ports):
                mirror.send(build_copy(refreshed_port, RST))
            time.sleep(0.001)

    def count_proof_levels() -> Counter[str]:
        run_command("sessions", "export", path)
        return Counter(row.split(",")[5] for row in path.read_text().splitlines() if f",{CLIENT}," in row)

    # Each flow's owner submits its upgrade, so they arrive in any order. No further packet could repeat a lost one.
    wait_until(lambda: count_proof_levels() == {"strong": len(CLIENT_PORTS)}, 5)
