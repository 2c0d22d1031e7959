"""A link damages the content of a large object on its way from the gateway."""

import random
import re

import pytest
from conftest import Cluster
from proxy import Exchange, run_proxy

from stripeseal import Client
from stripeseal._transport import Request

MIN_PART_SIZE = 5 << 20


def upload_parts(client: Client, key: str, parts: list[bytes]) -> None:
    def send_request(method: str, query: dict[str, str], body: bytes = b"") -> tuple[str, bytes]:
        request = Request(method, f"/{client.bucket}/{key}", query, body=body)
        return client._transport.send_request(request, lambda reply: (reply.headers.get("ETag", ""), reply.data))

    upload = {"uploadId": re.findall(r"<UploadId>(\w+)<", send_request("POST", {"uploads": ""})[1].decode())[0]}
    elements = ""
    for number, part in enumerate(parts, 1):
        etag, _ = send_request("PUT", {**upload, "partNumber": str(number)}, part)
        elements += f"<Part><PartNumber>{number}</PartNumber><ETag>{etag}</ETag></Part>"
    send_request("POST", upload, f"<CompleteMultipartUpload>{elements}</CompleteMultipartUpload>".encode())


@pytest.mark.parametrize(
    "sizes",
    [[], [2 << 20], [MIN_PART_SIZE, MIN_PART_SIZE, 1], [MIN_PART_SIZE, MIN_PART_SIZE + 1, 1]],
    ids=["put", "one-part", "equal-parts", "unequal-parts"],
)
def test_damaged_large_object_is_read_again(plain_cluster: Cluster, sizes: list[int]) -> None:
    parts = [random.Random(index).randbytes(size) for index, size in enumerate(sizes or [2 << 20])]
    content, response_count = b"".join(parts), 0

    def damage_every_other_response(exchange: Exchange) -> bytes:
        nonlocal response_count
        response = bytearray(exchange.forward_request(writer.endpoints[0]))
        if len(response) > len(content):
            response_count += 1
            response[len(response) // 2] ^= response_count % 2
        return bytes(response)

    with plain_cluster.create_bucket() as writer, run_proxy(damage_every_other_response) as endpoint:
        if sizes:
            upload_parts(writer, "large", parts)
        else:
            writer.put("large", content)
        transport = writer._transport
        with Client(
            writer.bucket, [endpoint], access_key=transport.access_key, secret_key=transport.secret_key
        ) as reader:
            assert reader.get("large") == content
            assert reader.get_batch(["large"])[0].data == content
    assert response_count == 4
