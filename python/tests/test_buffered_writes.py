"""A write succeeds although its ticket becomes old or outdated on the way to the gateway."""

import time

from conftest import Cluster
from proxy import Exchange, encode_response, run_proxy

# A leader refuses a fence after at most 20 s of other writes.
BUFFERING_SECONDS = 22


def test_buffered_put_succeeds_on_busy_shard(plain_cluster: Cluster) -> None:
    direct = plain_cluster.create_bucket()
    direct.put("other", b"1")

    def respond(exchange: Exchange) -> bytes:
        deadline = time.monotonic() + BUFFERING_SECONDS
        while exchange.is_write and time.monotonic() < deadline:
            direct.put("other", b"1")
            time.sleep(0.2)
        return exchange.forward_request(direct.endpoints[0])

    with run_proxy(respond) as endpoint:
        plain_cluster.connect(direct.bucket, endpoints=endpoint, timeout=60, retry_timeout=10).put("tile", b"1")
    assert direct.get("tile") == b"1"


def test_first_writes_of_directories_need_no_retry_timeout(disposable_cluster: Cluster) -> None:
    client = disposable_cluster.connect(disposable_cluster.create_bucket().bucket, retry_timeout=0)
    keys = [f"slide-{number}/tile" for number in range(10)]
    for key in keys:
        client.put(key, b"1")
    assert list(client.list_keys()) == keys


def test_upload_isolates_contended_key(plain_cluster: Cluster) -> None:
    direct = plain_cluster.create_bucket()
    tiles = {f"slide/{number}": b"uploaded" for number in range(20)}

    def respond(exchange: Exchange) -> bytes:
        if exchange.is_write and b"slide/7" in exchange.body and exchange.body.count(b"uploaded") > 1:
            direct.put("slide/7", b"concurrent")
        return exchange.forward_request(direct.endpoints[0])

    with run_proxy(respond) as endpoint:
        plain_cluster.connect(direct.bucket, endpoints=endpoint).upload(tiles)
    assert {tile.key: tile.data for tile in direct.scan("")} == tiles


def test_keys_of_too_many_shards_get_several_tickets(plain_cluster: Cluster) -> None:
    direct = plain_cluster.create_bucket()
    keys = [f"slide-{number}/tile" for number in range(9)]
    targets: list[str] = []

    def respond(exchange: Exchange) -> bytes:
        if "issue-ticket" in exchange.target and exchange.body.count(b"tile") > 3:
            return encode_response(400, b"<Error><Code>EntityTooLarge</Code></Error>")
        targets.extend([exchange.target] if exchange.is_write else [])
        return exchange.forward_request(direct.endpoints[0])

    with run_proxy(respond) as endpoint:
        plain_cluster.connect(direct.bucket, endpoints=endpoint).upload(dict.fromkeys(keys, b"1"))
    assert list(direct.list_keys()) == keys
    assert all("strict-ticket" in target for target in targets)


def test_large_put_in_new_directory_is_sent_once(disposable_cluster: Cluster) -> None:
    direct = disposable_cluster.create_bucket()
    targets: list[str] = []

    def respond(exchange: Exchange) -> bytes:
        targets.extend([exchange.target] if exchange.is_write else [])
        return exchange.forward_request(direct.endpoints[0])

    with run_proxy(respond) as endpoint:
        disposable_cluster.connect(direct.bucket, endpoints=endpoint).put("case/slide.svs", bytes(5 << 20))
    assert (len(targets), direct.get_size("case/slide.svs")) == (1, 5 << 20)
