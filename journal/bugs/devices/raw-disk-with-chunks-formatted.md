# `may_format` formatted a raw disk that held chunks (B9)

- **Found by** the fleet tester, a model (`fleet/raw_disk_with_chunks_is_formatted`).
- **Showed** after the oldest study had expired and three labels were zeroed: about 20 of 30 tiles were unreadable.
- **Cause:** the search for a header stopped after 256 units that are not holes. A raw device has no holes, so freed space counted.
- **Fix:** the search also reads the slots of each of the node's slot tables, and 1,024 evenly spaced windows of at least 2 MiB.
- **Test:** `TestRawDiskWithChunksBehindFreedSpaceIsNotFormatted`.
- **Cost:** formatting a raw disk first reads up to 2 GiB at the default chunk size.
- **Second fix:** the few chunks of a disk above 2 GiB can lie between the windows, and reading all of a new 20 TB disk computes to a day. So a start writes a copy of
  the label behind the last unit of such a device, which earlier releases ignore. A disk with a copy is not formatted
  (`TestNearlyEmptyRawDiskWithoutLabelAndTableIsNotFormatted`).
- **Not covered:** such a disk if the label, its copy and the slot table are all absent. There is no copy if no block is left behind the last unit.
