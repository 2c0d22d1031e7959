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
| Slide indexes | At first: expand, then retain each tile. Now [retained blocks](retained-blocks.md) for whole slides. | |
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
  raw size of its node's retained entries is still spare. That is a guard, and such a delete stopped part of the way until retained blocks.
  The first guard passed its simulation and failed that script: 100 slides were admitted in parallel before any was counted, so 70,656 tiles were expanded. With 2,048 in flight for each node it stops at 25,932,
  other buckets take puts, and the restore succeeds. On those SSDs of 256 MiB, one node refused writes just after the restore; I did not measure for how long.
- The same tester found that a partly deleted slide stayed incomplete after its restore, and that a stale marker completed one.
- Deleting an unreadable tile is the documented way to let a broken segment be salvaged. With a period the tile stayed live, and so did the segment's live bytes, which were the trigger. My first test of the fix passed
  from the leader's cache, and I first blamed its later failure on a large object.
- A version could expire between the period check and the apply, and counted as lost (seed 254). So did tiles of three nodes that were past the repair delay and returned.
- "A dead tile after a purge" (seeds 16 and 170) was the test: its large objects were registered for the purge of another bucket.

## A delayed purge

A request of a finished purge that reached a new leader started it again, and erased what had been retained since (`TestDelayedPurgeRequestErasesNoLaterRetainedTile`: 0 of 21 tiles were restorable).

| Option | Verdict |
|---|---|
| A time in the request | A version that a wrong clock has dated in the future would survive its purge. |
| A nonce that the leader remembers | A new leader needs a new one, and a request that arrives after its sender gave up erases all versions of that moment. |
| A position in the order of writes, which the leader issues and the client repeats | Chosen. It needs no state, holds across leaders, and costs one more poll in shards that have versions. |

Version IDs had the sender's fence, which can be older than the bound, so they now have the leader's. A Go client of version 2.1 repeats nothing, and is refused if it selects a version.
A purge whose sender has given up still removes the versions below its bound.

## Other wrong answers

- `unreadable` scanned only live entries. With 58 of 100 retained tiles lost, it listed only a deleted large object, as if that were live. Retained tiles now have their own table, and `import` ignores them.
- A restore completed a slide although a key was denied or lost (found by the tester). The client now makes a dry run in that case, so that only the affected slides stay incomplete.
- The deletes of a restore expanded indexed tiles without the guard, so a restore to a time before a large upload could fill the SSDs.

## Recoveries

A third of the seeds of `TestRandomRecoveries` have a period, delete and restore whole slides, and restore the bucket to three past times after the recovery. Each key must have its content of that time, unless the recovery has undone it.
A lost content must have been unsealed, and listed by `unreadable`. 96 such seeds found no bug. Two bugs that I planted once were caught by seeds 16 and 17: checkpoints without retained blocks, and `unreadable` without versions.
These seeds have no large objects. Their last compaction does not happen, because nothing is dead; only their purges move retained tiles.

The adoption of orphan stripes ignores versions. I believe that it needs none: it repairs frees of version 2.1, and a log that has a version is later than all of those.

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

- Versions do not count toward a split. The guard sees only the leader's SSD. See also the open items of retained-blocks.md.
- A restore asks every shard. It was timed on 5 to 9 shards, and never under ingest or with throttled disks.
- A restore does not check the pieces of a large object; `unreadable` does.
- A purge under whose prefix a live large object lies needs the verb `read` beside `admin`, in any bucket. It fails with a denial.
- A legal hold does not extend the period of the tiles that were deleted before it.
