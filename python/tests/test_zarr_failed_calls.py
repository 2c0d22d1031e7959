"""A Zarr call raises while its other tasks have chunks left to write."""

import asyncio
import inspect
import signal
import subprocess
import sys
import threading
from collections.abc import Callable, Generator, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

import dask.threaded
import numpy as np
import pytest
import zarr
import zarr.api.asynchronous
from conftest import Cluster
from proxy import Exchange, run_proxy
from zarr.core.buffer import Buffer
from zarr.core.group import GroupMetadata
from zarr.core.sync import sync

from stripeseal import Client, UnavailableError
from stripeseal._cancellation import Cancellation
from stripeseal.zarr import StripesealStore


class FailingStore(StripesealStore):
    """The first write under `prefix` calls `fail`. None of them continues before `resumed` is set."""

    def __init__(self, client: Client, prefix: str = "") -> None:
        super().__init__(client)
        self.prefix = prefix
        self.fail: Callable[[], None] = raise_outage
        self.resumed = asyncio.Event()

    async def set(self, key: str, value: Buffer) -> None:
        await self.delay_write(key)
        await super().set(key, value)

    async def delete(self, key: str) -> None:
        await self.delay_write(key)
        await super().delete(key)

    async def delete_dir(self, prefix: str) -> None:
        await self.delay_write(prefix)
        await super().delete_dir(prefix)

    async def delay_write(self, key: str) -> None:
        if not key.startswith(self.prefix):
            return
        fail, self.fail = self.fail, lambda: None
        fail()
        await self.resumed.wait()

    async def finish_writes(self) -> None:
        self.resumed.set()
        await wait_for_other_tasks()


def raise_outage() -> None:
    raise UnavailableError("injected")


async def wait_for_other_tasks() -> None:
    while tasks := asyncio.all_tasks() - {asyncio.current_task()}:
        await asyncio.gather(*tasks, return_exceptions=True)


def create_array(client: Client, **options: Any) -> "zarr.Array[Any]":
    return zarr.create_array(StripesealStore(client), data=np.full(60, 9, "u1"), chunks=(2,), **options)


@contextmanager
def expect_interrupt() -> Iterator[Callable[[], None]]:
    """Yield a function that sends SIGINT until it is handled: a signal just before a lock wait does not end it."""
    handled, sending = threading.Event(), threading.Lock()

    def raise_interrupt(*_: object) -> None:
        signal.signal(signal.SIGINT, lambda *_: None)
        raise KeyboardInterrupt

    def send_signals() -> None:
        with sending:
            while not handled.wait(0.05):
                signal.pthread_kill(thread_id, signal.SIGINT)

    thread_id, previous_handler = threading.get_ident(), signal.signal(signal.SIGINT, raise_interrupt)
    try:
        with pytest.raises(KeyboardInterrupt):
            yield send_signals
    finally:
        handled.set()
        with sending:
            signal.signal(signal.SIGINT, previous_handler)


@pytest.mark.parametrize("options", [{}, {"shards": (4,)}], ids=["chunks", "shards"])
@pytest.mark.parametrize("operation", ["assign", "assign_part", "assign_fill_value", "shrink"])
def test_failed_call_does_not_undo_later_write(client: Client, operation: str, options: dict[str, Any]) -> None:
    other, store = create_array(client, **options), FailingStore(client)
    array = zarr.open_array(store)
    with pytest.raises(UnavailableError):
        if operation == "shrink":
            array.resize((4,))
        else:
            array[:: 2 if operation == "assign_part" else 1] = int(operation != "assign_fill_value")
    other[:] = 2
    sync(store.finish_writes())
    array[0] = 3
    np.testing.assert_array_equal(other[:], [3] + [2] * 59)


def test_interrupted_assignment_does_not_undo_later_write(client: Client) -> None:
    other, store = create_array(client), FailingStore(client)
    array = zarr.open_array(store)
    with expect_interrupt() as store.fail:
        array[:] = 1
    other[:] = 2
    sync(store.finish_writes())
    np.testing.assert_array_equal(other[:], 2)


@pytest.mark.parametrize(
    "is_dask_scheduler",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="known bug"))],
)
def test_thread_of_interrupted_scheduler_does_not_undo_later_write(client: Client, is_dask_scheduler: bool) -> None:
    other, store = create_array(client), FailingStore(client)
    array = zarr.open_array(store)

    task = partial(array.set_basic_selection, slice(None), 1)
    with ThreadPoolExecutor(1) as pool:
        pool.submit(int).result()  # The pool does not join a thread whose start is interrupted.
        try:
            with expect_interrupt() as store.fail:
                if is_dask_scheduler:
                    dask.threaded.get({"write": (task,)}, "write", pool=pool)
                else:
                    wait([pool.submit(task)])
            other[:] = 2
        finally:
            sync(store.finish_writes())
    np.testing.assert_array_equal(other[:], 2)


@pytest.mark.parametrize("option", ["pool", "scheduler"])
@pytest.mark.parametrize("has_zarr_call", [False, True])
def test_thread_of_failed_computation_does_not_undo_later_write(
    client: Client, option: str, has_zarr_call: bool
) -> None:
    array, started, resumed = create_array(client, compressors=None), threading.Event(), threading.Event()

    def write_after_resume() -> None:
        started.set()
        resumed.wait(60)
        if has_zarr_call:
            array[:2] = 1
        else:
            client.put("c/0", b"\1\1")

    def fail_after_start() -> None:
        started.wait(60)
        raise InterruptedError

    with ThreadPoolExecutor(2) as pool:
        dask_api: Any = dask
        tasks = [dask_api.delayed(task)() for task in (write_after_resume, fail_after_start)]
        with pytest.raises(InterruptedError):
            dask_api.compute(*tasks, **{"scheduler": "threads", option: pool})
        array[:2] = 2
        resumed.set()
    np.testing.assert_array_equal(array[:2], 2)


