"""The web console in a real browser, used through its visible texts.

Chromium --> admin port of filter-1 --> admin ports of all nodes
"""

import concurrent.futures
import csv
import json
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path

import pytest
from customer_site import CustomerSite, describe_server
from local_cluster import LocalCluster, wait_until
from packets import SERVER
from probe_network import Network
from selenium.webdriver import Keys
from selenium.webdriver.support.select import Select
from test_status_page import DESKTOP_WIDTH, HOSTILE_TEXT, PHONE_WIDTH, set_screen_width

pytestmark = pytest.mark.xdist_group("console")

ATTACK_COUNT = 1000
FIRST_PORT = 27000
PLAYER = "203.0.113.7"
HOSTILE_NAME = f"{HOSTILE_TEXT}/?#%41"


def store_attack(directory: Path, index: int, start_time: int) -> None:
    """Writes the event of a 20 s attack on the server `index % 100`, as a voter stores it."""
    customer = index % 100
    breakdowns = {
        "vectors": "ntp_reflection",
        "sources": f"192.0.2.{customer}",
        "destinations": SERVER,
        "stop_reasons": "flow_budget",
    }
    event = {
        "format_version": 1,
        "id": f"{time.strftime('%Y%m%d-%H%M%S', time.gmtime(start_time))}-{index:08x}",
        "revision": 20,
        "target": f"{SERVER} udp/{FIRST_PORT + customer}",
        "prefix": "198.51.100.0/24",
        "server_name": f"game-{customer:02}",
        "tenant": f"customer-{customer:02}",
        "stage": 2,
        "notified_stage": 2,
        "start_time": 1000 * start_time,
        "last_seen_time": 1000 * (start_time + 20),
        "peak_packets_per_second": 1000,
        "peak_bits_per_second": 800_000,
        "totals": {"packets": 20_000, "stopped_packets": 19_000}
        | {key: {name: 19_000} for key, name in breakdowns.items()},
        "series": {
            "step_seconds": 1,
            "points": [[1000 * (start_time + second), 1000, 50, 5000, 950, 95_000] for second in range(20)],
        },
    } | dict.fromkeys(["packets_per_second", "bits_per_second", "stopped_per_second", "session_count"], 0)
    (directory / f"{event['id']}.json").write_text(json.dumps(event))


@pytest.fixture(scope="module")
def site(tmp_path_factory) -> Iterator[CustomerSite]:
    """100 customers at one address. Attack i was 86 i + 28 s ago, so that of customer-42 was an hour ago."""
    cluster = LocalCluster(tmp_path_factory.mktemp("console") / "cluster", "--filters", 2)
    now = int(time.time())
    for name in ("tracker-1", "tracker-2", "tracker-3"):
        (directory := cluster.directory / "data" / name / "attacks").mkdir(parents=True)
        for index in range(ATTACK_COUNT):
            store_attack(directory, index, now - 86 * index - 28)
    try:
        site = CustomerSite(cluster.start())
        servers = [
            describe_server(f"game-{index:02}", f"customer-{index:02}", FIRST_PORT + index) for index in range(100)
        ]
        site.put_servers(*servers, describe_server(HOSTILE_NAME, "hostile", 26000))
        yield site
    finally:
        cluster.stop()


class User:
    def __init__(self, browser, site: CustomerSite, download_directory: Path) -> None:
        self.browser = browser
        self.download_directory = download_directory
        browser.execute_cdp_cmd(
            "Browser.setDownloadBehavior", {"behavior": "allow", "downloadPath": str(download_directory)}
        )
        source = (
            "window.violations = []; addEventListener('securitypolicyviolation', (e) => violations.push(e.blockedURI))"
        )
        browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": source})
        browser.get(site.cluster.run_json("console")["nodes"][-1]["console"])

    def read_text(self) -> str:
        return self.browser.execute_script("return document.body.innerText").replace("\u00a0", " ")

    def wait_for_text(self, text: str) -> None:
        wait_until(lambda: text in (page := self.read_text()) and "Loading…" not in page)
        assert self.browser.execute_script("return violations") == []
        assert self.browser.execute_script("return document.documentElement.scrollWidth <= screen.width")

    def click_text(self, text: str, row_text: str = "") -> None:
        """Finds and clicks in one step, because a refresh replaces the elements."""
        script = """const element = [...document.querySelectorAll('a, button')].find(
            (element) => element.innerText === arguments[0] && !element.disabled &&
                         (element.closest('tr')?.innerText ?? '').includes(arguments[1]));
            element?.click();
            return Boolean(element)"""
        wait_until(lambda: self.browser.execute_script(script, text, row_text))

    def submit_field(self, label: str, text: str) -> None:
        path = f'//label[starts-with(., "{label}")]/input | //input[@aria-label="{label}"]'
        field = wait_until(lambda: self.browser.find_elements("xpath", path))[0]
        field.clear()
        field.send_keys(text + Keys.ENTER)

    def download_file(self, button_text: str, extension: str) -> str:
        self.click_text(button_text)
        (path,) = wait_until(
            lambda: [path for path in self.download_directory.glob(f"*.{extension}") if path.stat().st_size]
        )
        return path.read_text()


