"""Uses valid and revoked tokens at every node, for the tenants' own servers and for those of others."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.synchronize import Event
from typing import Any

from .tenant_markers import CLIENT, FIRST_SERVER_PORT, SHARED_ADDRESS
from .tenant_record import CUSTOMER_SERVERS, Request, RequestKind, Server, TenantRecord, Token
from .tenant_writers import FIRST_REASSIGNED_PORT, REQUEST_TIMEOUT, TenantWriters, describe_server

# A node that is not current holds each request for 2 s.
THREADS_PER_NODE = 3
REQUEST_INTERVAL = 0.3
READ_SUFFIXES = ("", "/rules", "/sessions", "/traffic", "/attacks", f"/explain?client={CLIENT}")
SITE_PATHS = ("/v1/rules", "/v1/rules/servers", "/v1/rules/blocks", "/v1/tokens", "/v1/traffic", "/v1/sessions/export")


class TenantReaders:
    def __init__(self, writers: TenantWriters) -> None:
        self.writers, self.cluster, self.generator = writers, writers.cluster, writers.generator

    def send_request(
        self, kind: RequestKind, node: str, token: tuple[Token, str], path: str, method: str = "GET", body: Any = None
    ) -> tuple[Request, dict[str, Any]]:
        """Returns the recorded request, and its reply if that has status 200."""
        start, text = time.monotonic(), None if body is None else json.dumps(body)
        code, reply = self.cluster.send_request(node, path, text, REQUEST_TIMEOUT, token[1], method)
        request = Request(kind, node, token[0], f"{method} {path}", start, time.monotonic(), code)
        self.writers.record.requests.append(request)
        return request, json.loads(reply) if code == 200 and kind != RequestKind.FOREIGN else {}

    def use_recent_token(self, node: str, _: Server) -> None:
        """The three newest tokens are valid."""
        tokens = self.writers.tokens
        index = max(0, len(tokens) - 3 - int(self.generator.expovariate(0.25)))
        self.send_request(RequestKind.OWN_TOKEN, node, tokens[index], "/v1/token")

    def read_customer_rules(self, node: str, server: Server) -> None:
        path = f"/v1/servers/{server.get_name()}/rules"
        request, reply = self.send_request(RequestKind.OWN_SERVER, node, self.writers.tokens[server], path)
        request.server = server
        if reply.get("rules"):
            request.edit_number = int(reply["rules"][0]["name"].removeprefix("edit-"))

    def list_servers(self, node: str, server: Server) -> None:
        request, reply = self.send_request(RequestKind.OWN_LIST, node, self.writers.tokens[server], "/v1/servers")
        for entry in reply.get("servers", ()):
            listed_server, edit_number = Server.__members__.get(entry["name"].upper()), 0
            if listed_server == Server.REASSIGNED:
                port = entry["addresses"][0]["services"][0].removeprefix("udp/").partition("@")[0]
                request.server, request.edit_number = listed_server, (edit_number := int(port) - FIRST_REASSIGNED_PORT)
            if listed_server is None or listed_server.get_tenant(edit_number) != server.get_tenant():
                request.foreign_items.append(entry["name"])

    def list_sessions(self, node: str, server: Server) -> None:
        """The client has sessions with each server at the shared address."""
        path = f"/v1/servers/{server.get_name()}/sessions?client={CLIENT}&limit=20"
        request, reply = self.send_request(RequestKind.OWN_LIST, node, self.writers.tokens[server], path)
        endpoints = {session["server"] for session in reply.get("sessions", ())}
        request.foreign_items += endpoints - {f"{SHARED_ADDRESS}:{FIRST_SERVER_PORT + server}"}

    def list_attacks(self, node: str, server: Server) -> None:
        """The flooded servers have no tenant."""
        request, reply = self.send_request(RequestKind.OWN_LIST, node, self.writers.tokens[server], "/v1/attacks")
        request.foreign_items += (a["target"] for a in reply.get("attacks", ()) if a["tenant"] != server.get_tenant())

    def access_foreign_server(self, node: str, server: Server) -> None:
        other = self.generator.choice([s for s in (*CUSTOMER_SERVERS, Server.NEIGHBOUR) if s != server])
        path = f"/v1/servers/{other.get_name()}"
        requests: list[tuple[str, str, Any]] = [
            *((path + suffix, "GET", None) for suffix in READ_SUFFIXES),
            (f"{path}/rules", "PUT", {"rules": [{"action": "block", "protocol": "udp"}]}),
            (path, "PUT", {**describe_server(other), "tenant": server.get_tenant()}),
            (path, "DELETE", None),
            (self.generator.choice(SITE_PATHS), "GET", None),
        ]
        self.send_request(RequestKind.FOREIGN, node, self.writers.tokens[server], *self.generator.choice(requests))

    def send_requests(self, node: str) -> None:
        functions = [self.read_customer_rules, self.list_servers, self.list_sessions, self.list_attacks]
        functions += [self.access_foreign_server, *[self.use_recent_token] * 4]
        while not self.writers.stop.wait(self.generator.uniform(0, 2 * REQUEST_INTERVAL)):
            self.generator.choice(functions)(node, self.generator.choice(CUSTOMER_SERVERS))

    def run_until(self, stop: Event) -> TenantRecord:
        """Runs the writers and the readers."""
        writers = self.writers
        writers.stop = stop
        with ThreadPoolExecutor(max_workers=1000) as executor:
            futures = [
                executor.submit(writers.create_and_revoke_tokens),
                executor.submit(writers.push_and_roll_back),
                *(executor.submit(writers.edit_server, server) for server in Server if server != Server.NEIGHBOUR),
                *(executor.submit(self.send_requests, node) for node in list(self.cluster.nodes) * THREADS_PER_NODE),
            ]
        for future in futures:
            future.result()
        return writers.record
