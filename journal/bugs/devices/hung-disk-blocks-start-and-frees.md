# A hung capacity disk blocked its node's start, and during a drain its frees (row 32)

- **Found by** the project's own records, and shown only in the simulation.
- **Cause:** the watchdog began only once a disk was in service. A drain held the lock of all frees while it wrote a chunk.
- **Fix:** a disk that hangs while its label and table are checked is out of service, and is opened again when it resumes. A move blocks only the frees of its own chunk.
- **Tests:** `TestStoreOpensWhileOneDiskHangs`, `TestFreeSucceedsWhileADrainsDestinationHangs`.
- **Later fix:** a `stat` of the disk's directory that takes 10 s leaves the disk out of service until a reload (`TestHungMountDoesNotBlockTheStart`; not tried on a real mount).
- **Not covered:** a hang in a format, or while a node with an empty SSD reads its labels.
