"""Requests go to the node that leads their slide."""

from typing import Any

import pytest
from conftest import generate_slide

from stripeseal import Client
from stripeseal._transport import Transport


def test_requests_of_a_slide_go_to_one_gateway(client: Client, monkeypatch: pytest.MonkeyPatch) -> None:
    endpoints: set[str] = set()
    send_attempt = Transport.send_attempt

    def record_endpoint(transport: Transport, endpoint: str, *arguments: Any) -> Any:
        endpoints.add(endpoint)
        return send_attempt(transport, endpoint, *arguments)

    monkeypatch.setattr(Transport, "send_attempt", record_endpoint)
    leaders: set[str] = set()
    for index in range(12):
        tiles = generate_slide(f"prüf {index}", 4)
        first_key = next(iter(tiles))
        client.put(first_key, b"first")
        endpoints.clear()
        client.upload(tiles)
        assert [client.get(key) for key in tiles] == list(tiles.values())
        assert len(client.get_batch(tiles)) == len(tiles)
        assert len(endpoints) == 1
        leaders |= endpoints
    assert len(leaders) > 1
