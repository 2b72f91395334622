"""Three sites on one bridge. Packets between two sites pass a TUN device, behind which a process delays them."""

import fcntl
import heapq
import itertools
import os
import select
import socket
import struct
import time
from contextlib import suppress
from multiprocessing.synchronize import Event
from pathlib import Path

from .kernel_client import IFF_NO_PI, IFF_TUN, TUN_PATH, TUNSETIFF
from .network import ROUTER_HOST, Network, run_script
from .router import STALL_THRESHOLD

ROUTER_HOSTS = {"east": ROUTER_HOST, "west": "172.31.0.2", "north": "172.31.0.3"}
# The manual allows 60 ms, and the relay adds a little.
ROUND_TRIP_TIMES = {("east", "west"): 0.01, ("west", "north"): 0.03, ("east", "north"): 0.059}
KERNEL_SETTINGS = {"ip_forward": 1, "conf/all/rp_filter": 0, "conf/backbone/rp_filter": 0}


class SiteNetwork(Network):
    """`names` go to the sites in turn. The first three must be the voters."""

    def __init__(self, directory: Path, names: list[str]) -> None:
        super().__init__(directory, names)
        self.router_hosts = ROUTER_HOSTS
        self.sites = dict(zip(names, itertools.cycle(ROUTER_HOSTS), strict=False))
        self.descriptor = os.open(TUN_PATH, os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(self.descriptor, TUNSETIFF, struct.pack("16sH22x", b"backbone", IFF_TUN | IFF_NO_PI))
        lines = [f"address replace {host}/24 dev site" for host in ROUTER_HOSTS.values()]
        lines += ["link set backbone txqueuelen 30000 up", "route add default dev backbone table 100"]
        run_script(["ip", "-batch", "-"], "\n".join([*lines, "rule add iif site lookup 100\n"]))
        for key, value in KERNEL_SETTINGS.items():
            Path("/proc/sys/net/ipv4", key).write_text(str(value))
        for name, site in self.sites.items():
            remote_hosts = (host for peer, host in self.hosts.items() if self.sites[peer] != site)
            script = "".join(f"route add {host} via {ROUTER_HOSTS[site]}\n" for host in remote_hosts)
            run_script([*self.get_command_prefix(name), "ip", "-batch", "-"], script)

    def compute_delays(self) -> dict[bytes, float]:
        """Returns the one-way delay by the source and destination addresses of an IPv4 header."""
        return {
            socket.inet_aton(self.hosts[source]) + socket.inet_aton(self.hosts[target]): round_trip_time / 2
            for pair, round_trip_time in ROUND_TRIP_TIMES.items()
            for source, target in itertools.permutations(self.hosts, 2)
            if {self.sites[source], self.sites[target]} == set(pair)
        }

    def relay_packets(self, stop: Event) -> list[tuple[float, float]]:
        """Returns the periods in which this process was not scheduled."""
        with suppress(PermissionError):
            os.nice(-15)
        delays, stalls, previous_time = self.compute_delays(), [], time.monotonic()
        queue: list[tuple[float, int, bytes]] = []
        packet_numbers = itertools.count()
        while not stop.is_set():
            timeout = min(0.005, max(0, queue[0][0] - time.monotonic())) if queue else 0.005
            select.select([self.descriptor], [], [], timeout)
            now = time.monotonic()
            if now - previous_time > STALL_THRESHOLD:
                stalls.append((previous_time, now))
            previous_time = now
            with suppress(BlockingIOError):
                while True:
                    packet = os.read(self.descriptor, 2048)
                    if delay := delays.get(packet[12:20]):
                        heapq.heappush(queue, (now + delay, next(packet_numbers), packet))
            while queue and queue[0][0] <= now:
                os.write(self.descriptor, heapq.heappop(queue)[2])
        return stalls
