# The testers' cases on the last code

All 290 scripts with a report ran once on 54b07699, the last change of the product: 14 at a time on a saturated machine, and the nine of slow nodes five at a time afterwards. 281 passed.

| Case | Result | Cause |
|---|---|---|
| wear/rescans_lift_checkpoint_budget | **Fails**, with 2.21x | [One copy of its records is 2.08x](../bugs/recovery/budget-starves-checkpoints.md). |
| stress/checkpoint_retry_after_restart | **Fails**, with 2.34x. It passes on 35b706de, which wrote no checkpoint. | The same minimum, and [a base after each restart](../bugs/checkpoints/restart-forces-a-base.md) |
| operator/restore_returns_destroyed_large_object | Failed; so did 1 of 4 reruns | The script reads once over a connection from before a restart, and counts the disconnect as destroyed content. With logging, all 6 failures in 24 runs were that, 2 of them on d058243f. A copy that drops its connections passed 12 of 12; nobody else checked it. |
| misc/export_to_fuse_is_not_synced | Its set-up failed | An I/O error beside a busy mount. It passed alone. |
| limits/indexed_flat_directory_stalls_puts | Its set-up failed | No slide index was built in time. It passed alone. |
| history/interrupted_tar_upload | Obsolete set-up | A copy that puts its earlier keys before the upload passes. It fails on the parent of the fix. |
| fleet/level_1_recovery_empties_refused_shard | Obsolete set-up | A copy that upgrades from version 1 with a shutdown passes. It fails on the parent of the fix. |
| backup/partition_restores_deleted_tiles | Obsolete set-up | A copy that waits for the partition's own tiles passes. It fails on 35b706de. |
| contracts/affinity_proxy_stalls_on_dead_node | Obsolete set-up: the HAProxy file has a second list of servers | A copy that fills both passes. It failed on 35b706de in two runs of three, and a tester checked it. |

A tester (a model) who wrote none of the fixes adapted the first three obsolete scripts; nobody checked those copies.
