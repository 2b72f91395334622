"""A running filter and its commands, as a router and an operator see them.

test (router) --VXLAN--> filter --VXLAN--> test (next hop)
"""

import http.client
import json
import os
import signal
import socket
import struct
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
from local_cluster import REPOSITORY, LocalCluster, run_seawall, wait_until
from packets import SERVER, build_ipv4, build_udp, encapsulate
from probe_network import Network

PLAYER = "192.0.2.1"
RULES = """
[[protected]]
prefix = "198.51.100.0/24"
services = ["udp/27015"]
mode = "{mode}"

[[rule]]
name = "ntp"
action = "deny"
source_port = 123
"""
JOIN = build_udp(PLAYER, 5000, SERVER, 27015, b"join")
REFLECTION = build_udp("192.0.2.9", 123, SERVER, 27015, bytes(440))


@pytest.fixture
def router(create_cluster: Callable[..., LocalCluster]) -> Iterator[Network]:
    cluster = create_cluster("--filters", 1).start()
    cluster.push_rules(RULES.format(mode="enforce"))
    with Network(cluster) as result:
        yield result


@contextmanager
def repeat_in_background(action: Callable[[], None], interval_seconds: float) -> Iterator[None]:
    is_stopping = threading.Event()

    def repeat() -> None:
        while not is_stopping.wait(interval_seconds):
            action()

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        is_stopping.set()
        thread.join()


def test_forwards_unchanged_and_only_from_listed_routers(router: Network) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as unlisted:
        unlisted.bind(("127.0.0.77", 0))
        unlisted.sendto(encapsulate(build_udp(PLAYER, 4000, SERVER, 27015, b"x")), router.filter_addresses[0])
    router.socket.sendto(b"short", router.filter_addresses[0])
    router.send_to_first_filter(REFLECTION)
    router.send_to_first_filter(JOIN + bytes(20))
    forwarded = router.socket.recv(2000)
    sent = encapsulate(JOIN + bytes(20))
    assert forwarded == sent[:8] + bytes.fromhex("020000000001 020000000002") + sent[20:]

    counters = router.cluster.get_nodes()["filter-1"]["counters"]
    assert {reason: count for reason, count in counters["dropped"].items() if count} == {
        "unlisted_router": 1,
        "malformed": 1,
        "deny_rule": 1,
    }
    assert (counters["packets_forwarded"], counters["rule_matches"]) == (1, {"ntp": 1})


def test_sheds_a_flood_and_reports_pressure_only_during_a_backlog(
    router: Network, request: pytest.FixtureRequest
) -> None:
    def get_status() -> dict:
        return router.cluster.get_nodes()["filter-1"]

    if get_status()["counters"]["port_problem"]["small_receive_buffer"]:
        request.applymarker(pytest.mark.xfail(raises=AssertionError, reason="a small receive buffer holds no backlog"))
    flood = [build_udp("192.0.2.9", 1024 + index, SERVER, 27015, bytes(1)) for index in range(30_000)]
    router.cluster.push_rules(RULES.format(mode="enforce") + "[limits.default]\nflows_per_second = 1\n")
    pid = get_status()["pid"]
    os.kill(pid, signal.SIGSTOP)
    try:
        router.send_to_first_filter(*flood * 3)
    finally:
        os.kill(pid, signal.SIGCONT)
    wait_until(lambda: get_status().get("under_pressure"))
    wait_until(lambda: not get_status()["under_pressure"])
    dropped = get_status()["counters"]["dropped"]
    assert dropped["overload"] > 0

    # From another address, because the flood's may have used up its allowance, which is another reason.
    router.send_to_first_filter(
        *(build_udp("192.0.2.10", 5400 + index, SERVER, 27015, bytes(1)) for index in range(20))
    )
    wait_until(lambda: get_status()["counters"]["dropped"]["flow_budget"] > dropped["flow_budget"])
    assert get_status()["counters"]["dropped"]["overload"] == dropped["overload"]


def test_explain_asks_the_cluster_without_changing_it(router: Network) -> None:
    def explain(source: str) -> tuple[str, str, str | None]:
        result = router.cluster.run_json("explain", "udp", source, f"{SERVER}:27015")
        return result["verdict"], result["reason"], result["rule"]

    assert explain("192.0.2.9:123") == ("drop", "deny_rule", "ntp")
    assert explain(f"{PLAYER}:5000") == explain(f"{PLAYER}:5000") == ("forward", "admitted", None)
    assert router.cluster.get_nodes()["filter-1"]["counters"]["packets_received"] == 0
    router.mirror_exchange(PLAYER, 5000)
    wait_until(lambda: explain(f"{PLAYER}:5000") == ("forward", "established", None))


