# A disk that refused writes under load stopped serving reads

- **Found by:** a tester (a model), with `blockdev --setro` on raw devices during an upload. With three nodes, 60% of the tiles got errors, also after `--setrw`.
- **Cause:** only the idle probe knew the read-only state. A chunk's write or a discard came first, and closed the disk for good.
- **Fix:** `checkWriteError` gives EROFS and EPERM the same defect as the probe, which ends it once a write succeeds.
- **Test:** `TestBusyDiskThatRefusesWritesOnlyServesReads`.
