# What bounds shuffled reads

## Problem

An epoch of a million cold tiles ran at 11 times the seek limit on a saturated machine, and halving the ranges' number gained little.

## Roofline

A temporary counter in the throttle gave the seeks. With 8 workers, on a machine with spare processors:

| Resource | Use in an epoch | Allows |
|---|---|---|
| 48 disks | 24,100 seeks and 6.3 GB: 4.7 s | 210,000 tiles a second |
| 8 workers | 28 s of CPU: 3.5 s each | 285,000 |
| 12 nodes | 65 to 85 s of CPU, a quarter of it index lookups and a tenth tar headers | 8 to 10 cores |

The epoch took 8 s. Most of the gap to the first measurement was therefore the machine's load. Read-ahead was not involved: 6.0 GB were served.

## Seeks

11,500 ranges needed 24,100 seeks, and only 30 I/Os were sequential.

| Each row adds one change | Seeks | Disk time |
|---|---|---|
| Before | 24,100 | 4.7 s |
| A slice ends at a block boundary | 18,500 | 3.8 s |
| A gateway's batch ends between slides | 16,000 | 3.4 s |

A read of over 512 KiB is done in slices. From an unaligned offset, each further slice began in the last block of the one before, which the throttle counts as a seek.
A real drive may have that block in its cache, so it may gain less. The second change had been removed once, because rates on a busy machine could not show it.

Alternating, at a load of 12 to 16: 120,600, 125,700 and 127,700 tiles a second before, and 139,400, 142,700 and 139,000 with both. The later three were each the
second epoch after a restart; first epochs, with the stream below, gave 134,600, 144,400 and 135,400. The order of the tiles is unchanged.

## What failed

| Tried | Result |
|---|---|
| One stream of requests across a worker's blocks, so that no block waits for its slowest disk (commit 09af71f) | 149,500, 135,300 and 104,700 against 140,700, 128,800 and 106,100. Removed. |
| That, with 8 requests in flight instead of 4 | 138,400, 124,900 and 76,600, under rising load. Each request took longer. |
| Garbage collection as the cause of the stalls | One pause of 0.2 s in each worker |

## What remains

The disks are busy for half of the epoch. The first batch comes after 1.1 to 1.4 s, because every worker must fill its buffer. After that the DataLoader takes batches
in turn, so all workers wait for the slowest block, and each reads at most one block ahead. More would cost memory.
