# A slot table rebuild discarded chunks with damaged headers (row 16)

- **Found by** the project's own records, and as a regression by the tester of the storage fixes, a model.
- **Showed** when three nodes with rebuilt tables restarted, each with two bad bytes in the headers of the same two stripes: 9 and 3 of 250 tiles were
  unreadable in two runs, and 0 with d40f0dd, although no tile's bytes were damaged.
- **Cause:** two chunks without a header make a start rebuild the table, which discarded all data without a header. Since
  bugs/devices/old-capacity-disk-undetected.md a start can read every header, so any two sufficed.
- **Fix:** the rebuild keeps each slot of the previous table whose blocks have data but no other chunk's header. It counts as damaged until its shard frees it.
- **Tests:** `TestRebuildKeepsHeaderlessChunksThatTheTableLocates`, `TestRebuildKeepsSplitChunksThatLackAHeader`.
- **Second fix:** without the table such a chunk has no ID, and was discarded. So were those beyond 4,096 on a disk,
  and on a raw device those whose header has neither the chunk's ID nor the disk's: they look like the residue on an old copy, which a purge must erase.
  Such data is now retained, up to 1/16 of the disk, until the cluster has full redundancy, a purge runs, or a repair needs the space (`TestRebuildKeepsTheDataOfAChunkWithADestroyedHeader`).
  No read can find it; `inspect disk --verify` gives its offsets in a file.
- **Third fix:** on a raw device, a chunk next to a large free area was one run with it, which exceeded that limit. One largest slot at each end of such a run is now retained
  (`TestRebuildOfARawDeviceKeepsAHeaderlessChunkNextToFreeSpace`). It costs two slots for each such run until the retention ends.
- **Still open:** a chunk with more than a slot of free space on both sides (`TestKnownBugRebuildOfARawDeviceDiscardsAHeaderlessChunkInsideFreeSpace`). A freed slot loses only its header there, so the two look alike,
  and retaining it all would leave the disk no space.
  Correcting two bytes by the CRC was rejected: its 130 million candidates compute to a wrong match in 3% of cases.
