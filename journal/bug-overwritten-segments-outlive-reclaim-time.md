# Overwritten segments waited for a checkpoint that the budget could not pay for

- **Found by:** the second tester of the recovery fixes, a model.
- **Showed as:** a slide of 10,000 tiles of 200 bytes with keys of 108 bytes was uploaded ten times. 2 T later, 37 MB were stored for 3.2 MB of live tiles, with health `ok`. Version 2 stored 5.7 MB.
- **Cause:** since the fix of `bug-overwrite-frees-checkpointed-segments.md`, these frees wait for the next run, and that run waited for the allowance without limit.
- **Fix:** once the allowance has delayed the run for T/2, the frees after overwrites go ahead like those after deletes. Segments whose tiles have moved still wait.
- **Rejected without trying:** a run over the allowance. Under steady overwrites it would add a base for every T/2 to the wear.
- **Test:** `TestOverwrittenSegmentsAreFreedWhileCheckpointsLag`.
- **Cost:** a restore from a checkpoint that has lagged for over T/2 lists the tiles overwritten since then as unreadable, as version 2 did. No fix keeps all three: the run breaks the 2.0x bound, and the segments the reclaim bound (`TestOverwrittenTileOutlivesEverySSDWhileCheckpointsLag`, expected to fail).
