"""A proxy delivers an attempt after the client has closed its connection."""

import asyncio
import threading
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext, suppress
from pathlib import Path
from unittest import mock
from urllib.parse import parse_qsl

import pytest
from conftest import Cluster, run_cluster
from proxy import Exchange, encode_response, run_proxy
from zarr.core.buffer.cpu import Buffer

from stripeseal import Client, RequestError, StripesealError, UnknownOutcomeError
from stripeseal._ticket import fetch_ticket
from stripeseal._transport import Request
from stripeseal.zarr import StripesealStore


def deliver_with_new_signature(cluster: Cluster, bucket: str, held: Exchange) -> None:
    """The gateway then sees a hold of under a second, however slowly the test runs."""
    path, _, query = held.target.partition("?")
    headers = {name: value for name, value in held.headers.items() if name == "If-None-Match"}
    request = Request(held.method, path, dict(parse_qsl(query)), headers, held.body)
    with cluster.connect(bucket, retry_timeout=2) as client, suppress(StripesealError):
        client._transport.send_request(request, lambda _: None)


@pytest.mark.parametrize("refusal_count", [0, 3])
def test_held_batch_of_cancelled_set_does_not_undo_deletes(plain_cluster: Cluster, refusal_count: int) -> None:
    direct = plain_cluster.create_bucket()
    writes: list[Exchange] = []
    held = threading.Event()

    def respond(exchange: Exchange) -> bytes:
        if not exchange.is_write or held.is_set():
            return exchange.forward_request(direct.endpoints[0])
        writes.append(exchange)
        if len(writes) <= refusal_count:
            return encode_response(503, b"")
        held.set()
        return exchange.caller.recv(1)

    async def cancel_one_set(store: StripesealStore) -> None:
        cancelled, awaited = (asyncio.create_task(store.set(key, Buffer.from_bytes(b"1"))) for key in ("c/0", "c/1"))
        await asyncio.to_thread(held.wait, 60)
        cancelled.cancel()
        await awaited

    with run_proxy(respond) as endpoint:
        asyncio.run(cancel_one_set(StripesealStore(plain_cluster.connect(direct.bucket, endpoints=endpoint))))
    direct.delete_batch(["c/0", "c/1"])
    for _ in range(5):
        deliver_with_new_signature(plain_cluster, direct.bucket, writes[-1])
    assert list(direct.list_keys()) == []


@pytest.mark.parametrize("size", [1, 5 << 20])
@pytest.mark.parametrize("scenario", ["no_retries", "rejected_ticket", "failed_condition"])
def test_held_put_does_not_undo_delete(plain_cluster: Cluster, scenario: str, size: int) -> None:
    direct = plain_cluster.create_bucket()
    direct.upload({"tile": b"initial", "other": b"initial"})
    writes: list[Exchange] = []

    def respond(exchange: Exchange) -> bytes:
        if "issue-ticket" in exchange.target and scenario == "rejected_ticket":
            return encode_response(403, b"")
        if not exchange.is_write or writes:
            return exchange.forward_request(direct.endpoints[0])
        writes.append(exchange)
        return b""

    if_absent = scenario == "failed_condition"
    with run_proxy(respond) as endpoint, nullcontext() if if_absent else pytest.raises(UnknownOutcomeError):
        retry_timeout = {"no_retries": 0, "rejected_ticket": 0.1, "failed_condition": 60}[scenario]
        client = plain_cluster.connect(direct.bucket, endpoints=endpoint, retry_timeout=retry_timeout)
        client.put("tile", bytes(size), if_absent=if_absent)
    direct.delete_batch(["tile"])
    deliver_with_new_signature(plain_cluster, direct.bucket, writes[-1])
    assert list(direct.list_keys()) == ["other"]


def test_refused_write_keeps_its_ticket(plain_cluster: Cluster) -> None:
    direct = plain_cluster.create_bucket()
    targets: list[str] = []

    def respond(exchange: Exchange) -> bytes:
        targets.extend([exchange.target] if exchange.is_write else [])
        is_refused = exchange.is_write and len(targets) == 1
        return encode_response(503, b"") if is_refused else exchange.forward_request(direct.endpoints[0])

    with run_proxy(respond) as endpoint, mock.patch("stripeseal._write.fetch_ticket", wraps=fetch_ticket) as fetch:
        plain_cluster.connect(direct.bucket, endpoints=endpoint).put("tile", b"1")
    assert fetch.call_count == len(targets) - 1


