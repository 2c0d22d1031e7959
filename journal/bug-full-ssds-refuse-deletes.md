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
- **Still open:** an index can exceed half of a small SSD under an earlier release, or on up to two voters of a shard. Deletes can then fill that SSD, no compaction fits,
  and it must be enlarged (`TestDeletesShrinkAnIndexOnASmallSSD`).
- **Not covered:** the room is not allocated. Another program, or the index on up to two voters of a shard, can take it, and such a node needs space to restart.
