# A hung capacity disk blocked its node's start, and during a drain its frees (row 32)

- **Found by** the project's own records, and shown only in the simulation.
- **Cause:** the watchdog began only once a disk was in service. A drain held the lock of all frees while it wrote a chunk.
- **Fix:** a disk that hangs while its label and table are checked is out of service, and is opened again when it resumes. A move blocks only the frees of its own chunk.
- **Tests:** `TestStoreOpensWhileOneDiskHangs`, `TestFreeSucceedsWhileADrainsDestinationHangs`.
- **Not covered:** a hang in the `stat` of the disk's directory, in a format, or while a node with an empty SSD reads its labels.
