# A denied or refused DeleteBucket destroys parts (E4)

- **Found by** the history tester and the clients tester, both models.
- **How it showed:** DeleteBucket got 403 or 503, and the completion of an open upload then got 404.
- **Cause:** Uploads were aborted before the steps that check the verb, the holds and the shards.
- **Fix:** They are aborted after the last check. A failure after any abort is an unknown outcome.
- **Test:** `TestFailedBucketDeletionKeepsUploads`, `TestBucketDeletionThatFailsAfterAnAbortIsNoRefusal`.
- **Cost:** Parts are freed while the bucket is closed. If that takes over 15 s, the call fails and must be repeated.
