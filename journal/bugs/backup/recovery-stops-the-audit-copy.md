# A forced recovery of the backup stopped the audit copy and all copied purges

- **Found by** a tester, a model, on processes.
- **Showed as:** every pass failed with "the content of the tile was lost". A study that was purged after the recovery stayed on the backup's drives.
- **Cause:** the copier's cursor, queues and batches are small tiles, which were staged. It took a lost one for a passing error, and a lost batch for a copied one.
- **Fix:** a lost cursor counts as none. Each long pass copies lost batches again. A lost entry of a queue is rebuilt from the source's batch. If that is gone too, it is skipped with a warning, and `unreadable` goes on listing it.
- **Cost:** each long pass lists the copies of its day. After a lost cursor, batches that a lifecycle rule had expired return if the source still has them, and their purges are repeated.
- **Not covered (read):** a lost batch that is over a day older than an intact cursor.
- **Test:** `TestFollowerRepairsItsAuditCopyAfterARecoveryOfTheBackup`.
