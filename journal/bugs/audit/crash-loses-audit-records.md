# A crash loses the audit records of its last interval (open)

- **Found by** the developer of the audit log, a model. The query shows a `gap` instead.
- **Attempt.** The node saved its queued records to the stop file before each answer, as it does during a stop. `TestKnownBugCrashLosesAuditRecords` then passed.
- **Why it was not kept.** Five nodes served 16 closed-loop S3 readers of 6 KB tiles for 5 s, alternately, on a busy machine with RAM-backed disks, where a sync is free.

  | Build | Gets a second | p50 in ms |
  |---|---|---|
  | Unchanged | 9,769, 9,031, 9,824 | 1.37, 1.46, 1.34 |
  | Attempt | 4,907, 4,971, 5,791 | 2.85, 2.75, 2.42 |

  On an SSD, every read would also wait for a sync. Records would no longer be aggregated, and a lost SSD would still lose them.
- **Not tried.** An append-only file with group commits. It would cost less, but is a new stored form that each purge must erase, and still puts a sync before every read's answer.
