# Change feed

## Problem

No job could tell that a slide had arrived, and a backup compared every key. Slide records alone miss small slides, and a cursor of their positions grows with the shard count.

## Options

They were compared by reasoning. Only the last was built.

| Option | Verdict |
|---|---|
| A time as the cursor | Needs a promise from every shard that survives a failover, so either clocks or idle commits. |
| A central table of changed shards | Each reader calls each busy shard, and one unavailable shard stops the cursor. |
| An outbox in each shard, and one log | Chosen. A reader makes one call, and names are exact. The log is in one shard, and a purge must rewrite it. |

Comparing times to complete a slide across shards fails with clock skew. Each part instead stores its own last position at the marker.

## Open

- Nothing is measured: not U2, 100 readers on 300 nodes, or the outbox's cost in CPU, SSD bytes (W5, W6) and index size (S4).
- The fault harness does not call `history.CheckFeed` yet (`feedrecord` is made for it), and the example with libvips and OME-Zarr is missing.
- No test covers the refusal after a forced recovery or of another bucket, partitions, the filtering by prefix and scope, the 7-day expiry, or the golden bytes of the records.
- A flat directory is in one partition. Deleting an indexed block of a part without partitions, or purging a key, can report its whole directory.
- The migration to slide records does not recognize an existing `slides/0017/_SUCCESS`.
- A purge reads the whole log.
