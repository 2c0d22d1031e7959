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
