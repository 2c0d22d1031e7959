"""Arguments, truncated responses, slow links and silent gateways."""

import asyncio
import http.client
import io
import socket
import tarfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial
from typing import Any

import numpy as np
import pytest
import zarr
from conftest import Cluster, generate_slide
from proxy import Exchange, encode_response, run_proxy
from zarr.abc.store import OffsetByteRequest
from zarr.core.buffer import default_buffer_prototype

from stripeseal import Client, NotFoundError, UnavailableError
from stripeseal._archive import _parse_members
from stripeseal._connection import create_pool
from stripeseal._transport import Request
from stripeseal.zarr import StripesealStore


@pytest.mark.parametrize("data", [io.BytesIO(b"content"), iter([b"content"]), None, "content", 7])
def test_put_rejects_content_other_than_bytes(client: Client, data: Any) -> None:
    with pytest.raises(TypeError, match="expected bytes"):
        client.put("tile", data)
    assert list(client.list_keys()) == []


def test_response_truncated_at_any_byte_is_retried(plain_cluster: Cluster) -> None:
    direct = plain_cluster.create_bucket()
    direct.put("tile", b"0123456789")
    lengths: list[int] = []

    def respond(exchange: Exchange) -> bytes:
        return exchange.forward_request(direct.endpoints[0])[: lengths.pop() if lengths else None]

    with run_proxy(respond) as endpoint:
        client = plain_cluster.connect(direct.bucket, endpoints=endpoint)
        for length in range(140):
            lengths.append(length)
            assert client.get_range("tile", 2, 5) == b"234"
            lengths.append(length)
            assert client.get_size("tile") == 10
            lengths.append(length)
            with pytest.raises(NotFoundError):
                client.get("absent")


def test_range_bounds_of_any_size(client: Client) -> None:
    for content in (b"", b"0123456789"):
        client.put("tile", content)
        for start, end in [(8, 2**65), (2**64, None), (2**64, 2**65), (-(2**64), None), (-1, None)]:
            assert client.get_range("tile", start, end) == content[start:end]
    with pytest.raises(TypeError):
        client.get_range("tile", 5.0, 10)  # type: ignore[arg-type]


def test_upload_sets_content_type_outside_archives(client: Client) -> None:
    tiles = {"overview.png": bytes((4 << 20) + 1), "a//b.JPEG": b"1"}
    client.upload(tiles)
    assert [tile.attributes.get("content-type") for tile in client.get_batch(tiles)] == ["image/png", "image/jpeg"]


@pytest.mark.parametrize("label", ["0.25 µm", "病理", "0.25\N{NO-BREAK SPACE}mm"])
def test_put_stores_non_ascii_metadata(client: Client, label: str) -> None:
    client.put("tile", b"1", headers={"x-amz-meta-label": label})
    assert client.get_batch(["tile"])[0].attributes["x-amz-meta-label"] == label


def test_slow_body_does_not_time_out() -> None:
    chunk_size, chunk_count = 256 << 10, 160

    def receive_slowly(listener: socket.socket) -> int:
        with listener.accept()[0] as caller, caller.makefile("rb") as stream:
            stream.readline()
            http.client.parse_headers(stream)
            size = 0
            for _ in range(chunk_count):
                size += len(stream.read(chunk_size))
                time.sleep(0.05)
            caller.sendall(encode_response(200, b""))
            return size

    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as executor:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, chunk_size)
        received_size = executor.submit(receive_slowly, listener)
        endpoint = f"http://127.0.0.1:{listener.getsockname()[1]}"
        client = Client("bucket", endpoint, access_key="key", secret_key="secret", timeout=5, retry_timeout=0)
        request = Request("PUT", "/bucket/tile", body=bytes(chunk_size * chunk_count))
        assert client._transport.send_request(request, lambda response: response.status) == 200
        assert received_size.result() == len(request.body)


def test_kernel_buffers_little_of_a_body(monkeypatch: pytest.MonkeyPatch) -> None:
    """The time in which a slow link drains the unsent bytes counts against the timeout of the response."""
    monkeypatch.delattr(socket, "TCP_NOTSENT_LOWAT", raising=False)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 10)
        connection: Any = create_pool(f"http://127.0.0.1:{listener.getsockname()[1]}", None, 15, 1)._new_conn()
        connection.connect()
        connection.sock.setblocking(False)
        buffered_size = 0
        with connection.sock, suppress(BlockingIOError):
            while True:
                buffered_size += connection.sock.send(bytes(64 << 10))
    assert buffered_size <= 512 << 10


