"""A loopback cluster whose customers share an address, as the API and their players see it."""

import http.client
import json
import socket
import time
import tomllib
from contextlib import closing
from typing import Any

from local_cluster import LocalCluster, wait_until
from openapi_check import check_against_openapi
from packets import SERVER, build_udp, encapsulate
from probe_network import parse_socket_address

PAYLOAD = bytes(72)
PACKET_SIZE = 100


def describe_server(name: str, tenant: str, port: int, address: str = SERVER) -> dict[str, Any]:
    return {"name": name, "tenant": tenant, "addresses": [{"address": address, "services": [f"udp/{port}"]}]}


class CustomerSite:
    def __init__(self, cluster: LocalCluster) -> None:
        self.cluster = cluster
        self.nodes = {
            node["name"]: node for node in tomllib.loads((cluster.directory / "cluster.toml").read_text())["node"]
        }
        self.admin_token = (cluster.directory / "secrets/admin.token").read_text().strip()

    def send_request(
        self, path: str, token: str = "", node: str = "filter-1", method: str = "GET", body: object = None
    ) -> tuple[int, Any]:
        """Waits until the node can answer, as after a failover."""

        def request_unless_unavailable() -> tuple[int, Any] | None:
            with closing(http.client.HTTPConnection(self.nodes[node]["admin_address"], timeout=60)) as connection:
                headers = {"Authorization": f"Bearer {token or self.admin_token}"}
                connection.request(method, f"/v1/{path}", None if body is None else json.dumps(body), headers)
                response = connection.getresponse()
                return None if response.status == 503 else (response.status, json.load(response))

        status, reply = wait_until(request_unless_unavailable)
        check_against_openapi(method, f"/v1/{path}", body, status, reply)
        return status, reply

    def fetch_json(self, path: str, token: str = "", **options: Any) -> Any:
        status, reply = self.send_request(path, token, **options)
        assert status == 200, reply
        return reply

    def put_servers(self, *servers: dict[str, Any]) -> None:
        self.fetch_json("servers?confirm=1", method="POST", body={"put": list(servers)})

    def create_token(self, tenant: str) -> str:
        return self.cluster.run("tokens", "create", f"{tenant}-panel", "--tenant", tenant).stdout.strip()

    def send_packets(
        self, source: str, port: int, packet_count: int, source_port: int = 40000, filter_name: str = "filter-1"
    ) -> None:
        """Sends up to 5,000 packets per second."""
        datagram = encapsulate(build_udp(source, source_port, SERVER, port, PAYLOAD))
        with socket.socket(type=socket.SOCK_DGRAM) as sender:
            for index in range(packet_count):
                sender.sendto(datagram, parse_socket_address(self.nodes[filter_name]["packet_address"]))
                if index % 50 == 0:
                    time.sleep(0.01)
