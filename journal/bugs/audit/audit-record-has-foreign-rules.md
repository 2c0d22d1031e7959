# The audit log attributed one administrator's rule to another

- **Found by:** the access tester, a model.
- **How it showed:** 107 to 116 of 400 concurrent PutBucketLifecycle records had the rule of the other caller.
- **Cause:** The gateway read the rules from its map after the request.
- **Fix:** The record has the request's own lifecycle or CORS rules.
- **Test:** `TestBucketChangeIsAuditedWithItsOwnArguments` in `internal/gateway/s3`.
- **Cost:** None.
