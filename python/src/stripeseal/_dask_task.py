"""Cancels a call whose task the scheduler of dask.distributed has withdrawn. A worker lets such a task run to its end.

The worker may be the last to know, as when it is paused or cut off, so each write asks the scheduler.
"""

import asyncio
import inspect
import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from importlib import import_module
from typing import Any
from weakref import WeakSet

from stripeseal._cancellation import Cancellation
from stripeseal._dask_client import ClientGuard
from stripeseal._dask_loop import POLL_INTERVAL_SECONDS, get_running_loop, list_instances, run_in_loop
from stripeseal._errors import StripesealError
from stripeseal._versions import is_version_supported

# A task is "resumed" if it was cancelled, and another worker has computed it since.
_CANCELLED_STATES = ("cancelled", "resumed")
_CLOSED_STATUSES = ("closing", "closed", "failed")

# A fork has no thread for the loop of its parent's worker.
_inherited_workers: WeakSet[Any] = WeakSet()


def _record_inherited_workers() -> None:
    if hasattr(module := sys.modules.get("distributed"), "Worker"):
        _inherited_workers.update(list_instances(vars(module)["Worker"]._instances))


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_record_inherited_workers)


def is_distributed_imported() -> bool:
    return hasattr(sys.modules.get("distributed"), "Worker") and is_version_supported("distributed")


@contextmanager
def guard_call(cancellation: Cancellation, *, is_blocking: bool) -> Iterator[None]:
    """Give the `cancellation` of an outermost call its WriteGuard. `is_blocking` is False in a coroutine."""
    if not is_distributed_imported():
        yield
    elif (found := _find_current_task()) and found[0] not in _inherited_workers:
        cancellation.guard = guard = _TaskGuard(cancellation, *found, is_blocking)
        with guard.watch_task():
            yield
    else:
        cancellation.guard = ClientGuard(is_blocking, lambda: cancellation.is_cancelled)
        yield


class _TaskGuard:
    """The WriteGuard of a call within `task`."""

    def __init__(self, cancellation: Cancellation, worker: Any, task: Any, is_blocking: bool) -> None:
        self._cancellation, self._worker, self._task = cancellation, worker, task
        # A coroutine task can make a synchronous call. Its worker then has no contact with the scheduler.
        self._is_loop_blocked = is_blocking and get_running_loop() is worker.loop.asyncio_loop
        self._is_withdrawn = False
        # A task can withdraw other tasks, as through distributed.worker_client.
        self._client_guard = ClientGuard(is_blocking, self._check_worker_state, is_wait_limited=False)

    @contextmanager
    def watch_task(self) -> Iterator[None]:
        """Within the block, close the call's requests once the worker knows that the task is withdrawn."""
        is_running, loop = True, self._worker.loop

        def poll_task_state() -> None:
            if not self._check_worker_state() and is_running:
                # Only add_callback is safe outside the worker's event loop.
                loop.add_callback(loop.call_later, POLL_INTERVAL_SECONDS, poll_task_state)

        try:
            poll_task_state()
            yield
        except Exception as error:
            # The caller may expect any other error, as Group.get expects KeyError. Zarr may nest errors in groups.
            if self._is_withdrawn and ExceptionGroup("", [error]).subgroup(StripesealError):
                # A new computation with the same key adopts a cancelled task that still runs, and would get the error.
                raise import_module("distributed").Reschedule from error
            raise
        finally:
            is_running = False

    def confirm_write(self, timeout: float) -> None:
        """Wait as long as the worker does for a busy scheduler, because the task cannot finish without it."""
        if self._check_worker_state() or self._is_loop_blocked:
            return
        if not run_in_loop(self._worker.loop.asyncio_loop, self._is_task_assigned, self._check_worker_state, timeout):
            self._cancel_call()
        else:
            self._client_guard.confirm_write(timeout)

    def _check_worker_state(self) -> bool:
        """Cancel the call if the worker knows that the task is withdrawn. Return whether the call is cancelled."""
        if self._worker.status.name in _CLOSED_STATUSES or self._task.state in _CANCELLED_STATES:
            self._cancel_call()
        return self._cancellation.is_cancelled

    async def _is_task_assigned(self) -> bool:
        """The scheduler moves a running task only if it has removed its worker."""
        scheduler = self._worker.scheduler
        states, workers = await asyncio.gather(
            scheduler.get_task_status(keys=[self._task.key]), scheduler.ncores(workers=[self._worker.contact_address])
        )
        return bool(workers) and "processing" in states.values() and self._task.state not in _CANCELLED_STATES

    def _cancel_call(self) -> None:
        self._is_withdrawn = True
        self._cancellation.cancel()


def _find_current_task() -> tuple[Any, Any] | None:
    """Return the worker and its state of the task whose context this is, in any thread or coroutine.

    Worker.get_current_task knows only the task's first thread. The context has the ledger of the task's metrics.
    """
    callback = import_module("distributed.metrics").context_meter._callbacks.get().get("async-instruction")
    if callback is None:
        return None
    for worker in list_instances(import_module("distributed").Worker._instances):
        for instruction in worker._async_instructions.copy():
            variables = inspect.getcoroutinelocals(instruction.get_coro())
            if variables.get("ledger") is callback.__self__ and variables["func"] == worker.execute:
                task = worker.state.tasks.get(variables["args"][0])
                return None if task is None else (worker, task)
    with suppress(ValueError):
        # A closing worker drops its instructions, and their threads continue.
        if (worker := import_module("distributed").get_worker()).status.name in _CLOSED_STATUSES:
            return worker, None
    return None
