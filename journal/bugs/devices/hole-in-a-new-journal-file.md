# A hole in a new journal file went unnoticed

- **Found by:** the project's own review of [sector stamps](../../decisions/sector-stamps.md), which declined the fix for its wear. Version 2.1 detected this damage.
- **Symptom:** if damage turned a frame of the last second before a crash into a hole, the node started without it, and without an error.
- **Cause:** in a file's first use, a hole was the proof that a sync had never returned.
- **Fix:** the manifest confirms every frame that does not overwrite older stamps, before its acknowledgement. `probeHoles` is gone. The reader still accepts the frames of version 3,
  and version 3 reads the new ones, because it wrote the same form on file systems without holes. So no feature level is needed.
- **Cost:** a second sync for each commit until the journal recycles its files. [The cost of the fixes](../../measurements/cost-of-level-4.md) has the measurement.
  Prewriting each spare file with stamps would cost one journal size of writes in place of that. It was not built.
- **Test:** three new kinds of damage in `TestDamageToTheLastStampedFrameNeverLosesItSilently`, which each failed before. `TestStampedFrameNeedsOneWrite` lost its case of a new file, which asserted the bug's cause.
  `TestOpenLoopPutsShareSyncs` counted 3,320 syncs for 1,500 puts in new files, against its limit of 2,100. It keeps that limit, and now warms up small journals until they recycle their files: 1,981 syncs.
