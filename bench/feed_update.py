#!/usr/bin/python3
"""Times updates of a feed of random IPv4 hosts on a loopback cluster, while a session sends through every filter.

An update's time runs from the start of `seawall rules update-list` until every ready filter runs the new list.
"""

import argparse
import functools
import http.server
import random
import socket
import struct
import subprocess
import tempfile
import threading
import time
import tomllib
from pathlib import Path

CLIENT, SERVER = "203.0.113.7", "198.51.100.7"
SESSION_FILE = f"""protocol,client,client_port,server,server_port,proof,timeout_class
udp,{CLIENT},40000,{SERVER},27015,strong,long
"""
FEED_RULES = '\n[lists.feed]\nurl = "{}"\n[[rule]]\nname = "listed"\naction = "deny"\nsource = "@feed"\n'
PACKET_INTERVAL_SECONDS = 0.001


class QuietHandler(http.server.SimpleHTTPRequestHandler):
    def log_message(self, *_arguments: object) -> None:
        pass


def parse_endpoint(text: str) -> tuple[str, int]:
    host, port = text.rsplit(":", 1)
    return host, int(port)


class Session(threading.Thread):
    """Plays the router and the next hop, and counts the session's packets."""

    def __init__(self, directory: Path) -> None:
        super().__init__()
        cluster = tomllib.loads((directory / "cluster.toml").read_text())
        self.filters = [parse_endpoint(node["packet_address"]) for node in cluster["node"] if node["role"] == "filter"]
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind(parse_endpoint(cluster["next_hop"]))
        self.socket.settimeout(1)
        self.stop_event = threading.Event()
        self.sent_count = self.lost_count = 0
        self.delay_seconds_max = 0.0

    def run(self) -> None:
        header = struct.pack("!BBHIBBH", 0x45, 0, 28, 0, 64, socket.IPPROTO_UDP, 0)
        packet = header + socket.inet_aton(CLIENT) + socket.inet_aton(SERVER) + struct.pack("!4H", 40000, 27015, 8, 0)
        datagram = bytes.fromhex("0800000000000100 020000000002 020000000003 0800") + packet
        while not self.stop_event.wait(PACKET_INTERVAL_SECONDS):
            for address in self.filters:
                start = time.monotonic()
                self.socket.sendto(datagram, address)
                self.sent_count += 1
                try:
                    self.socket.recv(2000)
                except TimeoutError:
                    self.lost_count += 1
                self.delay_seconds_max = max(self.delay_seconds_max, time.monotonic() - start)


def write_feed(path: Path, addresses: list[int]) -> None:
    path.write_text("".join(f"{socket.inet_ntoa(address.to_bytes(4))}\n" for address in addresses))


def measure_updates(program: Path, parent: Path, url: str, prefix_count: int, update_count: int) -> None:
    directory = parent / "site"

    def time_command(*arguments: object) -> float:
        start = time.monotonic()
        subprocess.check_output([program, *map(str, arguments), "--cluster", directory])
        return time.monotonic() - start

    # Each update replaces a hundredth of the list.
    step = max(prefix_count // 100, 1)
    addresses = random.sample(range(0x4000_0000, 0x6000_0000), prefix_count + step * update_count)
    for index in range(update_count + 1):
        write_feed(parent / f"feed-{index}.txt", addresses[index * step :][:prefix_count])
    (parent / "feed-0.txt").rename(parent / "feed.txt")
    (parent / "sessions.csv").write_text(SESSION_FILE)
    time_command("status", "--wait", 60)
    time_command("sessions", "import", parent / "sessions.csv")
    rules = (directory / "rules.toml").read_text().replace("version = 1", "version = 2", 1)
    (parent / "rules.toml").write_text(rules + FEED_RULES.format(url))
    time_command("rules", "push", parent / "rules.toml")
    session = Session(directory)
    session.start()
    try:
        for index in range(1, update_count + 1):
            (parent / f"feed-{index}.txt").rename(parent / "feed.txt")
            print(f"update {index}: {time_command('rules', 'update-list', 'feed'):.2f} s")
            print(f"block {index}: {time_command('rules', 'block', f'192.0.2.{index}', '--for', '1h'):.2f} s")
    finally:
        session.stop_event.set()
        session.join()
    print(f"{session.lost_count} of {session.sent_count} packets lost")
    print(f"longest delay: {session.delay_seconds_max * 1000:.0f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=Path("build/seawall"))
    parser.add_argument("--prefix-count", type=int, default=1_000_000)
    parser.add_argument("--update-count", type=int, default=5)
    parser.add_argument("--base-port", default="7300")
    arguments = parser.parse_args()
    program = arguments.program.resolve()
    with (
        tempfile.TemporaryDirectory() as parent,
        http.server.HTTPServer(("127.0.0.1", 0), functools.partial(QuietHandler, directory=parent)) as server,
    ):
        threading.Thread(target=server.serve_forever, daemon=True).start()
        directory = Path(parent) / "site"
        options = ["--protect", f"{SERVER}/32", "--mode", "enforce", "--base-port", arguments.base_port]
        subprocess.check_output([program, "init", directory, *options])
        with subprocess.Popen([program, "up", "--cluster", directory], stdout=subprocess.DEVNULL) as supervisor:
            try:
                url = f"http://127.0.0.1:{server.server_port}/feed.txt"
                measure_updates(program, Path(parent), url, arguments.prefix_count, arguments.update_count)
            finally:
                supervisor.terminate()


if __name__ == "__main__":
    main()
