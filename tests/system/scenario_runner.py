"""Runs seawall-lab on the text of a scenario."""

import json
import re
import subprocess
from pathlib import Path
from typing import Any

from local_cluster import BUILD_DIRECTORY, REPOSITORY, SEAWALL_LAB

SCENARIO_DIRECTORY = REPOSITORY / "scenarios"
FAILURE_LOG_LINE_COUNT_MAX = 30
PROBLEM_LINE = re.compile(r"^  \w+: .*", re.MULTILINE)

# An instrumented worker or lab thread cannot carry these scenarios' packet rates; see journal/test-runs.md.
SCALES_BY_SANITIZER = {
    "address": {"provisional-eviction": 0.5},
    "thread": {
        "late-final-ack": 0.2,
        "provisional-eviction": 0.1,
        "repeating-flows": 0.3,
        "retrying-carpet": 0.25,
        "slow-retry": 0.2,
        "smoke": 0.5,
    },
}


def get_sanitizer_scale(name: str) -> float:
    """Returns the factor for the `--scale` of a scenario, which is 1 unless BUILD_DIRECTORY has a sanitizer."""
    match = re.search(r"^SEAWALL_SANITIZE:STRING=(\w+)", (BUILD_DIRECTORY / "CMakeCache.txt").read_text(), re.MULTILINE)
    return SCALES_BY_SANITIZER.get(match[1] if match else "", {}).get(name, 1)


def read_scenario(name: str) -> str:
    """Returns the text of a shipped scenario, with an absolute path to its base."""
    path = SCENARIO_DIRECTORY / f"{name}.toml"
    return path.read_text().replace('\nbase = "', f'\nbase = "{path.parent}/')


def replace_value(text: str, key: str, value: str) -> str:
    """Replaces the value of the first `key`."""
    result, count = re.subn(rf"^{key} = .*$", f"{key} = {value}", text, count=1, flags=re.MULTILINE)
    assert count == 1, f"the scenario has no key {key}"
    return result


def start_lab(directory: Path, scenario_text: str, *arguments: object) -> subprocess.Popen[str]:
    (directory / "scenario.toml").write_text(scenario_text)
    command = ["env", f"TMPDIR={directory}", SEAWALL_LAB, "run", "scenario.toml", "--report", "report.json", *arguments]
    return subprocess.Popen(list(map(str, command)), cwd=directory, stdout=subprocess.PIPE, text=True)


def describe_failure(directory: Path, output: str) -> str:
    """Returns the lab's verdict with its problems first, and the nodes' log lines that can explain a withdrawal."""
    verdict = output.rpartition("\n\n")[2].splitlines()
    verdict[1:] = sorted(verdict[1:], key=lambda line: PROBLEM_LINE.match(line) is None)
    log_lines = [
        line
        for path in sorted(directory.glob("*/cluster/run/*.log"))
        for line in path.read_text(errors="replace").splitlines()
        if re.search(r"iteration of the replication thread|\"(degraded|down): (?!draining)", line)
    ]
    return "\n".join([*verdict, *log_lines[:FAILURE_LOG_LINE_COUNT_MAX]])


def finish_lab(directory: Path, lab: subprocess.Popen[str], expected_outcome: str = "passed") -> Any:
    """Returns the report."""
    try:
        output = lab.communicate(timeout=300)[0]
    finally:
        lab.kill()
    report = json.loads((directory / "report.json").read_text())
    print(output)
    if report["outcome"] != expected_outcome:
        raise AssertionError(describe_failure(directory, output))
    assert (lab.returncode, report["passed"]) == ((0, True) if expected_outcome == "passed" else (1, False))
    return report


def run_lab(directory: Path, scenario_text: str, *arguments: object, expected_outcome: str = "passed") -> Any:
    return finish_lab(directory, start_lab(directory, scenario_text, *arguments), expected_outcome)
