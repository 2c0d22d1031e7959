"""Applies the mutations of one request at most once. docs/python.md describes the protocol."""

import json
import re
import secrets
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass, replace

from urllib3 import BaseHTTPResponse

from stripeseal._cancellation import Cancellation
from stripeseal._errors import (
    CancelledWriteError,
    RefusedError,
    RequestError,
    RetryableError,
    StripesealError,
    UnavailableError,
    UnknownOutcomeError,
)
from stripeseal._transport import Request, Retries, Transport, parse_xml

_PARTIAL_ARCHIVE_PATTERN = re.compile(r"\([1-9]\d* tiles of the archive were stored\)$")
# A key that others keep changing would make the gateway refuse every request with a strict ticket.
_MAX_STRICT_REFUSAL_COUNT = 3
# A ticket expires while a proxy buffers a slow request body, and so would that of each further attempt.
_MAX_STRICT_REFUSAL_SECONDS = 10

# The error of each key that has one.
Failures = dict[str, StripesealError]


@dataclass(frozen=True, slots=True)
class Mutation:
    """A put or a delete of one key."""

    key: str
    data: bytes
    cancellation: Cancellation


@dataclass(frozen=True)
class Write:
    """Mutations with distinct keys that fit one request."""

    bucket: str
    mutations: Sequence[Mutation]
    # Both take a subsequence of `mutations`. A failure is a RequestError, a RefusedError or a RetryableError.
    build_request: Callable[[Sequence[Mutation]], Request]
    parse_failures: Callable[[Sequence[Mutation], BaseHTTPResponse], Failures] = lambda *_: {}


def send_write(transport: Transport, write: Write, *, isolate_rejections: bool = False) -> Failures:
    """Return the error of each mutation that is not known to be applied.

    With `isolate_rejections`, a request that one of its keys gets rejected as a whole is divided.
    """
    return _WriteCall(transport, write, isolate_rejections).run_attempts()


def send_single_write(transport: Transport, write: Write) -> int:
    """Return the number of mutations, or raise the most severe of their errors."""
    failures = send_write(transport, write)
    if not failures:
        return len(write.mutations)
    error, applied_count = max(failures.values(), key=_is_unknown_outcome), len(write.mutations) - len(failures)
    if not applied_count:
        raise error
    error_type = RequestError if isinstance(error, RequestError) else UnknownOutcomeError
    raise error_type(f"{error} ({applied_count} other keys of the request were changed)")


def send_writes(transport: Transport, writes: Iterable[Write], concurrency: int, cancellation: Cancellation) -> int:
    """Run send_single_write concurrently until one fails. `cancellation` is that of all the mutations."""
    futures: list[Future[int]] = []
    running: set[Future[int]] = set()
    with ThreadPoolExecutor(concurrency, thread_name_prefix="stripeseal") as executor:
        try:
            for write in writes:
                done, running = wait(running, None if len(running) == concurrency else 0, FIRST_COMPLETED)
                if any(future.exception() for future in done):
                    break
                futures.append(executor.submit(send_single_write, transport, write))
                running.add(futures[-1])
            wait(running)
        except Exception:
            wait(running)  # After an error of `writes`, the earlier requests still get a known outcome.
            raise
        finally:
            cancellation.cancel()  # Requests are still running after KeyboardInterrupt.
    if errors := [error for future in futures if (error := future.exception())]:
        raise max(errors, key=_is_unknown_outcome)
    return sum(future.result() for future in futures)


