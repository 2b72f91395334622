"""Evaluates a record. Verdicts depend on send and kernel receive times, never on when the recorder read a packet."""

from .accepted_limits import AcceptedLimits
from .budget_checks import check_flood
from .cases import CASES
from .fault_checks import check_fault_effects
from .history import History
from .join_checks import JoinChecker
from .provisional_checks import check_active_players, check_continuous_players, check_outbound_flows
from .record import FlowKind, PacketKind, Record
from .route_checks import check_routes
from .rule_checks import RuleChecker
from .session_checks import SessionChecker
from .site_checks import SiteChecker
from .source_limits import check_bots
from .tenant_checks import TenantChecker
from .verdict import Verdict, list_checks

# These have samples only in certain episodes.
OPTIONAL_CHECKS = (
    "p1-establishment-resumes p1-needs-two-trackers p1-drain-loses-nothing p1-ready-despite-other-fault "
    "p2-rejoin-complete p4-no-eviction p1-join-despite-full-disk p1-stops-keep-service p2-foreign-node-unused "
    "p4-budget-without-quorum p4-delayed-join-completes p1-join-despite-tracker-failure p1-join-despite-dead-mirror "
    "sites-failure-keeps-session sites-joins-resume sites-cut-off-withdraws sites-cut-off-forwards sources-bot-refused"
).split()


def check_packets(limits: AcceptedLimits) -> None:
    history, verdict = limits.history, limits.verdict
    for packet in history.record.packets:
        if packet.receive_count:
            if verdict.add_sample("p1-unchanged-once", packet.receive_count == 1 and not packet.is_changed):
                verdict.add_violation("p1-unchanged-once", packet.send_start, str(packet))
    for packet in history.packets_by_kind[PacketKind.CASE]:
        case = CASES[packet.subject]
        if case.check == "p6-forbidden-dropped" or history.is_routed(packet):
            detail = f"{'forwarded' if packet.receive_count else 'dropped'} {case.description}"
            limits.evaluate_packet(case.check, bool(packet.receive_count) == case.is_forwarded, packet, detail)


def check_exports(record: Record, verdict: Verdict) -> None:
    """Each filter has exactly the background sessions, and otherwise only flows that offered a proof."""
    proven = {
        flow.description
        for flow in record.flows
        if flow.kind not in (FlowKind.HALF_OPEN, FlowKind.OUTBOUND, FlowKind.ACTIVE)
    }
    proven.update(record.corrupted_sessions)
    for export in record.exports:
        if missing := set(record.corrupted_sessions) - set(export.flow_descriptions):
            verdict.add_violation("p2-table-complete", export.time, f"{export.node} lacks {len(missing)} sessions")
        is_complete = export.background_checksum == record.background_checksum
        if verdict.add_sample("p2-table-complete", is_complete and export.background_count == record.background_count):
            message = f"{export.node} has {export.background_count} background sessions, which differ from the import"
            verdict.add_violation("p2-table-complete", export.time, message)
        for description in export.flow_descriptions:
            if verdict.add_sample("p2-no-extra-session", description in proven):
                verdict.add_violation("p2-no-extra-session", export.time, f"{export.node} has {description}")


def check_statuses(history: History, verdict: Verdict) -> None:
    record = history.record
    verified_times: dict[str, float] = {}
    tables: dict[str, tuple[str | None, int]] = {}
    for status in record.statuses:
        if status.is_verified and status.table_version:
            verified_times[status.node] = status.request_time
            table = (status.table_digest, status.session_count)
            if verdict.add_sample(
                "p2-version-names-one-table", tables.setdefault(status.table_version, table) == table
            ):
                message = f"{status} differs from {tables[status.table_version]}"
                verdict.add_violation("p2-version-names-one-table", status.reply_time, message)
        if status.state != "down" and status.node in record.filters:
            has_held = status.is_verified and ":" in (status.table_version or "")
            if not status.is_verified and status.state == "degraded" and status.node in verified_times:
                # P2 concerns the first service of a process. The manual defines `degraded` as verified since then.
                has_held = not history.restarted[status.node].overlaps(verified_times[status.node], status.reply_time)
            has_held &= status.session_count >= record.background_count
            if verdict.add_sample("p2-verified-before-service", has_held):
                verdict.add_violation("p2-verified-before-service", status.reply_time, str(status))


def check_record(record: Record) -> Verdict:
    history, verdict = History(record), Verdict()
    limits = AcceptedLimits(history, verdict)
    SessionChecker(limits).check_flows()
    JoinChecker(limits).check_joins()
    SiteChecker(limits).check_episodes()
    check_continuous_players(limits)
    check_active_players(limits)
    check_outbound_flows(limits)
    if record.tenants:
        TenantChecker(limits, record.tenants).check_tenants()
        check_bots(history, verdict)
    else:
        RuleChecker(limits).check_pushes()
    check_packets(limits)
    check_flood(history, verdict)
    check_fault_effects(history, verdict)
    check_exports(record, verdict)
    check_statuses(history, verdict)
    check_routes(history, verdict)
    verdict.sample_counts["operations"] = record.operation_count
    for time, message in record.operation_failures:
        verdict.add_violation("operations", time, message)
    verdict.notes.update(
        bfd_detection_seconds=record.bfd_detection_time, recorder_stall_count=len(record.recorder_stalls)
    )
    duration = record.end - record.start
    verdict.notes["flood_packets_per_second"] = round(record.flood_sent_count / duration)
    verdict.notes["imported_sessions_per_second"] = round(record.churn_session_count / duration)
    for check in list_checks(record):
        if not verdict.sample_counts[check] and check not in OPTIONAL_CHECKS:
            verdict.invalid_reasons.append(f"{check} has no samples")
    if record.recorder_drop_count:
        verdict.invalid_reasons.append(f"the recorder's socket dropped {record.recorder_drop_count} packets")
    return verdict
