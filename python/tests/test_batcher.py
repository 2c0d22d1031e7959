"""A program may cancel the tasks of a Batcher, because asyncio.all_tasks returns them."""

import asyncio

import pytest

from stripeseal._batcher import Batcher


@pytest.mark.parametrize("is_caller_cancelled", [False, True])
@pytest.mark.parametrize("pass_count", range(1, 9))
def test_cancelled_sender_blocks_no_call(pass_count: int, is_caller_cancelled: bool) -> None:
    """After `pass_count` passes of the event loop, the sender has not started, is collecting, or is sending."""

    async def submit_after_cancellation() -> None:
        batcher: Batcher[int, int] = Batcher(lambda items: items, concurrency=1)
        caller = asyncio.create_task(batcher.submit(1))
        for _ in range(pass_count):
            await asyncio.sleep(0)
        for task in asyncio.all_tasks():
            if task is not asyncio.current_task() and (is_caller_cancelled or task is not caller):
                task.cancel()
        await asyncio.wait([caller], timeout=10)
        assert caller.cancelled() or caller.result() == 1
        assert await asyncio.wait_for(batcher.submit(2), 10) == 2

    asyncio.run(submit_after_cancellation())
