"""Runs a coroutine in an event loop of dask.distributed, for a thread that sends a write."""

import asyncio
import threading
import time
import uuid
from collections.abc import Awaitable, Callable
from concurrent.futures import wait
from importlib import import_module
from typing import Any, TypeVar
from weakref import WeakKeyDictionary, WeakSet

from stripeseal._errors import CancelledWriteError, RefusedError

Result = TypeVar("Result")

POLL_INTERVAL_SECONDS = 0.1

# The last barrier of each stream to a scheduler: the stream's number of messages with it, and its FutureState.
_barriers: WeakKeyDictionary[Any, tuple[int, Any]] = WeakKeyDictionary()


def list_instances(instances: WeakSet[Any]) -> list[Any]:
    """Iterating over a WeakSet raises if another thread adds to it."""
    return [instance for reference in vars(instances)["data"].copy() if (instance := reference()) is not None]


def get_running_loop() -> asyncio.AbstractEventLoop | None:
    try:
        return asyncio.get_running_loop()
    except RuntimeError:
        return None


def run_in_loop(
    loop: asyncio.AbstractEventLoop,
    function: Callable[[], Awaitable[Result]],
    is_cancelled: Callable[[], bool],
    start_timeout: float,
) -> Result:
    """Return the result of `function`. Raise RefusedError if it fails, or if `loop` does not start it in time."""
    started, deadline = threading.Event(), time.monotonic() + start_timeout

    async def await_function() -> Result:
        started.set()
        return await function()

    try:
        future = asyncio.run_coroutine_threadsafe(await_function(), loop)
        while not wait([future], POLL_INTERVAL_SECONDS).done:
            if is_cancelled():
                raise CancelledWriteError
            if not started.is_set() and time.monotonic() > deadline:
                raise TimeoutError(f"the event loop was blocked for {start_timeout} s")
        return future.result()
    except CancelledWriteError:
        raise
    except Exception as error:
        raise RefusedError(f"the scheduler of dask.distributed has not confirmed the write: {error!r}") from error


async def flush_messages(client: Any, timeout: float | None) -> bool:
    """Return True once the scheduler has handled the client's messages, or False once their stream has ended.

    The scheduler handles a stream in order, and reports an unknown key as cancelled.
    """
    await asyncio.sleep(0)  # A client queues some messages through a further callback.
    if (stream := client.scheduler_comm) is None or stream.closed():
        return False
    if stream not in _barriers or _barriers[stream][0] != stream.message_count:
        key = f"stripeseal-barrier-{uuid.uuid4()}"
        stream.send({"op": "report-key", "key": key, "client": client.id})
        client.futures[key] = import_module("distributed.client").FutureState(key)
        _barriers[stream] = stream.message_count, client.futures[key]
    _, state = _barriers[stream]
    try:
        await state.wait(timeout)
    finally:
        if state.done():
            client.futures.pop(state.key, None)
    return not stream.closed()
