#!/usr/bin/python3
"""Times the API of tenants on a loopback cluster of 3 trackers and 4 filters, with 45,000 servers of five rules each.

Requests go to random nodes, one at a time. A node replies to a change once every ready node runs it.
"""

import argparse
import contextlib
import http.client
import json
import random
import signal
import statistics
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Callable
from ipaddress import IPv4Address
from pathlib import Path
from typing import Any

from server_push import PROTECTED_PREFIX, SERVER_COUNT


def draw_source() -> str:
    return str(IPv4Address(random.randrange(0x4000_0000, 0x6000_0000)))


def draw_rules() -> list[dict[str, Any]]:
    return [
        {"name": "banned", "action": "block", "source": [draw_source(), draw_source()]},
        {"name": "rcon", "action": "deny", "protocol": "tcp", "source_not": [draw_source()]},
        {"action": "deny", "source": [draw_source()]},
        {"action": "deny", "source_port": [19, "1900-1901"]},
        {"action": "deny", "length": "1400-65535"},
    ]


def describe_server(index: int, port: int) -> dict[str, Any]:
    addresses = [{"address": str(PROTECTED_PREFIX[index // 10]), "services": [f"udp/{port}", f"tcp/{port}"]}]
    return {"name": f"server-{index}", "tenant": f"tenant-{index // 2}", "addresses": addresses}


def append_customers(directory: Path, prefix_count: int) -> None:
    (directory / "denied.txt").write_text("".join(f"{draw_source()}\n" for _ in range(prefix_count)))
    with (directory / "rules.toml").open("a") as rules:
        rules.write('\n[[rule]]\naction = "deny"\nsource = "@denied"\n[lists.denied]\nfiles = ["denied.txt"]\n')
        for index in range(SERVER_COUNT):
            server = describe_server(index, 27015 + index % 10)
            name, (entry,) = server["name"], server["addresses"]
            rules.write(
                f'[[server]]\nname = "{name}"\naddress = "{entry["address"]}"\nservices = {entry["services"]}\n'
                f'[[customer]]\nserver = "{name}"\ntenant = "{server["tenant"]}"\nassigned = "2020-01-01T00:00:00Z"\n'
                f"rules_version = 1\nrules = '{json.dumps(draw_rules())}'\n"
            )


def time_requests(directory: Path, request_count: int) -> None:
    nodes = tomllib.loads((directory / "cluster.toml").read_text())["node"]
    admin_token = (directory / "secrets/admin.token").read_text().strip()

    def send_request(method: str, path: str, body: object = None, token: str = admin_token) -> Any:
        with contextlib.closing(http.client.HTTPConnection(random.choice(nodes)["admin_address"])) as connection:
            text = None if body is None else json.dumps(body)
            connection.request(method, path, text, {"Authorization": f"Bearer {token}"})
            reply = json.load(connection.getresponse())
        assert "error" not in reply and reply.get("changed", True), reply
        return reply

    def print_latencies(name: str, send: Callable[[int], object]) -> None:
        latencies = []
        for index in random.sample(range(SERVER_COUNT), request_count):
            start_time = time.monotonic()
            send(index)
            latencies.append(1000 * (time.monotonic() - start_time))
        print(f"{name}: median {statistics.median(latencies):.0f} ms, maximum {max(latencies):.0f} ms", flush=True)

    def create_and_revoke_token(index: int) -> None:
        send_request("POST", "/v1/tokens", {"name": f"token-{index}", "tenant": "tenant-0"})
        send_request("DELETE", f"/v1/tokens/token-{index}")

    token = send_request("POST", "/v1/tokens", {"name": "panel", "tenant": "tenant-0"})["token"]
    print_latencies(
        "PUT rules", lambda index: send_request("PUT", f"/v1/servers/server-{index}/rules", {"rules": draw_rules()})
    )
    print_latencies(
        "PUT server",
        lambda index: send_request("PUT", f"/v1/servers/server-{index}", describe_server(index, 28015 + index % 10)),
    )
    print_latencies("create and revoke a token", create_and_revoke_token)
    print_latencies("search", lambda index: send_request("GET", f"/v1/servers?search=server-{index}&limit=50"))
    print_latencies("a tenant's servers", lambda _: send_request("GET", "/v1/servers", token=token))
    print_latencies("a tenant's rules", lambda _: send_request("GET", "/v1/servers/server-0/rules", token=token))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=Path("build/seawall"))
    parser.add_argument("--request-count", type=int, default=100)
    parser.add_argument("--prefix-count", type=int, default=100_000, help="in the site's deny list")
    arguments = parser.parse_args()
    program = arguments.program.resolve()
    with tempfile.TemporaryDirectory() as parent:
        directory = Path(parent) / "site"
        subprocess.check_output([program, "init", directory, "--protect", str(PROTECTED_PREFIX)])
        append_customers(directory, arguments.prefix_count)
        with subprocess.Popen([program, "up", "--cluster", directory], stdout=subprocess.DEVNULL) as supervisor:
            try:
                subprocess.check_output([program, "status", "--wait", "120", "--cluster", directory])
                time_requests(directory, arguments.request_count)
            finally:
                supervisor.send_signal(signal.SIGINT)


if __name__ == "__main__":
    main()