@pytest.fixture
def user(browser, site, tmp_path) -> User:
    set_screen_width(browser, DESKTOP_WIDTH)
    return User(browser, site, tmp_path)


def test_an_operator_finds_and_exports_one_attack_among_a_thousand(site, user):
    user.submit_field("Token", "wrong")
    user.wait_for_text("The token is wrong")
    user.submit_field("Token", f" {site.admin_token} ")
    user.wait_for_text("Latest attacks")
    user.submit_field("Search", "Customer-42")
    user.wait_for_text("Results for Customer-42")
    rows = user.browser.execute_script(
        "return [...document.querySelectorAll('table')[1].rows].map((row) => row.innerText)"
    )[1:]
    assert len(rows) == ATTACK_COUNT / 100 and all("game-42" in row for row in rows)
    assert "1\u00a0h" in rows[0] and "3\u00a0h" in rows[1]
    user.click_text(rows[0].split("\n")[0].strip())
    user.wait_for_text("Attack on game-42")
    assert "Flood of new connections" in user.read_text()
    rates = (
        "return Chart.getChart(document.querySelector('canvas')).data.datasets.map((line) => line.data.map(({y}) => y))"
    )
    assert user.browser.execute_script(rates) == [[50] * 20, [950] * 20]

    exported = json.loads(user.download_file("JSON", "json"))
    assert (exported["id"][-8:], exported["tenant"]) == (f"{42:08x}", "customer-42")
    assert [row["dropped_packets"] for row in csv.DictReader(user.download_file("CSV", "csv").splitlines())] == [
        "950"
    ] * 20
    report = user.download_file("Export report", "html")
    assert "192.0.2.42" in report and report.count("customer-") == 1 and site.admin_token not in report
    user.wait_for_text("Attack on game-42")
    user.browser.get(next(user.download_directory.glob("*.html")).as_uri())
    user.wait_for_text("NTP reflection")
    assert user.browser.execute_script("return document.images[0].naturalWidth") > 0


def test_a_tenant_on_a_phone_finds_the_rule_that_refuses_a_player_and_sees_no_neighbour(site, user):
    set_screen_width(user.browser, PHONE_WIDTH)
    user.submit_field("Token", site.create_token("customer-07"))
    user.wait_for_text("The servers of customer-07")
    assert user.read_text().count("game-") == user.read_text().count("game-07") > 1
    user.submit_field("Search", SERVER)
    user.wait_for_text("Results for")
    assert user.read_text().count("game-") == user.read_text().count("game-07") == 11
    user.click_text("game-07")
    user.click_text("Blocks and rules")
    user.wait_for_text("This server has no block or rule")
    user.submit_field("Addresses or networks", "203.0.113.0/33")
    user.wait_for_text("203.0.113.0/33")
    user.submit_field("Addresses or networks", "192.0.2.1, 203.0.113.0/28")
    user.wait_for_text("Drops all packets from 192.0.2.1")

    user.click_text("Player look-up")
    user.submit_field("Player's IP address", PLAYER)
    user.wait_for_text(f"{PLAYER} is refused. Refused by the server's own rule.")
    assert "203.0.113.0/28" in user.read_text()
    user.click_text("Open the server's rules")
    user.click_text("Remove")
    user.wait_for_text("This server has no block or rule")
    user.browser.back()
    user.wait_for_text(f"No block or rule refuses {PLAYER}")

    user.click_text("Blocks and rules")
    user.wait_for_text("This server has no block or rule")
    Select(user.browser.find_element("name", "selection")).select_by_visible_text("Everyone except these")
    user.submit_field("Name", "members")
    user.wait_for_text("would refuse every player")
    user.browser.find_element("name", "sources").send_keys("192.0.2.0/24" + Keys.ENTER)
    user.wait_for_text("Refuses new connections from everyone except 192.0.2.0/24")

    user.browser.execute_script("location.hash = '#/servers/game-08'")
    user.wait_for_text('No server is named "game-08"')
    site.cluster.run("tokens", "revoke", "customer-07-panel")
    user.click_text("Servers")
    user.wait_for_text("expired or revoked")


