"""A computation of dask.distributed fails while another of its tasks is writing chunks."""

import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np
import pytest
import zarr
from conftest import Cluster
from distributed import Client as DaskClient
from proxy import Exchange, run_proxy
from test_zarr_failed_calls import create_array

from stripeseal import Client
from stripeseal.zarr import StripesealStore

# The worker runs in this process, and an event cannot be pickled as an argument.
started, resumed = threading.Event(), threading.Event()


@pytest.fixture
def dask_client() -> Iterator[Any]:
    started.clear()
    resumed.clear()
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
    started.set()
    resumed.wait(60)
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known bug")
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
