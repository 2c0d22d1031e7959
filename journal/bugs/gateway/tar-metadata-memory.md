# Tar uploads with metadata took a gateway past its memory bound

- **Found by:** the S3 tester, a model.
- **How it showed:** twelve uploads of 200-byte tiles with 2,000 bytes of metadata exceeded 2,580 MiB.
- **Cause:** a batch counted 512 bytes for each tile, but the attributes are encoded for each.
- **Fix:** a batch counts both copies of each key and its attributes.
- **Test:** `TestTarUploadCountsMetadataInItsBatches`.
- **Cost:** smaller batches for such uploads.
