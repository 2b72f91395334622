"""Lists that the cluster fetches: from a URL, and by country from a database."""

import contextlib
import http.client
import json
import os
import re
import signal
import threading
import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest
from feed_server import run_feed_server
from local_cluster import REPOSITORY, wait_until
from probe_network import CLIENT, Network

CLIENT_PORT = 40000
BLOCK_RULE = '[[rule]]\nname = "listed"\naction = "block"\nsource = "@feed"\n'


def format_hosts(count: int) -> str:
    return "".join(f"198.18.{index // 256}.{index % 256}\r\n" for index in range(count))


@pytest.fixture
def feed():
    with run_feed_server() as server:
        server.body = format_hosts(100)
        yield server


def push_feed(cluster, keys: str, version: int = 2, extra_rules: str = "", expected_exit_code: int = 0) -> str:
    policy = (cluster.directory / "rules.toml").read_text().replace("version = 1", f"version = {version}", 1)
    path = cluster.directory / "pushed.toml"
    path.write_text(f"{policy}\n[lists.feed]\n{keys}\n{BLOCK_RULE}{extra_rules}")
    return cluster.run("rules", "push", path, expected_exit_code=expected_exit_code).stderr


def get_feed_state(cluster) -> dict:
    """Returns an empty state while no primary answers."""
    result = cluster.run("rules", "lists", "--json", expected_exit_code=None)
    return json.loads(result.stdout)["lists"][0] if result.returncode == 0 else {}


def test_refreshes_reach_the_filters_also_after_a_failover(cluster, feed):
    network = Network(cluster)
    network.establish_session(CLIENT_PORT)
    push_feed(cluster, f'url = "{feed.url}"\nrefresh = "1s"')
    assert get_feed_state(cluster)["prefix_count"] == 100
    nodes = cluster.get_nodes()
    feed.body += CLIENT
    wait_until(lambda: not network.is_forwarded(nodes["filter-1"], CLIENT_PORT))
    os.kill(next(node["pid"] for node in nodes.values() if node["is_primary"]), signal.SIGKILL)
    feed.body = format_hosts(99)
    wait_until(lambda: get_feed_state(cluster).get("prefix_count") == 99)
    wait_until(lambda: network.is_forwarded(nodes["filter-1"], CLIENT_PORT))


def test_a_small_rotating_url_stops_no_update_of_a_shrinking_list(cluster, feed):
    with run_feed_server() as other:
        other.body = "192.0.2.1\n192.0.2.3\n"
        push_feed(cluster, f'url = ["{feed.url}", "{other.url}"]')
        feed.body, other.body = format_hosts(70), "192.0.2.5\n192.0.2.7\n"
        cluster.run("rules", "update-list", "feed")
    assert get_feed_state(cluster)["prefix_count"] == 72


def test_a_small_rotating_url_that_shrinks_stops_no_update(cluster, feed, request):
    with run_feed_server() as other_feed:
        other_feed.body = "192.0.2.1\n192.0.2.3\n192.0.2.5\n"
        push_feed(cluster, f'url = ["{feed.url}", "{other_feed.url}"]')
        feed.body, other_feed.body = format_hosts(110), "192.0.2.7\n"
        result = cluster.run("rules", "update-list", "feed", expected_exit_code=None)
    assert result.returncode == 0 or "url 2 of the list feed shrinks" in result.stderr, result.stderr

    reason = "max_change_percent applies to a URL of any recorded size"
    request.applymarker(pytest.mark.xfail(raises=AssertionError, strict=True, reason=reason))
    assert get_feed_state(cluster)["prefix_count"] == 111


@pytest.mark.parametrize("message", ["203.0.113.9\n", "203.0.113.9\n203.0.113.9\n", "203.0.113.9\n2001:db8:7::9\n"])
def test_a_bare_address_at_one_of_two_urls_needs_confirmation(cluster, feed, message):
    expected_count = 400 + len(set(message.split()))
    with run_feed_server() as other_feed:
        other_feed.body = format_hosts(400).replace("198.18.", "198.19.")
        push_feed(cluster, f'url = ["{feed.url}", "{other_feed.url}"]')
        feed.body = message
        assert (
            f"from 500 to {expected_count}" in cluster.run("rules", "update-list", "feed", expected_exit_code=1).stderr
        )
        cluster.run("rules", "update-list", "feed", "--confirm")
    assert get_feed_state(cluster)["prefix_count"] == expected_count


