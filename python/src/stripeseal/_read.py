"""Read requests, and the checks of their responses."""

import json
import operator
import re
from functools import partial

from urllib3 import BaseHTTPResponse

from stripeseal._archive import Tile, parse_archive
from stripeseal._errors import RetryableError, UnavailableError
from stripeseal._etag import verify_etag
from stripeseal._leaders import find_common_key
from stripeseal._transport import Request, Retries, Transport

_CONTENT_RANGE_PATTERN = re.compile(r"bytes (\d+)-(\d+)/(\d+)")
# Above the size of any object. The gateway ignores a Range whose numbers overflow.
_MAX_OFFSET = 1 << 62
_MIN_RETRY_KEY_COUNT = 16
_MAX_CHUNK_SIZE = 4 << 20


def verify_content(transport: Transport, path: str, response: BaseHTTPResponse) -> bytes:
    verify_etag(transport, path, response.data, response.headers.get("ETag", "").strip('"'))
    if not response.data and not response.headers.get("Content-Length"):
        raise RetryableError("the response ends within its headers")
    return response.data


def _parse_content_range(response: BaseHTTPResponse) -> tuple[int, int, int]:
    """Return the start and the end of the body within the tile, and the size of the tile."""
    header = response.headers.get("Content-Range", "")
    match = _CONTENT_RANGE_PATTERN.fullmatch(header)
    if not match or int(match[2]) + 1 - int(match[1]) != len(response.data):
        raise RetryableError(f"the response has {len(response.data)} bytes and the Content-Range {header!r}")
    return int(match[1]), int(match[2]) + 1, int(match[3])


def read_range(transport: Transport, path: str, start: int, end: int | None) -> tuple[bytes, str | None]:
    """Return content[start:end], and the ETag of the content unless the range is beyond its end."""
    start, end = operator.index(start), None if end is None else operator.index(end)
    if end is not None and not 0 <= start <= end:
        raise ValueError(f"start is {start} and end is {end}, expected 0 <= start <= end")

    def select_content(response: BaseHTTPResponse) -> bytes:
        if response.status == 416 or start == end:
            return b""
        if response.status != 206:
            return verify_content(transport, path, response)[start:end]
        actual_start, actual_end, size = _parse_content_range(response)
        if (actual_start, actual_end) != slice(start, end).indices(size)[:2]:
            raise RetryableError(f"the response has the bytes {actual_start}:{actual_end}, expected {start}:{end}")
        return response.data

    first = max(min(start, _MAX_OFFSET), -_MAX_OFFSET)
    last = "" if end is None else max(min(end - 1, _MAX_OFFSET), first)
    headers = {"Range": f"bytes={first}" if first < 0 else f"bytes={first}-{last}"}
    request = Request("GET", path, headers=headers, accepted_statuses=[416])
    return transport.send_request(request, lambda response: (select_content(response), response.headers.get("ETag")))


def read_size(transport: Transport, path: str) -> int:
    def parse_size(response: BaseHTTPResponse) -> int:
        if response.status == 416:
            return 0
        if response.status == 206:
            return _parse_content_range(response)[2]
        return len(verify_content(transport, path, response))

    # The response to a HEAD has no body that tells a missing key from a missing bucket.
    request = Request("GET", path, headers={"Range": "bytes=0-0"}, accepted_statuses=[416])
    return transport.send_request(request, parse_size)


def read_tiles(transport: Transport, bucket: str, keys: list[str], skip_missing: bool) -> list[Tile]:
    """Read `keys` as archives. A retry keeps the tiles that have arrived, and asks for fewer at a time.

    Under a read rate, the tiles of a response that is discarded or aborted could otherwise use up the rate.
    """
    query = {"archive": "tar", "missing": "skip"} if skip_missing else {"archive": "tar"}
    retries, max_key_count = Retries(transport), len(keys)
    tiles: list[Tile] = []
    while keys:
        requested = keys[:max_key_count]
        body = json.dumps(requested, ensure_ascii=False).encode()
        request = Request(
            "POST", f"/{bucket}", query, body=body, is_streamed=True, slide_key=find_common_key(requested)
        )
        received: list[Tile] = []
        try:
            decode = partial(_decode_tiles, transport, bucket, requested, skip_missing, received)
            transport.send_attempt(retries.choose_endpoint(request.slide_key), request, decode)
            answered_count = len(requested)
            retries.restart_timeout()
        except RetryableError as error:
            # A large object has no checksum, so only the member after it shows that it is whole.
            del received[-1:]
            answered_count = _count_answered_keys(requested, received, skip_missing)
            if answered_count:
                retries.restart_timeout()
            if not retries.wait_after_failure():
                raise UnavailableError(retries.describe_timeout(error)) from error
            max_key_count = max(max_key_count // 4, _MIN_RETRY_KEY_COUNT)
        if answered_count:
            tiles += received
            keys = keys[answered_count:]
    return tiles


def _decode_tiles(
    transport: Transport,
    bucket: str,
    keys: list[str],
    skip_missing: bool,
    tiles: list[Tile],
    response: BaseHTTPResponse,
) -> None:
    def verify_large_object(tile: Tile) -> None:
        verify_etag(transport, f"/{bucket}/{tile.key}", tile.data, tile.attributes.get("etag", ""))

    parse_archive(response.stream(_MAX_CHUNK_SIZE, decode_content=False), tiles, verify_large_object)
    names, remaining = [tile.key for tile in tiles], iter(keys)
    if names != keys and not (skip_missing and all(name in remaining for name in names)):
        raise RetryableError("the members of the archive are not the requested keys")


def _count_answered_keys(keys: list[str], tiles: list[Tile], skip_missing: bool) -> int:
    """Return the length of the prefix of `keys` whose members are `tiles`, or 0 if there is none."""
    count = 0
    for tile in tiles:
        try:
            count = keys.index(tile.key, count, len(keys) if skip_missing else count + 1) + 1
        except ValueError:
            return 0
    return count
