# boto3's default presigned URL of a bucket got 403

- **Found by:** the connectors tester, a model.
- **How it showed:** The URLs of `list_objects` and `head_bucket` got `SignatureDoesNotMatch`.
- **Cause:** botocore signs `/slides/`, and sends `/slides`.
- **Fix:** Both forms are accepted for a bucket. A Version 2 listing with a `prefix` is refused with the reason, because the signature does not cover that parameter, and its issuer would believe that it does.
- **Test:** `TestVersion2URLListsOnlyWholeBucket` in `internal/s3`.
- **Cost:** A listing of a prefix must be presigned with Version 4.
