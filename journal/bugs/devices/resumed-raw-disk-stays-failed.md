# A raw disk that hung at the start stayed out of service after it resumed

- **Found by** the tester of [the fix for hung disks](hung-disk-blocks-start-and-frees.md), a model.
- **How it showed:** Two loop devices of a node hung while it started. After both had resumed, `status` showed one as failed with "device or resource busy". One hung device and a reload did the same.
- **Cause:** The return of the first disk, or the reload, opened the other while its hung inspection still had it open exclusively. That error cancelled the repetition of `SetDisks`.
- **Fix:** A disk is not opened again until its hung inspection has closed it.
- **Test:** `TestDisksThatHangAtTheStartResumeInTurn`.
- **Cost:** None.
