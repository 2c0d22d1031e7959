"""Makes a write wait until the schedulers of dask.distributed know which futures this process has released.

A failed `compute()` raises, and `Future.cancel` returns, before the client has sent its message.
"""

import os
import uuid
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from importlib import import_module
from typing import Any

from stripeseal._dask_loop import flush_messages, get_running_loop, list_instances, run_in_loop
from stripeseal._dask_releases import wait_for_ended_clients


@dataclass(eq=False)
class ClientGuard:
    """The WriteGuard of a call outside any task, and a part of that of a call within one."""

    clients: list[Any]
    is_cancelled: Callable[[], bool]
    is_wait_limited: bool = True

    def confirm_write(self, timeout: float) -> None:
        for client in self.clients:
            if client.status == "running":
                function = partial(flush_messages, client, timeout if self.is_wait_limited else None)
                run_in_loop(client.loop.asyncio_loop, function, self.is_cancelled, timeout)
        wait_for_ended_clients(self.is_cancelled, timeout)


def list_clients(is_blocking: bool) -> list[Any]:
    """Return the clients whose event loop can run during a call of this thread."""
    clients, running_loop = [], get_running_loop()
    for client in list_instances(import_module("distributed").Client._instances):
        if client.status != "running" or _is_inherited(client):
            continue
        is_own_loop = client.loop.asyncio_loop is running_loop
        # The loop of an asynchronous client belongs to the program, which may block it until this thread has ended.
        if not is_blocking if is_own_loop else not client._asynchronous:
            clients.append(client)
    return clients


def _is_inherited(client: Any) -> bool:
    """A fork has no thread for the loop of its parent's client. The ID of a client has 14 bits of its process ID."""
    return uuid.UUID(client.id[-36:]).clock_seq != os.getpid() % (1 << 14)
