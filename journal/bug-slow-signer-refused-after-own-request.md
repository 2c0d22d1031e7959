# A slow signer is refused after its own request (open above 45 s)

- **Found by** the tester of the fixes for late writes, a model. Version 2 does not have it.
- **How it showed:** boto3, with its default retries and a clock 3 s slow, got `SlowDown` for PutBucketLifecycle after its own CreateBucket. At 40 s it could not abort its own upload either.
- **Cause:** The fences of [bucket changes](bug-abandoned-bucket-change.md) and [aborts](bug-abandoned-upload-abort.md) compare the signature's date with changes that are logged without one.
  The refusal of a bucket change was immediate, and that of a write was delayed for at most 10 s.
- **Fix:** Both refusals wait until the signer's clock has passed the change, for a skew of up to 45 s, or until the caller leaves.
- **Test:** `TestSlowSignerUndoesItsOwnRequestWithOneRetry`, `TestDelayOfARefusalEndsWithItsCaller`. `TestSlowClockCostsOneRetry` needs no added sleep at 40 s.
- **Cost:** Such a request holds its connection and its body's memory for that long.

**Open:** `TestKnownBugVerySlowSignerCannotUndoItsOwnRequest`. With a limit of 15 minutes, `TestSlowClockCostsOneRetry` passes in its original form at 10 minutes too. That was rejected:
an SDK would report a timeout after 60 s in place of the refusal and its cause.
