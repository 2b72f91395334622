"""Controls the clock of with-steal-free-clock from a pytest worker, and reports the time that it excluded."""

import mmap
import os
import time
from collections.abc import Generator
from pathlib import Path
from typing import Any

import pytest
from noisy_host_failures import is_expected_failure
from quiet_gate import QuietGate
from steal_time import StealMonitor, read_kernel_seconds, read_steal_seconds

CLOCK_VARIABLE = "SEAWALL_STEAL_FREE_CLOCK"
PROGRAM = Path(__file__).parents[2] / os.environ.get("SEAWALL_BUILD_DIRECTORY", "build") / "with-steal-free-clock"
IS_SUSPENDED, SUSPENDED_CPU_COUNT, CPU_COUNT, LAG_NS = range(4)  # The first members of SharedClock.
REPORTED_SECONDS_MIN = 0.5


def get_clock_command() -> list[str]:
    """Returns a prefix for a command. A sanitizer's build lacks the program."""
    return [str(PROGRAM)] if PROGRAM.exists() else []


class Clock:
    def __init__(self, path: str) -> None:
        with open(path, "r+b") as file:
            self.members = memoryview(mmap.mmap(file.fileno(), mmap.PAGESIZE)).cast("q")

    def get_lag_seconds(self) -> float:
        return self.members[LAG_NS] / 1e9

    def set_suspended(self, is_suspended: bool) -> None:
        """A suspension makes the clock jump to the kernel's."""
        self.members[IS_SUSPENDED] = int(is_suspended)
        while self.members[SUSPENDED_CPU_COUNT] != is_suspended * self.members[CPU_COUNT]:
            time.sleep(0.001)


class ClockPlugin:
    def __init__(self) -> None:
        self.clock = Clock(os.environ[CLOCK_VARIABLE]) if CLOCK_VARIABLE in os.environ else None
        self.gate = QuietGate()
        self.module_path: Path | None = None
        self.start_lag_seconds = self.start_steal_seconds = self.start_kernel_seconds = 0.0
        self.timings: dict[str, dict[str, Any]] = {}

    @pytest.hookimpl(tryfirst=True)
    def pytest_runtest_setup(self, item: pytest.Item) -> None:
        """Removes the lag unless a module's fixture may be running, because file times and Go programs ignore it."""
        uses_kernel_clock = item.get_closest_marker("kernel_clock") is not None
        if self.clock is not None:
            has_module_fixture = item.get_closest_marker("xdist_group") is not None
            if uses_kernel_clock or item.path != self.module_path or not has_module_fixture:
                self.clock.set_suspended(True)
                if int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1)) > 1 and self.gate.must_wait():
                    self.gate.wait_until_quiet()
            self.clock.set_suspended(uses_kernel_clock)
            self.start_lag_seconds = self.clock.get_lag_seconds()
        self.module_path = item.path
        self.start_steal_seconds = read_steal_seconds()
        self.start_kernel_seconds = read_kernel_seconds()

    @pytest.hookimpl(hookwrapper=True, trylast=True)
    def pytest_runtest_call(self, item: pytest.Item) -> Generator[None, Any, None]:
        """Expects a `kernel_clock` test to fail after a stall, and those of noisy_host_failures.py after many."""
        if item.get_closest_marker("kernel_clock") is None:
            exception_info = (yield).excinfo
            core_seconds = (read_kernel_seconds() - self.start_kernel_seconds) * len(os.sched_getaffinity(0))
            steal_fraction = (read_steal_seconds() - self.start_steal_seconds) / core_seconds
            if exception_info and is_expected_failure(item.nodeid, steal_fraction, str(exception_info[1])):
                item.add_marker(pytest.mark.xfail(reason=f"the host took {steal_fraction:.0%} of the cores"))
            return
        with StealMonitor() as monitor:
            has_failed = (yield).excinfo is not None
        if has_failed and (reason := monitor.find_harmful_steal()):
            item.add_marker(pytest.mark.xfail(raises=AssertionError, reason=reason))

    @pytest.hookimpl(hookwrapper=True)
    def pytest_runtest_makereport(self, item: pytest.Item) -> Generator[None, Any, None]:
        report = (yield).get_result()
        is_active = self.clock is not None and item.get_closest_marker("kernel_clock") is None
        report.timing = {
            "excluded_seconds": self.clock.get_lag_seconds() - self.start_lag_seconds if is_active else None,
            "steal_seconds": read_steal_seconds() - self.start_steal_seconds,
        }
        if report.failed:
            report.sections.append(("clock", format_timing(report.timing)))

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        self.timings[report.nodeid] = getattr(report, "timing", {"excluded_seconds": None, "steal_seconds": 0})

    def pytest_terminal_summary(self, terminalreporter: Any) -> None:
        excluded = {name: timing for name, timing in self.timings.items() if timing["excluded_seconds"] is not None}
        terminalreporter.section(f"{len(excluded)} of {len(self.timings)} tests ran on the steal-free clock")
        for name, timing in excluded.items():
            if timing["excluded_seconds"] >= REPORTED_SECONDS_MIN:
                terminalreporter.write_line(f"{format_timing(timing)}: {name}")
        if excluded:
            totals = {key: sum(timing[key] for timing in excluded.values()) for key in next(iter(excluded.values()))}
            terminalreporter.write_line(f"{format_timing(totals)}: all of them")


def format_timing(timing: dict[str, Any]) -> str:
    excluded_seconds = timing["excluded_seconds"]
    clock = "on the kernel's clock" if excluded_seconds is None else f"{excluded_seconds:.2f} s excluded"
    return f"{clock}, {timing['steal_seconds']:.2f} CPU-seconds of steal time"
