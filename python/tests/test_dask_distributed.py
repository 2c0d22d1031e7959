"""A computation of dask.distributed withdraws a task that has writes left to make."""

import asyncio
import multiprocessing
import threading
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np
import pytest
import zarr
from conftest import Cluster
from distributed import Client as DaskClient
from distributed import get_worker, worker_client
from proxy import Exchange, run_proxy
from test_zarr_failed_calls import create_array
from zarr.core.buffer.cpu import Buffer

from stripeseal import Client, UnavailableError
from stripeseal.zarr import StripesealStore

# The worker runs in this process, and an event cannot be pickled as an argument.
started, resumed, finished = threading.Event(), threading.Event(), threading.Event()


@pytest.fixture
def dask_client() -> Iterator[Any]:
    for event in (started, resumed, finished):
        event.clear()
    options = {"n_workers": 1, "threads_per_worker": 2, "host": "127.0.0.1", "dashboard_address": "127.0.0.1:0"}
    with DaskClient(processes=False, protocol="tcp://", worker_dashboard_address="127.0.0.1:0", **options) as connected:
        yield connected


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.01)


def fail_after_start() -> None:
    started.wait(60)
    raise InterruptedError


def write_after_resume(array: "zarr.Array[Any]") -> None:
    wait_for_resume()
    array[:] = 1


def run_failing_computation(dask_client: Any, write_task: tuple[Any, ...]) -> Any:
    """Return the worker's state of `write_task`, once the worker knows that it is cancelled."""
    with pytest.raises(InterruptedError):
        dask_client.get({"fail": (fail_after_start,), "write": write_task}, ["fail", "write"])
    task = dask_client.cluster.workers[0].state.tasks["write"]
    wait_until(lambda: task.state == "cancelled")
    return task


def test_cancelled_task_does_not_undo_later_write(client: Client, dask_client: Any) -> None:
    array = create_array(client)
    task = run_failing_computation(dask_client, (write_after_resume, array))
    array[:] = 2
    resumed.set()
    wait_until(lambda: task.state != "cancelled")
    np.testing.assert_array_equal(array[:], 2)


def test_task_does_not_undo_later_write_before_its_worker_learns_of_error(client: Client, dask_client: Any) -> None:
    array, worker = create_array(client), dask_client.cluster.workers[0]
    with mock.patch.dict(worker.stream_handlers, {"free-keys": lambda **_: None}):
        with pytest.raises(InterruptedError):
            dask_client.get({"fail": (fail_after_start,), "write": (write_after_resume, array)}, ["fail", "write"])
        task = worker.state.tasks["write"]
        array[:] = 2
        resumed.set()
        wait_until(lambda: task.state != "executing")
    np.testing.assert_array_equal(array[:], 2)


def wait_for_resume() -> None:
    started.set()
    resumed.wait(60)


def write_in_event_loop(array: "zarr.Array[Any]") -> None:
    wait_for_resume()
    asyncio.run(array._async_array.setitem(slice(None), 1))


async def write_in_coroutine(array: "zarr.Array[Any]") -> None:
    await asyncio.to_thread(wait_for_resume)
    await asyncio.gather(array._async_array.setitem(slice(None), 1))


async def write_in_thread_of_coroutine(array: "zarr.Array[Any]") -> None:
    await asyncio.to_thread(write_after_resume, array)


def write_to_store(array: "zarr.Array[Any]") -> None:
    wait_for_resume()
    asyncio.run(array.store.set("c/0", Buffer.from_bytes(b"\1\1")))


def write_with_client(write: Callable[[Client], object], array: Any) -> None:
    wait_for_resume()
    write(array.store._client)


WRITE_TASKS: dict[str, Callable[..., Any]] = {
    "synchronous": write_after_resume,
    "event_loop": write_in_event_loop,
    "coroutine": write_in_coroutine,
    "thread_of_coroutine": write_in_thread_of_coroutine,
    "store": write_to_store,
    "put": partial(write_with_client, lambda client: client.put("c/0", b"\1\1")),
    "upload": partial(write_with_client, lambda client: client.upload({"c/0": b"\1\1"})),
    "delete_batch": partial(write_with_client, lambda client: client.delete_batch(["c/0"])),
}


def delay_next_message(dask_client: Any, delay_seconds: float) -> None:
    """A client's stream waits for its interval after each batch of messages."""
    stream = dask_client.scheduler_comm
    batch_count, stream.interval = stream.batch_count, delay_seconds
    dask_client._send_to_scheduler({"op": "heartbeat-client"})
    wait_until(lambda: stream.batch_count > batch_count)


@pytest.mark.parametrize("task_name", WRITE_TASKS)
@pytest.mark.parametrize("withdrawal", ["none", "cancel", "release", "remove_worker"])
def test_task_writes_only_until_it_is_withdrawn(
    client: Client, dask_client: Any, task_name: str, withdrawal: str
) -> None:
    """The worker gets no message about the withdrawal, and the client's message is slow."""
    array, worker = create_array(client, compressors=None), dask_client.cluster.workers[0]
    scheduler = dask_client.cluster.scheduler
    future = dask_client.submit(WRITE_TASKS[task_name], array, key="write")
    assert started.wait(60)
    task = worker.state.tasks["write"]
    with mock.patch.dict(worker.stream_handlers, {"free-keys": lambda **_: None}):
        delay_next_message(dask_client, 0.3)
        if withdrawal == "remove_worker":
            # To the worker, this is a partition: its streams stay open, and its heartbeats get no answer.
            dask_client.sync(disconnect_worker, scheduler, worker)
        elif withdrawal != "none":
            getattr(future, withdrawal)()
        array[:2] = 2
        resumed.set()
        wait_until(lambda: task.state != "executing")
    assert np.array_equal(array[:2], [2, 2]) == (withdrawal != "none")


