# A restore after a release and a purge deleted live tiles

- **Found by** a model that read the code for [overlapping holds](overlapping-hold-forgets-restorable-time.md). The simulation confirmed it.
- **Showed as:** tiles were overwritten and then held. Two days later one key was restored under the hold, and after a further period the hold was released and the prefix purged.
  A restore to the time before the overwrite then deleted 19 of 20 live tiles, and reported no failure.
- **Cause:** a hold kept only the restore limits with a time up to one day after it was set, since it forbids purges. But a released hold permits them, and a limit has the time of the newest purged version.
- **Fix (level 4):** a released hold keeps every limit from its start on, unless holds in force have had all its keys since before that time. The limit of a salvage has no upper bound at all (read, not run).
- **Cost:** a few more limits stay, until the hold's record expires.
- **Tests:** `TestRestoreAfterAReleaseAndAPurgeDeletesNoOverwrittenTile`, and the purges in `TestHoldsKeepEachKeyRestorableWhileTheyCoverItContinuously`.
