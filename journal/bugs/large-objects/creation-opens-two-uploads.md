# One CreateMultipartUpload opened two uploads

- **Found by** a tester, a model, with a gateway that paused during the first attempt.
- **Cause.** Only a retry searched for an earlier upload, among the open ones, and not atomically. Each attempt put its own gateway's time into the upload's ID.
- **Fix.** Each attempt deletes a key that never exists, under its invocation ID. The write history gives all of them the first one's time, and so the same upload ID.
  The record's put has that ID too, so it cannot reopen a closed upload. No stored form changes.
- **Cost.** One more commit for each creation by an SDK with unique IDs. Clients without them still open a second upload, which expires.
- **Test.** `TestAttemptsOfACreationOpenOneUpload`.

## Without an ID

If the caller's connection has ended before the response, no one can have the upload's ID, so the gateway now aborts it (`TestUploadIsAbortedIfNoAttemptCanLearnItsID`).

No fix exists once the response is sent. In run X it is lost, and the caller retries. In run Y it arrives, only its acknowledgement is lost or its gateway dies, and a second caller opens an upload to the same key.
All nodes get the same input. Y needs both uploads open: with one ID the callers would replace each other's parts, and an abort would fail the first. So X has two as well.
The unused one has no content, and expires after 7 days (`TestKnownBugRetriedCreationWithoutAnIDOpensTwoUploads`).
