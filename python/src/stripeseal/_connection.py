"""Connection pools whose requests can be cancelled, and time out only if they make no progress."""

import socket
import sys
from collections.abc import Collection
from contextlib import ExitStack
from contextvars import ContextVar
from typing import Any

import urllib3
from urllib3.connection import HTTPConnection, HTTPSConnection

from stripeseal._cancellation import Cancellation

_CONNECT_TIMEOUT_SECONDS = 3.0
# socket.sendall applies its timeout to all of its argument.
_SEND_SIZE = 64 << 10
# A Python that was built with old headers, such as conda-forge's, lacks socket.TCP_NOTSENT_LOWAT.
_TCP_NOTSENT_LOWAT = {"linux": 25, "darwin": 0x201}.get(sys.platform)

# Those of the request that this thread is sending.
request_cancellations: ContextVar[Collection[Cancellation]] = ContextVar("request_cancellations", default=())


class _Connection(HTTPConnection):
    def __init__(self, *arguments: Any, send_timeout: float, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self._send_timeout = send_timeout
        self._watches = ExitStack()

    def request(self, method: str, url: str, body: Any = None, headers: Any = None, **options: Any) -> None:
        if self.sock is None:
            self.connect()
        # urllib3 would keep the connect timeout while it sends.
        self.timeout = self._send_timeout
        for cancellation in request_cancellations.get():
            self._watches.enter_context(cancellation.watch_socket(self.sock))
        if body:
            view, headers = memoryview(body), {**headers, "Content-Length": str(len(body))}
            body = (view[offset : offset + _SEND_SIZE] for offset in range(0, len(view), _SEND_SIZE))
        super().request(method, url, body, headers, **options)

    def getresponse(self) -> Any:
        with self._watches:
            return super().getresponse()

    def close(self) -> None:
        self._watches.close()
        super().close()


class _TLSConnection(_Connection, HTTPSConnection):
    pass


def create_pool(endpoint: str, ca_file: str | None, timeout: float, max_idle_count: int) -> urllib3.HTTPConnectionPool:
    is_tls = endpoint.startswith("https:")
    options: dict[str, Any] = {"ca_certs": ca_file} if is_tls else {}
    if _TCP_NOTSENT_LOWAT is not None:
        # The time in which a slow link drains a large send buffer would count as silence.
        unsent_limit = (socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, 4 * _SEND_SIZE)
        options["socket_options"] = [*HTTPConnection.default_socket_options, unsent_limit]
    timeouts = urllib3.Timeout(connect=min(timeout, _CONNECT_TIMEOUT_SECONDS), read=timeout)
    pool = urllib3.connection_from_url(
        endpoint, maxsize=max_idle_count, timeout=timeouts, send_timeout=timeout, **options
    )
    pool.ConnectionCls = _TLSConnection if is_tls else _Connection
    return pool
