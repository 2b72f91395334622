"""What the cases of test_admission.py share: parameters, clients, floods and measurements. Times are in seconds."""

import contextlib
import itertools
import math
import random
from collections.abc import Callable
from dataclasses import dataclass

from game_traffic import GenericProtocol, SourceProtocol, TeeworldsProtocol, UdpClient, UdpServer
from local_cluster import LocalCluster
from site_network import SiteNetwork, build_udp, format_address, get_address_range

MIN_SUCCESS_PERCENT = 99


@dataclass
class Figure:
    """A measurement and its bounds. Without bounds it is only informative."""

    name: str
    value: float
    unit: str = ""
    minimum: float = -math.inf
    maximum: float = math.inf

    def is_within_bounds(self):
        return self.minimum <= self.value <= self.maximum


def make_percentage(name, count, total_count, minimum=MIN_SUCCESS_PERCENT, maximum=math.inf):
    return Figure(name, 100 * count / max(total_count, 1), "%", minimum, maximum)


def make_join_figure(name, clients, minimum=MIN_SUCCESS_PERCENT):
    return make_percentage(name, sum(client.is_joined for client in clients), len(clients), minimum)


def format_server_rule(address, *services):
    return f'[[server]]\naddress = "{format_address(address)}"\nservices = {list(services)}\n'


@dataclass
class Case:
    """A subclass defines run_case(), which returns Figures. The rules are those of `seawall init`."""

    create_cluster: Callable[..., LocalCluster]
    protected_prefix: str = "198.18.0.0/15"
    client_prefix: str = "50.0.0.0/8"
    attacker_prefix: str = "40.0.0.0/8"
    filter_count: int = 2
    round_trip_min: float = 0.02
    round_trip_max: float = 0.06
    udp_port: int = 27015
    tcp_port: int = 25565
    profile: str = "generic"  # Or teeworlds, or source.
    client_magic: str = "47414d45"  # The first bytes of the generic protocol's messages, in hexadecimal.
    client_count: int = 200
    retry_interval: float = 1.0
    join_timeout: float = 5.0

    def __post_init__(self):
        self.server_addresses = get_address_range(self.protected_prefix)
        self.server_address = self.server_addresses[0]
        self.attacker_addresses = get_address_range(self.attacker_prefix)
        self.client_addresses = iter(random.sample(get_address_range(self.client_prefix), 10_000))
        generic = GenericProtocol(bytes.fromhex(self.client_magic))
        self.protocol = {"generic": generic, "teeworlds": TeeworldsProtocol(), "source": SourceProtocol()}[self.profile]

    @contextlib.contextmanager
    def start_network(self, rules=""):
        cluster = self.create_cluster("--protect", self.protected_prefix, "--filters", self.filter_count)
        with open(cluster.directory / "rules.toml", "a") as rules_file:
            rules_file.write(f"\n{rules}\n")
        with SiteNetwork(cluster.start(), self.protected_prefix, (self.round_trip_min, self.round_trip_max)) as network:
            yield network

    def format_game_server_rule(self):
        return format_server_rule(self.server_address, f"udp/{self.udp_port}:{self.profile}", f"tcp/{self.tcp_port}")

    def start_server(self, network, answer_period=1):
        return UdpServer(network, (self.server_address, self.udp_port), self.protocol, answer_period)

    def allocate_endpoint(self, address=None):
        return address or next(self.client_addresses), random.randrange(32768, 61000)

    def start_client(self, network, server, start_delay, address=None):
        endpoint = self.allocate_endpoint(address)
        return UdpClient(network, endpoint, server, start_delay, self.retry_interval, self.join_timeout)

    def start_clients(self, network, server, min_delay, max_delay):
        delays = [random.uniform(min_delay, max_delay) for _ in range(self.client_count)]
        return [self.start_client(network, server, delay) for delay in delays]

    def start_players(self, network, server, packets_per_second):
        players = self.start_clients(network, server, 0, 1.5)
        for player in players:
            network.schedule_call(random.uniform(0, 1), player.send_data, packets_per_second)
        return players

    def open_session(self, network, server):
        client = self.start_client(network, server, 0)
        network.run_loop(1)
        assert client.is_joined, "the first client did not join"
        session_count = network.count_sessions(server.endpoint[0], format_address(client.endpoint[0]))
        assert session_count == 1, f"the first client has {session_count} sessions, expected 1"
        return client

    def make_spoofed_sources(self):
        """Returns a function that maps a flow index to a pseudo-random endpoint in `attacker_prefix`."""
        addresses, offset = self.attacker_addresses, random.getrandbits(32)
        return lambda index: (addresses[(offset + index * 2654435761) % len(addresses)], 32768 + index * 7919 % 28000)


def start_retrying_flood(network, destination, get_source, payload, packets_per_second, retry_interval):
    """Every flow sends `payload` twice, `retry_interval` seconds apart."""
    network.start_flood(
        packets_per_second,
        lambda index: build_udp(get_source(index), destination, payload),
        retry_interval=retry_interval,
    )


def measure_delivery(name, network, server, players, duration):
    """Runs the loop, and returns the players' delivered share and the count of those with a gap over 5 s."""
    start_time = network.current_time
    server.arrival_times = {player.endpoint: [] for player in players}
    sent_count = -sum(player.sent_count for player in players)
    network.run_loop(duration)
    sent_count += sum(player.sent_count for player in players)
    timelines = [[start_time, *times, network.current_time] for times in server.arrival_times.values()]
    gap_count = sum(any(end - start > 5 for start, end in itertools.pairwise(times)) for times in timelines)
    delivered_count = sum(map(len, server.arrival_times.values()))
    # Packets that were in flight at `start_time` can raise `delivered_count` above `sent_count`.
    return make_percentage(name, min(delivered_count, sent_count), sent_count), gap_count
