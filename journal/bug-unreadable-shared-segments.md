# Unreadable shared segments stop the compaction of the others (open)

- **Found by** a developer, a model, in the code, and reproduced in the simulation.
- **How it shows:** A split cluster is 90% full, and a tenth of its tiles are damaged beyond repair. A minute after half of the tiles are deleted, nothing is compacted.
- **Probable cause:** From 85% full, the shard that sealed the shared segments chooses the victims, without regard to failed reads, and waits a minute for them.
- **Test:** `TestKnownBugUnreadableSharedSegmentsStopTheCompactionOfOthers`.
- **Failed attempt:** Neither choosing nor awaiting a segment during its backoff. All ten seeds still failed, probably because the first backoffs end before the other damaged segments have been tried.
