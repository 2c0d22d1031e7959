# Segments that could not be repaired or compacted stopped all others

- **Found by** the core tester, a model, by reading.
- **Symptom.** In the simulation, with one unreadable slide, 7.0 MiB were still dead after three reclaim times, most of it in an intact slide. Twelve segments whose repairs failed left the rest of their shard degraded.
- **Cause.** Both jobs chose the most urgent segments again after each failure.
- **Fix.** A segment whose repair or read fails yields for 0.4 s, doubling up to 5 minutes. Compaction and salvage skip it meanwhile. Repair only takes it last.
- **Tests.** `TestUnreadableSegmentsDoNotStopTheCompactionOfOthers`, `TestFailingRepairsDoNotStopOthers`.
- **Cost.** After an outage, a segment's compaction can wait as long again, up to 5 minutes.
- **Not covered.** From 85% full, the choice among segments that shards share can still return to an unreadable one.
