# A presigned PUT did not verify `x-amz-content-sha256`

- **Found by:** the S3 tester, a model.
- **How it showed:** A body with another SHA-256 than the header got 200, and was stored.
- **Cause:** Only the payload hash of the signature was verified, which for a presigned URL is `UNSIGNED-PAYLOAD`.
- **Fix:** `adoptPayloadHash` takes a digest from any header or query parameter of that name, for both signature versions. Contradicting values get 400.
- **Test:** `TestPresignedPutVerifiesContentSHA256` in `internal/gateway/s3`.
- **Cost:** None.
