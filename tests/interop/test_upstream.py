"""Diversion on demand and upstream escalation, behind the generated router set-up, with real clients.

It prints how long each step took, and asserts no time.
"""

import contextlib
import json
import os
import re
import signal
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Any

import upstream_provider
from applications import start_clients, start_servers
from local_cluster import REPOSITORY, SEAWALL, wait_until
from namespace import Process
from routed_site import CLIENT_ADDRESSES, IPV6_SERVER, SERVICES, TCP_SERVER, UDP_SERVER, RoutedSite
from router_setup import bind_socket, find_route
from test_real_clients import require_clean_teeworlds_exit, require_progress
from upstream_provider import ROUTER_SETTINGS, Provider

CAPACITY = 10_000_000
HOLD_SECONDS = 8
CLUSTER_TABLES = f"""
[[uplink]]
name = "transit"
capacity = "10 Mbit/s"

[upstream]
flowspec = true
flowspec_hold = "{HOLD_SECONDS}s"
diversion_hold = "{HOLD_SECONDS}s"
"""
ECHO_PORT = 7777
FLOODED_SERVER = TCP_SERVER
CLOSED_PORTS = "0-3477,4434-7000,8304-65535"  # The widest ranges, as many as fit into one rule.
OWN_FLOW_PORT = 40000
REMOTE_SERVICE = "203.0.113.8"
MATCHED_PAYLOAD_SIZE = 300  # A rule for NTP reflection includes this length.


class Players:
    """UDP flows that number their packets. One thread sends and echoes, so a pause of it overflows no socket."""

    def __init__(self, site: RoutedSite) -> None:
        self.site = site
        self.servers = [bind_socket(site.servers, address, ECHO_PORT) for address in (FLOODED_SERVER, UDP_SERVER)]
        self.clients: list[socket.socket] = []
        self.payload_size = 64
        self.send_times: list[float] = []
        self.answered_indexes: set[int] = set()
        for server in self.servers:
            server.setblocking(False)
            for _ in range(5):
                self.add_player(server.getsockname()[0])
        stop = threading.Event()
        thread = threading.Thread(target=self.exchange_packets_until, args=(stop,))
        thread.start()
        site.cleanup.callback(thread.join)
        site.cleanup.callback(stop.set)

    def add_player(self, server: str, port: int = 0) -> None:
        client = bind_socket(self.site.internet, CLIENT_ADDRESSES[0], port)
        client.connect((server, ECHO_PORT))
        client.setblocking(False)
        self.clients = [*self.clients, client]

    def add_server_flow(self, port: int, remote_port: int) -> None:
        """Adds a flow that the flooded server starts from a closed port."""
        self.site.internet.run_script(f"ip address add {REMOTE_SERVICE}/24 dev eth0")
        service = bind_socket(self.site.internet, REMOTE_SERVICE, remote_port)
        client = bind_socket(self.site.servers, FLOODED_SERVER, port)
        client.connect((REMOTE_SERVICE, remote_port))
        for endpoint in (service, client):
            endpoint.setblocking(False)
        self.servers, self.clients = [*self.servers, service], [*self.clients, client]

    def exchange_packets_until(self, stop: threading.Event) -> None:
        while not stop.wait(0.02):
            for client in self.clients:
                self.send_times.append(time.monotonic())
                with contextlib.suppress(OSError):  # A refused packet counts as lost.
                    client.send((len(self.send_times) - 1).to_bytes(self.payload_size))
                with contextlib.suppress(OSError):
                    while True:
                        self.answered_indexes.add(int.from_bytes(client.recv(2000)))
            for server in self.servers:
                with contextlib.suppress(OSError):
                    while True:
                        server.sendto(*server.recvfrom(2000))

    def list_loss_times(self, start_time: float) -> list[float]:
        """Returns when the unanswered packets were sent, from `start_time` until now."""
        end_index = len(self.send_times)
        wait_until(lambda: max(self.answered_indexes.copy()) > end_index + 200)
        times = (self.send_times[index] for index in range(end_index) if index not in self.answered_indexes)
        return [send_time - start_time for send_time in times if send_time >= start_time]

    def wait_until_established(self) -> None:
        expected = {f"{CLIENT_ADDRESSES[0]}:{client.getsockname()[1]}" for client in self.clients}
        wait_until(lambda: expected <= {client for client, _ in self.site.get_proofs(CLIENT_ADDRESSES[:1])})


def start_flood(site: RoutedSite, bits_per_second: float) -> tuple[Process, float]:
    """Returns the process and the time of its first packet."""
    flood = site.internet.start_process(
        *("flood", sys.executable, Path(upstream_provider.__file__), FLOODED_SERVER, int(bits_per_second)),
        PYTHONPATH=str(REPOSITORY / "tests/system"),
    )
    return flood, float(wait_until(flood.read_log))


def run_json(site: RoutedSite, *arguments: object) -> Any:
    """`status` fails while a node is not ready, and still prints."""
    command = site.router.wrap_command(SEAWALL, *arguments, "--json", "--cluster", site.cluster_directory)
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE, timeout=60).stdout)


