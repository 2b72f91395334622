"""Measures propagation, rejoins, memory, failover, rule pushes and replication throughput for several builds, in turns.

This checkout's lab drives every build, with a fresh seed for each run.
"""

import argparse
import json
import random
import subprocess
import sys
from collections import defaultdict
from pathlib import Path
from typing import Any

from lab_runner import list_problems, run_lab
from server_push import measure_server_push
from summary import format_spread

SCENARIO_PATH = Path(__file__).with_name("scenarios") / "loaded-cluster.toml"
PROBLEM_COUNT = "problems that the lab reported"


def compute_rejoin_seconds(events: list[dict[str, Any]], fault_name: str) -> float:
    """Returns the time from the start of the process that the fault `fault_name` restarts until it is ready."""
    remaining = iter(events)
    next(event for event in remaining if (event["kind"], event["subject"]) == ("fault_started", fault_name))
    started = next(event for event in remaining if event["kind"] == "node_started")
    ready = next(
        event for event in remaining if (event["kind"], event["subject"]) == ("node_ready", started["subject"])
    )
    return float(ready["seconds"] - started["seconds"])


def measure_loaded_cluster(build_directory: Path) -> dict[str, float]:
    seed = random.randrange(1 << 31)
    report = run_lab(SCENARIO_PATH.read_text(), [f"--seed={seed}", f"--old-binary={build_directory / 'seawall'}"])
    problems = list_problems(report)
    print(f"seed {seed}: {report['outcome']}", *problems, sep="\n    ", file=sys.stderr)
    if report["failures"]:  # The timeline is incomplete.
        return {PROBLEM_COUNT: len(problems)}

    def get_peak_mebibytes(role: str) -> float:
        return float(max(node["rss_bytes_max"] for node in report["nodes"] if node["role"] == role) / 2**20)

    steady, drain = report["windows"]["steady"], report["windows"]["drain"]
    return {
        PROBLEM_COUNT: len(problems),
        "thousand changes per second": steady["changes_per_second"]["mean"] / 1000,
        "sync bytes per change": steady["sync_bytes_per_second"]["mean"] / steady["changes_per_second"]["mean"],
        "cold rejoin, s": compute_rejoin_seconds(report["events"], "cold"),
        "warm rejoin, ms": 1000 * compute_rejoin_seconds(report["events"], "warm"),
        "peak memory of a filter, MiB": get_peak_mebibytes("filter"),
        "peak memory of a tracker, MiB": get_peak_mebibytes("tracker"),
        "longest gap for a player, ms": report["longest_gap_ms"],
        "peak loss in a drain, packets/s": drain["failover_losses_per_second"]["max"]
        + drain["drops_per_second"]["max"],
        "establishment pause, ms": report["establishment_pause_ms"],
        "push of the whole set, slowest, s": report["rule_pushes"]["seconds_max"],
    }


def run_replication_benchmark(build_directory: Path, arguments: str) -> Any:
    options = [f"--benchmark_filter=/{arguments}/", "--benchmark_format=json"]
    return json.loads(subprocess.check_output([build_directory / "replication_benchmark", *options]))["benchmarks"][0]


def measure_fan_out(build_directory: Path) -> dict[str, float]:
    """Offers 3 million changes per second to 16 filters with 15 million sessions."""
    result = run_replication_benchmark(build_directory, "3/16/15000/3000")
    return {"million changes/s to 16 filters": result["changes_per_second"] / 1e6}


def measure_propagation(build_directory: Path) -> dict[str, float]:
    """Uses replication alone, without the trackers' part."""
    return {"propagation p99, ms": run_replication_benchmark(build_directory, "3/16/5000/300")["propagation_p99_ms"]}


MEASUREMENTS = {
    "cluster": measure_loaded_cluster,
    "server-push": measure_server_push,
    "fan-out": measure_fan_out,
    "propagation": measure_propagation,
}


def main() -> None:
    parser = argparse.ArgumentParser("bench/compare-builds", description=__doc__)
    parser.add_argument("build_directories", type=Path, nargs="+", metavar="BUILD_DIRECTORY", help="from bench/build")
    parser.add_argument("--only", choices=MEASUREMENTS, action="append", help="one measurement; repeats")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    for directory in options.build_directories:
        if not (directory / "seawall").is_file():
            parser.error(f"{directory} has no seawall program; run bench/build in its checkout")
    values: dict[str, dict[Path, list[float]]] = defaultdict(lambda: defaultdict(list))
    for measurement in options.only or MEASUREMENTS:
        for directory in options.build_directories * options.repeats:
            figures = MEASUREMENTS[measurement](directory.resolve())
            print(directory, json.dumps(figures), file=sys.stderr)
            for name, value in figures.items():
                values[name][directory].append(value)
    print("Median (range)")
    for name, values_by_build in values.items():
        for directory, runs in values_by_build.items():
            print(f"{name:36}{format_spread(runs):36}{directory}")
    sys.exit(any(map(any, values[PROBLEM_COUNT].values())))


if __name__ == "__main__":
    main()
