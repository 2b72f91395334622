"""A loopback cluster with a player and a router, and the faults that its monitoring must reveal."""

import contextlib
import itertools
import os
import re
import signal
import socket
import time
import urllib.request
from pathlib import Path

from feed_server import run_feed_server
from floods import FLOODS, send_flood
from local_cluster import wait_until
from probe_network import ACK, CLIENT, SERVER, SYN, Network, build_tcp_packet

CLIENT_PORT = 40000
MAX_SESSIONS = 1000


def read_metrics(url: str) -> str:
    with urllib.request.urlopen(f"{url}/metrics", timeout=5) as response:
        return response.read().decode()


class Site:
    """A cluster with one session that sends and is mirrored between scrapes."""

    def __init__(self, cluster, router) -> None:
        self.cluster, self.router = cluster, router
        self.repeat_fault = lambda: None
        self.has_small_buffers = False  # Replaces the real gauge, which depends on the machine's net.core.rmem_max.
        self.network = Network(cluster)
        self.network.establish_session(CLIENT_PORT)
        self.nodes = cluster.get_nodes()
        self.urls = {name: cluster.get_monitor_url(name) for name in self.nodes}
        self.mirrored_directions = [True, False]
        self.stopped_names: set[str] = set()
        self.scrapes: list[dict[str, str]] = []

    def send_signal(self, name: str, number: int) -> None:
        os.kill(self.nodes[name]["pid"], number)
        (self.stopped_names.add if number == signal.SIGSTOP else self.stopped_names.discard)(name)

    def record_scrapes(self, count: int) -> None:
        for _ in range(count):
            self.network.send_packet(self.nodes["filter-1"], build_tcp_packet(CLIENT_PORT, ACK, 1001, 5001, True))
            for is_inbound in self.mirrored_directions:
                self.network.send_packet(self.nodes["tracker-1"], build_tcp_packet(CLIENT_PORT, ACK, 1, 1, is_inbound))
            self.repeat_fault()
            time.sleep(0.1)
            samples = {}
            for name, url in self.urls.items():
                is_up = name not in self.stopped_names
                lines = [f'up{{node="{name}"}} {int(is_up)}', *(read_metrics(url).splitlines() if is_up else [])]
                for series, value in (line.rsplit(" ", 1) for line in lines if not line.startswith("#")):
                    if "small_receive_buffer" in series:
                        value = self.has_small_buffers
                    samples[series.replace("{", f'{{job="seawall",instance="{name}",', 1)] = repr(float(value))
            self.scrapes.append(samples)

    def wait_for_counter(self, name: str, counter: str) -> None:
        wait_until(lambda: self.cluster.get_nodes()[name].get("counters", {}).get(counter), 90)


def pause_filter(site: Site) -> None:
    site.send_signal("filter-2", signal.SIGSTOP)


def lose_filter(site: Site) -> None:
    pause_filter(site)
    wait_until(lambda: site.cluster.get_nodes()["filter-1"]["is_holding"])


def pause_two_trackers(site: Site) -> None:
    for name in ("tracker-2", "tracker-3"):
        site.send_signal(name, signal.SIGSTOP)
    wait_until(lambda: not any(node.get("has_quorum") for node in site.cluster.get_nodes().values()))


def cut_mirror(site: Site) -> None:
    site.mirrored_directions = []


def cut_outbound_mirror(site: Site) -> None:
    site.mirrored_directions = [True]


def repeat_session_packets(site: Site, name: str) -> None:
    packet = build_tcp_packet(CLIENT_PORT, ACK, 1001, 5001, True)
    site.repeat_fault = lambda: [site.network.send_packet(site.nodes[name], packet) for _ in range(200)]


def bypass_filters_at_router(site: Site) -> None:
    repeat_session_packets(site, "tracker-1")


def omit_link_from_mirror(site: Site) -> None:
    repeat_session_packets(site, "filter-1")