def test_top_and_capture_show_the_attack(router: Network, tmp_path: Path) -> None:
    path = tmp_path / "attack.pcapng"
    with repeat_in_background(lambda: router.send_to_first_filter(JOIN, *[REFLECTION] * 9), 0.005):
        report = router.cluster.run_json("top")
        assert "drop deny_rule (rule ntp)" in router.cluster.run("top").stdout
        router.cluster.run("capture", path, "--drops", "--count", 25, "--snap-length", 64)
    rankings = ("destinations", "source_ports", "lengths")
    assert [report[ranking][0]["name"] for ranking in rankings] == [SERVER, "udp/123", "468"]
    assert 0.7 < report["total"]["dropped_per_second"] / report["total"]["packets_per_second"] < 0.99
    assert path.read_bytes().count(b"drop deny_rule (rule ntp); 1 in ") == 25
    assert router.cluster.run_json("explain", path)["summary"] == {"drop deny_rule (rule ntp)": 25}
    assert "exists" in router.cluster.run("capture", path, expected_exit_code=1).stderr


def test_top_shows_the_packets_of_an_unlisted_router(router: Network) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.bind(("127.0.0.200", 0))
        with repeat_in_background(lambda: sender.sendto(encapsulate(JOIN), router.filter_addresses[0]), 0.005):
            assert "drop unlisted_router" in router.cluster.run("top", "--drops", "--duration", "2s").stdout


def test_capture_keeps_to_a_low_rate(router: Network, tmp_path: Path) -> None:
    path = tmp_path / "slow.pcapng"
    with repeat_in_background(lambda: router.send_to_first_filter(*[REFLECTION] * 10), 0.005):
        router.cluster.run("capture", path, "--rate", 1, "--duration", "1500ms")
    assert 1 <= path.read_bytes().count(b"drop deny_rule") <= 3


def test_the_sampler_of_a_disconnected_client_is_released(router: Network) -> None:
    def start_sampler() -> bool:
        with router.cluster.open_admin_request("filter-1", "GET", "/v1/filter/samples?duration_ms=300000") as response:
            return response.status == 200

    for _ in range(5):
        wait_until(start_sampler)


def test_a_sample_of_flows_fails_if_its_filter_withdraws(cluster: LocalCluster) -> None:
    with cluster.open_admin_request("filter-1", "GET", "/v1/filter/samples?duration_ms=30000&by_flow=1") as response:
        cluster.run("drain", "filter-1")
        with pytest.raises(http.client.IncompleteRead):
            response.read()


def test_coverage_is_safe_once_running_flows_are_adopted(router: Network) -> None:
    router.cluster.push_rules(RULES.format(mode="observe"))
    with repeat_in_background(lambda: router.send_to_first_filter(JOIN, REFLECTION), 0.02):
        result = router.cluster.run("coverage", "--duration", "6s", expected_exit_code=1)
        assert f"udp {SERVER}:27015 provisional" in result.stdout
        assert result.stderr.count("sampling for up to 6s") > 1
        router.mirror_exchange(PLAYER, 5000)
        report = router.cluster.run_json("coverage", "--duration", "5s")
    assert (report["safe"], report["prefixes"][0]["covered_flows"]) == (True, 1)
    assert router.cluster.get_nodes()["filter-1"]["counters"]["would_drop"]["deny_rule"] > 0


@pytest.mark.parametrize("prefix_mode", ["bypass", "enforce"])
def test_coverage_lists_a_server_with_its_own_mode_separately(router: Network, prefix_mode: str) -> None:
    router.cluster.push_rules(RULES.format(mode=prefix_mode))
    router.cluster.run("rules", "mode", SERVER, "observe")
    with repeat_in_background(lambda: router.send_to_first_filter(JOIN), 0.02):
        result = router.cluster.run("coverage", "--duration", "6s", "--json", expected_exit_code=1)
    *other_rows, row = json.loads(result.stdout)["prefixes"]
    expected_rows = [("198.51.100.0/24", False)] if prefix_mode == "bypass" else []
    assert [(other["prefix"], other["conclusive"]) for other in other_rows] == expected_rows
    assert (row["prefix"].removesuffix("/32"), row["mode"], row["uncovered_flows"]) == (SERVER, "observe", 1)


