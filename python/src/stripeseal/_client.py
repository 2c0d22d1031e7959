import json
import math
import os
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from itertools import groupby, islice
from pathlib import Path
from typing import Any, Self
from urllib.parse import unquote

from stripeseal._archive import Tile
from stripeseal._bucket import create_bucket
from stripeseal._calls import guard_blocking_call, wrap_imported_dask
from stripeseal._cancellation import Cancellation
from stripeseal._changes import Change, ChangeFeed, list_slides
from stripeseal._completion import CompletionCheck, is_denied
from stripeseal._concurrency import map_ordered
from stripeseal._errors import IncompleteSlideError, RequestError
from stripeseal._listing import list_pages
from stripeseal._read import read_range, read_size, read_tiles, verify_content
from stripeseal._slides import MARKER, convert_slide, is_marker, is_zarr, list_key_slides
from stripeseal._transport import Request, Transport, normalize_endpoint, parse_json
from stripeseal._write import Mutation, send_single_write, send_writes
from stripeseal._write_requests import get_tile_path, plan_deletes, plan_put, plan_upload

_MAX_READ_KEY_COUNT = 1024
_READ_REQUEST_SIZE = 8 << 20


def _copy_content(key: str, data: bytes) -> bytes:
    """Return content that is the same in every attempt, which that of a file or an iterator is not."""
    with suppress(TypeError), memoryview(data) as view:
        # The shape and the type of any other array would be lost.
        if view.ndim == view.itemsize == 1 or isinstance(data, memoryview):
            return bytes(data)
    raise TypeError(f"the content of {key!r} is {type(data).__name__}, expected bytes or a flat array of bytes")


def _convert_tiles(tiles: Iterable[tuple[str, bytes]], cancellation: Cancellation) -> Iterator[Mutation]:
    seen_keys: set[str] = set()
    for key, data in tiles:
        if key in seen_keys:
            raise ValueError(f"key {key!r} occurs twice in the upload")
        seen_keys.add(key)
        yield Mutation(key, _copy_content(key, data), cancellation)


def _iterate_keys(keys: Iterable[str]) -> Iterator[str]:
    if isinstance(keys, str):
        raise TypeError("keys must be an iterable of keys, not one str")
    return iter(keys)


