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
) -> str | None:
    """Return None if the gateway's release has no tickets. Raise RequestError if the keys are in too many shards."""
    try:
        return transport.send_attempt(endpoint, request, parse_xml, cancellations).findtext("Ticket") or _EMPTY_TICKET
    except RequestError as error:
        if str(error).startswith("400 EntityTooLarge:"):
            raise
        return None if str(error).startswith("501 ") else _EMPTY_TICKET


def is_unsupported(error: RequestError) -> bool:
    """Report whether a ticket has reached a gateway of an earlier release."""
    return str(error).startswith("501 ") and '-ticket"' in str(error)
