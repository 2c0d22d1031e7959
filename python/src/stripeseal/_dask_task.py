"""Cancels a call when the scheduler of dask.distributed cancels its task. A worker lets such a task run to its end."""

import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any

from stripeseal._cancellation import Cancellation
from stripeseal._errors import StripesealError

_POLL_INTERVAL_SECONDS = 0.005
# A task is "resumed" if it was cancelled, and another worker has computed it since.
_CANCELLED_STATES = ("cancelled", "resumed")


@contextmanager
def watch_dask_task(cancellation: Cancellation) -> Iterator[None]:
    """Within the block, a cancellation of the task that this thread runs, even an earlier one, cancels `cancellation`."""
    worker, task = _find_current_task()
    if task is None:
        yield
        return
    is_running = True

    def poll_task_state() -> None:
        if task.state in _CANCELLED_STATES:
            cancellation.cancel()
        elif is_running:  # Only add_callback is safe outside the worker's event loop.
            worker.loop.add_callback(worker.loop.call_later, _POLL_INTERVAL_SECONDS, poll_task_state)

    try:
        poll_task_state()
        yield
    except Exception as error:
        # The caller may expect any other error, as Group.get expects KeyError. Zarr may nest errors in groups.
        if cancellation.is_cancelled and ExceptionGroup("", [error]).subgroup(StripesealError):
            # A new computation with the same key adopts a cancelled task that is still running, and would get the error.
            raise sys.modules["distributed"].Reschedule from error
        raise
    finally:
        is_running = False


def _find_current_task() -> tuple[Any, Any]:
    """Return the worker and its state of this thread's task, or None twice. A worker has imported distributed."""
    if get_worker := getattr(sys.modules.get("distributed"), "get_worker", None):
        with suppress(ValueError, KeyError):
            worker = get_worker()
            return worker, worker.state.tasks[worker.get_current_task()]
    return None, None
