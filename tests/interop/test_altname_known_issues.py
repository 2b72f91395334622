"""A known issue of the README with an uplink's altname. routed_site.py draws the network."""

import pytest
from routed_site import RoutedSite
from test_router_script import write_edited_script


def test_divert_deletes_an_earlier_rule_with_an_altname(site: RoutedSite, request: pytest.FixtureRequest) -> None:
    # Release 0.1.0 adds this rule with uplink_interface=wan. protected_prefixes no longer has its prefix.
    site.router.run_script("""
        ip link property add dev uplink altname wan
        ip rule add priority 1000 iif wan to 100.64.0.0/24 lookup 100""")
    script = write_edited_script(site, uplink_interface="wan")
    for action in ("create", "divert"):
        site.router.run_command("bash", script, action)
    rules = site.router.run_command("ip", "rule", "list")
    assert "198.51.100.0/24" in rules
    request.applymarker(pytest.mark.xfail(raises=AssertionError, strict=True, reason="divert ignores altnames"))
    assert "100.64.0.0/24" not in rules
