"""Checks P8, and that acknowledged customer rules, server edits, kicks and feed updates apply and are never lost."""

from bisect import bisect_left
from math import inf

from .accepted_limits import AcceptedLimits, ReplicatedItem
from .record import PROPAGATION_BOUND, Packet, PacketKind
from .rule_checks import PUSH_DURATION_MAX, VersionFloor
from .tenant_record import MARKER_COUNT, REVOCATION_BOUND, Edit, Request, RequestKind, Server, TenantRecord

MARKER_CHECKS = {Server.KICKING: "edits-kick-applies", Server.FEED: "edits-feed-applies"}
# No reply, too many requests, and a node that is not current.
UNDECIDED_CODES = (0, 429, 503)
# How long a filter may take to read a packet.
READ_TIME = 0.1


class TenantChecker:
    def __init__(self, limits: AcceptedLimits, tenants: TenantRecord) -> None:
        self.history = history = limits.history
        self.record, self.verdict, self.evaluate_packet = history.record, limits.verdict, limits.evaluate_packet
        self.tenants = tenants
        self.floors = {
            node: VersionFloor([(s.reply_time, s.rule_version or 0) for s in self.record.statuses if s.node == node])
            for node in self.record.filters
        }

    def get_acknowledged_number(self, server: Server, time: float) -> int:
        """Returns the number of the last edit that was acknowledged before `time`, or 0."""
        return max(0, bisect_left(self.tenants.edits[server], time, key=lambda edit: edit.end) - 1)

    def create_item(self, edit: Edit) -> ReplicatedItem:
        """A filter holds `edit` once it reports its version or a higher one."""
        times = ((floor.get_time(edit.version), node) for node, floor in self.floors.items())
        witnesses = tuple((time, node) for time, node in times if time < inf)
        return ReplicatedItem(
            edit.start, min([edit.end, *(time for time, _ in witnesses)]), witnesses, is_rule_set=True
        )

    def check_marker(self, packet: Packet, server: Server, number: int) -> None:
        """The marker of the acknowledged edit passes until the next one starts. No earlier marker passes."""
        edits, has_passed = self.tenants.edits[server], packet.receive_count > 0
        next_edit = edits[number + 1] if number + 1 < len(edits) else Edit(inf)
        detail = f"{'forwarded' if has_passed else 'dropped'} marker {number} of {server.get_name()}"
        if 0 < next_edit.version <= (reported := self.floors[packet.node].get_version(packet.send_start)):
            message = f"{detail}, which version {next_edit.version} ended, after {reported}"
            self.evaluate_packet("edits-no-rollback", not has_passed, packet, message)
        if not self.history.is_routed(packet):
            return
        is_ready = self.history.ready[packet.node].covers(packet.send_start, packet.send_end)
        due_number = self.get_acknowledged_number(server, packet.send_start - (0 if is_ready else PROPAGATION_BOUND))
        check, detail = MARKER_CHECKS.get(server, "p8-customer-rules-apply"), f"{detail} after edit {due_number}"
        if number < due_number:
            self.evaluate_packet(
                check, not has_passed, packet, detail, self.create_item(next_edit) if has_passed else None
            )
        elif number == due_number and next_edit.start > packet.send_end + READ_TIME:
            self.evaluate_packet(
                check, has_passed, packet, detail, None if has_passed else self.create_item(edits[number])
            )

    def check_markers(self) -> None:
        for packet in self.history.packets_by_kind[PacketKind.EDIT_MARKER]:
            server, number = divmod(packet.subject, MARKER_COUNT)
            if server != Server.NEIGHBOUR:
                self.check_marker(packet, Server(server), number)
            elif self.history.is_routed(packet):
                detail = f"dropped the neighbour's session {number}"
                self.evaluate_packet("p8-neighbour-unaffected", packet.receive_count > 0, packet, detail)

    def evaluate_request(self, check: str, has_held: bool, request: Request, detail: str) -> None:
        if self.verdict.add_sample(check, has_held):
            message = f"{request.node} answered {request.path} by {request.token.name} with {request.code}: {detail}"
            self.verdict.add_violation(check, request.start, message)

    def check_token(self, request: Request) -> None:
        """A valid token is never refused as unknown, and works without a fault."""
        token, code = request.token, request.code
        if code and request.start >= token.revocation_end + REVOCATION_BOUND:
            detail = f"{request.start - token.revocation_end:.3f} s after its revocation"
            self.evaluate_request("p8-revocation-holds", code in (401, 503), request, detail)
        elif request.start >= token.creation_time + REVOCATION_BOUND and request.end < token.revocation_start:
            if code not in UNDECIDED_CODES or self.history.is_undisturbed(request.start, request.end):
                has_held = code not in (401, *UNDECIDED_CODES)
                self.evaluate_request("p8-token-works", has_held, request, "the token is valid")

    def check_request(self, request: Request) -> None:
        self.check_token(request)
        if request.code in (401, *UNDECIDED_CODES):
            return
        if request.kind == RequestKind.FOREIGN:
            self.evaluate_request("p8-tenant-isolation", request.code in (403, 404), request, "expected 403 or 404")
        if request.kind == RequestKind.OWN_LIST:
            has_held = request.code == 200 and not request.foreign_items
            self.evaluate_request("p8-tenant-isolation", has_held, request, f"it listed {request.foreign_items}")
        if request.server is not None:
            due_number = self.get_acknowledged_number(request.server, request.start - REVOCATION_BOUND)
            has_held = request.edit_number is not None and request.edit_number >= due_number
            detail = f"edit {request.edit_number} of {request.server.get_name()}, after edit {due_number}"
            self.evaluate_request("p8-edit-not-lost", has_held, request, detail)

    def check_completion(self) -> None:
        """Without a fault, each edit is acknowledged within PUSH_DURATION_MAX."""
        for server, edits in self.tenants.edits.items():
            for number, edit in enumerate(edits):
                deadline = edit.start + PUSH_DURATION_MAX
                if deadline < self.record.end and self.history.is_undisturbed(edit.start, min(edit.end, deadline)):
                    if self.verdict.add_sample("edits-complete", edit.end <= deadline):
                        message = f"edit {number} of {server.get_name()} took {edit.end - edit.start:.2f} s"
                        self.verdict.add_violation("edits-complete", edit.start, message)

    def check_tenants(self) -> None:
        self.check_markers()
        self.check_completion()
        for request in self.tenants.requests:
            self.check_request(request)
        for time, message in self.tenants.failures:
            self.verdict.add_violation("operations", time, message)
        self.verdict.notes["edit_count"] = sum(map(len, self.tenants.edits.values()))
        self.verdict.notes["rollback_count"] = self.tenants.rollback_count
