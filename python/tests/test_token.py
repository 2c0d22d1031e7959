import json

import pytest
import urllib3
from conftest import Cluster

from stripeseal import sign_token


@pytest.mark.parametrize("subject", ["", "é" * 100])
def test_gateway_accepts_token(plain_cluster: Cluster, subject: str) -> None:
    keys = json.loads((plain_cluster.directory / "cluster.json").read_text())
    bucket = f"tokens-{len(subject)}"
    with plain_cluster.connect(bucket) as client:
        client.create_bucket()
        client.upload([("S1.dzi", b"a"), ("S10.dzi", b"b")])
    query = sign_token(bucket, "S1", access_key=keys["access_key"], secret_key=keys["secret_key"], subject=subject)
    url = f"{plain_cluster.get_node(0)['s3_endpoint']}/{bucket}"
    assert urllib3.request("GET", f"{url}/S1.dzi?{query}", timeout=30).data == b"a"
    assert urllib3.request("GET", f"{url}/S10.dzi?{query}", timeout=30).status == 403


def test_empty_prefix_is_refused() -> None:
    with pytest.raises(ValueError, match="whole_bucket"):
        sign_token("slides", "", access_key="a", secret_key="b")
