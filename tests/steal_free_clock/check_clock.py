"""Tests of with-steal-free-clock itself. CTest runs them, because a pytest worker's cores already have a clock."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest
from clock_control import CLOCK_VARIABLE, PROGRAM

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="SCHED_FIFO and BPF need root")

CPUS = sorted(os.sched_getaffinity(0))[:2]
ON_CLOCK = ["taskset", "--cpu-list", ",".join(map(str, CPUS)), PROGRAM]
ROUNDING_SECONDS = 0.02 * len(CPUS)  # Each CPU's steal time is read twice, in units of 10 ms.


def measure_stall(kind: str, **environment: str) -> dict[str, float]:
    command = [*ON_CLOCK, sys.executable, Path(__file__).with_name("stalls.py"), kind]
    return json.loads(subprocess.check_output(command, env=os.environ | environment, timeout=120))


@pytest.mark.parametrize("kind", ["softirq", "saturation", "real-time"])
def test_stall_that_the_command_causes_is_counted(kind: str) -> None:
    result = measure_stall(kind)
    assert result["kernel_seconds"] > 2 * ROUNDING_SECONDS
    assert result["excluded_seconds"] <= result["steal_seconds"] + ROUNDING_SECONDS


@pytest.mark.parametrize(("kind", "is_excluded"), [("declared", True), ("real-time", False)])
def test_only_a_declared_stall_is_excluded(tmp_path: Path, kind: str, is_excluded: bool) -> None:
    (tmp_path / "stalls").touch()
    result = measure_stall(kind, SEAWALL_DECLARED_STALLS=str(tmp_path / "stalls"))
    if is_excluded:
        assert result["excluded_seconds"] > 0.3
    else:
        assert result["excluded_seconds"] <= result["steal_seconds"] + ROUNDING_SECONDS


def test_child_with_an_empty_environment_keeps_the_clock() -> None:
    program = "import subprocess; subprocess.run(['/usr/bin/env'], env={})"
    assert f"{CLOCK_VARIABLE}=" in subprocess.check_output([*ON_CLOCK, sys.executable, "-c", program], text=True)


def test_second_clock_on_the_same_cpus_starts_no_heartbeats() -> None:
    result = subprocess.run([*ON_CLOCK, PROGRAM, "true"], check=True, capture_output=True, text=True)
    assert "another instance" in result.stderr
