# Read-ahead and the cache

## Problem

A viewport often arrives as 35 single reads, and a seek for each overloads the disks threefold. But reads wear
disks, so at most 4 bytes may be read for each byte served, and random samples never use their neighbors.

## Measurements

The model is that of tile-order.md, with row-major arrival. Each cell is viewport p99 in ms, where there are
viewports, seeks for each tile, and bytes read for each byte served.

| Workload | No read-ahead | Fixed 128 KiB each side | Adaptive |
|---|---|---|---|
| Batched viewports | 24, 0.066, 1.5x | 28, 0.065, 4.0x | 24, 0.066, 1.5x |
| Viewports on 6 connections | overloaded | 35, 0.065, 2.8x | 35, 0.065, 3.0x |
| Row-major scan | overloaded | 0.041, 1.0x | 0.016, 1.0x |
| Random samples | 1.0, 1.7x | 0.97, 42x | 1.0, 1.7x |
| Mixture of the last three | overloaded | 72, 0.125, 5.1x | 92, 0.159, 2.6x |

## Choice

A miss is isolated, nearby (a recent read is close) or sequential, and is of a single tile or of a batch. Each of
the six classes has its own window, which follows the share of its read-ahead blocks that get used. While a
window is off, the class counts how many of its reads a close miss follows, and turns on again from that. A window
ends at its chunk, because the next chunk is another seek anyway.

The cache holds the ranges as they were read, so a hit is a slice of one. A range becomes protected only once it
has served more bytes than it holds, which a scan never does. A hit takes 2.3 µs on one core with 130 MB of 6 KB
tiles in random order, and 8 cores serve 2.2 million a second (`BenchmarkWarmRead`, on a shared machine).

## What failed

The first controller had a p99 of 572 ms for single reads after key-order arrival, with bands of 8 rows.

- It shrank a window to nothing whenever use was under 32%. A viewport's use is near that at any window size, so
  read-ahead stopped where it was needed most. There is now a floor of 96 KiB and a separate, lower threshold for off.
- It counted read-ahead when a read started. While queues grew, that looked like waste, which turned read-ahead off
  and lengthened the queues: the mixture reached 3,800 ms. It now counts at completion.
- It probed with every 32nd miss, which took random samples from 1.7x to 2.0x. Counting followed reads costs nothing.

The last two changes were made together, and took the mixture from 3,823 to 334 ms. Bands of 4 rows took it to 157 ms.

## Limits

Viewport p99 in ms and bytes for each byte served, after row-major / key-order arrival:

| Condition | One batch | 6 connections |
|---|---|---|
| Chunks of 2 MiB | 24, 1.5x / 45, 1.6x | 35, 3.0x / 73, 3.6x |
| Chunks of 512 KiB | 31, 1.4x / 42, 1.9x | 42, 3.0x / 104, 3.7x |
| Chunks of 128 KiB | 53, 1.1x / 103, 1.3x | 169, 4.1x / 866, 5.0x |
| One node goes silent, unknown to the map | 52, 2.2x / 111, 2.4x | 85, 4.4x / 148, 5.1x |
| Two of 12 nodes down | 56, 3.2x / 165, 3.5x | 82, 6.5x / 307, 7.9x |

A small segment holds less than a row of a slide, so no order helps it. A degraded read keeps its window and reads
it from 8 chunks, because seeks are scarcer than bytes while a node is down.
