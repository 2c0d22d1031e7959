# Segments that the last checkpoint named were freed while checkpoints failed

- **Found by:** the design reviewer, a model.
- **Showed as:** in the simulation, 379 KB of long-sealed tiles were unreadable after two minutes of failing checkpoints, a compaction and the loss of every SSD.
- **Cause:** frees stopped waiting after 30 s of failures, on full disks, and over the allowance.
- **Fix:** they wait for as long as a checkpoint may name the segment. A run that a free waits for ignores the allowance, also in the children of a split, and
  compaction then pauses until the allowance has recovered. Compaction leaves an eightieth of each disk to checkpoints.
  A segment that waits is repaired, and counts in the health.
- **Test:** `TestFailingCheckpointsKeepTheSegmentsThatTheLastOneNames`.
- **Cost:** compaction frees nothing while checkpoints fail, and is slower in a shard that is over its allowance.
