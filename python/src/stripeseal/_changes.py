"""The change feed. See docs/change-feed.md."""

import os
import tempfile
import time
from collections import deque
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any, Literal, NamedTuple

from stripeseal._transport import Request, Transport, parse_json

# A request waits for at most this share of the client's timeout, because a failover makes its gateway wait again.
_WAIT_SHARE = 1 / 3


@dataclass(frozen=True)
class Change:
    """One or more changes of a slide.

    Attributes:
        slide: The slide's directory with its final slash, or "" for the keys without a directory.
        event: The state of the slide after the changes.
        time: The time of the last of them.
        ranges: (first, last) pairs that enclose every changed key. None is an open bound.
        is_purge: Slides at any depth under `slide` were deleted, and a purge has erased their names.
    """

    slide: str
    event: Literal["changed", "completed", "deleted"]
    time: datetime
    ranges: tuple[tuple[str | None, str | None], ...] = ((None, None),)
    is_purge: bool = False


def _convert_change(fields: Mapping[str, Any]) -> Change:
    ranges = tuple((keys.get("first"), keys.get("last")) for keys in fields.get("ranges", [{}]))
    changed_at = datetime.fromisoformat(fields["time"])
    return Change(fields["slide"], fields["event"], changed_at, ranges, fields.get("purged", False))


class _Page(NamedTuple):
    changes: list[Change]
    # This cursor repeats the page.
    start_cursor: str
    next_cursor: str
    has_more: bool


def _read_page(transport: Transport, bucket: str, query: Mapping[str, str]) -> _Page:
    page = transport.send_request(Request("GET", f"/{bucket}", {"changes": "", **query}), parse_json)
    changes = [_convert_change(fields) for fields in page["changes"]]
    return _Page(changes, page.get("start_cursor", query.get("cursor", "")), page["cursor"], page["has_more"])


def list_slides(transport: Transport, bucket: str, prefix: str) -> Iterator[Change]:
    query, has_more = {"prefix": prefix, "present": ""}, True
    while has_more:
        changes, _, query["cursor"], has_more = _read_page(transport, bucket, query)
        yield from changes


def _replace_file(path: Path, text: str) -> None:
    with tempfile.TemporaryDirectory(dir=path.parent) as directory:
        with Path(directory, "cursor").open("w") as file:
            file.write(text)
            file.flush()
            os.fsync(file.fileno())
        Path(file.name).replace(path)


class ChangeFeed(Iterator[Change]):
    """The iterator of `Client.follow_changes`. After an error, the next call continues without a gap."""

    def __init__(
        self,
        transport: Transport,
        bucket: str,
        query: Mapping[str, str],
        cursor: str,
        cursor_file: Path | None,
        idle_timeout: float,
    ) -> None:
        self._transport, self._bucket, self._query = transport, bucket, query
        self._cursor_file, self._idle_timeout = cursor_file, idle_timeout
        self._saved_cursor = cursor_file.read_text().strip() if cursor_file and cursor_file.exists() else ""
        # The first is that of the page that _pending is from, and the second that of the next page.
        self._page_cursor = self._next_cursor = self._saved_cursor or cursor
        self._pending: deque[Change] = deque()
        self._has_more = False
        # This fixes the meaning of "now", and reports a bad cursor or credential at once.
        self._fetch_page(wait=0)
        self._save_cursor()

    @property
    def cursor(self) -> str:
        """The cursor that repeats at most a page of the yielded changes, and skips none of the others."""
        return self._page_cursor if self._pending else self._next_cursor

    def __next__(self) -> Change:
        deadline = time.monotonic() + self._idle_timeout
        # The caller has processed the previous change by now.
        self._save_cursor()
        is_polled = False
        while not self._pending:
            remaining_seconds = deadline - time.monotonic()
            if remaining_seconds <= 0 and is_polled and not self._has_more:
                raise StopIteration
            self._fetch_page(wait=max(min(remaining_seconds, self._transport.timeout * _WAIT_SHARE), 0))
            self._save_cursor()
            is_polled = True
        return self._pending.popleft()

    def _fetch_page(self, wait: float) -> None:
        is_unresolved = self._next_cursor == "now"
        query = {**self._query, "cursor": self._next_cursor, "wait": f"{wait:.3f}"}
        changes, self._page_cursor, self._next_cursor, self._has_more = _read_page(self._transport, self._bucket, query)
        # A saved "now" would skip the changes until the restart. These ones are concurrent with the call.
        self._pending = deque([] if is_unresolved else changes)

    def _save_cursor(self) -> None:
        if self._cursor_file and self.cursor != self._saved_cursor:
            _replace_file(self._cursor_file, self.cursor + "\n")
            self._saved_cursor = self.cursor
