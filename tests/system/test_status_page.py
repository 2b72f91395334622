"""The status page in a real browser.

Chromium --> monitor port of filter-1 --> admin ports of all nodes
"""

import json
import os
import signal

import monitored_site as faults
import pytest
from floods import FLOODS, send_flood
from local_cluster import BUILD_DIRECTORY, wait_until
from probe_network import RST, SYN, Network, build_tcp_packet
from test_scenarios import QUIET_SCENARIO, run_lab

DESKTOP_WIDTH, PHONE_WIDTH = 1280, 360
HOSTILE_TEXT = '<img src=x onerror="document.title=1"><b>&amp;'
ATTACK_FIGURES = (
    *("packets", "packets_per_second", "stopped_packets", "stopped_per_second"),
    *("duration_seconds", "peak_packets_per_second", "peak_bits_per_second"),
)


def read_table(browser, table_id: str) -> list[list[str]]:
    script = "return [...document.getElementById(arguments[0]).rows].map(r => [...r.cells].map(c => c.textContent))"
    return browser.execute_script(script, table_id)[1:]


def set_screen_width(browser, width: int) -> None:
    metrics = {"width": width, "height": 800, "deviceScaleFactor": 1, "mobile": width == PHONE_WIDTH}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics | {"screenWidth": width, "screenHeight": 800})


def read_first_screen(browser) -> str:
    """Returns the text of the elements that are entirely in the top third of the screen."""
    script = """return [...document.body.querySelectorAll('*')].filter(element => {
        const box = element.getBoundingClientRect();
        return !element.children.length && box.height && box.right <= screen.width && box.bottom <= screen.height / 3;
    }).map(element => element.textContent).join('\\n')"""
    return browser.execute_script(script)


@pytest.mark.parametrize(
    ("inject_fault", "expected_line"),
    [
        (faults.bypass_filter, "only partly protected: the bypass of filter-2 forwards attacks"),
        (faults.push_observe_mode, "NOT protected: observe mode forwards attacks on 2 of 2 prefixes"),
        (faults.stop_router, "NOT protected: no router has a BFD session with a filter"),
        (faults.break_next_hop, "only partly protected: filter-2 loses 100.0% of its packets in failed sends"),
        (faults.break_every_next_hop, "NOT protected: the filters cannot send to the next hop"),
        (faults.pause_two_trackers, "only partly protected: the trackers have no quorum"),
        (faults.push_rules_to_unwritable_disk, "protected, but filter-2 had a disk error"),
        (faults.crash_filter, "protected, but filter-2 crashed and restarted"),
    ],
    ids=lambda value: getattr(value, "__name__", "line"),
)
def test_one_line_says_whether_players_are_protected(monitored_site, browser, inject_fault, expected_line):
    browser.get(monitored_site.urls["filter-1"])
    assert expected_line not in monitored_site.cluster.run("status").stdout
    inject_fault(monitored_site)
    for width in (DESKTOP_WIDTH, PHONE_WIDTH):
        monitored_site.repeat_fault()
        set_screen_width(browser, width)
        wait_until(lambda: f"Players are {expected_line}" in read_first_screen(browser), 10)
        assert browser.execute_script("return document.documentElement.scrollWidth") <= width
    assert f"Players are {expected_line}" in monitored_site.cluster.run("status").stdout


def test_forwarded_and_stopped_add_up_for_each_flood(cluster, browser):
    def read_rows(table_id: str) -> dict[str, int]:
        return {row[0]: int(row[2].replace(",", "")) for row in read_table(browser, table_id)}

    def count_forwarded() -> int:
        return sum(node["counters"].get("packets_forwarded", 0) for node in cluster.get_nodes().values())

    browser.get(cluster.get_monitor_url("tracker-1"))
    sent_count = stopped_count = 0
    for name, build_packet in FLOODS.items():
        sent_count += send_flood(cluster, build_packet, packets_per_second=20_000, seconds=1)
        wait_until(lambda expected=sent_count: count_forwarded() + sum(read_rows("drops").values()) == expected, 10)
        previous_count, stopped_count = stopped_count, sent_count - count_forwarded()
        assert stopped_count > previous_count, name
        assert read_rows("packets") == {
            "Received": sent_count,
            "Forwarded": count_forwarded(),
            "Stopped": stopped_count,
        }


def test_labels_of_the_lab_report_are_legible_on_a_phone(tmp_path, browser):
    run_lab(tmp_path, QUIET_SCENARIO, "--html", "report.html")
    set_screen_width(browser, PHONE_WIDTH)
    browser.get((tmp_path / "report.html").as_uri())
    boxes = browser.execute_script("return [...document.querySelectorAll('text')].map(e => e.getBoundingClientRect())")
    shown_boxes = [box for box in boxes if box["height"]]
    assert len(shown_boxes) > 20
    assert all(box["height"] >= 12 and box["left"] >= 0 and box["right"] <= PHONE_WIDTH for box in shown_boxes)


