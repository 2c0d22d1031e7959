"""Fetches the ticket that stops a write once a later one has started. docs/python.md describes the protocol."""

import json
from collections.abc import Collection, Sequence

from stripeseal._cancellation import Cancellation
from stripeseal._errors import RequestError
from stripeseal._transport import Request, Transport, parse_xml

# It has no fence, so a gateway reports why it rejects a write, and changes no tile.
_EMPTY_TICKET = "AAAA"


def build_ticket_request(bucket: str, call_id: str, keys: Sequence[str], is_large_put: bool = False) -> Request:
    query = {"issue-ticket": call_id} | ({"prepare-puts": ""} if is_large_put else {})
    return Request("POST", f"/{bucket}", query, body=json.dumps(keys, ensure_ascii=False).encode())


def fetch_ticket(
    transport: Transport, endpoint: str, request: Request, cancellations: Collection[Cancellation] = ()
) -> str:
    """Raise RequestError if the keys are in too many shards, or if the gateway has no tickets."""
    try:
        return transport.send_attempt(endpoint, request, parse_xml, cancellations).findtext("Ticket") or _EMPTY_TICKET
    except RequestError as error:
        if str(error).startswith("400 EntityTooLarge:"):
            raise
        if str(error).startswith("501 "):
            raise RequestError(f"{error}; upgrade the gateway {endpoint} to version 2.1 or later") from error
        return _EMPTY_TICKET


def fence_prefix(transport: Transport, bucket: str, prefix: str) -> bool:
    """Stop the puts under `prefix` that have an earlier ticket. A late or repeated request changes no tile.

    Return False if the cluster is below feature level 3.
    """
    request = Request("POST", f"/{bucket}", {"fence-prefix": prefix}, accepted_statuses=[501])
    return transport.send_request(request, lambda response: response.status != 501)
