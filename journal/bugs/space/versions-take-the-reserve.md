# A full cluster stayed full after deletes under an undelete period

**Open. The attempt below failed and was reverted** (it is in cc14a1f1). Its test is expected to fail.

- **Why it failed:** a second tester, a model, showed that retained tiles in one bucket kept a full cluster from reclaiming another bucket's deletes until the undelete period ended. 35b706de accepted writes after about 30 s.
  The limit admitted a run only for the space that it freed, and a full cluster starts no compaction while a free waits, so each waited for the other. That needs no fault, and follows the advice of `status`.
- **Next to try:** count the reclaim backlog as what the run frees, if the run leaves space for one compaction.

## The bug and the reverted attempt

- **Found by:** a tester, a model.
- **Showed as:** puts refused for good with 60% of the bytes dead, after random deletes of indexed tiles with 2 KB of metadata.
- **Cause:** the deletes turned indexed tiles into records, and their checkpoints took the disks' whole reserve. After the expiry, the small base that would free them did not fit.
- **Attempt:** in a full cluster, a shard with many such records may grow its chain only to what was reserved when the cluster was last not full, plus its share of 1%, or by what the run lets it free (`getMaxChainBytes`).
  The estimate of a base now also notices expired records, so that the quota falls.
- **Rejected:** refusing the deletes, which are the way out of a full cluster.
- **Result:** writes resumed 4 to 7 s after the expiry.
- **Cost:** that shard's checkpoint lags until the records expire or capacity is added, and so do the frees that wait for it.
- **Not covered:** each new leader in a full cluster gets its 1% again. Changes of attributes in a full cluster can still take the reserve (read, not run).
- **Test:** `TestFullClusterReclaimsAfterAnUndeletePeriod`.
