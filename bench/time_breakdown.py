"""Runs a scenario under perf, and prints where the time of each phase went. Needs root and linux-perf.

A node's figures are in cores, as means over the phase. `Run queue` is the time for which its threads waited for a core.
"""

import argparse
import contextlib
import gzip
import json
import math
import os
import signal
import subprocess
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

from lab_runner import list_problems, run_lab
from thread_costs import format_figures, list_descendants

SAMPLE_SECONDS = 0.5
PROFILE_HERTZ = 199
# The first activity with a function in a sample's kernel stack gets that sample.
KERNEL_ACTIVITIES = {
    "Memory": ("handle_mm_fault", "madvise", "munmap", "exit_mmap", "shmem_"),
    "Sending": ("sendmsg", "sendmmsg", "sock_write", "net_rx_action"),
    "Receiving": ("recvmsg", "recvmmsg", "sock_read"),
    "Disk": ("ext4_", "xfs_", "filemap_", "fsync"),
    "Other kernel": ("",),
}
ACTIVITIES = ("Computing", *KERNEL_ACTIVITIES)


class Phase(NamedTuple):
    name: str
    begin: float  # Unix time.
    end: float


def read_threads() -> dict[str, tuple[str, str, float, float]]:
    """Returns the node, name, CPU seconds and seconds in the run queue of each thread id."""
    threads = {}
    for pid in list_descendants(os.getpid()):
        with contextlib.suppress(OSError):  # The process has ended.
            arguments = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
            if arguments[1:2] not in (["filter"], ["tracker"], ["run"]):
                continue
            node = "lab" if arguments[1] == "run" else arguments[arguments.index("--name") + 1]
            for thread_id in os.listdir(f"/proc/{pid}/task"):
                with contextlib.suppress(OSError), open(f"/proc/{pid}/task/{thread_id}/schedstat") as schedstat:
                    running, waiting, _ = (int(value) / 1e9 for value in schedstat.read().split())
                    with open(f"/proc/{pid}/task/{thread_id}/comm") as name:
                        threads[thread_id] = (node, name.read().rstrip("-0123456789\n"), running, waiting)
    return threads


def read_sample() -> dict[str, Any]:
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines() if line.startswith("cpu")][1:]
    return {
        "time": time.time(),
        "idle": [(int(row[4]) + int(row[5])) / os.sysconf("SC_CLK_TCK") for row in rows],
        "steal": [int(row[8]) / os.sysconf("SC_CLK_TCK") for row in rows],
        "disk_wait": int(Path("/proc/pressure/io").read_text().split()[4].removeprefix("total=")) / 1e6,
        "threads": read_threads(),
    }


def read_profile(path: Path) -> Iterator[tuple[float, str, str, str]]:
    """Yields the time, thread id, activity and function of each sample."""
    command = ["perf", "script", "--input", str(path), "--fields", "tid,time,ip,sym", "--no-inline"]
    for record in subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout.split("\n\n"):
        header, _, stack = record.strip().partition("\n")
        if not stack:
            continue
        thread_id, seconds = header.split()
        address, function = stack.partition("\n")[0].split(maxsplit=1)
        activity = "Computing"
        if int(address, 16) >> 63:
            activity = next(name for name, parts in KERNEL_ACTIVITIES.items() if any(part in stack for part in parts))
        yield float(seconds.rstrip(":")), thread_id, activity, function[:120]


def record_run(scenario: Path, lab_arguments: list[str]) -> dict[str, Any]:
    samples = []
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(1) as executor:
        path = Path(directory, "perf.data")
        perf_options = f"-q -a -e cpu-clock:I -F {PROFILE_HERTZ} -k CLOCK_REALTIME --call-graph fp --no-buildid -m 1024"
        with subprocess.Popen(["perf", "record", *perf_options.split(), "--output", path]) as perf:
            try:
                time.sleep(1)  # perf reports no event when it begins to sample.
                run = executor.submit(run_lab, scenario, lab_arguments)
                while not run.done():
                    samples.append(read_sample())
                    time.sleep(SAMPLE_SECONDS - time.monotonic() % SAMPLE_SECONDS)
            finally:
                perf.send_signal(signal.SIGINT)
        return {"report": run.result(), "samples": samples, "profile": list(read_profile(path))}


def list_phases(recording: Any) -> list[Phase]:
    report = recording["report"]
    origin = report["timeline_unix_seconds"]
    ramp_begin = origin - report["ramp_seconds"]
    faults = [
        Phase(action["description"][:40], origin + action["start_seconds"], origin + action["end_seconds"])
        for action in report["actions"]
        if action["kind"] != "push"
    ]
    end = origin + report["timeline_seconds"]
    return [
        Phase("start", recording["samples"][0]["time"], ramp_begin),
        Phase("ramp", ramp_begin, origin),
        Phase("before the faults", origin, faults[0].begin if faults else end),
        *faults,
        Phase("whole timeline", origin, end),
    ]


