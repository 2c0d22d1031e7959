# Compaction did not resume once its reserve was spent

- **Found by:** the tester of the wear fixes, a model.
- **Showed as:** two of five nodes ran version 2 while 40% of a full, split directory was deleted. 4 T after their upgrade, all 300 MiB were still dead, and writes were refused.
- **Cause:** the old leaders spent the reserve as in bugs/space/shared-segments-spend-reserve.md. Freeing a segment needs one more stripe, for which there is no room.
- **Fix:** a shard whose jobs have been refused for 10 s uses the checkpoints' reserve, for one victim at a time, and waits until that is freeable.
  A node takes such a chunk only if as much stays free, for the checkpoint.
- **Test:** `TestCompactionResumesAfterItsReserveIsSpent`.
- **Cost:** for 30 s after such a refusal, a shard's compactions are serial, and their stripes smaller.
- **Still open:** disks without room for twice the survivors of one segment, as version 2 can leave its own (`TestKnownBugDisksWithoutAnyRoomAreNotCompacted`).
  Only staging has room then, where sealed tiles would not survive the loss of the SSDs.

## A checkpoint took the last room

- **Found by** a developer, a model, in the simulation: after very many deletes of long keys, their checkpoint just fitted, and nothing was compacted.
- **Fix:** from 95% full, while a segment is due for compaction, a shard's first checkpoint of over 256 KiB and over half of its share of the free space counts as refused (`anticipateShortage`).
  The compaction goes first, as in bugs/checkpoints/full-cluster-waits-for-checkpoint.md.
- **Test:** `TestCheckpointOfDeletesLeavesRoomForCompaction`.
- **Cost:** such a run waits for 20 s, and up to 5 minutes more while segments are being freed. Each run in that state is encoded twice.
- **Not covered:** a shard that has a checkpoint, or an ancestor. Its frees may wait for the run, so a delay gains nothing.
- **The test depends on its seed.** Its shard has a checkpoint, so since b288af1 it is not covered either. With 5 of 17 other seeds it fails. In the one that a fixer, a model, traced,
  the checkpoints of the deletes left the disks 99.8% full, and every compaction was refused. That is the open bug above. The only fix that was tried is the one that b288af1 reverts.