def withdraw_task_and_write(array: "zarr.Array[Any]", withdrawal: str) -> None:
    with worker_client() as dask_client:
        future = dask_client.submit(write_after_resume, array, key="write")
        assert started.wait(60)
        task = get_worker().state.tasks["write"]
        delay_next_message(dask_client, 1)
        getattr(future, withdrawal)()
        array[:] = 2
        resumed.set()
        wait_until(lambda: task.state not in ("executing", "cancelled"))


@pytest.mark.parametrize("withdrawal", ["cancel", "release"])
def test_task_that_a_task_has_withdrawn_does_not_undo_later_write(
    client: Client, dask_client: Any, withdrawal: str
) -> None:
    array = create_array(client)
    dask_client.submit(withdraw_task_and_write, array, withdrawal).result(60)
    np.testing.assert_array_equal(array[:], 2)


async def disconnect_worker(scheduler: Any, worker: Any) -> None:
    worker.periodic_callbacks["heartbeat"].stop()
    await scheduler.remove_worker(worker.address, close=False, stimulus_id="test")


def write_in_first_attempt(array: "zarr.Array[Any]") -> None:
    if not started.is_set():
        try:
            write_after_resume(array)
        finally:
            finished.set()


def test_retired_worker_does_not_undo_later_write(client: Client, dask_client: Any) -> None:
    array, worker = create_array(client), dask_client.cluster.workers[0]
    future = dask_client.submit(write_in_first_attempt, array)
    assert started.wait(60)
    dask_client.cluster.scale(2)
    dask_client.wait_for_workers(2)
    dask_client.retire_workers([worker.address])
    future.result(60)
    array[:] = 2
    resumed.set()
    assert finished.wait(60)
    np.testing.assert_array_equal(array[:], 2)


async def write_blocking_loop(array: "zarr.Array[Any]") -> None:
    array[:] = 1


def test_write_succeeds_if_it_blocks_the_loop_of_dask(client: Client, dask_client: Any) -> None:
    array = create_array(client)
    dask_client.submit(write_blocking_loop, array).result(60)
    np.testing.assert_array_equal(array[:], 1)
    dask_client.run(lambda: array.set_basic_selection(slice(None), 2))
    np.testing.assert_array_equal(array[:], 2)


@pytest.mark.filterwarnings("ignore:.*use of fork")
@pytest.mark.usefixtures("dask_client")
def test_fork_does_not_wait_for_client_of_parent(client: Client) -> None:
    client.put("key", b"parent")
    process = multiprocessing.get_context("fork").Process(target=client.put, args=("key", b"child"))
    process.start()
    process.join()
    assert client.get("key") == b"child"


def test_write_raises_while_scheduler_does_not_confirm_releases(cluster: Cluster, dask_client: Any) -> None:
    # The pool of its only gateway keeps the default timeout.
    client = cluster.create_bucket(endpoints=cluster.get_node(0)["s3_endpoint"])
    with mock.patch.dict(dask_client.cluster.scheduler.stream_handlers, {"report-key": lambda **_: None}):
        dask_client.submit(int).release()
        client._transport.timeout = client._transport.retry_timeout = 0.1
        with pytest.raises(UnavailableError, match="scheduler of dask"):
            client.put("key", b"content")
    assert list(client.list_keys()) == []


def test_repeated_computation_adopts_cancelled_task(client: Client, dask_client: Any) -> None:
    array = create_array(client)
    task = run_failing_computation(dask_client, (write_after_resume, array))
    future = dask_client.submit(write_after_resume, array, key="write")
    wait_until(lambda: task.state == "executing")
    resumed.set()
    future.result(60)
    np.testing.assert_array_equal(array[:], 1)


def create_missing_array(path: Path) -> None:
    group = zarr.open_group(path)
    started.set()
    resumed.wait(60)
    if group.get("array") is None:
        group.create_array("array", data=np.ones(4))


def test_cancelled_task_gets_errors_of_other_store(dask_client: Any, tmp_path: Path) -> None:
    task = run_failing_computation(dask_client, (create_missing_array, tmp_path))
    resumed.set()
    wait_until(lambda: task.state != "cancelled")
    assert list(zarr.open_group(tmp_path).array_keys()) == ["array"]


def write_and_wait(array: "zarr.Array[Any]") -> None:
    try:
        array[:2] = 1
    finally:
        resumed.wait(60)


def test_write_in_flight_is_closed_and_adopted_task_runs_again(plain_cluster: Cluster, dask_client: Any) -> None:
    direct = plain_cluster.create_bucket()
    other, closed = create_array(direct), threading.Event()

    def respond(exchange: Exchange) -> bytes:
        if "issue-ticket" not in exchange.target or started.is_set():
            return exchange.forward_request(direct.endpoints[0])
        started.set()
        exchange.caller.settimeout(30)
        exchange.caller.recv(1)
        closed.set()
        return b""

    with run_proxy(respond) as endpoint:
        array = zarr.open_array(StripesealStore(plain_cluster.connect(direct.bucket, endpoints=endpoint, timeout=60)))
        task = run_failing_computation(dask_client, (write_and_wait, array))
        assert closed.wait(30)
        future = dask_client.submit(write_and_wait, array, key="write")
        wait_until(lambda: task.state == "executing")
        resumed.set()
        future.result(60)
    np.testing.assert_array_equal(other[:2], 1)
