"""The part of Pterodactyl's application API that lists servers and nodes, on loopback."""

import contextlib
import http.server
import json
import math
import threading
import urllib.parse
from collections.abc import Callable, Iterator
from typing import Any

KEY = "ptla_0123456789"
Reply = tuple[int, bytes]


def wrap_list(kind: str, items: list[dict[str, Any]]) -> dict[str, Any]:
    return {"object": "list", "data": [{"object": kind, "attributes": item} for item in items]}


def format_error(status: int) -> Reply:
    return status, json.dumps({"errors": [{"code": "HttpException", "status": str(status), "detail": ""}]}).encode()


class MockPanel(http.server.ThreadingHTTPServer):
    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), PanelHandler)
        self.url = f"http://127.0.0.1:{self.server_port}/"
        self.servers: dict[int, dict[str, Any]] = {}
        self.may_read_allocations = True
        # Gets the request's target and the correct reply, and returns the reply to send.
        self.edit_reply: Callable[[str, Reply], Reply] = lambda _target, reply: reply

    def put_server(
        self, server_id: int, *allocations: str, user: int = 1, egg: int = 1, alias: str | None = None
    ) -> None:
        """Each allocation is ADDRESS:PORT, and the first is the primary one."""
        items = [
            {
                "id": server_id * 100 + index,
                "ip": ip,
                "alias": alias,
                "port": int(port),
                "notes": None,
                "assigned": True,
            }
            for index, (ip, port) in enumerate(text.rsplit(":", 1) for text in allocations)
        ]
        self.servers[server_id] = {
            "id": server_id,
            "identifier": f"{server_id:08x}",
            "name": "<b>My server</b>",
            "user": user,
            "node": 1,
            "allocation": server_id * 100,
            "egg": egg,
            "container": {"environment": {"RCON_PASSWORD": "hunter2"}},
            "relationships": {"allocations": wrap_list("allocation", items)},
        }

    def list_page(self, path: str, query: dict[str, str]) -> Reply:
        if path == "/api/application/nodes":
            kind, items = "node", [{"id": 1, "daemon_listen": 8080, "daemon_sftp": 2022}]
        elif path == "/api/application/servers":
            identifier = query.get("filter[uuidShort]", "")
            kind, items = (
                "server",
                [item for _, item in sorted(self.servers.items()) if identifier in item["identifier"]],
            )
        else:
            return format_error(404)
        page, page_size = int(query.get("page", 1)), min(int(query.get("per_page", 50)), 100)
        page_items = items[(page - 1) * page_size : page * page_size]
        if kind == "server" and not (self.may_read_allocations and "allocations" in query.get("include", "")):
            relationships = {"allocations": {"object": "null_resource", "attributes": None}}
            page_items = [item | {"relationships": relationships} for item in page_items]
        pagination = {
            "total": len(items),
            "count": len(page_items),
            "per_page": page_size,
            "current_page": page,
            "total_pages": max(math.ceil(len(items) / page_size), 1),
            "links": {},
        }
        return 200, json.dumps(wrap_list(kind, page_items) | {"meta": {"pagination": pagination}}).encode()


class PanelHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:  # noqa: N802
        target = urllib.parse.urlsplit(self.path)
        reply = format_error(401)
        if self.headers["Authorization"] == f"Bearer {KEY}":
            reply = self.server.list_page(target.path, dict(urllib.parse.parse_qsl(target.query)))
        status, body = self.server.edit_reply(self.path, reply)
        self.send_response(status)
        self.send_header("Content-Length", len(body))
        if status == 429:
            self.send_header("Retry-After", 1)
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_arguments: object) -> None:
        pass


@contextlib.contextmanager
def run_mock_panel() -> Iterator[MockPanel]:
    with MockPanel() as panel:
        threading.Thread(target=panel.serve_forever, args=(0.05,)).start()
        try:
            yield panel
        finally:
            panel.shutdown()
