# An old copy of a capacity disk was accepted after a slot table rebuild (B8)

- **Found by** the storage tester, a model (`storage/old_capacity_disk_undetected`).
- **Showed** as `health` `ok` with chunks missing. After two failures, 17 to 31 of 60 tiles were unreadable.
- **Cause:** a start checks the headers of the newest slots, but a rebuild numbers slots in offset order.
- **Fix:** a rebuild stores its last sequence in `slots-ID.rebuilt`. A start reads every header unless the disk has a chunk with a later sequence.
  Earlier releases ignore the file, so it needs no feature level.
- **Test:** `TestOldDiskIsDetectedAfterATableRebuild`.
- **Cost:** until a disk takes its first chunk after a rebuild, each start costs one seek for each chunk, and shows as a rebuild.
- **Not covered:** a table that an earlier release rebuilt has no marker, so it has the gap until its disk takes a chunk. Checking all such tables
  would add a full header scan to each node's upgrade.