def test_an_operator_blocks_a_player_and_a_hostile_name_stays_text(site, user):
    user.submit_field("Token", site.admin_token)
    user.click_text("Blocks")
    user.submit_field("Address or network", "203.0.113.99")
    user.wait_for_text("Unblock")
    user.submit_field("Search", "hostile")
    user.click_text(HOSTILE_NAME)
    user.wait_for_text("Inbound traffic")
    assert user.browser.find_element("tag name", "h1").text.startswith(HOSTILE_NAME)
    assert "<img src=x" not in user.download_file("Export report", "html")
    user.click_text("Players")
    user.submit_field("Player's IP address", "203.0.113.99")
    user.wait_for_text("203.0.113.99 is refused. Blocked by the operator.")
    assert "It ends on" in user.read_text()
    assert not user.browser.find_elements("css selector", "main img, b")
    user.click_text("Open the site's blocks")
    user.click_text("Unblock", row_text="203.0.113.99")
    user.wait_for_text("No timed block matches")

    with urllib.request.urlopen(user.browser.current_url) as page:
        policy = page.headers["Content-Security-Policy"]
    assert "default-src 'none'" in policy and "frame-ancestors 'none'" in policy and "unsafe" not in policy


def test_the_console_asks_to_rename_a_server_whose_name_is_a_dot_segment(site, user):
    user.submit_field("Token", site.admin_token)
    user.wait_for_text("Overview")
    user.browser.execute_script("location.hash = '#/servers/..'")
    user.wait_for_text('name ".." cannot be part of a URL')


def test_a_trace_shows_only_the_packets_to_its_server(site):
    token = site.create_token("customer-11")
    site.cluster.run("rules", "block", "203.0.113.50", "--for", "1h", "--server", "game-11")
    rows = []

    def trace_player() -> bool:
        with concurrent.futures.ThreadPoolExecutor() as executor:
            reply = executor.submit(site.fetch_json, "servers/game-11/trace?client=203.0.113.50&duration=500ms", token)
            while not reply.done():
                for port in (FIRST_PORT + 11, FIRST_PORT + 12, 9):
                    site.send_packets("203.0.113.50", port, 10)
                    site.send_packets("203.0.113.51", port, 10)
        rows.extend(reply.result()["rows"])
        return bool(rows)

    wait_until(trace_player)
    assert [(row["client"], row["server"], row["reason"], row["is_refusal"]) for row in rows] == [
        ("203.0.113.50", f"{SERVER}:{FIRST_PORT + 11}", "block_rule", True)
    ]
    (verdict,) = site.fetch_json("servers/game-11/explain?client=203.0.113.50", token)["services"]
    assert (verdict["rule"], verdict["is_refusal"]) == (rows[0]["rule"], True)
    assert site.fetch_json("servers/game-11/explain?client=2001:db8::1", token)["services"] == []
    for query in ("client=203.0.113.0/24", "client=x", "", "client=203.0.113.50&duration=1h"):
        assert site.send_request(f"servers/game-11/trace?{query}", token)[0] == 400


@pytest.mark.parametrize(
    ("query", "expected_count"),
    [
        (f"search={SERVER}:{FIRST_PORT + 5}", 10),
        (f"search={SERVER}:1", 0),
        ("search=198.51.100.0/24", ATTACK_COUNT),
        ("search=+NTP++game-9", 100),
        ("search=syn+game-9", 0),
        (f"search={42:08x}", 1),
        ("search=customer-42&since=1d&until=2h", 9),
        ("server=game-42&tenant=customer-41", 0),
    ],
)
def test_search_selects_attacks(site, query, expected_count):
    assert len(site.fetch_json(f"attacks?limit=5000&{query}")["attacks"]) == expected_count


def test_a_look_up_reveals_no_session_of_the_previous_owner(site):
    def establish_session() -> bool:
        network.mirror_exchange("203.0.113.60", 50000)
        return all(node.get("session_count") for node in site.cluster.get_nodes().values())

    with Network(site.cluster) as network:
        wait_until(establish_session)
    site.put_servers(describe_server("game-15", "successor", 27015))
    token = site.create_token("successor")
    site.fetch_json(
        "servers/game-15/rules", token, method="PUT", body={"rules": [{"action": "deny", "protocol": "udp"}]}
    )
    replies = [site.fetch_json(f"servers/game-15/explain?client=203.0.113.60:{port}", token) for port in (50000, 50001)]
    assert replies[0] == replies[1]
