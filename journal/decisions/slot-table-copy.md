# A copy of the slot table on its own disk

**Problem.** After a lost SSD, a disk with 6 million chunks needs 13 hours of seeks. Its chunks counted as missing meanwhile, so the cluster began to repair 50 TB.

| Option | Verdict |
|---|---|
| Ask the leaders for the chunk IDs | Rejected on paper: they do not know the blocks. |
| A copy, and a bitmap of changed regions | Rejected on paper: scattered frees would need a new copy after about 2 GB. |
| A copy, and a log of every change of the table | Rejected on paper: one more seek and sync for each chunk. |
| **A copy, and a log of the blocks that may change** | Chosen. A write into clean space also logs the next 64 slots, so a filling disk logs once in 128 MiB. The headers stay the evidence. |

## What the review of the prototype changed

- The prototype reserved its area only in memory, at every level. It now has a record in the table, so level 2 is untouched, and the node never guesses whether the area is its own.
  After a read error at the root's position, the prototype would have overwritten a block that a chunk might own.
- It freed the residue in the area through the ordinary discards, which leave residue on a raw device: an endless loop. Now the rule is that an area without a root may hold old data.
  The first copy and each purge erase it.
- A full rebuild left holes between the parts of the old copy, which best fit fills first. It now keeps the area if it finds no chunk there.
- A restart after a restore read every header, until the disk got a chunk. A copy with the table's nonce now proves that the disk is not older than the restore.
- The restore alone did not stop the repair: leaders took the chunks of a rebuilding disk for lost. With a slow disk they rewrote 6.9 MB of its 7 MB. The node now refuses the survey while it restores.
- A zeroed frame ended the log silently. A later frame of the same log now makes it corrupt.

## Tests

Every second seed of `TestRandomFaults` has copies. `unlogged-chunk-write` is caught by seed 19, and two further planted bugs by their own tests.
The tests that fill disks of 4 MiB have none, since the smallest area is 6.5% of those.

## Cost

Four disks of 5.5 million chunks each were restored 6 s after the start, with empty logs. The longest search is computed: 65,536 seeks, or 9 minutes. In a run of five turnovers on 24 nodes, copies and logs wrote 1 MiB of 11.5 GB.
A full disk of 30 TB computes to 0.2% for frames and 0.5% for copies, if every chunk reuses a slot. No real raw device has run with a copy.