def _split_keys(keys: Iterable[str], get_count: Callable[[], int]) -> Iterator[list[str]]:
    remaining = _iterate_keys(keys)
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
            retry_timeout: The seconds from a request's first failure after which it is not retried.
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
        wrap_imported_dask()

    def __getstate__(self) -> dict[str, Any]:
        # The program may have imported dask after it created this client, which dask pickles for a task.
        wrap_imported_dask()
        return vars(self)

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
        create_bucket(self._transport, self.bucket)

    def get(self, key: str) -> bytes:
        """Return the content of one tile, or raise NotFoundError."""
        request = Request("GET", self._get_path(key), slide_key=key)
        return self._transport.send_request(request, partial(verify_content, self._transport, request.path))

    def get_range(self, key: str, start: int, end: int | None = None) -> bytes:
        """Return content[start:end], or raise NotFoundError. A negative `start` without `end` selects a suffix."""
        return read_range(self._transport, self._get_path(key), start, end)[0]

    def get_size(self, key: str) -> int:
        """Return the size of a tile, or raise NotFoundError."""
        return read_size(self._transport, self._get_path(key))

    def get_batch(self, keys: Iterable[str], *, skip_missing: bool = False) -> list[Tile]:
        """Return the tiles of `keys` in order. A missing one raises NotFoundError, or is left out with `skip_missing`."""
        return list(self.iterate_batch(keys, skip_missing=skip_missing))

    def iterate_batch(self, keys: Iterable[str], *, skip_missing: bool = False) -> Iterator[Tile]:
        """Like get_batch, but hold only the tiles of the requests in flight."""
        return self._read_groups(_split_keys(keys, lambda: self._read_key_count), skip_missing)

    def scan(self, prefix: str, *, require_complete: bool = False) -> Iterator[Tile]:
        """Yield each tile whose key starts with `prefix` once, in storage order.

        With `require_complete`, it leaves out markers. It raises IncompleteSlideError before the first tile of a slide
        that is not complete, and at the end if there was no tile, or if a slide has changed meanwhile.
        """
        if require_complete:
            return self._scan_complete_slides(prefix)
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
        for page in list_pages(self._transport, self.bucket, prefix, delimiter):
            elements = page.findall("{*}Contents/{*}Key") + page.findall("{*}CommonPrefixes/{*}Prefix")
            yield from sorted(unquote(element.text or "") for element in elements)

    def put(self, key: str, data: bytes, *, headers: Mapping[str, str] | None = None, if_absent: bool = False) -> None:
        """Store one tile with `headers` as its attributes. With `if_absent`, an existing tile is kept."""
        with guard_blocking_call() as cancellation:
            mutation = Mutation(key, _copy_content(key, data), cancellation)
            send_single_write(self._transport, plan_put(self.bucket, mutation, headers or {}, if_absent))

    def upload(self, tiles: Mapping[str, bytes] | Iterable[tuple[str, bytes]], *, complete: str | None = None) -> int:
        """Store (key, content) pairs with distinct keys by direct seal, and return their number.

        The gateway verifies a SHA-256 before it stores anything. The upload is not atomic, and can be repeated.
        Once all tiles are stored, it completes the slide whose directory is `complete`, which must have one of them.
        """
        if complete is not None:
            return self._upload_slide(tiles.items() if isinstance(tiles, Mapping) else tiles, convert_slide(complete))
        with guard_blocking_call() as cancellation:
            mutations = _convert_tiles(tiles.items() if isinstance(tiles, Mapping) else tiles, cancellation)
            return send_writes(self._transport, plan_upload(self.bucket, mutations), self.concurrency, cancellation)

    def complete_slide(self, slide: str) -> None:
        """Put the marker of the directory `slide`, such as "S_files/". All of its other writes must have returned.

        The named directories of a Zarr image, such as "S.zarr/s0/", get their markers first. That needs the verb list.
        """
        self._put_markers({convert_slide(slide): b""})

    def list_slides(self, prefix: str = "") -> Iterator[Change]:
        """Yield each slide that has a key under `prefix` once, with the event "completed" or "changed"."""
        return list_slides(self._transport, self.bucket, prefix)

    @contextmanager
    def require_complete(self, slide: str) -> Iterator[None]:
        """Raise IncompleteSlideError unless `slide` and all slides inside it are complete throughout the block."""
        check = self._start_completion_check(directory := convert_slide(slide))
        check.require_directory(directory)
        yield
        check.require_no_change()

    def follow_changes(
        self,
        prefix: str = "",
        *,
        cursor: str = "",
        cursor_file: str | os.PathLike[str] | None = None,
        partition: tuple[int, int] = (1, 1),
        idle_timeout: float = math.inf,
    ) -> ChangeFeed:
        """Return an iterator of the changes of slides, which has every acknowledged one at least once.

        Args:
            prefix: Selects the changes of the keys that start with it.
            cursor: A `ChangeFeed.cursor`, or "now". By default, the feed starts with the present slides.
            cursor_file: A file whose cursor replaces `cursor`. The iterator updates it when asked for the next change.
            partition: (number, count) selects one of `count` disjoint sets of slides. `number` counts from 1.
            idle_timeout: The seconds without a change after which the iterator ends.
        """
        query = {"prefix": prefix, "partition": f"{partition[0]}/{partition[1]}"}
        path = None if cursor_file is None else Path(cursor_file)
        return ChangeFeed(self._transport, self.bucket, query, cursor, path, idle_timeout)

    def delete_batch(self, keys: Iterable[str]) -> None:
        """Delete tiles. A missing one succeeds."""
        with guard_blocking_call() as cancellation:
            self._delete_keys(keys, cancellation)

    def _delete_keys(self, keys: Iterable[str], cancellation: Cancellation) -> None:
        mutations = (Mutation(key, b"", cancellation) for key in _iterate_keys(keys))
        send_writes(self._transport, plan_deletes(self.bucket, mutations), self.concurrency, cancellation)

    def _upload_slide(self, tiles: Iterable[tuple[str, bytes]], directory: str) -> int:
        markers, has_tile = {directory: b""}, False

        def iterate_tiles() -> Iterator[tuple[str, bytes]]:
            nonlocal has_tile
            for key, data in tiles:
                if is_marker(key) and key.startswith(directory):
                    markers[key.removesuffix(MARKER)] = _copy_content(key, data)
                    continue
                has_tile = has_tile or key.startswith(directory)
                if is_zarr(directory) and directory in (slides := list_key_slides(key)):
                    markers.setdefault(slides[0], b"")
                yield key, data

        tile_count = self.upload(iterate_tiles())
        if not has_tile:
            raise ValueError(f"complete is {directory!r}, but none of the {tile_count} stored keys starts with that")
        self._put_markers(markers)
        return tile_count

    def _put_markers(self, markers: dict[str, bytes]) -> None:
        """Put the marker of each directory, and of the incomplete ones in a Zarr image, the outermost one last."""
        outermost = min(markers)
        inner = dict.fromkeys(self._list_incomplete_levels(outermost), b"") | markers
        del inner[outermost]
        by_depth = sorted(inner, key=lambda name: -name.count("/"))
        for _, names in groupby(by_depth, key=lambda name: name.count("/")):
            self.upload({name + MARKER: inner[name] for name in names})
        self.put(outermost + MARKER, markers[outermost])

    def _list_incomplete_levels(self, directory: str) -> list[str]:
        """Return the incomplete slides inside directory, if that is a Zarr image and the credential may list it."""
        try:
            # A prefix must not be longer than the marker's key, which may have the maximum length.
            is_image = is_zarr(directory) or any(
                key in self.list_keys(key[:-1]) for key in (directory + "zarr.json", directory + ".zgroup")
            )
            changes = list(self.list_slides(directory)) if is_image else []
        except RequestError as error:
            if is_denied(error) or "needs feature level" in str(error):
                return []
            raise
        return [change.slide for change in changes if change.event != "completed" and change.slide > directory]

    def _start_completion_check(self, prefix: str) -> CompletionCheck:
        return CompletionCheck(self._transport, self.bucket, prefix)

    def _scan_complete_slides(self, prefix: str) -> Iterator[Tile]:
        check, is_empty = self._start_completion_check(prefix), True
        for tile in self.scan(prefix):
            check.require_key(tile.key)
            if not is_marker(tile.key):
                is_empty = False
                yield tile
        if is_empty:
            raise IncompleteSlideError(f"no complete slide has a tile under {prefix!r}")
        check.require_no_change()

    def _get_path(self, key: str) -> str:
        return get_tile_path(self.bucket, key)

    def _list_storage_pages(self, prefix: str) -> Iterator[list[list[tuple[str, int]]]]:
        query = {"archive": "keys"}
        while True:
            page = self._transport.send_request(Request("GET", f"/{self.bucket}/{prefix}", query), parse_json)
            yield [list(zip(run["keys"], run["sizes"], strict=True)) for run in page["runs"]]
            if "next_start_after" not in page:
                return
            query["start-after"] = page["next_start_after"]

    def _read_groups(self, groups: Iterable[list[str]], skip_missing: bool) -> Iterator[Tile]:
        for tiles in map_ordered(partial(self._read_group, skip_missing=skip_missing), groups, self.concurrency):
            yield from tiles

    def _read_group(self, keys: list[str], skip_missing: bool) -> list[Tile]:
        tiles = read_tiles(self._transport, self.bucket, keys, skip_missing)
        total_size = sum(len(tile.data) for tile in tiles)
        self._read_key_count = max(min(_READ_REQUEST_SIZE * len(keys) // (total_size + 1), _MAX_READ_KEY_COUNT), 1)
        return tiles