def list_problems(site: RoutedSite) -> str:
    return "\n".join(problem["text"] for problem in run_json(site, "status")["protection"]["problems"])


def list_active(site: RoutedSite, kind: str) -> list[Any]:
    announcements = run_json(site, "upstream", "list")["announcements"]
    return [entry for entry in announcements if entry["is_active"] and entry["kind"] == kind]


def is_diverted(site: RoutedSite, server: str) -> bool:
    return "dev filters" in find_route(site, f"{server} from {CLIENT_ADDRESSES[':' in server]} iif uplink")


def read_refusal(site: RoutedSite, *arguments: object) -> str:
    command = site.router.wrap_command(SEAWALL, *arguments, "--cluster", site.cluster_directory)
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode == 1, result
    return result.stderr


def check_diversion(site: RoutedSite, players: Players) -> None:
    assert not any(is_diverted(site, server) for server in (FLOODED_SERVER, UDP_SERVER, IPV6_SERVER))
    flood, start_time = start_flood(site, 0.3 * CAPACITY)
    wait_until(lambda: is_diverted(site, FLOODED_SERVER))
    print(f"diverted after {time.monotonic() - start_time:.2f} s")
    (diversion,) = list_active(site, "diversion")
    (attack,) = run_json(site, "attacks", diversion["attack_id"])["attacks"]
    assert (attack["target"], attack["vectors"][0]["name"]) == (f"{FLOODED_SERVER} other", "ntp_reflection")
    wait_until(lambda: run_json(site, "attacks", attack["id"])["attacks"][0]["stopped_packets"] > 0)
    assert not is_diverted(site, UDP_SERVER)
    (proposal,) = wait_until(lambda: run_json(site, "upstream", "list", "--dry-run")["proposals"])
    assert proposal["text"] == f"udp to {FLOODED_SERVER}/32 source-port 123 port {CLOSED_PORTS} length 200+"
    flood.stop()

    site.run_seawall("divert", IPV6_SERVER, "--dry-run")
    name, addresses = "1a2b3c4d.192.0.2.9", ("198.51.100.77", "2001:db8:5ea::77")
    for address in addresses:
        site.run_seawall("rules", "add-server", address, "udp/1", "--name", name)
    for text, expected_addresses in ((name, addresses), (f"{addresses[0]}:1", addresses[:1])):
        proposals = run_json(site, "divert", text, "--dry-run")["announcements"]
        assert tuple(re.split("[ /]", proposal["text"])[1] for proposal in proposals) == expected_addresses
    assert all(entry["id"] == diversion["id"] for entry in list_active(site, "diversion"))
    (manual,) = run_json(site, "divert", IPV6_SERVER)["announcements"]
    wait_until(lambda: is_diverted(site, IPV6_SERVER))
    site.run_seawall("upstream", "withdraw", manual["id"])
    wait_until(lambda: not is_diverted(site, IPV6_SERVER) and not is_diverted(site, FLOODED_SERVER))
    assert not re.search("bypassed|not mirrored|saturated|BGP", list_problems(site))
    assert players.list_loss_times(start_time) == []


def check_escalation(site: RoutedSite, players: Players, provider: Provider) -> None:
    assert provider.history == [set()]  # A flood below the capacity, and diversions, are not the provider's concern.
    flood, start_time = start_flood(site, 3 * CAPACITY)
    (first_rule,) = wait_until(provider.get_announcements, 60)
    rule_time = time.monotonic()
    closed_ports = CLOSED_PORTS.replace("-", "..")
    assert first_rule == f"dst {FLOODED_SERVER}/32; proto 17; dport {closed_ports}; sport 123; length 200..65535;"
    wait_until(lambda: "saturated" not in list_problems(site))
    loss_times = players.list_loss_times(start_time)
    print(f"rule applied after {rule_time - start_time:.2f} s")
    print(f"{len(loss_times)} packets lost, the last after {max(loss_times, default=0):.2f} s")

    # A new player from the reflectors' port loses nothing, and the server's own flow makes the rule narrower.
    join_time, players.payload_size = time.monotonic(), MATCHED_PAYLOAD_SIZE
    players.add_player(FLOODED_SERVER, 123)
    players.wait_until_established()
    assert players.list_loss_times(join_time) == []
    players.payload_size = 64
    players.add_server_flow(OWN_FLOW_PORT, 123)
    narrow_rule = first_rule.replace(closed_ports, f"0..3477,8304..{OWN_FLOW_PORT - 1},{OWN_FLOW_PORT + 1}..65535")
    wait_until(lambda: provider.get_announcements() == {narrow_rule})
    state_count, narrow_time = len(provider.history), time.monotonic()
    players.payload_size = MATCHED_PAYLOAD_SIZE
    refusal = read_refusal(
        site, "upstream", "announce", "flowspec", FLOODED_SERVER, "--protocol=udp", "--source-port=123"
    )
    assert re.search(r"would limit the session udp 203\.0\.113\.[78]:123", refusal)

    # The rule outlasts its first hold and the collector, although the provider hides the flood.
    (rule,) = list_active(site, "flowspec")
    os.kill(
        next(node["pid"] for node in run_json(site, "status")["nodes"] if node["name"] == "tracker-1"), signal.SIGKILL
    )
    wait_until(lambda: time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()) > rule["end"], 2 * HOLD_SECONDS)
    assert "FlowSpec rules limit traffic upstream (1)" in list_problems(site)
    assert len(provider.history) == state_count
    assert players.list_loss_times(narrow_time) == []
    assert provider.count_matched_player_packets() == 0
    flood.stop()


