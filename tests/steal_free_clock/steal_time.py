"""Reads the time that a virtual machine's host took from this process's cores."""

import itertools
import os
import threading
import time
from pathlib import Path

SAMPLE_SECONDS = 0.1
# A known issue of the README: a stall of this length withdraws a filter.
STALL_SECONDS_MIN = 0.04
# The lab must reach 95% of its rates in each such period.
RATE_PERIOD_SAMPLE_COUNT = 50
STEAL_FRACTION_MAX = 0.05


def read_kernel_seconds() -> float:
    return time.clock_gettime(time.CLOCK_MONOTONIC_RAW)  # The steal-free clock does not replace this one.


def read_steal_seconds_by_core() -> list[float]:
    names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = map(str.split, Path("/proc/stat").read_text().splitlines())
    return [int(row[8]) / os.sysconf("SC_CLK_TCK") for row in rows if row[0] in names]


def read_steal_seconds() -> float:
    return sum(read_steal_seconds_by_core())


class StealMonitor:
    """Samples each core's steal time in a thread."""

    def __enter__(self) -> "StealMonitor":
        self.samples = [read_steal_seconds_by_core()]
        self.stop_event = threading.Event()
        self.thread = threading.Thread(target=self.take_samples)
        self.thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.stop_event.set()
        self.thread.join()

    def take_samples(self) -> None:
        while not self.stop_event.wait(SAMPLE_SECONDS):
            self.samples.append(read_steal_seconds_by_core())

    def find_harmful_steal(self) -> str | None:
        """Describes a stall that BFD can notice, or a period in which the lab can miss its rates."""
        for core_samples in zip(*self.samples, strict=True):
            for before, after in itertools.pairwise(core_samples):
                if round(after - before, 3) >= STALL_SECONDS_MIN:
                    return f"the host took {after - before:.2f} s from one core within one sample"
        period_seconds = RATE_PERIOD_SAMPLE_COUNT * SAMPLE_SECONDS
        for before, after in zip(self.samples, self.samples[RATE_PERIOD_SAMPLE_COUNT:], strict=False):
            if (fraction := (sum(after) - sum(before)) / len(after) / period_seconds) > STEAL_FRACTION_MAX:
                return f"the host took {fraction:.0%} of all cores for {period_seconds:.0f} s"
        return None