def test_refused_key_keeps_its_ticket_beside_an_outdated_one(plain_cluster: Cluster) -> None:
    direct = plain_cluster.create_bucket()
    messages = {"outdated": "a key has changed since the write ticket was issued", "refused": "overloaded"}
    errors = "".join(
        f"<Error><Key>{key}</Key><Code>SlowDown</Code><Message>{message}</Message></Error>"
        for key, message in messages.items()
    )
    targets: list[str] = []

    def respond(exchange: Exchange) -> bytes:
        if exchange.is_write and b"<Key>refused</Key>" in exchange.body:
            targets.append(exchange.target)
            if len(targets) == 1:
                direct.put("refused", b"a new ticket has another fence")
                return encode_response(200, f"<DeleteResult>{errors}</DeleteResult>".encode())
        return exchange.forward_request(direct.endpoints[0])

    with run_proxy(respond) as endpoint:
        plain_cluster.connect(direct.bucket, endpoints=endpoint).delete_batch(list(messages))
    assert targets[1] == targets[0]


def test_refusals_after_lost_request_are_unknown_outcome(plain_cluster: Cluster) -> None:
    direct = plain_cluster.create_bucket()
    writes: list[Exchange] = []

    def respond(exchange: Exchange) -> bytes:
        if not exchange.is_write:
            return exchange.forward_request(direct.endpoints[0])
        writes.append(exchange)
        return b"" if len(writes) == 1 else encode_response(503, b"")

    with run_proxy(respond) as endpoint, pytest.raises(UnknownOutcomeError):
        plain_cluster.connect(direct.bucket, endpoints=endpoint, retry_timeout=1).put("tile", b"1")


@pytest.mark.parametrize("is_deleted", [False, True])
def test_lost_response_does_not_create_bucket_again(plain_cluster: Cluster, is_deleted: bool) -> None:
    direct = plain_cluster.connect(f"created-once-{int(is_deleted)}")
    creations: list[Exchange] = []

    def respond(exchange: Exchange) -> bytes:
        response = exchange.forward_request(direct.endpoints[0])
        if not exchange.is_write or b"<Error>" in response:
            return response
        creations.append(exchange)
        if is_deleted and len(creations) == 1:
            direct._transport.send_request(Request("DELETE", f"/{direct.bucket}"), lambda _: None)
        return b""

    with run_proxy(respond) as endpoint, pytest.raises(UnknownOutcomeError) if is_deleted else nullcontext():
        plain_cluster.connect(direct.bucket, endpoints=endpoint).create_bucket()
    assert len(creations) == 1


def test_held_creation_does_not_undo_deletion_of_bucket(plain_cluster: Cluster) -> None:
    direct = plain_cluster.connect("held-creation")
    writes: list[Exchange] = []

    def respond(exchange: Exchange) -> bytes:
        if not exchange.is_write:
            return exchange.forward_request(direct.endpoints[0])
        writes.append(exchange)
        return b""

    with run_proxy(respond) as endpoint, pytest.raises(UnknownOutcomeError):
        plain_cluster.connect(direct.bucket, endpoints=endpoint).create_bucket()
    direct.create_bucket()
    direct._transport.send_request(Request("DELETE", f"/{direct.bucket}"), lambda _: None)
    deliver_with_new_signature(plain_cluster, direct.bucket, writes[0])
    with pytest.raises(StripesealError, match="NoSuchBucket"):
        list(direct.list_keys())


def test_lost_upload_of_large_members_is_sent_again(tmp_path: Path) -> None:
    tiles = {f"slide/{index}": bytes([index]) * size for index, size in enumerate([9, 300_000, 9, 300_000, 9])}
    lost: list[Exchange] = []

    def respond(exchange: Exchange) -> bytes:
        if exchange.is_write and not lost:
            lost.append(exchange)
            return b""
        return exchange.forward_request(direct.endpoints[0])

    with run_cluster(tmp_path, "--chunk-size", "128KiB") as cluster, run_proxy(respond) as endpoint:
        direct = cluster.create_bucket()
        cluster.connect(direct.bucket, endpoints=endpoint).upload(tiles)
        assert {tile.key: tile.data for tile in direct.scan("")} == tiles


@contextmanager
def run_gateway(client: Client, has_fence: bool) -> Iterator[str]:
    """Without `has_fence`, the gateway answers as one of version 2.1 does."""

    def respond(exchange: Exchange) -> bytes:
        is_unsupported = "fence-prefix" in exchange.target and not has_fence
        return encode_response(501, b"") if is_unsupported else exchange.forward_request(client.endpoints[0])

    with run_proxy(respond) as endpoint:
        yield endpoint