def test_page_follows_nodes_and_drops_without_a_reload(cluster, browser):
    browser.get(cluster.get_monitor_url("filter-1"))
    nodes = cluster.get_nodes()
    rows = wait_until(lambda: read_table(browser, "nodes"))
    assert [(row[0], row[2], row[5]) for row in rows] == [(name, "ready", "1") for name in nodes]

    network = Network(cluster)
    network.establish_session(40000)
    os.kill(nodes["filter-2"]["pid"], signal.SIGSTOP)

    def shows_the_fault_and_a_drop_rate() -> bool:
        for port in range(2000, 2200):
            network.send_packet(nodes["filter-1"], build_tcp_packet(port, SYN | RST, 1, 0, is_inbound=True))
        drops, rows = read_table(browser, "drops"), read_table(browser, "nodes")
        return bool(drops) and drops[0][1] != "0" and rows[-1][2] == "unreachable" and rows[0][4] == "1"

    wait_until(shows_the_fault_and_a_drop_rate)
    assert read_table(browser, "drops")[0][3] == "no TCP stack sends this combination of flags"
    assert "Rule version\n1" in browser.find_element("id", "totals").text
    browser.execute_script("getSelection().selectAllChildren(document.querySelector('#nodes td'))")
    update_time = browser.find_element("id", "connection").text
    wait_until(lambda: browser.find_element("id", "connection").text != update_time)
    assert browser.execute_script("return getSelection().toString()") == "tracker-1"
    browser.save_screenshot(str(BUILD_DIRECTORY / "status-page.png"))
    cluster.stop()
    wait_until(lambda: "does not answer" in browser.find_element("id", "protection").text)
    assert {row[2] for row in read_table(browser, "nodes")} == {"stale"}


def test_totals_do_not_fall_when_a_filter_restarts(cluster, browser):
    def read_received_total() -> int:
        return int(wait_until(lambda: read_table(browser, "packets"))[0][2].replace(",", ""))

    browser.get(cluster.get_monitor_url("tracker-1"))
    sent_count = send_flood(cluster, FLOODS["syn"], packets_per_second=2000, seconds=0.5)
    wait_until(lambda: read_received_total() == sent_count)
    os.kill(old_pid := cluster.get_nodes()["filter-2"]["pid"], signal.SIGKILL)
    wait_until(lambda: cluster.get_nodes()["filter-2"]["pid"] not in (None, old_pid))
    cluster.wait_until_ready()
    sent_count += send_flood(cluster, FLOODS["syn"], packets_per_second=2000, seconds=0.1)
    wait_until(lambda: read_received_total() == sent_count)


def test_hostile_names_stay_text(cluster, browser):
    """Node names are validated, so the hostile ones are put into the page's reply, as a broken peer could."""
    node = cluster.get_nodes()["filter-1"] | dict.fromkeys(["name", "state", "build", "reason"], HOSTILE_TEXT)
    node["counters"]["dropped"] = {HOSTILE_TEXT: 5}
    problem = {"level": HOSTILE_TEXT, "text": HOSTILE_TEXT}
    site = {"nodes": [node], "protection": {"level": "warning", "summary": HOSTILE_TEXT, "problems": [problem] * 2}}
    open_page_with_reply(cluster, browser, site)
    assert wait_until(lambda: read_table(browser, "nodes"))[0].count(HOSTILE_TEXT) == 4
    assert read_table(browser, "drops")[0][0] == HOSTILE_TEXT
    assert not browser.find_elements("css selector", "img, b")


def open_page_with_reply(cluster, browser, site: dict) -> None:
    source = f"window.site = {json.dumps(site)}; window.fetch = async () => Response.json(window.site);"
    browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": source})
    browser.get(cluster.get_monitor_url("tracker-1"))
    wait_until(lambda: read_table(browser, "nodes"))


def describe_site(cluster) -> dict:
    """Returns a reply of /v1/site with a long reason and an attack on the longest IPv6 address."""
    attack = dict.fromkeys(ATTACK_FIGURES, 123_456_789) | {
        "target": "[2001:0db8:aaaa:bbbb:cccc:dddd:eeee:ffff] udp/27015",
        "server_name": "a-server-with-a-long-name",
        "is_active": True,
        "start": "2027-01-08T08:35:30Z",
        "vectors": [{"name": "udp_flood"}, {"name": "ntp_reflection"}],
        "joins": {"new_sessions": 12_345, "strong_sessions": 1234},
    }
    reason = "the node has heard no primary, and the trackers have no quorum"
    return {
        "nodes": [node | {"reason": reason, "has_quorum": False} for node in cluster.get_nodes().values()],
        "protection": {"level": "warning", "summary": "", "problems": []},
        "attacks": [attack],
        "active_attack_count": 1,
    }


def test_every_column_and_address_fits_at_every_width(cluster, browser):
    script = """const getBoxes = name => [...document.querySelectorAll(name)].map(e => e.getBoundingClientRect());
        const range = new Range(), text = document.querySelector('.address').firstChild;
        range.setStart(text, 0);
        range.setEnd(text, text.data.indexOf(' '));
        return [Math.max(...getBoxes('td, .address').map(box => box.right)),
                Math.min(...getBoxes('#nodes td:last-child').map(box => box.width)), range.getClientRects().length]"""
    open_page_with_reply(cluster, browser, describe_site(cluster))
    for width in (PHONE_WIDTH, 768, 1024, DESKTOP_WIDTH, 1920):
        set_screen_width(browser, width)
        wait_until(lambda width=width: browser.execute_script(script)[0] <= width, 5)
        _, notes_width, address_line_count = browser.execute_script(script)
        assert notes_width >= 150 and address_line_count == 1, width


def test_a_refresh_keeps_a_selected_address_and_omits_no_filter_from_a_rate(cluster, browser):
    site = describe_site(cluster)
    open_page_with_reply(cluster, browser, site)
    browser.execute_script("getSelection().selectAllChildren(document.querySelector('.address'))")
    # One filter has a second status, and the other one has restarted.
    browser.execute_script("""site.nodes.at(-2).uptime_seconds += 1; site.nodes.at(-1).pid += 1;
        site.attacks[0].duration_seconds = 7; window.fetch = async () => {
            window.fetch = () => new Promise(() => {});
            return Response.json(site);
        };""")
    wait_until(lambda: "7 s" in read_table(browser, "attacks")[0])
    assert browser.execute_script("return getSelection().toString()") == site["attacks"][0]["target"]
    assert read_table(browser, "packets")[0][1] == "–"
