"""Makes a write wait until the schedulers of dask.distributed know which futures this process has released.

A failed `compute()` raises, and `Future.cancel` returns, before the client has sent its message.
"""

import os
import uuid
from collections.abc import Callable
from functools import partial
from importlib import import_module
from typing import Any

from stripeseal._dask_loop import flush_messages, get_running_loop, list_instances, run_in_loop
from stripeseal._dask_releases import wait_for_ended_clients


class ClientGuard:
    """The WriteGuard of a call outside any task, and a part of that of a call within one."""

    def __init__(self, is_blocking: bool, is_cancelled: Callable[[], bool], is_wait_limited: bool = True) -> None:
        self._is_cancelled, self._is_wait_limited = is_cancelled, is_wait_limited
        self._clients: list[Any] = []
        self._blocked_client_ids: set[str] = set()
        for client in list_instances(import_module("distributed").Client._instances):
            if client.status not in ("running", "closing", "connecting") or _is_inherited(client):
                continue
            if _is_loop_blocked(client, is_blocking):
                self._blocked_client_ids.add(client.id)
            elif client.status == "running":
                self._clients.append(client)

    def confirm_write(self, timeout: float) -> None:
        for client in self._clients:
            if client.status == "running":
                function = partial(flush_messages, client, timeout if self._is_wait_limited else None)
                run_in_loop(client.loop.asyncio_loop, function, self._is_cancelled, timeout)
        wait_for_ended_clients(self._is_cancelled, timeout, self._blocked_client_ids)


def _is_loop_blocked(client: Any, is_blocking: bool) -> bool:
    """The loop of an asynchronous client belongs to the program, which may block it until this thread has ended."""
    loop = client.loop  # It is None once a closing client has stopped it.
    return is_blocking if loop and loop.asyncio_loop is get_running_loop() else bool(client._asynchronous)


def _is_inherited(client: Any) -> bool:
    """A fork has no thread for the loop of its parent's client. The ID of a client has 14 bits of its process ID."""
    return uuid.UUID(client.id[-36:]).clock_seq != os.getpid() % (1 << 14)
