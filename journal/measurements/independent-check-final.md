# Final independent check of version 3

A helper who wrote no product code tested unchanged binaries. **The final check is of commit 7dcf50cd,** whose last change of the product is 49a559b8. One more followed, af809154, which had [a shorter check](#after-the-last-change). Data was RAM-backed, and the machine was shared, at a load average of 50 to 340, so nothing here is a timing.
The history checker is the shared one with [this patch](history-checker-level-3.patch). The scripts are Python on the harness of the shared cases, and are not in the repository.

The runs with wrong clocks are the exception to "unchanged": the same source was built with an overlay of Go's package `time`, in which `Now` adds an offset from a mapped file. Each node has its own file.

## Final runs

Seven nodes, whose kills lose unsynced writes. Slides are indexed after 1 s, shards split from 2,500 tiles, the bucket has an undelete period of 60 s, and a reader follows the change feed.
Up to 75 callers use S3 and the Go client. At the end all nodes lose power, five start again, and every key is read. Porcupine then checks each key's history.

| Run | Faults | Key operations | Violations |
|---|---|---|---|
| Faults, 240 s | 29 of twelve kinds: kills, pauses, partitions, power failures of all nodes, wiped and old disks | 4.7 million | 0 |
| Upgrade, 200 s | 16 switches of two nodes between 6ff2f6d9 and this commit, 17 kills, pauses and partitions, and the finalization after 120 s. The new features start then. | 3.6 million | 0 |
| Slow nodes, 170 s, with TLS | Slow processors, slow and lossy links, drains, cut clients, and three or four nodes killed or paused | 2.6 million | 0 |
| Rolling restart, 100 s | 38 clean stops, with upgrades and rollbacks. None of 243,423 requests of the Go client failed. | 1.4 million | 0 |
| Wrong clocks, 170 s | Two clocks step by 1 s to 400 days, beside kills, pauses and partitions | 2.6 million | **224**, in restores: see below |
| The same, with 1 s between a change and `--as-of` | Two runs, one with only restores and puts | 4.0 and 1.8 million | 0 in 970 restores |
| A control with the former 10 ms | Only restores and puts | 2.8 million | 0 in 1,107 restores |
| Falsified record, 40 s | 36 acknowledged writes are recorded as refused, and a fifth of the restores use another time than the recorded one. | 1.0 million | 310, as required: 24 outside the restores |

The first three runs include 803 successful restores, 597,000 puts that each had an event in the feed, and 13,758 denials by a locked retention. The upgrade runs leave out SDK retries, the proxy and the workload of large objects.
The rolling restart has no undelete period and no feed.

**The violations with wrong clocks.** Restores of two slides brought back tiles that had been deleted shortly before their `--as-of`. Two clocks were 3 and 33 s ahead, the first of those nodes had just restarted, and two other nodes were paused.
The checker left only 10 ms after a change, and `docs/undelete.md` asks for 1 s, so the checker required more than is promised. I then changed that margin, and nobody has reviewed the change.
The control did not reproduce the failure, so the clean runs with 1 s are weak evidence. No key outside a restore was affected.

A separate probe shows a mechanism that fits. A leader whose own clock is wrong dates a change by the upper bound of a peer's sample, which includes that sample's round trip.
With two wrong clocks, two nodes down and a third right node paused for 300 ms at a time, `restore --list` dated 12 of 36 deletes up to 271 ms after their acknowledgement. With right clocks it dated none of 43 late.
Without that slow node, the error was at most 5 ms in 9,658 deletes. A sample that takes over 1 s is discarded, which matches the documented second. That this caused the violations is inferred, not traced.

## After the last change

af809154 changes one line, for the grace time of Zarr's metadata. On fd0dcc3c, which has it, a run of 95 s with nine kinds of faults and all workloads had 0 violations in 2.1 million key operations.
In the clock script, a cold start with clocks that were set back no longer opened the grace time. Its last step loses every SSD seconds after the delete of a slide, and that time one slide of four was not retained afterwards.
In three repetitions that slide was live again: the recovery had undone the delete, as documented. The older slides were still retained, but `restore --list` did not show them, since the confirmed clocks were a year ahead.

## Promises, and what checked them

The list follows the brief and `docs/guarantees.md`. "Record" is the history checker above. "Earlier" is one of the [earlier](independent-check-features.md) [checks](independent-check-density.md), not repeated on the final commit.

| Promise | Check |
|---|---|
| An acknowledged write survives two failures; an empty or old node catches up | Record, with wiped and old disks; repeated power failures of all nodes |
| Each key is linearizable, listings and archives too; exact bytes; no false "not found"; a deleted tile never returns | Record |
| A refusal has no effect; a write with an unknown outcome replaces no later one; a retried call takes effect once | Record, with lost responses and a proxy that hides closed connections |
| A large object appears whole; a failed batch read never looks complete | Record |
| With more than two nodes down, errors are clear and all data returns | Record, with three or four nodes killed or paused, and all killed |
| A slow node costs only time | Record. Its latency targets were not checked. |
| Upgrade and rollback keep all data; a rolling restart fails no request of the Go client | Record |
| A slide index changes no answer | Record; model run |
| The feed delivers each change, and `completed` only after all tiles | Record; model run |
| Readers that require complete slides get one whole upload | Reader script |
| `upload`, `import` and tar uploads complete a slide last, and only their own | Script of numbered directories; earlier |
| `upload` repairs lost tiles, also under a locked retention | Repair script |
| `restore` gives the exact past state; retained tiles are as durable as live ones | Record; cycle model; a recovery after the loss of every SSD |
| A retention and its lock protect tiles | Record; clock script; earlier |
| No clock step ends a retention, an undelete period, a rule's age, an upload or a cursor early | Clock script |
| A purge erases the selected tiles and no others, also many at once in a full cluster | Purge script; cycle model; model run |
| The backup has all that precedes `complete_until`; a loss at the source deletes nothing | Model run with a backup; a recovery during a round, at c4b377f7. Failover: earlier. |
| A quota acts within 5 s | At bb94f991, six cycles took at most 1.7 s in each direction. |
| A token permits only reads under its prefix, until its expiry or revocation | Token script |
| The leader hint fails no request, and tells a viewer no address | Token script |
| Node logs have no key and no secret | A search of the logs of the final runs |

**Not checked here:** the 2.0x limit and the reclaim bound, restart time, full SSDs, hung devices, racks, the audit log, metrics, legal holds beyond one restore, create-only credentials, revocation in a partition, a rolling restart through a load balancer,
Kubernetes, the macOS and Windows programs, PyTorch, clocks that run fast, anything beyond nine nodes or on real disks, and every target. The shared cases cover some of these, and another helper ran them.

## Scripts

These ran on ba5a1f84. Two product commits followed: the journal's fix for a torn move, and a shorter wait for clock samples. The power failures were repeated after the first, and the cycle model, tokens, repair and one purge on 7dcf50cd.

| Script | What it does | Result |
|---|---|---|
| Cycle model | Six indexed slides are deleted, uploaded, purged and restored, whole and in part, while nodes lose power. After each step, two dry runs for past states must list exactly the keys that differ. | 115 restores and 698 dry runs were exact, as were 690 and 3,848 on earlier commits. |
| Model run | As in the [earlier check](independent-check-features.md), with restores, the feed and a backup | No difference |
| Readers | Nine Deep Zoom, Zarr, flat and numbered slides are replaced in steps, under splits and kills. `scan`, `require_complete` and `StorageIndex` must return one whole upload, or raise. | 1,542 reads were whole, and 2,510 raised. |
| Tokens | Tokens of the Go and Python clients for nine prefixes, against 37 keys with similar names, by gets and archives; other operations, expiry and revocation; hints with a paused and a killed leader | Pass |
| Clocks | Two or all clocks step by 50 minutes or by years, with cold starts and `time confirm`. A control with `--count-as-age` loses every tile, version and upload. | Pass with clocks ahead. Clocks behind and a recovery ran at db645681 and fd0dcc3c: see the grace time below. |
| Purge | A twelfth of the slides of a cluster that is 94% full, with shared segments and a kill, with and without an undelete period | No purged string is in any file, and all other tiles are exact. |
| Repair | Three of five nodes lose their capacity disks. Another specimen must be refused, and the right one must repair and complete the slides. | Pass in three buckets, after one failure that changed the script: see the findings. |
| Power failures | All nodes at once, with small journals that recycle their files, and copies without holes | 36 rounds and 84,574 puts: none lost, and no state set aside |

## Findings

| Found at | Finding | State |
|---|---|---|
| db645681 | **Wrong answer.** A restore completed a slide whose keys it had left out: with 100 held tiles of another specimen in another shard, or with 226 of 530 keys after a loss. | Fixed in 202c0708, verified |
| bb94f991 | **Wrong answer.** Completing `n/0017/` also completed `n/`, so a reader accepted `n/0018/` with 1 of 20 files. | Fixed in 8c7a4db5 for five of seven ways to upload. **Open, and documented:** a tar upload or an `upload` of the parent, without markers. |
| db645681 | `upload` could not repair an indexed slide that had lost its listing table and some content. It got 503 until its timeout. The control without a slide index was repaired. | Fixed in 68f55e21, after `unreadable --salvage`; verified |
| db645681 | A gateway whose clock was over 15 minutes wrong answered every signature with 403, and stayed ready. | Fixed in eab67890 |
| eab67890 | With that fix, two nodes down and one clock ahead, only the wrong gateway was ready. | Fixed in 454ac3f0, verified |
| db645681 | If most clocks step back after a cold start, the grace time of Zarr's metadata opens again, also under a lock. | Narrowed in af809154, verified. `docs/retention.md` has the rest. |
| 054213a3 | A plain `import` or an `export` copies a stale marker, so a half-deleted slide is complete in the copy. | **Open**; `docs/import.md` says so. |
| ba5a1f84 | `upload` cannot compare a tile that has lost both its content and its ETag. My "other specimen" differed only in such a tile, so it replaced that and completed the slide. Under a retention, its other size was refused. | **Open,** and inherent. The script's other specimen now differs in every tile. |
| a435d29a | Repair is slow while shards split. After the loss of two of nine machines, 200 MB took 16 s with few shards, 63 s with about 100, and 147 s with about 250. With seven nodes and 20 shards it took up to 99 s. | **Open.** It always progressed, and the cause was not traced. |

Of these, the history checker found only the last. The others came from reading the code, or from use by the manual.

## Earlier runs of the history checker

| Commit | Aimed at | Key operations | Violations |
|---|---|---|---|
| db645681 | Default faults; then twelve kinds with restores, the lock and the feed | 0.6 and 1.3 million | 0 |
| db645681 | Two wrong clocks | 1.5 million | 0 |
| bb94f991 | Upgrades and rollbacks | 1.6 million | 0 |
| 8c7a4db5 | Slow nodes | 0.7 million | 0 |
| 054213a3 | Rolling restarts | 0.8 million | **4** of 114,323 requests of the Go client timed out after 3 s. All nodes and the checker stalled at that moment, and so did an unrelated test on the machine. |
| a435d29a | Two machines destroyed after each fault, beside splits to 293 shards | Stopped | **Health was not `ok` after 100 s:** the slow repair above. The checker then destroyed two more machines, and tiles were unreadable. That is beyond two failures. |
| 0c01eb13 | The same with only power failures, and a limit of 300 s | 5.8 million | 0 |
| 0c01eb13 | Retained blocks | 2.2 million | 0 |
| fffbd0bf | Large objects and SDK retries, with pauses of up to 16 s | 84,000 | 0 |
| 774f1207 | The first five kinds of the final runs | 8.6 million | 0 |
| ba5a1f84 | Faults, upgrade and slow nodes | 10.4 million | 0 |
| 23668a2a | Faults | 5.6 million | 0 |

CI had one unexplained `live_bytes` of 64 MiB after the overwrite of such an object by 5 MiB, during that stall. It did not recur in 56 overwrites under 20 pauses, which were all read back.
Uncollected pieces and a `status` that lacked a shard would explain it, but that is not proven.

## Reviews of changed tests

All were accepted, by reading.

| Test | Note |
|---|---|
| `full_repair_test.go` | Stricter: it requires a partial repair, and a disk that is 90 to 98% full. |
| `full_drain_test.go` | Only the set-up repeats a refused drain. The final condition is the same. |
| `threads_test.go` | It has the exact values of the new policy. |
| `unconfirmed_clock_test.go` | It delays the new request too. |
| `TestAuditLogCoversS3`, `TestUploadRepairsUnreadableTiles`, `TestLargeObjects`, the restore model | Stricter |
| `TestImportBucket/parts` | Nothing asserts the longer timeout, and the count of reads is still exact. |
| `TestDeleteOfIndexedTilesLeavesSSDSpaceForTheirRestore` | A whole slide must now be deleted. The refusal is required for partial prefixes and for a restore. |
| The tests of slow readers in `gateway/s3` | They wait for conditions. The timeout is now tested on pipelined requests, and no longer on a reused connection that had stalled before. |
| Five tests that inspect chunks or the order of a scan | They first wait for the seal, and no assertion has changed. |
| `runLatestLevelSeeds` | The same seeds and options, through `runSeeds` |
| `FuzzDecode` | It no longer tells a nil slice from an empty one, which CBOR does not either. |
