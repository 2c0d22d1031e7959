# A gateway cut steady downloads as stalled

- **Found by:** the S3 tester, a model.
- **How it showed:** 5 of 30 downloads at 640 KB/s ended in mid-body.
- **Cause:** progress was counted by write calls, and Linux wakes a writer only after a third of the send buffer has drained. A tar read that waited for the memory of a large object counted as stalled too.
- **Fix:** before a connection counts as stalled, the kernel is asked for the acknowledged bytes. A started tar read waits for memory with precedence, and is not evicted.
- **Test:** `TestDrainingSendBufferIsProgress`.
- **Cost:** a system call for each idle holder when a full pool is searched.
