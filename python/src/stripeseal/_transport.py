"""Signed requests to a set of gateways, with retries."""

import json
import math
import os
import random
import time
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, field
from functools import lru_cache
from typing import Any, TypeVar
from urllib.parse import quote, urlencode
from xml.etree import ElementTree

import urllib3
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from stripeseal._cancellation import Cancellation
from stripeseal._connection import create_pool, request_cancellations
from stripeseal._errors import (
    CursorExpiredError,
    NotFoundError,
    RefusedError,
    RequestError,
    RetryableError,
    UnavailableError,
)
from stripeseal._leaders import LOCATE_HEADER, Leaders, encode_key

Result = TypeVar("Result")

# A gateway that failed is avoided for this long, unless all have.
_AVOIDANCE_SECONDS = 10.0
# After a slow failure, such as a timeout, it is avoided for this multiple of the attempt's duration.
_AVOIDANCE_FACTOR = 4
_MAX_AVOIDANCE_SECONDS = 120.0
_MAX_SHARED_STATE_COUNT = 8
_MIN_BACKOFF_SECONDS = 0.02
_MAX_BACKOFF_SECONDS = 1.0
_MAX_IDLE_CONNECTION_COUNT = 32
_REFUSED_STATUS = 503
# Unlike the module's generator, this is independent of the application's seed and differs after a fork.
_random = random.SystemRandom()


@dataclass(frozen=True)
class Request:
    method: str
    path: str
    query: Mapping[str, str] = field(default_factory=dict)
    headers: Mapping[str, str] = field(default_factory=dict)
    body: bytes = b""
    # Error statuses that the caller's `decode` handles.
    accepted_statuses: Sequence[int] = ()
    # If set, `decode` reads the body.
    is_streamed: bool = False
    # A key of the slide whose leader should get the request.
    slide_key: str | None = None


def normalize_endpoint(endpoint: str) -> str:
    url = urllib3.util.parse_url(endpoint.strip())
    if url.scheme not in ("http", "https") or not url.host or url.auth or url.request_uri != "/":
        raise ValueError(f"endpoint {endpoint!r} is not of the form http[s]://HOST[:PORT]")
    return f"{url.scheme}://{url.netloc}"


def parse_xml(response: urllib3.BaseHTTPResponse) -> ElementTree.Element:
    try:
        return ElementTree.fromstring(response.data)
    except ElementTree.ParseError as error:
        raise RetryableError(f"the response is not XML: {error}") from error


def parse_json(response: urllib3.BaseHTTPResponse) -> Any:
    try:
        return json.loads(response.data)
    except ValueError as error:
        raise RetryableError(f"the response is not JSON: {error}") from error


def _describe_error(response: urllib3.BaseHTTPResponse) -> str:
    try:
        document = ElementTree.fromstring(response.data)
    except ElementTree.ParseError:
        return f"{response.status} {response.reason}"
    return f"{response.status} {document.findtext('Code')}: {document.findtext('Message')}"


def _convert_error(response: urllib3.BaseHTTPResponse) -> RequestError | RetryableError:
    failure = _describe_error(response)
    if failure.startswith("404 NoSuchKey:"):
        return NotFoundError(failure)
    if failure.startswith("410 CursorExpired:"):
        return CursorExpiredError(failure)
    if response.status == _REFUSED_STATUS:
        return RefusedError(failure)
    # http.client takes the end of the stream for the end of the headers.
    is_truncated = not response.data and not response.headers.get("Content-Length")
    if is_truncated or response.status in (500, 502, 504) or failure.startswith("400 RequestTimeout:"):
        return RetryableError(failure)
    return RequestError(failure)


class _Signer(S3SigV4Auth):
    def _header_value(self, value: str) -> str:
        """Fold only ASCII whitespace, as the gateway does."""
        return b" ".join(value.encode().split()).decode()


@dataclass
class _GatewayState:
    # A forked process makes its own connections. It leaves the parent's pools alone, since their locks may be held.
    pools: dict[tuple[int, str], urllib3.HTTPConnectionPool] = field(default_factory=dict)
    avoidance_deadlines: dict[str, float] = field(default_factory=dict)
    leaders: Leaders = field(default_factory=Leaders)


@lru_cache(_MAX_SHARED_STATE_COUNT)
def _get_shared_state(*_settings: object) -> _GatewayState:
    return _GatewayState()


