"""Short, small runs of the shipped scenarios, and the lab's own behaviour.

players, attacks --> router --> filters --> servers
                        |          ^           |
                        +-- mirror +- trackers-+        seawall-lab is everything but the filters and trackers
"""

import os
import signal
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
from local_cluster import BUILD_DIRECTORY, SEAWALL_LAB, LocalCluster, wait_until
from scenario_runner import (
    SCENARIO_DIRECTORY,
    finish_lab,
    get_sanitizer_scale,
    read_scenario,
    replace_value,
    run_lab,
    start_lab,
)
from selenium import webdriver
from selenium.webdriver.common.by import By

QUIET_SCENARIO = """
duration = "5s"
[cluster]
filters = 2
[rules]
udp_timeout = "3s"
[rules.limits]
flows_per_second = 20_000
[[population.class]]
name = "players"
handshake = "udp_echo"
sessions = 1000
"""

# The players send nothing, so only probes can notice what a filter lacks.
SILENT_UPGRADE_SCENARIO = """
duration = "8s"
[cluster]
filters = 2
[rules.limits]
flows_per_second = 20_000
[population]
ramp_joins_per_second = 10_000
[[population.class]]
name = "silent"
handshake = "udp_echo"
sessions = 30_000
inbound = { packets_per_second = 0 }
outbound = { packets_per_second = 0 }
[[fault]]
kind = "upgrade"
at = "1s"
nodes = "filter-1"
"""

# Many of the clients send their first SYN before their filter restarts, and their third after it.
ATTACKED_UPGRADE_SCENARIO = """
duration = "10s"
[cluster]
filters = 2
[rules.limits]
flows_per_second = 200
[population]
servers = 2
ramp_joins_per_second = 100
[[population.class]]
name = "players"
handshake = "tcp"
sessions = 20
[[population.event]]
class = "players"
kind = "join"
at = "1s"
duration = "3s"
sessions = 150
[[attack]]
kind = "syn"
packets_per_second = 10_000
[[fault]]
kind = "upgrade"
at = "2s"
nodes = "filters"
"""


def wait_for_timeline(lab: subprocess.Popen[str]) -> None:
    assert lab.stdout is not None
    assert any("the timeline begins" in line for line in lab.stdout)


def list_child_pids(lab: subprocess.Popen[str]) -> list[int]:
    paths = Path(f"/proc/{lab.pid}/task").glob("*/children")
    return [int(pid) for path in paths for pid in path.read_text().split()]


def is_running(pid: int) -> bool:
    try:
        return "State:\tZ" not in Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return False


@pytest.mark.parametrize("path", sorted(SCENARIO_DIRECTORY.rglob("*.toml")), ids=lambda path: path.stem)
def test_shipped_scenario_is_valid(path: Path) -> None:
    subprocess.run([SEAWALL_LAB, "check", path], check=True)


def test_smoke(tmp_path: Path) -> None:
    report = run_lab(tmp_path, read_scenario("smoke"), "--scale", get_sanitizer_scale("smoke"))
    assert report["violations"] == {f"p{number}": 0 for number in range(1, 8)}
    assert all(check["samples"] > 0 for check in report["checks"].values())
    assert report["filter_count"] == 4
    for field in ("session_count", "attack_pps", "player_pps", "half_open_per_second", "changes_per_second"):
        assert report[field] > 0, field
    for field in ("node_rss_bytes_max", "filter_packets_per_cpu_second", "tracker_packets_per_cpu_second"):
        assert report[field] > 0, field
    assert not list(tmp_path.glob("seawall-lab-*"))


@pytest.mark.long
@pytest.mark.parametrize("name", ["single-survivor", "table-pressure", "table-full", "rule-races", "primary-failure"])
def test_fault_scenario(tmp_path: Path, name: str) -> None:
    report = run_lab(tmp_path, read_scenario(name), "--scale", 0.1)
    if name == "primary-failure":
        assert report["repaired_sample_count"] <= 13  # The file's 1% of the samples, which are 1,350 at this scale.


