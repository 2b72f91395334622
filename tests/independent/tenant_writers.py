"""Edits servers, creates and revokes tokens, pushes and rolls back, without regard to the faults in progress."""

import itertools
import json
import random
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from multiprocessing.synchronize import Event
from typing import Any

from . import source_limits
from .operations import OperationError
from .rule_pushes import RulePusher, format_rules
from .session_files import HEADER
from .tenant_markers import (
    CLIENT,
    FIRST_CLIENT_PORT,
    FIRST_FEED_CLIENT,
    FIRST_SERVER_PORT,
    SHARED_ADDRESS,
    EditMarkers,
    format_marker_rows,
)
from .tenant_record import CUSTOMER_SERVERS, MARKED_SERVERS, MARKER_COUNT, Edit, Server, TenantRecord, Token

FIRST_REASSIGNED_PORT = 20000
LATE_EXPORT_LINE = "# seawall sessions exported 2100-01-01T00:00:00Z\n"
# Shorter than most pauses, so that a paused node later reads a request that has been repeated elsewhere.
REQUEST_TIMEOUT = 3
# A tenant's token may make 60 changes per minute.
EDIT_INTERVALS = (1.05, 1.5)
# No reply, a rotated admin token, a rate limit or an unreachable feed, too many requests, and no primary.
RETRIED_CODES = (0, 401, 409, 429, 503)
FEED_RULE = f"""[[rule]]
action = "block"
source = "@feed"
destination = "{SHARED_ADDRESS}"
protocol = "udp"
destination_port = {FIRST_SERVER_PORT + Server.FEED}
"""


def describe_server(server: Server, edit_number: int = 0) -> dict[str, Any]:
    port = FIRST_REASSIGNED_PORT + edit_number if server == Server.REASSIGNED else FIRST_SERVER_PORT + server
    addresses = [{"address": str(SHARED_ADDRESS), "services": [f"udp/{port}@long"]}]
    return {"tenant": server.get_tenant(edit_number), "addresses": addresses}


def build_edit_request(server: Server, edit_number: int) -> tuple[str, str, str]:
    """Returns the method, the path and the body of the edit after which no earlier marker of `server` passes."""
    name, port = server.get_name(), FIRST_CLIENT_PORT + edit_number
    query = f"request_id={name}-{edit_number}"
    if server in CUSTOMER_SERVERS:
        rule = {"name": f"edit-{edit_number}", "action": "block", "source_port": [f"1-{port - 1}", f"{port + 1}-65535"]}
        return "PUT", f"/v1/servers/{name}/rules?{query}", json.dumps({"rules": [rule]})
    if server == Server.KICKING:
        return "POST", f"/v1/sessions/kick?client={CLIENT}:{port - 1}&server={name}&for=24h&{query}", ""
    if server == Server.FEED:
        return "POST", "/v1/rules/lists/update?name=feed&confirm=1", ""
    return "PUT", f"/v1/servers/{name}?{query}", json.dumps(describe_server(server, edit_number))


