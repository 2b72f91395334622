"""The login of Minecraft Java on the kernel's TCP. Usage: minecraft_peers.py FUNCTION ARGUMENT...

The server prints each login with its address, and keeps its slot until the client closes. No program runs for over 10
minutes.
"""

import asyncio
import contextlib
import random
import signal
import socket
import struct
import sys
import time

from peers import wrap_segment
from probe_network import compute_checksum

PORT = 25565
SLOT_COUNT = 500
# Protocol 340, an empty host name, the port and the next state; then the login start.
LOGIN = bytes.fromhex("07 00 d402 00 63dd 02") + b"\x08\x00\x06player"
STATUS_REQUEST = bytes.fromhex("07 00 d402 00 63dd 01 0100") + bytes(7)  # The server reads as much as for a login.
ACCEPTED = b"\x02"


async def serve() -> None:
    async def handle_client(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.IncompleteReadError):
            await reader.readexactly(len(LOGIN))
            print("login", writer.get_extra_info("peername")[0], flush=True)
            writer.write(ACCEPTED)
            while data := await reader.read(100):
                writer.write(data)

    server = await asyncio.start_server(handle_client, port=PORT, backlog=SLOT_COUNT)
    print("ready", flush=True)
    await server.serve_forever()


async def hold_slot(server: str, source: str) -> None:
    """Prints "joined", then "alive" every second. A disconnection ends the program."""
    reader, writer = await asyncio.open_connection(server, PORT, local_addr=(source, 0))
    writer.write(LOGIN)
    await reader.readexactly(len(ACCEPTED))
    print("joined", flush=True)
    while True:
        await asyncio.sleep(1)
        writer.write(b"k")
        await reader.readexactly(1)
        print("alive", flush=True)


async def join(server: str, interval: str, *sources: str) -> None:
    """Starts a login from each of `sources`, at least `interval` seconds apart."""
    async with asyncio.TaskGroup() as group:
        for source in sources:
            group.create_task(hold_slot(server, source))
            await asyncio.sleep(float(interval))


async def send_request(server: str, source: str, request: bytes) -> None:
    reader, writer = await asyncio.open_connection(server, PORT, local_addr=(source, 0))
    with contextlib.closing(writer):
        writer.write(request)
        await reader.readexactly(len(ACCEPTED))


async def arrive_at_random(server: str, rate: str, login_count: str, *sources: str) -> None:
    """Each of `sources` logs in with Poisson arrivals at `rate` per second. Before every 20th login, it pings 8 entries
    of a server list. Prints "joined" for each source once all of its requests are answered."""

    async def run_source(source: str) -> None:
        generator = random.Random(source)
        async with asyncio.TaskGroup() as group:
            for index in range(int(login_count)):
                await asyncio.sleep(generator.expovariate(float(rate)))
                for request in [STATUS_REQUEST] * (8 if index % 20 == 0 else 0) + [LOGIN]:
                    group.create_task(send_request(server, source, request))
        print("joined", flush=True)

    await asyncio.gather(*map(run_source, sources))


async def spoof_syns(tunnel_address: str, server: str, source: str) -> None:
    """Runs on the router and sends 200 SYNs per second with the address `source` into its tunnel."""
    addresses = socket.inet_aton(source) + socket.inet_aton(server)
    for port in range(2000, 30_000):
        segment = struct.pack("!HHIIBBH", port, PORT, time.monotonic_ns() % 2**32, 0, 5 << 4, 0x02, 65535)
        segment += compute_checksum(addresses + struct.pack("!HH", socket.IPPROTO_TCP, 20) + segment) + bytes(2)
        with socket.socket(type=socket.SOCK_DGRAM) as sender, contextlib.suppress(OSError):
            sender.sendto(wrap_segment(addresses, socket.IPPROTO_TCP, segment), (tunnel_address, 4789))
        await asyncio.sleep(0.005)


if __name__ == "__main__":
    signal.alarm(600)
    asyncio.run(globals()[sys.argv[1]](*sys.argv[2:]))
