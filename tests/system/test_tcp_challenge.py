"""Unmodified Linux clients pass the TCP challenge during a SYN flood.

client namespace --TUN--> relay --VXLAN--> filter --VXLAN--> relay --TUN--> server namespace
        ^                   ^ spoofed SYNs    | challenges                         |
        +-------------------------------------+------------------------------------+
"""

import ctypes
import fcntl
import itertools
import os
import select
import signal
import socket
import struct
import subprocess
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from typing import Any

import pytest
from local_cluster import LocalCluster, wait_until
from packets import SERVER, build_ipv4
from probe_network import Network

CLONE_NEWNET = 0x40000000
TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_PACKET_INFO = 0x1001
PORT = 25565
CLIENT_COUNT = 5
RULES = f"""
limits.default.flows_per_second = 20
[[protected]]
prefix = "198.51.100.0/24"
services = ["tcp/{PORT}"]
[[server]]
address = "2001:db8:5ea::10"
services = ["tcp/{PORT}"]
[[protected]]
prefix = "2001:db8:5ea::/48"
"""


class Host:
    """A network namespace with one TUN device. Its one thread is in the namespace, and so is what that creates."""

    def __init__(self, stack: ExitStack, *addresses: str) -> None:
        self.executor = stack.enter_context(ThreadPoolExecutor(max_workers=1))
        if self.call(ctypes.CDLL(None).unshare, CLONE_NEWNET) != 0:
            pytest.skip("creating a network namespace needs CAP_SYS_ADMIN")
        self.device = self.call(os.open, "/dev/net/tun", os.O_RDWR)
        stack.callback(os.close, self.device)
        self.call(fcntl.ioctl, self.device, TUNSETIFF, struct.pack("16sH", b"tun0", IFF_TUN_WITHOUT_PACKET_INFO))
        default_route = "::/0" if ":" in addresses[0] else "0.0.0.0/0"
        additions = (f"address add {address} dev tun0" for address in addresses)
        for command in ("link set tun0 up", *additions, f"route add {default_route} dev tun0"):
            self.call(subprocess.check_call, ["ip", *command.split()])

    def call(self, function: Callable[..., Any], *arguments: object) -> Any:
        return self.executor.submit(function, *arguments).result()


def build_spoofed_syn(number: int, server: str) -> bytes:
    segment = struct.pack("!2H2I2B3H", 1024, PORT, number, 0, 0x50, 0x02, 65535, 0, 0)
    if ":" not in server:
        return build_ipv4(socket.inet_ntoa(struct.pack("!I", 0x0A000000 + number)), server, socket.IPPROTO_TCP, segment)
    header = struct.pack("!IHBB", 6 << 28, len(segment), socket.IPPROTO_TCP, 64)
    return header + struct.pack("!2Q", 0x20010DB800090000, number) + socket.inet_pton(socket.AF_INET6, server) + segment


def relay_packets(
    router: Network, client: Host, server: Host, server_address: str, is_stopping: threading.Event
) -> None:
    """Sends spoofed SYNs throughout, and ten just before each client packet, so that no client finds a free token."""
    numbers = itertools.count()
    while not is_stopping.is_set():
        readable, _, _ = select.select([router.socket, client.device, server.device], [], [], 0.002)
        if not readable or client.device in readable:
            router.send_to_first_filter(*(build_spoofed_syn(next(numbers), server_address) for _ in range(10)))
        if client.device in readable:
            router.send_to_first_filter(os.read(client.device, 2000))
        if server.device in readable:
            os.write(client.device, os.read(server.device, 2000))
        if router.socket in readable:
            packet = router.socket.recv(2000)[22:]
            for host in (client, server):  # Each kernel discards what is not addressed to it.
                os.write(host.device, packet)


