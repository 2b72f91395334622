"""Runs the independent fault check briefly, and shows that each check fails on a mutated copy of the record."""

import gc
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest

from .checks import check_record
from .fault_log import add_external_faults, read_fault_log
from .mutations import MUTATIONS, lose_one_imported_session_in_a_hundred
from .optional_mutations import OPTIONAL_MUTATIONS
from .record import Episode, Record
from .short_run import load_record, run_episodes
from .verdict import CHECKS, SITE_CHECKS, TENANT_CHECKS, Verdict

pytestmark = pytest.mark.long

ARGUMENTS = "--filters 2 --episodes kill_primary drain_until_refused leave_single_survivors lose_quorum"


@pytest.fixture(scope="module")
def output_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("independent")
    run_episodes(directory, ARGUMENTS)
    return directory


@pytest.fixture
def record(output_directory: Path) -> Iterator[Record]:
    gc.disable()  # Collections would double the time to load and check the record.
    try:
        yield load_record(output_directory)
    finally:
        gc.enable()


@pytest.fixture(scope="module")
def original_verdict(output_directory: Path) -> Verdict:
    return check_record(load_record(output_directory))


def test_promises_hold_under_faults(record: Record, original_verdict: Verdict) -> None:
    assert original_verdict.get_outcome() == "PASSED", original_verdict.format_text(record)


def test_every_check_has_a_mutation() -> None:
    assert {check for check, _ in MUTATIONS} == set(CHECKS)
    assert {check for check, _ in OPTIONAL_MUTATIONS} == {*SITE_CHECKS, *TENANT_CHECKS}


@pytest.mark.parametrize(("check", "mutate_record"), MUTATIONS, ids=[check for check, _ in MUTATIONS])
def test_mutation_adds_a_violation(
    record: Record, original_verdict: Verdict, check: str, mutate_record: Callable[[Record], None]
) -> None:
    record.flood_packets.clear()  # They take a third of the time, and the mutations of budgets add their own.
    mutate_record(record)
    assert set(check_record(record).violations.get(check, [])) - set(original_verdict.violations.get(check, []))


def test_episode_excuses_no_loss_at_a_live_filter(record: Record) -> None:
    record.episodes.append(Episode("drain_any", record.start, record.end))
    lose_one_imported_session_in_a_hundred(record)
    assert "p1-established-forwarded" in check_record(record).violations


def test_record_without_samples_is_invalid(record: Record) -> None:
    record.packets.clear()
    verdict = check_record(record)
    assert "p1-established-forwarded has no samples" in verdict.invalid_reasons
    assert verdict.get_outcome() != "PASSED"


def test_fault_log_replaces_recorded_faults(record: Record, original_verdict: Verdict, tmp_path: Path) -> None:
    path, offset = tmp_path / "faults.csv", record.unix_offset
    kinds = ["replace" if fault.disk not in ("", "intact") else fault.kind for fault in record.faults]
    rows = (f"{f.node},{f.start + offset - 0.3},{f.end + offset + 0.1},0.4,1\n" for f in record.faults)
    path.write_text("".join(f"{kind},{row}" for kind, row in zip(kinds, rows, strict=True)))
    record.faults, record.episodes = [], []
    assert {"p1-stays-ready", "p1-stays-usable"} <= set(check_record(record).violations)
    add_external_faults(record, read_fault_log(path, record))
    verdict = check_record(record)
    assert set(verdict.violations) <= set(original_verdict.violations), verdict.format_text(record)
    lose_one_imported_session_in_a_hundred(record)
    assert "p1-established-forwarded" in check_record(record).violations


@pytest.mark.parametrize(
    "row",
    [
        "kill,filter-1,1",
        "flood,filter-1,11,12,0,1",
        "kill,filter-9,11,12,0,1",
        "kill,filter-1,1,2,0,1",
        "partition,filter-1,11,12,0,1",
    ],
)
def test_fault_log_error_names_the_line(tmp_path: Path, row: str) -> None:
    path = tmp_path / "faults.csv"
    path.write_text(f"# kind,nodes,start,end,margin\n{row}\n")
    with pytest.raises(ValueError, match=r"faults\.csv:2: "):
        read_fault_log(path, Record(["filter-1"], [], 0, 0, start=10, end=20))
