import asyncio
from collections.abc import Callable, Sequence
from typing import Generic, TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")

# A batch is sent once this many passes of the event loop have added nothing to it.
_QUIET_PASS_COUNT = 4
_MAX_BATCH_LENGTH = 1024


class Batcher(Generic[Item, Result]):
    """Joins the concurrent calls of one event loop into calls of `send`, which runs in a thread.

    `send` returns the result or the error of each item. While `concurrency` batches are in flight, further calls
    join the next one.
    """

    def __init__(self, send: Callable[[list[Item]], Sequence[Result | Exception]], concurrency: int) -> None:
        self._send = send
        self._concurrency = concurrency
        self._waiting: list[tuple[Item, asyncio.Future[Result]]] = []
        self._senders: set[asyncio.Task[None]] = set()
        # The sender that has not yet taken its batch.
        self._collector: asyncio.Task[None] | None = None

    async def submit(self, item: Item) -> Result:
        future: asyncio.Future[Result] = asyncio.get_running_loop().create_future()
        self._waiting.append((item, future))
        self._start_sender()
        return await future

    def _start_sender(self) -> None:
        if self._waiting and self._collector is None and len(self._senders) < self._concurrency:
            self._collector = sender = asyncio.create_task(self._collect_and_send())
            self._senders.add(sender)
            sender.add_done_callback(self._finish_sender)

    def _finish_sender(self, sender: asyncio.Task[None]) -> None:
        self._senders.remove(sender)
        if sender is self._collector:  # It was cancelled, possibly before its coroutine started.
            self._collector = None
            self._waiting = [call for call in self._waiting if not call[1].cancelled()]
        self._start_sender()

    async def _collect_and_send(self) -> None:
        waiting_count = 0
        while waiting_count < len(self._waiting) < _MAX_BATCH_LENGTH:
            waiting_count = len(self._waiting)
            for _ in range(_QUIET_PASS_COUNT):
                await asyncio.sleep(0)
        batch = [call for call in self._waiting[:_MAX_BATCH_LENGTH] if not call[1].cancelled()]
        del self._waiting[:_MAX_BATCH_LENGTH]
        self._collector = None
        self._start_sender()
        await self._send_batch(batch)

    async def _send_batch(self, batch: list[tuple[Item, asyncio.Future[Result]]]) -> None:
        try:
            results = await asyncio.to_thread(self._send, [item for item, _ in batch])
        except asyncio.CancelledError:
            for _, future in batch:
                future.cancel()
            raise
        except Exception as error:  # noqa: BLE001 (each caller receives it)
            results = [error] * len(batch)
        for (_, future), result in zip(batch, results, strict=True):
            if future.done():
                continue
            if isinstance(result, Exception):
                future.set_exception(result)
            else:
                future.set_result(result)
