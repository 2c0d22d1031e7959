"""The first copy of a conditional put makes the condition of any later request of that call fail."""

import hashlib

import pytest
from conftest import Cluster
from proxy import Exchange, encode_response, run_proxy

from stripeseal import NotFoundError, RequestError, UnknownOutcomeError

IF_MATCH = {"If-Match": f'"{hashlib.md5(b"initial").hexdigest()}"'}
IF_ABSENT = {"If-None-Match": "*"}


@pytest.mark.parametrize("size", [1, 9 << 20])
@pytest.mark.parametrize("is_resent", [False, True])
@pytest.mark.parametrize(("headers", "is_deleted"), [(IF_MATCH, False), (IF_MATCH, True), (IF_ABSENT, False)])
def test_applied_put_does_not_fail_its_condition(
    plain_cluster: Cluster, size: int, is_resent: bool, headers: dict[str, str], is_deleted: bool
) -> None:
    direct = plain_cluster.create_bucket()
    if headers is IF_MATCH:
        direct.put("tile", b"initial")
    applied: list[Exchange] = []

    def respond(exchange: Exchange) -> bytes:
        response = exchange.forward_request(direct.endpoints[0])
        if not exchange.is_write or b"<Error>" in response:
            return response
        applied.append(exchange)
        if is_deleted:
            direct.delete_batch(["tile"])
        return exchange.forward_request(direct.endpoints[1]) if is_resent else b""

    with run_proxy(respond) as endpoint:
        plain_cluster.connect(direct.bucket, endpoints=endpoint).put("tile", bytes(size), headers=headers)
    assert len(applied) == 1
    assert [len(tile.data) for tile in direct.get_batch(["tile"], skip_missing=True)] == ([] if is_deleted else [size])


@pytest.mark.parametrize("size", [1, 9 << 20])
def test_failed_condition_is_reported(plain_cluster: Cluster, size: int) -> None:
    client = plain_cluster.create_bucket()
    with pytest.raises(NotFoundError):
        client.put("tile", bytes(size), headers=IF_MATCH)
    client.put("tile", b"other")
    for headers in (IF_MATCH, IF_ABSENT):
        with pytest.raises(RequestError, match=r"^412 "):
            client.put("tile", bytes(size), headers=headers)
    assert client.get("tile") == b"other"


def test_failed_condition_without_resolution_is_unknown_outcome(plain_cluster: Cluster) -> None:
    direct = plain_cluster.create_bucket()
    direct.put("tile", b"other")

    def respond(exchange: Exchange) -> bytes:
        if "resolve-ticket" in exchange.target:
            return encode_response(403, b"")
        return exchange.forward_request(direct.endpoints[0])

    with run_proxy(respond) as endpoint, pytest.raises(UnknownOutcomeError):
        plain_cluster.connect(direct.bucket, endpoints=endpoint).put("tile", b"new", headers=IF_MATCH)
