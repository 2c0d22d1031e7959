"""Signed requests to a set of gateways, with retries."""

import os
import random
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, TypeVar
from urllib.parse import quote, urlencode
from xml.etree import ElementTree

import urllib3
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from stripeseal._errors import NotFoundError, RequestError, RetryableError, UnavailableError, UnknownOutcomeError

Result = TypeVar("Result")

_CONNECT_TIMEOUT_SECONDS = 3.0
# A gateway that failed is avoided for this long, unless all have.
_AVOIDANCE_SECONDS = 10.0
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
    is_write: bool = False
    # Error statuses that the caller's `decode` handles.
    accepted_statuses: Sequence[int] = ()
    # If set, `decode` reads the body.
    is_streamed: bool = False


def normalize_endpoint(endpoint: str) -> str:
    url = urllib3.util.parse_url(endpoint.strip())
    if url.scheme not in ("http", "https") or not url.host or url.auth or url.request_uri != "/":
        raise ValueError(f"endpoint {endpoint!r} is not of the form http[s]://HOST[:PORT]")
    return f"{url.scheme}://{url.netloc}"


def _describe_error(response: urllib3.BaseHTTPResponse) -> str:
    try:
        document = ElementTree.fromstring(response.data)
    except ElementTree.ParseError:
        return f"{response.status} {response.reason}"
    return f"{response.status} {document.findtext('Code')}: {document.findtext('Message')}"


@dataclass
class Transport:
    endpoints: Sequence[str]
    access_key: str
    secret_key: str = field(repr=False)
    ca_file: str | None
    timeout: float
    retry_timeout: float
    # A forked process makes its own connections. It leaves the parent's pools alone, since their locks may be held.
    _pools: dict[tuple[int, str], urllib3.HTTPConnectionPool] = field(default_factory=dict, repr=False)
    _failure_times: dict[str, float] = field(default_factory=dict, repr=False)

    def __getstate__(self) -> dict[str, Any]:
        return {**self.__dict__, "_pools": {}, "_failure_times": {}}

    def close(self) -> None:
        for endpoint in self.endpoints:
            pool = self._pools.pop((os.getpid(), endpoint), None)
            if pool is not None:
                pool.close()

    def send_request(self, request: Request, decode: Callable[[urllib3.BaseHTTPResponse], Result]) -> Result:
        """Return decode(response). Outages and damaged responses are retried on other gateways."""
        deadline = time.monotonic() + self.retry_timeout
        backoff, may_be_applied = _MIN_BACKOFF_SECONDS, False
        while True:
            endpoint = self._choose_endpoint()
            try:
                response = self._send_once(endpoint, request)
                try:
                    if response.status < 300 or response.status in request.accepted_statuses:
                        return decode(response)
                    failure = _describe_error(response)
                finally:
                    # A connection has returned to its pool if its response was read to the end. This closes any other.
                    response.close()
                if failure.startswith("404 NoSuchKey:"):
                    raise NotFoundError(failure)
                if (
                    response.status not in (500, 502, _REFUSED_STATUS, 504)
                    and "400 RequestTimeout:" not in failure[:20]
                ):
                    raise RequestError(failure)
                may_be_applied |= response.status != _REFUSED_STATUS
            except (urllib3.exceptions.HTTPError, RetryableError) as error:
                failure = f"{type(error).__name__}: {error}"
                if "CERTIFICATE_VERIFY_FAILED" in failure:
                    raise RequestError(
                        f"the certificate of {endpoint} is not trusted; check ca_file: {error}"
                    ) from error
                may_be_applied |= not isinstance(error, urllib3.exceptions.ConnectTimeoutError)
            self._failure_times[endpoint] = time.monotonic()
            if time.monotonic() >= deadline:
                error_type = UnknownOutcomeError if request.is_write and may_be_applied else UnavailableError
                raise error_type(f"{request.method} failed for {self.retry_timeout} s, last on {endpoint}: {failure}")
            time.sleep(_random.uniform(0, backoff))
            backoff = min(2 * backoff, _MAX_BACKOFF_SECONDS)

    def _choose_endpoint(self) -> str:
        oldest_time = time.monotonic() - _AVOIDANCE_SECONDS
        healthy = [each for each in self.endpoints if self._failure_times.get(each, oldest_time) <= oldest_time]
        return _random.choice(healthy or self.endpoints)

    def _get_pool(self, endpoint: str) -> urllib3.HTTPConnectionPool:
        pool_key = (os.getpid(), endpoint)
        if pool_key not in self._pools:
            options: dict[str, Any] = {"ca_certs": self.ca_file} if endpoint.startswith("https:") else {}
            timeout = urllib3.Timeout(connect=min(self.timeout, _CONNECT_TIMEOUT_SECONDS), read=self.timeout)
            pool = urllib3.connection_from_url(endpoint, maxsize=_MAX_IDLE_CONNECTION_COUNT, timeout=timeout, **options)
            self._pools.setdefault(pool_key, pool)
        return self._pools[pool_key]

    def _send_once(self, endpoint: str, request: Request) -> urllib3.BaseHTTPResponse:
        """Sign each attempt anew: the gateway refuses a write whose signature predates the key's last change."""
        target = quote(request.path, safe="/~")
        if request.query:
            target += "?" + urlencode(request.query, quote_via=quote)
        signed = AWSRequest(request.method, endpoint + target, dict(request.headers), request.body)
        S3SigV4Auth(Credentials(self.access_key, self.secret_key), "s3", "us-east-1").add_auth(signed)
        return self._get_pool(endpoint).urlopen(
            request.method,
            target,
            body=None if request.method in ("GET", "HEAD") else request.body,
            headers=dict(signed.headers.items()),
            retries=False,
            redirect=False,
            decode_content=False,
            preload_content=not request.is_streamed,
        )
