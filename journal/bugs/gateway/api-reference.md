# Responses differed from the S3 API reference

- **Found by:** public bug reports, and a comparison of each supported operation with botocore's service model.
- **Fixed:** `NextMarker` without a delimiter; `&#34;`; `xmlns=""` on checksum elements; suffix ranges of empty objects; `If-Range` with a date; `Location`; checksums in listings and copy results; `VersionId` in delete results; bucket regions and `Prefix`; `x-amz-expiration`; `x-amz-missing-meta`. Signatures use the raw header block, since fasthttp rewrites `Cookie`, `Connection` and `Trailer`.
- **Kept:** 416 `InvalidPartNumber` for a missing part. The service model does not define it. ceph/s3-tests and Ozone expect 400 `InvalidPart`, but most other implementations that were read attribute 416 to Amazon S3. Amazon S3 itself was not asked.
- **Kept:** responses have no request ID, and errors only `Code` and `Message`. Only administrators see lifecycle rules, so others get an empty `rule-id`.
- **Tests:** `reference_test.go` and `list_test.go` in `internal/gateway/s3`.
