# `s5cmd mv` of a key with a space moved another object

- **Found by:** the S3 tester, a model.
- **How it showed:** The copy of `HER2 3/tile.jpg` got 404, or the bytes of `HER2+3/tile.jpg`.
- **Cause:** s5cmd writes a space in `x-amz-copy-source` as `+`, and the gateway decoded the header as a path.
- **Fix:** It is decoded as a query value.
- **Test:** `TestCopySourceDecodesPlusAsSpace` in `internal/gateway/s3`. `TestCopy` sent a bare `+` for a plus sign, and sends `%2B`.
- **Cost:** A caller that builds the header itself must write a plus sign as `%2B`.
