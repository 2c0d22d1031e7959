"""Each epoch has each tile once, however the loader is driven, copied or forked."""

import copy
import json
import multiprocessing
import pickle
import sqlite3
from collections.abc import Iterator
from contextlib import closing
from itertools import islice
from pathlib import Path
from typing import Any
from unittest import mock

import pytest
import torch.distributed
from test_torch import get_keys, upload_slides
from torch.multiprocessing.spawn import start_processes
from torch.utils.data import DataLoader, IterableDataset

from stripeseal import Client, StorageIndex
from stripeseal.torch import ShuffledTiles, TileLoader


@pytest.fixture
def dataset(client: Client, tmp_path: Path) -> ShuffledTiles:
    upload_slides(client, 2, 50)
    index = StorageIndex.build(client, "study/", tmp_path / "index", range_size=30_000)
    return ShuffledTiles(client, index, batch_size=10, collate=get_keys)


def read_epochs(loader: TileLoader, epoch_count: int) -> list[list[Any]]:
    return [list(loader) for _ in range(epoch_count)]


def test_epoch_ends_with_its_last_batch(dataset: ShuffledTiles) -> None:
    expected = read_epochs(TileLoader(dataset), 4)
    loader = TileLoader(dataset)
    assert [list(islice(loader, len(loader))) for _ in range(3)] == expected[:3]
    for state in (loader.state_dict(), loader.state_dict() | {"epoch": 2, "batch_index": len(loader)}):
        resumed = TileLoader(dataset)
        resumed.load_state_dict(state)
        assert list(resumed) == expected[3]


def test_second_iterator_does_not_move_first_with_persistent_workers(dataset: ShuffledTiles) -> None:
    loader = TileLoader(dataset, num_workers=2, persistent_workers=True)
    batches = iter(loader)
    first_batches = list(islice(batches, 3))
    next(iter(loader))
    assert [*first_batches, *batches] == list(TileLoader(dataset, num_workers=2))


@pytest.mark.parametrize("copy_dataset", [copy.deepcopy, lambda dataset: pickle.loads(pickle.dumps(dataset))])
def test_persistent_workers_follow_copied_dataset(dataset: ShuffledTiles, copy_dataset: Any) -> None:
    options: dict[str, Any] = {"num_workers": 2, "persistent_workers": True, "multiprocessing_context": "fork"}
    expected = read_epochs(TileLoader(dataset, **options), 3)
    assert read_epochs(TileLoader(copy_dataset(dataset), **options), 3) == expected
    copied = copy_dataset(dataset)
    loader = DataLoader(copied, batch_size=None, **options)
    for epoch, batches in enumerate(expected):
        copied.set_epoch(epoch)
        assert list(loader) == batches


class EmptyBatches(IterableDataset[list[str]]):
    def __iter__(self) -> Iterator[list[str]]:
        return ([] for _ in range(3))


@pytest.mark.parametrize("start_method", ["fork", "spawn"])
@pytest.mark.parametrize("is_persistent", [False, True])
def test_workers_agree_on_epoch_of_chained_dataset(
    dataset: ShuffledTiles, start_method: str, is_persistent: bool
) -> None:
    expected = read_epochs(TileLoader(dataset, num_workers=2), 2)
    options: dict[str, Any] = {"persistent_workers": is_persistent, "multiprocessing_context": start_method}
    loader = DataLoader(EmptyBatches() + dataset, batch_size=None, num_workers=2, **options)
    dataset.set_epoch(0)
    batches = iter(loader)
    assert [next(batches) for _ in range(3)] == [[], [], []]  # Only worker 0 has prefetched from `dataset`.
    dataset.set_epoch(1)
    if not is_persistent:
        assert [batch for batch in batches if batch] == expected[0]
    assert [batch for batch in loader if batch] == expected[1]


def test_tile_loader_does_not_move_plain_loader(dataset: ShuffledTiles) -> None:
    plain_loader, loader = DataLoader(dataset, batch_size=None), TileLoader(dataset)
    expected = list(plain_loader)
    assert [*islice(loader, 4), *loader] == expected
    assert list(plain_loader) == expected


def test_loader_calls_set_epoch_of_original_dataset(dataset: ShuffledTiles) -> None:
    with mock.patch.object(ShuffledTiles, "set_epoch", autospec=True, side_effect=ShuffledTiles.set_epoch) as set_epoch:
        read_epochs(TileLoader(dataset), 2)
    assert set_epoch.call_args_list == [mock.call(dataset, 0, 0), mock.call(dataset, 1, 0)]


def test_forked_process_has_its_own_position(dataset: ShuffledTiles) -> None:
    loader = DataLoader(dataset, batch_size=None, num_workers=1, persistent_workers=True)
    expected = list(loader)
    child = multiprocessing.get_context("fork").Process(target=dataset.set_epoch, args=(5, 3))
    child.start()
    child.join()
    assert child.exitcode == 0
    assert list(loader) == list(dataset) == expected


