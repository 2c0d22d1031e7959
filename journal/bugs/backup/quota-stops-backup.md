# A backup at its quota never copies the deletes that would free it

- **Found by** a tester, a model.
- **How it showed:** Every round ended at the same refused copy.
- **Cause:** A refusal for space ended the round before its deletes, and so did over 100,000 failed keys.
- **Fix:** Such a copy is pending. Beyond 100,000 keys, the follower keeps only their earliest checkpoint, and reads the feed again from there.
- **Test:** `TestFollow/quota`.
