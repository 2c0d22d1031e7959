# An import stores a composite checksum as one of the content (D17)

- **Found by** the public-reports tester, a model.
- **How it showed:** boto3 rejected the copies of Garage's multipart objects, and an object of one part never imported.
- **Cause:** A value without `-N` was taken for `FULL_OBJECT`.
- **Fix:** The checksum of a multipart object is kept only if its type is stated.
- **Test:** `TestImportBucket/composite`.
- **Cost:** Such copies have no additional checksum.
