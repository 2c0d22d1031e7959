"""Verifies content against its ETag."""

import hashlib
from collections.abc import Iterable

from urllib3 import BaseHTTPResponse

from stripeseal._errors import RetryableError
from stripeseal._transport import Request, Transport

# A part of the object with an ETag gets these only if that object has been replaced or deleted.
_CHANGED_STATUSES = 404, 412, 416


def verify_etag(transport: Transport, path: str, data: bytes, etag: str) -> None:
    """Raise RetryableError unless `data` is the content with `etag`, which has no quotes.

    The ETag of a multipart object is the MD5 of its parts' MD5s, so this reads their sizes.
    """
    expected, _, count_text = etag.partition("-")
    if not count_text.isdecimal():
        is_intact = hashlib.md5(data, usedforsecurity=False).hexdigest() == etag
    else:
        numbers = range(1, int(count_text))
        # Most clients give all parts but the last one size.
        first_sizes = [_read_part_size(transport, path, etag, number) for number in numbers[:1]]
        is_intact = _hash_parts(data, first_sizes * len(numbers)) == expected
        if not is_intact and len(numbers) > 1:
            sizes = [_read_part_size(transport, path, etag, number) for number in numbers]
            is_intact = _hash_parts(data, sizes) == expected
    if not is_intact:
        raise RetryableError(f"the content of {path!r} does not match its ETag")


def _hash_parts(data: bytes, leading_sizes: Iterable[int]) -> str:
    """The last part is the rest of `data`."""
    combined, rest = hashlib.md5(usedforsecurity=False), memoryview(data)
    for size in (*leading_sizes, len(data)):
        combined.update(hashlib.md5(rest[:size], usedforsecurity=False).digest())
        rest = rest[size:]
    return combined.hexdigest()


def _read_part_size(transport: Transport, path: str, etag: str, number: int) -> int:
    def parse_size(response: BaseHTTPResponse) -> int | None:
        length = response.headers.get("Content-Length", "")
        return int(length) if response.status not in _CHANGED_STATUSES and length.isdecimal() else None

    query, headers = {"partNumber": str(number)}, {"If-Match": f'"{etag}"'}
    size = transport.send_request(Request("HEAD", path, query, headers, b"", _CHANGED_STATUSES), parse_size)
    if size is None:
        raise RetryableError(f"{path!r} has changed during its read")
    return size
