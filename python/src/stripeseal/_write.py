"""Applies the mutations of one request at most once. docs/python.md describes the protocol."""

import re
import secrets
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait
from dataclasses import dataclass, replace

from urllib3 import BaseHTTPResponse

from stripeseal._cancellation import Cancellation
from stripeseal._concurrency import run_executor
from stripeseal._errors import (
    CancelledWriteError,
    NotFoundError,
    RefusedError,
    RequestError,
    RetryableError,
    StripesealError,
    UnavailableError,
    UnknownOutcomeError,
)
from stripeseal._leaders import find_common_key
from stripeseal._ticket import build_ticket_request, fetch_ticket
from stripeseal._transport import Request, Retries, Transport

_PARTIAL_ARCHIVE_PATTERN = re.compile(r"\([1-9]\d* tiles of the archive were stored\)$")
# A healthy shard can outdate a ticket, as for its first new directory. These refusals do not count as failures.
_MAX_TICKET_RENEWAL_COUNT = 3
# From this size on, a longer ticket request costs less than such a refusal.
_LARGE_PUT_SIZE = 1 << 20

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
    with run_executor(concurrency) as executor:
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
            if not any(_is_unknown_outcome(future.exception()) for future in futures):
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
        # A refusal may be that of a copy which a proxy has resent. The same ticket finds the effect of the first.
        self._open_tickets: dict[str, str] = {}
        # The requests that a gateway has refused for overload or an outage, by ticket and keys.
        self._refused_requests: dict[tuple[str, ...], Sequence[Mutation]] = {}
        # A proxy may still deliver an attempt of these keys.
        self._unanswered_keys: set[str] = set()

    def run_attempts(self) -> Failures:
        """Send a mutation again only while each of its attempts is known to have had no effect."""
        failures: Failures = {}
        pending = self._write.mutations
        max_key_count, renewal_count = len(pending), 0
        while True:
            failures |= {each.key: CancelledWriteError() for each in pending if each.cancellation.is_cancelled}
            pending = [each for each in pending if each.key not in failures]
            if not pending:
                return failures
            ticket = self._open_tickets.get(pending[0].key)
            sent = [each for each in pending if self._open_tickets.get(each.key) == ticket][:max_key_count]
            sent_keys = {each.key for each in sent}
            unsent = [each for each in pending if each.key not in sent_keys]
            errors = self._send_mutations(sent)
            failures |= {key: error for key, error in errors.items() if not isinstance(error, RefusedError)}
            refused = [each for each in sent if isinstance(errors.get(each.key), RefusedError)]
            pending = refused + unsent
            is_outdated = all(_is_outdated(errors[each.key]) for each in refused)
            if not refused:
                max_key_count *= 2
                self._retries.restart_timeout()
            elif is_outdated and renewal_count < _MAX_TICKET_RENEWAL_COUNT:
                renewal_count += 1
            elif not self._retries.wait_after_failure():
                errors |= _fail_all(unsent, errors[refused[0].key])
                applied_keys, unresolved_keys = self._resolve_refusals({each.key for each in pending})
                self._unanswered_keys |= unresolved_keys
                pending = [each for each in pending if each.key not in applied_keys]
                return failures | {each.key: self._convert_refusal(each.key, errors[each.key]) for each in pending}
            elif is_outdated:
                # A shard orders the writers of a contended key only if that is their request's only key.
                max_key_count = max(len(refused) // 4, 1)

    def _resolve_refusals(self, keys: set[str]) -> tuple[set[str], set[str]]:
        """Return the `keys` that an earlier copy of a refused request has changed, and those that it may have.

        An outage that precedes the call gives outdated tickets, which change nothing and need no resolution.
        """
        applied_keys: set[str] = set()
        stopped_keys: set[str] = set()
        unresolved_keys: set[str] = set()
        for (ticket, *_), mutations in self._refused_requests.items():
            awaited = [each for each in mutations if each.key in keys and self._open_tickets.get(each.key) == ticket]
            if all(each.key in self._unanswered_keys for each in awaited):
                continue
            request = self._write.build_request(mutations)
            try:
                answers = self._send_resolution(self._retries.choose_endpoint(), request, ticket, mutations, awaited)
            except (RequestError, RetryableError) as error:
                answers = _fail_all(mutations, error)
            for key in (each.key for each in awaited):
                if key not in answers:
                    applied_keys.add(key)
                else:
                    (stopped_keys if _is_not_applied(answers[key]) else unresolved_keys).add(key)
            keys = keys - applied_keys
        for key in stopped_keys - unresolved_keys:
            del self._open_tickets[key]
        return applied_keys, unresolved_keys

    def _convert_refusal(self, key: str, error: StripesealError) -> StripesealError:
        error_type = UnknownOutcomeError if key in self._unanswered_keys else UnavailableError
        return error_type(self._retries.describe_timeout(error))

    def _send_mutations(self, mutations: Sequence[Mutation]) -> Failures:
        """Return failures that are a RequestError, a RefusedError or an UnknownOutcomeError."""
        keys = [each.key for each in mutations]
        request = replace(self._write.build_request(mutations), slide_key=find_common_key(keys))
        endpoint = self._retries.choose_endpoint(request.slide_key)
        is_large_put = request.method == "PUT" and len(request.body) >= _LARGE_PUT_SIZE
        ticket_request = build_ticket_request(self._write.bucket, self._call_id, keys, is_large_put)
        ticket = self._open_tickets.get(keys[0])
        try:
            ticket = ticket or fetch_ticket(self._transport, endpoint, ticket_request, _get_cancellations(mutations))
            for guard in {each.cancellation.guard for each in mutations if each.cancellation.guard}:
                guard.confirm_write(self._transport.timeout)
        except RetryableError as error:
            return _fail_all(mutations, RefusedError(error))
        except RequestError as error:
            return self._send_halves(mutations) if len(mutations) > 1 else _fail_all(mutations, error)
        try:
            errors = self._send_request(endpoint, request, {"strict-ticket": ticket}, mutations, mutations)
        except RetryableError as error:
            errors = _fail_all(mutations, error)
        except RequestError as error:
            if _PARTIAL_ARCHIVE_PATTERN.search(str(error)):
                errors = _fail_all(mutations, RetryableError(error))
            elif _is_failed_condition(error):
                return self._verify_failed_condition(endpoint, request, ticket, mutations, error)
            elif self._isolate_rejections and len(mutations) > 1:
                return self._send_halves(mutations)
            else:
                return _fail_all(mutations, error)
        self._unanswered_keys.update(key for key, error in errors.items() if _is_ambiguous(error))
        for key, failure in errors.items():
            if isinstance(failure, RefusedError) and not _is_outdated(failure):
                self._open_tickets[key] = ticket
            else:
                self._open_tickets.pop(key, None)
        if any(_may_hide_earlier_copy(failure) for failure in errors.values()):
            self._refused_requests[(ticket, *keys)] = mutations
        self._resolve_outcomes(request, ticket, mutations, errors)
        # A cluster stays full for longer than its leaders remember a ticket, so this cannot wait for the last attempt.
        if full_keys := {key for key, failure in errors.items() if _is_full(failure)}:
            applied_keys, _ = self._resolve_refusals(full_keys)
            errors = {key: failure for key, failure in errors.items() if key not in applied_keys}
        return {
            key: UnknownOutcomeError(f"the write may have been applied: {error}") if _is_ambiguous(error) else error
            for key, error in errors.items()
        }

    def _send_halves(self, mutations: Sequence[Mutation]) -> Failures:
        middle = len(mutations) // 2
        return self._send_mutations(mutations[:middle]) | self._send_mutations(mutations[middle:])

    def _verify_failed_condition(
        self, endpoint: str, request: Request, ticket: str, mutations: Sequence[Mutation], failure: RequestError
    ) -> Failures:
        """Ask whether the condition has failed for a second copy of `request`, which a proxy has resent."""
        while True:
            try:
                return self._send_resolution(endpoint, request, ticket, mutations, mutations)
            except (RequestError, RetryableError) as error:
                if _is_not_applied(error) or _is_failed_condition(error):
                    return _fail_all(mutations, failure)
                if isinstance(error, RequestError) or not self._retries.wait_after_failure():
                    message = f"the write may have been applied before {failure}; its resolution failed: {error}"
                    return _fail_all(mutations, UnknownOutcomeError(message))
            endpoint = self._retries.choose_endpoint()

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
                answers = self._send_resolution(endpoint, request, ticket, mutations, unknown)
            except RetryableError:
                continue
            except RequestError as error:
                answers = _fail_all(mutations, error)
            for key in (each.key for each in unknown):
                if key not in answers:
                    del errors[key]
                elif _is_not_applied(answers[key]):
                    errors[key] = RefusedError(errors[key])
                elif isinstance(answers[key], RequestError):
                    errors[key] = UnknownOutcomeError(f"the write may have been applied before {answers[key]}")

    def _send_resolution(
        self, endpoint: str, request: Request, ticket: str, mutations: Sequence[Mutation], awaited: Sequence[Mutation]
    ) -> Failures:
        if any(name.lower() in ("if-match", "if-none-match") for name in request.headers):
            # The gateway would check the condition itself. The request ID of a put has neither it nor the content.
            request = replace(request, headers={}, body=b"")
        return self._send_request(endpoint, request, {"resolve-ticket": ticket}, mutations, awaited)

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


def _is_unknown_outcome(error: BaseException | None) -> bool:
    return isinstance(error, UnknownOutcomeError)


def _is_ambiguous(error: StripesealError | None) -> bool:
    return isinstance(error, RetryableError) and not isinstance(error, RefusedError)


def _is_outdated(error: StripesealError) -> bool:
    return "since the write ticket was issued" in str(error)


def _may_hide_earlier_copy(error: StripesealError) -> bool:
    return isinstance(error, RefusedError) and str(error)[:3].isdigit() and not _is_outdated(error)


def _is_full(error: StripesealError) -> bool:
    return _may_hide_earlier_copy(error) and "cluster is full" in str(error)


def _is_failed_condition(error: StripesealError) -> bool:
    return isinstance(error, NotFoundError) or str(error).startswith("412 ")


def _is_not_applied(error: StripesealError) -> bool:
    return str(error)[len("409 ") :].startswith("WriteNotApplied:")
