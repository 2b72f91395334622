"""A spoofed flood that exceeds each budget of the attacked servers, and has packets that nothing allows."""

import random
import struct
import time
from dataclasses import replace
from math import ceil
from multiprocessing.synchronize import Event

from . import frames
from .cluster import SENDER_COUNT
from .frames import ICMP, TCP, UDP, FlowKey, build_datagram, build_ip_datagram
from .record import Budget
from .router import Router
from .session_files import get_imported_key

# A flood packet's tag is this bit, its Budget from BUDGET_SHIFT on, and its send time in microseconds.
FLOOD_BIT, BUDGET_SHIFT = 1 << 63, 56
SITE_FLOOD_SECONDS = 7
FRAGMENT_SESSION = get_imported_key(0)
TCP_FLAGS = {Budget.OUT_OF_STATE: frames.ACK, Budget.SYN_ACK: frames.SYN | frames.ACK}
TARGETS = (
    *[(Budget.TCP_FLOWS, frames.FLOODED_SERVER, TCP, frames.TCP_PORT + 1)] * 2,
    (Budget.ECHO_FLOWS, frames.FLOODED_SERVER, UDP, frames.ECHO_PORT + 1),
    (Budget.GENERIC_FLOWS, frames.FLOODED_SERVER, UDP, frames.GENERIC_PORT + 1),
    (Budget.NONE, frames.FLOODED_SERVER, TCP, frames.CLOSED_PORT),
    (Budget.NONE, frames.FLOODED_SERVER, UDP, frames.CLOSED_PORT),
    (Budget.PACKETS, frames.PACKET_SERVER, UDP, frames.GENERIC_PORT),
    (Budget.OUT_OF_STATE, frames.FLOODED_SERVER, TCP, frames.TCP_PORT + 1),
    (Budget.QUERY, frames.FLOODED_SERVER, UDP, frames.ECHO_PORT),
    (Budget.REPLY, frames.FLOODED_SERVER, UDP, 40000),
    (Budget.RULE, frames.FLOODED_SERVER, UDP, frames.RATE_LIMITED_PORT),
    (Budget.ICMP, frames.FLOODED_SERVER, ICMP, 0),
    (Budget.FRAGMENT, FRAGMENT_SESSION.server, UDP, 40000),
)
# Each gets the rate of one of TARGETS, in addition to `packets_per_second`.
EXTRA_TARGETS = (
    (Budget.WILDCARD_FLOWS, frames.WILDCARD_SERVER, UDP, 0),
    (Budget.NO_QUOTA_FLOWS, frames.NO_QUOTA_SERVER, UDP, frames.GENERIC_PORT),
    (Budget.REFLECTED_FLOWS, frames.RANKED_SERVER, UDP, frames.GENERIC_PORT),
    (Budget.UNMATCHED_FRAGMENT, frames.RANKED_SERVER, UDP, 0),
    (Budget.SYN_ACK, frames.FLOODED_SERVER, TCP, 40000),
    (Budget.CHALLENGE, frames.CHALLENGING_SERVER, TCP, frames.TCP_PORT),
)


def make_flood_tag(budget: Budget) -> int:
    return FLOOD_BIT | budget << BUDGET_SHIFT | int(time.monotonic() * 1e6)


def build_fragments(key: FlowKey, sequence: int) -> list[bytes]:
    """Returns a whole datagram from a session's address. Only its three later fragments have a flood packet's tag."""
    first = struct.pack("!4H", key.client_port, key.server_port, 64, 0) + frames.TAG.pack(FLOOD_BIT - 1)
    later = bytes(8) + frames.TAG.pack(make_flood_tag(Budget.FRAGMENT))
    addresses, identification = FRAGMENT_SESSION.client + key.server, sequence % 65536
    return [
        build_ip_datagram(UDP, addresses, data, fragment=field, identification=identification)
        for data, field in ((first, 0x2000), (later, 0x2002), (later, 0x2004), (later, 6))
    ]


def build_flood_datagram(budget: Budget, key: FlowKey, sequence: int) -> bytes:
    tag = make_flood_tag(budget)
    if budget == Budget.ICMP:
        return build_ip_datagram(ICMP, key.client + key.server, b"\x08" + bytes(7) + frames.TAG.pack(tag))
    if budget == Budget.UNMATCHED_FRAGMENT:
        return build_ip_datagram(UDP, key.client + key.server, bytes(8) + frames.TAG.pack(tag), fragment=100)
    if budget == Budget.WILDCARD_FLOWS:
        key = replace(key, server_port=30000 + key.client_port % 30000)
    if budget == Budget.REFLECTED_FLOWS:
        key = replace(key, client_port=frames.NTP_PORT)
    if budget == Budget.PACKETS:
        key = replace(key, client=bytes([10, 0, 0, 1 + sequence % 8]), client_port=4444, server=frames.PACKET_SERVER)
    flags = TCP_FLAGS.get(budget, frames.SYN)
    payload = frames.QUERY if budget == Budget.QUERY else b"HELLO"
    return build_datagram(key, tag, flags=flags, sequence=sequence, payload=payload)


def select_flooded_filters(router: Router) -> list[str]:
    """Returns the filters in use: those of each site in turn for SITE_FLOOD_SECONDS, and then all."""
    cluster, filters = router.cluster, router.get_nodes_in_use(router.cluster.filters)
    site = [*cluster.sites, None][int(time.monotonic() / SITE_FLOOD_SECONDS) % (len(cluster.sites) + 1)]
    return [name for name in filters if cluster.nodes[name].site == site] or filters


def send_flood(router: Router, budgets: list[Budget], packets_per_second: int, seed: int, stop: Event) -> int:
    """Returns the number of packets sent. One in four also goes to a tracker."""
    cluster, generator = router.cluster, random.Random(f"flood {seed}")
    senders = cluster.open_senders()
    targets = [target for target in TARGETS + EXTRA_TARGETS if target[0] in budgets]
    batch_size = ceil(packets_per_second // 250 * len(targets) / len(TARGETS))
    sent_count, deadline = 0, time.monotonic()
    while not stop.wait(max(0, deadline - time.monotonic())):
        deadline = max(deadline, time.monotonic() - 0.02) + 0.004
        filters, trackers_by_site = select_flooded_filters(router), router.get_trackers_in_use()
        for _ in range(batch_size if filters else 0):
            sent_count += 1
            budget, server, protocol, port = generator.choice(targets)
            client = (0x0A000000 + sent_count * 7919 % 2**24).to_bytes(4)
            key = FlowKey(protocol, client, generator.randrange(1024, 65536), server, port)
            is_fragmented, sender_index = budget == Budget.FRAGMENT, generator.randrange(SENDER_COUNT)
            datagrams = (
                build_fragments(key, sent_count) if is_fragmented else [build_flood_datagram(budget, key, sent_count)]
            )
            node, trackers = generator.choice(filters), trackers_by_site[cluster.get_server_site(server)]
            for datagram in datagrams:
                senders[node][sender_index].sendto(datagram, cluster.nodes[node].packet_endpoint)
            # A second copy of a generic UDP packet, 1 s after this one, would be a documented exchange.
            if trackers and sent_count % 4 == 0 and port != frames.GENERIC_PORT + 1:
                node = generator.choice(trackers)
                senders[node][sender_index].sendto(datagrams[-1], cluster.nodes[node].packet_endpoint)
    return sent_count
