"""Each server's traffic over time and its attacks, for two tenants at one address, while nodes crash."""

import shutil
import signal

import pytest
from customer_site import PACKET_SIZE, CustomerSite, describe_server
from local_cluster import wait_until

PLAYER, ATTACKER = "203.0.113.7", "203.0.113.66"


def make_totals(forwarded_count: int, dropped_count: int) -> dict[str, int]:
    return {
        "forwarded_packets": forwarded_count,
        "forwarded_bytes": forwarded_count * PACKET_SIZE,
        "dropped_packets": dropped_count,
        "dropped_bytes": dropped_count * PACKET_SIZE,
    }


def check_totals_through_faults(site: CustomerSite, red: str, blue: str) -> None:
    """Sends so few packets that the filters count them exactly, even if all arrive at once."""
    cluster = site.cluster
    # A filter counts for a new server from its next reading of the samples, which the site's next point follows.
    start = site.fetch_json("traffic")["until"]
    wait_until(lambda: any(point["time"] >= start for point in site.fetch_json("traffic")["points"]))
    cluster.stop_nodes("tracker-3")
    site.send_packets(PLAYER, 27015, 3, filter_name="filter-2")
    site.send_packets(PLAYER, 27016, 2)
    site.send_packets(ATTACKER, 27015, 100)
    site.send_packets(PLAYER, 9, 7)
    wait_until(lambda: site.fetch_json("traffic")["totals"] == make_totals(5, 107))

    def count_drops_at_tracker_3() -> int:
        points = site.fetch_json(f"traffic/records?step=5&since=0&until={2**32}", node="tracker-3")
        return sum(point[5] for point in points)

    cluster.start_nodes("tracker-3")
    cluster.wait_until_ready()
    wait_until(lambda: count_drops_at_tracker_3() == 107)

    site.send_packets(ATTACKER, 27016, 40, filter_name="filter-2")
    wait_until(lambda: site.fetch_json("status", node="filter-2")["counters"]["packets_received"] == 43)
    cluster.stop_nodes("filter-2", signal_number=signal.SIGTERM)
    cluster.start_nodes("filter-2")
    wait_until(
        lambda: count_drops_at_tracker_3() == 147 and site.fetch_json("traffic")["totals"] == make_totals(5, 147)
    )
    series = site.fetch_json("servers/blue-1/traffic", blue, node="tracker-2")
    assert series["totals"] == make_totals(2, 40)
    assert series["drop_reasons"] == [{"name": "block_rule", "description": "a block rule matches", "packets": 40}]

    # The voter that was down becomes the only one with the series.
    for name in ("filter-1", "filter-2", "tracker-1", "tracker-2"):
        cluster.wait_until_ready()
        cluster.stop_nodes(name)
        shutil.rmtree(cluster.directory / "data" / name / "traffic", ignore_errors=True)
        cluster.start_nodes(name)
    cluster.wait_until_ready()
    for period, step_seconds in (("1h", 5), ("1d", 60), ("30d", 3600)):
        series = site.fetch_json(f"servers/red-1/traffic?since={period}", red)
        assert (series["step_seconds"], series["totals"]) == (step_seconds, make_totals(3, 100))


def attack_server(site: CustomerSite, token: str) -> dict:
    """Floods red-1 until its tenant, who has `token`, sees an attack."""

    def flood_and_list_attacks() -> list[dict]:
        site.send_packets(ATTACKER, 27015, 1000)
        return site.fetch_json("servers/red-1/attacks", token)["attacks"]

    return wait_until(flood_and_list_attacks)[0]


def test_traffic_is_kept_through_faults_and_only_its_owner_sees_it(create_cluster):
    cluster = create_cluster("--filters", 2)
    site = CustomerSite(cluster)
    cluster.start_nodes(*site.nodes)
    cluster.wait_until_ready()
    site.put_servers(describe_server("red-1", "red", 27015), describe_server("blue-1", "blue", 27016))
    red, blue, green = (site.create_token(tenant) for tenant in ("red", "blue", "green"))
    cluster.run("rules", "block", ATTACKER, "--for", "1h")
    check_totals_through_faults(site, red, blue)

    attack_id = attack_server(site, red)["id"]
    attack = site.fetch_json(f"attacks/{attack_id}", red)
    assert attack["traffic"]["totals"]["dropped_packets"] == pytest.approx(attack["stopped_packets"], rel=0.01)
    assert attack["top_sources"][0]["name"] == ATTACKER
    assert site.send_request(f"attacks/{attack_id}", blue)[0] == 404
    assert site.send_request("servers/red-1/traffic", blue)[0] == 404
    assert site.send_request("traffic", blue)[0] == 403
    for query in ("", "?tenant=red", "?server=red-1", "?search=red", f"?id={attack_id}"):
        assert site.fetch_json(f"attacks{query}", blue)["attacks"] == []
    for query in ("traffic?since=yesterday", "traffic?since=1h&until=2h", "traffic?step=1", "attacks?limit=501"):
        assert site.send_request(f"servers/red-1/{query}", red)[0] == 400

    site.put_servers(describe_server("red-1", "green", 27015))
    assert site.fetch_json("servers/red-1/traffic", green)["totals"] == make_totals(0, 0)
    assert site.send_request(f"attacks/{attack_id}", green)[0] == 404
    assert site.send_request("servers/red-1/traffic", red)[0] == 404
    next_id = attack_server(site, green)["id"]
    assert site.send_request(f"attacks/{next_id}", red)[0] == 404
    wait_until(lambda: not site.fetch_json(f"attacks/{attack_id}", red)["is_active"])