@pytest.mark.long
@pytest.mark.xfail(
    raises=AssertionError, strict=False, reason="with 3% of a core, a withdrawn filter drains for over 1 s"
)
def test_slow_filter_withdraws_before_it_loses_packets(tmp_path: Path) -> None:
    run_lab(tmp_path, read_scenario("partial-failures/slow-filter"))


@pytest.mark.long
@pytest.mark.skipif(os.geteuid() != 0, reason="nftables needs root")
@pytest.mark.parametrize("name", ["router-link", "lossy-links"])
def test_link_fault_scenario(tmp_path: Path, name: str) -> None:
    run_lab(tmp_path, read_scenario(f"partial-failures/{name}"))


@pytest.mark.long
def test_three_sites(tmp_path: Path) -> None:
    run_lab(tmp_path, read_scenario("three-sites-small"))


@pytest.mark.long
def test_thinned_mirror(tmp_path: Path) -> None:
    run_lab(tmp_path, read_scenario("thinned-mirror"))


@pytest.mark.long
def test_warm_restarts(tmp_path: Path) -> None:
    scenario_text = read_scenario("single-survivor").replace("[cluster]\n", "[cluster]\nwarm_restarts = true\n")
    assert "warm_restarts" in scenario_text
    run_lab(tmp_path, scenario_text, "--scale", 0.1)


@pytest.mark.long
def test_clock_drift(tmp_path: Path) -> None:
    run_lab(tmp_path, read_scenario("clock-drift"), "--scale", 0.2)


@pytest.mark.long
def test_chaos(tmp_path: Path) -> None:
    text = replace_value(replace_value(read_scenario("chaos"), "duration", '"30s"'), "repeat", "2")
    report = run_lab(tmp_path, text, "--scale", 0.1)
    assert sum(report["fault_counts"].values()) >= 4


@pytest.mark.skipif(os.geteuid() != 0, reason="veth pairs need root")
def test_nodes_receive_by_af_xdp_on_veth_pairs(tmp_path: Path) -> None:
    report = run_lab(tmp_path, QUIET_SCENARIO.replace("[cluster]", '[cluster]\nlinks = "xdp"'), "--keep")
    assert report["delivery_fraction"] == 1
    logs = [path.read_text() for path in tmp_path.glob("seawall-lab-*/cluster/run/*.log")]
    assert sum("receiving by AF_XDP" in log for log in logs) == 5


def test_adoption(tmp_path: Path) -> None:
    text = read_scenario("adoption").replace('"25s"', '"1s"').replace('"120s"', '"4s"')
    report = run_lab(tmp_path, replace_value(text, "duration", '"12s"'), "--scale", 0.0004)
    assert report["rule_pushes"]["accepted"] == 1


def test_upgrade_to_another_build_and_back(tmp_path: Path) -> None:
    new_binary = BUILD_DIRECTORY / "seawall-other-build"
    report = run_lab(tmp_path, read_scenario("rolling-upgrade"), "--scale", 0.1, "--new-binary", new_binary)
    assert report["build_count"] == 2


def test_tcp_joins_at_attacked_servers_succeed_through_an_upgrade(tmp_path: Path) -> None:
    assert run_lab(tmp_path, ATTACKED_UPGRADE_SCENARIO)["join_success_fraction"]["targeted_tcp"] >= 0.99


def test_probes_alone_catch_an_incomplete_table(tmp_path: Path) -> None:
    broken_binary = BUILD_DIRECTORY / "seawall-incomplete-table"
    report = run_lab(tmp_path, SILENT_UPGRADE_SCENARIO, "--new-binary", broken_binary, expected_outcome="failed")
    assert report["violations"]["p2"] > 0
    assert all("filter-1" in example for example in report["checks"]["p2"]["examples"])
    assert report["established_packets_dropped"] == 0
    assert {node["state"] for node in report["nodes"]} == {"ready"}


