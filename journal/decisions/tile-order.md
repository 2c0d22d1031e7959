# Order of tiles inside a segment

## Problem

Four hard disks give a node about 460 seeks a second, for 1,334 tile reads. A viewport is 7x5 tiles. Numbers in
keys are not padded and the column comes first, so key order scatters it.

## Measurements

`TestReadAheadOnHardDisks` in `internal/storage/stripe` runs the real packer and store in simulated time: 12 nodes with
4 FIFO disks each (8 ms a seek, 180 MB/s), 8+2 with 2 MiB chunks, slides of 200x150 tiles of 6 KB on average,
data 28 times the caches, uniform open-loop viewports at 1,334 tiles a second for each node. No real disk or
network is involved, and each figure is one seed. For this table the position function was swapped.

Each cell is seeks for a viewport, bytes read for each byte served, and viewport p99 in ms.

| Order | Row-major arrival, one batch | Key-order arrival, one batch | Row-major, 6 connections | Key-order, 6 connections |
|---|---|---|---|---|
| Key | 3.0, 2.9x, 51 | 7.7, 2.0x, 120 | 6.3, 4.6x, 231 | 12.0, 7.7x, 2512 |
| Row-major | 5.2, 1.1x, 63 | 3.9, 2.7x, 83 | 8.0, 5.5x, 333 | 7.9, 4.9x, 345 |
| Z-order | 3.0, 1.8x, 61 | 3.2, 1.8x, 50 | 3.6, 3.4x, 86 | 4.0, 3.5x, 99 |
| Hilbert | 2.8, 1.6x, 48 | 3.1, 1.7x, 45 | 3.4, 3.3x, 72 | 4.0, 3.4x, 97 |
| **Bands of 4 rows** | 2.3, 1.5x, 24 | 3.4, 1.6x, 45 | 2.3, 3.0x, 35 | 3.4, 3.6x, 73 |
| Bands of 6 rows | 2.0, 1.7x, 24 | 2.8, 1.9x, 39 | 2.0, 3.1x, 37 | 4.0, 3.6x, 106 |
| Bands of 8 rows | 1.9, 1.9x, 23 | 2.6, 2.1x, 37 | 2.0, 3.1x, 36 | 4.9, 3.7x, 168 |

## Choice

Bands of 4 rows, each stored column by column. A viewport is then exactly two ranges, each centered on its first
tile, which suits a symmetric read-ahead window. A space-filling curve has gaps of every size, and a window
catches fewer of them.

The first guess was 8 rows. It has the fewest seeks for batches, but with single reads more of the window is
wasted, and a mixture of viewports, scans and samples had a p99 of 334 ms after key-order arrival, against 157 ms.

## Limits

- The order applies inside one segment. Tiles go to segments in arrival order, and key-order arrival puts
  adjacent columns in different segments, which costs a seek.
- DICOM frame numbers do not reveal the grid's width, so frames are in row-major order.
- Each Zarr channel is a plane of its own.
- The order is not part of the format: readers use the offsets in the index.
