# Once the index had filled the SSDs, deletes were refused and nodes could not restart (F6)

- **Found by** the storage and stress testers, models (`storage/full_ssd_blocks_deletes_and_restart`, `stress/full_ssds_refuse_deletes`).
- **Showed** as failed reads and deletes, and as refusals that blamed the capacity disks.
- **Cause:** nothing refused puts by the SSD's free space, so the index took the last byte.
- **Fix:** an SSD is nearly full once its free space and its journal are below a reserve. Peers learn that from one bit of the journal's
  space, which earlier releases read as a full journal. A shard refuses every put while three of its voters are nearly full, so a quorum keeps that room.
  Index compactions leave an eighth of the SSD free, up to 64 MiB.
- **Tests:** `TestNearlyFullSSDsRefusePutsAndServeDeletes`, `TestIndexCompactionLeavesTheLastSpaceToFlushes`.
- **Cost:** 1 GiB of each SSD at the default `journal_size`, and one `statfs` a second while the journal is written.
- **Failed attempts:** refusing puts alone passed both cases, but index compactions then took the reserve, and the groups lost their leaders. With those limited,
  `delete --all` still filled the SSDs, until unflushed log records counted against the reserve.
- **Second fix:** the tester of this fix, a model, filled SSDs of 256 MiB with `journal_size` 64 MiB. All five reached 0 free bytes in both runs, and a delete of all tiles failed,
  because that reserve was no larger than the one that stops compactions. The reserve is at least the size of the index, up to 1 GiB (`TestDiskReserveGrowsWithTheIndex`).
  Then all 85,000 tiles were deleted, puts succeeded and a purge ended. Half of the index was too little: tombstones filled two of the five SSDs.
- **Third fix:** the space fixer, a model, saw the first case refuse deletes for 30 s in 1 of 15 runs (SSDs of 85 to 100 MiB). The seals of tiles that were already staged grew the
  index from about 50 to 75 MiB after puts were refused. Its next compaction was of all of level 0, and did not fit. Below an eighth free, no compaction of any size was admitted,
  and the index stayed overloaded. That is also how two of five SSDs reached 0 free bytes.
  - Tables, memtables, levels and the number of compactions now shrink with a file system below 8 GiB.
  - A compaction may always use three quarters of the free space.
  - Writes wait for up to 4 s once level 0 exceeds a sixteenth of the file system. Without that, deletes outran them.

  The index then stayed at about 50 MiB. Tests: `TestIndexOfOverHalfTheSSDIsCompactedDuringDeletes`, `TestIndexCompactionLeavesItsReserveOrAQuarterOfTheFreeSpace`.
  It costs more index writes on SSDs below 8 GiB, which were not measured. On an SSD of 16 MiB, the first test still failed now and then, because the sizes have lower limits.
- **Fourth fix:** the first of those tests had failed in 2 of 100 runs, and its fill was lowered from 60 to 55%. The tester of the third fix, a model, restored 60%.
  With the 4 s cut to 40 ms, to imitate a slow SSD, it failed in 3 of 3 runs: writes overtook a running compaction, and the next one never fitted.
  Writes now wait for as long as a compaction runs, unless two in a row have failed. With the same 40 ms, it then passed 60 of 60 runs.
  Test: `TestIndexWritesWaitForASlowCompaction`. Cost: writes wait for a slow compaction to its end, and 7 s for one that does not fit.
- **Still open:** an earlier release can leave an SSD without room for any compaction. It must be enlarged (`TestDeletesShrinkAnIndexOnASmallSSD`).
- **Not covered:** the room is not allocated. Another program, or the index on up to two voters of a shard, can take it, and such a node needs space to restart.
