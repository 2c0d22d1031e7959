# boto3's default presigned URL of a bucket got 403

- **Found by:** the connectors tester, a model.
- **How it showed:** The URLs of `list_objects` and `head_bucket` got `SignatureDoesNotMatch`.
- **Cause:** botocore signs `/slides/`, and sends `/slides`.
- **Fix:** Both forms are accepted for a bucket. A Version 2 listing is [refused with the reason](presigned-listing-ignores-prefix.md).
- **Test:** `TestVersion2URLCannotList` in `internal/gateway/s3`.
- **Cost:** A listing must be presigned with Version 4.
