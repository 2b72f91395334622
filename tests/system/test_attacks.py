"""Attack events, from a flood to each place that shows them.

flood --> 2 filters <--reports-- collector (tracker-1) --> mock webhook receiver, on loopback
                                     ^-- events -- tracker-2, tracker-3
"""

import contextlib
import http.server
import json
import os
import random
import shutil
import signal
import ssl
import subprocess
import threading
import time
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from floods import FLOODS, draw_port, send_flood
from local_cluster import REPOSITORY, LocalCluster, pause_process, wait_until
from monitored_site import read_metrics
from packets import SERVER, build_udp
from probe_network import Network
from test_admin_api import send_request
from test_status_page import PHONE_WIDTH, read_table, set_screen_width

ATTACKER = "203.0.113.66"
RATE = 10_000


class WebhookHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        status = self.server.status
        self.server.calls.append((status, self.path, body))
        self.send_response(status)
        self.end_headers()


@contextlib.contextmanager
def serve_webhook(cluster: LocalCluster, tls: ssl.SSLContext | None = None) -> Iterator[http.server.HTTPServer]:
    with http.server.HTTPServer(("127.0.0.1", 0), WebhookHandler) as server:
        server.status, server.calls = 204, []
        if tls:
            server.socket = tls.wrap_socket(server.socket, server_side=True)
        url = f"{'https' if tls else 'http'}://127.0.0.1:{server.server_port}/hook?key=secret-key"
        (cluster.directory / "secrets/webhook.url").write_text(f"\ufeff {url}\r\n")
        threading.Thread(target=server.serve_forever).start()
        try:
            yield server
        finally:
            server.shutdown()


@contextlib.contextmanager
def flood_in_background(cluster: LocalCluster, build_packet: Callable[[], bytes]) -> Iterator[None]:
    cancellation = threading.Event()
    with ThreadPoolExecutor() as executor:
        executor.submit(send_flood, cluster, build_packet, RATE, 60, cancellation.is_set)
        try:
            yield
        finally:
            cancellation.set()


def list_attacks(cluster: LocalCluster, *arguments: str) -> list[dict]:
    return cluster.run_json("attacks", *arguments)["attacks"]


def test_an_attack_on_one_customer_of_an_address_shows_everywhere(cluster: LocalCluster, browser) -> None:
    for name, port in (("<b>victim", 27015), ("neighbour", 27016)):
        cluster.run("rules", "add-server", SERVER, f"udp/{port}", "--name", name)
    with flood_in_background(cluster, lambda: build_udp(ATTACKER, draw_port(), SERVER, 27015, bytes(72))):
        wait_until(lambda: list_attacks(cluster))
        with Network(cluster) as router:
            for port in range(5000, 5003):
                router.mirror_exchange("203.0.113.7", port)
        wait_until(lambda: list_attacks(cluster)[0]["duration_seconds"] > 3)
        assert cluster.run_json("top")["services"][0]["name"] == f"{SERVER} udp/27015 (<b>victim)"
        (attack,) = list_attacks(cluster)

    assert (attack["target"], attack["server_name"], attack["is_active"]) == (f"{SERVER} udp/27015", "<b>victim", True)
    assert attack["peak_packets_per_second"] == pytest.approx(RATE, rel=0.1)
    assert attack["peak_bits_per_second"] == pytest.approx(RATE * 800, rel=0.1)
    assert (attack["vectors"][0]["name"], attack["top_sources"][0]["name"]) == ("udp_flood", ATTACKER)
    assert sum(row["packets"] for row in attack["stop_reasons"]) == pytest.approx(attack["stopped_packets"], abs=10)
    assert attack["joins"]["strong_sessions"] == 0
    assert "0 new sessions with strong proof, 3 with weak" in cluster.run("attacks", attack["id"]).stdout
    assert attack["joins"]["new_sessions"] == 3 and attack["joins"]["refused_flows"] > RATE
    assert ATTACKER in cluster.run("attacks").stdout
    assert list_attacks(cluster, "--address", "198.51.100.0/28") and not list_attacks(cluster, "--address", "10.0.0.1")

    token = (cluster.directory / "secrets/admin.token").read_text().strip()
    reply = json.loads(send_request(cluster, "admin_address", "GET", "/v1/attacks?active=1", token)[1])
    assert reply["attacks"][0]["id"] == attack["id"]
    assert "".join(cluster.read_logs().values()).count('"event":"attack_started"') == 1
    url = cluster.get_monitor_url("tracker-3")
    assert f'target="{SERVER} udp/27015"' in read_metrics(url)
    assert ATTACKER not in read_metrics(url) + urllib.request.urlopen(f"{url}/v1/site").read().decode()
    set_screen_width(browser, PHONE_WIDTH)
    browser.get(url)
    assert wait_until(lambda: read_table(browser, "attacks"))[0][:2] == [f"{SERVER} udp/27015 <b>victim", "active"]
    assert browser.execute_script("return document.documentElement.scrollWidth") <= PHONE_WIDTH


