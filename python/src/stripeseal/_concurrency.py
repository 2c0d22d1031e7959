from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

Input = TypeVar("Input")
Output = TypeVar("Output")


def map_ordered(function: Callable[[Input], Output], inputs: Iterable[Input], concurrency: int) -> Iterator[Output]:
    """Yield function(input) in order, with at most `concurrency` calls started and not yet yielded.

    The threads belong to the call, so a fork inherits no pool. No call is running once the iterator has ended.
    """
    with ThreadPoolExecutor(concurrency, thread_name_prefix="stripeseal") as executor:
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
