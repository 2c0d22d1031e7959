# A closed-loop upload of tiny tiles was refused (row 40), and stalls under saturation

- **Found by:** the developers who measured fleets and snapshots, models.
- **Cause, in part:** the windows of uploads counted only contents. The smallest admitted 670,000 tiles of 200 bytes, which is more work than their timeout.
- **Fix:** each tile weighs at least 1 KiB.
- **Test:** `TestUploadsOfTinyTilesWaitInTheSender`.
- **Result:** `bench put --mode upload --tile-size 200` for 40 s, on five throttled RAM-backed nodes and four cores of a busy machine, in three alternating pairs. Of the tiles, 8.7, 0 and 10.1% were refused, for 19.6, 7.6 and 17.5% before.
- **Open:** the first error of those runs is "replication queue is full". Such an upload outruns the shard, and the refusal has no effect. There is no test, because the simulation has neither Pebble nor processor time.

## Not reproduced (rows 37 to 39, 42 and 43)

One `faulttest run` of 100 s had eight nodes and the load on four cores, at a load average of 70 to 136 on the machine's 32. It missed no target, and no promise was broken. No fleet was run.

| Fault of two nodes | Count | Longest stall |
|---|---|---|
| Kill | 6 | 0.43 s |
| Pause | 7 | 0.98 s |
| Damaged index | 7 | 0.61 s |

## Not fixable in a node (row 44)

A machine without power sends nothing, so a request to its gateway ends only by the timeout of its caller or of a proxy. The other nodes have no part in that connection.
