"""An HTTP response that takes each large chunk from the socket with one read. See journal/python-package.md."""

import http.client
import io
import select
import socket
from typing import Any

from urllib3.connection import HTTPConnection

# The reads that fill the buffer have this size. A larger one is for bytes that the response has announced.
_BUFFER_SIZE = 8 << 10
# After this long, a read takes what has arrived, so a slow link does not look silent.
_MAX_WAIT_MILLISECONDS = 20


class _BulkReader(io.RawIOBase):
    """Lets the kernel collect a whole chunk. Each system call passes the GIL to another thread."""

    def __init__(self, source: io.RawIOBase, connection: socket.socket) -> None:
        self._source = source
        self._connection = connection

    def readable(self) -> bool:
        return True

    def close(self) -> None:
        self._source.close()
        super().close()

    def readinto(self, buffer: Any) -> int | None:
        if len(buffer) > _BUFFER_SIZE:
            self._wait_for_bytes(len(buffer))
        return self._source.readinto(buffer)

    def _wait_for_bytes(self, size: int) -> None:
        poller = select.poll()
        poller.register(self._connection, select.POLLIN)
        self._connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, min(size, 1 << 30))
        poller.poll(_MAX_WAIT_MILLISECONDS)
        self._connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)


class _BulkResponse(http.client.HTTPResponse):
    def __init__(self, connection: socket.socket, *arguments: Any, **options: Any) -> None:
        super().__init__(connection, *arguments, **options)
        self.fp = io.BufferedReader(_BulkReader(self.fp.detach(), connection), _BUFFER_SIZE)

    def _safe_read(self, size: int) -> bytes:
        """Read into one allocation. The base class grows a buffer from 1 MiB, which copies a chunk twice."""
        data = self.fp.read(size)
        if len(data) < size:
            raise http.client.IncompleteRead(data, size - len(data))
        return data


class BulkConnection(HTTPConnection):
    """For Linux without TLS. The ssl module returns one record from each read, whatever has arrived."""

    response_class = _BulkResponse
