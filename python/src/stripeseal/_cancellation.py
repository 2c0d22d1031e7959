"""Stops the requests of a call whose caller has given up."""

import socket
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Protocol

from stripeseal._errors import CancelledWriteError


class WriteGuard(Protocol):
    """Stops the writes of a caller that another process has replaced, or may have."""

    def confirm_write(self, timeout: float) -> None:
        """Return once a write may be sent, or its call is cancelled. Raise RefusedError if that is unknown.

        The write has its ticket by then, which protects each write that starts later.
        """


class Cancellation:
    """Once `cancel` has returned, no request of the call starts, and the connections of those in flight are closed."""

    def __init__(self) -> None:
        self.is_cancelled = False
        self.guard: WriteGuard | None = None
        # The garbage collector can end a call in a thread that holds this lock, so it is reentrant and guards only
        # _sockets. _children needs none: a child is added before it reads is_cancelled, which is set before the copy.
        self._lock = threading.RLock()
        self._sockets: set[socket.socket] = set()
        self._children: set[Cancellation] = set()

    def cancel(self) -> None:
        with self._lock:
            self.is_cancelled = True
            for stream in self._sockets.copy():
                with suppress(OSError):  # The peer may have closed it.
                    # SSLSocket.shutdown would discard the TLS state that another thread is using.
                    socket.socket.shutdown(stream, socket.SHUT_RDWR)
        for child in self._children.copy():
            child.cancel()

    @contextmanager
    def watch_parent(self, parent: "Cancellation | None") -> Iterator[None]:
        """Within the block, a cancellation of `parent`, even an earlier one, cancels this too. It shares its guard."""
        if parent is None:
            yield
            return
        self.guard = parent.guard
        parent._children.add(self)
        try:
            if parent.is_cancelled:
                self.cancel()
            yield
        finally:
            parent._children.remove(self)

    @contextmanager
    def watch_socket(self, stream: socket.socket) -> Iterator[None]:
        try:
            with self._lock:
                self._sockets.add(stream)
                if self.is_cancelled:
                    raise CancelledWriteError
            yield
        finally:
            with self._lock:
                self._sockets.discard(stream)


@contextmanager
def cancel_on_exit() -> Iterator[Cancellation]:
    cancellation = Cancellation()
    try:
        yield cancellation
    finally:
        cancellation.cancel()
