# A long UploadPart that replaces a part was refused

- **Found by** the tester of [the fix for long PUTs](../gateway/long-put-refused-by-its-slide.md), a model. Version 2 does not have it.
- **How it showed:** With no fault, a part of 135 s got 503 at its end if its number was stored already, as after a lost response, and another slide of its shard was written.
- **Cause:** Only PutObject kept its key's history. For the part's record, the replicas had only a summary, which includes the upload's pieces.
- **Fix:** A gateway keeps the history of the part's record in the same way.
- **Test:** `TestLongPartDependsOnlyOnItsOwnNumber`.
- **Cost:** One commit a minute for each part that takes over 10 s.
