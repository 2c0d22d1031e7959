import ctypes
import hashlib
import multiprocessing
import os
import pickle
import random
import signal
import threading
import time
from collections.abc import Iterator
from typing import cast

import numpy as np
import pytest
from conftest import Cluster, generate_slide

from stripeseal import Client, NotFoundError, RequestError, UnavailableError
from stripeseal._archive import parse_archive
from stripeseal._concurrency import map_ordered
from stripeseal._errors import RetryableError
from stripeseal._transport import Request

UNUSUAL_KEYS = ["a b&c+d%20é?#.txt", "a//b", "./c", "d/../e", "/f", "line\nbreak\x01", "x path=y", " g ", "é" * 512]


def test_reads_return_uploaded_content(client: Client) -> None:
    tiles = generate_slide("slide", 7000)
    assert client.upload(tiles) == len(tiles)
    client.upload(generate_slide("slide-2", 10))
    keys = random.Random(1).choices(list(tiles), k=3000)
    assert [(tile.key, tile.data) for tile in client.get_batch(keys)] == [(key, tiles[key]) for key in keys]
    # A segment stores bands of four rows, column by column. After a slow chunk write, the tiles are staged first.
    first_column = " ".join(f"slide_files/17/0_{row}.jpeg" for row in range(4))
    deadline = time.monotonic() + 120
    while True:
        scanned = [(tile.key, tile.data) for tile in client.scan("slide_files/")]
        assert sorted(scanned) == sorted(tiles.items())
        if first_column in " ".join(key for key, _ in scanned):
            break
        assert time.monotonic() < deadline, "the scan does not follow the bands of a segment"
        time.sleep(0.2)
    assert list(client.list_keys("slide_files/")) == sorted(tiles)


def test_large_objects_are_members_too(client: Client) -> None:
    sizes = {"a": 5, "b": (9 << 20) + 1, "c": 5 << 20, "d": 0}
    tiles = {key: random.Random(key).randbytes(size) for key, size in sizes.items()}
    client.upload(tiles)
    assert [tile.data for tile in client.get_batch(tiles)] == list(tiles.values())
    assert {tile.key: tile.data for tile in client.scan("")} == tiles
    assert dict(pair for run in client.list_storage_order("") for pair in run) == sizes


def test_scan_covers_several_pages(client: Client) -> None:
    tiles = {f"{'d' * 990}/{index % 2}x/{index}": b"%d" % index for index in range(24_000)}
    client.upload(tiles)
    assert len(list(client._list_storage_pages(""))) == 2
    assert sorted((tile.key, tile.data) for tile in client.scan("")) == sorted(tiles.items())


def test_unusual_keys_are_unchanged(client: Client) -> None:
    tiles = {key: key.encode() for key in UNUSUAL_KEYS} | {"empty": b"", "marker/": b"", "k" * 100: b"k"}
    client.upload(tiles)
    assert {tile.key: tile.data for tile in client.scan("")} == tiles
    assert {key: client.get(key) for key in client.list_keys()} == tiles
    assert {key: client.get_size(key) for key in tiles} == {key: len(data) for key, data in tiles.items()}
    client.delete_batch(tiles)
    assert list(client.list_keys()) == []


def test_attributes_and_ranges(client: Client) -> None:
    headers = {"content-type": "image/png", "content-encoding": "gzip", "x-amz-meta-note": "9 path=other"}
    client.put("tile", b"0123456789", headers=headers)
    client.put("tile", b"ignored", if_absent=True)
    (tile,) = client.get_batch(["tile"])
    assert tile.attributes == {**headers, "etag": hashlib.md5(b"0123456789").hexdigest()}
    assert pickle.loads(pickle.dumps(tile)) == tile
    assert client.get("tile") == tile.data
    for start, end in [(0, None), (2, 5), (3, 3), (8, 99), (10, None), (-3, None), (-99, None)]:
        assert client.get_range("tile", start, end) == tile.data[start:end]


def test_errors_name_their_cause(cluster: Cluster, client: Client) -> None:
    client.put("present", b"1")
    with pytest.raises(NotFoundError, match="absent"):
        client.get_batch(["present", "absent"])
    assert [tile.key for tile in client.get_batch(["absent", "present"], skip_missing=True)] == ["present"]
    with pytest.raises(RequestError, match="NoSuchBucket"):
        cluster.connect("no-such-bucket").get_batch(["present"], skip_missing=True)
    with pytest.raises(RequestError, match="SignatureDoesNotMatch"):
        cluster.connect(client.bucket, secret_key="wrong").get("present")
    with pytest.raises(RequestError, match="not trusted"):
        cluster.connect(client.bucket, ca_file=None).get("present")
    with pytest.raises(TypeError, match="not one str"):
        client.delete_batch("present")
    with pytest.raises(ValueError, match="twice"):
        client.upload([("a", b"1"), ("a", b"2")])


