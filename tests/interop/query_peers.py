"""Mock servers, browsers and a flood for four query protocols. Usage: query_peers.py FUNCTION ARGUMENT...

No program runs for over 10 minutes.
"""

import collections
import contextlib
import itertools
import json
import os
import random
import selectors
import signal
import socket
import struct
import sys
import time
import zlib
from dataclasses import dataclass

from peers import UDP_SEGMENT, wrap_segment
from probe_network import ENCAPSULATION

PORTS = {"a2s": 27015, "bedrock": 19132, "getinfo": 27960, "minecraft": 25565}
ECHO_PORT = 7002
SERVER_NAME = b"Mock server"
HEADER = b"\xff" * 4
RAKNET_MAGIC = bytes.fromhex("00ffff00fefefefefdfdfdfd12345678")
BROWSER_NETWORK = "198.19.0.0/16"
FLOOD_BATCH_SIZE = 10
QUERY_TIMEOUT = 2.0
LOSS_MARGIN = 0.1  # A query that is sent this close to a lost echo request met a fault of the path.


def build_query(protocol: str, nonce: bytes) -> bytes:
    return {
        "a2s": HEADER + b"TSource Engine Query\0",
        "bedrock": b"\x01" + nonce + RAKNET_MAGIC + bytes(8),
        "getinfo": HEADER + b"getinfo " + nonce,
        "minecraft": b"\xfe\xfd\x09" + nonce[:4],
    }[protocol]


def build_reply(protocol: str, query: bytes, cookie: bytes) -> bytes | None:
    if protocol == "bedrock":
        text = b"MCPE;" + SERVER_NAME + b";800;1.21.0;0;10;1;world;Survival;1;19132;19133;"
        return b"\x1c" + query[1:9] + bytes(8) + RAKNET_MAGIC + struct.pack("!H", len(text)) + text
    if protocol == "getinfo":
        command, *arguments = query[4:].split()
        settings = b"\\challenge\\" + b"".join(arguments) + b"\\hostname\\" + SERVER_NAME + b"\\sv_maxclients\\48"
        return HEADER + command.removeprefix(b"get") + b"Response\n" + settings + b"\\mapname\\map\\clients\\0\n"
    if protocol == "a2s":
        info = b"I\x11" + SERVER_NAME + b"\0map\0tf\0Team Fortress\0\xb8\x01\x00\x18\x00dl\x00\x001.0\0\0"
        replies = {b"T": info, b"U": b"D\0", b"V": b"E\1\0rule\0value\0"}
        return HEADER + (replies[query[4:5]] if query.endswith(cookie) else b"A" + cookie)
    if query[2] == 9:
        return query[2:7] + b"%d\0" % int.from_bytes(cookie, "big")
    if query[7:11] != cookie:
        return None
    if len(query) == 11:
        return query[2:7] + SERVER_NAME + b"\0SMP\0map\x000\x0020\0\xdd\x63127.0.0.1\0"
    settings = b"hostname\0" + SERVER_NAME + b"\0map\0map\0numplayers\x000\0maxplayers\x0020\0"
    return query[2:7] + b"splitnum\0\x80\0" + settings + b"\0\x01player_\0\0\0"


def serve_queries(address: str, *protocols: str) -> None:
    """Like Quake 3, the getinfo server answers only 10 queries per second."""
    os.nice(-15)  # A real server has cores of its own.
    selector, next_getinfo_time = selectors.DefaultSelector(), 0.0
    for protocol in (*protocols, "echo"):
        server = socket.socket(type=socket.SOCK_DGRAM)
        server.bind((address, PORTS.get(protocol, ECHO_PORT)))
        selector.register(server, selectors.EVENT_READ, (server, protocol))
    print("ready", flush=True)
    while True:
        for server, protocol in (key.data for key, _ in selector.select()):
            query, client = server.recvfrom(2000)
            if protocol == "getinfo":
                if time.monotonic() < next_getinfo_time:
                    continue
                next_getinfo_time = max(next_getinfo_time, time.monotonic() - 1) + 0.1
            cookie = struct.pack("!I", zlib.crc32(repr(client).encode()) >> 8)
            if reply := query if protocol == "echo" else build_reply(protocol, query, cookie):
                server.sendto(reply, client)


