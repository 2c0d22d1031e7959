# The holder of a presigned URL chose the keys to delete or read

- **Found by:** the tester of the access fixes, a model, by reading. The repeated `Content-MD5` was found during the fix.
- **How it showed:** a presigned DeleteObjects or batch POST took any body. With Version 2, a second `Content-MD5` replaced the signed one, and `%26` merged two signed overrides, which dropped `response-content-type`.
- **Cause:** neither version signs the body, and Version 2 joins decoded values.
- **Fix:** those two operations need a signed MD5, SHA-1 or SHA-256. Differing `Content-MD5` headers, and a Version 2 value that contains another signed parameter, are refused.
- **Tests:** `TestHolderOfPresignedURLCannotChooseKeys` and `TestVersion2URLCannotMergeOverrides` in `internal/gateway/s3`.
- **Cost:** such URLs without a digest, which Amazon S3 accepts, get 403.
- **No bug:** Version 2 does not sign `start-after` or `missing`, but they only narrow the signed prefix or keys.
- **Not covered:** a Version 2 listing of exactly `/BUCKET` whose holder removes the prefix. It is then byte for byte the whole bucket's URL, which the release served and C1's case requires, so no server can tell them apart.
  `TestKnownBugVersion2ListingOfBarePathLosesItsPrefix` shows it.
