"""A shuffling, resumable dataset that reads hard disks in ranges."""

import copy
import os
import threading
from collections.abc import Callable, Iterator, Mapping
from contextvars import ContextVar
from itertools import chain, islice
from typing import Any, Literal, Self

import numpy as np
import torch
import torch.distributed
from torch.utils.data import DataLoader, IterableDataset, get_worker_info

from stripeseal._archive import Tile
from stripeseal._client import Client
from stripeseal._concurrency import map_ordered
from stripeseal._epoch import Block, RankSlice, plan_blocks, plan_rank, plan_worker
from stripeseal._group_rank import GroupRank, has_process_group
from stripeseal._index import StorageIndex
from stripeseal._lightning_caller import find_lightning_caller
from stripeseal._position import Position
from stripeseal._versions import check_version

__all__ = ["ShuffledTiles", "TileLoader"]

# The memory of a buffered tile, apart from its content.
_TILE_OVERHEAD = 512

# The dataset whose set_epoch a TileLoader is calling in this thread. That call must not move its plain loaders.
_notified_dataset: ContextVar[object] = ContextVar("notified_dataset", default=None)

# The attribute in which Lightning records the assignments that it replays on a reconstructed loader.
_ASSIGNMENTS_ATTRIBUTE = "__pl_attrs_record"
_POSITION_ATTRIBUTES = "epoch", "batch_index", "_position_source"

# What last moved a TileLoader, unless a Lightning Trainer did: set_epoch or load_state_dict, or a yielded batch.
_PositionSource = Literal["explicit", "iteration"] | None


def _read_rank_variables() -> tuple[int, int]:
    world_size = int(os.environ.get("WORLD_SIZE", "1"))
    if world_size > 1 and "RANK" not in os.environ:
        raise ValueError(f"WORLD_SIZE is {world_size}, but RANK is not set and no process group is initialized")
    return _check_rank(int(os.environ.get("RANK", "0")), world_size)


