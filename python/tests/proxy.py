"""An HTTP proxy in which a test injects faults."""

import http.client
import socketserver
import threading
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass
from socket import socket


@dataclass
class Exchange:
    caller: socket
    method: str
    target: str
    headers: dict[str, str]
    body: bytes

    @property
    def is_write(self) -> bool:
        is_mutation = self.method in ("PUT", "DELETE") or "?delete" in self.target
        return is_mutation and "resolve-ticket" not in self.target

    def forward_request(self, endpoint: str) -> bytes:
        """Return the encoded response of `endpoint`."""
        with closing(http.client.HTTPConnection(endpoint.removeprefix("http://"))) as gateway:
            gateway.request(self.method, self.target, self.body, self.headers)
            response = gateway.getresponse()
            headers = {name: value for name in ("Content-Range", "ETag") if (value := response.getheader(name))}
            if self.method == "HEAD":
                headers["Content-Length"] = response.getheader("Content-Length", "0")
            return encode_response(response.status, response.read(), headers)


def encode_response(status: int, body: bytes, headers: dict[str, str] | None = None) -> bytes:
    fields = {"Connection": "close", "Content-Length": len(body), **(headers or {})}
    lines = "".join(f"{name}: {value}\r\n" for name, value in fields.items())
    return f"HTTP/1.1 {status} Status\r\n{lines}\r\n".encode() + body


@contextmanager
def run_proxy(respond: Callable[[Exchange], bytes]) -> Iterator[str]:
    """Yield the proxy's endpoint. It answers each request with respond(exchange), and closes the connection."""

    class Handler(socketserver.StreamRequestHandler):
        def handle(self) -> None:
            if line := self.rfile.readline():
                method, target, _ = line.decode().split()
                headers = dict(http.client.parse_headers(self.rfile))
                body = self.rfile.read(int(headers.get("Content-Length", 0)))
                response = respond(Exchange(self.connection, method, target, headers, body))
                with suppress(ConnectionError):
                    self.wfile.write(response)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            yield f"http://127.0.0.1:{server.server_address[1]}"
        finally:
            server.shutdown()
