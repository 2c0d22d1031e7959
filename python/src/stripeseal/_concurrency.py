from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

Input = TypeVar("Input")
Output = TypeVar("Output")


def map_ordered(function: Callable[[Input], Output], inputs: Iterable[Input], concurrency: int) -> Iterator[Output]:
    """Yield function(input) in order, with at most `concurrency` calls started and not yet yielded.

    The threads belong to the call, so a fork inherits no pool. No call is running once the iterator has ended or
    raised. Those of an abandoned iterator finish in the background.
    """
    executor, is_abandoned = ThreadPoolExecutor(concurrency, thread_name_prefix="stripeseal"), False
    try:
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
    except GeneratorExit:
        # The garbage collector can raise this in a thread that holds a lock which Thread.join needs.
        is_abandoned = True
        raise
    finally:
        executor.shutdown(wait=not is_abandoned)
