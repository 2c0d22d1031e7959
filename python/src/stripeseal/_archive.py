"""The tar streams of the gateway. Python's tarfile accepts a truncated stream, and is too slow to read these."""

import struct
import tarfile
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field

import google_crc32c

from stripeseal._errors import RetryableError

BLOCK_SIZE = 512
END_MARKER = bytes(2 * BLOCK_SIZE)
_MIN_MEMBER_SIZE = 3 * BLOCK_SIZE
_CHECKSUM_RECORD = b"37 SCHILY.xattr.user.crc32c="
# The size in a PAX header, and the value of _CHECKSUM_RECORD, which is the first.
_MEMBER_START = struct.Struct("124x 11s 377x 28x 8s")
# The name and the size in a tar header.
_HEADER = struct.Struct("100s 24x 11s")
_HEADER_RECORD_PREFIX = "SCHILY.xattr.user.s3."

# Freeing one large block, here untouched, raises glibc's thresholds for returning memory to the kernel. Otherwise each
# batch faults its pages in anew. See journal/decisions/python-package.md.
bytes(30 << 20)


@dataclass(slots=True)
class Tile:
    """A tile whose content has passed its checksum."""

    key: str
    data: bytes = field(repr=False)
    _records: bytes = field(default=b"", repr=False)

    @property
    def attributes(self) -> dict[str, str]:
        """The stored headers by lowercase name, such as etag, content-type and x-amz-meta-*."""
        return {
            name.removeprefix(_HEADER_RECORD_PREFIX): value
            for name, value in _parse_records(self._records)
            if name.startswith(_HEADER_RECORD_PREFIX)
        }

    def __reduce__(self) -> tuple[type["Tile"], tuple[str, bytes, bytes]]:
        """Pickle several times faster than the default for slots, which matters between DataLoader processes."""
        return Tile, (self.key, self.data, self._records)


_Verifier = Callable[[Tile], None] | None


def _parse_records(records: bytes) -> Iterator[tuple[str, str]]:
    offset = 0
    while offset < len(records):
        separator = records.index(b" ", offset)
        end = offset + int(records[offset:separator])
        if end <= separator:
            raise ValueError(f"the PAX record at offset {offset} is shorter than its length field")
        name, _, value = records[separator + 1 : end - 1].decode(errors="surrogateescape").partition("=")
        yield name, value
        offset = end


def _parse_members(buffer: bytes, tiles: list[Tile], verify_large_object: _Verifier = None) -> tuple[int, int]:
    """Append the complete members of `buffer` to `tiles`. Return their size, and the least size of the next member."""
    offset, buffer_size = 0, len(buffer)
    compute_checksum, unpack_start, unpack_header = google_crc32c.value, _MEMBER_START.unpack_from, _HEADER.unpack_from
    while offset + _MIN_MEMBER_SIZE <= buffer_size:
        records_size, checksum = unpack_start(buffer, offset)
        records_end = offset + BLOCK_SIZE + int(records_size, 8)
        data_start = (records_end + 2 * BLOCK_SIZE - 1) & -BLOCK_SIZE
        if data_start > buffer_size:
            return offset, data_start - offset
        name, data_size = unpack_header(buffer, data_start - BLOCK_SIZE)
        records, size = buffer[offset + BLOCK_SIZE : records_end], int(data_size, 8)
        if not size and b" size=" in records:  # The header's field ends below 8 GiB.
            size = int(dict(_parse_records(records)).get("size", 0))
        data_end = data_start + size
        member_end = (data_end + BLOCK_SIZE - 1) & -BLOCK_SIZE
        if member_end > buffer_size:
            return offset, member_end - offset
        data = buffer[data_start:data_end]
        key = name.partition(b"\0")[0].decode()
        if b" path=" in records:
            key = dict(_parse_records(records)).get("path", key)
        tile, has_checksum = Tile(key, data, records), records.startswith(_CHECKSUM_RECORD)
        if (has_checksum and b"%08x" % compute_checksum(data) != checksum) or member_end <= offset:
            raise RetryableError(f"the content of {key!r} does not match its CRC32C")
        if verify_large_object and not has_checksum:
            verify_large_object(tile)
        tiles.append(tile)
        offset = member_end
    return offset, _MIN_MEMBER_SIZE


def parse_archive(
    chunks: Iterable[bytes],
    tiles: list[Tile] | None = None,
    verify_large_object: _Verifier = None,
) -> list[Tile]:
    """Return the members of a complete archive, after verifying each checksum and the end marker.

    They are appended to `tiles`, which thus keeps the first members after an error. The member of a large object has
    no checksum, and is passed to `verify_large_object` first.
    """
    tiles = [] if tiles is None else tiles
    pending: list[bytes] = []
    missing_size = _MIN_MEMBER_SIZE
    for chunk in chunks:
        pending.append(chunk)
        missing_size -= len(chunk)
        if missing_size > 0:
            continue
        buffer = b"".join(pending)  # This does not copy a single chunk.
        try:
            parsed_size, next_size = _parse_members(buffer, tiles, verify_large_object)
        except (ValueError, struct.error) as error:
            raise RetryableError(f"the archive is malformed after {len(tiles)} members: {error}") from error
        pending = [buffer[parsed_size:]] if parsed_size < len(buffer) else []
        missing_size = parsed_size + next_size - len(buffer)
    if b"".join(pending) != END_MARKER:
        raise RetryableError(f"the archive has no end marker after {len(tiles)} members")
    return tiles


def is_member_name(key: str) -> bool:
    """Report whether a tar upload keeps `key` unchanged. The gateway normalizes the path of each member."""
    return "\0" not in key and {"", ".", ".."}.isdisjoint(key.split("/"))


def encode_member(key: str, data: bytes) -> bytes:
    header = tarfile.TarInfo(key)
    header.size = len(data)
    return b"".join((header.tobuf(tarfile.PAX_FORMAT, "utf-8", "strict"), data, bytes(-len(data) % BLOCK_SIZE)))
