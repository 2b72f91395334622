"""An operator's access to a cluster on any machines: its directory, the commands and the admin API."""

import http.client
import json
import socket
import ssl
import subprocess
import time
import tomllib
from dataclasses import dataclass
from functools import cache
from ipaddress import ip_address
from multiprocessing.synchronize import Event
from pathlib import Path
from typing import Any

from .frames import Endpoint
from .record import Status

SENDER_COUNT = 16
STATUS_KEYS = "state table_version table_digest session_count rule_version is_verified under_pressure".split()


def parse_endpoint(text: str) -> Endpoint:
    host, port = text.split(":")
    return host, int(port)


@cache
def create_tls_context(certificate: str) -> ssl.SSLContext:
    """`certificate` is the only trust anchor, and names no address."""
    context = ssl.create_default_context(cadata=certificate)
    context.check_hostname = False
    return context


@dataclass
class Node:
    name: str
    role: str
    site: str  # Empty in a cluster without sites.
    peer_endpoint: Endpoint
    packet_endpoint: Endpoint
    admin_endpoint: Endpoint
    bfd_ready_endpoint: Endpoint
    bfd_usable_endpoint: Endpoint


class Cluster:
    def __init__(self, directory: Path, binary: Path) -> None:
        self.directory, self.binary = directory, binary
        config = tomllib.loads((directory / "cluster.toml").read_text())
        self.max_sessions: int = config["max_sessions"]
        self.next_hop = parse_endpoint(config["next_hop"])
        # The first router of each site.
        self.router_endpoints = {t.get("site", ""): parse_endpoint(t["bfd_address"]) for t in config["router"][::-1]}
        self.sites = sorted(self.router_endpoints)
        self.nodes: dict[str, Node] = {}
        for table in config["node"]:
            keys = "peer packet admin bfd_ready bfd_usable".split()
            endpoints = (parse_endpoint(table[f"{key}_address"]) for key in keys)
            self.nodes[table["name"]] = Node(table["name"], table["role"], table.get("site", ""), *endpoints)
        self.filters = [node.name for node in self.nodes.values() if node.role == "filter"]
        self.trackers = [node.name for node in self.nodes.values() if node.role == "tracker"]
        self.voters = [table["name"] for table in config["node"] if table.get("voter")]

    def get_server_site(self, server: bytes) -> str:
        """Returns the site at which the traffic of the address `server` is mirrored."""
        return self.sites[server[-1] % len(self.sites)]

    def open_senders(self) -> dict[str, list[socket.socket]]:
        """Returns, by node, sockets at the address of its router. Different source ports reach different workers."""
        senders: dict[str, list[socket.socket]] = {}
        for site, (host, _) in self.router_endpoints.items():
            sockets = [socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in range(SENDER_COUNT)]
            for sender in sockets:
                sender.bind((host, 0))
            senders |= {node.name: sockets for node in self.nodes.values() if node.site == site}
        return senders

    def read_secret(self, file_name: str) -> str:
        """Reads the file for each request, because a rotation replaces it."""
        return (self.directory / "secrets" / file_name).read_text().strip()

    def run_command(self, *arguments: str | Path, timeout: float = 900) -> subprocess.CompletedProcess[str]:
        command = [self.binary, *arguments, "--cluster", self.directory]
        return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=timeout)

    def open_request(
        self, name: str, path: str, body: str | None, timeout: float, token: str | None = None, method: str = ""
    ) -> http.client.HTTPResponse:
        """The default `method` is POST, or GET if `body` is None."""
        host, port = self.nodes[name].admin_endpoint
        if ip_address(host).is_loopback:
            connection = http.client.HTTPConnection(host, port, timeout=timeout)
        else:
            context = create_tls_context(self.read_secret("admin-certificate.pem"))
            connection = http.client.HTTPSConnection(host, port, timeout=timeout, context=context)
        headers = {"Authorization": f"Bearer {token or self.read_secret('admin.token')}"}
        connection.request(method or ("GET" if body is None else "POST"), path, body, headers)
        return connection.getresponse()

    def send_request(
        self, name: str, path: str, body: str | None, timeout: float, token: str | None = None, method: str = ""
    ) -> tuple[int, str]:
        """Returns the HTTP status and the body of the reply. The status is 0 without a reply."""
        try:
            with self.open_request(name, path, body, timeout, token, method) as response:
                return response.status, response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return 0, str(error)

    def get_status(self, name: str) -> dict[str, Any]:
        """Returns the node's status, which is empty if it does not answer."""
        code, body = self.send_request(name, "/v1/status", None, timeout=0.2)
        return json.loads(body) if code == 200 else {}

    def record_statuses(self, stop: Event) -> list[Status]:
        statuses = []
        while not stop.wait(0.04):
            for name in self.nodes:
                request_time = time.monotonic()
                if status := self.get_status(name):
                    statuses.append(Status(name, request_time, time.monotonic(), *(status[k] for k in STATUS_KEYS)))
        return statuses
