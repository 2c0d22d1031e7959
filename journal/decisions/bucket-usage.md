# Usage of each bucket

## Problem

`status` had only the cluster's totals. An operator who charges departments, or looks for what fills the cluster, had to list every
bucket. The figure must be exact, count a large object once, and hold across splits, restarts and an upgrade from version 1, whose
indexes have no such counts. Restart time must not grow with the tile count.

## Where the counts live

| Option | Verdict |
|---|---|
| Scan at each request, or at each election | 16 million entries for a shard. Rejected. |
| Log operations: one starts the tracking, the leader scans a snapshot, a second adds the correction | Designed first. It needs feature level 2, leaves every child of a split unknown until its own scan, and the snapshot keeps deleted keys from a purge. |
| Each replica derives them from the index records that `Apply` has loaded | Chosen. |

`Apply` subtracts the loaded records before the operations and adds them afterwards. So no operation knows about usage, and imports,
hand-offs, relocations and later kinds are right by construction. A child of a split starts empty, and therefore complete.

The records are outside the span that version 1 loads. After a rollback, version 1 changes the index and leaves them stale. Their
header therefore repeats the position and the totals of the shard, and a mismatch at a start makes the replica count again. It counts
1,024 entries at a time between two calls of `Apply`, and changes count only below its cursor, so it needs no snapshot. The cursor
is a tile's key, and is not stored: a purge would not erase it. The price is that all five replicas count, once.

## Large objects

Their pieces are in other shards, and include open uploads and garbage. Usage leaves the internal buckets out, and takes the size
from the manifest. The sum over the buckets is therefore below `live_bytes` while uploads are open.

## Collecting

By calculation, 600 nodes that each lead tiles of 3,000 buckets would send 72 MB of JSON to every `status`, if the counts were in the
node reports. The nodes sum them up a tree with a fan-out of 32 instead, so no process receives more than 32 tables. The collector names the
shards and ranges that each node must cover. A node that has lost one fails the sum, which is then unknown, and never partial. The tree is
tested with 40 simulated nodes, and has not been timed on 600.
