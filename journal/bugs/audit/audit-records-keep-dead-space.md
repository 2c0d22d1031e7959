# Audit records kept the space of deleted tiles

- **Found by:** a tester, a model.
- **Showed as:** 0.2 to 1.7 MB of reclaim backlog stayed after everything was deleted, and none with `--audit admin`.
- **Cause:** audit records that filled no stripe were packed with other small slides. They outlive those tiles, and the write budget did not pay for moving them.
- **Fix:** a seal packs audit records apart. Those that fill no stripe stay staged until the shard has sealed eight largest stripes, and then get a smaller one.
- **Test:** `TestAuditRecordsKeepNoReclaimBacklogAfterAllTilesAreDeleted`: 1,642,500 bytes without the fix, and 0 with it. `TestFewAuditRecordsAreSealedAfterEightStripesOfTiles` bounds the wait.
- **Cost:** a record can stay staged for eight stripes in place of one, so the loss of three SSDs can take more of the log: under one smallest stripe of it in a shard. One padded stripe for every eight largest ones.
- **Under journal pressure** they were still packed together, for fear that staged records pin journal space, and 330,000 bytes stayed. That exception is gone: if neither kind fills a stripe, they are packed together anyway, so seals never stall.
  `TestAuditRecordsSealedUnderJournalPressureKeepNoReclaimBacklog` shows it.
- **Left:** they share a stripe in that case, and when a redaction or an expiry has them compacted beside other tiles. Existing segments stay as they are.
- **Rejected on paper:** compacting such segments over the budget, which would trade 2.0x for the space.

On five processes, two loads of small tiles with long names did not reproduce the backlog: the budget paid for 0.4 and 0.5 MiB of compaction. With the fix they needed none.
