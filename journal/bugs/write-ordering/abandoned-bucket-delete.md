# An abandoned DeleteBucket deletes the bucket that was created again (A7)

- **Found by** the S3 tester, a model.
- **How it showed:** A paused gateway resumed with a DeleteBucket whose caller had given up, and deleted the new bucket of that name with its parts.
- **Cause:** No step consulted the caller, and the uploads were aborted in a detached context.
- **Fix:** Closing and deleting are fenced as in bugs/write-ordering/abandoned-bucket-change.md. Each upload's record is deleted on behalf of the caller, and only while the bucket is still closed.
- **Test:** `TestAbandonedBucketChangeDoesNotReplaceALaterOne/deletion`, `TestAbandonedRequestKeepsALaterPart/DeleteBucket`.
- **Cost:** One read of the map for each aborted upload.