def fill_table(site: Site) -> None:
    rows = [f"tcp,{CLIENT},{2000 + index},{SERVER},22,strong,tcp\n" for index in range(MAX_SESSIONS * 95 // 100)]
    path = site.cluster.directory / "sessions.csv"
    path.write_text("protocol,client,client_port,server,server_port,proof,timeout_class\n" + "".join(rows))
    site.cluster.run("sessions", "import", path)


def push_rules_to_unwritable_disk(site: Site) -> None:
    rule_file = site.cluster.directory / "data/filter-2/rules"
    rule_file.unlink()
    (rule_file / "subdirectory").mkdir(parents=True)
    path = site.cluster.directory / "rules.toml"
    path.write_text(path.read_text().replace("version = 1", "version = 2"))
    site.cluster.run("rules", "push", path)
    site.wait_for_counter("filter-2", "disk_errors")


def overflow_sockets(site: Site) -> None:
    # The kernel doubles the 256 MiB that a filter requests, and the 64 MiB of a tracker.
    for name, packet_count in (("filter-2", 10_000), ("tracker-3", 4000)):
        site.send_signal(name, signal.SIGSTOP)
        for _ in range(packet_count):
            site.network.send_packet(site.nodes[name], bytes(60000))
        site.send_signal(name, signal.SIGCONT)
        site.wait_for_counter(name, "socket_drops")


def pause_every_node(site: Site) -> None:
    for name in site.nodes:
        site.send_signal(name, signal.SIGSTOP)


def stop_router(site: Site) -> None:
    site.router.is_enabled = False
    wait_until(lambda: not any(node["connected_router_count"] for node in site.cluster.get_nodes().values()))


def slow_router_down(site: Site) -> None:
    site.router.receive_interval_microseconds = 300_000
    wait_until(lambda: site.cluster.get_nodes()["filter-1"]["bfd_detection_seconds"] >= 0.9)


def restart_filter(site: Site, signal_number: int, name: str = "filter-2") -> None:
    site.send_signal(name, signal_number)
    wait_until(lambda: site.cluster.get_nodes()[name]["pid"] not in (None, site.nodes[name]["pid"]))
    site.cluster.wait_until_ready()


def crash_filter(site: Site) -> None:
    restart_filter(site, signal.SIGKILL)


def break_next_hop(site: Site, names: tuple[str, ...] = ("filter-2",)) -> None:
    """The kernel refuses to send to the broadcast address of loopback."""
    path = site.cluster.directory / "cluster.toml"
    path.write_text(path.read_text().replace('next_hop = "127.0.0.1', 'next_hop = "127.255.255.255'))
    for name in names:
        restart_filter(site, signal.SIGTERM, name)
    packet = build_tcp_packet(CLIENT_PORT, ACK, 1001, 5001, True)
    site.repeat_fault = lambda: [site.network.send_packet(site.nodes[name], packet) for name in names * 200]


def break_every_next_hop(site: Site) -> None:
    break_next_hop(site, ("filter-1", "filter-2"))


def report_small_buffers(site: Site) -> None:
    site.has_small_buffers = True


def flood_with_invalid_webhook(site: Site) -> None:
    (site.cluster.directory / "secrets/webhook.url").write_text("not a URL")
    send_flood(site.cluster, FLOODS["udp"], packets_per_second=5000, seconds=2)
    wait_until(lambda: site.cluster.get_nodes()["tracker-1"]["counters"]["webhook_failures"] >= 3)


def saturate_uplink(site: Site) -> None:
    with (site.cluster.directory / "cluster.toml").open("a") as file:
        file.write('\n[[uplink]]\nname = "transit"\ncapacity = "10 kbit/s"\n')
    site.send_signal("tracker-1", signal.SIGKILL)  # The supervisor restarts it, and it reads the file.
    repeat_session_packets(site, "filter-1")

    def is_saturation_reported() -> bool:
        site.repeat_fault()
        return "the uplink transit is saturated" in site.cluster.run("status", expected_exit_code=None).stdout

    wait_until(is_saturation_reported, 90)


def break_feed(site: Site) -> None:
    with run_feed_server() as feed:
        feed.body = "198.18.0.1"
        push_changed_rules(site, r"^\[timeouts\]", f'[lists.feed]\nurl = "{feed.url}"\nrefresh = "1s"\n[timeouts]')
    wait_until(lambda: site.cluster.run_json("rules", "lists")["lists"][0].get("error"))


def push_changed_rules(site: Site, pattern: str, replacement: str) -> None:
    path = site.cluster.directory / "rules.toml"
    text = site.cluster.run("rules", "show").stdout.replace("version = 1", "version = 2", 1)
    path.write_text(re.sub(pattern, replacement, text, flags=re.MULTILINE))
    if site.cluster.run("rules", "push", path, expected_exit_code=None).returncode != 0:
        site.cluster.run("rules", "push", path, "--confirm")


def push_observe_mode(site: Site) -> None:
    push_changed_rules(site, '^mode = "enforce"', 'mode = "observe"')


def bypass_filter(site: Site) -> None:
    site.cluster.run("bypass", "on", "--name", "filter-2")


def stop_last_filter(site: Site) -> None:
    site.cluster.run("drain", "filter-2")
    site.send_signal("filter-1", signal.SIGTERM)


def mirror_to_one_tracker(site: Site) -> None:
    ports = iter(range(2000, 60000))

    def is_mirror_reported_silent() -> bool:
        for port in itertools.islice(ports, 10):
            for fields in ((SYN, 1, 0, True), (SYN | ACK, 5, 2, False), (ACK, 2, 6, True)):
                site.network.send_packet(site.nodes["tracker-1"], build_tcp_packet(port, *fields))
        return site.cluster.get_nodes()["tracker-2"]["is_mirror_silent"]

    wait_until(is_mirror_reported_silent)


def corrupt_table_memory(site: Site) -> None:
    """Flips a port bit in each slot-shaped copy of the session in the memory of the test's own filter."""
    address_word = socket.inet_aton(SERVER)[::-1] + socket.inet_aton(CLIENT)[::-1]
    slot = re.compile(re.escape(CLIENT_PORT.to_bytes(2, "little")) + b".{4}" + re.escape(address_word), re.DOTALL)
    process = Path(f"/proc/{site.nodes['filter-2']['pid']}")
    with open(process / "mem", "r+b", buffering=0) as memory:
        for start, end in re.findall(r"^(\w+)-(\w+) rw-[ps]", (process / "maps").read_text(), re.MULTILINE):
            if (size := int(end, 16) - int(start, 16)) > 1 << 28:
                continue
            with contextlib.suppress(OSError):
                for match in slot.finditer(os.pread(memory.fileno(), size, int(start, 16))):
                    os.pwrite(memory.fileno(), bytes([match[0][0] ^ 1]), int(start, 16) + match.start())
    site.wait_for_counter("filter-2", "digest_mismatches")
