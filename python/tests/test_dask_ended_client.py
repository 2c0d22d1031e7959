"""A dask client is closed or disconnected while a task that it has released has writes left to make."""

import gc
import socket
import socketserver
import threading
import weakref
from collections.abc import Iterator
from contextlib import suppress
from typing import Any
from unittest import mock

import dask.config
import numpy as np
import pytest
from conftest import Cluster
from distributed import Client as DaskClient
from distributed import LocalCluster
from test_dask_distributed import resumed, started, wait_until, write_after_resume
from test_zarr_failed_calls import create_array

from stripeseal import Client, UnavailableError
from stripeseal._dask_releases import _unconfirmed


class SchedulerProxy(socketserver.ThreadingTCPServer):
    """Holds what the callers send to the scheduler, and the ends of their connections, while `is_link_up` is clear."""

    daemon_threads = True

    def __init__(self, dask_cluster: Any) -> None:
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self.dask_cluster, self.address = dask_cluster, f"tcp://127.0.0.1:{self.server_address[1]}"
        self.callers: list[socket.socket] = []
        self.is_link_up = threading.Event()
        self.is_link_up.set()

    def finish_request(self, request: Any, client_address: Any) -> None:
        is_link_up = self.is_link_up
        self.callers.append(request)
        is_link_up.wait()
        with suppress(OSError), socket.create_connection(("127.0.0.1", self.dask_cluster.scheduler.port)) as scheduler:
            threading.Thread(target=forward_bytes, args=(scheduler, request, None), daemon=True).start()
            forward_bytes(request, scheduler, is_link_up)


def forward_bytes(source: socket.socket, destination: socket.socket, is_link_up: threading.Event | None) -> None:
    with suppress(OSError):
        while data := source.recv(1 << 16):
            if is_link_up:
                is_link_up.wait()
            destination.sendall(data)
    if is_link_up:
        is_link_up.wait()
    with suppress(OSError):
        destination.shutdown(socket.SHUT_WR)


@pytest.fixture
def proxy() -> Iterator[SchedulerProxy]:
    started.clear()
    resumed.clear()
    options: dict[str, Any] = {"dashboard_address": "127.0.0.1:0", "worker_dashboard_address": "127.0.0.1:0"}
    with (
        LocalCluster(n_workers=1, processes=False, protocol="tcp://", host="127.0.0.1", **options) as dask_cluster,
        SchedulerProxy(dask_cluster) as server,
    ):
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            yield server
        finally:
            resumed.set()
            server.is_link_up.set()
            server.shutdown()


@pytest.fixture
def short_timeout_client(cluster: Cluster) -> Client:
    # The pool of its only gateway keeps the default timeout.
    client = cluster.create_bucket(endpoints=cluster.get_node(0)["s3_endpoint"])
    client.put("key", b"first")
    client._transport.timeout = client._transport.retry_timeout = 0.1
    return client


def submit_write(dask_client: Any, array: Any) -> Any:
    future = dask_client.submit(write_after_resume, array, key="write")
    assert started.wait(60)
    return future


def check_later_write(proxy: SchedulerProxy, array: Any) -> None:
    task = proxy.dask_cluster.workers[0].state.tasks["write"]
    array[:] = 2
    resumed.set()
    wait_until(lambda: task.state not in ("executing", "cancelled"))
    np.testing.assert_array_equal(array[:], 2)


@pytest.mark.parametrize("withdrawal", ["close", "cancel", "release"])
def test_write_waits_until_scheduler_has_removed_closed_client(
    client: Client, short_timeout_client: Client, proxy: SchedulerProxy, withdrawal: str
) -> None:
    array, dask_client = create_array(client), DaskClient(proxy.address)
    future = submit_write(dask_client, array)
    proxy.is_link_up.clear()
    if withdrawal != "close":
        getattr(future, withdrawal)()
    dask_client.close()
    reference = weakref.ref(dask_client)
    del future, dask_client
    wait_until(lambda: gc.collect() >= 0 and reference() is None)
    old_link, proxy.is_link_up = proxy.is_link_up, threading.Event()
    for _ in ("the scheduler does not answer", "it still has the client"):
        with pytest.raises(UnavailableError, match="closed or disconnected"):
            short_timeout_client.put("key", b"second")
        proxy.is_link_up.set()
    old_link.set()
    check_later_write(proxy, array)


def test_reconnected_client_releases_the_tasks_of_its_old_stream(client: Client, proxy: SchedulerProxy) -> None:
    """The scheduler does not learn that the old connection has ended."""
    array = create_array(client)
    with DaskClient(proxy.address) as dask_client:
        future = submit_write(dask_client, array)
        old_link, proxy.is_link_up = proxy.is_link_up, threading.Event()
        old_link.clear()
        for caller in proxy.callers.copy():
            with suppress(OSError):
                caller.shutdown(socket.SHUT_WR)
        wait_until(future.cancelled)
        proxy.is_link_up.set()
        check_later_write(proxy, array)
    old_link.set()


def check_write_asks_no_scheduler(client: Client, proxy: SchedulerProxy) -> None:
    proxy.is_link_up.clear()
    with mock.patch("stripeseal._dask_releases._is_client_removed") as ask_scheduler:
        client.put("key", b"content")
    ask_scheduler.assert_not_called()


@pytest.mark.parametrize("method", ["close", "shutdown"])
def test_write_after_normal_close_needs_no_scheduler(client: Client, proxy: SchedulerProxy, method: str) -> None:
    with mock.patch("stripeseal._dask_releases._CLOSE_TIMEOUT", 30), DaskClient(proxy.address) as dask_client:
        future = submit_write(dask_client, create_array(client))
        getattr(dask_client, method)()
    if method == "shutdown":
        proxy.dask_cluster.scheduler_comm = None  # The cluster would wait 30 s for its scheduler.
    assert future.cancelled()
    check_write_asks_no_scheduler(client, proxy)


def test_client_without_unfinished_tasks_delays_no_write(client: Client, proxy: SchedulerProxy) -> None:
    with DaskClient(proxy.address) as dask_client:
        future = dask_client.submit(int)
        assert future.result(60) == 0
        proxy.is_link_up.clear()
    check_write_asks_no_scheduler(client, proxy)


@pytest.mark.parametrize("is_refused", [False, True])
def test_write_does_not_wait_for_a_scheduler_that_is_gone(
    client: Client, short_timeout_client: Client, proxy: SchedulerProxy, is_refused: bool
) -> None:
    dask_client = DaskClient(proxy.address)
    future = submit_write(dask_client, create_array(client))
    proxy.is_link_up.clear()
    with dask.config.set({"distributed.comm.timeouts.tcp": "1h" if is_refused else "1ms"}):
        dask_client.close()
    assert future.cancelled()
    if is_refused:
        proxy.shutdown()
        proxy.server_close()
    short_timeout_client._transport.retry_timeout = 10
    short_timeout_client.put("key", b"second")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known bug")
def test_task_of_closed_client_undoes_no_write_while_a_proxy_holds_its_connection(
    client: Client, short_timeout_client: Client, proxy: SchedulerProxy
) -> None:
    array, dask_client = create_array(client), DaskClient(proxy.address)
    future = submit_write(dask_client, array)
    proxy.is_link_up.clear()
    dask_client.close()
    del future
    # This skips the 60 s. A short `timeouts.tcp` would also close the worker.
    _unconfirmed[dask_client.id].expires_at = 0
    short_timeout_client._transport.retry_timeout = 10
    short_timeout_client.put("key", b"second")  # This ends the wait for the scheduler.
    check_later_write(proxy, array)
