# A fast upload of tiny tiles was refused for overload (K29)

- **Found by** a developer, a model, while filling a fleet (fleet-through-s3.md): 1.3% of the tiles were refused, once for 9 s in a row.
- **Wrong guess:** that level 0 was behind with its compactions. A log of Pebble's metrics during the refusals showed at most 6 sublevels on the two nodes that were read, against a limit of 60. The limit that was reached was that of three memtables.
- **Cause:** A commit waits for no follower's apply, and only a node's own leaders stopped for its overloaded index. The other leaders kept the slowest node overloaded, so its leaders starved.
- **Fix:** Such a node sets a bit in its batches (level 3), and writes of 256 puts or more to its groups wait, for at most 10 s on end. A write of 32 keys or more restarts its timeout after `replication queue is full`, for 30 s. The message names the queue.
- **Test:** `TestUploadWaitsWhileIndexesCompact`. It injects the overload, because the simulation has no LSM tree.

`bench put --mode upload --tile-size 200` for 45 s (the third run of the first row: 25 s), on five throttled RAM-backed nodes and four cores. The machine's other load fell from row to row, so the rates do not compare.

| Variant | Refused tiles | Longest request, s |
|---|---|---|
| Before | 795,884, 615,441, 456,818 | 18, 9, 14 |
| The longer timeout, and followers that pause their applies for 2 s during an overload | 6,011, 0, 13,392 | 19, 20, 30 |
| The same with 5 s. The pause only grows the backlog, and was removed. | 0, 14,420, 59,552 | 20, 27, 29 |
| **The longer timeout and the bit** | 0, 0, 0 | 6, 8, 6 |