def format_quantiles(values: dict[str, float]) -> str:
    """Returns the values that half, 90% and all of `values` reach, and the key of the last."""
    ordered = sorted(values, key=values.__getitem__)
    quantiles = (values[ordered[math.ceil(fraction * len(ordered)) - 1]] for fraction in (0.5, 0.9, 1))
    return "; ".join(f"{value:.2f}" for value in quantiles) + f" ({ordered[-1]})"


def print_row(*cells: object) -> None:
    print("|", " | ".join(f"{cell:.2f}" if isinstance(cell, float) else str(cell) for cell in cells), "|")


def sum_activities(recording: Any, phase: Phase) -> dict[str, Counter[str]]:
    """Returns the number of profile samples in `phase`, by node and activity."""
    nodes = {key: thread[0] for sample in recording["samples"] for key, thread in sample["threads"].items()}
    counts: dict[str, Counter[str]] = defaultdict(Counter)
    for seconds, thread_id, activity, _ in recording["profile"]:
        if phase.begin <= seconds < phase.end and thread_id in nodes:
            counts[nodes[thread_id]][activity] += 1
    return counts


def select_samples(recording: Any, phase: Phase) -> list[Any]:
    margin = SAMPLE_SECONDS / 2
    return [sample for sample in recording["samples"] if phase.begin - margin <= sample["time"] <= phase.end + margin]


def sum_thread_seconds(samples: list[Any]) -> Iterator[tuple[str, str, float, float]]:
    """Yields the node, name, CPU seconds and seconds in the run queue of each thread, between the ends of `samples`."""
    for key, (node, name, running, waiting) in {k: v for s in samples for k, v in s["threads"].items()}.items():
        _, _, initial_running, initial_waiting = samples[0]["threads"].get(key, (node, name, 0, 0))
        yield node, name, running - initial_running, waiting - initial_waiting


def print_phase(recording: Any, phase: Phase) -> None:
    samples = select_samples(recording, phase)
    if len(samples) < 2:
        return
    first, last = samples[0], samples[-1]
    seconds = last["time"] - first["time"]
    idle, steal = ((sum(last[key]) - sum(first[key])) / seconds for key in ("idle", "steal"))
    print(
        f"\n{phase.name}: {phase.end - phase.begin:.1f} s; {idle:.1f} cores idle, {steal:.2f} stolen; "
        f"a thread waited for the disk for {(last['disk_wait'] - first['disk_wait']) / seconds:.1%} of the time"
    )
    print_row("Role", "Half; 90%; last", *ACTIVITIES, "Threads (run queue)")
    activities = sum_activities(recording, phase)
    threads = list(sum_thread_seconds(samples))
    for role in ("filter", "tracker", "lab"):
        cores: dict[str, float] = defaultdict(float)
        by_name: dict[str, tuple[float, float]] = defaultdict(lambda: (0, 0))
        for node, name, running, waiting in threads:
            if node.startswith(role):
                cores[node] += running / seconds
                by_name[name] = (by_name[name][0] + running / seconds, by_name[name][1] + waiting / seconds)
        counts = sum((activities[node] for node in cores), Counter[str]())
        shares = (counts[name] / PROFILE_HERTZ / (phase.end - phase.begin) / len(cores) for name in ACTIVITIES)
        cells = (
            f"{name} {running / len(cores):.2f} ({waiting / len(cores):.2f})"
            for name, (running, waiting) in sorted(by_name.items())
            if running / len(cores) >= 0.01
        )
        print_row(role, format_quantiles(cores), *shares, ", ".join(cells))


def list_rejoins(report: Any) -> Iterable[Phase]:
    start_times = {}
    for event in report["events"]:
        seconds = report["timeline_unix_seconds"] + event["seconds"]
        if event["kind"] == "node_started":
            start_times[event["subject"]] = seconds
        elif event["kind"] == "node_ready":
            yield Phase(event["subject"], start_times[event["subject"]], seconds)


def print_rejoins(recording: Any) -> None:
    print("\nRejoins, in seconds")
    print_row("Node", "Start to ready", *ACTIVITIES)
    for rejoin in list_rejoins(recording["report"]):
        counts = sum_activities(recording, rejoin)[rejoin.name]
        print_row(rejoin.name, rejoin.end - rejoin.begin, *(counts[name] / PROFILE_HERTZ for name in ACTIVITIES))


def main() -> None:
    parser = argparse.ArgumentParser("bench/time-breakdown", description=__doc__, epilog="Other options go to the lab.")
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--save", type=Path, metavar="FILE", help="write the report and all samples as gzipped JSON")
    options, lab_arguments = parser.parse_known_args()
    recording = record_run(options.scenario, lab_arguments)
    if options.save:
        options.save.write_bytes(gzip.compress(json.dumps(recording).encode(), compresslevel=4))
    print(f"{options.scenario.stem}: {format_figures(recording['report'])}")
    print(*list_problems(recording["report"]), sep="\n")
    if recording["report"]["timeline"]:
        for phase in list_phases(recording):
            print_phase(recording, phase)
        print_rejoins(recording)


if __name__ == "__main__":
    main()
