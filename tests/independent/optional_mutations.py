"""Mutations for the checks that only runs with --sites or --tenants have."""

import pickle
from collections.abc import Callable

from .checks import check_record
from .history import History
from .mutations import drop_player_probes, find_packets, find_probes, set_forwarded, withdraw_filter
from .record import FlowKind, Health, Packet, PacketKind, Record
from .tenant_record import MARKER_COUNT, REVOCATION_BOUND, Edit, Request, RequestKind, Server, TenantRecord
from .verdict import list_checks


def drop_probes_after_move(record: Record) -> None:
    """Only the site that first forwarded a session knows it."""
    first_sites: dict[int, str] = {}
    for _, probe in find_probes(record, FlowKind.PLAYER):
        if (
            probe.receive_count
            and first_sites.setdefault(probe.subject, record.sites[probe.node]) != record.sites[probe.node]
        ):
            set_forwarded([probe], False)


def drop_one_probe_during_site_failure(record: Record) -> None:
    start = History(record).site_failures.starts[0] + 1
    set_forwarded([next(p for _, p in find_probes(record, FlowKind.IMPORTED) if p.send_start > start)], False)


def resume_joins_late(record: Record) -> None:
    start = History(record).site_failures.starts[0]
    set_forwarded([p for _, p in find_probes(record, FlowKind.PLAYER) if start < p.send_start < start + 1.3], False)


def keep_cut_off_filter_ready(record: Record) -> None:
    episode = next(episode for episode in record.episodes if episode.name.startswith("cut_") and episode.failed_site)
    record.filters.sort(key=lambda node: record.sites[node] != episode.failed_site)
    withdraw_filter(record, episode.start + 0.5, Health.DEGRADED)


def drop_probes_at_degraded_filters(record: Record) -> None:
    history = History(record)
    set_forwarded([packet for packet in find_packets(record, PacketKind.PROBE) if not history.is_routed(packet)], False)


def get_tenants(record: Record) -> TenantRecord:
    assert record.tenants
    return record.tenants


def find_request(record: Record, kind: RequestKind, code: int) -> Request:
    return next(r for r in reversed(get_tenants(record).requests) if r.kind == kind and r.code == code)


def find_markers(record: Record, server: Server) -> list[Packet]:
    return [p for p in find_packets(record, PacketKind.EDIT_MARKER) if p.subject // MARKER_COUNT == server]


def accept_revoked_token(record: Record) -> None:
    request = find_request(record, RequestKind.OWN_TOKEN, 401)
    request.code, request.start = 200, request.token.revocation_end + REVOCATION_BOUND + 0.001


def refuse_valid_token(record: Record) -> None:
    find_request(record, RequestKind.OWN_SERVER, 200).code = 401


def answer_foreign_request(record: Record) -> None:
    find_request(record, RequestKind.FOREIGN, 404).code = 200


def list_foreign_server(record: Record) -> None:
    find_request(record, RequestKind.OWN_LIST, 200).foreign_items.append(Server.NEIGHBOUR.get_name())


def read_earlier_edit(record: Record, server: Server) -> None:
    request = next(r for r in reversed(get_tenants(record).requests) if r.server == server and r.edit_number)
    request.edit_number = (request.edit_number or 0) - 3


def delay_last_edit(record: Record) -> None:
    edits = get_tenants(record).edits[Server.REASSIGNED]
    edits.append(Edit(record.end - 5.5, record.end))


def admit_bots(record: Record) -> None:
    handshakes = find_packets(record, PacketKind.HANDSHAKE)
    set_forwarded([packet for packet in handshakes if record.flows[packet.subject].kind == FlowKind.BOT], True)


def forward_markers(server: Server) -> Callable[[Record], None]:
    return lambda record: set_forwarded(find_markers(record, server)[-100:], True)


def drop_markers(server: Server) -> Callable[[Record], None]:
    return lambda record: set_forwarded(find_markers(record, server)[-100:], False)


OPTIONAL_MUTATIONS: list[tuple[str, Callable[[Record], None]]] = [
    ("sites-move-keeps-session", drop_probes_after_move),
    ("sites-failure-keeps-session", drop_one_probe_during_site_failure),
    ("sites-joins-resume", resume_joins_late),
    ("sites-joins-resume", lambda record: drop_player_probes(record, 0, 0.3)),
    ("sites-cut-off-withdraws", keep_cut_off_filter_ready),
    ("sites-cut-off-forwards", drop_probes_at_degraded_filters),
    ("p8-tenant-isolation", answer_foreign_request),
    ("p8-tenant-isolation", list_foreign_server),
    ("p8-revocation-holds", accept_revoked_token),
    ("p8-token-works", refuse_valid_token),
    ("p8-edit-not-lost", lambda record: read_earlier_edit(record, Server.FIRST_CUSTOMER)),
    ("p8-edit-not-lost", lambda record: read_earlier_edit(record, Server.REASSIGNED)),
    ("p8-customer-rules-apply", forward_markers(Server.FIRST_CUSTOMER)),
    ("p8-customer-rules-apply", drop_markers(Server.SECOND_CUSTOMER)),
    ("p8-neighbour-unaffected", drop_markers(Server.NEIGHBOUR)),
    ("edits-no-rollback", forward_markers(Server.FIRST_CUSTOMER)),
    ("edits-kick-applies", forward_markers(Server.KICKING)),
    ("edits-kick-applies", drop_markers(Server.KICKING)),
    ("edits-feed-applies", forward_markers(Server.FEED)),
    ("edits-feed-applies", drop_markers(Server.FEED)),
    ("edits-complete", delay_last_edit),
    ("sources-bot-refused", admit_bots),
]


def check_mutations(record: Record) -> bool:
    """Prints, for each mutation that applies to `record`, whether its check reports it. Returns whether all do."""
    data, original_verdict, is_every_mutation_reported = pickle.dumps(record), check_record(record), True
    for check, mutate_record in OPTIONAL_MUTATIONS:
        if check in list_checks(record):
            mutate_record(copy := pickle.loads(data))
            added = set(check_record(copy).violations.get(check, [])) - set(original_verdict.violations.get(check, []))
            is_every_mutation_reported &= bool(added)
            print(f"{check:32}{len(added):>10} added violations", flush=True)
    return is_every_mutation_reported
