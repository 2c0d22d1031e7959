import hashlib
import json
import os
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import partial
from itertools import islice
from pathlib import Path
from typing import Any, Self
from urllib.parse import unquote
from xml.etree import ElementTree
from xml.sax.saxutils import escape

from urllib3 import BaseHTTPResponse

from stripeseal._archive import END_MARKER, Tile, encode_member, is_member_name, parse_archive
from stripeseal._concurrency import map_ordered
from stripeseal._errors import RequestError, RetryableError
from stripeseal._transport import Request, Transport, normalize_endpoint

_MAX_READ_KEY_COUNT = 1024
_READ_REQUEST_SIZE = 8 << 20
_MAX_CHUNK_SIZE = 4 << 20
_MAX_DELETE_KEY_COUNT = 1000
# The gateway verifies an archive of up to this size before it stores any tile.
_MAX_ARCHIVE_SIZE = 32 << 20
_MAX_MEMBER_SIZE = 4 << 20


def _parse_xml(response: BaseHTTPResponse) -> ElementTree.Element:
    try:
        return ElementTree.fromstring(response.data)
    except ElementTree.ParseError as error:
        raise RetryableError(f"the response is not XML: {error}") from error


def _parse_json(response: BaseHTTPResponse) -> Any:
    try:
        return json.loads(response.data)
    except ValueError as error:
        raise RetryableError(f"the response is not JSON: {error}") from error


def _split_keys(keys: Iterable[str], get_count: Callable[[], int]) -> Iterator[list[str]]:
    if isinstance(keys, str):
        raise TypeError("keys must be an iterable of keys, not one str")
    remaining = iter(keys)
    return iter(lambda: list(islice(remaining, get_count())), [])


def split_run(run: Iterable[tuple[str, int]], size: int) -> Iterator[tuple[list[str], int]]:
    """Divide (key, size) pairs into ranges of about `size` bytes. Yield the keys and the size of each."""
    keys: list[str] = []
    total_size = 0
    for key, tile_size in run:
        keys.append(key)
        total_size += tile_size
        if total_size >= size or len(keys) == _MAX_READ_KEY_COUNT:
            yield keys, total_size
            keys, total_size = [], 0
    if keys:
        yield keys, total_size


