"""Each call is applied at most once and never after its caller has given up, and its error matches its effect."""

import asyncio
import hashlib
import os
import signal
import threading
import time
from collections.abc import Callable
from typing import Any

import pytest
from conftest import Cluster
from proxy import Exchange, encode_response, run_proxy
from zarr.core.buffer.cpu import Buffer

from stripeseal import Client, RequestError, UnavailableError, UnknownOutcomeError
from stripeseal._transport import Request
from stripeseal.zarr import StripesealStore

LARGE_CONTENT = bytes(5 << 20)
OTHER_KEYS = [f"slide-{number}_files/17/0_0.jpeg" for number in range(20)]
WRITES: dict[str, Callable[[Client], object]] = {
    "put": lambda client: client.put("tile", b"first"),
    "large_put": lambda client: client.put("tile", LARGE_CONTENT),
    "upload": lambda client: client.upload(dict.fromkeys(["tile", *OTHER_KEYS], b"first")),
    "delete": lambda client: client.delete_batch(["tile", *OTHER_KEYS]),
}
VALUE = Buffer.from_bytes(b"zarr")
STORE_WRITES: dict[str, Callable[[StripesealStore], Any]] = {
    "set": lambda store: store.set("array/0", VALUE),
    "set_if_not_exists": lambda store: store.set_if_not_exists("array/1", VALUE),
    "delete": lambda store: store.delete("array/0"),
    "delete_dir": lambda store: store.delete_dir("array"),
}


def encode_error(status: int, code: str) -> bytes:
    return encode_response(status, f"<Error><Code>{code}</Code><Message>injected</Message></Error>".encode())


def gather_calls(calls: list[Any]) -> list[Any]:
    async def wait_for_results() -> list[Any]:
        return await asyncio.gather(*calls, return_exceptions=True)

    return asyncio.run(wait_for_results())


@pytest.mark.parametrize("name", WRITES)
def test_lost_response_does_not_repeat_write(plain_cluster: Cluster, name: str) -> None:
    direct = plain_cluster.create_bucket()
    direct.put("tile", b"initial")
    applied = threading.Event()

    def respond(exchange: Exchange) -> bytes:
        response = exchange.forward_request(direct.endpoints[applied.is_set()])
        if not exchange.is_write or applied.is_set() or b"<Error>" in response:
            return response
        direct.put("tile", b"later")
        applied.set()
        return b""

    with run_proxy(respond) as endpoint:
        WRITES[name](plain_cluster.connect(direct.bucket, endpoints=endpoint))
    assert direct.get("tile") == b"later"


def test_gateway_without_tickets_gets_no_write(plain_cluster: Cluster) -> None:
    exchanges: list[Exchange] = []

    def respond(exchange: Exchange) -> bytes:
        exchanges.append(exchange)
        return encode_error(501, "NotImplemented")

    with run_proxy(respond) as endpoint, pytest.raises(RequestError, match=r"upgrade the gateway .* to version 2\.1"):
        plain_cluster.connect("bucket", endpoints=endpoint).put("tile", b"1")
    assert [each.is_write for each in exchanges] == [False]


@pytest.mark.parametrize("name", WRITES)
def test_lost_request_is_sent_again(plain_cluster: Cluster, name: str) -> None:
    direct = plain_cluster.create_bucket()
    direct.put("tile", b"initial")
    lost: list[Exchange] = []

    def respond(exchange: Exchange) -> bytes:
        if exchange.is_write and not lost:
            lost.append(exchange)
            return b""
        return exchange.forward_request(direct.endpoints[len(lost)])

    with run_proxy(respond) as endpoint:
        WRITES[name](plain_cluster.connect(direct.bucket, endpoints=endpoint))
    expected = {"large_put": [LARGE_CONTENT], "delete": []}.get(name, [b"first"])
    assert [tile.data for tile in direct.get_batch(["tile"], skip_missing=True)] == expected
    direct.put("tile", b"later")
    lost[0].forward_request(direct.endpoints[2])
    assert direct.get("tile") == b"later"


def test_outcome_is_resolved_after_leaders_fail(disposable_cluster: Cluster) -> None:
    endpoints = [disposable_cluster.get_node(index)["s3_endpoint"] for index in (0, 2)]
    direct = disposable_cluster.create_bucket(endpoints=endpoints[1:])
    keys = [f"slide-{number}_files/17/0_0.jpeg" for number in range(100)]
    applied = threading.Event()

    def respond(exchange: Exchange) -> bytes:
        response = exchange.forward_request(endpoints[applied.is_set()])
        if not exchange.is_write or applied.is_set() or b"<Error>" in response:
            return response
        direct.delete_batch(keys)
        for index in (0, 1):
            os.kill(disposable_cluster.get_node(index)["pid"], signal.SIGKILL)
        applied.set()
        return b""

    with run_proxy(respond) as endpoint:
        disposable_cluster.connect(direct.bucket, endpoints=endpoint).upload(dict.fromkeys(keys, b"first"))
    assert list(direct.list_keys()) == []


def test_denial_after_lost_response_is_unknown_outcome(plain_cluster: Cluster) -> None:
    direct = plain_cluster.create_bucket()
    applied = threading.Event()

    def respond(exchange: Exchange) -> bytes:
        if applied.is_set():
            return encode_error(403, "InvalidAccessKeyId")
        response = exchange.forward_request(direct.endpoints[0])
        if not exchange.is_write:
            return response
        applied.set()
        return b""

    with run_proxy(respond) as endpoint, pytest.raises(UnknownOutcomeError, match="InvalidAccessKeyId"):
        plain_cluster.connect(direct.bucket, endpoints=endpoint).put("tile", b"first")


