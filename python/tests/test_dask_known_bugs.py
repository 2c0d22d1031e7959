"""The open bugs of writes beside dask. Each test has a control, which passes."""

import subprocess
import sys
from typing import Any

import pytest
from conftest import Cluster
from distributed import Client as DaskClient
from distributed import LocalCluster
from test_dask_blocked_loop import OPTIONS

from stripeseal import Client, UnavailableError

FAILED_COMPUTATION = """
import sys, threading
from concurrent.futures import ThreadPoolExecutor
from stripeseal import Client

directory, bucket, import_order = sys.argv[1:]
if import_order == "dask first":
    import dask.threaded
client = Client.from_cluster_directory(directory, bucket)
import dask.threaded

started, resumed = threading.Event(), threading.Event()

def put_after_resume():
    started.set()
    resumed.wait(60)
    client.put("key", b"earlier")

def fail_after_start():
    started.wait(60)
    raise InterruptedError

with ThreadPoolExecutor(2) as pool:
    try:
        dask.threaded.get({"put": (put_after_resume,), "fail": (fail_after_start,)}, ["put", "fail"], pool=pool)
    except InterruptedError:
        client.put("key", b"later")
    resumed.set()
"""

# The worker runs in this process, and uses the Client whose timeouts the test has shortened.
worker_clients: list[Client] = []


@pytest.mark.parametrize(
    "import_order",
    [
        "dask first",
        pytest.param("client first", marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="known bug")),
    ],
)
def test_failed_computation_undoes_no_write_in_any_import_order(
    cluster: Cluster, client: Client, import_order: str
) -> None:
    arguments = [str(cluster.directory), client.bucket, import_order]
    subprocess.run([sys.executable, "-c", FAILED_COMPUTATION, *arguments], check=True, timeout=120)
    assert client.get("key") == b"later"


def put_on_worker() -> None:
    worker_clients[-1].put("key", b"content")


@pytest.mark.parametrize(
    "has_cluster_object",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, raises=UnavailableError, reason="known bug"))],
)
def test_function_on_a_worker_of_this_process_writes(client: Client, has_cluster_object: bool) -> None:
    if not has_cluster_object:
        client._transport.timeout = client._transport.retry_timeout = 1
    worker_clients[:] = [client]
    with LocalCluster(**OPTIONS) as dask_cluster:
        target: Any = dask_cluster if has_cluster_object else dask_cluster.scheduler_address
        with DaskClient(target) as dask_client:
            dask_client.run(put_on_worker)
    assert client.get("key") == b"content"