class TenantWriters:
    def __init__(self, pusher: RulePusher, seed: int) -> None:
        self.pusher, self.cluster, self.generator = pusher, pusher.cluster, random.Random(f"tenants {seed}")
        self.record, self.markers = TenantRecord(), EditMarkers()
        self.stop: Event | threading.Event = threading.Event()
        # Each has the token's text. The first tokens belong to the tenants of CUSTOMER_SERVERS, and are never revoked.
        self.tokens: list[tuple[Token, str]] = []
        pusher.settings += f'lists.feed = {{ url = "{self.start_feed_server()}", max_change_percent = 100 }}\n'
        pusher.settings += source_limits.LIMITS
        pusher.extra_rules = FEED_RULE

    def start_feed_server(self) -> str:
        """Serves the addresses of all markers of Server.FEED but the newest. Returns the URL."""
        edit_numbers = self.markers.edit_numbers

        class FeedHandler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:  # noqa: N802
                numbers = set(range(MARKER_COUNT)) - {edit_numbers[Server.FEED]}
                body = "".join(f"{FIRST_FEED_CLIENT + number}\n" for number in numbers).encode()
                self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body))

        host = self.cluster.router_endpoints[self.cluster.sites[0]][0]
        feed_server = ThreadingHTTPServer((host, 0), FeedHandler)
        threading.Thread(target=feed_server.serve_forever, daemon=True).start()
        return f"http://{host}:{feed_server.server_port}/feed"

    def send_change(self, method: str, path: str, body: str, token: str | None = None) -> dict[str, Any] | None:
        """Sends to a random node. Returns the reply if the change was acknowledged."""
        node = self.generator.choice(list(self.cluster.nodes))
        code, reply = self.cluster.send_request(node, path, body, REQUEST_TIMEOUT, token, method)
        is_unknown_version = code == 404 and "rollback" in path
        if code != 200 and code not in RETRIED_CODES and not is_unknown_version:
            self.record.failures.append((time.monotonic(), f"{node} answered {method} {path} with {code}: {reply}"))
        return json.loads(reply) if code == 200 else None

    def repeat_change(self, method: str, path: str, body: str, token: str | None = None) -> dict[str, Any] | None:
        """Returns the reply once the change is acknowledged, or None at the end of the run."""
        while not (reply := self.send_change(method, path, body, token)) and not self.stop.wait(0.1):
            pass
        return reply

    def create_token(self, name: str, settings: dict[str, Any]) -> Token | None:
        if not (reply := self.send_change("POST", "/v1/tokens", json.dumps({"name": name, **settings}))):
            return None
        self.tokens.append((token := Token(name, time.monotonic()), reply["token"]))
        return token

    def make_edit(self, server: Server) -> None:
        edits = self.record.edits[server]
        self.markers.edit_numbers[server] = number = len(edits)
        edits.append(edit := Edit(time.monotonic() - 0.001))  # The feed already has the new content.
        token = self.tokens[server][1] if server in CUSTOMER_SERVERS else None
        if reply := self.repeat_change(*build_edit_request(server, number), token):
            edit.end, edit.version = time.monotonic(), reply["version"]

    def create_tenants(self) -> None:
        """Adds the servers, the tenants' tokens and the markers' sessions, and makes each edit 0."""
        path = self.cluster.directory / "markers.csv"
        # A tenant sees imported sessions only if they were exported after its assignment.
        path.write_text(f"{LATE_EXPORT_LINE}{HEADER.decode()}{''.join(format_marker_rows())}")
        servers = [{"name": server.get_name(), **describe_server(server)} for server in MARKED_SERVERS]
        if not (
            self.send_change("POST", "/v1/servers", json.dumps({"put": [*servers, source_limits.SERVER_ENTRY]}))
            and all(self.create_token(s.get_tenant(), {"tenant": s.get_tenant()}) for s in CUSTOMER_SERVERS)
            and self.cluster.run_command("sessions", "import", path).returncode == 0
        ):
            raise OperationError(f"the tenants could not be created: {self.record.failures}")
        self.stop.set()  # No retries.
        for server in Server:
            if server != Server.NEIGHBOUR:
                self.make_edit(server)
                if not self.record.edits[server][0].version:
                    raise OperationError(f"edit 0 of {server.get_name()} failed: {self.record.failures}")

    def edit_server(self, server: Server) -> None:
        edits = self.record.edits[server]
        while len(edits) < MARKER_COUNT and not self.stop.wait(self.generator.uniform(*EDIT_INTERVALS)):
            self.make_edit(server)

    def create_and_revoke_tokens(self) -> None:
        """Keeps three tokens besides the tenants' own, so that one can be revoked when a fault begins."""
        valid_tokens: list[Token] = []
        for number in itertools.count():
            if self.stop.wait(self.generator.uniform(0.1, 1)):
                return
            settings = self.generator.choice(({"tenant": Server.NEIGHBOUR.get_tenant()}, {"scopes": ["status:read"]}))
            if token := self.create_token(f"token-{number}", settings):
                valid_tokens.append(token)
            if len(valid_tokens) > 3:
                token = valid_tokens.pop(0)
                token.revocation_start = time.monotonic()
                if self.repeat_change("DELETE", f"/v1/tokens/{token.name}", ""):
                    token.revocation_end = time.monotonic()

    def push_and_roll_back(self) -> None:
        """A rollback returns to a version from before several revocations and edits."""
        versions = [self.pusher.pushes[0].version]
        while not self.stop.wait(self.generator.uniform(0.5, 3)):
            query = self.generator.choice(("confirm=1", "confirm=1&servers=replace"))
            if self.generator.random() < 0.5:
                path = f"/v1/rules/rollback?version={self.generator.choice(versions[-8:])}&{query}"
                self.record.rollback_count += bool(self.send_change("POST", path, ""))
                continue
            version = max(edit.version for edits in self.record.edits.values() for edit in edits[-2:]) + 1
            text = format_rules(version, len(versions), self.pusher.settings) + FEED_RULE
            if reply := self.send_change("POST", f"/v1/rules?{query}", text):
                versions.append(reply["version"])