def test_coverage_of_some_filters_is_never_safe(cluster: LocalCluster) -> None:
    cluster.push_rules(RULES.format(mode="observe"))
    with Network(cluster) as router, repeat_in_background(lambda: router.send_to_first_filter(JOIN), 0.02):
        router.mirror_exchange(PLAYER, 5000)
        wait_until(lambda: cluster.get_nodes()["filter-1"]["session_count"] == 1)
        result = cluster.run("coverage", "--duration", "5s", "--filter", "filter-1", "--json", expected_exit_code=1)
    (row,) = json.loads(result.stdout)["prefixes"]
    assert (row["covered_flows"], row["safe"], row["conclusive"]) == (1, False, False)
    assert "without the flows of filter-2" in result.stderr


def test_block_note_follows_a_servers_own_mode(create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster("--filters", 1).start()
    for prefix_mode, server_mode, expected_note in (
        ("enforce", "observe", f"nothing at {SERVER}, whose mode is observe"),
        ("observe", "enforce", "observe, except at the servers whose own mode is enforce"),
    ):
        cluster.run("rules", "mode", SERVER, server_mode)
        cluster.push_rules(RULES.format(mode=prefix_mode))
        result = cluster.run("rules", "block", PLAYER, "--for", "1h")
        assert expected_note in result.stdout + result.stderr


def write_capture(path: Path, link_type: int, frames: list[bytes]) -> None:
    records = (struct.pack("<4I", 1, index, len(frame), len(frame)) + frame for index, frame in enumerate(frames))
    path.write_bytes(struct.pack("<I2H4I", 0xA1B2C3D4, 2, 4, 0, 0, 65535, link_type) + b"".join(records))


@pytest.fixture
def rules_path(tmp_path: Path) -> Path:
    path = tmp_path / "rules.toml"
    path.write_text("version = 3\n" + RULES.format(mode="enforce"))
    return path


@pytest.mark.parametrize(
    ("link_type", "wrap"),
    [
        (1, lambda packet: bytes(12) + b"\x08\x00" + packet),
        (101, lambda packet: packet),
        (113, lambda packet: bytes(14) + b"\x08\x00" + packet),
        (276, lambda packet: b"\x08\x00" + bytes(18) + packet),
        (101, lambda packet: build_udp("10.0.0.1", 1, "10.0.0.2", 4789, encapsulate(packet))),
        (101, lambda packet: build_ipv4("10.0.0.1", "10.0.0.2", 47, b"\0\0\x88\xbe" + encapsulate(packet)[8:])),
    ],
    ids=["ethernet", "raw", "cooked", "cooked-2", "vxlan", "erspan"],
)
def test_explain_replays_a_capture(rules_path: Path, link_type: int, wrap: Callable[[bytes], bytes]) -> None:
    reply = build_udp(SERVER, 27015, PLAYER, 5000, b"welcome")
    packets = [REFLECTION, JOIN, reply, build_udp(PLAYER, 5000, SERVER, 27015, b"move"), JOIN]
    path = rules_path.with_name("join.pcap")
    write_capture(path, link_type, [wrap(packet) for packet in packets])
    report = json.loads(run_seawall("explain", path, "--rules", rules_path, "--json").stdout)
    reasons = [packet["reason"] for packet in report["packets"]]
    assert reasons == ["deny_rule", "admitted", "unfiltered", "provisional", "established"]
    assert report["packets"][-1]["session"] == "weak"


def test_explain_classifies_the_outer_packet_of_a_tunnel_to_a_server(rules_path: Path) -> None:
    path = rules_path.with_name("tunnel.pcap")
    write_capture(path, 101, [build_udp(PLAYER, 5000, SERVER, 4789, encapsulate(JOIN))])
    assert "drop closed_port" in run_seawall("explain", path, "--rules", rules_path).stdout


@pytest.mark.parametrize(
    ("arguments", "exit_code", "message"),
    [
        (["udp", "192.0.2.1:5"], 2, "PROTOCOL SOURCE DESTINATION"),
        (["udp", "192.0.2.1", "198.51.100.1:5"], 1, "192.0.2.1"),
        (["udp", "192.0.2.1:5", "[::1]:5"], 1, "both be IPv4"),
        (["udq", "192.0.2.1:5", "198.51.100.1:5"], 1, "udq"),
        ([REPOSITORY / "CMakeLists.txt"], 1, "pcap or pcapng"),
    ],
)
def test_explain_refuses_bad_input(rules_path: Path, arguments: list[object], exit_code: int, message: str) -> None:
    assert message in run_seawall("explain", *arguments, "--rules", rules_path, expected_exit_code=exit_code).stderr
