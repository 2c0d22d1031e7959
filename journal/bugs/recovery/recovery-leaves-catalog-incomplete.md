# Listings and purges were wrong after a recovery

- **Found by:** the operator tester, a model, by reading; reproduced in the simulation by the fixer of the recovery, a model.

| Showed as | Cause | Fix | Test |
|---|---|---|---|
| A put after the recovery was never listed | The leader still took an empty slide for registered | The reconciliation makes it forget its registrations | `TestPutToAnEmptySlideIsListedAfterACatalogRestore` |
| After an interrupted `recover`, a listing lacked a new slide | The catalog served before the reconciliation | It is refused until the report | `TestListingOmitsNoSlideAfterAnInterruptedRecovery` |
| A purge then confirmed all nodes | Orphans are kept until the report | It is refused until the report | `TestPurgeConfirmsNothingAfterAnInterruptedRecovery` |
| A restored grandchild had depth 1, with which its catalog removals lose to older records | The restore added 1 for any ancestor | It counts the ancestors in the map | `TestShardsKeepTheirDepthInARestoreFromAnAncestor` |

- **Cost:** while any shard cannot be recovered, the recovered ones are not reported, so those with the catalog serve no listing.
