import asyncio
import multiprocessing
import pickle
from typing import Any
from unittest import mock

import numpy as np
import pytest
import zarr
from conftest import Cluster
from zarr.core.buffer import default_buffer_prototype

from stripeseal import Client, RequestError, UnavailableError
from stripeseal.zarr import StripesealStore

IMAGE = np.random.default_rng(1).integers(1, 256, (640, 640), dtype=np.uint8)


def check_image(store: StripesealStore) -> None:
    np.testing.assert_array_equal(zarr.open_array(store, path="0", mode="r")[:], IMAGE)


@pytest.mark.parametrize("options", [{}, {"shards": (320, 320)}, {"zarr_format": 2}])
def test_array_round_trip(client: Client, options: dict[str, Any]) -> None:
    store = StripesealStore(client, "slide.zarr")
    client.put("slide.zarr2/other", b"1")
    group = zarr.create_group(store, zarr_format=options.pop("zarr_format", 3))
    array = group.create_array("0", shape=IMAGE.shape, chunks=(32, 32), dtype=IMAGE.dtype, **options)
    assert not np.any(array[:])
    array[:] = IMAGE
    np.testing.assert_array_equal(array[40:100, 300:350], IMAGE[40:100, 300:350])
    check_image(pickle.loads(pickle.dumps(store)))
    child = multiprocessing.get_context("fork").Process(target=check_image, args=(store,))
    child.start()
    child.join()
    assert child.exitcode == 0
    array[:320] = 0
    assert not np.any(array[:320])
    assert array.nchunks_initialized == 200
    assert list(group.array_keys()) == ["0"]
    with pytest.raises(ValueError, match="read-only"):
        zarr.open_array(store, path="0", mode="r")[0, 0] = 1
    asyncio.run(store.clear())
    assert list(client.list_keys()) == ["slide.zarr2/other"]


def test_array_does_not_count_chunks_of_longer_name(client: Client) -> None:
    group = zarr.create_group(StripesealStore(client, "slide.zarr"))
    array = group.create_array("1", data=IMAGE, chunks=(320, 320))
    stored_size = array.nbytes_stored()
    group.create_array("10", data=IMAGE, chunks=(320, 320))
    assert (array.nchunks_initialized, array.nbytes_stored()) == (4, stored_size)


def test_concurrent_chunks_share_requests(client: Client) -> None:
    array = zarr.create_array(StripesealStore(client, "slide.zarr"), shape=IMAGE.shape, chunks=(32, 32), dtype="u1")
    spy = mock.patch.object(client._transport, "send_attempt", wraps=client._transport.send_attempt)
    with zarr.config.set({"async.concurrency": 256}), spy as send_attempt:
        array[:] = IMAGE
        np.testing.assert_array_equal(array[:], IMAGE)
    assert send_attempt.call_count < 2 * array.nchunks / 4


def test_rejected_key_fails_only_its_own_call(client: Client) -> None:
    client.put("tile", b"1")
    store = StripesealStore(client)

    async def get_all() -> list[Any]:
        gets = (store.get(key, default_buffer_prototype()) for key in ["tile", "k" * 2000, "absent"])
        return await asyncio.gather(*gets, return_exceptions=True)

    present, rejected, absent = asyncio.run(get_all())
    assert (present.to_bytes(), type(rejected), absent) == (b"1", RequestError, None)


def test_outage_is_not_read_as_fill_value(disposable_cluster: Cluster) -> None:
    writer = disposable_cluster.create_bucket()
    zarr.create_array(StripesealStore(writer), data=IMAGE, chunks=(320, 320))
    array = zarr.open_array(StripesealStore(disposable_cluster.connect(writer.bucket, retry_timeout=0.5)))
    disposable_cluster.run_command("cluster", "down")
    with pytest.raises(UnavailableError):
        array[:]