class Client:
    """A connection to one bucket. It can be shared by threads, inherited by a fork, and pickled with its secret key."""

    def __init__(
        self,
        bucket: str,
        endpoints: str | Sequence[str] | None = None,
        *,
        access_key: str | None = None,
        secret_key: str | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        concurrency: int = 4,
        timeout: float = 15,
        retry_timeout: float = 60,
    ) -> None:
        """Make no request yet.

        Args:
            bucket: The name of the bucket.
            endpoints: The gateways' URLs, as a sequence or separated by commas. The default is AWS_ENDPOINT_URL.
            access_key: The default is AWS_ACCESS_KEY_ID.
            secret_key: The default is AWS_SECRET_ACCESS_KEY.
            ca_file: The CA certificate for https. The default is AWS_CA_BUNDLE, or else the system's.
            concurrency: The requests that one call has in flight.
            timeout: The seconds without a byte from a gateway after which another is tried.
            retry_timeout: The seconds after which a failing request is not retried.
        """
        if not bucket or "/" in bucket:
            raise ValueError(f"bucket {bucket!r} is empty or contains a slash")
        if concurrency < 1:
            raise ValueError(f"concurrency is {concurrency}, expected at least 1")
        if endpoints is None:
            endpoints = os.environ.get("AWS_ENDPOINT_URL")
        access_key = access_key or os.environ.get("AWS_ACCESS_KEY_ID")
        secret_key = secret_key or os.environ.get("AWS_SECRET_ACCESS_KEY")
        if not (endpoints and access_key and secret_key):
            raise ValueError(
                "pass endpoints, access_key and secret_key, "
                "or set AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY"
            )
        urls = [normalize_endpoint(url) for url in (endpoints.split(",") if isinstance(endpoints, str) else endpoints)]
        ca_path = os.fspath(ca_file) if ca_file else os.environ.get("AWS_CA_BUNDLE")
        if ca_path and not os.path.isfile(ca_path):
            raise FileNotFoundError(f"ca_file {ca_path!r} does not exist")
        self.bucket = bucket
        self.endpoints = tuple(urls)
        self.concurrency = concurrency
        # The keys of a read request follow the size of the last tiles.
        self._read_key_count = _MAX_READ_KEY_COUNT // 4
        self._transport = Transport(urls, access_key, secret_key, ca_path, timeout, retry_timeout)

    @classmethod
    def from_cluster_directory(cls, directory: str | os.PathLike[str], bucket: str, **options: Any) -> Self:
        """Connect to the local cluster of `stripeseal cluster up --dir directory`."""
        cluster = json.loads(Path(directory, "cluster.json").read_text())
        endpoints = [node["s3_endpoint"] for node in cluster["nodes"]]
        defaults = {"endpoints": endpoints, "access_key": cluster["access_key"], "secret_key": cluster["secret_key"]}
        if endpoints[0].startswith("https:"):
            defaults["ca_file"] = Path(directory, "tls", "ca.crt")
        return cls(bucket, **(defaults | options))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Close this process's connections. A later call opens new ones."""
        self._transport.close()

    def create_bucket(self) -> None:
        """Create the bucket, unless it exists."""
        request = Request("PUT", f"/{self.bucket}", is_write=True, accepted_statuses=[409])
        self._transport.send_request(request, lambda _: None)

    def get(self, key: str) -> bytes:
        """Return the content of one tile, or raise NotFoundError."""

        def verify_content(response: BaseHTTPResponse) -> bytes:
            # The ETag of a multipart object has a part count, and is not the MD5 of its content.
            etag = response.headers.get("ETag", "").strip('"')
            if "-" not in etag and hashlib.md5(response.data, usedforsecurity=False).hexdigest() != etag:
                raise RetryableError(f"the content of {key!r} does not match its ETag")
            return response.data

        return self._transport.send_request(Request("GET", self._get_path(key)), verify_content)

    def get_range(self, key: str, start: int, end: int | None = None) -> bytes:
        """Return content[start:end], or raise NotFoundError. A negative `start` without `end` selects a suffix."""
        if end is not None and not 0 <= start <= end:
            raise ValueError(f"start is {start} and end is {end}, expected 0 <= start <= end")
        byte_range = str(start) if start < 0 else f"{start}-{'' if end is None else max(end - 1, start)}"
        request = Request("GET", self._get_path(key), headers={"Range": f"bytes={byte_range}"}, accepted_statuses=[416])
        return self._transport.send_request(
            request, lambda reply: b"" if reply.status == 416 or start == end else reply.data
        )

    def get_size(self, key: str) -> int:
        """Return the size of a tile, or raise NotFoundError."""
        # The response to a HEAD has no body that tells a missing key from a missing bucket.
        request = Request("GET", self._get_path(key), headers={"Range": "bytes=0-0"}, accepted_statuses=[416])
        return self._transport.send_request(
            request, lambda response: int(response.headers.get("Content-Range", "/0").rpartition("/")[2])
        )

    def get_batch(self, keys: Iterable[str], *, skip_missing: bool = False) -> list[Tile]:
        """Return the tiles of `keys` in order. A missing one raises NotFoundError, or is left out with `skip_missing`."""
        return list(self.iterate_batch(keys, skip_missing=skip_missing))

    def iterate_batch(self, keys: Iterable[str], *, skip_missing: bool = False) -> Iterator[Tile]:
        """Like get_batch, but hold only the tiles of the requests in flight."""
        return self._read_groups(_split_keys(keys, lambda: self._read_key_count), skip_missing)

    def scan(self, prefix: str) -> Iterator[Tile]:
        """Yield each tile whose key starts with `prefix` once, in storage order."""
        groups = (
            keys
            for page in self._list_storage_pages(prefix)
            for keys, _ in split_run((pair for run in page for pair in run), _READ_REQUEST_SIZE)
        )
        return self._read_groups(groups, skip_missing=True)

    def list_storage_order(self, prefix: str) -> Iterator[list[tuple[str, int]]]:
        """Yield the (key, size) pairs of each segment that has tiles under `prefix`, by offset."""
        for page in self._list_storage_pages(prefix):
            yield from page

    def list_keys(self, prefix: str = "", *, delimiter: str = "") -> Iterator[str]:
        """Yield keys in byte order. Those with `delimiter` after `prefix` are folded into their common prefix."""
        query = {"list-type": "2", "encoding-type": "url", "prefix": prefix, "delimiter": delimiter}
        while True:
            page = self._transport.send_request(Request("GET", f"/{self.bucket}", query), _parse_xml)
            elements = page.findall("{*}Contents/{*}Key") + page.findall("{*}CommonPrefixes/{*}Prefix")
            yield from sorted(unquote(element.text or "") for element in elements)
            token = page.findtext("{*}NextContinuationToken")
            if not token:
                return
            query["continuation-token"] = token

    def put(self, key: str, data: bytes, *, headers: Mapping[str, str] | None = None, if_absent: bool = False) -> None:
        """Store one tile with `headers` as its attributes. With `if_absent`, an existing tile is kept."""
        all_headers = {**(headers or {}), **({"If-None-Match": "*"} if if_absent else {})}
        request = Request("PUT", self._get_path(key), {}, all_headers, data, True, [412] if if_absent else [])
        self._transport.send_request(request, lambda _: None)

    def upload(self, tiles: Mapping[str, bytes] | Iterable[tuple[str, bytes]]) -> int:
        """Store (key, content) pairs with distinct keys by direct seal, and return their number.

        The gateway verifies a SHA-256 before it stores anything. The upload is not atomic, and can be repeated.
        """
        requests = self._plan_upload(tiles.items() if isinstance(tiles, Mapping) else tiles)
        return sum(map_ordered(self._send_upload, requests, self.concurrency))

    def delete_batch(self, keys: Iterable[str]) -> None:
        """Delete tiles. A missing one succeeds."""
        for _ in map_ordered(self._delete_group, _split_keys(keys, lambda: _MAX_DELETE_KEY_COUNT), self.concurrency):
            pass

    def _get_path(self, key: str) -> str:
        if not key:
            raise ValueError("key is empty")
        return f"/{self.bucket}/{key}"

    def _list_storage_pages(self, prefix: str) -> Iterator[list[list[tuple[str, int]]]]:
        query = {"archive": "keys"}
        while True:
            page = self._transport.send_request(Request("GET", f"/{self.bucket}/{prefix}", query), _parse_json)
            yield [list(zip(run["keys"], run["sizes"], strict=True)) for run in page["runs"]]
            if "next_start_after" not in page:
                return
            query["start-after"] = page["next_start_after"]

    def _read_groups(self, groups: Iterable[list[str]], skip_missing: bool) -> Iterator[Tile]:
        for tiles in map_ordered(partial(self._read_group, skip_missing=skip_missing), groups, self.concurrency):
            yield from tiles

    def _read_group(self, keys: list[str], skip_missing: bool) -> list[Tile]:
        def decode_tiles(response: BaseHTTPResponse) -> list[Tile]:
            tiles = parse_archive(response.stream(_MAX_CHUNK_SIZE, decode_content=False))
            names, remaining = [tile.key for tile in tiles], iter(keys)
            if names != keys and not (skip_missing and all(name in remaining for name in names)):
                raise RetryableError("the members of the archive are not the requested keys")
            return tiles

        query = {"archive": "tar", "missing": "skip"} if skip_missing else {"archive": "tar"}
        body = json.dumps(keys, ensure_ascii=False).encode()
        request = Request("POST", f"/{self.bucket}", query, body=body, is_streamed=True)
        tiles = self._transport.send_request(request, decode_tiles)
        total_size = sum(len(tile.data) for tile in tiles)
        self._read_key_count = max(min(_READ_REQUEST_SIZE * len(keys) // (total_size + 1), _MAX_READ_KEY_COUNT), 1)
        return tiles

    def _plan_upload(self, tiles: Iterable[tuple[str, bytes]]) -> Iterator[tuple[Request, int]]:
        """Yield each request with its number of tiles."""
        seen_keys: set[str] = set()
        members: list[bytes] = []
        archive_size = len(END_MARKER)

        def build_archive() -> tuple[Request, int]:
            body = b"".join([*members, END_MARKER])
            return Request("PUT", f"/{self.bucket}", {"extract": "tar"}, body=body, is_write=True), len(members)

        for key, data in tiles:
            if key in seen_keys:
                raise ValueError(f"key {key!r} occurs twice in the upload")
            if not isinstance(data, bytes | bytearray):
                raise TypeError(f"the content of {key!r} is {type(data).__name__}, expected bytes")
            seen_keys.add(key)
            if len(data) > _MAX_MEMBER_SIZE or not is_member_name(key):
                yield Request("PUT", self._get_path(key), body=bytes(data), is_write=True), 1
                continue
            member = encode_member(key, data)
            if archive_size + len(member) > _MAX_ARCHIVE_SIZE:
                yield build_archive()
                members, archive_size = [], len(END_MARKER)
            members.append(member)
            archive_size += len(member)
        if members:
            yield build_archive()

    def _send_upload(self, upload: tuple[Request, int]) -> int:
        request, tile_count = upload
        self._transport.send_request(request, lambda _: None)
        return tile_count

    def _delete_group(self, keys: list[str]) -> None:
        # XML cannot hold most control characters.
        for key in (key for key in keys if not key.isprintable()):
            self._transport.send_request(Request("DELETE", self._get_path(key), is_write=True), lambda _: None)
        objects = "".join(f"<Object><Key>{escape(key)}</Key></Object>" for key in keys if key.isprintable())
        if not objects:
            return

        def check_errors(response: BaseHTTPResponse) -> None:
            for error in _parse_xml(response).findall("{*}Error"):
                code = error.findtext("{*}Code")
                is_transient = code in ("InternalError", "ServiceUnavailable", "SlowDown")
                error_type = RetryableError if is_transient else RequestError
                raise error_type(f"200 {code}: key {error.findtext('{*}Key')!r}: {error.findtext('{*}Message')}")

        body = f"<Delete><Quiet>true</Quiet>{objects}</Delete>".encode()
        request = Request("POST", f"/{self.bucket}", {"delete": ""}, body=body, is_write=True)
        self._transport.send_request(request, check_errors)
