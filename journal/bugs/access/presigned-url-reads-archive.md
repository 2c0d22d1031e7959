# A Version 2 presigned URL read other objects

- **Found by:** the S3 tester, a model.
- **How it showed:** `&archive=tar` appended to the URL of `study-1` returned `study-10/`, and to the URL of a listing the whole bucket.
- **Cause:** `sigv4` kept its own list of signed subresources, which lacked `archive`. The check of tokens had a similar list, and let GetObjectTagging through.
- **Fix:** The gateway passes the subresources of its route table to the verifier. A token is checked against the operation that the route table selects.
- **Test:** `TestVersion2SignatureCoversEverySubresource` in `internal/gateway/s3`.
- **Cost:** None. A listing's unsigned `prefix` was [another bug](presigned-listing-ignores-prefix.md).
