"""A Zarr 3 store that turns concurrent gets, sets and deletes into batches."""

import asyncio
import builtins
from collections.abc import AsyncIterator, Callable, Iterable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from functools import partial
from itertools import chain, islice
from typing import Any, NamedTuple, Self

from zarr.abc.store import ByteRequest, OffsetByteRequest, RangeByteRequest, Store, SuffixByteRequest
from zarr.core.buffer import Buffer, BufferPrototype

from stripeseal._batcher import Batcher
from stripeseal._cancellation import Cancellation
from stripeseal._client import Client
from stripeseal._concurrency import map_ordered
from stripeseal._errors import NotFoundError, RequestError, UnavailableError
from stripeseal._read import read_range
from stripeseal._slides import convert_slide, is_marker
from stripeseal._ticket import fence_prefix
from stripeseal._write import Mutation, Write, send_single_write, send_write
from stripeseal._write_requests import check_key, plan_deletes, plan_put, plan_upload
from stripeseal._zarr_calls import cancel_with_call, wrap_entry_points

__all__ = ["StripesealStore"]

wrap_entry_points()

_LIST_PAGE_LENGTH = 1000

# The ETag by path of the tile whose range this task, or the task that started it, has read last.
_range_versions: ContextVar[dict[str, str | None]] = ContextVar("range_versions")

# The bucket and the key of each set of this process that is in flight, or that ended without a known outcome.
# delete_dir needs them until the cluster is finalized to feature level 3.
_unsettled_sets: dict[Cancellation, tuple[str, str]] = {}


class _Batchers(NamedTuple):
    gets: Batcher[str, bytes | None]
    sets: Batcher[Mutation, None]
    deletes: Batcher[Mutation, None]


def _convert_directory(path: str) -> str:
    return path.rstrip("/") + "/" if path.rstrip("/") else ""


def _convert_range(byte_range: ByteRequest) -> tuple[int, int | None]:
    if isinstance(byte_range, RangeByteRequest):
        return byte_range.start, byte_range.end
    if isinstance(byte_range, OffsetByteRequest):
        return byte_range.offset, None
    if isinstance(byte_range, SuffixByteRequest):
        return -byte_range.suffix, None if byte_range.suffix else 0
    raise TypeError(f"Unexpected byte_range, got {byte_range!r}")


def _convert_buffer(value: Buffer) -> bytes:
    if not isinstance(value, Buffer):
        raise TypeError(f"value is {type(value).__name__}, expected a Buffer")
    return value.to_bytes()


def _get_many_tiles(client: Client, keys: list[str]) -> list[bytes | Exception | None]:
    try:
        tiles = client.get_batch(dict.fromkeys(keys), skip_missing=True)
    except (RequestError, ValueError) as error:
        # One rejected key must not fail the calls that happened to share its batch.
        middle = len(keys) // 2
        return _get_many_tiles(client, keys[:middle]) + _get_many_tiles(client, keys[middle:]) if middle else [error]
    contents = {tile.key: tile.data for tile in tiles}
    return [contents.get(key) for key in keys]


def _write_many_tiles(
    client: Client, plan_writes: Callable[[str, Iterable[Mutation]], Iterable[Write]], mutations: list[Mutation]
) -> list[Exception | None]:
    """Apply the mutations of one key in order, each in a pass of its own."""
    send = partial(send_write, client._transport, isolate_rejections=True)
    results: list[Exception | None] = [None] * len(mutations)
    remaining = dict(enumerate(mutations))
    while remaining:
        first_indexes = {mutation.key: index for index, mutation in reversed(remaining.items())}
        writes = plan_writes(client.bucket, [remaining.pop(index) for index in sorted(first_indexes.values())])
        for failures in map_ordered(send, writes, client.concurrency):
            for key, error in failures.items():
                results[first_indexes[key]] = error
    return results


