# The known bugs of version 3: access, audit and the operator's view

The ten cases that these rows name pass at 132b9d1c. "Test only" means that the row has no case, and was not checked again on real processes.

| Row | State | Record |
|---|---|---|
| An empty `--prefix` or `--bucket` drops the limit. | Fixed; its case passes | [Fix](access/empty-scope-grants-everything.md) |
| Records of uploads and self-copies evade a quota. | Fixed; both cases pass | [Fix](access/records-and-self-copies-evade-a-quota.md), and [the rule for all handlers](access/handlers-without-audit-or-limit.md) |
| The audit log omits a follower's acts, dry runs and restores. | Fixed; four cases pass | [Followers](audit/follower-acts-are-not-audited.md), [restores](audit/restore-records.md) |
| The audit log once counted 67,154 expiries for 48,894 tiles. | A likely cause is fixed; test only | [Fix](audit/concurrent-deletes-count-twice.md) |
| `may_format` stays true. | Fixed; test only | [Fix](devices/empty-mount-point-is-formatted.md) |
| K23: `health` is `ok` beside lost tiles. | Fixed; test only | [Fix](recovery/health-ok-beside-lost-tiles.md) |
| O19: `credential revoke` exits with 1. | Open; the attempt failed | [Attempt](access/revoke-fails-beside-lost-nodes.md) |
| A demotion never ends under an older control leader. | Fixed; its case passes | [Fix](cluster/demotion-outlasts-its-leader.md) |
| The status page | Fixed; test only, in Chromium | [Contents](space/status-page-omits-retained-tiles.md), [layout](gateway/status-page-drops-the-selection.md) |
| The balancer's name, `30d` and `010` | Fixed; both cases pass | [Fix](access/flag-values-and-shared-names.md) |
| `status --json` lacks `fill_percent`. | Fixed; test only | [Fix](space/status-page-omits-retained-tiles.md) |
| A node hold fires `StripesealRepairStalled`. | Fixed; test only | [Fix](cluster/node-hold-fires-repair-stalled.md) |
| O31: `live_bytes` exceeds the listing for minutes after faults. | Explained, and unchanged | The pieces of a killed writer's put stay for 5 minutes, until a sweep. `TestBytesOfAnInterruptedPutAreUploadBytesUntilTheyAreFreed` shows that `live_bytes` minus `upload_bytes` is the listing throughout. |
| `unreadable` fails with "outside the shard's range". | Fixed; test only | [Fix](recovery/unreadable-fails-during-a-split.md) |
| O33: purges fail, and `recover` must be repeated. `SetLegalHolds` times out. | Not reproduced | [Attempts](recovery/unreadable-fails-during-a-split.md#seen-once-and-not-reproduced) |
| The contradictions X9, X39, X42 and X45 | One is fixed; for three, the weaker sentence is needed | [Decision](../decisions/contradictory-promises.md) |
| The shipped files list five nodes, and the manual omits a purge's cost. | Fixed | `deploy/prometheus.yml`, `deploy/haproxy.cfg` and docs/purge.md say so. |
| K26: floods lock out callers of one address. | Open; impossible without a further identity | [Proof](access/flood-closes-other-connections.md#no-fix-exists-for-callers-of-one-address) |
| K26: a crash loses audit records. | Open; the attempt halved the rate of reads | [Attempt](audit/crash-loses-audit-records.md) |

## Related rows and leads

| Row | State | Record |
|---|---|---|
| A task withdraws a dask task. | Fixed; its case passes | [Fix](python/task-withdraws-dask-task.md) |
| K25: a program's own threads and held futures | Open; impossible | [Proof](python/task-withdraws-dask-task.md#no-fix-exists-for-a-programs-own-threads-and-held-futures) |
| O16: Lightning skips a hook's `set_epoch`. | Fixed for `on_train_epoch_start`; the attempt for `on_train_epoch_end` failed | [Fix](python/lightning-skips-epoch-hooks.md) |
| K20: a snapshot of a whole machine | Open; impossible. A copy on a file system without birth times is noticed from level 4. | [Proof](devices/old-ssd-undetected.md#no-fix-exists-for-a-copy-of-the-whole-machine) |
| A gateway delays listings of healthy shards. | Fixed; test only | [Fix](gateway/listings-wait-for-unavailable-shard.md) |
| A scoped restore's `Next` names a foreign key. | Fixed; test only | [Fix](access/restore-names-foreign-key.md) |
| Long names, a long marker, and `bench` without file descriptors | Fixed | [Fix](transfer/long-names-exceed-request-limits.md) |
| A gateway's timeout does not cancel the leader's chunk reads. | Fixed for reads that have not started | [Fix](overload/reads-fill-the-run-queue.md#not-changed) |
| A credential destroys locked tiles by removing nodes. | Fixed, except through a node of version 3 | [Fix](access/forced-removal-destroys-locked-tiles.md) |
| The tasks of a closed dask client replace a later write. | Fixed. Open after a late import of dask, for which nothing was tried, and behind a proxy that holds the connection. | [Fix](python/task-of-ended-dask-client-overwrites.md) |
| A write waits for a blocked loop of dask. | Fixed. `Client.run` in a cluster of the same process is open, and not tried. | [Fix](python/write-waits-for-a-stopped-loop.md) |
