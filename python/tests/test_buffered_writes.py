"""A proxy buffers a slow request body, so the request's ticket has expired when it reaches the gateway."""

import time

from conftest import Cluster
from proxy import Exchange, encode_response, run_proxy

# A leader keeps the history of changes for 10 s.
BUFFERING_SECONDS = 11


def test_slow_refusal_ends_strict_attempts(plain_cluster: Cluster) -> None:
    direct = plain_cluster.create_bucket()

    def respond(exchange: Exchange) -> bytes:
        if "strict-ticket" not in exchange.target:
            return exchange.forward_request(direct.endpoints[0])
        time.sleep(BUFFERING_SECONDS)
        return encode_response(503, b"")

    with run_proxy(respond) as endpoint:
        plain_cluster.connect(direct.bucket, endpoints=endpoint, timeout=60, retry_timeout=10).put("tile", b"1")
    assert direct.get("tile") == b"1"
