import hashlib
import json
import os
import sqlite3
import tempfile
import threading
import zlib
from collections.abc import Callable, Iterable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Self

from stripeseal._client import Client, split_run
from stripeseal._concurrency import map_ordered
from stripeseal._slides import is_marker

# Version 1 lacks the column range_sizes.
_FORMAT_VERSION = 2
_SCHEMA = f"""
PRAGMA user_version = {_FORMAT_VERSION};
CREATE TABLE ranges (range_index INTEGER PRIMARY KEY, keys BLOB NOT NULL);
CREATE TABLE summary (
    fingerprint TEXT NOT NULL, total_size INTEGER NOT NULL, tile_counts TEXT NOT NULL, range_sizes TEXT NOT NULL
);
"""

# Each SQLite call holds this lock. A fork waits for it, because its child would inherit locked SQLite mutexes.
_sqlite_lock = threading.RLock()
if hasattr(os, "register_at_fork"):  # Windows has no fork.
    os.register_at_fork(
        before=_sqlite_lock.acquire, after_in_parent=_sqlite_lock.release, after_in_child=_sqlite_lock.release
    )


@contextmanager
def _create_database(path: Path) -> Iterator[Callable[[str, tuple[object, ...]], None]]:
    """Yield a function that executes a statement, and commit at the end. A fork can proceed between statements."""

    def execute_statement(statement: str, parameters: tuple[object, ...]) -> None:
        with _sqlite_lock:
            database.execute(statement, parameters)

    with _sqlite_lock:
        database = sqlite3.connect(path)
    try:
        with _sqlite_lock:
            database.executescript(_SCHEMA)
        yield execute_statement
        with _sqlite_lock:
            database.commit()
    finally:
        with _sqlite_lock:
            database.close()


def _remove_nested(prefixes: Iterable[str]) -> list[str]:
    disjoint: list[str] = []
    for prefix in sorted(prefixes):
        if not disjoint or not prefix.startswith(disjoint[-1]):
            disjoint.append(prefix)
    return disjoint


class StorageIndex:
    """A file that divides a set of tiles into ranges, each adjacent on a disk when the file was built.

    It holds keys and no locations. Compaction can make a range slower to read, but never changes its tiles.
    """

    def __init__(self, path: str | os.PathLike[str]) -> None:
        self.path = Path(path).resolve(strict=True)
        with _sqlite_lock, closing(self._connect()) as database:
            fingerprint, total_size, tile_counts, *range_sizes = database.execute("SELECT * FROM summary").fetchone()
        self.fingerprint: str = fingerprint
        self.total_size: int = total_size
        self.tile_counts: list[int] = json.loads(tile_counts)
        self.range_sizes: list[int] | None = json.loads(range_sizes[0]) if range_sizes else None

    @classmethod
    def build(
        cls,
        client: Client,
        prefixes: str | Iterable[str],
        path: str | os.PathLike[str],
        *,
        select: Callable[[str], bool] | None = None,
        range_size: int = 512 << 10,
        require_complete: bool = False,
    ) -> Self:
        """List the tiles under `prefixes` whose keys pass `select`, and replace the file at `path`.

        A range of about `range_size` bytes costs one seek. Smaller ranges mix better and read slower.
        With `require_complete`, markers are left out, and a tile of an incomplete slide raises IncompleteSlideError.
        """
        if range_size < 1:
            raise ValueError(f"range_size is {range_size}, expected at least 1")

        def list_ranges(prefix: str) -> list[tuple[bytes, int, int]]:
            check = client._start_completion_check(prefix) if require_complete else None

            def is_selected(key: str) -> bool:
                if (check and is_marker(key)) or (select and not select(key)):
                    return False
                if check:
                    check.require_key(key)
                return True

            ranges = [
                (zlib.compress(json.dumps(keys).encode()), len(keys), size)
                for run in client.list_storage_order(prefix)
                for keys, size in split_run((pair for pair in run if is_selected(pair[0])), range_size)
            ]
            if check:
                check.require_no_change()
            if not ranges and next(client.list_keys(prefix), None) is None:
                raise ValueError(f"no tile of bucket {client.bucket!r} has the prefix {prefix!r}")
            return ranges

        digest = hashlib.sha256()
        range_sizes: list[int] = []
        tile_counts: list[int] = []
        disjoint_prefixes = _remove_nested([prefixes] if isinstance(prefixes, str) else prefixes)
        with tempfile.TemporaryDirectory(dir=Path(path).parent) as directory:
            temporary_path = Path(directory, "index")
            with _create_database(temporary_path) as execute_statement:
                for ranges in map_ordered(list_ranges, disjoint_prefixes, client.concurrency):
                    for keys, tile_count, size in ranges:
                        execute_statement("INSERT INTO ranges VALUES (?, ?)", (len(tile_counts), keys))
                        digest.update(b"%b%d," % (keys, size))
                        tile_counts.append(tile_count)
                        range_sizes.append(size)
                if not tile_counts:
                    raise ValueError("prefixes and select match no tile")
                summary = (digest.hexdigest(), sum(range_sizes), json.dumps(tile_counts), json.dumps(range_sizes))
                execute_statement("INSERT INTO summary VALUES (?, ?, ?, ?)", summary)
            temporary_path.replace(path)
        return cls(path)

    def __len__(self) -> int:
        return sum(self.tile_counts)

    def read_keys(self, range_indexes: Iterable[int]) -> Iterator[str]:
        """Yield the keys of each range, in storage order."""
        with _sqlite_lock, closing(self._connect()) as database:
            if database.execute("SELECT fingerprint FROM summary").fetchone()[0] != self.fingerprint:
                raise ValueError(f"{self.path} was replaced by a different index after it was opened")
            query = "SELECT keys FROM ranges WHERE range_index = ?"
            rows = [database.execute(query, (range_index,)).fetchone() for range_index in range_indexes]
        for (keys,) in rows:
            yield from json.loads(zlib.decompress(keys))

    def _connect(self) -> sqlite3.Connection:
        database = sqlite3.connect(f"{self.path.as_uri()}?immutable=1", uri=True)
        (version,) = database.execute("PRAGMA user_version").fetchone()
        if not 1 <= version <= _FORMAT_VERSION:
            database.close()
            raise ValueError(f"{self.path} has format version {version}, expected 1 to {_FORMAT_VERSION}")
        return database
