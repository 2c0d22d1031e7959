# Growth, disk drains and splits under load

## Adding nodes

Growing from 6 to 60 nodes under load needed no change but the command. `cluster add-node` holds the cluster's lock
until the node has joined, so that its ID is its index plus 1.

## Draining one capacity disk

**Problem.** Replacing a working disk cost a failure's worth of redundancy, or a drain of the whole node.

The shards could rebuild the disk's chunks, but they do not know which disk holds a chunk, and a rebuild reads a whole stripe.
Instead the node copies each chunk to another of its disks: one read and one write, and no layout changes. A free must
not miss the new copy, so frees share a lock that a move takes alone. The cost is that a free waits for one chunk write
during a drain, and that the other disks must have room.

## Splits of a flat namespace

**Problem.** Under closed-loop puts to `tiles/HASH`, the one shard that held them split once in 25 s. The copy
competes with the writes, and every key that changed was copied again.

| 12 nodes, batches of 64 tiles of 1 KiB, busy machine | First split | Splits in 25 s | Longest stall |
|---|---|---|---|
| Before | 16 s (one run timed) | 1, 1 | 2.3 s, 3.0 s |
| Reading the next import while one is in flight, and forgetting a change once its key is read | 9 s, 6 s | 4, 3 | 1.1 s, 0.9 s |

The two changes were not measured apart. Throughput stays at a third of the even case, short of the aim of half: in these 25 s
some shard is always copying or dropping entries. Larger imports were not tried, because an apply of 4,096 entries
would delay writes by about 20 ms. Splitting into more than two parts at once is the next thing to try.
