"""A server's own UDP flows beside its DNS look-ups. routed_site.py draws the network."""

import contextlib
import socket

from linked_cluster import open_socket
from local_cluster import wait_until
from routed_site import CLIENT_ADDRESSES, SERVICES, TCP_SERVER, UDP_SERVER, RoutedSite
from router_setup import bind_socket

LOOKUP_PORTS = range(40_000, 40_020)  # Distinct, because two look-ups from one port are a flow of four requests.
CONNECTION_COUNT = 20


def exchange_payload(local: socket.socket, remote: socket.socket, payload: bytes) -> None:
    """Retransmits, because a reply that is faster than its hint competes for a small budget."""

    def has_reply() -> bool:
        local.sendto(payload, remote.getsockname())
        remote.sendto(*remote.recvfrom(100))
        with contextlib.suppress(TimeoutError):
            while local.recv(100) != payload:
                pass
            return True
        return False

    local.settimeout(0.05)
    wait_until(has_reply)


def exchange_two_requests(site: RoutedSite, remote: socket.socket, local_port: int) -> None:
    local = bind_socket(site.servers, UDP_SERVER, local_port)
    for payload in (b"A", b"AAAA"):
        exchange_payload(local, remote, payload)


def deploy_and_look_up(site: RoutedSite) -> socket.socket:
    """Makes five times as many look-ups as the weak quota holds. Returns the resolver's socket."""
    site.deploy_seawall("enforce")
    site.extra_rules = "[limits.default]\nmax_weak_sessions = 4\n"
    site.push_rules("enforce", SERVICES)
    resolver = bind_socket(site.internet, CLIENT_ADDRESSES[0], 53)
    for port in LOOKUP_PORTS:
        exchange_two_requests(site, resolver, port)
    return resolver


def test_lookups_leave_a_session_for_a_flow_from_an_unlisted_port(site: RoutedSite) -> None:
    deploy_and_look_up(site)

    # The sessions of these connections show that the trackers have processed the earlier look-ups.
    listener = open_socket(site.servers, socket.AF_INET, socket.SOCK_STREAM)
    listener.bind((TCP_SERVER, 7000))
    listener.listen()
    for _ in range(CONNECTION_COUNT):
        open_socket(site.internet, socket.AF_INET, socket.SOCK_STREAM).connect(listener.getsockname())
    wait_until(lambda: list(site.get_proofs().values()).count("strong") > CONNECTION_COUNT // 2)

    exchange_two_requests(site, bind_socket(site.internet, CLIENT_ADDRESSES[0], 27017), LOOKUP_PORTS.stop)
    wait_until(lambda: any(client.endswith(":27017") for client, _ in site.get_proofs()), 2)


def test_flow_with_port_53_gets_a_session_below_the_quota(site: RoutedSite) -> None:
    resolver = deploy_and_look_up(site)
    local = bind_socket(site.servers, UDP_SERVER, 26900)
    for payload in (b"1", b"22", b"333"):
        local.sendto(payload, resolver.getsockname())
        resolver.sendto(*resolver.recvfrom(100))

    def has_session() -> bool:
        resolver.sendto(b"4444", local.getsockname())
        resolver.sendto(b"55555", local.getsockname())
        return any(server.endswith(":26900") for _, server in site.get_proofs())

    wait_until(has_session, 2)
    assert len(site.get_proofs()) == 1, "a look-up got a session"
