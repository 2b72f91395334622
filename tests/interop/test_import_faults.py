"""The reply to an import whose batch cannot leave the primary."""

import contextlib
import http.client
import ipaddress
import json
import socket
import struct
import tomllib
from pathlib import Path

from linked_cluster import LinkedCluster, open_socket

SESSION_COUNT = 200
VOTERS = ("tracker-1", "tracker-2", "tracker-3")


def send_import(cluster: LinkedCluster, admin_address: str) -> tuple[int, bytes]:
    """Imports SESSION_COUNT strong TCP sessions, in the encoding of docs/formats.md."""
    state_bits = 22 | 40000 << 16 | 1 << 32 | 2 << 34 | 1 << 36
    server, first_client = (int(ipaddress.ip_address(text)) for text in ("198.51.100.7", "203.0.113.1"))
    body = b"".join(struct.pack("<QII", state_bits, server, first_client + index) for index in range(SESSION_COUNT))
    headers = {"Authorization": f"Bearer {(cluster.directory / 'secrets/admin.token').read_text().strip()}"}
    connection = http.client.HTTPConnection(admin_address)
    connection.sock = open_socket(cluster.machine, socket.AF_INET, socket.SOCK_STREAM)
    connection.sock.settimeout(60)
    connection.sock.connect((connection.host, connection.port))
    connection.request("POST", "/v1/sessions/import?format=1", body, headers)
    with connection.getresponse() as response:
        return response.status, response.read()


def test_an_import_confirms_no_session_that_only_its_node_holds(tmp_path: Path) -> None:
    with contextlib.ExitStack() as cleanup:
        cluster = LinkedCluster(tmp_path, cleanup)
        cluster.start()
        nodes = {node["name"]: node for node in tomllib.loads((cluster.directory / "cluster.toml").read_text())["node"]}
        primary = cluster.get_status("filter-1")["primary"]
        backup_ports = ", ".join(nodes[name]["peer_address"].split(":")[1] for name in VOTERS if name != primary)
        # Polls and ticks pass this MTU black hole, but no message with all of the sessions.
        cluster.machine.run_script(
            f"""nft add table inet faults
            nft add chain inet faults input '{{ type filter hook input priority 0; }}'
            nft add rule inet faults input tcp dport '{{ {backup_ports} }}' meta length gt 2000 drop"""
        )
        status, reply = send_import(cluster, nodes[primary]["admin_address"])
        assert status in (200, 503), reply
        session_counts = sorted(cluster.get_status(name)["session_count"] for name in VOTERS)
        assert status == 503 or json.loads(reply)["established_count"] <= session_counts[-1], (reply, session_counts)