@pytest.mark.parametrize(("key", "size"), [("a/c/0", 1), ("a/c/0", 5 << 20), ("a/new/c/0", 1)])
@pytest.mark.parametrize("is_other_process", [False, True])
@pytest.mark.parametrize("is_cancelled", [False, True])
def test_held_set_does_not_outlive_delete_dir(
    plain_cluster: Cluster, is_cancelled: bool, is_other_process: bool, key: str, size: int
) -> None:
    direct = plain_cluster.create_bucket()
    direct.put("a/c/other", b"1")
    writes: list[Exchange] = []
    held = threading.Event()

    def respond(exchange: Exchange) -> bytes:
        if not exchange.is_write:
            return b"" if writes else exchange.forward_request(direct.endpoints[0])
        writes.append(exchange)
        held.set()
        return exchange.caller.recv(1) if is_cancelled else b""

    async def fail_set_and_delete(store: StripesealStore) -> None:
        task = asyncio.create_task(store.set(key, Buffer.from_bytes(bytes(size))))
        await asyncio.to_thread(held.wait, 60)
        if is_cancelled:
            task.cancel()
        with pytest.raises(asyncio.CancelledError if is_cancelled else UnknownOutcomeError):
            await task
        with (
            mock.patch("stripeseal.zarr._unsettled_sets", {}) if is_other_process else nullcontext(),
            run_gateway(direct, has_fence=is_other_process) as endpoint,
        ):
            await StripesealStore(plain_cluster.connect(direct.bucket, endpoints=endpoint)).delete_dir("a")

    with run_proxy(respond) as endpoint:
        client = plain_cluster.connect(direct.bucket, endpoints=endpoint, retry_timeout=2)
        asyncio.run(fail_set_and_delete(StripesealStore(client)))
    deliver_with_new_signature(plain_cluster, direct.bucket, writes[0])
    assert list(direct.list_keys()) == []


def test_resent_requests_of_delete_dir_keep_later_sets(plain_cluster: Cluster) -> None:
    direct = plain_cluster.create_bucket()
    direct.put("a/c/0", b"initial")
    exchanges: list[Exchange] = []

    def respond(exchange: Exchange) -> bytes:
        exchanges.append(exchange)
        response = exchange.forward_request(direct.endpoints[0])
        return b"" if len(exchanges) == 1 else response

    with run_proxy(respond) as endpoint:
        asyncio.run(StripesealStore(plain_cluster.connect(direct.bucket, endpoints=endpoint)).delete_dir("a"))
    assert list(direct.list_keys()) == []
    tiles = {"a/c/0": b"later", "a/c/1": b"later"}
    direct.upload(tiles)
    for exchange in exchanges:
        deliver_with_new_signature(plain_cluster, direct.bucket, exchange)
    assert {tile.key: tile.data for tile in direct.scan("")} == tiles


def test_delete_dir_keeps_tiles_under_legal_hold(plain_cluster: Cluster) -> None:
    direct = plain_cluster.create_bucket()
    direct.put("a/c/0", b"initial")
    hold = ["--bucket", direct.bucket, "--prefix", "a/", "--name", direct.bucket, "--reason", "test"]
    plain_cluster.run_command("legal-hold", "set", *hold)
    with pytest.raises(RequestError, match="legal hold"):
        asyncio.run(StripesealStore(direct).delete_dir("a"))
    assert direct.get("a/c/0") == b"initial"


def test_denied_delete_dir_names_set_that_it_cannot_stop(plain_cluster: Cluster) -> None:
    direct = plain_cluster.create_bucket()
    variables = plain_cluster.run_command("credential", "create", "--verbs", "read,list,write").split()
    keys = dict(zip(["access_key", "secret_key"], [each.partition("=")[2] for each in variables], strict=True))
    store = StripesealStore(plain_cluster.connect(direct.bucket, **keys))

    def respond(exchange: Exchange) -> bytes:
        return b"" if exchange.method == "PUT" else exchange.forward_request(direct.endpoints[0])

    asyncio.run(store.delete_dir("a"))
    with run_proxy(respond) as endpoint, pytest.raises(UnknownOutcomeError):
        client = plain_cluster.connect(direct.bucket, endpoints=endpoint, retry_timeout=0, **keys)
        asyncio.run(StripesealStore(client).set("a/zarr.json", Buffer.from_bytes(b"1")))
    with (
        run_gateway(direct, has_fence=False) as endpoint,
        pytest.raises(RequestError, match=r"(?s)AccessDenied.*failed set of 'a/zarr.json'"),
    ):
        asyncio.run(StripesealStore(plain_cluster.connect(direct.bucket, endpoints=endpoint, **keys)).delete_dir("a"))
    asyncio.run(store.delete_dir("a"))
