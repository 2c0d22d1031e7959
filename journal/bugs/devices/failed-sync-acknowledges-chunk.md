# After ENOSPC at a sync, a concurrent chunk write was acknowledged but not stored (B7)

- **Found by** the storage tester, a model (`storage/enospc_lost_chunk`).
- **Showed** as 14 and 16 of 2,400 tiles unreadable after two failures.
- **Cause:** a failed sync drops every unsynced change of the file, and only one caller gets the error. With EIO the others raced with the
  disk's failure, and the sync of a discard could consume the error too.
- **Fix:** every change of a disk in service goes through `writeDurably`. Syncs are serialized, and a change fails if any sync has failed since it began.
- **Test:** `TestFailedSyncFailsEveryWriteThatItMayHaveCovered`.
- **Cost:** a write can wait for one sync in progress before its own. Waiting writers share the next. Not measured.