def run_rank_with_late_group(rank: int, dataset: ShuffledTiles, directory: Path) -> None:
    mismatched = ShuffledTiles(dataset._client, StorageIndex(directory / "index"), batch_size=10, seed=rank)
    loaders = [
        DataLoader(copy.deepcopy(dataset), batch_size=None, num_workers=1, multiprocessing_context="spawn"),
        DataLoader(copy.deepcopy(dataset), batch_size=None, num_workers=1, multiprocessing_context="fork"),
        TileLoader(dataset),
    ]
    torch.distributed.init_process_group("gloo", f"file://{directory}/rendezvous", rank=rank, world_size=2)
    epochs = [[key for batch in iter(loader) for key in batch] for loader in loaders]
    assert [len(keys) for keys in epochs] == [50, 50, 50]
    assert epochs[0] == epochs[1] == epochs[2]
    (directory / f"keys-{rank}").write_text(json.dumps(epochs[0]))
    with pytest.raises(ValueError, match="ranks have different"):
        list(TileLoader(mismatched))
    torch.distributed.destroy_process_group()


def test_rank_comes_from_later_process_group(
    client: Client, dataset: ShuffledTiles, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    start_processes(run_rank_with_late_group, (dataset, tmp_path), nprocs=2)
    keys = [key for path in tmp_path.glob("keys-*") for key in json.loads(path.read_text())]
    assert sorted(keys) == list(client.list_keys())


def run_rank_with_temporary_group(rank: int, dataset: ShuffledTiles, directory: Path) -> None:
    loaders: list[Any] = [TileLoader(dataset)]
    for start_method in ("fork", "spawn"):
        options: dict[str, Any] = {"num_workers": 1, "persistent_workers": True}
        loaders.append(TileLoader(dataset, multiprocessing_context=start_method, **options))
        loaders.append(DataLoader(dataset, batch_size=None, multiprocessing_context=start_method, **options))

    def check_tile_count(expected_count: int) -> None:
        dataset.set_epoch(0)
        assert [sum(map(len, loader)) for loader in loaders] == [expected_count] * len(loaders)

    check_tile_count(100)
    torch.distributed.init_process_group("gloo", f"file://{directory}/rendezvous", rank=rank, world_size=2)
    loaders.append(TileLoader(dataset, multiprocessing_context="fork", **options))
    check_tile_count(50)
    torch.distributed.destroy_process_group()
    check_tile_count(100)


def test_workers_follow_start_and_end_of_process_group(
    dataset: ShuffledTiles, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    start_processes(run_rank_with_temporary_group, (dataset, tmp_path), nprocs=2)


def test_epoch_without_batches_ends(dataset: ShuffledTiles) -> None:
    loader = TileLoader(ShuffledTiles(dataset._client, dataset._index, batch_size=101, drop_last=True))
    assert read_epochs(loader, 2) == [[], []]
    assert loader.epoch == 2


def test_world_size_without_rank_is_rejected(dataset: ShuffledTiles, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("WORLD_SIZE", "2")
    with pytest.raises(ValueError, match="RANK is not set"):
        list(TileLoader(dataset))


def test_buffer_size_bounds_blocks_of_mixed_tiles(client: Client, tmp_path: Path) -> None:
    tiles = {f"study/small_files/17/{number}": bytes(10) for number in range(2000)}
    tiles |= {f"study/large_files/17/{number}": bytes(50_000) for number in range(200)}
    client.upload(tiles)
    buffer_size, range_size = 1_000_000, 50_000
    index = StorageIndex.build(client, "study/", tmp_path / "index", range_size=range_size)
    dataset = ShuffledTiles(client, index, batch_size=100, collate=get_keys, buffer_size=buffer_size)
    with mock.patch.object(client, "iterate_batch", wraps=client.iterate_batch) as iterate_batch:
        batches = list(dataset)
    assert sorted(key for batch in batches for key in batch) == sorted(tiles)
    block_sizes = [sum(len(tiles[key]) for key in call.args[0]) for call in iterate_batch.call_args_list]
    assert max(block_sizes) <= buffer_size + range_size
    dataset.set_epoch(0, 7)
    assert list(dataset) == batches[7:]


def test_index_of_format_version_1_opens(client: Client, tmp_path: Path) -> None:
    tiles = upload_slides(client, 1, 50)
    path = StorageIndex.build(client, "study/", tmp_path / "index", range_size=30_000).path
    with closing(sqlite3.connect(path)) as database:
        database.executescript("ALTER TABLE summary DROP COLUMN range_sizes; PRAGMA user_version = 1")
    dataset = ShuffledTiles(client, StorageIndex(path), batch_size=10, collate=get_keys, buffer_size=100_000)
    assert sorted(key for batch in dataset for key in batch) == sorted(tiles)
