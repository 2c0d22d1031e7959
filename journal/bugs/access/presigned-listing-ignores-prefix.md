# A Version 2 URL of one study's listing listed every study

- **Found by:** the tester of the access fixes, a model.
- **How it showed:** boto3's default URL for `list_objects`, `list_objects_v2` or `list_multipart_uploads` with `Prefix="study-1/"` returned other studies' keys once its holder removed `prefix`. The previous release did so too, after a slash was added to the path.
- **Cause:** Version 2 does not sign `prefix`, and `request.authorize` in `internal/gateway/s3/access.go` refused a listing only while the parameter was present.
- **Fix:** Every operation that takes a `prefix` is refused with Version 2, and the error names Version 4.
- **Test:** `TestVersion2URLCannotList` in `internal/gateway/s3`. It replaces `TestVersion2URLListsOnlyWholeBucket`, which required 200 for exactly the edited URL.
- **Cost:** A listing of a whole bucket, or of the buckets, must be presigned with Version 4 too. Amazon S3 accepts Version 2 for them.

Refusing every such listing also broke URLs that are signed by hand for the bare path `/BUCKET`, which the release served and C1's case requires. Those are accepted again without a
prefix. One that is issued with a prefix never works as issued, but its holder can still remove the prefix; docs/s3.md says so.
