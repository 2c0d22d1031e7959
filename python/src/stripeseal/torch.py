"""A shuffling, resumable dataset that reads hard disks in ranges."""

import os
from collections.abc import Callable, Iterator, Mapping
from itertools import chain, islice
from typing import Any

import torch
import torch.distributed
from torch.utils.data import DataLoader, IterableDataset, get_worker_info

from stripeseal._archive import Tile
from stripeseal._client import Client
from stripeseal._concurrency import map_ordered
from stripeseal._epoch import Block, plan_blocks, plan_rank, plan_worker
from stripeseal._index import StorageIndex

__all__ = ["ShuffledTiles", "TileLoader"]

# The memory of a buffered tile, apart from its content.
_TILE_OVERHEAD = 512


def _has_process_group() -> bool:
    return torch.distributed.is_available() and torch.distributed.is_initialized()


def _find_rank() -> tuple[int, int]:
    if _has_process_group():
        return torch.distributed.get_rank(), torch.distributed.get_world_size()
    return int(os.environ.get("RANK", "0")), int(os.environ.get("WORLD_SIZE", "1"))


class ShuffledTiles(IterableDataset[Any]):
    """Batches in which each tile of `index` occurs once in an epoch, over all ranks and workers.

    Use it with TileLoader, or with DataLoader(batch_size=None) and set_epoch.
    """

    def __init__(
        self,
        client: Client,
        index: StorageIndex,
        *,
        batch_size: int,
        collate: Callable[[list[Tile]], Any] = list,
        seed: int = 0,
        buffer_size: int = 128 << 20,
        drop_last: bool = False,
        skip_missing: bool = False,
        rank: int | None = None,
        world_size: int | None = None,
    ) -> None:
        """Plan the batches. With a process group and no `rank`, all ranks must call this together.

        Args:
            client: The client of the bucket that `index` describes.
            index: The same index on every rank.
            batch_size: The tiles of a batch. The last two batches of a rank may be smaller.
            collate: Turns the tiles of a batch into what the loader yields. It runs in the worker.
            seed: The same on every rank, from 0 to 2**32 - 1.
            buffer_size: The bytes that a worker shuffles at a time. It reads the next buffer meanwhile.
            drop_last: Yield only full batches, and leave out the remainder, which differs in each epoch.
            skip_missing: Leave a deleted tile out of its batch, instead of raising NotFoundError.
            rank: The default is that of the process group, or else the variable RANK, or else 0.
            world_size: Must be given together with `rank`.
        """
        if (rank is None) != (world_size is None):
            raise ValueError("pass both rank and world_size, or neither")
        is_collective = rank is None and _has_process_group()
        if rank is None or world_size is None:
            rank, world_size = _find_rank()
        if batch_size < 1 or buffer_size < 1 or not 0 <= rank < world_size or not 0 <= seed < 1 << 32:
            raise ValueError(f"out of range: {batch_size=}, {buffer_size=}, {rank=}, {world_size=} or {seed=}")
        self._client, self._index, self._collate = client, index, collate
        self._seed, self._skip_missing = seed, skip_missing
        self._max_block_length = max(buffer_size // (index.total_size // len(index) + _TILE_OVERHEAD), 1)
        self._rank_slice = plan_rank(len(index), batch_size, rank, world_size, drop_last)
        # The epoch and the batch index are in shared memory, so that persistent workers see set_epoch.
        self._position = torch.zeros(2, dtype=torch.int64).share_memory_()
        self.order_parameters: dict[str, Any] = {
            "index": index.fingerprint,
            "batch_size": batch_size,
            "seed": seed,
            "buffer_size": buffer_size,
            "drop_last": drop_last,
            "world_size": world_size,
        }
        if is_collective:
            gathered: list[object] = [None] * world_size
            torch.distributed.all_gather_object(gathered, self.order_parameters)
            if any(parameters != self.order_parameters for parameters in gathered):
                raise ValueError(f"the ranks have different indexes or parameters: {gathered}")

    def __len__(self) -> int:
        """Return the number of batches of an epoch, which is the same on every rank."""
        return len(self._rank_slice.batch_sizes)

    def set_epoch(self, epoch: int, batch_index: int = 0) -> None:
        """Start the next iteration at `batch_index` of `epoch`. The order depends on the number of workers."""
        if epoch < 0 or not 0 <= batch_index <= len(self):
            raise ValueError(f"{epoch=} is negative, or {batch_index=} is outside 0 to {len(self)}")
        self._position.copy_(torch.tensor([epoch, batch_index]))

    def __iter__(self) -> Iterator[Any]:
        epoch, batch_index = self._position.tolist()
        worker = get_worker_info()
        worker_id, worker_count = (worker.id, worker.num_workers) if worker else (0, 1)
        positions, skipped_count, batch_sizes = plan_worker(self._rank_slice, batch_index, worker_id, worker_count)
        blocks = plan_blocks(
            self._index.tile_counts, self._seed, epoch, positions, skipped_count, self._max_block_length
        )
        tiles = chain.from_iterable(map_ordered(self._read_block, blocks, concurrency=1))
        for batch_size in batch_sizes:
            yield self._collate([tile for tile in islice(tiles, batch_size) if tile is not None])

    def _read_block(self, block: Block) -> Iterator[Tile | None]:
        """Read in storage order. The result releases each tile as it yields it."""
        keys = list(self._index.read_keys(block.range_indexes))
        ordered_keys = [keys[position] for position in sorted(block.order)]
        tiles = {tile.key: tile for tile in self._client.iterate_batch(ordered_keys, skip_missing=self._skip_missing)}
        return (tiles.pop(keys[position], None) for position in block.order)


def _keep_batch(batch: Any) -> Any:
    return batch


class TileLoader(DataLoader[Any]):
    """A DataLoader that counts its batches. Each iteration continues the current epoch, or starts the next."""

    dataset: ShuffledTiles

    def __init__(self, dataset: ShuffledTiles, **options: Any) -> None:
        """Take the options of DataLoader, other than batch_size, collate_fn and in_order."""
        super().__init__(dataset, batch_size=None, collate_fn=_keep_batch, in_order=True, **options)
        self.epoch = 0
        self.batch_index = 0

    def __iter__(self) -> Iterator[Any]:  # type: ignore[override]
        self.dataset.set_epoch(self.epoch, self.batch_index)
        for batch in super().__iter__():
            self.batch_index += 1
            yield batch
        self.set_epoch(self.epoch + 1)

    def set_epoch(self, epoch: int) -> None:
        """Go to the start of `epoch`, unless it is the current one."""
        if epoch != self.epoch:
            self.epoch, self.batch_index = epoch, 0

    def state_dict(self) -> dict[str, Any]:
        """Return the position after the last yielded batch, as JSON values. Ranks in step have equal states."""
        return {**self._get_order_parameters(), "epoch": self.epoch, "batch_index": self.batch_index}

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        """Continue from `state`. Within an epoch, all that decides the order must be unchanged."""
        for name, value in self._get_order_parameters().items():
            if state["batch_index"] > 0 and state[name] != value:
                raise ValueError(
                    f"the state was saved within an epoch with {name}={state[name]}, but it is now {value}"
                )
        self.epoch, self.batch_index = state["epoch"], state["batch_index"]

    def _get_order_parameters(self) -> dict[str, Any]:
        return {**self.dataset.order_parameters, "num_workers": max(self.num_workers, 1)}
