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
