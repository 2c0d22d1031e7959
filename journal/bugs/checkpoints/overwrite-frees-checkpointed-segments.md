# An overwrite freed the segments that the last checkpoint names

- **Found by:** the tester of the recovery fixes, a model.
- **Showed as:** a sealed slide was uploaded again, and every SSD was lost 3.5 s later. After `recover`, 1,000 of 1,000 tiles had neither content.
- **Cause:** a segment that overwrites had emptied was freed at once, like one that deletes had emptied. The checkpoint lacked the new segments, so those were freed as orphans.
- **Fix:** such a segment waits for the next checkpoint, like one that compaction has emptied. That run exceeds the allowance only for a purge or from 85% full.
- **Test:** `TestOverwrittenSegmentsStayUntilTheNextCheckpoint`.
- **Cost:** its free waits for up to 30 s, or for the allowance (bounded by `bugs/space/overwritten-segments-outlive-reclaim-time.md`).
- **After a restart:** the mark is in memory, so a restarted leader freed at once. A loaded segment now waits for the last overwrite, whose index is stored (`TestOverwrittenSegmentsStayAfterARestart`).
- Large objects: `bugs/large-objects/overwrite-frees-checkpointed-pieces.md`.
