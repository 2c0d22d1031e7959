# A purge did not report what it had left (rows 48 and 50)

- **Found by:** the developers of the purge, and the operator tester, all models.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A mistyped directory exited with 0 | After a restart, nodes cannot tell it from a purged one | Exit code 4, unless the catalog, a node's memory or 30 days of the audit log know it, or `--missing-ok` is given | `TestPurgeTellsAMistypedDirectoryFromAPurgedOne` |
| A node with a failed disk was confirmed | The erasure skipped disks out of service | The node is pending | `TestNodeWithAFailedDiskIsPendingInAPurge` |
| Removed nodes, and boundaries with the name, were not mentioned | | `removed_nodes` and `boundary_shards` in the receipt, and a note for each | `TestReceiptOmitsANodeThatIsRemovedBeforeItIsAsked`, `TestPurgeReceiptNamesTheBoundaryThatKeepsAName` |
| Two failures 20 s apart ended a purge | The retry period ran from the first failure | An attempt that ran for 20 s starts a new period, up to three | `TestPurgeRetriesSeparateFailuresAndEndsLastingOnes` |

**Cost:** a correct purge exits with 4 if the nodes have restarted and the delete is older than 30 days, or the credential cannot read the log. A mistyped one reads those 30 days.
A purge stays pending until a failed disk is back or out of the configuration. One that always fails slowly has four attempts in place of two.

**Not covered:** a prefix without a final slash may be a single key, of whose deletion no record has the name, so it still only warns (`TestKnownBugMistypedPurgeExitsWithZero`).
So does a directory if the audit log has no deletes (`TestKnownBugMistypedPurgeExitsWithZeroWithoutAuditedDeletes`): exit code 4 [failed correct purges](correct-purge-exits-with-4.md).
Nothing records a disk that was replaced or taken out of the configuration, so a printed receipt excludes all such disks without naming them (`TestPrintedReceiptExcludesFormerDisks`).
A node knows its former paths, but not a replacement at the same path, so a list of those would be incomplete. The boundary [is still not erased](purge-reports-wrong-outcome.md#still-open).
