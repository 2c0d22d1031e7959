# Slide records

## Problem

The slide index, the change feed and undelete each need counts, times, log positions and the completion of a slide without reading its
entries. The record must be the same on every replica, since conditions in the apply and a feed's cursors depend on it. It must not
double the index with one directory for each tile, and must stay bounded for a flat directory.

## Which localities get a record

| Option | Verdict |
|---|---|
| All | One more record and one more lookup for each put of `uuid`, `iiif` and `single-frame`. |
| By the shape of the key | `HASH/3_4.jpeg` defeats any rule. |
| Count the locality at each insert | One seek without a Bloom filter in the ordered apply, for each put. Inserts have no lookup today. |
| The leader proposes it | A direct seal has written 100,000 tiles by then, and the count is unbounded. |
| A stored table of 32 recent localities (16 bits of hash, and a count) says when to count | Chosen. |

A locality gets a record when a count finds 16 tiles, or at its `_SUCCESS`. One insert in 1,024 counts in any case, so no interleaving
keeps a large one out. With 30 scanners of 50-tile slides in strict rotation, all get one (`TestRecordCountOfEachLayout`). All other tiles share the
record `Ungrouped`. `GetSlide` of such a locality counts its few entries, and takes an upper bound of its history from that record.

## Bounded ranges

A record above `split_tile_count` / 64 tiles has partitions. Counting half of one would stall the apply for about 0.1 s. A count by the
leader with a later correction needs an "unknown" state for each partition. So the boundary moves in logged steps of 1,024 tiles, which
every replica counts itself. The migration uses the same scan. A step has no condition, because one that no longer fits has no effect.

Replicas group log entries differently, so a scan in the apply overlays the store with the records of the running update as they are at
that operation. The table works after the state's mutex is released, from a queue of events.

## The other traps

| Trap | Answer |
|---|---|
| `S.dzi` | It has another locality, usually in another shard, so no record can count it with `S_files/`. `Slide.GetScope` gives the name that selects both. |
| Positions | Depth, term, log index, operation. The command's fence was the first choice, but it does not rise with each entry. |
| Splits | A child counts what it imports, and takes partitions, history and completion from the parent's records, which each import carries. Tombstones go first. The parent's drop is no delete. A parent that is not migrated sends none, and the child migrates. |
| A slide in several shards | Each has a record. A `_SUCCESS` reaches only its own shard, so a reader compares `Completion.Time` with the others' `ChangedAt`. |
| Relocations | They queue no event. Nor does the loss of a staged tile. |
| Checkpoints, recovery | The records are checkpointed. Rebuilding them instead would call a slide complete that had a delete after its marker. |
| Purge | Names are in tombstones, partition boundaries and the migration's cursor. It removes, merges or advances those, and checks the checkpoint for them. |
| Unknown | `ReadSlides` returns `ErrSlidesUnknown` until the migration has ended. A shard without tiles is known from its first write. |

## Cost

`BenchmarkApplyPuts`: inserts into one replica on Pebble (tmpfs), without the seal, with the partition steps. CPU is that of the process, with
compactions. Five pairs of runs of 0.67 to 1.28 million puts, old and new side by side, on a machine with other load; the means are weighted.

| Layout | Tiles in an entry | µs before | µs after | Range of the difference | Index bytes written before | After |
|---|---|---|---|---|---|---|
| deepzoom, 50 tiles | 4 | 11.2 | 14.6 | +2.7 to +4.7 | 105 | 112 |
| deepzoom, 50 tiles | 256 | 3.2 | 4.7 | +1.5 to +1.6 | 54 | 55 |
| deepzoom | 4 | 11.5 | 12.9 | +0.9 to +2.8 | 114 | 122 |
| deepzoom | 256 | 3.6 | 4.0 | +0.4 to +0.4 | 56 | 56 |
| zarr | 4 | 10.1 | 11.4 | +0.9 to +2.7 | 97 | 104 |
| zarr | 256 | 2.8 | 3.2 | +0.3 to +0.5 | 47 | 47 |
| dicomweb | 4 | 12.6 | 14.2 | +1.1 to +3.1 | 125 | 128 |
| dicomweb | 256 | 4.6 | 5.0 | +0.3 to +0.5 | 87 | 87 |
| uuid | 4 | 31.0 | 35.0 | +2.8 to +4.8 | 363 | 364 |
| uuid | 256 | 15.4 | 17.1 | +1.4 to +2.1 | 334 | 334 |
| single-frame | 4 | 40.2 | 44.8 | +2.4 to +5.6 | 553 | 546 |
| single-frame | 256 | 22.3 | 25.2 | +1.9 to +5.5 | 492 | 504 |
| iiif | 4 | 30.1 | 34.4 | +3.2 to +6.6 | 249 | 259 |
| iiif | 256 | 14.4 | 16.0 | +1.4 to +1.9 | 197 | 197 |
| flat | 4 | 15.4 | 18.1 | +2.2 to +3.5 | 221 | 230 |
| flat | 256 | 6.6 | 7.9 | +0.9 to +2.2 | 148 | 172 |

The bytes jump by 60 to 110 when a run ends just after a compaction of level 0. One size alone showed +25% for `uuid`, which I took for
the rewritten header, wrongly. The one large difference left, of `flat`, is probably such a jump too: at 1.02 million puts both wrote 118.

Whole nodes, in µs of CPU for each put: five real nodes on tmpfs, `bench put --mode batch --concurrency 4`, 60,000 tiles of 6 KB, three alternate runs.
That is too few tiles for partitions. The medians differ by +1 to +4%, less than runs differ.

| Layout | Before | After |
|---|---|---|
| deepzoom, 100 tiles | 142, 150, 137 | 147, 146, 148 |
| deepzoom | 129, 120, 132 | 134, 131, 135 |
| zarr | 122, 126, 125 | 125, 129, 133 |
| dicomweb | 156, 174, 146 | 151, 170, 160 |
| uuid | 268, 320, 305 | 307, 307, 308 |
| single-frame | 302, 326, 324 | 345, 303, 337 |
| iiif | 286, 273, 281 | 313, 284, 292 |
| flat | 154, 141, 130 | 153, 143, 133 |

The first version cost 50-tile slides +2.8 µs in entries of 256. Caching that a candidate has no record, and dropping a first count at four
inserts, made that +1.5. They were not measured apart. What remains is one seek and two lookups for each slide.

## Bugs that reached main

48 random seeds passed. Other schedules found both within 20 minutes, and `TestSlideRecordsMatchAModel` now fails without either fix.

- Scans counted catalog records, whose changes are no events. Partition boundaries then depended on how a replica grouped its entries.
- A new child's leader planned a migration step before the import began, and committed it after. The child was then "known", although its parent sent no records.

## Left to the users of the record

- Time bounds never narrow. A partly expired slide is scanned in each round, as before.
- `LastChange` ignores relocations, so a freeze must check locations itself.
- `ListChangedSlides` reads all records of the shard. An index by position would add a delete and a put to each apply.
- A small slide without a marker has no tombstone and no entry in that list, only a changed range of `Ungrouped`.
- A purge raises `ForgottenThrough` to the slide's delete. A feed that refuses older cursors would refuse them after each purge.
- `slides/0017/_SUCCESS` completes nothing, since routing takes `0017` for a coordinate of `slides/`.
- The migration cannot see a delete that followed a marker before it counted that marker.
