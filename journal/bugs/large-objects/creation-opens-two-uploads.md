# One CreateMultipartUpload opened two uploads

- **Found by** a tester, a model, with a gateway that paused during the first attempt.
- **Cause.** Only a retry searched for an earlier upload, among the open ones, and not atomically. Each attempt put its own gateway's time into the upload's ID.
- **Fix.** Each attempt deletes a key that never exists, under its invocation ID. The write history gives all of them the first one's time, and so the same upload ID.
  The record's put has that ID too, so it cannot reopen a closed upload. No stored form changes.
- **Cost.** One more commit for each creation by an SDK with unique IDs. Clients without them still open a second upload, which expires.
- **Test.** `TestAttemptsOfACreationOpenOneUpload`.
