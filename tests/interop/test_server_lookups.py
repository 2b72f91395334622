"""A server's own UDP flows beside its DNS look-ups. routed_site.py draws the network."""

import socket

from linked_cluster import open_socket
from local_cluster import wait_until
from routed_site import CLIENT_ADDRESSES, TCP_SERVER, UDP_SERVER, RoutedSite
from router_setup import bind_socket

LOOKUP_COUNT = 20
CONNECTION_COUNT = 20


def exchange_two_requests(site: RoutedSite, remote: socket.socket) -> None:
    local = bind_socket(site.servers, UDP_SERVER)
    for payload in (b"A", b"AAAA"):
        local.sendto(payload, remote.getsockname())
        remote.sendto(*remote.recvfrom(100))


def test_lookups_leave_a_session_for_a_flow_from_an_unlisted_port(site: RoutedSite) -> None:
    site.deploy_seawall("enforce")
    path = site.cluster_directory / "rules.toml"
    tables = path.read_text().partition("\n")[2]
    path.write_text(f"version = {site.rule_version + 1}\n{tables}[limits.default]\nmax_weak_sessions = 4\n")
    site.run_seawall("rules", "push", path, "--confirm")
    resolver = bind_socket(site.internet, CLIENT_ADDRESSES[0], 53)
    for _ in range(LOOKUP_COUNT):
        exchange_two_requests(site, resolver)

    # The sessions of these connections show that the trackers have processed the earlier look-ups.
    listener = open_socket(site.servers, socket.AF_INET, socket.SOCK_STREAM)
    listener.bind((TCP_SERVER, 7000))
    listener.listen()
    for _ in range(CONNECTION_COUNT):
        open_socket(site.internet, socket.AF_INET, socket.SOCK_STREAM).connect(listener.getsockname())
    wait_until(lambda: list(site.get_proofs().values()).count("strong") > CONNECTION_COUNT // 2)

    exchange_two_requests(site, bind_socket(site.internet, CLIENT_ADDRESSES[0], 27017))
    wait_until(lambda: any(client.endswith(":27017") for client, _ in site.get_proofs()), 2)


def test_flow_with_port_53_gets_a_session_below_the_quota(site: RoutedSite) -> None:
    site.deploy_seawall("enforce")
    path = site.cluster_directory / "rules.toml"
    tables = path.read_text().partition("\n")[2]
    path.write_text(f"version = {site.rule_version + 1}\n{tables}[limits.default]\nmax_weak_sessions = 4\n")
    site.run_seawall("rules", "push", path, "--confirm")
    resolver = bind_socket(site.internet, CLIENT_ADDRESSES[0], 53)
    for _ in range(LOOKUP_COUNT):
        exchange_two_requests(site, resolver)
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
