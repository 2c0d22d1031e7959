# An import takes a live object for a deleted one (D16)

- **Found by** the public-reports tester, a model.
- **How it showed:** `1 deleted from the source meanwhile` for a key that rclone still served.
- **Cause:** The lookup took the first entry of a listing, which rclone orders by time.
- **Fix:** Only `NoSuchKey` for a read counts as deleted. Otherwise the whole listing of the key is searched, and a miss is a failure.
- **Test:** `TestImportBucket/unsorted`.
- **Cost:** One read for each object that has vanished.
