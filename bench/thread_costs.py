"""Runs a scenario, and prints its main figures with the CPU time of the nodes' threads.

A thread's figures are per node, and are means over the scenario's timeline.
"""

import argparse
import contextlib
import os
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

from lab_runner import list_problems, run_lab

SAMPLE_SECONDS = 1
# The lab's final checks and the cluster's stop follow the timeline.
SKIPPED_SAMPLE_COUNT = 3


class ThreadUsage(NamedTuple):
    name: str  # The node's role and the thread's name; all workers share one.
    pid: int
    cpu_seconds: float
    wakeup_count: int


Sample = dict[int, ThreadUsage]


def list_descendants(pid: int) -> Iterator[int]:
    with contextlib.suppress(OSError):  # The process has ended.
        for path in Path(f"/proc/{pid}/task").glob("*/children"):
            for child in map(int, path.read_text().split()):
                yield child
                yield from list_descendants(child)


def read_sample() -> Sample:
    sample = {}
    for pid in list_descendants(os.getpid()):
        with contextlib.suppress(OSError):
            arguments = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
            for role in {"filter", "tracker"}.intersection(arguments[1:2]):
                for task in Path(f"/proc/{pid}/task").iterdir():
                    name = (task / "comm").read_text().rstrip("-0123456789\n")
                    nanoseconds, _, wakeup_count = map(int, (task / "schedstat").read_text().split())
                    sample[int(task.name)] = ThreadUsage(f"{role} {name}", pid, nanoseconds / 1e9, wakeup_count)
    return sample


def compute_costs(samples: list[Sample]) -> dict[str, tuple[float, float]]:
    """Returns the cores and the wake-ups per second of each thread name."""
    seconds: dict[str, float] = defaultdict(float)
    wakeup_counts: Counter[str] = Counter()
    node_seconds: Counter[str] = Counter()  # By role.
    for before, after in zip(samples, samples[1:], strict=False):
        for role, _ in {(usage.name.split()[0], usage.pid) for usage in after.values()}:
            node_seconds[role] += SAMPLE_SECONDS
        for thread_id, new in after.items():
            old = before.get(thread_id, ThreadUsage(new.name, new.pid, 0, 0))
            seconds[new.name] += new.cpu_seconds - old.cpu_seconds
            wakeup_counts[new.name] += new.wakeup_count - old.wakeup_count
    divisors = {name: node_seconds[name.split()[0]] for name in sorted(seconds)}
    return {name: (seconds[name] / divisor, wakeup_counts[name] / divisor) for name, divisor in divisors.items()}


def format_figures(report: Any) -> str:
    def format_delay(key: str) -> str:
        values = (report[key][statistic] for statistic in ("p50", "p99", "max"))
        return "/".join("-" if value is None else f"{value:.4g}" for value in values)

    return (
        f"{report['outcome']}; {((report['attack_pps'] or 0) + (report['player_pps'] or 0)) / 1e6:.1f} Mpps, "
        f"{(report['filter_packets_per_cpu_second'] or 0) / 1e6:.2f} M per CPU-second, "
        f"{report['established_packets_dropped']} dropped, delay {format_delay('added_delay_ms')} ms, "
        f"propagation {format_delay('propagation_ms')} ms, disturbed {format_delay('disturbed_propagation_ms')} ms"
    )


def main() -> None:
    parser = argparse.ArgumentParser("bench/thread-costs", description=__doc__, epilog="Other options go to the lab.")
    parser.add_argument("scenario", type=Path)
    options, lab_arguments = parser.parse_known_args()
    samples = []
    with ThreadPoolExecutor(1) as executor:
        run = executor.submit(run_lab, options.scenario, lab_arguments)
        while not run.done():
            time.sleep(SAMPLE_SECONDS - time.monotonic() % SAMPLE_SECONDS)
            samples.append(read_sample())
    report = run.result()
    print(f"{options.scenario.stem}: {format_figures(report)}")
    timeline_sample_count = int(report["timeline"][-1]["seconds"] / SAMPLE_SECONDS) if report["timeline"] else 0
    costs = compute_costs(samples[-timeline_sample_count:-SKIPPED_SAMPLE_COUNT])
    cells = [f"{name} {cores:.3f} ({wakeups:.0f})" for name, (cores, wakeups) in costs.items() if cores >= 0.002]
    print("Cores (wake-ups per second):", ", ".join(cells))
    print(*list_problems(report), sep="\n")


if __name__ == "__main__":
    main()
