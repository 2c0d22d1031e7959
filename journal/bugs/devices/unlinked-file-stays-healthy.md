# A deleted capacity or journal file counted as healthy

- **Found by** the storage tester, a model. The fixer, a model, found the journal case.
- **Showed:** 60 s after `rm` of a running node's capacity file, the health was `ok` and `check-stop` approved two other nodes. After a crash of all nodes, without those two, 6 or 7 of 32 tiles were unreadable (P3, P203). A deleted journal extent left the health `ok` too.
- **Cause:** probes and scrubs read the open descriptor. Only a reload looked at the path.
- **Fix:** each probe compares the path with the descriptor. The chunks of a displaced disk count as missing, and it takes none, but it stays open and serves reads. A node whose journal files or `index/LOCK` are displaced is suspended, as with a hung SSD. The suspension ends when the file is back. Only `ENOENT`, `ENOTDIR` and another inode are evidence; a `stat` that blocks counts as a hang.
- **Rejected:** failing the disk, which closes the file and so destroys its chunks.
- **Regression:** the first form also displaced a renamed capacity file. The maintenance tester's case of a wrong mount requires that this disk stays in service, and its data is intact. A capacity file is now displaced only if it also has no link,
  so the test expects `ok` after a rename. The health then stays `ok`, although a restart will not find that disk. A reviewer, a model, approved the change by reading.
- **Tests:** `TestDisplacedDiskOnlyServesReads`, `TestCheckPaths`, `TestNodeIsOutOfServiceWhileItsJournalIsDisplaced`. On real processes, 0 of 32 tiles are unreadable. With three of eight capacity files deleted, the health was `unavailable` and all 40 sampled tiles stayed readable; copies from `/proc/PID/fd` and a restart gave `ok`.
- **Cost:** two `stat` calls for each capacity and journal file every 6 s.
- **Remains:** stripes with more displaced chunks than parity chunks were not rebuilt within 25 s. A reload closes a deleted file, as before. A node whose whole `state/` is deleted exits, as before. The paths of block devices are not checked. For the index, see [the later fix](deleted-index-file-stays-healthy.md).
