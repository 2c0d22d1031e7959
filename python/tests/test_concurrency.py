import threading

from stripeseal._concurrency import map_ordered


def test_abandoned_iterator_joins_no_thread() -> None:
    """The garbage collector can finalize it in a thread that holds a lock which Thread.join needs."""
    is_released, results = threading.Event(), []

    def wait_for_release(index: int) -> None:
        if index > 0:
            results.append(is_released.wait(20))

    outputs = map_ordered(wait_for_release, range(2), concurrency=1)
    next(outputs)
    del outputs
    is_released.set()
    assert False not in results
