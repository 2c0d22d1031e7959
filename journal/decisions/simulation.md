# The whole-cluster simulation

## Problem

Each package had a simulation of its own, but the promises depend on how seals, repairs, splits and
membership changes interleave with faults. Real processes give one unrepeatable history a minute.

## Choices

- **Rounds, not continuous faults.** The limit of two lost machines needs a point at which a loss
  stops counting. A round ends with health `ok`, and the next may destroy two more at once, so a
  false `ok` shows up as lost data. Bug 5 was found that way.
- **Faults aim at steps.** A seal takes milliseconds and faults are hundreds of milliseconds apart.
  So 60% of the faults wait for a disk write, a sync, a flush or a bulk call, and hit that machine.
- **Checks from outside.** Leaks are found by reading the chunk headers on the disks, and by deleting
  everything at the end. The product has no inspection call for the tests.
- **Crash steps by replay.** A first run counts the steps of an operation, and each later run stops
  at one. Seal 68, direct seal 95, compaction 126, split 247, journal release 188: 1,448 crashes in
  two variants, none of which failed.

## What did not work

- The first 48 seeds never wrote a chunk for compaction. With chunks of 64 KiB or less, a job's limit
  (97% of a stripe) is below the smallest stripe, so survivors always go through staging. Slides now
  grow with the chunk size. The coverage assertion found this.
- Reading all tiles only at the end let overwrites hide losses: `skipped-chunk-sync` needed 155 seeds.
  Half of the rounds now end with a read of everything.
- Seed 2293 was the test's fault: a capacity disk failed while its node was starting, after the check
  that restarts such nodes. The check now repeats until health is `ok`.
- Seed 30474 was the test's fault too. It required a put after two of six machines were destroyed, with
  28 shards on 4 MiB journals. Staging was full and four machines cannot seal, so the refusal was right.
  The check now admits a refusal, but only with fewer than five usable machines and a journal over half full.
- The coverage assertion failed on ranges that missed a rare event: a corrupt payload was in 7 of 195
  seeds, because random bytes of a disk are mostly unused. Aiming bit rot at tiles and keys gives 19 of 300.
  Ranges from seed 1 are checked as before, and others from 300 seeds, where a miss has a chance of 3e-9.
- No seed split a shard into several parts, because no client loaded a flat directory. Half of the seeds
  now do, and 65 of 240 reach such a split.
- Waiting for an empty reclaim backlog fails in a small 3+2 cluster, whose write budget is used up.

## Bugs found

A seed reproduces only on the code that it was found on: any change shifts the random draws.