def test_a_bare_address_at_a_url_with_few_prefixes_needs_confirmation(cluster, feed):
    with run_feed_server() as other_feed:
        other_feed.body = format_hosts(15).replace("198.18.", "198.19.")
        push_feed(cluster, f'url = ["{feed.url}", "{other_feed.url}"]')
        assert get_feed_state(cluster)["prefix_count"] == 115
        other_feed.body = "203.0.113.9\n"
        cluster.run("rules", "update-list", "feed", expected_exit_code=1)
        assert get_feed_state(cluster)["prefix_count"] == 115
        # The confirmed update records the new size, so a later change of that address passes.
        cluster.run("rules", "update-list", "feed", "--confirm")
        other_feed.body = "203.0.113.10\n"
        cluster.run("rules", "update-list", "feed")


def test_a_failed_empty_or_drastic_update_keeps_the_list_and_warns(cluster, feed):
    push_feed(cluster, f'url = "{feed.url}"\nrefresh = "1s"')
    for status, body, error in (
        (429, "slow down", "HTTP status 429"),
        (200, "# Nothing today\n", "empty"),
        (200, "<html>", "not an IP address"),
        (200, format_hosts(10), "from 100 to 10 prefixes"),
    ):
        feed.status, feed.body = status, body
        wait_until(lambda error=error: error in (get_feed_state(cluster).get("error") or ""))
    assert get_feed_state(cluster)["prefix_count"] == 100
    assert "the list feed is outdated" in cluster.run("status", expected_exit_code=None).stdout
    assert "seawall rules update-list feed" in cluster.run("rules", "lists").stdout
    assert not any("secret-key" in log for log in cluster.read_logs().values())

    cluster.run("rules", "update-list", "feed", expected_exit_code=1)
    cluster.run("rules", "update-list", "feed", "--confirm")
    wait_until(lambda: get_feed_state(cluster).items() >= {"prefix_count": 10, "error": None}.items())


def test_a_retry_follows_retry_after(cluster, feed):
    push_feed(cluster, f'url = "{feed.url}"\nrefresh = "1s"')
    feed.headers, feed.status = {"Retry-After": "7200"}, 429
    wait_until(lambda: get_feed_state(cluster).get("error"))
    assert 7000 < get_feed_state(cluster)["next_update_seconds"] <= 7200


def test_a_new_primary_follows_retry_after(cluster, feed):
    push_feed(cluster, f'url = "{feed.url}"\nrefresh = "1s"')
    feed.headers, feed.status = {"Retry-After": "7200"}, 429
    wait_until(lambda: (get_feed_state(cluster).get("next_update_seconds") or 0) > 7000)
    feed.headers, feed.status = {}, 200  # A request of the next primary must not start another backoff.
    os.kill(next(node["pid"] for node in cluster.get_nodes().values() if node["is_primary"]), signal.SIGKILL)
    state = wait_until(lambda: "next_update_seconds" in (current := get_feed_state(cluster)) and current)
    assert state["next_update_seconds"] > 7000
    cluster.run("rules", "update-list", "feed")  # It ends the delay, although the list is unchanged.
    assert "updated the list feed from 100 to 100" in cluster.run("rules", "history").stdout


def test_a_silent_publisher_delays_no_other_update(cluster, feed):
    has_request, may_reply = threading.Event(), threading.Event()
    with run_feed_server() as other, ThreadPoolExecutor() as executor:
        other.body = "192.0.2.9\n"
        push_feed(cluster, f'url = "{feed.url}"', extra_rules=f'[lists.other]\nurl = "{other.url}"\n')
        other.on_request = lambda: (has_request.set(), may_reply.wait(30))
        silent_update = executor.submit(cluster.run, "rules", "update-list", "other")
        assert has_request.wait(10)
        cluster.run("rules", "update-list", "feed")
        may_reply.set()
        silent_update.result()  # It has timed out if the other update has waited for it.


def test_a_push_that_allows_the_drastic_update_applies_it(cluster, feed):
    push_feed(cluster, f'url = "{feed.url}"\nrefresh = "1s"')
    feed.body = format_hosts(300)
    wait_until(lambda: get_feed_state(cluster).get("error"))
    push_feed(cluster, f'url = "{feed.url}"\nrefresh = "24h"\nmax_change_percent = 100', 3)
    wait_until(lambda: get_feed_state(cluster).items() >= {"prefix_count": 300, "error": None}.items())


