# A split's child ran jobs before its import, and its parent's replicas panicked

- **Found by:** `TestRandomFaults`, seed 13, after the change feed had redrawn the schedules.
- **How it showed:** "segment is referenced, but removed" in the apply of the handoff, for a listing table whose ID named the child.
- **Cause:** a new child is `PhaseActive` until `StepBeginImport`. It started a slide index task, which waited for the node's lock, and then indexed imported entries.
- **Fix:** `Set.Schedule` starts nothing in a pending shard of depth 0. The parent also refuses a reference to a segment that it has not sent, before the commit.
- **Test:** `TestChildStartsNoJobBeforeItsImport`.
