# Leads that testers had no time for

Each section is one tester's list, a model's, as it stood when that tester stopped. Most are from reading only, and later fixes have closed some.

## connectors

Not run: PAX members from 8 GiB; network partitions; nginx and HAProxy; the AWS CLI and pyarrow; Python against version 1 gateways (`?archive=keys` may give `NotFoundError`); the Go client over TLS.

## core

### Seen once, not repeated
- **`health` was `unavailable` 100 s after two of nine machines were wiped**: 7 of 322 shards had no leader. Four repairs logged "too few intact chunks" once each, three of them with "chunk is missing or corrupt" on nodes that were not wiped. The load average was over 130, so CPU starvation is the likely cause. Health returned after the load stopped, and all 619,409 keys were correct with two nodes down. A lighter rerun with 22 such faults was clean.
- The Go client returned "multipart upload not found" once under faults. Not traced; possibly A13.
- A purge logged "cannot remove names from the audit log ... condition failed" once, just after a node was killed. The next purge completed.

### Only read
- `writeDirect`: `recordRequest` reads attributes after `rpc.RecycleBody` (audit only).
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
- A pending child that never imported answers "not found". A forced recovery could continue from such a copy if the parent's best copy is on a v2 node, and the parent would forward reads to it.
- While the write budget limits a shard to one seal at a time, an early seal writes only its first stripe (`startSeals`).
- `removedUploads` compares a parent's term with its child's.
- Two nodes off and one blank machine can hide a 1+2 checkpoint head. Draining or removing nodes on a minority's side restores its lease. A recovery reads no map from set-aside state.
- A fenced control leader of an earlier release keeps serving behind a partition.
- A tar upload's batch boundary depends on the gateway's MIME table, so `resolve-ticket` on another machine might derive other request IDs.
- `sendInParts` after a partial success and a wrong-shard error: no run had a split there.
- Resent bucket changes and aborts behind a proxy. A node clock over 12% fast, or a gain or pause that no two peers show.
- Seen in three history runs: `live_bytes` 0.3 to 2.8 MB above the listing, probably abandoned uploads. It was exact in the run that waited 6 minutes.

Hangs and refusals:
- Seen once: one bad region and concurrent readers failed a whole disk, because `checkReadError` counts each merged read.
- Seen with v2 nodes: purges took up to 90 s, and one exited with 1. `firstFailureAt` is never reset, so two transient failures 20 s apart end a purge.
- Seen: at 1 Mbit/s or less, a PutBatch whose leader is killed takes about three more transfer times. A Python put of 8 MiB at 120 KB/s raises `UnknownOutcomeError` at the default timeout.
- Seen: a repeated `export` exits with 1 if a key has changed between file and directory.
- `findSpareNode` always picks the first eligible node, even if it refuses. From 85% full, shared compaction can choose an unreadable segment again.
- A shard with over 98,304 segments and random keys splits into many small children. An oversized split that an earlier release has reserved keeps its range.
- A disk that is newer than the set-aside state is not relabeled after a readmission. `health` ignores leases. Nodes that join and never start count against the leader's lease.
- The cancel of a rebalance starts a pending rack repair, and `check-stop --wait` exits at once during one.
- A refused tar upload keeps its batch memory while the rest is read.

Wear and space:
- Seen: overwrites of 1 KB/s wrote 12x for 40 s, from saved checkpoint credit.
- Seen: 0.2 to 1.7 MB of reclaim backlog stayed after everything was deleted, and none with `--audit admin`.
- Seen: leveling wrote 2.08x at 94% full. A stale `ErrFull` may keep it outside the budget.
- The ext4 margin may raise the space bound at 16+3 with the smallest chunks.

Tests:
- `TestManyInterleavedSlidesKeepTheirSegments` is deterministic, but any change can redraw it. In 40 runs with 20 seeds, the dead share was at most 10.8%, and at least 11 were over its limit of 10%.
- The simulation cannot show a [lock order inversion](cluster/control-leader-deadlock.md), and CI has no check of the order.
- The tests on processes still only print stalls of over 1.5 s.

## After 794b715

