"""A Zarr 3 store that turns concurrent gets, sets and deletes into batches."""

import asyncio
import builtins
from collections.abc import AsyncIterator, Iterable
from itertools import islice
from typing import Any, NamedTuple, Self

from zarr.abc.store import ByteRequest, OffsetByteRequest, RangeByteRequest, Store
from zarr.core.buffer import Buffer, BufferPrototype

from stripeseal._batcher import Batcher
from stripeseal._client import Client
from stripeseal._errors import NotFoundError

__all__ = ["StripesealStore"]

_LIST_PAGE_LENGTH = 1000


class _Batchers(NamedTuple):
    gets: Batcher[str, bytes | None]
    sets: Batcher[tuple[str, bytes], None]
    deletes: Batcher[str, None]


def _convert_directory(path: str) -> str:
    return path.rstrip("/") + "/" if path.rstrip("/") else ""


class StripesealStore(Store):
    """The Zarr hierarchy under the directory `root`. A batch holds at most zarr.config["async.concurrency"] chunks."""

    supports_writes = True
    supports_deletes = True
    supports_listing = True

    def __init__(self, client: Client, root: str = "", *, read_only: bool = False) -> None:
        super().__init__(read_only=read_only)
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
            data = await asyncio.to_thread(self._read_range, self._root + key, byte_range)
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
        await self._get_batchers().sets.submit((self._root + key, value.to_bytes()))

    async def set_if_not_exists(self, key: str, value: Buffer) -> None:
        self._check_writable()
        await asyncio.to_thread(self._client.put, self._root + key, value.to_bytes(), if_absent=True)

    async def delete(self, key: str) -> None:
        self._check_writable()
        await self._get_batchers().deletes.submit(self._root + key)

    async def delete_dir(self, prefix: str) -> None:
        self._check_writable()
        keys = self._client.list_keys(self._root + _convert_directory(prefix))
        await asyncio.to_thread(self._client.delete_batch, keys)

    def list(self) -> AsyncIterator[str]:
        return self.list_prefix("")

    async def list_prefix(self, prefix: str) -> AsyncIterator[str]:
        async for key in self._list_keys(self._root + prefix, ""):
            yield key.removeprefix(self._root)

    async def list_dir(self, prefix: str) -> AsyncIterator[str]:
        directory = self._root + _convert_directory(prefix)
        async for key in self._list_keys(directory, "/"):
            if key != directory:
                yield key.removeprefix(directory).removesuffix("/")

    def _get_identity(self) -> tuple[object, ...]:
        return self._client.endpoints, self._client.bucket, self._root, self.read_only

    def _get_batchers(self) -> _Batchers:
        """Return those of the running event loop. Zarr starts a new loop after a fork."""
        loop = asyncio.get_running_loop()
        if loop not in self._batchers:
            for other in [other for other in tuple(self._batchers) if other.is_closed()]:
                self._batchers.pop(other, None)
            concurrency = self._client.concurrency
            self._batchers[loop] = _Batchers(
                Batcher(self._get_many_tiles, concurrency),
                Batcher(self._set_many_tiles, concurrency),
                Batcher(self._delete_many_tiles, concurrency),
            )
        return self._batchers[loop]

    def _get_many_tiles(self, keys: builtins.list[str]) -> builtins.list[bytes | None]:
        contents = {tile.key: tile.data for tile in self._client.get_batch(dict.fromkeys(keys), skip_missing=True)}
        return [contents.get(key) for key in keys]

    def _set_many_tiles(self, tiles: builtins.list[tuple[str, bytes]]) -> builtins.list[None]:
        self._client.upload(dict(tiles))
        return [None] * len(tiles)

    def _delete_many_tiles(self, keys: builtins.list[str]) -> builtins.list[None]:
        self._client.delete_batch(dict.fromkeys(keys))
        return [None] * len(keys)

    def _read_range(self, key: str, byte_range: ByteRequest) -> bytes | None:
        try:
            if isinstance(byte_range, RangeByteRequest):
                return self._client.get_range(key, byte_range.start, byte_range.end)
            if isinstance(byte_range, OffsetByteRequest):
                return self._client.get_range(key, byte_range.offset)
            return self._client.get_range(key, -byte_range.suffix, None if byte_range.suffix else 0)
        except NotFoundError:
            return None

    async def _list_keys(self, prefix: str, delimiter: str) -> AsyncIterator[str]:
        keys = self._client.list_keys(prefix, delimiter=delimiter)
        while True:
            page = await asyncio.to_thread(tuple, islice(keys, _LIST_PAGE_LENGTH))
            if not page:
                return
            for key in page:
                yield key
