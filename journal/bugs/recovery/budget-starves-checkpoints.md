# A shard with large records never got a checkpoint

- **Found by** a tester, a model, which erased all SSDs under a load of 6 KB tiles with 2 KB of metadata.
- **Showed as:** `recover` found no checkpoint, and lost the whole shard. In the simulation the lag grew without end from 900 bytes of metadata on.
- **Cause:** a run waited for the write budget. If its records cost more than its tiles earn, the deficit grows with each write.
- **Fix:** the budget only delays a run. `Backlog.IsPastDeadline` ends the wait after 2 minutes, and that of an increment also after 16 MiB of writes, or before the key log of a large chain overflows.
  A new leader counts from the last checkpoint, or without one from the creation of the oldest bucket. Bases that only remove garbage stay budgeted, up to 32 records for each live one.

## No design has both

A tile returns with its attributes only if the capacity disks have them, under the tile's code. With S bytes of content and R incompressible bytes of key and attributes, that writes
at least C × (1 + R/S), which exceeds 2.0 from R/S = 2/C − 1: 20% at 3+2, and 68% at 16+3. 2,000 base64 characters on 6,000 bytes need 2.083x at 3+2. Durability wins there.
The proof needs tiles that outlive the bound on the lag. It does not cover R/S from about 15 to 20% at 3+2, where digests, tombstones and merges make the difference.

## Measured

Simulation, 3+2, whole slides expire after 300 s, three turnovers, T = 24 h. Each cell has the amplification and the greatest lag. The load ends at 1,200 s.

| Tile, random base64 metadata | Before | After | Least possible |
|---|---|---|---|
| 6,000, none | 1.689; 0 s | 1.689; 0 s | 1.667 |
| 6,000, 300 | 1.815; 0 s | 1.815; 0 s | 1.729 |
| 6,000, 600 | 1.849; 195 s | 1.878; 90 s | 1.792 |
| 6,000, 900 | 1.829; 405 s | 1.895; 90 s | 1.854 |
| 6,000, 1,200 | 1.677; no checkpoint | 1.974; 106 s | 1.917 |
| 6,000, 2,000 | 1.677; no checkpoint | 2.141; 106 s | 2.083 |
| 400, 64 | 1.695; no checkpoint | 1.970; 120 s | 1.867 |

These runs end before a base is overdue. That adds a 15th to the checkpoints' cost (computed). Until then the chain keeps its garbage: 90 MB beside 48 MB of live tiles with 2,000 bytes.

## Attempts between 15 and 20%

With chunks of 1 MiB and the last run after the load, 1,200 and 1,500 bytes of metadata wrote 2.013x and 2.090x, against 1.917x and 1.979x for one copy.

| Attempt | 1,200 | 1,500 |
|---|---|---|
| Zstandard's best level | 2.013 | 2.087 |
| No merges of runs | 2.013 | 2.090 |

A list of the runs showed the rest: they held the records of 76 slides for 60 that were written. That fits tiles that are staged at one run, and whose seal changes their records for the next (inferred from the sizes).
Not built: runs without the attributes of staged tiles. A recovery that finds such a tile's payload would return it without its metadata. The rescans, at 2.18x against 2.083x, were not run again.

## A directory for each tile

The deadline took tiny tiles with a directory each above 2.0x. [That has its own entry](../space/directory-per-tile-checkpoints.md).

## What failed on the way

- A deadline of T/2 failed four tests of wear. Their tiles live for 30 s, so a delay really saves their records, and durability should not depend on T.
- Charging the runs to the ledger would stop compaction for good, because the debt grows with the load. So a run beyond its allowance is committed without a charge, and the saved allowance pays for the next ones.
- A shard without a checkpoint first counted from the start of its replica. The four seeds of the test passed, but 6 of 24 others lost the shard: leadership returned to a node that restarted every 48 s.
- The pacer's own 2 minutes also began again in each term, so a trickle of deletes never reached a checkpoint under frequent changes of the leader. It now uses the same lag (`TestLeaderChangesDoNotProlongTheWaitOfATrickleOfDeletes`).
- Not built: runs without merges. They would reach the limit on runs within days, and force bases that cost more.

## Tests

`TestSealedTilesReachACheckpointWhateverTheWriteBudget` draws overwrites, splits and restarts for four shapes, and erases all SSDs under the load. It failed before the fix.
`TestRunsPastTheirDeadlineStayWithinTheAmplificationLimit`, `TestRunsPastTheirDeadlineLeaveCompactionItsBudget` and `TestBacklogDeadline` cover the rest. 
The second half of `TestCheckpointsStayWithinTheWriteBudget` required the bug: a lag of 10 minutes, and its warning. As `TestCheckpointsExceedTheWriteBudgetOnlyByOneCopyAtTheirDeadline` it requires the checkpoint and bounds its size by the entropy of the records, and `TestStatusWarnsOfALaggingCheckpoint` the warning.