def test_import_succeeds_if_import_of_dask_raises(tmp_path: Path) -> None:
    (tmp_path / "dask").mkdir()
    (tmp_path / "dask/__init__.py").write_text("print('importing dask')\nraise ValueError('malformed configuration')\n")
    # With -c, the working directory is first in sys.path.
    command = [sys.executable, "-c", "import stripeseal.zarr"]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stderr
    assert "importing dask" in result.stdout


def test_timed_out_deletion_does_not_undo_later_write(client: Client) -> None:
    other, store = create_array(client, name="0"), FailingStore(client)
    store.fail = lambda: None
    group = zarr.open_group(store)
    with zarr.config.set({"async.timeout": 0.01}), pytest.raises(TimeoutError):
        del group["0"]
    other[:] = 2
    sync(store.finish_writes())
    np.testing.assert_array_equal(other[:], 2)


def test_request_in_flight_does_not_use_ticket_issued_after_interrupt(plain_cluster: Cluster) -> None:
    direct = plain_cluster.create_bucket()
    other = create_array(direct)
    resumed, first_request = threading.Event(), threading.Lock()

    def respond(exchange: Exchange) -> bytes:
        if "issue-ticket" in exchange.target:
            if first_request.acquire(blocking=False):
                interrupt()
            resumed.wait(60)
        return exchange.forward_request(direct.endpoints[0])

    with run_proxy(respond) as endpoint:
        array = zarr.open_array(StripesealStore(plain_cluster.connect(direct.bucket, endpoints=endpoint)))
        with expect_interrupt() as interrupt:
            array[:] = 1
        other[:] = 2
        resumed.set()
        sync(wait_for_other_tasks())
    np.testing.assert_array_equal(other[:], 2)


def test_failed_asynchronous_assignment_cancels_only_its_own_writes(client: Client) -> None:
    other, store = create_array(client), FailingStore(client)

    async def assign_concurrently() -> None:
        array = await zarr.api.asynchronous.open_array(store=store)
        concurrent = asyncio.create_task(array.setitem(slice(58, 60), 3))
        started = asyncio.Event()
        store.fail = started.set
        await started.wait()
        store.fail = raise_outage
        with pytest.raises(UnavailableError):
            await array.setitem(slice(58), 1)
        await store.finish_writes()
        await concurrent

    asyncio.run(assign_concurrently())
    np.testing.assert_array_equal(other[:], [9] * 58 + [3] * 2)


def test_failed_asynchronous_create_hierarchy_writes_no_more_nodes(client: Client) -> None:
    store = FailingStore(client)

    async def create_groups() -> None:
        nodes: dict[str, Any] = {name: GroupMetadata() for name in "abc"}
        with pytest.raises(UnavailableError):
            async for _ in zarr.api.asynchronous.create_hierarchy(store=store, nodes=nodes):
                pass
        await store.finish_writes()

    asyncio.run(create_groups())
    assert list(client.list_keys()) == []


def test_failed_asynchronous_creation_writes_no_more_metadata(client: Client) -> None:
    store = FailingStore(client)
    # A module that imports the function by name before stripeseal.zarr has the original.
    create = inspect.unwrap(zarr.api.asynchronous.create_array)

    async def create_version_2_array() -> None:
        with pytest.raises(UnavailableError):
            await create(store, shape=(1,), dtype="u1", zarr_format=2)
        await store.finish_writes()

    asyncio.run(create_version_2_array())
    assert list(client.list_keys()) == []


@pytest.mark.parametrize("is_imported_first", [False, True])
def test_failed_asynchronous_save_group_writes_no_more_arrays(client: Client, is_imported_first: bool) -> None:
    store, save = FailingStore(client, "arr_"), zarr.api.asynchronous.save_group
    save = inspect.unwrap(save) if is_imported_first else save

    async def save_arrays() -> None:
        with pytest.raises(UnavailableError):
            await save(store, np.ones(1), np.ones(1))
        await store.finish_writes()

    asyncio.run(save_arrays())
    assert list(client.list_keys("arr_")) == []


def test_failed_create_hierarchy_that_was_imported_first_deletes_no_more_nodes(client: Client) -> None:
    create = inspect.unwrap(zarr.api.asynchronous.create_hierarchy)
    for name in "ab":
        zarr.create_array(StripesealStore(client), name=name, shape=(1,), dtype="u1")
    store, keys = FailingStore(client), list(client.list_keys())

    async def replace_arrays() -> None:
        with pytest.raises(UnavailableError):
            async for _ in create(store=store, nodes={name: GroupMetadata() for name in "ab"}, overwrite=True):
                pass
        await store.finish_writes()

    asyncio.run(replace_arrays())
    assert list(client.list_keys()) == keys


@pytest.mark.parametrize("is_parent_locked", [False, True])
def test_finalizer_ends_a_call_in_a_thread_that_holds_a_lock(is_parent_locked: bool) -> None:
    """The garbage collector closes an unfinished coroutine at any point of any thread."""
    parent, child = Cancellation(), Cancellation()

    def run_call() -> Generator[None, None, None]:
        with child.watch_parent(parent):
            try:
                yield
            finally:
                child.cancel()

    def finalize_call() -> None:
        call = run_call()
        next(call)
        with (parent if is_parent_locked else child)._lock:
            call.close()

    thread = threading.Thread(target=finalize_call, daemon=True)
    thread.start()
    thread.join(30)
    assert not thread.is_alive()
    assert child.is_cancelled