def test_truncated_or_corrupt_archive_is_rejected(client: Client) -> None:
    client.upload({"zeros": bytes(2048), "text": b"content", "empty": b""})
    request = Request("POST", f"/{client.bucket}", {"archive": "tar"}, body=b'["zeros", "text", "empty"]')
    body = client._transport.send_request(request, lambda response: response.data)
    for chunk_size in (1, 700, len(body)):
        chunks = (body[offset : offset + chunk_size] for offset in range(0, len(body), chunk_size))
        assert [tile.data for tile in parse_archive(chunks)] == [bytes(2048), b"content", b""]
    for damaged in [*(body[:length] for length in range(len(body))), body.replace(b"content\0", b"contenT\0")]:
        with pytest.raises(RetryableError):
            parse_archive([damaged])


def check_reads(client: Client, tiles: dict[str, bytes]) -> None:
    for _ in range(30):
        assert {tile.key: tile.data for tile in client.get_batch(tiles)} == tiles


def test_forked_processes_share_no_connection(cluster: Cluster) -> None:
    # Without retries, a shared TLS session fails the test.
    writer = cluster.create_bucket()
    client = cluster.connect(writer.bucket, endpoints=writer.endpoints[:1], retry_timeout=0)
    slides = [generate_slide(f"slide-{index}", 50) for index in range(3)]
    for tiles in slides:
        writer.upload(tiles)
    check_reads(client, slides[0])
    children = [multiprocessing.get_context("fork").Process(target=check_reads, args=(client, each)) for each in slides]
    for child in children:
        child.start()
    check_reads(client, slides[0])
    for child in children:
        child.join()
        assert child.exitcode == 0


def test_fork_waits_until_the_threads_of_a_call_have_exited() -> None:
    # The destructor of this thread-local value sleeps, where that of OpenSSL holds a lock.
    libc, key = ctypes.CDLL(None), ctypes.c_uint()
    assert libc.pthread_key_create(ctypes.byref(key), libc.usleep) == 0

    def delay_exit(microseconds: int) -> int:
        assert libc.pthread_setspecific(key, ctypes.c_void_p(microseconds)) == 0
        return threading.get_native_id()

    (thread_id,) = map_ordered(delay_exit, [200_000], 1)
    child = multiprocessing.get_context("fork").Process(target=int)
    child.start()
    assert str(thread_id) not in os.listdir("/proc/self/task")
    child.join()


def test_calls_continue_while_nodes_fail(disposable_cluster: Cluster) -> None:
    cluster = disposable_cluster
    endpoints = [cluster.get_node(index)["s3_endpoint"] for index in range(3)]
    client = cluster.create_bucket(endpoints=endpoints, timeout=3, retry_timeout=120)
    tiles = generate_slide("slide", 15_000)

    def kill_during_upload() -> Iterator[tuple[str, bytes]]:
        for index, pair in enumerate(tiles.items()):
            if index == 6000:
                os.kill(cluster.get_node(0)["pid"], signal.SIGKILL)
            yield pair

    client.upload(kill_during_upload())
    scan = client.scan("slide_files/")
    scanned = [next(scan)]
    os.kill(cluster.get_node(1)["pid"], signal.SIGSTOP)
    try:
        scanned.extend(scan)
        assert sorted((tile.key, tile.data) for tile in scanned) == sorted(tiles.items())
        with pytest.raises(UnavailableError):
            cluster.connect(client.bucket, endpoints=endpoints[1], timeout=0.2, retry_timeout=0).put("late", b"1")
    finally:
        os.kill(cluster.get_node(1)["pid"], signal.SIGCONT)
    with pytest.raises(UnavailableError):
        cluster.connect(client.bucket, endpoints=endpoints[0], retry_timeout=0).put("refused", b"1")


def test_content_is_a_flat_array_of_bytes(client: Client) -> None:
    client.upload({"flat": cast(bytes, np.arange(6, dtype=np.uint8)[::2])})
    assert client.get("flat") == bytes([0, 2, 4])
    for content in (None, 3, "text", np.zeros((2, 2), np.uint8), np.zeros(2, np.float32)):
        with pytest.raises(TypeError, match="expected bytes"):
            client.put("other", cast(bytes, content))


def test_delete_batch_of_keys_that_xml_lengthens(client: Client) -> None:
    keys = [f"study/{number:04}" + "&" * 1000 for number in range(1000)]
    client.upload(dict.fromkeys(keys, b"tile"))
    client.delete_batch(keys)
    assert list(client.list_keys()) == []
