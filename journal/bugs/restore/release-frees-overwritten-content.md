# Content that was overwritten before a legal hold could never be restored

- **Found by** a model that read the code of [the earlier fix](hold-loses-earlier-deletes.md).
- **Showed as:** under the hold, the restore was denied. After the release it was refused, because the period had ended, and the next sweep freed the content.
- **Cause:** the hold stopped the period only while it also forbade the restore.
- **Fix (level 4):** a release leaves the hold's record with `released_at`. It protects no tile, but keeps the versions and the restorable time. The control leader removes it after one more undelete period, by the verified time.
- **Rejected:** a restore that overwrites a held tile. The hold promises that nothing does, and its readers would get other bytes.
- **Cost:** the held versions take their space for one more period, and the control group has the hold's prefix for that long. A purge or a period of 0 frees the versions at once.
- **Tests:** `TestOverwriteBeforeAHoldIsUndoneAfterItsRelease`. `TestHeldVersionsExpireAfterTheRelease` now waits for that period.
