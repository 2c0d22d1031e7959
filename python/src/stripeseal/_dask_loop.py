"""Runs a coroutine in an event loop of dask.distributed, for a thread that sends a write."""

import asyncio
import threading
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import wait
from typing import Any, TypeVar
from weakref import WeakSet

from stripeseal._errors import CancelledWriteError, RefusedError

Result = TypeVar("Result")

POLL_INTERVAL_SECONDS = 0.1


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