@pytest.mark.parametrize("name", STORE_WRITES)
def test_cancelled_store_write_is_closed_and_not_sent_again(plain_cluster: Cluster, name: str) -> None:
    direct = plain_cluster.create_bucket()
    direct.put("array/0", b"kept")
    held, closed = threading.Event(), threading.Event()

    def respond(exchange: Exchange) -> bytes:
        if not exchange.is_write or held.is_set():
            return exchange.forward_request(direct.endpoints[0])
        held.set()
        exchange.caller.settimeout(20)
        if exchange.caller.recv(1) == b"":
            closed.set()
        return b""

    async def cancel_write(store: StripesealStore) -> None:
        cancelled = asyncio.create_task(STORE_WRITES[name](store))
        awaited = asyncio.create_task(store.set("other", VALUE)) if name == "set" else asyncio.sleep(0)
        assert await asyncio.to_thread(held.wait, 60)
        cancelled.cancel()
        await awaited

    with run_proxy(respond) as endpoint:
        # This also waits for the store's threads.
        asyncio.run(cancel_write(StripesealStore(plain_cluster.connect(direct.bucket, endpoints=endpoint, timeout=60))))
    expected = {"array/0": b"kept"} | ({"other": b"zarr"} if name == "set" else {})
    assert {tile.key: tile.data for tile in direct.scan("")} == expected
    assert closed.is_set()


@pytest.mark.parametrize("is_delete", [False, True])
def test_rejected_keys_do_not_repeat_their_batch(plain_cluster: Cluster, is_delete: bool) -> None:
    direct = plain_cluster.create_bucket()
    direct.upload({"held/0": b"initial", "free/0": b"initial"})
    hold = ["--bucket", direct.bucket, "--prefix", "held/", "--name", direct.bucket, "--reason", "test"]
    plain_cluster.run_command("legal-hold", "set", *hold)
    effects: list[Exchange] = []

    def respond(exchange: Exchange) -> bytes:
        response = exchange.forward_request(direct.endpoints[0])
        if [tile.data for tile in direct.get_batch(["free/0"], skip_missing=True)] != [b"initial"]:
            effects.append(exchange)
            direct.put("free/0", b"initial")
        return response

    with run_proxy(respond) as endpoint:
        store = StripesealStore(plain_cluster.connect(direct.bucket, endpoints=endpoint))
        keys = ["free/0", "held/0", "k" * 2000, "free/1", ""]
        results = gather_calls([store.delete(key) if is_delete else store.set(key, VALUE) for key in keys])
    assert [result and type(result) for result in results] == [None, RequestError, RequestError, None, ValueError]
    assert len(effects) == 1


def test_each_request_of_a_batch_has_its_own_outcome(plain_cluster: Cluster) -> None:
    direct = plain_cluster.create_bucket()
    both_sent = threading.Barrier(2, timeout=60)

    def respond(exchange: Exchange) -> bytes:
        if ("/refused" in exchange.target and exchange.is_write) or "/unknown" in exchange.target:
            both_sent.wait()
            return encode_error(503, "SlowDown") if "/refused" in exchange.target else b""
        return exchange.forward_request(direct.endpoints[0])

    tiles = {"refused": LARGE_CONTENT, "unknown": LARGE_CONTENT, "stored": b"1"}
    with run_proxy(respond) as endpoint:
        client = plain_cluster.connect(direct.bucket, endpoints=endpoint, retry_timeout=0)
        store = StripesealStore(client)
        results = gather_calls([store.set(key, Buffer.from_bytes(data)) for key, data in tiles.items()])
        assert [result and type(result) for result in results] == [UnavailableError, UnknownOutcomeError, None]
        with pytest.raises(UnknownOutcomeError):
            client.upload(tiles)


def test_invalid_tile_does_not_hide_unknown_outcome(plain_cluster: Cluster) -> None:
    direct = plain_cluster.create_bucket()
    with run_proxy(lambda each: b"" if each.is_write else each.forward_request(direct.endpoints[0])) as endpoint:
        client = plain_cluster.connect(direct.bucket, endpoints=endpoint, retry_timeout=0)
        with pytest.raises(UnknownOutcomeError):
            client.upload([("repeated", LARGE_CONTENT), ("repeated", b"1")])


@pytest.mark.parametrize("is_changed", [False, True])
def test_late_copy_of_copy_object_is_not_refused_after_its_key_has_changed(
    plain_cluster: Cluster, is_changed: bool
) -> None:
    """The request has neither a ticket nor a nonce. Its first copy is applied, and then its source changes."""
    direct = plain_cluster.create_bucket()
    direct.put("source", b"first")
    exchanges: list[Exchange] = []

    def respond(exchange: Exchange) -> bytes:
        exchanges.append(exchange)
        return exchange.forward_request(direct.endpoints[0])

    etag = hashlib.md5(b"first").hexdigest()
    headers = {"x-amz-copy-source": f"{direct.bucket}/source", "x-amz-copy-source-if-match": f'"{etag}"'}
    with run_proxy(respond) as endpoint, plain_cluster.connect(direct.bucket, endpoints=endpoint) as client:
        client._transport.send_request(Request("PUT", f"/{direct.bucket}/target", headers=headers), lambda _: None)
    direct.upload({"source": b"second", **({"target": b"second"} if is_changed else {})})
    time.sleep(2)  # A signature that is over 1.1 s old identifies a copy.
    assert not exchanges[-1].forward_request(direct.endpoints[0]).startswith(b"HTTP/1.1 412 ")
