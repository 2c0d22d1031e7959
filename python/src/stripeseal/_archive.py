"""The tar streams of the gateway. Python's tarfile accepts a truncated stream, and is too slow to read these."""

import tarfile
from collections.abc import Iterator
from dataclasses import dataclass, field

import google_crc32c

from stripeseal._errors import RetryableError

BLOCK_SIZE = 512
END_MARKER = bytes(2 * BLOCK_SIZE)
_CHECKSUM_PREFIX = b"37 SCHILY.xattr.user.crc32c="
_HEADER_RECORD_PREFIX = "SCHILY.xattr.user.s3."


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


def parse_archive(body: bytes) -> list[Tile]:
    """Return the members of a complete archive, after verifying each checksum and the end marker."""
    tiles = []
    offset, members_end = 0, len(body) - len(END_MARKER)
    compute_checksum = google_crc32c.value
    checksum_start, checksum_end = len(_CHECKSUM_PREFIX), len(_CHECKSUM_PREFIX) + 8
    try:
        # A tar header has the name in bytes 0 to 100, and the size in octal in bytes 124 to 135.
        while offset < members_end:
            size = int(body[offset + 124 : offset + 135], 8)
            offset += BLOCK_SIZE
            records = body[offset : offset + size]
            offset += (size + BLOCK_SIZE - 1) & -BLOCK_SIZE
            key = body[offset : offset + 100].rstrip(b"\0").decode()
            if b" path=" in records:
                key = dict(_parse_records(records)).get("path", key)
            size = int(body[offset + 124 : offset + 135], 8)
            offset += BLOCK_SIZE
            data = body[offset : offset + size]
            offset += (size + BLOCK_SIZE - 1) & -BLOCK_SIZE
            if compute_checksum(data) != int(records[checksum_start:checksum_end], 16):
                raise RetryableError(f"the content of {key!r} does not match its CRC32C")
            tiles.append(Tile(key, data, records))
    except ValueError as error:
        raise RetryableError(f"the archive is malformed at offset {offset}: {error}") from error
    if offset != members_end or not body.endswith(END_MARKER):
        raise RetryableError(f"the archive has no end marker after {len(tiles)} members")
    return tiles


def is_member_name(key: str) -> bool:
    """Report whether a tar upload keeps `key` unchanged. The gateway normalizes the path of each member."""
    return "\0" not in key and {"", ".", ".."}.isdisjoint(key.split("/"))


def encode_member(key: str, data: bytes) -> bytes:
    header = tarfile.TarInfo(key)
    header.size = len(data)
    return b"".join((header.tobuf(tarfile.PAX_FORMAT, "utf-8", "strict"), data, bytes(-len(data) % BLOCK_SIZE)))
