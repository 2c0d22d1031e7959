# An old copy of a capacity disk was accepted after a slot table rebuild (B8)

- **Found by** the storage tester, a model (`storage/old_capacity_disk_undetected`).
- **Showed** as `health` `ok` with chunks missing. After two failures, 17 to 31 of 60 tiles were unreadable.
- **Cause:** a start checks the headers of the newest slots, but a rebuild numbers slots in offset order.
- **Fix:** a rebuild stores its last sequence in `slots-ID.rebuilt`. A start reads every header unless the disk has a chunk with a later sequence.
  Earlier releases ignore the file, so it needs no feature level.
- **Test:** `TestOldDiskIsDetectedAfterATableRebuild`.
- **Cost:** until a disk takes its first chunk after a rebuild, each start costs one seek for each chunk, and shows as a rebuild.
- **Second fix:** a table that an earlier release rebuilt has no marker. If its newest slots are in offset order, a start also reads the header of each shard's
  latest segment and latest replacement chunk, which the chunk IDs give, and all headers if one is absent (`TestOldDiskIsDetectedAfterAnEarlierReleasesRebuild`).
  That costs up to two seeks for each shard, until the table has a checkpoint with a later chunk. Reading every header would compute to hours in each node's upgrade.
- **Not covered:** the IDs do not show that a disk drain has brought a chunk. If the old copy of such a disk lacks only those, the sample or the scrub must find it.
