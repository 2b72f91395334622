"""The benchmark drivers run and check their verdicts. No rate is asserted."""

import json
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest
from local_cluster import REPOSITORY

sys.path.append(str(REPOSITORY / "bench"))
from compare_builds import SCENARIO_PATH, compute_rejoin_seconds  # noqa: E402
from lab_runner import BUILD_DIRECTORY  # noqa: E402
from search_rate import choose_factor, disable_offloads, multiply_load  # noqa: E402
from summary import Runs, format_targets  # noqa: E402

SHORT_SCENARIO = """
duration = "4s"
[cluster]
filters = 2
max_sessions = 10_000
[[population.class]]
name = "playing"
handshake = "udp_echo"
sessions = 200
[[attack]]
kind = "reflection"
packets_per_second = 10_000
"""


def test_comparison_measures_the_roofline_and_the_filter(tmp_path: Path) -> None:
    report = tmp_path / "report.json"
    options = ["--only=batched", "--match=flood-heavy: ", "--sessions=500000", "--repeats=1", "--milliseconds=100"]
    subprocess.run([sys.executable, REPOSITORY / "bench/compare.py", *options, "--report", report], check=True)
    assert [case["loop"] for case in json.loads(report.read_text())["packets"]] == ["roofline", "filter", "shedding"]


# The other cases of these programs take up to minutes.
CASES_BY_PROGRAM = {
    "admission_benchmark": "retrying_5k",
    "replication_benchmark": "/3/2/20/10/",
    "table_benchmark": "fill:83/ipv6:20/(hit:90|tracker:1|iter)",
    "traffic_benchmark": "servers:900/",
}


@pytest.mark.parametrize("name", sorted(path.stem for path in (REPOSITORY / "bench").glob("*_benchmark.cpp")))
def test_benchmark_program_runs(name: str) -> None:
    options = [f"--benchmark_filter={CASES_BY_PROGRAM.get(name, '.')}", "--benchmark_min_time=0.001"]
    command = ["env", "SEAWALL_SESSIONS=500000", BUILD_DIRECTORY / name, "--benchmark_format=json", *options]
    results = json.loads(subprocess.check_output(command))["benchmarks"]
    assert results
    assert [result["error_message"] for result in results if result.get("error_occurred")] == []


def run_script(name: str, *arguments: object) -> str:
    return subprocess.check_output([sys.executable, REPOSITORY / "bench" / name, *map(str, arguments)], text=True)


def test_rule_edit_benchmark_runs() -> None:
    output = run_script("rule_edits.py", "--program", BUILD_DIRECTORY / "seawall", "--edit-count=20")
    assert "20 edits at 100/s: 0 failed, 0 lost" in output


def test_build_comparison_runs() -> None:
    output = run_script("compare_builds.py", BUILD_DIRECTORY, "--only=server-push", "--repeats=1")
    assert "push of one server, median, ms" in output


@pytest.mark.parametrize(
    ("name", "options", "expected_text"),
    [("search_rate.py", ["--steps=1"], "Lossless: load x1.000: passed"), ("thread_costs.py", [], "passed; ")],
)
def test_scenario_benchmark_runs(tmp_path: Path, name: str, options: list[str], expected_text: str) -> None:
    (tmp_path / "short.toml").write_text(SHORT_SCENARIO)
    assert expected_text in run_script(name, tmp_path / "short.toml", *options)


def test_summary_divides_the_runs_of_each_repeat_and_omits_unmeasured_rows() -> None:
    rates = {"filter": [4e6, 9e6, 5e6], "roofline": [8e6, 10e6, 20e6]}
    results = [
        {"name": f"batched flood-heavy: {loop}", "packets_per_cpu_second": rate, "packets_per_second": rate}
        for loop in rates
        for rate in rates[loop]
    ]
    lines = format_targets(Runs(results))
    assert len(lines) == 5
    assert lines[-1].split("]")[1].strip() == "0.50 (0.25); -"


@pytest.mark.parametrize("name", ["flood-heavy", "player-heavy"])
def test_search_changes_only_the_packet_load(name: str) -> None:
    text = (REPOSITORY / "scenarios" / f"{name}.toml").read_text()
    expected = tomllib.loads(text)
    for attack in expected["attack"]:
        attack["packets_per_second"] *= 2
    expected["population"]["class"][0]["sessions"] *= 2
    assert tomllib.loads(multiply_load(text, 2)) == expected


def test_search_brackets_and_then_bisects() -> None:
    bounds = [(None, None), (2, None), (None, 2), (1, 4)]
    assert [choose_factor(passed, failed, 0.5) for passed, failed in bounds] == [0.5, 4, 1, 2]
    assert [choose_factor(passed, failed, 0.5, 4) for passed, failed in bounds] == [0.5, 8, 0.5, 2]


@pytest.mark.parametrize("name", ["flood-heavy", "player-heavy"])
def test_per_packet_search_changes_only_the_offloads(name: str) -> None:
    text = (REPOSITORY / "scenarios" / f"{name}.toml").read_text()
    expected = tomllib.loads(text)
    expected["cluster"]["offloads"] = False
    assert tomllib.loads(disable_offloads(text)) == expected


def test_lab_accepts_the_scenario_of_the_build_comparison() -> None:
    subprocess.run([BUILD_DIRECTORY / "seawall-lab", "check", SCENARIO_PATH], check=True)


def test_rejoin_time_is_that_of_the_named_fault_and_its_node() -> None:
    rows = [
        (1, "fault_started", "warm"),
        (2, "node_started", "filter-2"),
        (3, "node_ready", "filter-2"),
        (4, "fault_started", "cold"),
        (5, "node_started", "filter-2"),
        (7, "node_ready", "filter-1"),
        (9, "node_ready", "filter-2"),
    ]
    events = [{"seconds": seconds, "kind": kind, "subject": subject} for seconds, kind, subject in rows]
    assert [compute_rejoin_seconds(events, name) for name in ("warm", "cold")] == [1, 4]