@pytest.mark.parametrize(
    ("client_template", "server_address"), [("192.0.2.{}", SERVER), ("2001:db8:{}::1", "2001:db8:5ea::10")]
)
@pytest.mark.parametrize("address_count", [CLIENT_COUNT, 1])
def test_linux_clients_connect_during_a_syn_flood(
    create_cluster: Callable[..., LocalCluster], client_template: str, server_address: str, address_count: int
) -> None:
    client_addresses = [client_template.format(1 + index) for index in range(address_count)]
    family = socket.AF_INET6 if ":" in server_address else socket.AF_INET
    with ExitStack() as stack:
        client, server = Host(stack, *client_addresses), Host(stack, server_address)
        cluster = create_cluster("--filters", 1).start()
        cluster.push_rules(RULES)
        router = stack.enter_context(Network(cluster))
        listener = stack.enter_context(server.call(lambda: socket.create_server(("", PORT), family=family)))
        listener.settimeout(30)
        is_stopping = threading.Event()
        relay = threading.Thread(target=relay_packets, args=(router, client, server, server_address, is_stopping))
        relay.start()
        stack.callback(relay.join)
        stack.callback(is_stopping.set)

        def get_counters() -> Any:
            return cluster.get_nodes()["filter-1"]["counters"]

        wait_until(lambda: get_counters()["packets_challenged"] > 100)
        for index in range(CLIENT_COUNT):
            source = (client_addresses[index % address_count], 0)
            connection = stack.enter_context(client.call(socket.create_connection, (server_address, PORT), 30, source))
            connection.sendall(b"hello")
            assert stack.enter_context(listener.accept()[0]).recv(5) == b"hello"
        assert get_counters()["dropped"]["challenge_answer"] >= CLIENT_COUNT
        # One address has an allowance of four. Its fifth connection passes with the lowest rank.
        assert get_counters()["forwarded"]["admitted_verified"] == min(CLIENT_COUNT, 4 * address_count)


@pytest.mark.parametrize("stop_signal", [signal.SIGINT, signal.SIGKILL], ids=["stop", "crash"])
def test_the_only_filter_keeps_a_challenge_answer_across_its_restart(
    create_cluster: Callable[..., LocalCluster], request: pytest.FixtureRequest, stop_signal: signal.Signals
) -> None:
    cluster = create_cluster("--filters", 1).start()
    cluster.push_rules(RULES.replace("flows_per_second = 20", "flows_per_second = 1"))
    client = "192.0.2.1"
    numbers = itertools.count()

    def build_segment(sequence: int, flags: int) -> bytes:
        segment = struct.pack("!2H2I2B3H", 40000, PORT, sequence, 0, 0x50, flags, 65535, 0, 0)
        return build_ipv4(client, SERVER, socket.IPPROTO_TCP, segment)

    def send_syn_in_a_flood(router: Network) -> bytes:
        """Returns the filter's output for the client's SYN: that SYN or a challenge."""
        router.send_to_first_filter(
            *(build_spoofed_syn(next(numbers), SERVER) for _ in range(20)), build_segment(7, 0x02)
        )
        while socket.inet_aton(client) not in (packet := router.socket.recv(2000)[22:])[12:20]:
            pass
        return packet

    with Network(cluster) as router:
        challenge = send_syn_in_a_flood(router)
        assert challenge[16:20] == socket.inet_aton(client)
        router.send_to_first_filter(build_segment(int.from_bytes(challenge[28:32]), 0x04))
        wait_until(lambda: cluster.get_nodes()["filter-1"]["counters"]["dropped"]["challenge_answer"] == 1)
        pid = cluster.get_nodes()["filter-1"]["pid"]
        os.kill(pid, stop_signal)
        wait_until(lambda: cluster.get_nodes().get("filter-1", {}).get("pid", pid) != pid)
        cluster.wait_until_ready()
        if stop_signal == signal.SIGKILL:
            reason = "only a filter that stops stores its challenge answers"
            request.applymarker(pytest.mark.xfail(raises=AssertionError, strict=True, reason=reason))
        assert send_syn_in_a_flood(router) == build_segment(7, 0x02)
