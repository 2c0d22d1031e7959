"""A 503 may be the answer to the second copy of a write, whose first copy a proxy has delivered."""

import os
from itertools import count
from pathlib import Path

import pytest
from conftest import Cluster, run_cluster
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


@pytest.mark.parametrize("key_count", [1, 20])
@pytest.mark.parametrize("is_applied", [False, True])
def test_first_refusal_of_full_cluster_is_resolved(plain_cluster: Cluster, key_count: int, is_applied: bool) -> None:
    direct = plain_cluster.create_bucket()
    tiles = {f"slide-{index}/0": b"new" for index in range(key_count)}
    direct.upload(dict.fromkeys(tiles, b"initial"))
    write_targets: list[str] = []

    def respond(exchange: Exchange) -> bytes:
        if exchange.is_write:
            if is_applied and not write_targets:
                exchange.forward_request(direct.endpoints[0])
            write_targets.append(exchange.target)
            return encode_response(503, b"<Error><Code>SlowDown</Code><Message>cluster is full</Message></Error>")
        # After further attempts with a ticket, the leaders may have forgotten it.
        if write_targets.count(exchange.target.replace("resolve-ticket", "strict-ticket")) > 1:
            return encode_response(500, b"")
        return exchange.forward_request(direct.endpoints[0])

    with run_proxy(respond) as endpoint:
        client = plain_cluster.connect(direct.bucket, endpoints=endpoint, retry_timeout=0.5)
        if is_applied:
            client.upload(tiles)
        else:
            with pytest.raises(UnavailableError, match="cluster is full"):
                client.upload(tiles)
    assert {tile.data for tile in direct.get_batch(list(tiles))} == {b"new" if is_applied else b"initial"}


def test_full_cluster_refuses_with_known_outcome(tmp_path: Path) -> None:
    with run_cluster(tmp_path, "--nodes", "5", "--shards", "1", "--capacity-size", "64MiB") as cluster:
        client = cluster.create_bucket(retry_timeout=2)
        for index in count():
            try:
                client.upload({f"slide/{index}_{column}": os.urandom(100_000) for column in range(150)})
            except UnavailableError as error:
                if "cluster is full" in str(error):
                    break
        # Both are large objects. The first is a member of an archive.
        for size in (4 << 20, 20 << 20):
            with pytest.raises(UnavailableError, match="cluster is full"):
                client.upload({f"slide/large-{index}": bytes(size) for index in range(5)})
