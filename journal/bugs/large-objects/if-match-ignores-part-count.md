# If-Match on a write ignores the part count (E12)

- **Found by** the S3 tester, a model.
- **How it showed:** `If-Match: "MD5-7"` overwrote a tile whose ETag was `"MD5"`.
- **Cause:** A shard's condition has only the MD5.
- **Fix:** The gateway compares the whole ETag with a head, and the shard then compares the MD5 atomically.
- **Test:** `TestIfMatchOnAWriteComparesThePartCount`.
- **Cost:** One head for each write with If-Match.
