"""A 503 may be the answer to the second copy of a write, whose first copy a proxy has delivered."""

import pytest
from conftest import Cluster
from proxy import Exchange, encode_response, run_proxy

from stripeseal import UnavailableError, UnknownOutcomeError


@pytest.mark.parametrize("key_count", [1, 20])
@pytest.mark.parametrize(
    ("is_applied", "is_resolvable", "expected"),
    [(True, True, None), (True, False, UnknownOutcomeError), (False, True, UnavailableError)],
)
def test_refusal_of_second_copy_does_not_hide_effect(
    plain_cluster: Cluster, key_count: int, is_applied: bool, is_resolvable: bool, expected: type[Exception] | None
) -> None:
    direct = plain_cluster.create_bucket()
    tiles = {f"slide-{index}/0": b"new" for index in range(key_count)}
    direct.upload(dict.fromkeys(tiles, b"initial"))

    def respond(exchange: Exchange) -> bytes:
        if "issue-ticket" in exchange.target or (is_resolvable and "resolve-ticket" in exchange.target):
            return exchange.forward_request(direct.endpoints[0])
        if is_applied and "strict-ticket" in exchange.target:
            exchange.forward_request(direct.endpoints[0])
        return encode_response(503, b"")

    actual = None
    with run_proxy(respond) as endpoint:
        try:
            plain_cluster.connect(direct.bucket, endpoints=endpoint, retry_timeout=0).upload(tiles)
        except (UnavailableError, UnknownOutcomeError) as error:
            actual = type(error)
    assert actual is expected
    assert {tile.data for tile in direct.get_batch(list(tiles))} == {b"new" if is_applied else b"initial"}
