# The audit log took tiny tiles past 2.0x (F24)

- **Found by:** the stress tester, a model.
- **Showed as:** 2.15x on five nodes, for 200-byte tiles in one directory each.
- **Cause:** each put left a record of 40 bytes. At 3+2, (200 + 40) × 5/3 is already 2.0x, so no accounting could help.
- **Fix:** `audit.writeCredit`. Written bytes earn 1/32 of their size in records, for each credential. Beyond that, a write that does not pay for its own record joins a summary of the directory that it shares with the previous one. For DICOM that is the series. The case now measures 1.87x.
- **Test:** `TestAuditRecordsStayWithinTheAmplificationLimit`, `TestOnlyUnfundedWritesAreSummarized`.
- **Cost:** such writes are all counted, with their caller, but not named. A credential can get a tiny write of its own summarized after 32 KiB of records, where it needed 1,500 records a second before.
- **Not covered:** records of reads, deletes and empty tiles, which earn nothing (`TestAuditRecordsOfReadsStayWithinTheAmplificationLimit`): with no write, any record exceeds 2.0x. Audit bytes still earn credit in the shard's ledger, which is replicated state and needs a level 3.

Compressed batches were rejected: both releases fail a query or a purge on another batch version, and long random names do not compress.
