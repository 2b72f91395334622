"""Runs the scenarios of past faults. Heavy ones are shortened, and their capacities shrink with their floods."""

from pathlib import Path
from typing import NamedTuple

import pytest
from scenario_runner import SCENARIO_DIRECTORY, get_sanitizer_scale, read_scenario, replace_value, run_lab


class Reduction(NamedTuple):
    seconds: int
    scale: float = 1
    replacements: tuple[tuple[str, str], ...] = ()


def reduce_site_budget(limit: str, bound: str) -> Reduction:
    """States the default `limit`, so that it follows the scale together with the flood and its `bound`."""
    return Reduction(10, 0.1, (("[checker]", f"[rules.site]\n{limit}\n[checker]"), (bound, f"{bound}, scaled = true")))


SMALL_TABLE = (("[cluster]", "[cluster]\nmax_sessions = 200_000"),)

REDUCTIONS = {
    "carpet-ports": Reduction(8),
    "carpet-syn": reduce_site_budget("flows_per_second = 500_000", "510_000"),
    "carpet-udp-large": reduce_site_budget("bytes_per_second = 500_000_000", "365_000"),
    "closed-tcp-connections": Reduction(
        16, 12, (("[rules.limits]", "[rules.limits]\nflows_per_second = 1000\npackets_per_second = 20_000"),)
    ),
    "dual-stack-budget": Reduction(6),
    "flooded-services": Reduction(14),
    "forged-active-flows": Reduction(14),
    "handshake-across-upgrade": Reduction(10),
    "hidden-loss": Reduction(18, 1, (('"22s"', '"15s"'), ('"14s"', '"7s"'))),
    "late-final-ack": Reduction(14),
    "mirror-outage-one-tracker": Reduction(15),
    "moving-weak-streams": Reduction(14),
    "provisional-eviction": Reduction(10),
    "repeating-flows": Reduction(
        15,
        0.25,
        (
            (
                "[rules.limits]",
                "[rules.site]\npackets_per_second = 2_000_000\n[rules.limits]\npackets_per_second = 20_000",
            ),
        ),
    ),
    "retrying-carpet": Reduction(14),
    "retrying-flood-join-rate": Reduction(16),
    "single-attempt": Reduction(10),
    "slow-retry": Reduction(16),
    "table-exhaustion": Reduction(12, 0.2, SMALL_TABLE),
    "uneven-sites": Reduction(6),
    "weak-quota-exhaustion": Reduction(
        10, 0.2, (("1_000_000", "200_000"), ("337_500", "67_500"), ("375_000", "75_000"))
    ),
}


def list_scenario_names(directory_name: str) -> list[str]:
    return sorted(path.stem for path in (SCENARIO_DIRECTORY / directory_name).glob("*.toml"))


@pytest.mark.parametrize("name", list_scenario_names("regressions"))
def test_regression(tmp_path: Path, name: str) -> None:
    reduction = REDUCTIONS[name]
    text = read_scenario(f"regressions/{name}")
    for old_text, new_text in reduction.replacements:
        assert text.count(old_text) == 1, old_text
        text = text.replace(old_text, new_text)
    scale = reduction.scale * get_sanitizer_scale(name)
    run_lab(tmp_path, replace_value(text, "duration", f'"{reduction.seconds}s"'), "--scale", scale)


@pytest.mark.parametrize("name", list_scenario_names("faults"))
def test_compound_fault(tmp_path: Path, name: str) -> None:
    run_lab(tmp_path, read_scenario(f"faults/{name}"))