def test_added_delay_includes_the_packets_that_waited_at_a_paused_filter(tmp_path: Path) -> None:
    fault = '[[fault]]\nkind = "pause"\nat = "1s"\nnodes = "filter-1"\nduration = "400ms"\n'
    assert run_lab(tmp_path, QUIET_SCENARIO + fault)["added_delay_ms"]["max"] > 300


def test_packets_to_a_killed_filter_count_as_failover_losses(tmp_path: Path) -> None:
    """The lab's router needs at least 40 ms to notice the crash, and sends 200 packets to that filter meanwhile."""
    fault = '[[fault]]\nkind = "kill"\nat = "1s"\nnodes = "filter-1"\nduration = "1s"\n'
    report = run_lab(tmp_path, QUIET_SCENARIO + "inbound = { packets_per_second = 10 }\n" + fault)
    assert report["failover_packets_lost"] > 0


def test_unmet_expectation_fails_the_run_and_keeps_the_logs(tmp_path: Path) -> None:
    report = run_lab(tmp_path, QUIET_SCENARIO + "[expect]\nfilter_count = 3\n", expected_outcome="failed")
    assert report["unmet_expectations"] == ["filter_count is 2; expected at least 3"]
    assert list(tmp_path.glob("seawall-lab-*/cluster/run/filter-1.log"))


def test_html_report_in_a_browser(tmp_path: Path, browser: webdriver.Chrome) -> None:
    name = "<img src=x onerror=alert(1)></title>&amp;"
    fault = f'[[fault]]\nname = "{name}"\nkind = "kill"\nat = "1s"\nnodes = "filter-1"\nduration = "1s"\n'
    run_lab(tmp_path, f'name = "{name}"' + QUIET_SCENARIO + fault, "--html", "report.html")
    browser.get((tmp_path / "report.html").as_uri())
    assert browser.find_element(By.TAG_NAME, "h1").text == f"PASSED {name}"
    assert f"{name}: kill filter-1" in browser.find_element(By.TAG_NAME, "body").text
    assert not browser.find_elements(By.CSS_SELECTOR, "img, script, link, [src], [href]")
    for title in ("Attack", "Delivery", "Propagation"):
        chart = browser.find_element(By.CSS_SELECTOR, f"svg[aria-label^={title}]")
        chart_width = chart.size["width"]
        assert chart.find_element(By.TAG_NAME, "path").size["width"] > chart_width / 2
        assert 0 < chart.find_element(By.CSS_SELECTOR, "rect.kill").size["width"] < chart_width / 2


def test_reports_are_written_through_a_symbolic_link_and_into_a_pipe(tmp_path: Path) -> None:
    (tmp_path / "report.json").symlink_to("target.json")
    (tmp_path / "target.json").write_text("an earlier report")
    os.mkfifo(tmp_path / "pipe")
    with open(os.open(tmp_path / "pipe", os.O_RDONLY | os.O_NONBLOCK)) as pipe:
        run_lab(tmp_path, QUIET_SCENARIO, "--html", "pipe")
        assert pipe.read().startswith("<!doctype html>")
    assert (tmp_path / "report.json").is_symlink()


def test_event_that_never_occurs_invalidates_the_run(tmp_path: Path) -> None:
    report = run_lab(tmp_path, QUIET_SCENARIO + '[[push]]\non = "node_stopped"\n', expected_outcome="invalid")
    assert "did not occur" in report["invalid_reasons"][0]
    assert list(tmp_path.glob("seawall-lab-*/cluster/run/filter-1.log"))


def test_fault_without_effect_invalidates_the_run(tmp_path: Path) -> None:
    faults = '[[fault]]\nkind = "pause"\nnodes = "filter-1"\nduration = "4500ms"\n' + "".join(
        f'[[fault]]\nkind = "disk_full"\nat = "1s"\nnodes = "{node}"\nduration = "2s"\n'
        for node in ("tracker-1", "filter-1")  # A paused node writes nothing.
    )
    report = run_lab(tmp_path, QUIET_SCENARIO + faults, expected_outcome="invalid")
    assert report["invalid_reasons"] == ["the fault disk_full filter-1 for 2 s had no effect"]


