"""A write does not wait for an event loop of dask.distributed that cannot run."""

import asyncio
import multiprocessing
import time
from typing import Any

import dask
import pytest
from distributed import Client as DaskClient
from distributed import LocalCluster

from stripeseal import Client

OPTIONS: dict[str, Any] = {
    "n_workers": 1,
    "processes": False,
    "protocol": "tcp",
    "host": "127.0.0.1",
    "dashboard_address": None,
}


def put_in_fork(client: Client) -> int | None:
    process = multiprocessing.get_context("fork").Process(target=client.put, args=("key", b"child"))
    process.start()
    process.join(120)
    process.kill()
    return process.exitcode


@pytest.mark.filterwarnings("ignore:.*use of fork")
@pytest.mark.parametrize("scheduler", ["threads", "distributed"])
def test_fork_of_a_task_writes(client: Client, scheduler: str) -> None:
    with LocalCluster(**OPTIONS) as cluster, DaskClient(cluster):
        assert dask.delayed(put_in_fork)(client).compute(scheduler=scheduler) == 0  # type: ignore[attr-defined]
    assert client.get("key") == b"child"


def test_write_blocks_the_loop_of_a_closing_client(client: Client) -> None:
    async def put_during_close() -> None:
        async with LocalCluster(asynchronous=True, **OPTIONS) as cluster:
            dask_client = await DaskClient(cluster, asynchronous=True)
            future = dask_client.submit(time.sleep, 2)
            closing = asyncio.ensure_future(dask_client.close())
            await asyncio.sleep(0)
            assert (dask_client.status, future.done()) == ("closing", False)
            client.put("key", b"content")
            await closing

    client.put("key", b"")  # This wraps dask's client.
    asyncio.run(put_during_close())
    assert client.get("key") == b"content"
