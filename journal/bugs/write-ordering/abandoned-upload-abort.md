# An abandoned abort destroys later parts (A16)

- **Found by** the S3 tester, a model.
- **How it showed:** A paused gateway resumed with an AbortMultipartUpload whose caller had given up and uploaded another part.
- **Cause:** The abort ran in a detached context, and a part did not write the record that an abort deletes.
- **Fix:** The abort keeps its caller, and every part renews the record first, so the ordinary fence of a key applies.
- **Test:** `TestAbandonedRequestKeepsALaterPart/AbortUpload`.
- **Cost:** One more commit for each part.
