"""Gives each write the Cancellation of the Zarr call or the dask computation that it belongs to."""

import os
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager, suppress
from contextvars import ContextVar, copy_context
from functools import cache, wraps
from importlib import import_module
from typing import Any

from stripeseal._cancellation import Cancellation
from stripeseal._dask_releases import wrap_dask_client
from stripeseal._dask_task import guard_call, is_distributed_imported

_call_cancellation: ContextVar[Cancellation | None] = ContextVar("call_cancellation")

if hasattr(os, "register_at_fork"):
    # The guard of the parent's call needs threads that a fork lacks.
    os.register_at_fork(after_in_child=lambda: _call_cancellation.set(None))


def watch_caller(cancellation: Cancellation, is_blocking: bool = False) -> AbstractContextManager[None]:
    if parent := _call_cancellation.get(None):
        return cancellation.watch_parent(parent)
    wrap_imported_dask()
    return guard_call(cancellation, is_blocking=is_blocking)


@contextmanager
def track_call(cancellation: Cancellation, is_blocking: bool = False) -> Iterator[None]:
    """Make the calls within the block children of `cancellation`, and cancel them if the block raises."""
    with watch_caller(cancellation, is_blocking):
        token = _call_cancellation.set(cancellation)
        try:
            yield
        except BaseException:
            cancellation.cancel()
            raise
        finally:
            # The garbage collector closes an unfinished coroutine in another context.
            with suppress(ValueError):
                _call_cancellation.reset(token)


@contextmanager
def guard_blocking_call() -> Iterator[Cancellation]:
    with watch_caller(cancellation := Cancellation(), is_blocking=True):
        yield cancellation


def wrap_imported_dask() -> None:
    """Wrap the schedulers that the program has imported by now. An import of dask would slow every other program."""
    if hasattr(sys.modules.get("dask.threaded"), "get_async"):
        _wrap_local_schedulers()
    if is_distributed_imported():
        wrap_dask_client()


@cache
def _wrap_local_schedulers() -> None:
    """dask.threaded imports get_async by name. A scheduler that is an Executor uses that of dask.local."""
    local = import_module("dask.local")
    vars(import_module("dask.threaded"))["get_async"] = vars(local)["get_async"] = _wrap_get_async(local.get_async)


def _wrap_get_async(get_async: Callable[..., Any]) -> Callable[..., Any]:
    @wraps(get_async)
    def run_tasks(submit: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
        """Make a computation on threads one call. Only the default pool of a recent dask passes the context itself."""

        def submit_task(*task: Any) -> Any:
            return submit(copy_context().run, *task)

        is_thread_pool = isinstance(getattr(submit, "__self__", None), ThreadPoolExecutor)
        with track_call(Cancellation(), is_blocking=True):
            return get_async(submit_task if is_thread_pool else submit, *args, **kwargs)

    return run_tasks
