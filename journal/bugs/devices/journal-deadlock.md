# Log records filled the journal, which then deadlocked (F1)

- **Found by** the storage, S3 and fleet testers, models (`storage/journal_deadlock`, `s3/journal_deadlock_after_tar_uploads`).
- **Showed** after tar uploads with metadata: writes stayed refused without load, and after a restart no tile was readable.
- **Cause:** followers limited only payloads. At the capacity the writer waited for a release of the log, and the checkpoint waited for its own record before that release.
- **Fix:** a record without payloads never waits for the capacity, nor do the records before it. So votes and checkpoints proceed, also in a journal
  that an earlier release has filled. A follower takes no proposals above 15/16 while a checkpoint can free space, which is the leader's rule.
- **Tests:** `TestJournalsThatAreFullOfLogRecordsRecoverAtTheStart`, `TestLogRecordsDoNotOverfillAFollowersJournal`.
- **Cost:** a checkpoint of a full journal exceeds `journal_size` by the unapplied entries that it rewrites, until it ends.
- **Upgrade:** four journals that version 2 had deadlocked at 69 to 74 MiB of 64 returned to 24 to 40 MiB, and `health` to `ok`, after a restart with the fix.
