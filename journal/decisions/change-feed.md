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

## What it costs

docs/change-feed.md has the delays. These compare 88382289 with the commit before the feed, by `wear.sh` on tmpfs, alternately, at a load average of 45 to 270.
The byte counts are the nodes' counters. The CPU differences were within the noise; `perf` puts the feed's own functions below 0.5% of a node.

| Load | Index bytes written for each logical byte, before | After |
|---|---|---|
| Single puts of 1 KB at the peak share, 6 nodes, 150 s, one run each, side by side | 1.02 | 1.20, which is 0.03x at 6 KB |
| The same at 6 KB, 8 nodes, 20 s | 0.03, 0.03 | 0.16, 0.09. Probably one more flush in the short window. |
| The same with `uuid` keys | 0.21, 0.23 | 0.22, 0.22, and 0.05 more in the journal |
| Batches of 1 KB tiles at 25,000 a second, 5 nodes: `deepzoom` | 0.38, 0.45 | 0.49, 0.49 |
| `uuid` | 1.51, 1.61 | 2.34, 2.37 |
| `single-frame` | 2.75, 2.80 | 4.95, 4.92 |

The feed writes nothing to the capacity disks, and checkpoints omit it. W1 was not measured again on 24 nodes.

## What failed

- Publishing and releasing each 32 KiB of the outbox at once, so that it dies in the memtable. At 20,000 puts of 1 KB a second it saved 0.35 to 0.5 index bytes for each byte
  with `uuid` and `single-frame` keys, and nothing with `deepzoom`. That is 0.07x at 6 KB, only far above the peak share, for more commits in the first shard. Not kept.
- Three tests failed with the first version, and none because of the feed. It had redrawn their schedules:
  [child jobs](../bugs/cluster/child-runs-jobs-before-import.md), [replays](../bugs/checkpoints/replay-dates-changes-by-batch.md), [flapping nodes](../bugs/cluster/scan-decodes-around-flapping-nodes.md).
- The checker expected an event for every acknowledged put. A put that a concurrent delete of the absent key supersedes is in no log and changes nothing. It is now exempt, unless a read has seen it.

## Completion checks in Python

A reader lists the present slides before and after its read, and compares their events and times. Reading the log instead would need `sync`, a request to every shard, for each read.
The log can also have a stale `changed` after the listing's `completed`, so `present` ends before it. A change and a new completion within the millisecond of the earlier one would pass.

## Open

- At the whole peak of 180,000 puts a second, `single-frame` keys would send 29 MB/s to the first shard and fill the log in 37 s. That is computed, not run.
  [Flat keys and outboxes](../bugs/overload/feed-queues-have-no-bound.md) are bounded.
- Shards publish even if nobody has ever read the feed. `Extent.IsOpen` in the cluster map would let them skip that.
- A purge reads the whole log, and rewrites its files.
- Deleting an indexed block of a part without partitions, or purging a key, can report its whole directory.
- The migration to slide records does not recognize an existing `slides/0017/_SUCCESS`.

## The marker of a numbered directory

`tile.IsCompletionMarker` compared a key with its locality prefix, and so did not know `slides/0017/_SUCCESS`, which the shards do count. `upload`, and a tar upload or an
import that completes, stored it among the tiles, also when one of them failed. Every key that ends in `/_SUCCESS` is now a marker, as in the shards and in Python, and `upload` completes a numbered directory.
`TestTarUploadStoresTheMarkerOfANumberedDirectoryLast` and `TestUpload` fail without that.

The independent check then found the converse: completing `n/0017/` also put `n/_SUCCESS`, which made a half-uploaded `n/0018/` complete for readers. An upload now completes nothing outside its destination,
and no directory whose numbered child has a marker. Numbered directories without markers, uploaded through their parent, remain one slide: the names do not tell `n/0017/a.dcm` from `S.zarr/0/a`.
