# `may_format` formatted a raw disk that held chunks (B9)

- **Found by** the fleet tester, a model (`fleet/raw_disk_with_chunks_is_formatted`).
- **Showed** after the oldest study had expired and three labels were zeroed: about 20 of 30 tiles were unreadable.
- **Cause:** the search for a header stopped after 256 units that are not holes. A raw device has no holes, so freed space counted.
- **Fix:** the search also reads the slots of each of the node's slot tables, and 1,024 evenly spaced windows of at least 2 MiB.
- **Test:** `TestRawDiskWithChunksBehindFreedSpaceIsNotFormatted`.
- **Cost:** formatting a raw disk first reads up to 2 GiB at the default chunk size.
- **Not covered:** a raw disk above 2 GiB whose label and slot table are both lost, and whose few chunks lie between the windows. Only a read of the
  whole device would prove it blank, which computes to a day for each new 20 TB disk.
