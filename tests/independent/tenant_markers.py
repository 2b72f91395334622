"""The sessions whose packets show which edit of a server a filter runs."""

import multiprocessing
from collections.abc import Iterator
from ipaddress import ip_address

from .frames import PROBE_TTL, UDP, FlowKey
from .record import PacketKind
from .tenant_record import MARKED_SERVERS, MARKER_COUNT, Server
from .wire import Task, Wire

SHARED_ADDRESS = ip_address("198.19.250.1")
CLIENT, FIRST_FEED_CLIENT = ip_address("100.120.0.1"), ip_address("100.121.0.0")
FIRST_SERVER_PORT, FIRST_CLIENT_PORT = 6000, 10000
PROBE_INTERVAL = 0.02


def get_marker_key(server: Server, edit_number: int) -> FlowKey:
    client = FIRST_FEED_CLIENT + edit_number if server == Server.FEED else CLIENT
    ports = (FIRST_CLIENT_PORT + edit_number, FIRST_SERVER_PORT + server)
    return FlowKey(UDP, client.packed, ports[0], SHARED_ADDRESS.packed, ports[1])


def format_marker_rows() -> Iterator[str]:
    return (f"{get_marker_key(server, n)},strong,long\n" for server in MARKED_SERVERS for n in range(MARKER_COUNT))


class EditMarkers:
    def __init__(self) -> None:
        # By server, the newest edit that has started. The writers and the traffic are different processes.
        self.edit_numbers = multiprocessing.RawArray("i", len(Server))

    def probe_filters(self, wire: Wire) -> Task:
        """Sends recent markers of one server and the neighbour's. At a DOWN filter, they would prolong a drain."""
        while True:
            yield PROBE_INTERVAL
            server = wire.generator.choice([server for server in MARKED_SERVERS if server != Server.NEIGHBOUR])
            newest_number = self.edit_numbers[server]
            older_number = max(0, newest_number - 1 - int(wire.generator.expovariate(0.5)))
            for node in filter(wire.router.get_health, wire.cluster.filters):
                for marker in ((server, newest_number), (server, older_number), (Server.NEIGHBOUR, older_number)):
                    subject, key = marker[0] * MARKER_COUNT + marker[1], get_marker_key(*marker)
                    wire.send_to_filter(PacketKind.EDIT_MARKER, subject, node, key, ttl=PROBE_TTL)
