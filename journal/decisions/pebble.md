# Pebble's settings

**Problem.** Every put reads the index once and writes it twice, on five replicas. The index must add few
SSD bytes, stay small on an idle node, and never return an old state as if it were current.

`BenchmarkPut`: DeepZoom keys in slide order, 45 B values of which 24 B are random, batches of 100, one
goroutine, default options. One run each, on a shared machine. The times include building the keys.

| Entries | Put (1 miss, 2 sets) | Miss | Hit, random slide | Written for each put | Stored | Open |
|---|---|---|---|---|---|---|
| 2 million | 4.1 µs | 1.8 µs | 4.6 µs | 65 B | 42 B | 8 ms |
| 5 million | 4.9 µs | 2.5 µs | 5.2 µs | 122 B | 41 B | 8 ms |

A third of `Find` is the probe of the Bloom filters. The settings below are reasoned; they have not been
compared one by one. `restart.md` has the runs at 333 million entries.

- The memtable grows from 256 KiB to 64 MiB only as it fills. A put and its seal usually meet in it, so one
  entry is flushed.
- All blocks go through the cache. Memory is at most the cache, 2 memtable sizes that are added to it, and
  5 memtables at a stall.
- The last level's filters are used only while all filters fit in half of the cache. At full scale they are
  416 MB, and a miss would read a whole table's filter to save one 4 KiB block.
- Reads trigger no compactions.

## What Pebble does not do by itself

- **A damaged manifest can open as an older state**, because a bad record counts as its end. `Flush` therefore stores
  a counter in the store and in a file beside it, and a lower counter is `ErrCorrupt`.
- **A failed manifest write is fatal, and a failed flush is retried without a pause.** So our file system
  waits for space. Only compactions get the error, and then back off for 3 s. Opening needs a few blocks, and waits too.
- **A seek clears an iterator's error.** The wrapper keeps the first one for `Close`.
- **A manual compaction can move a table with its tombstones.** `Compact` first writes a range key deletion
  over the span, which forces a rewrite, and afterwards waits until the old files are gone.
- **The manifest keeps the first and last key of removed tables.** A test that searched all files for a deleted
  key found it there. Pebble has no call that rotates the manifest, but it rotates once the edits name more tables
  than the store has. So `Compact` ingests that many one-tombstone tables, compacts them away, and removes the old
  manifests. Repeated flushes would also rotate it, but each eight of them rewrite the base level.

## A table for each slide

**Problem.** At 100 and 333 million entries the index wrote 739 and 790 B for each staged put and replica, which takes batches from
3.1x to 3.8x. A slide is a run of keys at a random position, and nothing is ever inserted into it again. Yet each level
rewrote it several times, because it shared a table with slides on both sides of the next arrival.

Smaller tables had not helped (`restart.md`): they still span the gaps. Tables now end at the first and last key of each
slide that has about 8,000 tiles in its segments (`SpanPolicyFunc`). Such a table overlaps nothing, so Pebble moves it down without a rewrite.

`BenchmarkFill`, one run each on a busy machine. The first column is from `restart.md`'s runs, where only the last millions were staged.

| Written for each staged put | Before | After |
|---|---|---|
| Up to 10 million entries | 221 B | 113 B |
| From 10 to 100 million | 739 B (at the end) | 152 B (mean) |

A prototype that ended a table at every locality wrote 118, 130 and 171 B up to 10, 30 and 60 million. It was dropped, because one-tile
localities would each get a file. A list of only the recent slides was rejected on paper: one table that spans a gap merges all slides below it.

| Cost at 100 million entries | |
|---|---|
| Tables | 6,100, instead of an estimated 200 |
| Stored for each entry | 52 B, against 49 B |
| Open and load | 0.38 s in RAM; 2.0 s from a cold, busy disk |
| Erasing one slide for a purge (`BenchmarkErase`, busy disk) | 35 s and 30 MB, for the filler tables that rotate the manifest; 18 s with 16 writers |

Flat keys and slides of under 8,000 tiles gain nothing from this. 333 million entries and their restart were not run again.

## Level sizes

Random keys are rewritten in each level about half as often as the ratio of level sizes. A temporary test scaled a full index down 32 times: 10 million
entries in runs of 31, with the memtable, cache, tables and base level divided likewise. Bytes are the mean of the last 30% of the fill. The
real index wrote 790 B with the first row's settings.

| Ratio | Base level, MiB | `L0CompactionThreshold` | Written for each put, B | Filter probes for each miss |
|---|---|---|---|---|
| 10 | 256 | 8 (before) | 661, 649 | 4.2 |
| 4 | 256 | 8 | 592 | |
| 4 | 128 | 8 (kept) | 458, 453 | 6.1 |
| 4 | 64 | 8 | 480 | 5.9 |
| 3 | 128 | 8 | 504 | |
| 4 | 128 | 12 | 405 | 6.9 |
| 4 | 128 | 16 | 379, 375 | 7.8 |
| 6 | 128 | 16 | 454 | 6.8 |
| 4 | 128 | 8, with a memtable of 128 MiB | 382 | 5.9 |

A higher threshold adds probes to every put of every workload, so it stays; `memtable_size` buys the same with memory. Large slides are unaffected:
`BenchmarkFill` to 40 million entries wrote 137 B before and 132 B after, stored 51 and 53 B, and a lookup took 38 and 41 µs (one run each, busy machine). The upper levels now
hold a quarter of the index instead of a tenth, so deleted entries may take more space. That was not measured.

## Entries that cover runs of tiles

A temporary test rewrote 240,000 sealed entries into values that hold a run, each tile as its difference from the previous one.

| Tiles in an entry | 1 | 16 | 64 |
|---|---|---|---|
| Stored for each tile, B | 50.1 | 37.6 | 34.8 |

28 B are checksums and offsets, which a run cannot share. For large slides the gain would be 0.03 SSD bytes for each logical byte. Flat keys, which have
the problem, arrive one to a run, and each put or delete would rewrite 600 B or more. Not built.

Index batches built by the leader would save the followers' lookups, 2 to 5% of the CPU, but no bytes, and would make the log larger. They were not built either:
an entry instead tells the followers which keys are new.

## A flush before the publication

The [independent check](../measurements/independent-check.md) found one stale read in 40 million key operations: a `Head` returned the version before an acknowledged put.

Pebble 2.1.7 releases a batch's memtable before it publishes the batch's sequence number. If the committing thread is descheduled there for as long as a flush takes, the flush
drops the replaced value, and the new one is not yet visible. A new iterator or snapshot then finds the value in an older table, or none. The simulation has another store, and could not show it.

| Option | Verdict |
|---|---|
| A flush waits for the running commits | Deadlock: a stalled commit waits for a flush. |
| A reader waits for commits that overlap a flush | Reads would stop on a full SSD. |
| Each commit holds a snapshot, so that a flush keeps the replaced values | Chosen. It requires that commits of one key do not overlap, as those of a replica do not. |

Closing the oldest snapshot waits for a write of the manifest, so they are closed in the background, every 100 ms. Their cost was not measured alone.

| Evidence | Without the snapshot | With it |
|---|---|---|
| `TestFlushHidesNoCommittedValue`, which runs on one CPU | Fails 10 of 10 times | Passes |
| The checker for 45 s, on nodes that flush every 150 ms and sleep 15 ms before one publication in eight | 23 violated keys, 2 of them deleted tiles that were read | 0 in 2.6 million key operations |

The first version of the test had one writer on 32 CPUs, and passed without the fix.
