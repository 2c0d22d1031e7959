# The load generator's cost and its model

## Problem

The generator shares 32 cores with a cluster at 605,000 operations/s, or a million warm gets a second.
Each microsecond that it spends on a tile takes up to one core from the cluster. It must still check every
answer, also while writes are refused or end with an unknown outcome.

## Content

| Option | Work for each put | Work for each get | Verdict |
|---|---|---|---|
| A stream from a seeded generator | Generate 6 KB | Generate and compare | Not built: it does the most work. |
| A unique header and a range of a random pool | Allocate and copy, because the client may keep a buffer after an unknown outcome | Compare | Not built. |
| A range of the pool alone | None: the tile is a subslice | Compare | Chosen. |

The offset is a hash of (seed, slide, index) plus an odd multiple of the version, so two versions of a
tile never have the same offset. Without a header, a different tile of the same size passes with
probability 2^-26. That is enough to catch any bug that happens more than once. The cost is that a store
with deduplication would be flattered; none of the measured ones has it.

## State

Keys, sizes and contents are formulas. Which tiles exist is not: it depends on refusals, unknown outcomes
and random deletes. So each tile has one 32-bit word with the last sent and last acknowledged mutation.
A read loads it before and after, without a lock. 30 s at the fleet's peak is 22 MB.

## Arrivals

With plain Poisson arrivals, 30 s of the fleet's puts are about 1,000 uploads, so the offered load varies
by 3% between runs. Even spacing is exact but hides queueing. Arrivals are therefore Poisson conditioned on
an exact count in each second.

## Measured

`go test ./internal/tools/bench -run - -bench Generator -benchtime 1x -count 3`, open loop against targets in
memory, on a shared 32-core AMD EPYC:

| Load | CPU for each tile |
|---|---|
| Batched puts, 1,000,000/s | 0.71 to 0.87 us |
| Batched gets, 1,000,000/s, with the target's map lookup and copy | 2.6 to 2.9 us |
| Single puts, 180,000/s | 9.0 to 9.2 us |

Single requests cost ten times more. The profile has no dominant function: the time is in goroutine
wakeups, the stream's and the histogram's locks, and building one key at a time. Sharded histograms were
not tried.
