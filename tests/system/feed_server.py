"""An HTTP server on loopback that publishes one prefix list."""

import contextlib
import gzip
import http.server
import threading
from collections.abc import Iterator


class FeedServer(http.server.ThreadingHTTPServer):
    """Redirects every path to /current, where it sends `body` compressed."""

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), FeedHandler)
        self.url = f"http://127.0.0.1:{self.server_port}/list?key=secret-key"
        self.status, self.body = 200, ""
        self.headers: dict[str, str] = {}
        self.on_request = lambda: None


class FeedHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:  # noqa: N802
        self.server.on_request()
        is_redirected = self.path != "/current"
        body = b"" if is_redirected else gzip.compress(self.server.body.encode(), compresslevel=1)
        self.send_response(302 if is_redirected else self.server.status)
        headers = {"Location": "/current", "Content-Encoding": "gzip", "Content-Length": len(body)}
        for name, value in (headers if is_redirected else headers | self.server.headers).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_arguments: object) -> None:
        pass


@contextlib.contextmanager
def run_feed_server() -> Iterator[FeedServer]:
    with FeedServer() as server:
        threading.Thread(target=server.serve_forever, args=(0.05,)).start()
        try:
            yield server
        finally:
            server.shutdown()
