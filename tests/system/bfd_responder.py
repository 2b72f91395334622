"""The BFD side of a loopback cluster's router. It answers each packet and has no timer (RFC 5880, section 6.8.6)."""

import contextlib
import socket
import struct
import threading
import time
import tomllib

from local_cluster import LocalCluster

ADMIN_DOWN, DOWN, INIT, UP = range(4)
NEXT_STATES = {ADMIN_DOWN: DOWN, DOWN: INIT, INIT: UP, UP: UP}
POLL_FLAG, FINAL_FLAG = 0x20, 0x10
PACKET = struct.Struct("!4B5I")


class BfdResponder:
    def __init__(self, cluster: LocalCluster) -> None:
        nodes = tomllib.loads((cluster.directory / "cluster.toml").read_text())["node"]
        self.ports = dict(node[f"bfd_{kind}_address"].split(":") for node in nodes for kind in ("ready", "usable"))
        self.nodes = {node["name"]: node for node in nodes}
        self.is_enabled = True
        self.disabled_hosts: set[str] = set()
        self.receive_interval_microseconds = 20_000
        self.dropped_hosts: set[str] = set()
        self.up_sessions: dict[str, tuple[int, float]] = {}  # By host: the latest discriminator, and when it came up.
        self.remote_states: dict[str, int] = {}  # By host: the state in its latest packet.
        self.is_closing = False
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.IPPROTO_IP, socket.IP_TTL, 255)
        self.socket.bind(("127.0.0.1", cluster.base_port))
        self.socket.settimeout(0.1)
        self.thread = threading.Thread(target=self.answer_packets)
        self.thread.start()

    def disconnect_node(self, name: str) -> None:
        self.disabled_hosts |= {self.nodes[name][f"bfd_{kind}_address"].split(":")[0] for kind in ("ready", "usable")}

    def answer_packets(self) -> None:
        while not self.is_closing:
            with contextlib.suppress(TimeoutError):
                packet, (host, _) = self.socket.recvfrom(PACKET.size)
                version, flags, _, size, discriminator, *_ = PACKET.unpack(packet)
                if host in self.dropped_hosts:
                    continue
                self.remote_states[host] = flags >> 6
                if flags >> 6 == UP and self.up_sessions.get(host, (0, 0))[0] != discriminator:
                    self.up_sessions[host] = (discriminator, time.monotonic())
                state = NEXT_STATES[flags >> 6] if self.is_enabled and host not in self.disabled_hosts else ADMIN_DOWN
                header = (version & 0xE0, state << 6 | (FINAL_FLAG if flags & POLL_FLAG else 0), 255, size)
                intervals = (20_000, self.receive_interval_microseconds, 0)
                reply = PACKET.pack(*header, discriminator, discriminator, *intervals)
                self.socket.sendto(reply, (host, int(self.ports[host])))

    def close(self) -> None:
        self.is_closing = True
        self.thread.join()
        self.socket.close()
