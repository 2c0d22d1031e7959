# A full cluster stayed full after deletes under an undelete period

## Fix

The cause is general: records can grow without a seal, and only seals were admitted by space. There are three ways, and each now has its rule (`jobs/checkpoint_growth.go`).

| Growth | Rule | Test |
|---|---|---|
| A delete under a period expands an indexed tile | The quota holds a base with every tile expanded. Each measured base also sums the pages' live rows. | `TestFullClusterReclaimsAfterAnUndeletePeriod`, `TestFullClusterReclaimsAnotherBucketDuringAnUndeletePeriod` (what broke the first attempt) |
| The same, with a period that is set in a full cluster | A run that versions make larger than what it frees has a flag in its parts' IDs, and disks keep their last 1/80 from it. The estimate of a base notices the expiry. | `TestFullClusterReclaimsAfterAnUndeletePeriodThatIsSetLate` |
| Attributes are replaced; empty tiles are put | Refused as full while no seal is possible | `TestFullClusterReclaimsAfterItsTilesAreRelabeled` |

Each passed on seeds 0 to 3. Compaction expands tiles too, but frees more than that takes: the same load without a period passed on the same seeds.

- **Cost:** with a period, the disks reserve the size of the listing tables once more, and once more for one shard of each node. That is about 0.7% for ordinary 6 KB tiles (computed).
  With 2 KB of metadata and only two shards, the test's cluster took 26 MiB of tiles where it had taken 38.
  With a late period, the shard's checkpoint and its compactions can wait until the versions expire. Whole slides are still freed.
- **Stored form:** bit 58 of a part's ID, from level 4. Earlier releases ignore it.
- **Rejected on paper:** the larger quota for every shard, which takes an eighth of the capacity with tiles of 200 bytes. Refusing the deletes after a late period, since an expiry could then never free the cluster.
- **Not covered:** after a late period, a base without the versions must fit into 1/80 of the disks.

## The first attempt (cc14a1f1, reverted)

- **Why it failed:** a second tester, a model, showed that retained tiles in one bucket kept a full cluster from reclaiming another bucket's deletes until the undelete period ended. 35b706de accepted writes after about 30 s.
  The limit admitted a run only for the space that it freed, and a full cluster starts no compaction while a free waits, so each waited for the other. That needs no fault, and follows the advice of `status`.

## The bug, and that attempt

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
