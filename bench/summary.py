"""Turns the runs of bench/compare.py into a table of every case and a short comparison with the targets."""

import statistics
from collections import defaultdict
from typing import Any

Case = dict[str, Any]
MIX_NAMES = ("flood-heavy", "player-heavy")
WORKER_COUNTS = (2, 4, 8)


class Runs:
    """The successful runs of each case, in the order of the repeats."""

    def __init__(self, results: list[Case]) -> None:
        self.by_name: dict[str, list[Case]] = defaultdict(list)
        for result in results:
            if "error" not in result:
                self.by_name[result["name"]].append(result)

    def get_rates(self, name: str, key: str = "packets_per_cpu_second", factor: float = 1e-6) -> list[float]:
        return [run[key] * factor for run in self.by_name.get(name, ())]

    def compute_ratios(self, name: str, reference_name: str, key: str = "packets_per_cpu_second") -> list[float]:
        """Divides the runs of one repeat, because the machine's speed drifts between repeats."""
        pairs = zip(self.get_rates(name, key), self.get_rates(reference_name, key), strict=False)
        return [rate / reference for rate, reference in pairs]


def format_spread(values: list[float]) -> str:
    return f"{statistics.median(values):10,.2f} ({min(values):,.2f} to {max(values):,.2f})"


def format_cases(runs: Runs, replication: list[dict[str, float]]) -> list[str]:
    lines = [f"{'Median (range)':52}{'Mpps':>10}{'':20}{'Mpps per core':>14}"]
    for name in runs.by_name:
        wall = format_spread(runs.get_rates(name, "packets_per_second"))
        lines.append(f"{name:52}{wall:30}{format_spread(runs.get_rates(name))}")
    for name in replication[0] if replication else ():
        lines.append(f"{'conntrackd: ' + name:52}{format_spread([run[name] for run in replication])}")
    return lines


def list_target_rows(runs: Runs) -> list[tuple[str, list[list[float]]]]:
    """Returns each row's title, and its values for each column."""

    def compare_mixes(variant: str, reference: str = ": filter") -> list[list[float]]:
        return [runs.compute_ratios(f"batched {mix}{variant}", f"batched {mix}{reference}") for mix in MIX_NAMES]

    def compute_scaling(mix: str, count: int, loop: str = "filter") -> list[float]:
        names = f"batched {mix}, {count} workers: {loop}", f"batched {mix}: {loop}"
        return [ratio / count for ratio in runs.compute_ratios(*names, "packets_per_second")]

    def get_gigabit_rates(loop: str) -> list[list[float]]:
        names = [f"batched {mix}, 1,000 B, 2 workers: {loop}" for mix in MIX_NAMES]
        return [runs.get_rates(name, "packets_per_second", 8e-6) for name in names]

    def compare_with_peer(system: str) -> list[list[float]]:
        prefixes = ("per-packet drop: ", "per-packet forward: ")
        return [runs.compute_ratios(prefix + system, prefix + "peer") for prefix in prefixes]

    all_mixes = (*MIX_NAMES, "novagrid")
    return [
        ("Batched: flood-heavy; player-heavy; novagrid", []),
        ("  Mpps per core [8; 5]", [runs.get_rates(f"batched {mix}: filter") for mix in all_mixes]),
        ("  roofline", [runs.get_rates(f"batched {mix}: roofline") for mix in all_mixes]),
        ("  of the roofline [0.75]", compare_mixes(": filter", ": roofline")),
        ("  full of half-full table [0.8]", compare_mixes(": filter", ", half-full table: filter")),
        ("  one server of ten [0.8]", compare_mixes(", one server: filter")),
        ("  IPv6 of IPv4 [0.8]", compare_mixes(", IPv6: filter", ", IPv4: filter")),
        *(
            (f"  per worker of {count} [0.85]", [compute_scaling(mix, count) for mix in MIX_NAMES])
            for count in WORKER_COUNTS
        ),
        ("  roofline per worker of 8", [compute_scaling(mix, 8, "roofline") for mix in MIX_NAMES]),
        ("  1,000 B, Gbit/s on 2 cores [40]", get_gigabit_rates("filter")),
        ("  1,000 B, roofline", get_gigabit_rates("roofline")),
        ("  mirror intake per core [10]", [runs.get_rates(f"batched mirror intake, {mix}") for mix in MIX_NAMES]),
        ("Per packet: drop; forward", []),
        ("  peer, Mpps per core", [runs.get_rates(f"per-packet {action}: peer") for action in ("drop", "forward")]),
        ("  AF_XDP of the peer [2]", compare_with_peer("filter, AF_XDP")),
        ("  routed of the peer [2]", compare_with_peer("filter, routed")),
        ("  AF_XDP roofline of the peer", compare_with_peer("roofline, AF_XDP")),
        ("  sockets of the peer", compare_with_peer("filter, sockets")),
    ]


def format_targets(runs: Runs) -> list[str]:
    lines = ["Median (worst); targets in brackets"]
    heading: list[str] = []
    for title, columns in list_target_rows(runs):
        if not columns:
            heading = [title]
        elif any(columns):
            cells = (f"{statistics.median(values):.2f} ({min(values):.2f})" if values else "-" for values in columns)
            lines += [*heading, f"{title:35}{'; '.join(cells)}"]
            heading = []
    return lines


def print_summary(results: list[Case], replication: list[dict[str, float]]) -> None:
    runs = Runs(results)
    failures = [f"FAILED {result['name']}: {result['error']}" for result in results if "error" in result]
    print("\n".join([*format_cases(runs, replication), "", *format_targets(runs), *failures]))
