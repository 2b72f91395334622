"""Runs the scripted episodes on 3 trackers and 4 filters, and requires every check to pass."""

import os
from pathlib import Path

import pytest

from .scripted_episodes import SCRIPTED_EPISODES
from .short_run import BINARY, run_episodes

OTHER_BINARY = os.environ.get("SEAWALL_OTHER_BINARY", BINARY)
RUNS = {
    "survivors": "--episodes restart_beside_survivors pause_survivors forget_acknowledged_rules",
    "cut_filters": "--episodes cut_all_filters chain_filters cut_one_way",
    "no_quorum": "--episodes cut_filter_then_lose_quorum drain_after_recovery force_recovery",
    "trackers": "--episodes fail_each_tracker cut_mirror corrupt_table",
    "catch_up": "--background-sessions 300000 --episodes resume_without_quorum",
    "slow_bfd": f"--bfd-interval 300 --other-binary {OTHER_BINARY} --episodes restart_before_detection upgrade_nodes",
}


def test_every_scripted_episode_is_in_a_run() -> None:
    assert set(SCRIPTED_EPISODES) <= set(" ".join(RUNS.values()).split())


@pytest.mark.long
@pytest.mark.parametrize("name", RUNS)
def test_promises_hold(name: str, tmp_path: Path) -> None:
    result = run_episodes(tmp_path, f"--memory-disks {RUNS[name]}", timeout=240)
    assert result.returncode == 0, result.stdout
