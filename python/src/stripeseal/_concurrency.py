import os
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from typing import TypeVar

Input = TypeVar("Input")
Output = TypeVar("Output")

_THREAD_EXIT_TIMEOUT = 2.0
# The native IDs of the threads of the latest executors that were shut down.
_exiting_thread_ids: deque[int] = deque(maxlen=1024)


def _wait_for_exiting_threads() -> None:
    """Thread.join returns before OpenSSL has freed the thread's state, under a lock that a child would inherit."""
    deadline = time.monotonic() + _THREAD_EXIT_TIMEOUT
    for thread_id in _exiting_thread_ids.copy():
        while os.path.exists(f"/proc/self/task/{thread_id}") and time.monotonic() < deadline:
            time.sleep(0.001)
    _exiting_thread_ids.clear()  # The kernel reuses IDs.


if hasattr(os, "register_at_fork"):  # Windows has no fork.
    os.register_at_fork(before=_wait_for_exiting_threads)


@contextmanager
def run_executor(concurrency: int) -> Iterator[ThreadPoolExecutor]:
    """Wait for the executor's calls at the end, unless a generator is abandoned. A fork waits for its threads."""
    thread_ids: list[int] = []
    executor = ThreadPoolExecutor(concurrency, "stripeseal", lambda: thread_ids.append(threading.get_native_id()))
    is_abandoned = False
    try:
        yield executor
    except GeneratorExit:
        # The garbage collector can raise this in a thread that holds a lock which Thread.join needs.
        is_abandoned = True
        raise
    finally:
        executor.shutdown(wait=not is_abandoned)
        _exiting_thread_ids.extend(thread_ids)


def map_ordered(function: Callable[[Input], Output], inputs: Iterable[Input], concurrency: int) -> Iterator[Output]:
    """Yield function(input) in order, with at most `concurrency` calls started and not yet yielded.

    The threads belong to the call, so a fork inherits no pool. No call is running once the iterator has ended or
    raised. Those of an abandoned iterator finish in the background.
    """
    with run_executor(concurrency) as executor:
        pending: deque[Future[Output]] = deque()
        for item in inputs:
            if len(pending) < concurrency:
                pending.append(executor.submit(function, item))
                continue
            oldest = pending.popleft().result()
            pending.append(executor.submit(function, item))
            yield oldest
        while pending:
            yield pending.popleft().result()
