"""Remembers the unfinished tasks that a client of dask.distributed has released, until its scheduler confirms that.

A client that is closed or disconnected forgets its releases, although they may not have arrived.
"""

import asyncio
import os
import socket
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cache, wraps
from importlib import import_module
from typing import Any
from weakref import WeakSet

from stripeseal._concurrency import run_executor
from stripeseal._dask_loop import POLL_INTERVAL_SECONDS, flush_messages
from stripeseal._errors import CancelledWriteError, RefusedError

_CLOSE_TIMEOUT = 1.0


@dataclass(eq=False)
class _Releases:
    """The unconfirmed releases of one client. It has no reference to the client, which may be garbage collected."""

    address: str
    connection_args: dict[str, Any]
    # Each release has its own value, because a key can be submitted and released again.
    keys: dict[Any, object] = field(default_factory=dict)
    # Once the client's stream has ended: the time by which TCP has ended it on the scheduler's side too.
    expires_at: float | None = None


# By client ID. Only a client's event loop changes its entry, but a write can remove it.
_unconfirmed: dict[str, _Releases] = {}
# The closing clients that have no unconfirmed release. They release their keys once more.
_confirmed_clients: WeakSet[Any] = WeakSet()

if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_unconfirmed.clear)


@cache
def wrap_dask_client() -> None:
    client_class = import_module("distributed").Client
    client_class._release_key = _wrap_release(client_class._release_key)
    for name in ("_close", "_shutdown", "_reconnect"):
        setattr(client_class, name, _wrap_stream_end(getattr(client_class, name)))


def wait_for_ended_clients(is_cancelled: Callable[[], bool], timeout: float, skipped_client_ids: set[str]) -> None:
    """Return once no client whose stream has ended has an unconfirmed release. Raise RefusedError after `timeout`."""
    deadline = time.monotonic() + timeout
    for client_id, releases in _unconfirmed.copy().items():
        if client_id in skipped_client_ids:
            continue
        while _unconfirmed.get(client_id) is releases and (expires_at := releases.expires_at) is not None:
            if is_cancelled():
                raise CancelledWriteError
            if time.monotonic() > deadline:
                raise RefusedError(
                    f"the scheduler of dask.distributed at {releases.address} has not confirmed that the closed or "
                    f"disconnected {client_id} has released its unfinished tasks"
                )
            try:
                is_released = _is_client_removed(client_id, releases, timeout)
            except Exception:  # noqa: BLE001 - Whatever has taken over the scheduler's address can cause any error.
                is_released = time.monotonic() > expires_at
            if is_released:
                _unconfirmed.pop(client_id, None)
            else:
                time.sleep(POLL_INTERVAL_SECONDS)


def _is_client_removed(client_id: str, releases: _Releases, timeout: float) -> bool:
    """Ask the scheduler over a new connection."""

    async def fetch_events() -> Any:
        async with import_module("distributed").rpc(releases.address, connection_args=releases.connection_args) as rpc:
            return await asyncio.wait_for(rpc.events(topic=client_id), timeout)

    try:
        host_port = import_module("distributed.comm").get_address_host_port(releases.address)
        socket.create_connection(host_port, timeout).close()  # dask would retry a refused connection.
    except ConnectionRefusedError:
        return True
    with run_executor(1) as executor:  # This thread may have an event loop.
        events = executor.submit(asyncio.run, fetch_events()).result()
    actions = [event.get("action") for _, event in events if isinstance(event, dict)]
    # A reconnection adds the client again, possibly before its old stream has ended.
    return not actions or (actions[-1] == "remove-client" and actions.count(actions[-1]) >= actions.count("add-client"))


def _has_open_stream(client: Any) -> bool:
    return client.scheduler_comm is not None and not client.scheduler_comm.closed()


def _is_unfinished(client: Any, key: Any) -> bool:
    """A client drops the state of a future when it sends its cancellation."""
    return key not in client.futures or client.futures[key].status in ("pending", "lost")


def _record_releases(client: Any, keys: Iterable[Any]) -> None:
    """The stream to a scheduler in this process has no network that could lose or delay its end."""
    if client not in _confirmed_clients and not client.scheduler.address.startswith("inproc:"):
        for key in keys:
            releases = _unconfirmed.setdefault(client.id, _Releases(client.scheduler.address, client.connection_args))
            releases.keys[key] = object()


async def _confirm_releases(client: Any, timeout: float | None = None) -> None:
    """Forget the releases that the scheduler confirms through the client's stream."""
    with suppress(OSError):  # This includes TimeoutError and CommClosedError.
        while releases := _unconfirmed.get(client.id):
            sent_keys = releases.keys.copy()
            if not await flush_messages(client, timeout):
                return
            releases.keys = {key: value for key, value in releases.keys.items() if sent_keys.get(key) is not value}
            if client.status == "running":
                releases.expires_at = None
            if not releases.keys and _unconfirmed.get(client.id) is releases:
                _unconfirmed.pop(client.id, None)


def _wrap_release(release_key: Callable[[Any, Any], None]) -> Callable[[Any, Any], None]:
    @wraps(release_key)
    def call_release_key(client: Any, key: Any) -> None:
        # Client.close changes the status at once, while releases may wait in the event loop.
        if _has_open_stream(client) and _is_unfinished(client, key):
            if client.id not in _unconfirmed:
                client.loop.add_callback(_confirm_releases, client)
            _record_releases(client, [key])
        release_key(client, key)

    return call_release_key


def _wrap_stream_end(method: Callable[..., Any]) -> Callable[..., Any]:
    @wraps(method)
    async def await_method(client: Any, *args: Any, **kwargs: Any) -> Any:
        if client.status == "running":
            client.status = "closing"  # As `method` would, before its first await.
        # A client that is still reconnecting has no stream, and the end of its last one is recorded.
        if client.status != "closed" and client.scheduler_comm is not None:
            await _release_unfinished_keys(client)
            if client.status == "closing" and client.id not in _unconfirmed:
                _confirmed_clients.add(client)
        result = await method(client, *args, **kwargs)
        if client.status == "running":
            _repeat_releases(client)
        return result

    return await_method


async def _release_unfinished_keys(client: Any) -> None:
    """The end of the stream releases every key. A normal close gets that confirmed while the scheduler is there."""
    if getattr(getattr(client.cluster, "status", None), "name", None) in ("closing", "closed"):
        _unconfirmed.pop(client.id, None)
        return
    keys = [key for key in list(client.refcount) if _is_unfinished(client, key)]
    _record_releases(client, keys)
    if releases := _unconfirmed.get(client.id):
        tcp_timeout = import_module("dask").config.get("distributed.comm.timeouts.tcp")
        releases.expires_at = time.monotonic() + 2 * import_module("dask.utils").parse_timedelta(tcp_timeout)
        if _has_open_stream(client):
            client._send_to_scheduler({"op": "client-releases-keys", "keys": keys, "client": client.id})
            await _confirm_releases(client, _CLOSE_TIMEOUT)


def _repeat_releases(client: Any) -> None:
    """A reconnection that precedes the end of the old stream leaves its keys desired, under the same client ID."""
    if releases := _unconfirmed.get(client.id):
        keys = [key for key in releases.keys if key not in client.futures]
        for operation in ("client-desires-keys", "client-releases-keys"):
            client._send_to_scheduler({"op": operation, "keys": keys, "client": client.id})
        client.loop.add_callback(_confirm_releases, client)