| # | Seed | Bug | Fix |
|---|---|---|---|
| 1 | 11 | Bit rot in a capacity disk label's version byte read as a newer format, and the node refused to start. | The checksum is verified first. |
| 2 | 5, 41, 93 | A purge left tiles in the journal of a node that had lost its replica, and did not report the node. | Every node that has had a replica erases. |
| 3 | 777 | A chunk write that failed a disk was repeated on another. Both copies stayed once the disk returned. | The orphan sweep frees the second copy. |
| 4 | 1501 | A put whose caller had given up was applied after a later prefix delete had returned. | Locality floors, below. |
| 5 | 6210 | Health was `ok` while the child of a split had lost two voters. It took over its tiles, and two more failures destroyed its quorum. | Health counts pending shards. |
| 6 | 4170 | An old copy of a capacity disk passed the spot check, and a chunk's tail in clean units survived a purge. | In a sparse file, any data in a clean unit causes a rebuild. A block device still has only the header check. |
| 7 | 7906 | A slow founder of a split's child got an empty replica from a snapshot whose sender was then lost. It counted as a voter but could not vote, so two losses left the group without a leader for good. | Founding replaces a replica that has no Raft state. |
| 8 | 10560 | Two restarted voters dropped the pre-votes of the only voter with the longest log, which was one term behind them. The shard never elected a leader. | Such a pre-vote is answered. |
| 9 | 10201, 11376, 11497, 12082, 15513, 16931 | A shard split during a purge. The parent waited for the child to rewrite a lent segment, and the client asked the child only after the parent had finished. | The client adds new shards at each poll. `TestPurgeIncludesTheChildOfAConcurrentSplit` hangs without that. |
| 10 | 13788 | A borrower's layout still named a chunk that its owner had replaced and the node had then freed. After two more losses one failed rewrite also stopped the layout refresh, and a tile stayed unreadable. | Freeing an orphan changes the storage epoch, and the refresh continues after an error. Either change alone passes the seed. |
| 11 | 1822, 3106 | A node lost an index that held only replicas newer than its last checkpoint. It noticed nothing, counted as a healthy voter, and two more losses ended a quorum. | A log record without its replica's descriptor means that the store has lost state. |
| 12 | 18837 | A follower dropped a whole append because its last payload did not fit. The earlier entries were the seals that would have made room, and its vote was needed. | It accepts the committed entries. |
| 13 | 52 | A put whose caller had given up replaced a later delete, which counted as superseded by it. | See [write-outcomes.md](write-outcomes.md#a-superseded-write). |
| 14 | 44422 | After a power loss, the only copy of an uncommitted payload was corrupt. Its holder had the longest log, won every election and stepped down. The restarted voters had its report, so none ever campaigned. | It withdraws the entry from its reports. `TestCorruptUncommittedEntryDoesNotBlockElections` |
| 15 | 42 | A removed node's machine rejoined under a new ID at the same address. It took the batches for the old ID as its own, its peers flapped between live and dead, and no leader lasted. | A batch names its recipient. `TestBatchForAnotherNodeIsDropped` |

Of 10,800 seeds at d216347, six failed, with bugs 9 and 10. Then 20,736 passed at 9b98bfb. One unrelated change
shifted the random draws, and three of 20,000 failed, with the last two bugs. So a clean 20,000 does not
exclude bugs that take 10,000 seeds to find. At e20f7b0, 20,000 pass.

Bugs 3, 7, 8, 10 and 12 later got directed tests, each of which fails with its fix reverted:
`TestSecondCopyFromAFailedDiskIsFreed`, `replication/regression_test.go`, and
`TestBorrowerLearnsOfAReplacedChunkThatReturns`. That of bug 10 covers the storage epoch; no test covers
the refresh that continues after an error.

`TestFullClusterRecoversDespiteFaults` failed in 9 of 2,400 seeds, in three ways:

- Three times a purge or a repair had used up the disks' reserve, so that compaction had no slot to free space with, and writes
  did not resume after the deletes. Both now leave half of the reserve.
- Five times the test was wrong. Journals of 64 MiB had staged more than the 4 MiB disks hold, and the tiles that remained after
  the deletes could not fit. It now deletes until they fit into 80% of the capacity.
- Once (seed 2084 at e4b85fa) a split had begun before the journals filled up. Its child could not import, and `health` stayed
  `degraded` for it, although the parent had every tile at full redundancy. See [below](#an-entry-that-no-follower-has-room-for).

### Fencing a prefix delete

A fence stops a write whose key has changed, but a prefix delete changes only the keys that exist.
The late put can be accepted and unapplied, delayed on its way to a known locality, or delayed on its
way to a locality that is not in the catalog, whose shard the delete never visits.

| Option | Why not |
|---|---|
| Each slice of a delete invalidates all fences of the shard | An expiry wave would make large writes repeat without end. |
| Send the delete to every shard | Its cost would follow the cluster's size. |
| Reject the first put of every new locality once | Each uploaded slide would be sent twice. |
| Document the exception | A cancelled import followed by a delete would leave tiles behind. |

Chosen: a floor for each locality, and a log of deleted prefixes in the catalog's leader
(`internal/shard/prefix_fence.go`). It needs no clock. It costs one repeated request for the first new
locality of each shard after either leader changes, and for a locality under a recently deleted
prefix. That cost was not measured.

## Planted bugs

The first seed that reported a failure at add1ec6, of seeds run twelve at a time from 1.

| Patch | Seed | Symptom |
|---|---|---|
| `two-copies` | 11 | Health never returns |
| `skipped-journal-sync` | 1 | A node wipes an intact SSD |
| `skipped-chunk-sync` | 10 | Health never returns |
| `unconditional-relocation` | 6 | A tile is unreadable |
| `unconfirmed-read` | 430 | "Not found" for a tile that exists |
| `old-disk-vote` | 29 | Stale read |
| `no-fence` | 10 | Stale read |
| `no-prefix-fence` | 10 | An acknowledged put is lost with its bucket |
| `no-deduplication`, `no-result-log` | 5 | A write whose condition failed is read |
| `no-bucket-check` | 3 | An acknowledged put is lost with its bucket |
| `split-without-changes` | 11 | Stale read |

`unconfirmed-read` needed so many seeds because busy clients leave a paused leader before it resumes.
With a fault that reads through an idle client, seed 5 finds it.

### A name that returned after a purge

The real-process purge test failed once under load. A delete schedules the removal of an empty directory from the catalog for 5 s later.
A purge removed it at once, and the scheduled removal then wrote the name to the catalog's journal again. The test had always searched
the devices within those 5 s; it now waits them out.

### A truncated entry that survived a purge

In seed 66347 a replica kept the payload of a truncated log entry, which was never acknowledged. A payload was released when the log
reached its index, which an idle shard's log never did. Since 166430d it is released once a later term is applied.

The first test for the segment record that kept two keys (independent-check.md, finding 1) counted segments, and passed without the fix.

### A fence that looked new

Seed 7586 at 877b10d had an unknown outcome after a pause of 65 s. We blamed a paused node and the length of the result log. A trace
showed a paused *client*: it received a response 65 s after its request, and dated the fence from the arrival. Its next put used that fence and was interrupted.
A fence's age now counts from the request. No result log could have been long enough, because a pause has no limit.

### An entry that no follower has room for

Seed 2084 looked like a split that could not import. But another child of the same seed could not import either, and was healthy.
The stuck one had no serving leader. Its leader had admitted a payload of up to 1 MiB, a partition lost the append, and other groups then filled
the 4 MiB journals. The followers dropped every repetition, and the entry's holder won every election. This can block any shard, with its deletes.

| Option | Why not |
|---|---|
| Cancel the split | It leaves the cause, and needs a new step in the control group. |
| Followers accept the payload beyond their limit | Many groups can do so at once, and the last sixteenths are what lets a seal commit. |
| Commit the entry without its payload | It may have been acknowledged under an earlier leader. |

Chosen (`replication/blocked_entry.go`): after a second, the leader steps down and abstains, if a quorum of live voters lacks the entry.
Seed 2084 passes at e4b85fa with only that change. With fewer such voters the group still waits for space or for its nodes.

### Retried seals in a full cluster

A node that refused a chunk was avoided for 5 s. Then every seal was tried again, and wrote to the nodes that still had a slot: 11.8 MB a minute in a
cluster of 28 MiB. Seed 2084 had an amplification of 4.4.

| Option | Why not |
|---|---|
| Trust the fill level in the map | It lags, and does not show a full file system. |
| Ask each node for its free slots | A new call, and it does not show a full file system either. |
| Back off for longer | It only divides the waste, and delays the recovery. |

Chosen (`stripe/full_nodes.go`): a node counts as full until it has stored a chunk again, and a stripe that needs such nodes tries them first.
The same minute then writes 0 bytes. The stripes that first meet a full node are still wasted, once for each sender.
The first version waited for each silent node in turn, up to 1.65 s, because a write was probed only when it was slower than its stripe's median.

Requiring `ErrFull` of the simulation's last put would have been wrong: with fewer than five machines the disks are not full. It now requires `ErrFull`, or
`ErrUnavailable` that names the missing nodes. A shard that had tried no seal itself reported overload there, which is fixed.

### Shared segments on real processes

`TestSharedSegmentsAreReclaimed` splits 10,000 tiles of one directory into eight shards on 12 nodes, and deletes three quarters. With T = 20 s no dead
byte was left after 7.7 to 13.2 s (six runs on a busy machine, files in RAM), at an amplification of 1.58. The rest left the files 1.9 s after its delete.
The test first compared `used_bytes`, which counts the gaps between chunks, and timed out with nothing dead. It now asks the file system.

### Event coverage of the default run

Seeds 1 to 48 had to reach every event. After a change of the router none of them dropped a corrupt payload, although 20 of 300 seeds did, against 16 before.
Any change that redraws the schedules has that result about one time in twenty. The run now adds seeds until it has every event, and fails at 300.

## Failure scenarios

Tests are in `internal/testing/simtest` unless a package is named.

| Scenario | Test |
|---|---|
| Deleted tiles stay deleted, and their space returns, across compaction and restart | `faulttest`: `TestDeletedTilesStayDeletedAfterCompactionAndRestart`, `TestNarrowStripesAreCompactedAsFarAsTheBudgetAllows` |
| A node that missed deletes and their compaction returns | `TestReturningNodeResurrectsNoTile` |
| Two machines are destroyed in the middle of a seal | `TestCrashAtEveryStep/seal`, `/direct_seal` |
| A paused sealer resumes after its successor has sealed | `TestResumedSealerDoesNotMixAttempts` |
| Replicas restart during a seal while a client keeps writing | `TestWritesDuringAnInterruptedSealSurvive` |
| Nodes start among stray files, with no leader to ask | `TestStartWithoutAnyLeaderRemovesNoChunk` |
| Power fails during a compaction that races with writes | `TestCrashAtEveryStep/compaction` |
| A compaction runs out of space | `TestCompactionOnFullDisksKeepsItsSource` |
| Capacity disks or journals fill up, and deletes free them | `faulttest`: `TestFullCapacityDisksRefuseWritesAndRecover`, `TestFullJournalsRefuseWritesAndRecover`; `TestFullClusterRecoversDespiteFaults`, `TestSealThatCannotBePlacedWritesNoChunk` |
| Files cannot be created under load | `TestFailedFileCreationLeavesNoPhantomTile` |
| Requests run beside a compaction on throttled disks | `TestCompactionDoesNotStallRequests` |
| Restart work does not depend on the tile count (5,000 tiles; it counts index reads) | `TestRestartDoesNotReadTheIndex`; at full scale, `test/scale`: `BenchmarkRestart` |
| Power fails everywhere, and one index is truncated | `faulttest`: `TestPowerLossUnderLoadWithTruncatedIndex` |
| An index is lost after a key's history was partly compacted | `TestLostIndexIsRebuiltFromAThinnedHistory` |
| A replaced replica returns, and clients still address it | `TestReplacedReplicaServesNoStaleRead` |
| A wiped voter returns while the leader is cut off | `TestWipedMemberDoesNotVoteAsItsFormerSelf` |
| A paused leader resumes with reads queued | `faulttest`: `TestResumedLeaderServesNoStaleRead` |
| A parity chunk and a staged payload are corrupt | `TestBitRotNeverReachesAReader` |
| Machines with several disks are added, drained and lost | `TestNoMachineIsUsedTwiceAfterGrowthDrainAndRepair` |
| S3 clients send chunked bodies with trailing checksums. The Java SDK is not run; minio-go sends its encoding. | `s3`: `TestAWSPutAndGet`, `TestMinIOPutAndGet`, `TestInvalidBodyStoresNothing`; `test/clients/run` |
| A retry overtakes its first attempt | `TestRetriedWritesKeepListingsAndReadsInAgreement`, `TestOutcome*` |
| A study expires on time, at its own cost, across restarts and a compaction | `TestStudyExpiresOnTimeAcrossRestarts` |
| An abandoned put arrives after a later delete | `faulttest`: `TestDelayedPutDoesNotUndoLaterDelete`; `TestDelayedPutDoesNotSurviveAPrefixDelete`, `TestAbandonedPutDoesNotSupersedeALaterDelete`, `TestDelayedPutDoesNotReachARecreatedBucket` |
| A node returns on old disks while the other holders are cut off | `faulttest`: `TestOldDisksGiveNoStaleAnswer` |
| The cluster starts without two machines | `faulttest`: `TestColdStartWithoutTwoMachines`; every pair of seven: `TestColdStartWithoutAnyTwoMachines` |
