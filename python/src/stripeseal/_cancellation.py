"""Stops the requests of a call whose caller has given up."""

import socket
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from stripeseal._errors import CancelledWriteError


class Cancellation:
    """Once `cancel` has returned, no request of the call starts, and the connections of those in flight are closed."""

    def __init__(self) -> None:
        self.is_cancelled = False
        self._lock = threading.Lock()
        self._sockets: set[socket.socket] = set()
        self._children: set[Cancellation] = set()

    def cancel(self) -> None:
        with self._lock:
            self.is_cancelled = True
            for stream in self._sockets:
                with suppress(OSError):  # The peer may have closed it.
                    # SSLSocket.shutdown would discard the TLS state that another thread is using.
                    socket.socket.shutdown(stream, socket.SHUT_RDWR)
            for child in self._children:
                child.cancel()

    @contextmanager
    def watch_parent(self, parent: "Cancellation | None") -> Iterator[None]:
        """Within the block, a cancellation of `parent`, even an earlier one, cancels this too."""
        if parent is None:
            yield
            return
        with parent._lock:
            parent._children.add(self)
            if parent.is_cancelled:
                self.cancel()
        try:
            yield
        finally:
            with parent._lock:
                parent._children.remove(self)

    @contextmanager
    def watch_socket(self, stream: socket.socket) -> Iterator[None]:
        with self._lock:
            if self.is_cancelled:
                raise CancelledWriteError
            self._sockets.add(stream)
        try:
            yield
        finally:
            with self._lock:
                self._sockets.remove(stream)


@contextmanager
def cancel_on_exit() -> Iterator[Cancellation]:
    cancellation = Cancellation()
    try:
        yield cancellation
    finally:
        cancellation.cancel()