def test_the_monitor_port_shows_no_blocked_address(cluster: LocalCluster) -> None:
    cluster.run("rules", "block", ATTACKER, "--for", "1h")
    with flood_in_background(cluster, lambda: build_udp(ATTACKER, draw_port(), SERVER, 27015, bytes(72))):
        (attack,) = wait_until(lambda: list_attacks(cluster))
    assert ATTACKER in attack["stop_reasons"][0]["name"]
    for name in ("tracker-1", "filter-1"):
        for path in ("/v1/status", "/metrics", "/v1/site"):
            body = urllib.request.urlopen(cluster.get_monitor_url(name) + path).read().decode()
            assert ATTACKER not in body, (name, path)
        assert [listed["id"] for listed in json.loads(body)["attacks"]] == [attack["id"]]


def test_the_page_shows_the_largest_attacks_and_says_when_they_are_not_measured(cluster: LocalCluster, browser) -> None:
    def flood_servers(hosts: list[int]) -> bytes:
        return build_udp(ATTACKER, 123, f"198.51.100.{random.choice(hosts)}", 27015, bytes(40))

    def read_summary() -> str:
        return browser.find_element("id", "attack-summary").text

    cluster.run("rules", "block", ATTACKER, "--for", "1h")  # The small floods are within the budgets.
    browser.get(cluster.get_monitor_url("tracker-2"))
    with flood_in_background(cluster, lambda: flood_servers([200])):
        wait_until(lambda: read_summary() == "1 active.")
        with flood_in_background(cluster, lambda: flood_servers(list(range(100, 110)))):
            wait_until(lambda: read_summary().startswith("11 active"))
            rows = read_table(browser, "attacks")
            assert len(rows) == 10 and rows[0][0].startswith("198.51.100.200 ")
            assert float(rows[0][2].replace(",", "")) > 3 * float(rows[1][2].replace(",", ""))
            line_counts = "return [...document.querySelectorAll('.address')].map(e => e.getClientRects().length)"
            assert browser.execute_script(line_counts) == [1] * 10
        cluster.run("bypass", "on", "--all")
        wait_until(lambda: read_summary() == "Not measured: every filter is in bypass.")
        assert read_table(browser, "attacks")[0][1:4] == ["not measured", "–", "–"]


def test_a_drained_filter_is_no_witness_of_an_attacks_end(cluster: LocalCluster, browser) -> None:
    def wait_for_summary(expected_text: str) -> None:
        wait_until(lambda: expected_text in browser.find_element("id", "attack-summary").text)

    browser.get(cluster.get_monitor_url("tracker-1"))
    cluster.run("bypass", "on", "--name", "filter-2")
    wait_for_summary("omit the packets that pass in bypass at filter-2")
    cluster.run("drain", "--name", "filter-1")
    wait_for_summary("Not measured: every filter is in bypass or drained.")
    assert cluster.send_admin_request("filter-1", "GET", "/v1/filter/traffic")[0] == 503


def test_an_attack_and_its_webhook_outlast_the_collector_and_a_restart(cluster: LocalCluster) -> None:
    with serve_webhook(cluster) as webhook:
        webhook.status = 503
        with flood_in_background(cluster, FLOODS["syn"]):
            wait_until(lambda: len(webhook.calls) >= 3)
            pause_process(pid := cluster.get_nodes()["tracker-1"]["pid"])
            webhook.status = 204
            wait_until(lambda: webhook.calls[-1][0] == 204)
            shutil.rmtree(cluster.directory / "data/tracker-1/attacks")
            os.kill(pid, signal.SIGKILL)
            cluster.wait_until_ready()
        wait_until(lambda: webhook.calls[-1][2]["type"] == "attack_ended")

    (attack,) = list_attacks(cluster)
    delivered = [(path, body["type"], body["attack"]["id"]) for status, path, body in webhook.calls if status == 204]
    assert delivered == [("/hook?key=secret-key", kind, attack["id"]) for kind in ("attack_started", "attack_ended")]
    assert webhook.calls[-1][2]["attack"] == attack and attack["vectors"][0]["name"] == "syn_flood"
    assert "secret-key" not in "".join(cluster.read_logs().values())
    cluster.stop()
    assert list_attacks(cluster.start()) == [attack]


def test_another_voter_calls_the_webhook_if_the_collector_lacks_the_url(create_cluster, tmp_path: Path) -> None:
    cluster = create_cluster("--filters", 1)
    collector_directory = shutil.copytree(cluster.directory, tmp_path / "collector")
    with serve_webhook(cluster) as webhook:
        cluster.start_nodes("tracker-1", directory=collector_directory)
        cluster.start_nodes("tracker-2", "tracker-3", "filter-1")
        cluster.wait_until_ready()
        with flood_in_background(cluster, FLOODS["syn"]):
            wait_until(lambda: webhook.calls)
        wait_until(lambda: webhook.calls[-1][2]["type"] == "attack_ended")
    assert [body["type"] for _, _, body in webhook.calls] == ["attack_started", "attack_ended"]


