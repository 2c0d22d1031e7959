# The audit log takes tiny tiles past 2.0x

- **Found by:** the stress tester, a model.
- **Shows as:** 2.15x on five nodes, for 200-byte tiles in one directory each.
- **Cause:** each put leaves a record of 40 bytes. At 3+2, (200 + 40) × 5/3 is already 2.0x, so no accounting can help.
- **Tests, expected to fail:** `TestAuditRecordsStayWithinTheAmplificationLimit`, and `TestAuditRecordsOfReadsStayWithinTheAmplificationLimit`: with no write, any record exceeds 2.0x.

## What failed

**Summaries of writes that do not pay for their records** reached 1.87x, and were undone. Each credential earned 1/32 of its written bytes in records, and saved up to 32 KiB.
The tester who rechecked it, a model, showed a security regression on real processes:

- After 240 puts of one byte, a write of 1,500 bytes joined a summary of its bucket. `audit --slide` printed the same for that slide as for an unchanged one. The release names it.
- Of 3,000 DICOM frames of 700 bytes, put one at a time, 1,353 were not named.

A complete audit log comes before the wear bound. `TestTinyWritesDoNotHideTheSlideOfALaterWrite` fails with that change.

**Compressed batches** were rejected without a trial. Both releases fail a query or a purge on another batch version, so they need a level 3. They would help only for short names:
a log that names each slide stores at least the entropy of the names, and beside 200 bytes at 3+2, over 40 bytes of it exceed 2.0x.

Audit bytes also earn credit in the shard's ledger, which is replicated state and needs a level 3 to change.

**Stripes of their own** for the records ([a fix for dead space](audit-records-keep-dead-space.md)) change nothing here: 2.156x before, and 2.164x after.

## Compression at level 3

Batches of 2 KiB or more are now stored with DEFLATE. On five processes, the load above then wrote 1.953x of the sealed bytes (one run, RAM-backed). Its names have 38 random digits, which is about 16 bytes.
On a model of one batch, zlib kept 49% at level 1, 47% at level 9 and 53% with Huffman codes alone. Longer random names, and the records of reads, still exceed 2.0x, so both tests remain.