def test_one_url_may_lose_all_entries_only_with_confirmation(cluster, feed):
    with run_feed_server() as other:
        other.body = "192.0.2.9\n"
        push_feed(cluster, f'url = ["{feed.url}", "{other.url}"]')
        other.body = "# 0 entries\n"
        assert "url 2 of the list" in cluster.run("rules", "update-list", "feed", expected_exit_code=1).stderr
        cluster.run("rules", "update-list", "feed", "--confirm")
    assert get_feed_state(cluster)["prefix_count"] == 100


def test_rollback_undoes_the_last_push_after_100_updates(cluster, feed):
    push_feed(cluster, f'url = "{feed.url}"')
    push_feed(cluster, f'url = "{feed.url}"', 3, '[[rule]]\nname = "mistake"\naction = "deny"\nttl = 7\n')
    for count in range(101, 201):
        feed.body = format_hosts(count)
        assert cluster.run_json("rules", "update-list", "feed")["changed"]
    feed.status = 500
    cluster.run("rules", "rollback")
    assert "mistake" not in cluster.run("rules", "show").stdout
    assert get_feed_state(cluster)["prefix_count"] == 200


def test_only_a_backup_shows_the_api_key_and_a_shown_set_can_be_pushed(cluster, feed, tmp_path):
    def fetch_with_token(path: str) -> tuple[int, bytes]:
        address = tomllib.loads((cluster.directory / "cluster.toml").read_text())["node"][0]["admin_address"]
        with contextlib.closing(http.client.HTTPConnection(address, timeout=60)) as connection:
            connection.request("GET", path, headers={"Authorization": f"Bearer {token}"})
            response = connection.getresponse()
            return response.status, response.read()

    def push_shown_set(text: str, version: int) -> None:
        (tmp_path / "shown.toml").write_text(text.replace("version = 2\n", f"version = {version}\n", 1))
        cluster.run("rules", "push", tmp_path / "shown.toml", "--confirm")
        assert feed.url in cluster.run("rules", "show", "--with-feed-urls").stdout

    push_feed(cluster, f'url = "{feed.url}"')
    shown = cluster.run("rules", "show").stdout
    assert "A backup needs --with-feed-urls" in cluster.run("rules", "show").stderr
    for command in (["show"], ["show", "--json"], ["diff", 1, 2], ["diff"], ["history", "--all"], ["lists", "--json"]):
        assert "secret-key" not in cluster.run("rules", *command).stdout, command
    token = cluster.run("tokens", "create", "reader", "--scope", "rules:read").stdout.strip()
    for query in ("", "?format=binary", "?version=2"):
        status, body = fetch_with_token(f"/v1/rules{query}")
        assert status == 200 and b"REDACTED" in body and b"secret-key" not in body, query
    assert fetch_with_token("/v1/rules?with_feed_urls=1")[0] == 403

    push_shown_set(shown.replace("max_change_percent = 50", "max_change_percent = 60"), 10)
    push_feed(cluster, f'url = "{feed.url}-2"', 11)
    push_shown_set(shown, 12)  # Only the history has its URL.
    (tmp_path / "shown.toml").write_text(re.sub("REDACTED-[0-9a-f]+", "REDACTED-" + "0" * 16, shown))
    assert "redacted" in cluster.run("rules", "push", tmp_path / "shown.toml", expected_exit_code=1).stderr


def test_a_push_is_refused_if_its_feed_cannot_be_fetched(cluster, feed):
    feed.status = 404
    assert "HTTP status 404" in push_feed(cluster, f'url = "{feed.url}"', expected_exit_code=1)
    assert cluster.run_json("rules", "lists") == {"version": 1, "lists": []}


def test_a_country_is_blocked(cluster):
    network = Network(cluster)
    network.establish_session(CLIENT_PORT)
    node = cluster.get_nodes()["filter-1"]
    database = f'database = "{REPOSITORY}/tests/fixtures/geo/nested-fields.mmdb"'
    push_feed(cluster, f'countries = "FR"\n{database}')
    wait_until(lambda: network.is_forwarded(node, CLIENT_PORT))
    push_feed(cluster, f'countries = ["fr", "de"]\n{database}', 3)
    wait_until(lambda: not network.is_forwarded(node, CLIENT_PORT))
