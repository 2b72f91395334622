"""Delays the start of a test while the host withholds CPU time. Fewer tests then run at once, and they need less."""

import fcntl
import time
from pathlib import Path

STEAL_FRACTION_MAX = 0.04
SAMPLE_SECONDS = 2
WAIT_SECONDS_MAX = 2400  # For all tests of one worker.


def read_machine_ticks() -> tuple[int, int]:
    """Returns the steal time and the total time of all cores."""
    fields = list(map(int, Path("/proc/stat").read_text().split(maxsplit=9)[1:9]))
    return fields[7], sum(fields)


class QuietGate:
    def __init__(self) -> None:
        self.waited_seconds = 0.0
        self.is_noisy = True  # So the workers start one after another.
        self.start_sample()

    def start_sample(self) -> None:
        self.sample_time = time.monotonic()
        self.sample_ticks = read_machine_ticks()

    def finish_sample(self) -> None:
        steal_ticks, total_ticks = read_machine_ticks()
        self.is_noisy = steal_ticks - self.sample_ticks[0] > STEAL_FRACTION_MAX * (total_ticks - self.sample_ticks[1])
        self.start_sample()

    def must_wait(self) -> bool:
        if not self.is_noisy and time.monotonic() - self.sample_time >= SAMPLE_SECONDS:
            self.finish_sample()
        return self.is_noisy and self.waited_seconds < WAIT_SECONDS_MAX

    def wait_until_quiet(self) -> None:
        """One worker samples at a time, so that it sees the load of the one that has started before it."""
        start_time = time.monotonic()
        deadline = start_time + WAIT_SECONDS_MAX - self.waited_seconds
        with open(__file__) as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            while self.is_noisy and time.monotonic() < deadline:
                self.start_sample()
                time.sleep(SAMPLE_SECONDS)
                self.finish_sample()
        self.waited_seconds += time.monotonic() - start_time
