# One refused seal suspended the write budget for 30 s

- **Found by:** the storage tester, a model. It was a regression of [an earlier fix](full-file-system-stops-only-some-shards.md).
- **Showed as:** another program filled one of five file systems for a moment. A cluster that was 3% full then wrote 2.6x.
- **Cause:** only time ended the mark of a full file system.
- **Fix:** a chunk that leaves twice the reserve free ends it too. The tester's case now writes 1.79x.
- **Test:** `TestFileSystemIsNotFullOnceAWriteFindsRoom`.
- **Cost:** none was measured.
- **Open:** if the control leader is rolled back to version 2 while the map has a mark, upgraded nodes keep it until that node's record changes (2.2x). No fix was tried.
