"""Runs the check from pytest, at a load that two cores sustain."""

import os
import pickle
import re
import subprocess
from pathlib import Path

import pytest

from .record import Record

BINARY = Path(__file__).parents[2] / os.environ.get("SEAWALL_BUILD_DIRECTORY", "build") / "seawall"
LOAD = "--background-sessions 5000 --imports-per-second 200 --joins-per-second 40 --flood-packets-per-second 3000"


def load_record(directory: Path) -> Record:
    return pickle.loads((directory / "record.pickle").read_bytes())


def run_episodes(directory: Path, arguments: str, timeout: float = 150) -> subprocess.CompletedProcess[str]:
    """Runs each episode in `arguments` once, and leaves the logs and record.pickle in `directory`."""
    user_options = [] if os.geteuid() == 0 else ["--map-root-user"]
    if subprocess.run(["unshare", "--net", "--mount", *user_options, "true"]).returncode != 0:
        pytest.skip("network and mount namespaces are not available")
    command = [Path(__file__).with_name("run"), "--duration", "0", "--binary", BINARY, "--output-directory", directory]
    result = subprocess.run(
        [*command, *LOAD.split(), *arguments.split()], stdout=subprocess.PIPE, text=True, timeout=timeout
    )
    logs = list(directory.glob("cluster/*.log"))
    assert logs
    assert [path for path in logs if re.search("Sanitizer|runtime error", path.read_text())] == []
    return result
