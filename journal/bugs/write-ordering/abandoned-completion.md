# An abandoned completion destroys a later part

- **Found by** the tester of the fixes for late writes, a model. Version 2 has it too.
- **How it showed:** A paused gateway held a CompleteMultipartUpload of part 1. Its caller gave up behind a proxy, and uploaded part 2. The gateway resumed, stored an object of one part, and closed the upload.
- **Cause:** Only the object's key fenced a completion, and a part does not write that key. [The fix for aborts](abandoned-upload-abort.md) did not cover it.
- **Fix:** A completion that omits a stored part must renew the upload's record for its caller, after each fence. A marker tells later parts to make the fence of a commit in flight stale. See `client/completion_fence.go`.
- **Test:** `TestAbandonedCompletionKeepsALaterPart`, `TestLaterPartStopsACompletionInFlight`.
- **Cost:** Two more reads for each part; one more write and one listing for each completion.

Renewing the record in every completion was rejected: a signer with a slow clock could then complete no upload.
A gateway of an earlier release cannot stop a commit that has already passed its check.
