# An orderly stop of the cluster lost the last records of Go clients

- **Found by:** the access tester, a model.
- **How it showed:** 1 to 24 answered reads had no record, and the log had no gap.
- **Cause:** A leader without a successor answers until its process exits, which is after the stop file is written.
- **Fix:** After `Writer.Stop`, the recorder rewrites the stop file for each event, before the request is answered. That covers every source of events.
- **Test:** `TestReadsAfterAuditLogStopAreRecorded` in `internal/testing/simtest`.
- **Cost:** Each request in the last milliseconds of a process waits for one SSD write.