def test_an_attack_ends_while_the_site_is_stopped_and_each_late_call_names_its_stage(create_cluster) -> None:
    cluster = create_cluster("--filters", 1)
    (fixture,) = REPOSITORY.glob("tests/fixtures/operations-v1/site/data/tracker-1/attacks/*.json")
    stop_time = int(time.time() - 60) * 1000
    event = json.loads(fixture.read_text()) | {"target": f"{SERVER} udp/27015", "stage": 1, "notified_stage": 0}
    event |= {"start_time": stop_time - 4000, "last_seen_time": stop_time}
    (directory := cluster.directory / "data/tracker-1/attacks").mkdir(parents=True)
    (directory / fixture.name).write_text(json.dumps(event))
    with serve_webhook(cluster) as webhook:
        cluster.start().run("rules", "add-server", SERVER, "udp/27015")
        with flood_in_background(cluster, lambda: build_udp(ATTACKER, draw_port(), SERVER, 27015, bytes(72))):
            wait_until(lambda: any(attack["packets_per_second"] for attack in list_attacks(cluster)))
        (attack,) = (attack for attack in list_attacks(cluster) if attack["id"] == event["id"])
        assert (attack["is_active"], attack["duration_seconds"]) == (False, 4)
        wait_until(lambda: any(body["type"] == "attack_ended" for _, _, body in webhook.calls))
    texts = {body["type"]: body["text"] for _, _, body in webhook.calls if body["attack"]["id"] == event["id"]}
    assert " started: " in texts["attack_started"] and " ended: " in texts["attack_ended"]


@pytest.mark.parametrize(
    ("certified_address", "is_trusted"), [("127.0.0.1", True), ("127.0.0.1", False), ("127.0.0.2", True)]
)
def test_an_https_webhook_needs_a_trusted_certificate_for_its_host(
    create_cluster, tmp_path, monkeypatch, certified_address, is_trusted
):
    command = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=mock -keyout key.pem -out certificate.pem -addext"
    subprocess.run([*command.split(), f"subjectAltName=IP:{certified_address}"], cwd=tmp_path, check=True)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(tmp_path / "certificate.pem", tmp_path / "key.pem")
    if is_trusted:
        monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "certificate.pem"))
    cluster = create_cluster("--filters", 1).start()
    with serve_webhook(cluster, tls) as webhook, flood_in_background(cluster, FLOODS["ntp"]):
        wait_until(lambda: webhook.calls or "certificate verify failed" in cluster.read_logs()["tracker-1"])
    assert bool(webhook.calls) == (is_trusted and certified_address == "127.0.0.1")


@pytest.mark.parametrize(
    ("format_name", "expected_keys"),
    [(None, {"type", "text"}), ("\ufeffDiscord\r\n", {"content"}), ("slack", {"text"}), ("mattermost\n", {"text"})],
)
def test_a_test_call_uses_the_declared_format(create_cluster, format_name: str | None, expected_keys: set[str]) -> None:
    cluster = create_cluster("--filters", 1)
    assert "webhook.url" in cluster.run("webhook", "test", expected_exit_code=1).stderr
    if format_name:
        (cluster.directory / "secrets/webhook.format").write_text(format_name)
    with serve_webhook(cluster) as webhook:
        cluster.run("webhook", "test")
        assert [set(body) for _, _, body in webhook.calls] == [expected_keys]
        webhook.status = 400
        error = cluster.run("webhook", "test", expected_exit_code=1).stderr
    assert "status 400" in error and "webhook.format" in error and "secret-key" not in error


def test_the_first_versions_of_the_operational_files_open(create_cluster) -> None:
    """The fixture is from a tracker that was killed during a rotation, after an attack. Never regenerate it."""
    fixture = REPOSITORY / "tests/fixtures/operations-v1"
    cluster = create_cluster("--filters", 2)
    shutil.copytree(fixture / "site/data", cluster.directory / "data")
    assert "cluster.key" in cluster.run("tracker", "--name", "tracker-1", expected_exit_code=1).stderr
    shutil.copytree(fixture / "site/secrets", cluster.directory / "secrets", dirs_exist_ok=True)
    expected_attack = json.loads((fixture / "attacks.json").read_text())["attacks"][0]
    assert expected_attack.items() <= list_attacks(cluster.start())[0].items()
    assert cluster.get_nodes()["tracker-1"]["counters"]["consecutive_crashes"] == 1
    token = json.loads((fixture / "site/secrets/rotation.json").read_text())["previous"]["admin_token"]
    assert send_request(cluster, "admin_address", "GET", "/v1/status", token)[0] == 200