Closed from the previous section: the pending child's answer, early seals, `removedUploads`, a blank machine beside two nodes that are off, the MIME table, resent bucket changes, `checkReadError`,
`firstFailureAt`, the slow Python put, the repeated `export`, `findSpareNode`, and a refused tar upload's memory. `sendInParts` is correct, by reading. Unreadable shared segments and the three
"seen" lines on wear now have expected-to-fail tests.

New, from reading unless a line says "seen":
- `serveHistory`: a parent that asks its own parent does not check `HasLostTime`.
- `replaceAttributes` commits on the MD5 alone, so two racing self-copies may both pass `x-amz-copy-source-if-unmodified-since`.
- A late resent copy still gets 412 for a large object whose signer is over 2 s ahead, and for the ETags of DeleteObjects.
- Version 2 does not advance the erase number. A raw device that was copied before a purge under it, and put back later, may keep purged data.
- A disk that is taken out of the configuration is in no purge receipt.
- A leader with fewer than three caught-up voters reports -1 survivable failures, which `status` prints as "unreadable data".
- Seen once, at a load average of about 75: `TestClusterCommandsFollowTheContract` got `unavailable` just after one kill. 188 repetitions passed. The cause is unknown: the line above, or an election of over 3 s.
  The test now prints the problems.
- The refusal of a Version 2 presigned listing of `/BUCKET` was built but not merged, because the case for C1 requires 200 for that URL.
- A purge waits for two generations of jobs, but an early seal can queue more stripes under the seal limit. Four variants of a simulation found no purged tile left, so a wait for all planned seals was not merged.
- The audit discard makes a gap after two failed reads, without asking whether the chunks are missing.
- Not run: a restart, or a rollback to version 2, with a journal above its limit.

## After 05024d1

Closed from the earlier sections: racing self-copies, late 412s for large objects and DeleteObjects, the -1 survivable failures, the audit discard's evidence, maps in set-aside state, relabeling after a readmission,
leases in `health`, nodes that never start, `TestManyInterleavedSlidesKeepTheirSegments`, and a restart with a journal above its limit (it works). `serveHistory` is correct, by reading: a pause there only makes changes seem later.

New, from reading unless a line says "seen".

Possible loss or wrong answer:
- An idle disk that refuses writes stays `ok` until its next start. A disk with an unrepairable label is failed even while two nodes are down.
- Seen: after a recovery, `health` is `ok` although staged tiles are lost. `unreadable` lists them.
- Seen: `live_bytes` was 1.5 to 21 MB above the listing at the end of fault runs with open uploads. It became exact in the three runs that waited.

Hangs and refusals:
- Seen once: after a rollback to version 2 with `journal_size` lowered below the staged bytes, the health stayed `degraded` for 60 s.
- Seen once: the loss of every SSD just after `node remove` needed a second `recover`.
- Seen: with one of five SSDs full, clients read that the capacity disks are full.
- At level 1, the refusal of `recover` for an offline disk comes only with `--yes`.
- An abandoned read could hold an OpenSSL or resolver lock at a fork.
- `HasCopy` scans all logged changes of a hot key under a mutex for each write of an SDK.

Wear:
- Seen: concurrent partitions of `import --delete` can copy each other's multipart objects.
- Seen: in three steady runs, reclaim was overdue under load, and in two also after it. The ledgers were not checked.

Never run: a real partition during a forced recovery with the newest refusals.

## After e5ba713

From reading, unless a line says "seen". None has a test.

Possible loss or wrong answer:
- A long stop of a leader's clock still hides a prefix delete that the catalog's leader has forgotten. A leader of version 2 does not make an import wait for accepted writes.
- Behind a resending proxy, Python's `UnavailableError` for a full cluster may hide the first copy's effect.
- A second recovery, from a checkpoint, skips a search that the first left unfinished. A healthy parent may free a segment between its recovered child's search and the reconciliation; one run lost nothing.
  Chains of references may be deeper than the two passes of `AssertReferences`. A salvage on a full cluster stages tiles, which a later recovery from a stopped survivor lacks.
