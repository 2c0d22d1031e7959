# A Version 2 URL of a copy stored its holder's bytes

- **Found by:** the tester of the access fixes, a model.
- **How it showed:** In boto3's URL of a `copy_object` with `MetadataDirective`, the holder joined the two `x-amz` parameters with `%0A`. The signature held, and the request was a PUT of its body. The previous release did the same.
- **Cause:** `signVersion2` in `internal/gateway/sigv4/version2.go` writes each `x-amz` parameter as a line `name:value`. Unlike a header, a parameter can contain both delimiters.
- **Fix:** An `x-amz` parameter with a line break, or with a colon in its name, fails the verification.
- **Test:** `TestVersion2URLCannotMergeSignedHeaders` in `internal/gateway/s3`.
- **Cost:** None.
