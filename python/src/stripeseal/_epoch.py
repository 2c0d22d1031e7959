"""The order of one epoch. It does no I/O, and uses RandomState because NumPy never changes that stream.

The shuffled ranges form one sequence of tiles. Each rank gets an equal slice of it, and each worker a slice of its
rank's. A worker divides its slice into equal blocks that fit its buffer, and shuffles the tiles of each.
"""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray


@dataclass(frozen=True)
class Block:
    """The tiles at `order`, counted from the first tile of the concatenated ranges."""

    range_indexes: list[int]
    order: list[int]


@dataclass(frozen=True)
class RankSlice:
    start: int
    batch_sizes: NDArray[np.int64]


def plan_rank(tile_count: int, batch_size: int, rank: int, world_size: int, drop_last: bool) -> RankSlice:
    """Give every rank the same number of batches, so that no collective operation waits for a finished rank."""
    start, end = tile_count * rank // world_size, tile_count * (rank + 1) // world_size
    if drop_last:
        return RankSlice(start, np.full(tile_count // world_size // batch_size, batch_size, dtype=np.int64))
    batch_count = -(-tile_count // (world_size * batch_size))
    if tile_count // world_size < batch_count:
        raise ValueError(f"{tile_count} tiles cannot fill {batch_count} batches on {world_size} ranks; set drop_last")
    # A batch leaves at least one tile for each later one.
    numbers = np.arange(1, batch_count + 1, dtype=np.int64)
    batch_ends = np.minimum(numbers * batch_size, end - start - (batch_count - numbers))
    return RankSlice(start, np.diff(batch_ends, prepend=0))


def plan_worker(
    rank_slice: RankSlice, batch_index: int, worker_id: int, worker_count: int
) -> tuple[range, int, list[int]]:
    """Return a worker's slice of the epoch, how many of its tiles precede batch_index, and its remaining batch sizes.

    A DataLoader takes batches from its workers in turn from worker 0, which therefore has batch_index.
    """
    slice_index = (worker_id + batch_index) % worker_count
    sizes = [rank_slice.batch_sizes[index::worker_count] for index in range(slice_index + 1)]
    start = rank_slice.start + sum(int(earlier.sum()) for earlier in sizes[:-1])
    skipped_batch_count = len(range(slice_index, batch_index, worker_count))
    positions = range(start, start + int(sizes[-1].sum()))
    return positions, int(sizes[-1][:skipped_batch_count].sum()), sizes[-1][skipped_batch_count:].tolist()


def _divide_by_weight(
    positions: range, range_starts: NDArray[np.int64], weight_starts: NDArray[np.float64], max_weight: int
) -> list[int]:
    """Return the positions between blocks of equal weight."""
    start_weight, end_weight = np.interp([positions.start, positions.stop], range_starts, weight_starts)
    edge_weights = np.linspace(start_weight, end_weight, math.ceil((end_weight - start_weight) / max_weight) + 1)
    return [round(edge) for edge in np.interp(edge_weights[1:-1], weight_starts, range_starts)]


def plan_blocks(
    tile_counts: Sequence[int],
    seed: int,
    epoch: int,
    positions: range,
    skipped_count: int,
    max_block_length: int,
    range_weights: NDArray[np.float64] | None = None,
) -> Iterator[Block]:
    """Yield the blocks of `positions`, without their first `skipped_count` tiles.

    `max_block_length` and `range_weights` are in tiles of the mean size. Without weights, every tile counts as one.
    """
    if not positions:
        return
    range_order = np.random.RandomState([seed, epoch]).permutation(len(tile_counts))
    range_starts = np.concatenate(([0], np.cumsum(np.asarray(tile_counts)[range_order])))
    if range_weights is None:
        block_count = -(-len(positions) // max_block_length)
        edges = [positions.start + len(positions) * edge // block_count for edge in range(1, block_count)]
    else:
        weight_starts = np.concatenate(([0], np.cumsum(range_weights[range_order])))
        edges = _divide_by_weight(positions, range_starts, weight_starts, max_block_length)
    resume_position = positions.start + skipped_count
    for start, end in pairwise([positions.start, *edges, positions.stop]):
        if end <= max(start, resume_position):
            continue
        first, last = np.searchsorted(range_starts, [start, end - 1], side="right") - 1
        order = np.random.RandomState([seed, epoch, *divmod(start, 1 << 32)]).permutation(end - start)
        order = order[max(resume_position - start, 0) :] + (start - range_starts[first])
        yield Block(range_order[first : last + 1].tolist(), order.tolist())
