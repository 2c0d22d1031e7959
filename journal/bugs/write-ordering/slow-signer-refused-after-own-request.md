# A slow signer is refused after its own request

- **Found by** the tester of the fixes for late writes, a model. Version 2 does not have it.
- **How it showed:** boto3, with its default retries and a clock 3 s slow, got `SlowDown` for PutBucketLifecycle after its own CreateBucket. At 40 s it could not abort its own upload either.
- **Cause:** The fences of [bucket changes](abandoned-bucket-change.md) and [aborts](abandoned-upload-abort.md) compare the signature's date with changes that are logged without one.
  The refusal of a bucket change was immediate, and that of a write was delayed for at most 10 s.
- **Fix:** Both refusals wait until the signer's clock has passed the change, or until the caller leaves.
- **Test:** `TestSlowSignerUndoesItsOwnRequestWithOneRetry`, `TestDelayOfARefusalEndsWithItsCaller`, `TestFewRefusalsAreDelayedForLong`. `TestSlowClockCostsOneRetry` has its original form.
- **Cost:** Such a request holds its connection and its body's memory for that long, so a gateway holds only four for over 45 s, and refuses further ones at once.
  An SDK whose read timeout is below the skew sees a timeout in place of the refusal and its cause.

No shorter wait is safe: an earlier retry is the same as the held one in `TestEquallyDelayedRetryDoesNotUndoDelete`.
