import json
import time
from itertools import islice, product
from pathlib import Path
from typing import Any

import pytest
import torch.distributed
from conftest import generate_slide
from torch.multiprocessing.spawn import start_processes
from torch.utils.data import DataLoader

from stripeseal import Client, NotFoundError, StorageIndex, Tile
from stripeseal._epoch import plan_blocks, plan_rank, plan_worker
from stripeseal.torch import ShuffledTiles, TileLoader

TILE_COUNTS = [5, 1, 9, 3, 3, 12, 7, 2, 6, 1]


def plan_batches(rank: int, world_size: int, batch_size: int, worker_count: int, batch_index: int) -> list[Any]:
    """Return the batches that a DataLoader would yield, as (range index, position) pairs."""
    rank_slice = plan_rank(sum(TILE_COUNTS), batch_size, rank, world_size, drop_last=False)
    batches: list[Any] = [None] * (len(rank_slice.batch_sizes) - batch_index)
    for worker_id in range(worker_count):
        positions, skipped_count, sizes = plan_worker(rank_slice, batch_index, worker_id, worker_count)
        tiles = (
            [(index, offset) for index in block.range_indexes for offset in range(TILE_COUNTS[index])][position]
            for block in plan_blocks(TILE_COUNTS, 1, 2, positions, skipped_count, max_block_length=7)
            for position in block.order
        )
        batches[worker_id::worker_count] = [list(islice(tiles, size)) for size in sizes]
    return batches


@pytest.mark.parametrize(("world_size", "batch_size", "worker_count"), list(product([1, 2, 3], [2, 4, 60], [1, 3])))
def test_plan_covers_each_tile_once_and_resumes_anywhere(world_size: int, batch_size: int, worker_count: int) -> None:
    ranks = [plan_batches(rank, world_size, batch_size, worker_count, 0) for rank in range(world_size)]
    expected = [(index, offset) for index, count in enumerate(TILE_COUNTS) for offset in range(count)]
    assert sorted(tile for batches in ranks for batch in batches for tile in batch) == expected
    for rank, batches in enumerate(ranks):
        assert len(batches) == len(ranks[0])
        assert all(0 < len(batch) <= batch_size for batch in batches)
        for batch_index in range(len(batches) + 1):
            assert plan_batches(rank, world_size, batch_size, worker_count, batch_index) == batches[batch_index:]


def upload_slides(client: Client, slide_count: int, tile_count: int) -> dict[str, bytes]:
    tiles: dict[str, bytes] = {}
    for index in range(slide_count):
        tiles |= generate_slide(f"study/{index}", tile_count)
    client.upload(tiles)
    return tiles


def get_keys(tiles: list[Tile]) -> list[str]:
    return [tile.key for tile in tiles]


@pytest.mark.parametrize("context", ["fork", "spawn"])
def test_loader_shuffles_and_resumes(client: Client, tmp_path: Path, context: str) -> None:
    tiles = upload_slides(client, 8, 500)
    index = StorageIndex.build(client, ["study/", "study/3"], tmp_path / "index", range_size=64 << 10)

    def create_loader(worker_count: int = 3) -> TileLoader:
        dataset = ShuffledTiles(client, index, batch_size=64, collate=get_keys, buffer_size=4 << 20)
        return TileLoader(dataset, num_workers=worker_count, persistent_workers=True, multiprocessing_context=context)

    loader = create_loader()
    epochs = [list(loader), list(loader)]
    for batches in epochs:
        assert sorted(key for batch in batches for key in batch) == sorted(tiles)
        assert all(len({key.partition("_")[0] for key in batch}) >= 6 for batch in batches[:-1])
    assert epochs[0] != epochs[1]

    loader.set_epoch(1)
    assert list(islice(loader, 25)) == epochs[1][:25]
    state = json.loads(json.dumps(loader.state_dict()))
    resumed = create_loader()
    resumed.load_state_dict(state)
    assert list(resumed) == epochs[1][25:]
    with pytest.raises(ValueError, match="num_workers=3"):
        create_loader(2).load_state_dict(state)


def test_epoch_is_exact_while_compaction_moves_tiles(client: Client, tmp_path: Path) -> None:
    tiles = upload_slides(client, 2, 4000)
    kept = dict(islice(tiles.items(), 0, None, 5))
    index = StorageIndex.build(client, "study/", tmp_path / "index", select=kept.__contains__)
    runs = [{key for key, _ in run if key in kept} for run in client.list_storage_order("study/")]
    batches = iter(DataLoader(ShuffledTiles(client, index, batch_size=16, buffer_size=200_000), batch_size=None))
    received = next(batches)
    client.delete_batch(key for key in tiles if key not in kept)
    deadline = time.monotonic() + 120
    while all({key for key, _ in run} in runs for run in client.list_storage_order("study/")):
        assert time.monotonic() < deadline, "compaction moved no tile"
        time.sleep(0.2)
    received.extend(tile for batch in batches for tile in batch)
    assert sorted((tile.key, tile.data) for tile in received) == sorted(kept.items())


def test_deleted_tile_and_replaced_index_are_reported(client: Client, tmp_path: Path) -> None:
    deleted_key, *other_keys = upload_slides(client, 1, 20)
    index = StorageIndex.build(client, "study/", tmp_path / "index")
    client.delete_batch([deleted_key])
    with pytest.raises(NotFoundError, match=deleted_key):
        list(TileLoader(ShuffledTiles(client, index, batch_size=50), num_workers=1))
    dataset = ShuffledTiles(client, index, batch_size=50, collate=get_keys, skip_missing=True)
    assert [sorted(batch) for batch in dataset] == [sorted(other_keys)]
    with pytest.raises(ValueError, match="mistyped"):
        StorageIndex.build(client, ["study/", "mistyped/"], index.path)
    StorageIndex.build(client, "study/", index.path)
    with pytest.raises(ValueError, match="replaced"):
        list(dataset)


def test_missing_tiles_shorten_only_their_batches(client: Client, tmp_path: Path) -> None:
    upload_slides(client, 2, 200)
    index = StorageIndex.build(client, "study/", tmp_path / "index", range_size=30_000)
    dataset = ShuffledTiles(client, index, batch_size=10, collate=get_keys, buffer_size=200_000, skip_missing=True)
    batches = list(dataset)
    # Whole buffers are missing at the start, in the middle and at the end.
    deleted = {key for batch in batches[:8] + batches[15:24] + batches[-8:] for key in batch}
    client.delete_batch(deleted)
    assert list(dataset) == [[key for key in batch if key not in deleted] for batch in batches]


def run_rank(rank: int, client: Client, directory: Path) -> None:
    torch.distributed.init_process_group("gloo", f"file://{directory}/rendezvous", rank=rank, world_size=2)
    index = StorageIndex(directory / "index")
    with pytest.raises(ValueError, match="ranks have different"):
        ShuffledTiles(client, index, batch_size=10, seed=rank)
    dataset = ShuffledTiles(client, index, batch_size=10, collate=get_keys)
    keys = []
    for batch in TileLoader(dataset, num_workers=2, multiprocessing_context="fork"):
        torch.distributed.barrier()
        keys.extend(batch)
    (directory / f"keys-{rank}").write_text(json.dumps(keys))
    torch.distributed.destroy_process_group()


def test_ranks_stay_in_step(client: Client, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    tiles = upload_slides(client, 3, 67)
    StorageIndex.build(client, "study/", tmp_path / "index", range_size=30_000)
    start_processes(run_rank, (client, tmp_path), nprocs=2)
    assert sorted(key for path in tmp_path.glob("keys-*") for key in json.loads(path.read_text())) == sorted(tiles)
