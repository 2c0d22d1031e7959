"""Cancels the remaining writes of a Zarr call that has raised.

Zarr leaves a call's other tasks running after an error, a timeout or KeyboardInterrupt, and tells the store
nothing. The wrappers of its entry points therefore put a Cancellation into a context variable, which those tasks
inherit. Only this package's writes read it.
"""

import asyncio
import inspect
import sys
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import aclosing, contextmanager, suppress
from functools import wraps
from importlib import import_module
from typing import Any

import zarr.api.asynchronous
import zarr.core.array
import zarr.core.group
from zarr import AsyncArray, AsyncGroup
from zarr.core.common import concurrent_map
from zarr.core.sync import sync

from stripeseal._calls import track_call, watch_caller, wrap_imported_dask
from stripeseal._cancellation import Cancellation, cancel_on_exit
from stripeseal._errors import CancelledWriteError
from stripeseal._versions import check_version


@contextmanager
def cancel_with_call() -> Iterator[Cancellation]:
    """Yield the Cancellation of one write. It is cancelled on exit, or when an enclosing Zarr call raises."""
    # This module imports dask itself, so only these modules show that the program uses it.
    for module_name in sys.modules.keys() & {"dask.array", "distributed"}:
        check_version(module_name.partition(".")[0])
    with cancel_on_exit() as cancellation, watch_caller(cancellation):
        if cancellation.is_cancelled:
            raise CancelledWriteError
        yield cancellation


def wrap_entry_points() -> None:
    """Wrap `sync`, which runs every synchronous call, and the functions of the asynchronous API."""
    check_version("zarr")
    for owner in (AsyncArray, AsyncGroup):
        for name, method in _list_async_functions(owner).items():
            setattr(owner, name, _wrap_function(method))
    functions: list[Callable[..., Any]] = [sync]
    # A program may have imported an API function by name already. Those call the functions of zarr.core.
    for module in (zarr.api.asynchronous, zarr.core.array, zarr.core.group):
        functions += _list_async_functions(module).values()
    # concurrent_map runs several times for each chunk, always within another of them.
    wrappers = {id(function): _wrap_function(function) for function in functions if function is not concurrent_map}
    # Zarr's modules import these functions by name.
    for module in [module for name, module in sys.modules.copy().items() if name.partition(".")[0] == "zarr"]:
        for name, value in vars(module).copy().items():
            if id(value) in wrappers:
                setattr(module, name, wrappers[id(value)])
    # save_group and create_hierarchy start tasks themselves, also if a program holds them unwrapped.
    for module in (zarr.api.asynchronous, zarr.core.group):
        vars(module)["asyncio"] = _TrackedAsyncio()
    # The import also fails for a malformed configuration of dask, which must not stop a program that uses no dask.
    with suppress(Exception):
        import_module("dask.threaded")
    wrap_imported_dask()


class _TrackedAsyncio:
    """The module asyncio, with a `gather` that counts as a call."""

    def __getattr__(self, name: str) -> Any:
        return getattr(asyncio, name)

    async def gather(self, *awaitables: Any, **options: Any) -> Any:
        with track_call(Cancellation()):
            return await asyncio.gather(*awaitables, **options)


def _list_async_functions(owner: object) -> dict[str, Callable[..., Any]]:
    return {
        name: value
        for name, value in vars(owner).items()
        if inspect.iscoroutinefunction(value) or inspect.isasyncgenfunction(value)
    }


def _wrap_function(function: Callable[..., Any]) -> Callable[..., Any]:
    @wraps(function)
    def call_function(*args: Any, **kwargs: Any) -> Any:
        with track_call(Cancellation(), is_blocking=True):
            return function(*args, **kwargs)

    @wraps(function)
    async def await_function(*args: Any, **kwargs: Any) -> Any:
        with track_call(Cancellation()):
            return await function(*args, **kwargs)

    @wraps(function)
    async def iterate_function(*args: Any, **kwargs: Any) -> AsyncIterator[Any]:
        cancellation, end = Cancellation(), object()
        async with aclosing(function(*args, **kwargs)) as items:
            while True:
                # The consumer shares this context, so the variable must not be set during a yield.
                with track_call(cancellation):
                    item = await anext(items, end)
                if item is end:
                    return
                yield item

    if inspect.isasyncgenfunction(function):
        return iterate_function
    return await_function if inspect.iscoroutinefunction(function) else call_function