class StripesealStore(Store):
    """The Zarr hierarchy under the directory `root`. A batch holds at most zarr.config["async.concurrency"] chunks."""

    supports_writes = True
    supports_deletes = True
    supports_listing = True

    def __init__(
        self, client: Client, root: str = "", *, read_only: bool = False, require_complete: bool = False
    ) -> None:
        """With `require_complete`, raise IncompleteSlideError unless `root` and all slides inside it are complete."""
        super().__init__(read_only=read_only)
        if require_complete:
            client._start_completion_check(directory := convert_slide(root)).require_directory(directory)
        self._client = client
        self._root = _convert_directory(root)
        self._batchers: dict[asyncio.AbstractEventLoop, _Batchers] = {}

    def __getstate__(self) -> dict[str, Any]:
        return {**self.__dict__, "_batchers": {}}

    def __eq__(self, other: object) -> bool:
        return isinstance(other, StripesealStore) and self._get_identity() == other._get_identity()

    def __repr__(self) -> str:
        return f"StripesealStore({self._client.bucket!r}, {self._root!r})"

    def with_read_only(self, read_only: bool = False) -> Self:
        return type(self)(self._client, self._root, read_only=read_only)

    async def get(self, key: str, prototype: BufferPrototype, byte_range: ByteRequest | None = None) -> Buffer | None:
        if byte_range is None:
            data = await self._get_batchers().gets.submit(self._root + key)
        else:
            data = await self._read_range(self._root + key, byte_range)
        return None if data is None else prototype.buffer.from_bytes(data)

    async def get_partial_values(
        self, prototype: BufferPrototype, key_ranges: Iterable[tuple[str, ByteRequest | None]]
    ) -> builtins.list[Buffer | None]:
        return await asyncio.gather(*(self.get(key, prototype, byte_range) for key, byte_range in key_ranges))

    async def getsize(self, key: str) -> int:
        try:
            return await asyncio.to_thread(self._client.get_size, self._root + key)
        except NotFoundError as error:
            raise FileNotFoundError(key) from error

    async def exists(self, key: str) -> bool:
        try:
            await self.getsize(key)
        except FileNotFoundError:
            return False
        return True

    async def set(self, key: str, value: Buffer) -> None:
        self._check_writable()
        with self._track_set(key, value) as mutation:
            await self._get_batchers().sets.submit(mutation)

    async def set_if_not_exists(self, key: str, value: Buffer) -> None:
        self._check_writable()
        with self._track_set(key, value) as mutation:
            write = plan_put(self._client.bucket, mutation, {}, if_absent=True)
            await asyncio.to_thread(send_single_write, self._client._transport, write)

    async def delete(self, key: str) -> None:
        self._check_writable()
        check_key(self._root + key)
        with cancel_with_call() as cancellation:
            await self._get_batchers().deletes.submit(Mutation(self._root + key, b"", cancellation))

    async def delete_dir(self, prefix: str) -> None:
        self._check_writable()
        directory = self._root + _convert_directory(prefix)
        unsettled = {
            owner: key
            for owner, (bucket, key) in _unsettled_sets.copy().items()
            if bucket == self._client.bucket and key.startswith(directory) and owner.is_cancelled
        }
        with cancel_with_call() as cancellation:
            # A listing lacks the key of a set that is applied later. Without a fence, only a delete of it stops it.
            is_fenced = await asyncio.to_thread(fence_prefix, self._client._transport, self._client.bucket, directory)
            keys = chain([] if is_fenced else unsettled.values(), self._client.list_keys(directory))
            try:
                await asyncio.to_thread(self._client._delete_keys, keys, cancellation)
            except RequestError as error:
                if unsettled and not is_fenced:
                    key = next(iter(unsettled.values()))
                    error.add_note(f"A failed set of {key!r} may still be applied, and only a delete of it stops that.")
                raise
        for owner in unsettled:
            _unsettled_sets.pop(owner, None)

    def list(self) -> AsyncIterator[str]:
        return self.list_prefix("")

    async def list_prefix(self, prefix: str) -> AsyncIterator[str]:
        """List the directory `prefix`, as LocalStore does. Zarr passes the path of an array without a final slash."""
        async for key in self._list_keys(self._root + _convert_directory(prefix), ""):
            yield key.removeprefix(self._root)

    async def list_dir(self, prefix: str) -> AsyncIterator[str]:
        directory = self._root + _convert_directory(prefix)
        async for key in self._list_keys(directory, "/"):
            # Zarr would warn of a marker as an unknown member of its group.
            if key != directory and not is_marker(key):
                yield key.removeprefix(directory).removesuffix("/")

    def _check_writable(self) -> None:
        super()._check_writable()
        _range_versions.set({})  # A task that writes expects a new version.

    def _get_identity(self) -> tuple[object, ...]:
        return self._client.endpoints, self._client.bucket, self._root, self.read_only

    def _get_batchers(self) -> _Batchers:
        """Return those of the running event loop. Zarr starts a new loop after a fork."""
        loop = asyncio.get_running_loop()
        if loop not in self._batchers:
            for other in [other for other in tuple(self._batchers) if other.is_closed()]:
                self._batchers.pop(other, None)
            concurrency = self._client.concurrency
            # A reference to the store would be a cycle, which keeps its connections open until a garbage collection.
            self._batchers[loop] = _Batchers(
                Batcher(partial(_get_many_tiles, self._client), concurrency),
                Batcher(partial(_write_many_tiles, self._client, plan_upload), concurrency),
                Batcher(partial(_write_many_tiles, self._client, plan_deletes), concurrency),
            )
        return self._batchers[loop]

    @contextmanager
    def _track_set(self, key: str, value: Buffer) -> Iterator[Mutation]:
        data = _convert_buffer(value)
        check_key(self._root + key)
        with cancel_with_call() as cancellation:
            _unsettled_sets[cancellation] = self._client.bucket, self._root + key
            try:
                yield Mutation(self._root + key, data, cancellation)
            except (RequestError, UnavailableError):
                _unsettled_sets.pop(cancellation, None)
                raise
            _unsettled_sets.pop(cancellation, None)

    async def _read_range(self, key: str, byte_range: ByteRequest) -> bytes | None:
        """Zarr reads a shard's index and then its chunks in one task, and the offsets fit only one version."""
        path = self._client._get_path(key)
        try:
            data, etag = await asyncio.to_thread(read_range, self._client._transport, path, *_convert_range(byte_range))
            if etag is None:  # The range is beyond the end, which that of a shorter version can be.
                _, etag = await asyncio.to_thread(read_range, self._client._transport, path, -1, None)
        except NotFoundError:
            data, etag = None, None
        # A suffix is an index, which starts a read.
        if _range_versions.get({}).get(path, etag) != etag and not isinstance(byte_range, SuffixByteRequest):
            _range_versions.get().clear()
            raise UnavailableError(
                f"{key!r} was replaced or deleted between two reads of its byte ranges; repeat the read"
            )
        _range_versions.set({} if data is None else {path: etag})
        return data

    async def _list_keys(self, prefix: str, delimiter: str) -> AsyncIterator[str]:
        keys = self._client.list_keys(prefix, delimiter=delimiter)
        while True:
            page = await asyncio.to_thread(tuple, islice(keys, _LIST_PAGE_LENGTH))
            if not page:
                return
            for key in page:
                yield key
