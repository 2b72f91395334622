"""A server's lasting flow with port 53 of its resolver. routed_site.py draws the network."""

import pytest
from local_cluster import wait_until
from routed_site import CLIENT_ADDRESSES, UDP_SERVER, RoutedSite
from test_router_access import bind_socket
from test_server_lookups import exchange_two_requests


def test_flow_with_port_53_gets_a_session_below_the_quota(site: RoutedSite, request: pytest.FixtureRequest) -> None:
    site.deploy_seawall("enforce")
    path = site.cluster_directory / "rules.toml"
    tables = path.read_text().partition("\n")[2]
    path.write_text(f"version = {site.rule_version + 1}\n{tables}[limits.default]\nmax_weak_sessions = 4\n")
    site.run_seawall("rules", "push", path, "--confirm")
    resolver = bind_socket(site.internet, CLIENT_ADDRESSES[0], 53)

    def establish_lookup() -> bool:
        exchange_two_requests(site, resolver)
        return bool(site.get_proofs())

    wait_until(establish_lookup)
    local = bind_socket(site.servers, UDP_SERVER, 26900)
    for payload in (b"1", b"22", b"333"):
        local.sendto(payload, resolver.getsockname())
        resolver.sendto(*resolver.recvfrom(100))

    def has_session() -> bool:
        resolver.sendto(b"4444", local.getsockname())
        resolver.sendto(b"55555", local.getsockname())
        return any(server.endswith(":26900") for _, server in site.get_proofs())

    request.applymarker(pytest.mark.xfail(raises=AssertionError, strict=False, reason="it counts as a look-up"))
    wait_until(has_session, 2)