- On a full cluster, the audit gap of a recovery may exist only in memory. A purge of a restored copy of a capacity file with over 4,096 holes was not tested.
- Seen: with reloaded loaders, a second `fit` of one trainer repeats or skips batches. With `limit_train_batches` too, `set_epoch` in `on_train_epoch_end` makes a resumed run differ.
  So does one `TileLoader` for both training and validation, with `val_check_interval` and `limit_train_batches`.
- Seen: `live_bytes` was up to 73 MB above the listing after faults, and exact after 5 minutes in the one run that waited.

Hangs and refusals:
- Seen: `TestCheckpointOfDeletesLeavesRoomForCompaction` fails with 5 of 17 other seeds. That is the known hang on disks without room for a compaction.
- Seen: on nearly full file systems, a repair after two lost nodes and a drain each were unfinished after 90 s. `full_shard_count` drops to 0 now and then.
- Seen: after a recovery that had interrupted a large put, the health was `unavailable` for at least 480 s.
- Seen: a purge of tiny tiles with long keys on full 16 MiB disks failed or waited in 4 of 4 runs, also on e5ba713.
- Seen: with five nodes at 92% and five empty ones, `check-stop` calls the stop of an empty one safe, and puts are refused 1,200 later. Before 06792c4 it warned.
- A destination that is briefly 90% full ends the automatic rack repair without rack redundancy.
- Seen: a node exits if it must set aside a `state/` in the lower layer of an overlayfs.
- A change of the control leader to version 2 just after a file system's mark is set can leave it stale on other nodes.

## Leads on recovery, control and audit, after 6ff2f6d9

Closed: the audit of a recycled body, a minority's drain or removal, a recovery's audit gap, and the health after an interrupted large put.

Read again, and left because they lose nothing and give no wrong answer: a second `recover` after `node remove`, a purge that fails once on a condition or beside a large map, and the `denied`
record of an early Head, which was in fact denied. Health `ok` beside lost staged tiles is a stated limit: reads fail, and `unreadable` lists them.

## After the first changes of level 3

Lost writes or wrong answers:

- A clock that stops and then gains still lets an abandoned write through. [A prototype](../decisions/clock-confirmation.md) exists.
- A delete in the same slide can refuse a write that outlasts the write history.
- K7's two leads have no test. The unification of rack labels has no random seeds and no planted bug.
- An old SSD copy may make a recovery keep level 2 after a finalization. `upgrade finalize` should repair that, but this is untested.

Seen, and not traced:

- `TestLargeObjects/overwritten_read` [failed once](write-ordering/overwritten-read-failure.md) under load.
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
- Simulation seeds that draw small limits for history records. A linter rule for the word list and the line length.

[This patch](../measurements/history-checker-level-3.patch) adds SDK retries and upgrades to the independent history checker.

## After the check of the slide index and slow nodes

- The simulation no longer rolls back only the SSD, or only the capacity disks, of a machine whose address was swapped.
- From reading: the verified time follows a slow slew in full, and a fast one by only 0.05%. Repeated slews in both directions may thus pause expiry. That loses nothing.
- Seen once by the slide index's author, with the index off: in seed 152 of `TestRandomFaults`, `status` claimed two survivable failures with four control replicas.
- A recovery with an SSD copy from before the finalization kept level 3, in one run. A loss before the map's next checkpoint was not tried.
- Seen: `bucket set --quota 0.4B` removes the quota, and prints that.
- The checker's reader of the change feed requires events only for puts, and not for deletes.

## Failures at 9d76202f that later schedules hide

None was diagnosed or fixed. Each repeats at that commit.

- The full-cluster tests are [traced](space/repair-backoff-blocks-compaction.md).
- `TestSlowNodeIsNamedAndAvoided`: a flapping node is avoided, but labelled slow.

A CI run of 2d407968 hung for 90 minutes, in a step that its output did not name: one of the Python, module, client, browser or deployment tests.
17 further Python runs and 18 runs of module, client and deployment steps did not repeat it. Steps now have a timeout, and a hung Python test prints its stacks.
`bucket set --quota 0.4B` rounds to no quota.