def check_rules_of_undiverted_addresses(site: RoutedSite, players: Players) -> None:
    assert not is_diverted(site, UDP_SERVER) and not is_diverted(site, IPV6_SERVER)
    site.run_seawall("rules", "add-server", IPV6_SERVER, *SERVICES, "--name=game")
    for rules in ([{"action": "deny", "source": "2001:db8:bad::/48"}], []):
        path = site.directory / "customer.json"
        path.write_text(json.dumps({"rules": rules}))
        site.run_seawall("rules", "customer", "game", "--set", path)
        wait_until(lambda is_expected=bool(rules): is_diverted(site, IPV6_SERVER) == is_expected)

    kicked = next(client for client in players.clients if client.getpeername()[0] == UDP_SERVER)
    start_time = time.monotonic()
    reply = site.run_seawall("sessions", "kick", "{}:{}".format(*kicked.getsockname()))
    assert "divert an on-demand address only once they match a session" in reply
    wait_until(lambda: is_diverted(site, UDP_SERVER))
    print(f"kick applied after {time.monotonic() - start_time:.2f} s")
    wait_until(lambda: players.list_loss_times(start_time))
    assert not is_diverted(site, IPV6_SERVER)


def check_fragment_rule(site: RoutedSite, players: Players) -> None:
    arguments = ("upstream", "announce", "flowspec", FLOODED_SERVER, "--protocol=udp", "--fragment", "--dry-run")
    site.run_seawall(*arguments)
    sender = players.clients[0]
    sender.send(bytes(2000))
    command = site.router.wrap_command(SEAWALL, *arguments, "--cluster", site.cluster_directory)
    wait_until(lambda: subprocess.run(command, capture_output=True, timeout=60).returncode != 0)
    assert "would limit the session udp {}:{}".format(*sender.getsockname()) in read_refusal(site, *arguments)


def check_ipv6_rule(site: RoutedSite, provider: Provider) -> None:
    (rule,) = run_json(site, "upstream", "announce", "flowspec", IPV6_SERVER, "--protocol=icmpv6")["announcements"]
    wait_until(lambda: f"dst {IPV6_SERVER}/128; next header 58; icmp type 128..255;" in provider.get_announcements())
    site.run_seawall("upstream", "withdraw", rule["id"])


def check_blackhole(site: RoutedSite, provider: Provider) -> None:
    unused_address = "198.51.100.99"
    assert "lacks `blackhole = true`" in read_refusal(site, "upstream", "announce", "blackhole", unused_address)
    site.prefix_settings += "\nblackhole = true"
    site.run_seawall("status", "--wait", 60)
    site.push_rules("enforce", [*SERVICES, f"udp/{ECHO_PORT}"])
    for kind in ("diversion", "blackhole"):
        site.run_seawall("upstream", "announce", kind, unused_address)
    wait_until(lambda: f"blackhole {unused_address}/32" in provider.get_announcements())
    assert is_diverted(site, unused_address)
    assert run_json(site, "status")["protection"]["level"] == "partial"
    site.run_seawall("upstream", "withdraw", list_active(site, "blackhole")[0]["id"])


def test_floods_are_diverted_and_escalated_without_harm_to_sessions(site: RoutedSite) -> None:
    site.router_settings = ROUTER_SETTINGS
    site.prefix_settings = 'diversion = "on_demand"'
    site.cluster_tables = CLUSTER_TABLES
    site.bfd_interval = "300ms"  # A busy machine must not cost a packet.
    provider = Provider(site.internet, CAPACITY)
    teeworlds_server = start_servers(site)
    site.deploy_seawall("enforce")
    site.push_rules("enforce", [*SERVICES, f"udp/{ECHO_PORT}"])
    players, clients = Players(site), start_clients(site)
    players.wait_until_established()
    require_progress(clients)
    wait_until(lambda: "player has entered the game" in teeworlds_server.read_log(), 90)
    wait_until(provider.is_connected)

    check_diversion(site, players)
    check_escalation(site, players, provider)
    check_blackhole(site, provider)
    check_fragment_rule(site, players)
    check_ipv6_rule(site, provider)
    check_rules_of_undiverted_addresses(site, players)
    require_progress(clients)
    require_clean_teeworlds_exit(clients["teeworlds"], teeworlds_server)
    wait_until(lambda: not provider.get_announcements(), 4 * HOLD_SECONDS)
