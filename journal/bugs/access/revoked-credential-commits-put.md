# A revoked credential committed a PUT that it had begun

- **Found by:** the S3 tester, a model.
- **How it showed:** 8 MiB that were sent after the revocation replaced the object.
- **Cause:** The credential was checked only with the headers. The same held for parts, copies, large tar members, DeleteObjects and bucket configurations.
- **Fix:** `readBody` checks it after the body. `authorizeObject` checks it at each read of streamed content, and again before the commit.
- **Test:** `TestRevocationStopsCommitOfStreamedContent` and `TestBodySentAfterRevocationOrExpiryHasNoEffect` in `internal/gateway/s3`.
- **Cost:** One map lookup for each body, or each read of a streamed one; not measured.
