"""Creates a bucket at most once: a second creation could undo a deletion that followed the first."""

import secrets

from stripeseal._errors import RefusedError, RetryableError, UnavailableError, UnknownOutcomeError
from stripeseal._ticket import build_ticket_request, fetch_ticket
from stripeseal._transport import Request, Retries, Transport


def create_bucket(transport: Transport, bucket: str) -> None:
    # The creation reports the cause of a rejection.
    lookup = Request("HEAD", f"/{bucket}", accepted_statuses=[400, 403, 404])
    ticket_request = build_ticket_request(bucket, secrets.token_hex(16), [])
    retries, may_be_applied = Retries(transport), False
    while True:
        endpoint, is_sent = retries.choose_endpoint(), False
        try:
            # This also keeps the creation from a gateway that does not answer.
            if transport.send_attempt(endpoint, lookup, lambda response: response.status == 200):
                return
            if may_be_applied:
                raise UnknownOutcomeError(f"bucket {bucket!r} is not found after a creation that may have been applied")
            ticket = fetch_ticket(transport, endpoint, ticket_request)
            is_sent = True
            creation = Request("PUT", f"/{bucket}", {"strict-ticket": ticket}, accepted_statuses=[409])
            transport.send_attempt(endpoint, creation, lambda _: None)
            return
        except RetryableError as error:
            may_be_applied |= is_sent and not isinstance(error, RefusedError)
            if not retries.wait_after_failure():
                error_type = UnknownOutcomeError if may_be_applied else UnavailableError
                raise error_type(retries.describe_timeout(error)) from error
