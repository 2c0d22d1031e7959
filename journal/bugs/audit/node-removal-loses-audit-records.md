# `node remove` dropped the node's last audit records

- **Found by:** the access tester, a model.
- **How it showed:** 0 of 40 events were in the log, and it had no gap.
- **Cause:** A removed node exited without a flush, and only a node that went down got a gap.
- **Fix:** The node stores its records before it exits. The control leader also records a gap, because it cannot know whether that succeeds.
- **Test:** `TestRemovalOfRunningNodeLeavesAuditGap` in `internal/testing/simtest`.
- **Cost:** Each removal of a running node leaves a gap record, and its exit waits up to 5 s.
