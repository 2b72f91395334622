"""The kernel's own connections from and to a server. routed_site.py draws the network."""

import select
import socket

from linked_cluster import open_socket
from local_cluster import wait_until
from routed_site import CLIENT_ADDRESSES, TCP_SERVER, UDP_SERVER, RoutedSite
from test_router_access import bind_socket


def connect_to_remote(site: RoutedSite, server_port: int) -> tuple[socket.socket, socket.socket]:
    """Returns the server's and the remote's end of a connection that the server opens."""
    listener = open_socket(site.internet, socket.AF_INET, socket.SOCK_STREAM)
    listener.bind((CLIENT_ADDRESSES[0], 0))
    listener.listen()
    local = open_socket(site.servers, socket.AF_INET, socket.SOCK_STREAM)
    local.settimeout(30)
    local.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    local.bind((TCP_SERVER, server_port))
    local.connect(listener.getsockname())
    return local, site.cleanup.enter_context(listener.accept()[0])


def test_replies_from_a_denied_address_pass_at_any_port(site: RoutedSite) -> None:
    site.extra_rules = f'[[rule]]\naction = "deny"\nsource = "{CLIENT_ADDRESSES[0]}"\n'
    site.deploy_seawall("enforce")
    for server_port in (7000, 20000, 40000):
        local, remote = connect_to_remote(site, server_port)
        remote.sendall(b"banner")
        assert local.recv(100) == b"banner"

    master = bind_socket(site.internet, CLIENT_ADDRESSES[0], 27010)
    for server_port in (8303, 26900, 40000):
        server = bind_socket(site.servers, UDP_SERVER, server_port)
        server.sendto(b"heartbeat", master.getsockname())
        assert master.recvfrom(100) == (b"heartbeat", server.getsockname())
        # This network's round trip is shorter than a hint's delay, so the master retransmits.
        wait_until(lambda server=server: master.sendto(b"challenge", server.getsockname()) and is_readable(server))


def is_readable(receiver: socket.socket) -> bool:
    return bool(select.select([receiver], [], [], 0.05)[0])


def test_idle_connections_survive_keepalives_after_their_sessions_have_expired(site: RoutedSite) -> None:
    """By default, the first keepalive comes after 8 timeouts."""
    site.extra_rules = '[timeouts]\ntcp = "1s"\n'
    site.deploy_seawall("enforce")
    probing_sides = {7000: (0, 1), 20000: (0,), 40000: (0, 1)}  # The server's is 0.
    connections = []
    for server_port, sides in probing_sides.items():
        for side in sides:
            connections.append((connect_to_remote(site, server_port), side))
    wait_until(lambda: len(site.get_proofs()) == len(connections))
    wait_until(lambda: not site.get_proofs())
    for ends, side in connections:
        for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
            ends[side].setsockopt(socket.SOL_TCP, option, 1)
        ends[side].setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    wait_until(lambda: len(site.get_proofs()) == len(connections))
    for (local, remote), _ in connections:
        remote.sendall(b"result")
        assert local.recv(100) == b"result"