@dataclass
class Transport:
    endpoints: Sequence[str]
    access_key: str
    secret_key: str = field(repr=False)
    ca_file: str | None
    timeout: float
    retry_timeout: float
    _state: _GatewayState = field(default_factory=_GatewayState, repr=False)

    def __getstate__(self) -> dict[str, Any]:
        return {**self.__dict__, "_state": None}

    def __setstate__(self, attributes: dict[str, Any]) -> None:
        """The copies in one process share their state, because dask.distributed unpickles one for each task."""
        self.__dict__.update(attributes)
        self._state = _get_shared_state(tuple(self.endpoints), self.ca_file, self.timeout)

    def close(self) -> None:
        for endpoint in self.endpoints:
            pool = self._state.pools.pop((os.getpid(), endpoint), None)
            if pool is not None:
                pool.close()

    def send_request(self, request: Request, decode: Callable[[urllib3.BaseHTTPResponse], Result]) -> Result:
        """Return decode(response) of a read. Outages and damaged responses are retried on other gateways."""
        retries = Retries(self)
        while True:
            try:
                return self.send_attempt(retries.choose_endpoint(request.slide_key), request, decode)
            except RetryableError as error:
                if not retries.wait_after_failure():
                    raise UnavailableError(retries.describe_timeout(error)) from error

    def send_attempt(
        self,
        endpoint: str,
        request: Request,
        decode: Callable[[urllib3.BaseHTTPResponse], Result],
        cancellations: Collection[Cancellation] = (),
    ) -> Result:
        """Return decode(response), or raise RequestError or RetryableError."""
        token = request_cancellations.set(cancellations)
        try:
            response = self._send_once(endpoint, request)
            if request.slide_key is not None:
                self._state.leaders.record_response(request.slide_key, response.headers)
            try:
                if response.status < 300 or response.status in request.accepted_statuses:
                    return decode(response)
                raise _convert_error(response)
            finally:
                # A connection has returned to its pool if its response was read to the end. This closes any other.
                response.close()
        except urllib3.exceptions.HTTPError as error:
            failure = f"{type(error).__name__}: {error}"
            if "CERTIFICATE_VERIFY_FAILED" in failure:
                raise RequestError(f"the certificate of {endpoint} is not trusted; check ca_file: {error}") from error
            is_unsent = isinstance(error, urllib3.exceptions.ConnectTimeoutError)
            raise (RefusedError if is_unsent else RetryableError)(failure) from error
        finally:
            request_cancellations.reset(token)

    def record_failure(self, endpoint: str, attempt_seconds: float) -> None:
        seconds = min(max(_AVOIDANCE_FACTOR * attempt_seconds, _AVOIDANCE_SECONDS), _MAX_AVOIDANCE_SECONDS)
        self._state.avoidance_deadlines[endpoint] = time.monotonic() + seconds

    def choose_endpoint(self, candidates: Sequence[str], slide_key: str | None) -> str:
        now = time.monotonic()
        healthy = [each for each in candidates if self._state.avoidance_deadlines.get(each, now) <= now]
        leader = self._state.leaders.find_endpoint(slide_key)
        return leader if leader is not None and leader in healthy else _random.choice(healthy or candidates)

    def _get_pool(self, endpoint: str) -> urllib3.HTTPConnectionPool:
        pool_key = (os.getpid(), endpoint)
        if pool_key not in self._state.pools:
            pool = create_pool(endpoint, self.ca_file, self.timeout, _MAX_IDLE_CONNECTION_COUNT)
            self._state.pools.setdefault(pool_key, pool)
        return self._state.pools[pool_key]

    def _send_once(self, endpoint: str, request: Request) -> urllib3.BaseHTTPResponse:
        """Sign each attempt anew: the gateway refuses a write whose signature predates the key's last change."""
        target = quote(request.path, safe="/~")
        if request.query:
            target += "?" + urlencode(request.query, quote_via=quote)
        signed = AWSRequest(request.method, endpoint + target, dict(request.headers), request.body)
        if request.slide_key is not None and len(self.endpoints) > 1:
            signed.headers[LOCATE_HEADER] = encode_key(request.slide_key)
        _Signer(Credentials(self.access_key, self.secret_key), "s3", "us-east-1").add_auth(signed)
        # The signature is of UTF-8, and http.client would send a str as Latin-1.
        headers: dict[str, Any] = {name.title(): value.encode() for name, value in signed.headers.items()}
        return self._get_pool(endpoint).urlopen(
            request.method,
            target,
            body=None if request.method in ("GET", "HEAD") else request.body,
            headers=headers,
            retries=False,
            redirect=False,
            decode_content=False,
            preload_content=not request.is_streamed,
        )


class Retries:
    """The attempts of one request. Each goes to a gateway that has failed it least often."""

    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._failure_counts = dict.fromkeys(transport.endpoints, 0)
        self._endpoint, self._attempt_start_time = "", time.monotonic()
        self.restart_timeout()

    def restart_timeout(self) -> None:
        """Count `retry_timeout` from the next failure."""
        self._deadline, self._backoff = math.inf, _MIN_BACKOFF_SECONDS

    def choose_endpoint(self, slide_key: str | None = None) -> str:
        min_count = min(self._failure_counts.values())
        candidates = [endpoint for endpoint, count in self._failure_counts.items() if count == min_count]
        self._endpoint = self._transport.choose_endpoint(candidates, slide_key)
        self._attempt_start_time = time.monotonic()
        return self._endpoint

    def wait_after_failure(self) -> bool:
        """Record a failure of the last chosen endpoint, and back off. Return False once `retry_timeout` has passed."""
        self._failure_counts[self._endpoint] += 1
        now = time.monotonic()
        self._transport.record_failure(self._endpoint, now - self._attempt_start_time)
        self._deadline = min(self._deadline, now + self._transport.retry_timeout)
        if now >= self._deadline:
            return False
        time.sleep(_random.uniform(0, self._backoff))
        self._backoff = min(2 * self._backoff, _MAX_BACKOFF_SECONDS)
        return True

    def describe_timeout(self, error: Exception) -> str:
        return f"the request failed for {self._transport.retry_timeout} s, last on {self._endpoint}: {error}"
