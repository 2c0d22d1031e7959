# Leads that testers had no time for

Each section is one tester's list, a model's, as it stood when that tester stopped. Most are from reading only.
Those that are known to be fixed have moved to [Closed](#closed), by a comparison with the journal and the commits, and not by new runs. Later fixes may have closed others.

## connectors

Not run: PAX members from 8 GiB; network partitions; nginx and HAProxy; the AWS CLI and pyarrow; Python against version 1 gateways (`?archive=keys` may give `NotFoundError`); the Go client over TLS.

## core

### Seen once, not repeated
- **`health` was `unavailable` 100 s after two of nine machines were wiped**: 7 of 322 shards had no leader. Four repairs logged "too few intact chunks" once each, three of them with "chunk is missing or corrupt" on nodes that were not wiped. The load average was over 130, so CPU starvation is the likely cause. Health returned after the load stopped, and all 619,409 keys were correct with two nodes down. A lighter rerun with 22 such faults was clean.
- The Go client returned "multipart upload not found" once under faults. Not traced; possibly A13.
- A purge logged "cannot remove names from the audit log ... condition failed" once, just after a node was killed. The next purge completed.

### Only read
- `FindMiddleKey` may rescan the index every 0.5 s while no split can be reserved.

### Not covered
Stripes of 8+2 and 16+3, full clusters, raw devices, EIO, wrong clocks, TLS, level 1, and the amplification and reclaim bounds (P55 to P66).

## operator

- A node that is rolled back to version 1 while it has `set-aside-N/` keeps it, and its purge cannot know of it.

## recheck-access
- Not tried: network partitions on real processes, more than 15 nodes, SIGTERM with TLS, a purge's redaction in the audit log.

## recheck-clients
- `x-stripeseal-attributes` more than doubles the metadata in a response's headers, which may exceed nginx's 4 KiB buffer.

## recheck-gateway
Only read, unless a line says otherwise.
- A gateway's request context is not canceled when its caller disconnects; a stream ends only at its next write.
- A request that holds a body and waits for more memory counts as stalled, and can be disconnected after 1 s in place of a 503 (v2 has the same code).
- `bench --json` does not use printJSON.
- Seen in 1 of 2 runs: the v2 `export` under a read rate left out 800 of 6,000 files on a new cluster and exited with 1 (E17 in the old command).

## recheck-recovery
- A purge just after a split may fail while a large map's checkpoint is rate-limited.

## recheck-redundancy

- A cluster that the new release founds has an ID suffix. A v2 node with `cluster_id` set refuses it, so such a cluster cannot be rolled back to v2, although both have level 2.
- `CanStoreChunks` takes a v1 node at exactly 100% fill for one without disks. full_level_1_cluster_counts_as_diskless.py reached only 95%, and passes.
- `node remove --force` of a dead node is refused while fewer than five others can store chunks.

## recheck-stability
- The history checker printed "live_bytes is 1099346 more" than the listing, with 0 violations. Not traced.
- Not tried: abandoned stripes on saturated throttled disks, leveling at the rate 0.1 and the compaction change on processes, mixed releases.

## recheck-storage
- Puts continue until three voters are nearly full, so two of five equal small SSDs can reach 0 free bytes, and never compact again (seen before the last reserve change).
- Nearly full SSDs refuse audit batches: records wait in memory (status warns), and a purge took 26 s and had no confirmed receipt.
- Read only: an SSD that is below the reserve at the upgrade (1 GiB by default) refuses puts that v2 took.
- Not run: F1 at 22 GB, low descriptor limits under authenticated load, v1 mixtures with full SSDs, real raw devices above 2 GiB.

## recheck-wear
- Seen once, untraced: with the fix, 1 of 7 runs of checkpoint_allowance_stops_compaction at T = 60 s had 17 MiB dead after T (1.7 after 2 T). The wave splits the shard by load.
  An earlier run with a slow wave (T = 20 s) stayed 68% dead; probably mid-wave compaction into segments that are not self-paying.
- Seen: a cluster that the new `cluster up` creates cannot run a v2 node ("belongs to cluster X@e5b0690c, but cluster_id is X"). One that v2 created can.
- Read only: a shard without writes in a cluster under load has no stopped load, so its checkpoint allowance still grows by only 1 KiB/s after a wave of tiny tiles.
- Read only: with ENOSPC below a reported fill of 85%, shards choose shared segments uncoordinated (F8 again).
- Read only: the early Head of a Go credential without `read` may add a `denied` audit record to a successful put.

## recheck-writes
- 8 concurrent PutBucketLifecycle of one bucket without retries: 20 to 26 of 80 get SlowDown (v2: 0).
- A signer 40 s slow got SlowDown for CreateBucket, and once for a new key, just after a restart of all nodes.
- Not run: the QEMU cases (A2, A3), TLS, HAProxy, clusters with v1, test/clients/run.

## second
- Not run: overwrites across a split, or near 85% full; `undoesHandoff` on processes; tickets with mixed releases.

## third
Read only:
- A client with a short read timeout and a clock 10 to 45 s slow sees a timeout in place of the 503.
- Freeing a duplicate (orphans.go) still holds moveLock during disk I/O.
Not run: full SSDs, purges on them, the label copy of raw devices, mixed releases, TestRandomFaults seeds 1-300.

## After 11dab00

From several testers and fixers, all models. They are from reading, unless a line says "seen".

Possible loss or wrong answer:
- A fenced control leader of an earlier release keeps serving behind a partition.
- Seen in three history runs: `live_bytes` 0.3 to 2.8 MB above the listing, probably abandoned uploads. It was exact in the run that waited 6 minutes.

Hangs and refusals:
- Seen with v2 nodes: purges took up to 90 s.
- Seen: at 1 Mbit/s or less, a PutBatch whose leader is killed takes about three more transfer times.
- A shard with over 98,304 segments and random keys splits into many small children. An oversized split that an earlier release has reserved keeps its range.
- The cancel of a rebalance starts a pending rack repair, and `check-stop --wait` exits at once during one.

Wear and space:
- Seen: overwrites of 1 KB/s wrote 12x for 40 s, from saved checkpoint credit.
- Seen: 0.2 to 1.7 MB of reclaim backlog stayed after everything was deleted, and none with `--audit admin`.
- Seen: leveling wrote 2.08x at 94% full. A stale `ErrFull` may keep it outside the budget.
- The ext4 margin may raise the space bound at 16+3 with the smallest chunks.

Tests:
- The simulation cannot show a [lock order inversion](cluster/control-leader-deadlock.md), and CI has no check of the order.
- The tests on processes still only print stalls of over 1.5 s.

## After 794b715

From reading, unless a line says "seen". The three "seen" lines on wear above have got expected-to-fail tests.

- Version 2 does not advance the erase number. A raw device that was copied before a purge under it, and put back later, may keep purged data.
- A disk that is taken out of the configuration is in no purge receipt.
- Seen once, at a load average of about 75: `TestClusterCommandsFollowTheContract` got `unavailable` just after one kill. 188 repetitions passed. The cause is unknown: [lagging voters](cluster/lagging-voters-called-unreadable-data.md), or an election of over 3 s.
  The test now prints the problems.
- Not run: a rollback to version 2 with a journal above its limit.

## After 05024d1

From reading, unless a line says "seen".

Possible loss or wrong answer:
- A disk with an unrepairable label is failed even while two nodes are down.
- Seen: after a recovery, `health` is `ok` although staged tiles are lost. `unreadable` lists them.
- Seen: `live_bytes` was 1.5 to 21 MB above the listing at the end of fault runs with open uploads. It became exact in the three runs that waited.

Hangs and refusals:
- Seen once: after a rollback to version 2 with `journal_size` lowered below the staged bytes, the health stayed `degraded` for 60 s.
- Seen once: the loss of every SSD just after `node remove` needed a second `recover`.
- At level 1, the refusal of `recover` for an offline disk comes only with `--yes`.
- An abandoned read could hold an OpenSSL or resolver lock at a fork.

Wear:
- Seen: concurrent partitions of `import --delete` can copy each other's multipart objects.
- Seen: in three steady runs, reclaim was overdue under load, and in two also after it. The ledgers were not checked.

Never run: a real partition during a forced recovery with the newest refusals.

## After e5ba713

From reading, unless a line says "seen". None has a test.

Possible loss or wrong answer:
- A leader of version 2 does not make an import wait for accepted writes.
- A second recovery, from a checkpoint, skips a search that the first left unfinished. A healthy parent may free a segment between its recovered child's search and the reconciliation; one run lost nothing.
  Chains of references may be deeper than the two passes of `AssertReferences`. A salvage on a full cluster stages tiles, which a later recovery from a stopped survivor lacks.
- Seen: `live_bytes` was up to 73 MB above the listing after faults, and exact after 5 minutes in the one run that waited.

Hangs and refusals:
- Seen: `TestCheckpointOfDeletesLeavesRoomForCompaction` fails with 5 of 17 other seeds. That is the known hang on disks without room for a compaction.
- Seen: on nearly full file systems, a repair after two lost nodes and a drain each were unfinished after 90 s. `full_shard_count` drops to 0 now and then.
- Seen: a purge of tiny tiles with long keys on full 16 MiB disks failed or waited in 4 of 4 runs, also on e5ba713.
- Seen: with five nodes at 92% and five empty ones, `check-stop` calls the stop of an empty one safe, and puts are refused 1,200 later. Before 06792c4 it warned.
- A destination that is briefly 90% full ends the automatic rack repair without rack redundancy.
- Seen: a node exits if it must set aside a `state/` in the lower layer of an overlayfs.
- A change of the control leader to version 2 just after a file system's mark is set can leave it stale on other nodes.

## Leads on recovery, control and audit, after 6ff2f6d9

Read again, and left because they lose nothing and give no wrong answer: a second `recover` after `node remove`, a purge that fails once on a condition or beside a large map, and the `denied`
record of an early Head, which was in fact denied. Health `ok` beside lost staged tiles is a stated limit: reads fail, and `unreadable` lists them.

## After the first changes of level 3

Lost writes or wrong answers:

- A delete in the same slide can refuse a write that outlasts the write history.
- K7's two leads have no test. The unification of rack labels has no random seeds and no planted bug.
- An old SSD copy may make a recovery keep level 2 after a finalization. `upgrade finalize` should repair that, but this is untested.

Seen, and not traced:

- One simulated purge was refused with "cluster map is out of date".
- `TestSplitDoesNotStayPendingOnFullJournals` and `TestPurgeThatKeepsFailingReturnsItsError` failed with another schedule, before the new space rule.
- `TestRandomFullClusters` fails with seed 91, by the known padding of shared segments. Any change can move that into its default seeds.
- Health took 53 s to return after two old SSD copies were set aside.
- 300 idle nodes use 2.75 cores, against 2.0 in one run of 6ff2f6d9. The peer probes explain about 0.25.
- `purge --prefix-file` queries the audit log for each unknown name in turn, about six a second. `import` does not fail promptly against a cluster of version 1.

Not done:

- The single write-budget ledger. The shard's ledger is replicated state of level 2.
- The removal of adoption, which needs a finalization that requires a checkpoint of every shard.
- CBOR for existing messages, which would need two codecs while version 2.1 is supported. `UploadQuery` is still an empty scan.
- A linter rule for the line length.

[This patch](../measurements/history-checker-level-3.patch) adds SDK retries and upgrades to the independent history checker.

## After the check of the slide index and slow nodes

- The simulation no longer rolls back only the SSD, or only the capacity disks, of a machine whose address was swapped.
- From reading: the verified time follows a slow slew in full, and a fast one by only 0.05%. Repeated slews in both directions may thus pause expiry. That loses nothing.
- A recovery with an SSD copy from before the finalization kept level 3, in one run. A loss before the map's next checkpoint was not tried.

## A CI run that hung

A CI run of 2d407968 hung for 90 minutes, in a step that its output did not name: one of the Python, module, client, browser or deployment tests.
17 further Python runs and 18 runs of module, client and deployment steps did not repeat it. Steps now have a timeout, and a hung Python test prints its stacks.
Those later showed [a hang after a fork](python/fork-inherits-openssl-lock.md), which fits.

## Closed

| Lead | Closed by |
|---|---|
| A pending child answered "not found" | [Its fix](cluster/empty-child-answers-reads.md) |
| An early seal wrote only its first stripe | [Its fix](space/early-seal-writes-one-stripe.md) |
| `removedUploads` compared a parent's term with its child's | [Its fix](cluster/child-takes-parents-term-for-its-own.md) |
| A blank machine beside two nodes that are off hid a checkpoint | [Its fix](recovery/recovery-misses-hidden-checkpoint.md) |
| A recovery read no map from set-aside state | [Its fix](recovery/recovery-ignores-set-aside-maps.md) |
| A minority restored its lease by a drain or a removal | e56c12a1 |
| A tar upload's request IDs depended on the MIME table | [Its fix](write-ordering/ticket-depends-on-mime-table.md) |
| A clock that stops, gains or runs fast let an abandoned write through, or hid a prefix delete | [Clock samples after each event](../decisions/clock-confirmation.md), and [the catalog's fix](write-ordering/long-clock-stop-hides-prefix-delete.md) |
| Racing self-copies | [Its fix](write-ordering/racing-self-copies.md) |
| `HasCopy` scanned all logged changes of a key | The [write history](../decisions/write-history.md) has replaced that function. |
| `findSpareNode` always chose the same node | [Its fix](cluster/repair-move-repeats-refusing-node.md) |
| Shared compaction chose an unreadable segment again | [Its fix](cluster/unreadable-shared-segments.md) |
| `health` ignored leases; nodes that never start ended them | [Two](cluster/health-ignores-leases.md) [fixes](cluster/unstarted-nodes-end-leases.md) |
| -1 survivable failures | [Its fix](cluster/lagging-voters-called-unreadable-data.md) |
| The audit discard acted without evidence | [Its fix](audit/audit-discard-without-evidence.md) |
| A recovery's audit gap was only in memory; the health stayed `unavailable` after an interrupted large put | [Their fix](recovery/lost-uploads-and-audit-gap.md) |
| A Version 2 URL listed a bucket | 7d64bb77 |
| A purge did not wait for all planned seals, or missed data in a file with many holes | Both are fixed, and in the changelog. 7ddea08c tests the second. |
| An idle disk that refuses writes stayed `ok` | fdeffa94 |
| A full SSD was reported as full capacity disks | [Its fix](space/full-ssd-reported-as-full-disks.md) |
| Python's "cluster is full" hid a resent write | [Its fix](python/python-full-hides-applied-write.md) |
| Lightning repeated or skipped batches after a reload or a second `fit` | 4d6e7b17 |
| A repeated `export` failed after a key had changed between file and directory | [Its fix](transfer/export-blocked-by-empty-directory.md) |
| No seed drew small limits for history records; no linter had the word list | 5c767cd7; 80ce7c51 |
| `bucket set --quota 0.4B` removed the quota | a83ada11 |
| The feed's checker required no event of a delete | `selectCertainChanges` requires one if the key certainly existed. |
| The full-cluster tests failed at 9d76202f | [Their fix](space/repair-backoff-blocks-compaction.md) |
| A flapping node was labelled slow at 9d76202f | d72f43e2 |

Their fixers also reported these as closed: the audit of a recycled body, resent bucket changes, `checkReadError`, `firstFailureAt`, a slow Python put, a refused tar upload's memory,
late 412s for large objects and DeleteObjects, relabeling after a readmission, and `TestManyInterleavedSlidesKeepTheirSegments`. A restart with a journal above its limit works.
`sendInParts` and `serveHistory` are correct, by reading: a pause in the latter only makes changes seem later.

## Live bytes after the overwrite of a large object

Once, at 054213a3, during a stall of the whole machine of 15 s, `TestLargeObjects/overwritten_read` ended with `live_bytes` at exactly 64 MiB, a minute after an acknowledged overwrite of 64 MiB by 5 MiB.
Two explanations fit. The collector dropped its one attempt to free the old pieces, which that test has no sweep to repeat, and the last status lacked the shard of the new ones. Or the overwrite was lost.
About 350 repeats with paused and starved nodes showed neither, and the history checker found nothing with large objects under long pauses. The test now reads the object back, and prints the problems of the status.
The collector now [retries](large-objects/old-pieces-wait-for-checkpoint-credit.md), and no longer waits for checkpoint credit.

## After the fixes of level 4

Testers (models) attacked the fixes once. The fixes of their finds were not attacked again, and no tester ran the failover, the failback, cycles of followers or the status page.

**Tests that a reviewer judged weaker, and that stay so:**

- `TestOpenLoopPutsShareSyncs` warms up small journals, and no longer bounds the syncs in new files.
- The random steady mixes of wear are an expected failure (2.21x and 2.03x), so they catch no new regression.
- The archive of version 3 may keep three segments of audit records.

**Changed without a review:** the last edits of `check_retries.py` and `TestWatchDoesNotUploadADeletedSlideAgain`.

**Leads:**

- One large file in each slide gave 2.14x in every turnover, in one run before the revert of the checkpoints' limits.
- One half-upgraded cluster completed a wrong slide in a restore, once. [One cause](restore/restore-after-a-purge-at-level-3.md) is fixed. Below level 4, past completions are still inferred: forced to level 3, the random model most often found a complete slide left incomplete.
- The checks of MRXS and VSI ran only on synthetic files.
- A cold start from outdated maps may [still reuse an epoch](access/cold-start-reuses-an-epoch.md) in two short races (read, not run). At level 2, a clock step during a shutdown still expires tiles.
- `haproxy-affinity.cfg` reuses connections, which hides a lost response of a client without IDs.

## After the changes for speed

One tester (a model) [checked histories](../measurements/independent-check-speed.md) up to 5827acc0, and another attacked the fixes of holds, checkpoints and partitions.
Nobody attacked what came later: checkpoints without the catalog (a stored form of level 4), the seal limit under a backlog, the wait of a write with an old signature, and the longer linger.

**Weaker or unreviewed tests:**

- `TestBurstsOfATenthOfTheNodesCauseBoundedWork` went from 30 to 43 probes a second.
- Seeds 7 and 15 of `TestStallsDoNotMultiplyAttempts` exceeded its limit of payloads, and CI runs seeds 1 and 2. `TestTwoUnreachableNodesAreInvisible/clients_only_5` once took 1.327 s against 1.3 s. The limits of `slow_cluster_test.go` depend on the schedule.
- `startSeal` stages more. The test of a directory for each tile uses 600 bytes, not 400.
- `TestSlowNodesAreReadIfAStripeHasTooManyToAvoid` has 400 nodes, since two demoted nodes of 22 are now read directly.
- Shared connections and grouped responses do not run in the simulation, which has no TCP.

**Leads:**

- During [a stall of CI's disk](flaky-tests/clusters-share-one-disk.md), neither of a backup's two partitions advanced for almost three minutes, and neither had an error. Six repeats without the stall passed. Their waits [cannot deadlock, but could last that long](backup/partitions-wait-without-copying.md).
- A leader of version 3 still refuses a write with an old signature at once, so `test/upgrade` can fail on a starved machine.
- A gateway's timeout does not cancel the leader's chunk reads. A silent leader's connection is reset after 700 ms, and its payloads are sent again.
- At the start of 600 nodes, 2,780 snapshots were installed.
- All heartbeats reach one node, and each `status` commits all counters.
- Not tried: growth past 48 nodes with faults while the control group moves, and wrong clocks with paced rounds.

## Open at the end of level 4

The [README](../../README.md#known-issues) lists the open bugs, and the tables `rows-*.md` have the state of each known bug of 35b706de. These leads are in neither. All testers and reviewers were models.

**Seen, and not traced:**

- On 50 machines, [one run](../measurements/fleet-level-4.md) had a stall of 31 s. A stall of 1 s at five times the peak share was not run again.
- With a main site of 35b706de, a partitioned import twice left an image incomplete.
- After the loss of all SSDs of a shard, 24 unchanged tiles were lost. They were probably still staged, which could not be verified: four reruns of that script on processes, with 0 to 1,400 bytes of metadata, lost none of 6,000 unchanged tiles.
  The script also counts a tile whose put got 503, as 1,163 and 4,736 puts of other tiles did in two reruns. With the loss just after the puts, it lost 1,155 tiles, of which 112 were on no capacity disk yet.

**From reading, and without a test:**

- A cold start can [reuse an epoch](access/cold-start-reuses-an-epoch.md) if three nodes were down from the cluster's first second on.
- After a recovery of the backup, [a lost batch of the audit copy](backup/recovery-stops-the-audit-copy.md) is not copied again if it is over a day older than the cursor.
- An abandoned archive is checked before its tiles for [only 16 slides](completion/abandoned-archive-hides-a-change.md).
- On full file systems, [markers and restores can take the reserve](space/records-take-the-reserve.md).
- A clock that is ahead at the backup [keeps keys revoked](backup/revocation-after-failback-is-permanent.md) after a failback.
- Without an undelete period, [a second completion](large-objects/second-completion.md) after a restart can store a deleted object again.
- A first upload is [still sent twice](transfer/first-upload-is-sent-twice.md) after a delete of its prefix, or a failover of the catalog.
- A [repeated fetch](overload/late-chunk-read-stalls-later-gets.md) uses the layout of the stalled one.
- The [start reserve](space/full-ssd-blocks-a-start.md) is all zeros, for which a compressing file system may reserve nothing.

Many other entries have a line "Not covered". Those of earlier sessions were not checked again.

**Changed tests that no second model has read:**

- The model of [`TestRandomRecoveries`](recovery/model-requires-a-failed-checkpoint.md), the [healing step](flaky-tests/healing-ignores-an-unidentified-disk.md) of the random simulation, and [a test of a full cluster](flaky-tests/weakened-tests-space.md).

**Not attacked:** the fixes of the last finds, above all f4a1e77c and the later commits.

**Not run:** wrong clocks on processes, Lightning by a tester, the rotation of secrets, restores over an audit log of gigabytes, and an index of 94 GB.
