import os
import sqlite3
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

from stripeseal import Client, StorageIndex, _index


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_fork_waits_for_index_read(client: Client, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """A child would inherit the SQLite mutexes that the read of an abandoned iterator holds."""
    client.put("slide/0", b"1")
    index = StorageIndex.build(client, "slide/", tmp_path / "index")
    connect = index._connect
    has_started, has_forked, has_connected = (threading.Event() for _ in range(3))

    def connect_after_delay() -> sqlite3.Connection:
        has_started.set()
        has_forked.wait(0.5)
        has_connected.set()
        return connect()

    monkeypatch.setattr(index, "_connect", connect_after_delay)
    with ThreadPoolExecutor(1) as pool:
        keys = pool.submit(lambda: list(index.read_keys([0])))
        assert has_started.wait(60)
        if (process_id := os.fork()) == 0:
            os._exit(0 if has_connected.is_set() else 1)
        has_forked.set()
    assert os.waitpid(process_id, 0)[1] == 0
    assert keys.result() == ["slide/0"]


def test_each_sqlite_call_holds_fork_lock(client: Client, tmp_path: Path) -> None:
    client.put("slide/0", b"1")
    lock: Any = _index._sqlite_lock
    calls: set[tuple[str, bool]] = set()

    def record_call(_frame: object, event: str, function: Any) -> None:
        is_method = isinstance(getattr(function, "__self__", None), sqlite3.Connection | sqlite3.Cursor)
        if event == "c_call" and (is_method or function is sqlite3.connect):
            calls.add((function.__name__, lock._is_owned()))

    sys.setprofile(record_call)
    try:
        keys = list(StorageIndex.build(client, "slide/", tmp_path / "index").read_keys([0]))
    finally:
        sys.setprofile(None)
    assert keys == ["slide/0"]
    assert [name for name, is_locked in calls if not is_locked] == []
    assert {name for name, _ in calls} >= {"connect", "execute", "fetchone", "close"}