def _check_rank(rank: int, world_size: int) -> tuple[int, int]:
    if not 0 <= rank < world_size:
        raise ValueError(f"out of range: {rank=} with {world_size=}")
    return rank, world_size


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
            rank: The default is that of the process group at the time of use, or else the variable RANK, or else 0.
            world_size: Must be given together with `rank`.
        """
        check_version("torch")
        if (rank is None) != (world_size is None):
            raise ValueError("pass both rank and world_size, or neither")
        if batch_size < 1 or buffer_size < 1 or not 0 <= seed < 1 << 32:
            raise ValueError(f"out of range: {batch_size=}, {buffer_size=} or {seed=}")
        self._client, self._index, self._collate = client, index, collate
        self._seed, self._skip_missing = seed, skip_missing
        self._batch_size, self._buffer_size, self._drop_last = batch_size, buffer_size, drop_last
        self._explicit_rank = None if rank is None or world_size is None else _check_rank(rank, world_size)
        self._group_rank = GroupRank()
        self._has_compared_ranks = False
        self._position = Position()
        self._compare_ranks()

    def __copy__(self) -> Self:
        duplicate = object.__new__(type(self))
        vars(duplicate).update(vars(self), _position=copy.copy(self._position))
        return duplicate

    @property
    def order_parameters(self) -> dict[str, Any]:
        """The values that decide the order of an epoch, apart from the number of workers."""
        return {
            "index": self._index.fingerprint,
            "batch_size": self._batch_size,
            "seed": self._seed,
            "buffer_size": self._buffer_size,
            "drop_last": self._drop_last,
            "world_size": self._find_rank()[1],
        }

    def __len__(self) -> int:
        """Return the number of batches of an epoch, which is the same on every rank."""
        return len(self._plan_rank().batch_sizes)

    def set_epoch(self, epoch: int, batch_index: int = 0) -> None:
        """Start the next iteration at `batch_index` of `epoch`. The order depends on the number of workers.

        If the process group is newer than a dataset without `rank`, all ranks must make the first call together.
        """
        self._compare_ranks()
        if epoch < 0 or not 0 <= batch_index <= len(self):
            raise ValueError(f"{epoch=} is negative, or {batch_index=} is outside 0 to {len(self)}")
        if _notified_dataset.get() is not self:
            self._position.set_value(epoch, batch_index)

    def __iter__(self) -> Iterator[Any]:
        return self._generate_batches(*self._position.start_iteration(self))

    def _find_rank(self) -> tuple[int, int]:
        """Return the rank and the world size. A trainer may initialize the process group after __init__."""
        return self._explicit_rank or self._group_rank.find_rank() or _read_rank_variables()

    def _compare_ranks(self) -> None:
        if self._has_compared_ranks or self._explicit_rank or not has_process_group() or get_worker_info():
            return
        gathered: list[object] = [None] * torch.distributed.get_world_size()
        torch.distributed.all_gather_object(gathered, self.order_parameters)
        if any(parameters != self.order_parameters for parameters in gathered):
            raise ValueError(f"the ranks have different indexes or parameters: {gathered}")
        self._has_compared_ranks = True

    def _plan_rank(self) -> RankSlice:
        return plan_rank(len(self._index), self._batch_size, *self._find_rank(), self._drop_last)

    def _plan_blocks(self, epoch: int, positions: range, skipped_count: int) -> Iterator[Block]:
        index = self._index
        mean_size = index.total_size // len(index) + _TILE_OVERHEAD
        max_length, weights = max(self._buffer_size // mean_size, 1), None
        if index.range_sizes is not None:
            weights = (np.asarray(index.range_sizes) + np.asarray(index.tile_counts) * _TILE_OVERHEAD) / mean_size
        return plan_blocks(index.tile_counts, self._seed, epoch, positions, skipped_count, max_length, weights)

    def _generate_batches(self, epoch: int, batch_index: int) -> Iterator[Any]:
        worker = get_worker_info()
        worker_id, worker_count = (worker.id, worker.num_workers) if worker else (0, 1)
        positions, skipped_count, batch_sizes = plan_worker(self._plan_rank(), batch_index, worker_id, worker_count)
        blocks = self._plan_blocks(epoch, positions, skipped_count)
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
        # Lightning's predict constructs a new loader from the attributes of this one, which include these.
        for name, value in {"batch_size": None, "collate_fn": _keep_batch, "in_order": True}.items():
            if options.setdefault(name, value) is not value:
                raise TypeError(f"TileLoader does not accept {name}={options[name]!r}: its dataset defines the batches")
        super().__init__(dataset, **options)
        self.epoch = 0
        self.batch_index = 0
        self._position = Position()
        self._position_source: _PositionSource = None
        self._iteration_thread_id = 0  # That of the last iteration which has moved the position.
        self._iterator_count = 0
        self._batch_count = 0  # len(dataset) at the start of the last iteration. That call plans a whole epoch.

    def __iter__(self) -> Iterator[Any]:  # type: ignore[override]
        if caller := find_lightning_caller():
            from stripeseal._lightning import create_iterator  # That module imports this one.

            yield from create_iterator(self, caller)
        else:
            yield from self._consume_batches()

    def set_epoch(self, epoch: int) -> None:
        """Go to the start of `epoch`, unless it is the current one."""
        self._set_position(epoch, self.batch_index if epoch == self.epoch else 0, source="explicit")

    def state_dict(self) -> dict[str, Any]:
        """Return the position after the last yielded batch, or with Lightning the last trained one, as JSON values.

        Ranks in step have equal states.
        """
        return {**self._get_order_parameters(), "epoch": self.epoch, "batch_index": self.batch_index}

    def load_state_dict(self, state: Mapping[str, Any]) -> None:
        """Continue from `state`. Within an epoch, all that decides the order must be unchanged."""
        for name, value in self._get_order_parameters().items():
            if state["batch_index"] > 0 and state[name] != value:
                raise ValueError(
                    f"the state was saved within an epoch with {name}={state[name]}, but it is now {value}"
                )
        epoch, batch_index = state["epoch"], state["batch_index"]
        if 0 < batch_index == len(self.dataset):
            epoch, batch_index = epoch + 1, 0
        self._set_position(epoch, batch_index, source="explicit")

    def _get_position(self) -> tuple[int, int]:
        return self.epoch, self.batch_index

    def _set_position(self, epoch: int, batch_index: int, *, source: _PositionSource) -> None:
        self.epoch, self.batch_index, self._position_source = epoch, batch_index, source

    def _get_next_position(self, epoch: int, batch_index: int) -> tuple[int, int]:
        return (epoch + 1, 0) if batch_index + 1 == self._batch_count else (epoch, batch_index + 1)

    def _consume_batches(self) -> Iterator[Any]:
        """Yield the rest of the current epoch, and move the position past each batch."""
        position, self._iteration_thread_id = self._get_position(), threading.get_ident()
        for batch in self._read_batches(*position):
            # A caller that takes exactly len(self) batches never resumes the generator after the last one.
            position = self._get_next_position(*position)
            self._set_position(*position, source="iteration")
            yield batch
        if self._batch_count == 0:  # drop_last has left no batch.
            self._set_position(position[0] + 1, 0, source="iteration")

    def _read_batches(self, epoch: int, batch_index: int) -> Iterator[Any]:
        """Yield the batches of `epoch` from `batch_index`, without moving the position."""
        while True:
            self._iterator_count = iterator_count = self._iterator_count + 1
            for batch in self._start_iterator(epoch, batch_index):
                yield batch
                batch_index += 1
                if self.persistent_workers and self._iterator_count != iterator_count:
                    break  # Another iteration has reset the workers.
            else:
                return

    def _start_iterator(self, epoch: int, batch_index: int) -> Iterator[Any]:
        """Iterate over a shallow copy with its own position, which other loaders of the dataset cannot change."""
        dataset = self.dataset
        token = _notified_dataset.set(dataset)
        try:
            dataset.set_epoch(epoch, batch_index)  # A subclass may record the epoch for its bound methods.
        finally:
            _notified_dataset.reset(token)
        self._batch_count = len(dataset)
        self._position.set_value(epoch, batch_index)
        duplicate = copy.copy(dataset)
        duplicate._position = self._position
        # DataLoader.__setattr__ rejects an assignment to dataset.
        vars(self)["dataset"] = duplicate
        try:
            return super().__iter__()
        finally:
            vars(self)["dataset"] = dataset

    def _get_order_parameters(self) -> dict[str, Any]:
        return {**self.dataset.order_parameters, "num_workers": max(self.num_workers, 1)}


def _get_assignments(loader: TileLoader) -> list[Any]:
    """Append the current position, because Lightning records only the assignments within a *_dataloader hook."""
    position = [((name, getattr(loader, name)), setattr) for name in _POSITION_ATTRIBUTES]
    return [*vars(loader).get(_ASSIGNMENTS_ATTRIBUTE, []), *position]


def _set_assignments(loader: TileLoader, assignments: list[Any]) -> None:
    """Omit the position, or the list grows with each batch: after a hook raises, Lightning never stops recording."""
    vars(loader)[_ASSIGNMENTS_ATTRIBUTE] = [
        (arguments, function) for arguments, function in assignments if arguments[0] not in _POSITION_ATTRIBUTES
    ]


setattr(TileLoader, _ASSIGNMENTS_ATTRIBUTE, property(_get_assignments, _set_assignments))