def test_retry_goes_to_untried_gateway(monkeypatch: pytest.MonkeyPatch) -> None:
    # As with the default options, a failed gateway counts as healthy again before the next attempt has timed out.
    monkeypatch.setattr("stripeseal._transport._AVOIDANCE_SECONDS", 0)
    gateway_count = 4
    tried: list[int] = []

    def respond(index: int, _: Exchange) -> bytes:
        tried.append(index)
        return encode_response(416, b"") if len(tried) == gateway_count else b""

    with ExitStack() as proxies:
        endpoints = [proxies.enter_context(run_proxy(partial(respond, index))) for index in range(gateway_count)]
        for _ in range(10):
            tried.clear()
            Client("bucket", endpoints, access_key="key", secret_key="secret").get_size("tile")
            assert sorted(tried) == list(range(gateway_count))


@pytest.mark.parametrize("skip_missing", [False, True])
def test_batch_read_continues_after_aborted_responses(plain_cluster: Cluster, skip_missing: bool) -> None:
    direct = plain_cluster.create_bucket()
    tiles = generate_slide("slide", 60)
    direct.upload(tiles)
    keys = [name for key in tiles for name in ([key, f"{key}.absent", key] if skip_missing else [key, key])]
    max_size = 50_000
    with run_proxy(lambda exchange: exchange.forward_request(direct.endpoints[0])[:max_size]) as endpoint:
        client = plain_cluster.connect(direct.bucket, endpoints=endpoint, retry_timeout=1)
        received = client.get_batch(keys, skip_missing=skip_missing)
        assert [(tile.key, tile.data) for tile in received] == [(key, tiles[key]) for key in keys if key in tiles]
        max_size = 1000
        with pytest.raises(UnavailableError):
            client.get_batch(tiles)


def test_member_size_comes_from_pax_record() -> None:
    member = tarfile.TarInfo("large")
    member.size = 8 << 30
    header = member.tobuf(tarfile.PAX_FORMAT)
    assert _parse_members(header, []) == (0, len(header) + member.size)


def test_store_rejects_arguments_of_other_types(client: Client) -> None:
    store: Any = StripesealStore(client)
    with pytest.raises(TypeError, match="Unexpected byte_range"):
        asyncio.run(store.get("tile", default_buffer_prototype(), (0, 2)))
    with pytest.raises(TypeError, match="expected a Buffer"):
        asyncio.run(store.set("tile", b"1"))


@pytest.mark.parametrize("index_location", ["start", "end"])
@pytest.mark.parametrize("is_deleted", [False, True])
def test_shard_replaced_after_its_index_was_read_is_an_error(
    plain_cluster: Cluster, index_location: Any, is_deleted: bool
) -> None:
    direct = plain_cluster.create_bucket()
    values = np.array([1, 2, 3], dtype="u1")
    shards: Any = {"shape": (3,), "index_location": index_location}
    writer = zarr.create_array(StripesealStore(direct), data=values, chunks=(1,), shards=shards, compressors=None)

    def respond(exchange: Exchange) -> bytes:
        response = exchange.forward_request(direct.endpoints[0])
        if "Range" in exchange.headers:
            writer[: 3 if is_deleted else 1] = 0  # The fill value removes chunks, and moves the others.
        return response

    with run_proxy(respond) as endpoint:
        reader = zarr.open_array(StripesealStore(plain_cluster.connect(direct.bucket, endpoints=endpoint)))
        with pytest.raises((UnavailableError, ExceptionGroup)) as raised:  # Some releases of Zarr wrap the error.
            reader[1]
        assert "UnavailableError(\"'c/0' was replaced" in repr(raised.value)
        assert reader[1] == (0 if is_deleted else 2)


def test_task_reads_ranges_beyond_the_end_and_after_its_own_write(client: Client) -> None:
    store, prototype = StripesealStore(client), default_buffer_prototype()

    async def check_ranges() -> None:
        for content in (b"0123", b"456789"):
            await store.set("tile", prototype.buffer.from_bytes(content))
            for offset in (1, 99, 2):
                value = await store.get("tile", prototype, OffsetByteRequest(offset))
                assert value is not None and value.to_bytes() == content[offset:]

    asyncio.run(check_ranges())
