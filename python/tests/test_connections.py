"""dask.distributed unpickles a store for each task, or a task creates one."""

import gc
import os
import pickle
from collections.abc import Iterator
from unittest import mock

import numpy as np
import pytest
import zarr
from conftest import Cluster
from proxy import Exchange, run_proxy

from stripeseal.zarr import StripesealStore


@pytest.fixture
def disabled_collector() -> Iterator[None]:
    gc.disable()
    yield
    gc.enable()


@pytest.mark.usefixtures("disabled_collector")
@pytest.mark.parametrize("is_pickled", [False, True])
def test_stores_of_ended_tasks_keep_no_connections(plain_cluster: Cluster, is_pickled: bool) -> None:
    client = plain_cluster.create_bucket()
    array = zarr.create_array(StripesealStore(client), shape=(100,), chunks=(1,), dtype="u1")
    descriptor_count = len(os.listdir("/dev/fd"))
    for index in range(100):
        copy = pickle.loads(pickle.dumps(client)) if is_pickled else plain_cluster.connect(client.bucket)
        zarr.open_array(StripesealStore(copy))[index] = 1
    assert len(os.listdir("/dev/fd")) - descriptor_count < 50
    np.testing.assert_array_equal(array[:], 1)


def test_copies_of_a_client_avoid_a_gateway_for_longer_than_its_timeout(plain_cluster: Cluster) -> None:
    direct = plain_cluster.create_bucket()
    direct.put("key", b"content")
    stall_count = idle_seconds = 0

    def stall_request(_: Exchange) -> bytes:
        nonlocal stall_count
        stall_count += 1
        return b""

    def get_simulated_time() -> float:
        """A request to the proxy takes 15 s, and nothing else takes any time."""
        return 15 * stall_count + idle_seconds

    with run_proxy(stall_request) as endpoint:
        pickled = pickle.dumps(plain_cluster.connect(direct.bucket, endpoints=[endpoint, direct.endpoints[0]]))
        with mock.patch("stripeseal._transport.time", monotonic=get_simulated_time):
            while not stall_count:
                assert list(pickle.loads(pickled).list_keys()) == ["key"]
            idle_seconds = 30
            for _ in range(30):
                assert list(pickle.loads(pickled).list_keys()) == ["key"]
    assert stall_count == 1