def test_partly_applied_rule_set_fails_the_run(tmp_path: Path) -> None:
    """The program under test keeps the servers of the first rule set, whose marker is 1024."""
    program = tmp_path / "seawall"
    program.write_text(f"""#!/bin/sh
[ "$2" = push ] && sed -i 's|^services = ."udp/[0-9]*".$|services = ["udp/1024"]|' "$3"
exec "{BUILD_DIRECTORY}/seawall" "$@"
""")
    program.chmod(0o755)
    text = QUIET_SCENARIO + '[[push]]\nat = "1s"\n'
    report = run_lab(tmp_path, text, "--old-binary", program, expected_outcome="failed")
    assert "a mixture of two rule sets" in report["checks"]["p3"]["examples"][0]


@pytest.mark.parametrize("has_tracker_fault", [True, False])
def test_push_that_gets_a_higher_number_passes_only_with_a_tracker_fault(
    tmp_path: Path, has_tracker_fault: bool
) -> None:
    program = tmp_path / "seawall"
    program.write_text(f"""#!/bin/sh
[ "$2" = push ] && sed -i 's|^version = 2$|version = 3|' "$3"
exec "{BUILD_DIRECTORY}/seawall" "$@"
""")
    program.chmod(0o755)
    text = QUIET_SCENARIO + '[[push]]\nat = "1s"\nrepeat = 2\ninterval = "1s"\n'
    if has_tracker_fault:
        text += '[[fault]]\nkind = "pause"\nat = "500ms"\nnodes = "tracker-3"\nduration = "500ms"\n'
    outcome = "passed" if has_tracker_fault else "failed"
    report = run_lab(tmp_path, text, "--old-binary", program, expected_outcome=outcome)
    assert {node["rule_version"] for node in report["nodes"]} == {4}
    examples = report["checks"]["p3"]["examples"]
    assert ["without a failover" in example for example in examples] == ([] if has_tracker_fault else [True])


def test_undeclared_crash_fails_the_run(tmp_path: Path) -> None:
    lab = start_lab(tmp_path, replace_value(QUIET_SCENARIO, "duration", '"60s"'))
    wait_for_timeline(lab)
    os.kill(list_child_pids(lab)[0], signal.SIGKILL)
    assert "exited by itself with code 137" in finish_lab(tmp_path, lab, "failed")["failures"][0]


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_nodes_end_with_the_lab(tmp_path: Path, signal_number: int) -> None:
    with start_lab(tmp_path, replace_value(QUIET_SCENARIO, "duration", '"60s"')) as lab:
        wait_for_timeline(lab)
        node_pids = list_child_pids(lab)
        lab.send_signal(signal_number)
        lab.communicate(timeout=60)
    assert len(node_pids) == 5
    assert lab.returncode != 0
    wait_until(lambda: not any(map(is_running, node_pids)))


def test_external_cluster_with_a_declared_fault(tmp_path: Path, create_cluster: Callable[..., LocalCluster]) -> None:
    cluster = create_cluster("--filters", 2).start()
    text = QUIET_SCENARIO + '[[fault]]\nkind = "external"\nnodes = "filter-1"\nduration = "10s"\n'
    lab = start_lab(tmp_path, replace_value(text, "duration", '"14s"'), "--cluster", cluster.directory)
    assert lab.stdout is not None
    assert any("external filter-1" in line for line in lab.stdout)
    os.kill(cluster.get_nodes()["filter-1"]["pid"], signal.SIGKILL)
    report = finish_lab(tmp_path, lab)
    assert report["rejoin_count"] == 1
    assert report["node_rss_bytes_max"] is None
