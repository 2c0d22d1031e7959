# Eleven tests timed out together on one disk

**Found** by a run of CI at 981544ce. Eleven tests of four packages failed between minutes 2 and 6. At the same time, nodes of different clusters logged that their SSD had not synced, and that their control group did not commit.
The kernel's I/O pressure was 19% over five minutes. The same tests had passed half an hour before on busy processors, and four times on RAM-backed files.

**Cause, inferred.** Dozens of clusters sync on one virtual disk, whose speed varies with its host. We did not record the disk's latency.

**Change.** CI's first phase keeps its files in `/dev/shm`. No test's limits, timing, workload or seed changed. The race tests, the upgrade and the client tests still use the real file system, so the tests that only the first phase runs no longer do.
Nobody else has reviewed this.