class _WriteCall:
    def __init__(self, transport: Transport, write: Write, isolate_rejections: bool) -> None:
        self._transport, self._write, self._isolate_rejections = transport, write, isolate_rejections
        self._call_id = secrets.token_hex(16)
        self._retries = Retries(transport)
        self._refusal_count = 0
        # A proxy may still deliver an attempt of these keys.
        self._unanswered_keys: set[str] = set()

    def run_attempts(self) -> Failures:
        """Send a mutation again only while each of its attempts is known to have had no effect."""
        failures: Failures = {}
        pending = self._write.mutations
        while True:
            failures |= {each.key: CancelledWriteError() for each in pending if each.cancellation.is_cancelled}
            pending = [each for each in pending if each.key not in failures]
            errors = self._send_mutations(pending) if pending else {}
            failures |= {key: error for key, error in errors.items() if not isinstance(error, RefusedError)}
            pending = [each for each in pending if isinstance(errors.get(each.key), RefusedError)]
            if not pending:
                return failures
            if not self._retries.wait_after_failure():
                return failures | {each.key: self._convert_refusal(each.key, errors[each.key]) for each in pending}

    def _convert_refusal(self, key: str, error: StripesealError) -> StripesealError:
        error_type = UnknownOutcomeError if key in self._unanswered_keys else UnavailableError
        return error_type(self._retries.describe_timeout(error))

    def _send_mutations(self, mutations: Sequence[Mutation]) -> Failures:
        """Return failures that are a RequestError, a RefusedError or an UnknownOutcomeError."""
        endpoint = self._retries.choose_endpoint()
        try:
            ticket = self._fetch_ticket(endpoint, mutations)
        except RetryableError as error:
            return _fail_all(mutations, RefusedError(error))
        request = self._write.build_request(mutations)
        parameter = "strict-ticket" if self._is_strict() else "write-ticket"
        sent_at = time.monotonic()
        try:
            errors = self._send_request(endpoint, request, {parameter: ticket} if ticket else {}, mutations, mutations)
        except RetryableError as error:
            errors = _fail_all(mutations, error)
        except RequestError as error:
            if _PARTIAL_ARCHIVE_PATTERN.search(str(error)):
                errors = _fail_all(mutations, RetryableError(error))
            elif ticket and _is_unsupported(error):
                return _fail_all(mutations, RefusedError(error))
            elif self._isolate_rejections and len(mutations) > 1:
                middle = len(mutations) // 2
                return self._send_mutations(mutations[:middle]) | self._send_mutations(mutations[middle:])
            else:
                return _fail_all(mutations, error)
        if any(isinstance(error, RefusedError) for error in errors.values()):
            is_slow = time.monotonic() - sent_at > _MAX_STRICT_REFUSAL_SECONDS
            self._refusal_count += _MAX_STRICT_REFUSAL_COUNT if is_slow else 1
        self._unanswered_keys.update(key for key, error in errors.items() if _is_ambiguous(error))
        if ticket:
            self._resolve_outcomes(request, ticket, mutations, errors)
        return {
            key: UnknownOutcomeError(f"the write may have been applied: {error}") if _is_ambiguous(error) else error
            for key, error in errors.items()
        }

    def _is_strict(self) -> bool:
        return self._refusal_count < _MAX_STRICT_REFUSAL_COUNT and self._transport.retry_timeout > 0

    def _fetch_ticket(self, endpoint: str, mutations: Sequence[Mutation]) -> str | None:
        if len(mutations) == 1 and self._transport.retry_timeout <= 0:
            return None  # There is no time to resolve an outcome, and the status is the result of the only key.
        body = json.dumps([each.key for each in mutations], ensure_ascii=False).encode()
        request = Request("POST", f"/{self._write.bucket}", {"issue-ticket": self._call_id}, body=body)
        try:
            document = self._transport.send_attempt(endpoint, request, parse_xml, _get_cancellations(mutations))
        except RequestError:
            # The gateway's release has no tickets, the keys are in too many shards, or the write will be rejected too.
            return None
        return document.findtext("Ticket")

    def _resolve_outcomes(self, request: Request, ticket: str, mutations: Sequence[Mutation], errors: Failures) -> None:
        """Remove each ambiguous error of an applied mutation, and make that of any other a RefusedError."""
        while True:
            unknown = [
                each for each in mutations if _is_ambiguous(errors.get(each.key)) and not each.cancellation.is_cancelled
            ]
            if not unknown or not self._retries.wait_after_failure():
                return
            endpoint = self._retries.choose_endpoint()
            try:
                answers = self._send_request(endpoint, request, {"resolve-ticket": ticket}, mutations, unknown)
            except RetryableError:
                continue
            except RequestError as error:
                if _is_unsupported(error):
                    continue
                answers = _fail_all(mutations, error)
            for key in (each.key for each in unknown):
                if key not in answers:
                    del errors[key]
                elif _is_not_applied(answers[key]):
                    errors[key] = RefusedError(errors[key])
                elif isinstance(answers[key], RequestError):
                    errors[key] = UnknownOutcomeError(f"the write may have been applied before {answers[key]}")

    def _send_request(
        self,
        endpoint: str,
        request: Request,
        query: Mapping[str, str],
        mutations: Sequence[Mutation],
        awaited: Sequence[Mutation],
    ) -> Failures:
        """Send the `request` of `mutations`. The cancellation of any of `awaited` closes its connection."""
        return self._transport.send_attempt(
            endpoint,
            replace(request, query={**request.query, **query}),
            lambda response: self._write.parse_failures(mutations, response),
            _get_cancellations(awaited),
        )


def _get_cancellations(mutations: Sequence[Mutation]) -> set[Cancellation]:
    return {each.cancellation for each in mutations}


def _fail_all(mutations: Sequence[Mutation], error: StripesealError) -> Failures:
    return {each.key: error for each in mutations}


def _is_unknown_outcome(error: BaseException) -> bool:
    return isinstance(error, UnknownOutcomeError)


def _is_ambiguous(error: StripesealError | None) -> bool:
    return isinstance(error, RetryableError) and not isinstance(error, RefusedError)


def _is_not_applied(error: StripesealError) -> bool:
    return str(error)[len("409 ") :].startswith("WriteNotApplied:")


def _is_unsupported(error: RequestError) -> bool:
    """Report whether a ticket has reached a gateway of an earlier release."""
    return str(error).startswith("501 ") and '-ticket"' in str(error)
