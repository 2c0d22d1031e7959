# Undelete

## Problem

A slide that was deleted by mistake was gone after 3 s. `restore --as-of` must give a key its exact past state, through compaction, splits, checkpoints, recovery and purge, and
a put must not pay for a version of each 6 KB tile. docs/internals/undelete.md has the design.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected on paper |
|---|---|---|
| History | An undo log: a change keeps what it ends, and an ordinary insert keeps nothing | A version for each put doubles the index of a bucket that only grows. |
| Where | A record kind of its own, under a derived routing key, so that `Record`, `Move` and `Export` carry it unchanged | Beside the live entry, each listing would skip a deleted slide. In an internal bucket, the version would be in another shard. One record for all versions of a key is quadratic for a hot key. |
| Slide indexes | Expand, then retain each tile | Retained blocks (the seam in slide-index.md) are 20 times smaller, but compaction, splits, purge and restore would each need a second form. |
| A move that races with a delete | It has no effect, and the tile is moved again | A search by location in the apply grows with the versions of the key. |
| Which content is unchanged | A chain of aliases | Equal MD5 and CRC: a stolen credential can claim both. |
| Finding slides | Every shard scans its localities | The catalog drops a deleted slide, and keeping it there slows each listing for the whole period. |
| Deleting the bucket | Refused while the period is set | Only the client checks that a bucket is empty. |

## What failed

- The first version dated changes by `Reading.Timestamp`. 4 of 138 random seeds failed, all with clock faults. That time is an upper bound: with three reachable nodes, one clock 400 days ahead
  dates every change. Each later restore then undid that change, and its version outlived a period of 0. Versions now have a likely time too (`TestOneWrongClockChangesNoRestore`).
  Two wrong clocks among three, or a clock that runs 20% slow, still misdate, so the random model predicts no restore after a clock fault.
- The control leader's own wall clock first set `undelete_start`.
- A split copies a tile and its version in separate imports, so the child counts the content twice for a while. The upper bound of a segment's live bytes is now checked from its activation on.
- `PurgeName` erases the dead tiles of longer names too, which was harmless. For retained tiles it must select exactly.
- A tester, a model, filled the SSDs with one `delete --all` of an indexed bucket: 17 MB of index became 1,176 MB, and the restore was refused. The leader now refuses to expand tiles unless three times the
  raw size of its node's retained entries is still spare. That is a guard, and such a delete stops part of the way. Retained blocks would be the cure.
  The first guard passed its simulation and failed that script: 100 slides were admitted in parallel before any was counted, so 70,656 tiles were expanded. With 2,048 in flight for each node it stops at 25,932,
  other buckets take puts, and the restore succeeds. On those SSDs of 256 MiB, one node refused writes just after the restore; I did not measure for how long.
- The same tester found that a partly deleted slide stayed incomplete after its restore, and that a stale marker completed one.
- Deleting an unreadable tile is the documented way to let a broken segment be salvaged. With a period the tile stayed live, and so did the segment's live bytes, which were the trigger. My first test of the fix passed
  from the leader's cache, and I first blamed its later failure on a large object.
- A version could expire between the period check and the apply, and counted as lost (seed 254). So did tiles of three nodes that were past the repair delay and returned.
- "A dead tile after a purge" (seeds 16 and 170) was the test: its large objects were registered for the purge of another bucket.

## Figures

docs/performance.md has the current ones. All are from a machine with a load of 50 to 300.

| Change | Restore of 100,000 tiles, three rounds | Listing |
|---|---|---|
| First version: a seek in a new span for each key | 2.8, 2.8, 3.5 s | 0.7, 1.0, 1.6 s |
| A cursor that continues without a seek, and point lookups in the apply | 1.2, 1.5, 2.2 s | 0.2, 0.4, 0.6 s |

The second round of the first row deleted an indexed slide, in 2.2 s against 0.9 s. Each round leaves two more versions of each key, which is why later ones are slower.

Batched puts of new keys, alternately, in thousand tiles/s: 57, 57 and 68 without a period, and 61, 39 and 59 with one. The noise hides any difference.

With 256 KiB chunks, 12 shards and a reclaim time of 20 s, whole studies cost 1.233x over three turnovers with a period of 10 s, against 1.194x without. Compaction wrote 74 MiB against 1.7 MiB, probably because a sweep
every 1.25 s often divides a slide. A run of uniform deletes on 12 nodes with `--settle 40s` had a turnover of 2.48x, and 1.91x in all. Its load stopped after each turnover, which lets compaction spend earlier savings; I ran no control.

## Open

- Retained blocks. A retained tile takes an ordinary entry, a restore adds an alias and a marker, and versions do not count toward a split. The guard sees only the leader's SSD.
- A restore asks every shard. It was timed on 5 to 9 shards, and never under ingest or with throttled disks.
- `unreadable` lists no retained tile, and a restore does not check the pieces of a large object.
- Forced recoveries meet retained tiles in one scripted test, and not in `TestRandomRecoveries`. The adoption of orphan stripes ignores them.
- A delayed request of a purge that reaches a new leader also erases the tiles that were retained since.
- A legal hold does not extend the period of the tiles that were deleted before it.
