# Retained blocks

## Problem

In a bucket with an undelete period, a delete expanded each indexed tile into a version record. The tester's script (250,000 tiles with 2 KB of metadata, SSDs of 256 MiB) turned 17 MB of index into 1,176 MB.
With the guard that followed, the delete stopped at 25,600 tiles. So a large bucket could not be deleted or expired whole, which is the main job. docs/internals/undelete.md has the design.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected on paper |
|---|---|---|
| Form | The existing `Block`, under a version key. `VisitVersions` and `ReadRecord` merge its tiles in, as they do for live blocks. | One version record that contains the block would pass through splits and checkpoints for free, but every reader would have to expand it first, and a dry run or a listing must change nothing. |
| Restore | The block becomes live again, and leaves a gap | A restore tile by tile leaves an entry, an alias and an absent version for each, so the SSDs would fill at the restore instead of the delete. |
| History of a restore | A gap, which takes everything from the next state, so it needs only keys | Aliases need each tile's time and attributes, and so a second reference to the page. |
| Log entry of a restore | One mutation for each tile, as before, and the list of blocks | Naming only blocks would be faster, but fences, the write history, the audit log, the feed and the counts would each need a second path. |
| Overlaps | Ranges are equal or disjoint; any other block is expanded | Arbitrary overlaps need an interval index, or a scan to the end of the locality for each lookup. |
| Splits and purges | They suspend the retaining and restoring of blocks, and a write goes tile by tile after a wait of 1 s | A split would have to copy blocks in its catch-up rounds. An unlimited wait fails requests while a split is stuck. |

## Result

The same script: all 250,000 tiles are deleted in 0.5 s, and the index stays at 18.4 MB. The restore took 18 s, and left 32 MB. That was before its log entries lost the attributes, which I did not time again.

34 slides of 30,000 tiles in two shards, in one run: the delete took 0.14 s and the restore 9.2 s, and all 1,019,392 indexed tiles stayed indexed.

One slide of 100,000 indexed tiles, five nodes in RAM, at load averages of 50 to 75. The binaries alternated three times, with three rounds of delete and restore each. Only the first round of the old one has an indexed slide.

| | Before | With retained blocks |
|---|---|---|
| First delete | 1.8, 3.0, 1.7 s | 0.13, 0.13, 0.07 s |
| First restore | 1.3, 2.0, 1.4 s | 2.8, 3.0, 1.4 s |
| Third restore | 3.3, 3.4, 2.0 s | 4.1, 4.0, 2.0 s |
| `index_bytes` after the third | 124, 115, 111 MB | 16, 16, 28 MB |

The restore is slower, by an amount that the load hides. A profile showed the plan building a version key for each block of a stack and each tile. I removed that, and could not measure the gain.

Capacity amplification by `amplification.sh` on 24 nodes, with a period of 5 s, one run each at load averages of 85 to 235. Whole studies: 1.228 with slide indexes and the period, 1.221 with only the period, 1.214 with only slide indexes.
The period adds about 20 MiB of checkpoints and 10 MiB of compaction to 2.9 GiB. Uniform deletes: 1.535 against 1.516. Waves: 1.577, with one turnover at 1.96 (1.84 in an earlier run without slide indexes). Overwrites: 1.413.

## What failed

- The kinds 0xe9 and 0xea were adjacent to that of versions, so the erase pattern of a purge gave Pebble an empty span, and real nodes ended. The simulation has no Pebble; `test/compatibility` found it.
- My first `dropBlocks` repeated its search until it found nothing. A repeated `StepBeginImport` makes the drop a no-op, which would have looped forever. I found that by reading, after the merge; no seed reached it.
- The indexer checks for overlaps when it builds a block, and a restore can add one before the commit. It now checks again under its lock. No test reaches that.
- A follower can apply a delete and the expansion of one of its versions in one update, which loads its records first. `RetainBlock` therefore sets those records. `TestRetainedBlocksMatchPlainVersions` compares groupings.

## Open

- These still expand: slides of up to 64 tiles, a slide that an expiry's cutoff divides, flat directories that expire continuously, and the deletes of a restore.
- A delete or a restore expands one slice each second during a split, and without a wait beside a write to its slide.
- Expanded versions are never indexed again.
- Each restore of a block adds a gap with a copy of its whole body, and each lookup searches every block of the stack.
