"""An unmodified TCP client: the kernel's own, behind a TUN device, which connects to the flooded server."""

import ctypes
import fcntl
import os
import socket
import struct
import subprocess
import threading
import time
from contextlib import suppress
from ipaddress import ip_address
from itertools import chain, product

from . import frames
from .frames import ACK, IP_OFFSET, RST, SYN
from .record import CONNECT_TIMEOUT, Connection
from .wire import Wire

TUN_PATH = "/dev/net/tun"
CLONE_NEWNET, TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x40000000, 0x400454CA, 0x0001, 0x1000


class KernelClient:
    def __init__(self, wire: Wire) -> None:
        self.wire = wire
        self.connections: list[Connection] = []
        # By the client's address and port, because a packet can be relayed after the next connection has started.
        self.connections_by_source: dict[bytes, Connection] = {}
        self.descriptor: int | None = None
        wire.on_client_packet = self.handle_forwarded_packet
        wire.on_poll = self.relay_client_packets

    def start_connecting(self) -> None:
        threading.Thread(target=self.connect_repeatedly, daemon=True).start()

    def open_device(self) -> None:
        """Moves the calling thread to a new network namespace whose only route is the TUN device."""
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNET) failed")
        descriptor = os.open(TUN_PATH, os.O_RDWR | os.O_NONBLOCK)
        fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", b"client", IFF_TUN | IFF_NO_PI))
        script = f"link set lo up\naddress add {frames.KERNEL_CLIENTS} dev lo\nlink set client up\n"
        subprocess.run(["ip", "-batch", "-"], input=script + "route add default dev client\n", text=True, check=True)
        self.descriptor = descriptor

    def connect_repeatedly(self) -> None:
        """Alternates between one address that keeps connecting, and addresses that connect once."""
        self.open_device()
        repeated_address, *addresses = frames.KERNEL_CLIENTS.hosts()
        for address in chain.from_iterable(product([repeated_address], addresses)):
            time.sleep(0.1)
            with socket.socket() as client:
                client.bind((str(address), 0))
                client.settimeout(CONNECT_TIMEOUT)
                client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                self.connections.append(connection := Connection(time.monotonic()))
                connection.is_above_allowance = address == repeated_address
                self.connections_by_source[address.packed + client.getsockname()[1].to_bytes(2)] = connection
                server = (str(ip_address(frames.FLOODED_SERVER)), frames.TCP_PORT + 1)
                connection.is_connected = client.connect_ex(server) == 0
                connection.end = time.monotonic()

    def relay_client_packets(self) -> None:
        """Sends each queued IPv4 packet of the client to the filter that its source port selects."""
        with suppress(BlockingIOError):
            while self.descriptor is not None:
                packet = os.read(self.descriptor, 2048)
                if packet[:1] != b"\x45" or not (filters := self.wire.filters):
                    continue
                connection = self.connections_by_source[packet[12:16] + packet[20:22]]
                if packet[33] == SYN:
                    connection.syn_times.append(time.monotonic())
                elif packet[33] == RST:
                    connection.answer_time = min(connection.answer_time, time.monotonic())
                node = self.wire.cluster.nodes[filters[int.from_bytes(packet[20:22]) % len(filters)]]
                self.wire.senders[node.name][0].sendto(frames.LINK_HEADERS + b"\x08\x00" + packet, node.packet_endpoint)

    def handle_forwarded_packet(self, datagram: bytes, arrival_time: float) -> None:
        """Delivers a challenge to the client, and answers an admitted SYN as the server."""
        assert self.descriptor is not None
        fields = struct.unpack_from("!4s4sHHI5xB", datagram, IP_OFFSET + 12)
        source, destination, source_port, destination_port, sequence, flags = fields
        if source == frames.FLOODED_SERVER:
            connection = self.connections_by_source[destination + destination_port.to_bytes(2)]
            connection.challenge_time = min(connection.challenge_time, arrival_time)
        elif flags & SYN:
            connection = self.connections_by_source[source + source_port.to_bytes(2)]
            connection.admission_time = min(connection.admission_time, arrival_time)
            key = frames.FlowKey(frames.TCP, source, source_port, destination, destination_port)
            datagram = frames.build_datagram(key, 0, is_outbound=True, flags=SYN | ACK, acknowledgement=sequence + 1)
        else:
            return
        os.write(self.descriptor, datagram[IP_OFFSET:])
        connection.delivery_time = time.monotonic()
