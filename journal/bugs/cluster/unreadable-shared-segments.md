# Unreadable shared segments stopped the compaction of the others

- **Found by** a developer, a model, in the code, and reproduced in the simulation.
- **How it showed:** A split cluster was 90% full, and a tenth of its tiles were damaged beyond repair. A minute after half of the tiles were deleted, nothing was compacted.
- **Cause:** From 85% full, the shard that sealed the shared segments chose the victims, without regard to failed reads, and waited a minute for them.
- **Failed attempt:** Neither choosing nor awaiting a segment during its backoff. All ten seeds still failed: the first backoffs end before the other damaged segments have been tried.
- **Fix:** The same, but until a minute after the backoff, and only after a failed read. A failing repair must not keep a segment of a full cluster from compaction.
- **Test:** `TestUnreadableSharedSegmentsDoNotStopTheCompactionOfOthers`.
- **Cost:** From 85% full, a shared segment waits a minute longer after a transient read failure.