def send_query_flood(tunnel_address: str, server: str, pattern: str, rate: str) -> None:
    """Runs on the router, and sends `rate` queries per second and protocol from 198.18.0.0/16 into its tunnel.

    With the `pattern` "repeating", each flow sends again after 0.5 s.
    """
    os.nice(-15)
    senders = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(50)]
    batches_per_second = int(rate) // FLOOD_BATCH_SIZE
    source_port_offset = len(ENCAPSULATION) + 20
    templates = []
    for protocol, port in PORTS.items():
        payload = build_query(protocol, b"flooding")
        segment = struct.pack("!4H", 0, port, 8 + len(payload), 0) + payload
        pairs = (struct.pack("!I", 0xC6120000 + index) + socket.inet_aton(server) for index in range(1 << 16))
        templates.append(
            ([wrap_segment(p, socket.IPPROTO_UDP, segment)[:source_port_offset] for p in pairs], segment[2:])
        )
    history: collections.deque[tuple[socket.socket, list[tuple[int, bytes]]]] = collections.deque()
    due_time = start_time = time.monotonic()
    for batch_index in itertools.count():
        if pattern == "repeating" and batch_index % 2 == 1 and len(history) > batches_per_second // 4:
            sender, sources = history.popleft()
        else:
            sender = random.choice(senders)
            sources = [
                (random.getrandbits(16), struct.pack("!H", random.randrange(20_000, 65_536)))
                for _ in range(FLOOD_BATCH_SIZE)
            ]
            if pattern == "repeating":
                history.append((sender, sources))
        for headers, tail in templates:
            datagrams = [headers[index] + source_port + tail for index, source_port in sources]
            segment_size = (socket.IPPROTO_UDP, UDP_SEGMENT, struct.pack("H", len(datagrams[0])))
            with contextlib.suppress(OSError):  # No route, while a stall of the machine has every BFD session down.
                sender.sendmsg(datagrams, [segment_size], 0, (tunnel_address, 4789))
        if batch_index % batches_per_second == 0:
            print(
                f"{batch_index * FLOOD_BATCH_SIZE} packets per port after {time.monotonic() - start_time:.1f} s",
                flush=True,
            )
        due_time = max(due_time + 1 / batches_per_second, time.monotonic() - 0.05)
        time.sleep(max(0.0, due_time - time.monotonic()))


@dataclass
class Browser:
    """Sends one query from a new address, answers at most one challenge, and never retransmits."""

    protocol: str
    connection: socket.socket
    start_time: float
    nonce: bytes
    has_answered_challenge: bool = False
    is_answered: bool = False

    @staticmethod
    def start_query(protocol: str, server: str) -> "Browser":
        connection = socket.socket(type=socket.SOCK_DGRAM)
        connection.bind((f"198.19.{random.randrange(256)}.{random.randrange(1, 255)}", 0))
        connection.connect((server, PORTS.get(protocol, ECHO_PORT)))
        nonce = os.urandom(4).hex().encode()
        connection.send(nonce if protocol == "echo" else build_query(protocol, nonce))
        return Browser(protocol, connection, time.monotonic(), nonce)

    def receive_reply(self) -> None:
        reply = self.connection.recv(2000)
        if not self.has_answered_challenge and reply.startswith((HEADER + b"A", b"\x09")):
            self.has_answered_challenge = True
            if self.protocol == "a2s":
                self.connection.send(build_query("a2s", b"") + reply[5:])
            else:
                cookie = struct.pack("!i", int(reply[5:-1]))
                self.connection.send(b"\xfe\xfd\0" + self.nonce[:4] + cookie + bytes(random.choice((0, 4))))
            return
        repeated_bytes = {"a2s": b"", "minecraft": self.nonce[:4]}.get(self.protocol, self.nonce)
        self.is_answered = self.protocol == "echo" or (SERVER_NAME in reply and repeated_bytes in reply)


def run_browsers(server: str, query_count: str) -> None:
    """Starts 100 browsers per second and protocol, until `query_count` of each have met a working path.

    Echo requests, which a rule allows, tell when the path fails. Prints the numbers of all and of those queries.
    """
    selector = selectors.DefaultSelector()
    browsers: list[Browser] = []

    def receive_replies(deadline: float) -> None:
        while (timeout := deadline - time.monotonic()) > 0:
            for key, _ in selector.select(timeout):
                with contextlib.suppress(OSError):  # An ICMP error of the router.
                    key.data.receive_reply()
            while selector.get_map():
                oldest = next(iter(selector.get_map().values())).data
                if not oldest.is_answered and (
                    selector.select(0) or time.monotonic() < oldest.start_time + QUERY_TIMEOUT
                ):
                    break
                selector.unregister(oldest.connection)
                oldest.connection.close()

    print("started", flush=True)
    undisturbed: list[Browser] = []
    while (missing_count := int(query_count) - len(undisturbed) // len(PORTS)) > 0:
        for _ in range(max(missing_count, 50)):
            for protocol in ("echo", "echo", *PORTS):
                browsers.append(Browser.start_query(protocol, server))
                selector.register(browsers[-1].connection, selectors.EVENT_READ, browsers[-1])
            receive_replies(time.monotonic() + 0.01)
        while selector.get_map():
            receive_replies(time.monotonic() + 0.01)
        loss_times = [echo.start_time for echo in browsers if echo.protocol == "echo" and not echo.is_answered]
        undisturbed = [
            browser
            for browser in browsers
            if browser.protocol != "echo" and all(abs(browser.start_time - t) > LOSS_MARGIN for t in loss_times)
        ]

    def count_queries(selection: list[Browser]) -> dict[str, tuple[int, int]]:
        groups = {name: [browser.is_answered for browser in selection if browser.protocol == name] for name in PORTS}
        return {name: (sum(results), len(results)) for name, results in groups.items()}

    print(json.dumps({"all": count_queries(browsers), "undisturbed": count_queries(undisturbed)}))


if __name__ == "__main__":
    signal.alarm(600)
    functions = (serve_queries, send_query_flood, run_browsers)
    {function.__name__: function for function in functions}[sys.argv[1]](*sys.argv[2:])
