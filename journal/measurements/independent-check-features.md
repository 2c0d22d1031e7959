# Independent check of upload, the feed, undelete, retention, the second site and the new write path

A helper who wrote no product code tested unchanged binaries. Data was RAM-backed and the machine was shared, at a load average of 40 to 300.
The scripts are Python on the harness of the shared cases, and are not in the repository. Each row says enough to write one again.

## Promises, and what checked them

| Promise | Check |
|---|---|
| Linearizable keys, exact bytes, refusals without effect, abandoned writes, two failures | History checker |
| No answer changes with a slide index; a purge erases contents, keys and metadata | Model run |
| The feed delivers each change, with ranges that enclose its keys, and only the reader's scope | History checker, model run, scope script |
| A slide is complete only while its marker is its last change; `upload` and `import` complete it last | Model run, upload scripts |
| `restore` gives the exact past state; retained tiles are as durable as live ones | Model run, undelete scripts |
| No path deletes or overwrites a tile under a retention; a lock is permanent | Retention script |
| The backup has all that precedes `complete_until`, markers last; a loss at the source deletes nothing; no follower writes after a failover | Model run, five backup scripts |
| At most 2.0x; space is reclaimed | Shared cases with `--slide-index-delay 1s` |
| One sync for each commit loses nothing | Power cuts of real file systems, history checker |

Not checked: wrong wall clocks, the Python readers, tokens, the leader hint, Kubernetes, a quota's 5 s, and a change-log leader that has missed the map of a recovery.
The shared cases of access, s3, open, fleet, public, clients, slow, flaky and the top level did not run.

The *model run* applies random uploads, overwrites, self-copies, deletes, prefix deletes, completions, restores and purges to Deep Zoom, Zarr and flat slides on five or seven nodes.
Slides are indexed after 1 s, shards split from 1,000 tiles, and nodes lose power or their disks. It compares listings, reads, the feed and a backup with a model, and searches all files for purged marker strings.

## Findings

| Found at | Finding | State |
|---|---|---|
| 1870cbed | A split's child indexed slides during its import, and the parent's replicas panicked on the handoff. Simulation only. | Fixed in 0b33df34 |
| 80ce7c51 | `upload` to `plain//` overwrote 2,663 tiles of another specimen. Of two scanners with one name, both succeeded in 30 of 32 races. | Fixed in f4896716, verified |
| 80ce7c51 | `upload` completed a pyramid without 462 tiles if it had a local marker, or no readable descriptor. | Fixed in f4896716, verified |
| 88382289 | `import` copied markers in key order: a slide was complete with 1,391 of 8,102 keys, and ended incomplete. | Fixed in f4896716, verified |
| f84cd5cb | A partly restored slide stayed incomplete, and one with a stale marker became complete. `live_bytes` counted retained tiles. | Fixed in da39fd57 and b5259aa0, verified |
| 88435a17 | Aligned rounds took clients with varying pauses for open-loop: 808, 565 and 719 puts a second fell to 363, 315 and 445 with four connections. | Fixed in 047e2c53; equal rates at 75c20ed3 |
| 0e74c1af | With an undelete period, the delete of an indexed bucket expanded the index from 17 MB to 1,176 MB and filled all SSDs. Other buckets refused puts, and the restore was refused. Control without a period: no effect. | At 75c20ed3 the delete is refused after 25,600 of 250,000 tiles, and other puts succeed. The restore needed a second run, and a node refused writes after it. **Open:** such a bucket cannot be deleted or expired whole. |
| 6c78ba16 | Each expiry of an indexed slide forced a checkpoint beyond the budget: 3.58x, 3.02x and 2.51x in `checkpoint_spends_old_credit`, against 1.8x without indexing. | Fixed in 1094434f; 1.84x, 1.84x and 1.65x before its merge |
| f84cd5cb | In one of two runs of `checkpoint_of_deleted_tiles_stays` with indexing, an empty cluster kept a checkpoint of 17 MiB. By reading, `IsBaseDue` counts records, and a block is two large ones. | Addressed in 9108b4b1 and 0eca7482. One run at c913730c passes, which is weak evidence. |
| 1f96d9a4 | `backup failover` enabled a copied rule that expired everything, without a question, and emptied a backup that ran without `--delete`. A purged slide stayed in `incomplete_slides`. | Fixed in 43e0b100, verified without `--delete` |
| 1f96d9a4 | A round that waited through a forced recovery of the source deleted 5,225 to 8,129 tiles from the backup, in five of six runs. Control with a restarted follower: none in six. | Fixed in 43e0b100; four of four runs pass at c913730c |
| 3ffaa89e | A round that waited through a failover deleted up to 981 of 999 tiles that scanners had written since, in three of four runs. | Fixed in 43e0b100; four of four runs pass at c913730c |

The history checker found none of these. The first is the diagnosis of a failing seed. The others came from reading the code, from use by the manual, or from an old case with the slide index on.

## History checker

Seven nodes, whose kills lose unsynced writes. Slides are indexed after 1 s. Each run had 0 violations.

| Commit | Aimed at | Key operations |
|---|---|---|
| 80ce7c51 | Clock confirmation, with abandoned writes behind a proxy | 1.3 million |
| 88382289 | The feed, 50 shards | 1.9 million |
| f84cd5cb | Sector stamps and the early apply; two machines destroyed after each fault | 2.2 million |
| 2e70cb24 | Aligned rounds; wiped and old disks of 64 GiB, which have slot-table copies | 1.0 million |
| 2e70cb24 | Upgrades, rollbacks and finalization beside 6ff2f6d9, without `sdk` and `large` | 1.5 million |
| 1f96d9a4 | The request path with TLS: pauses, slow processors, cut clients | 2.2 million |
| c913730c | The final code: ten kinds of faults, the feed, abandoned writes | 2.8 million |
| c913730c | Upgrades, rollbacks and finalization beside 6ff2f6d9, for 80 s | 2.1 million |

## Checks that found nothing

| Commit | Check | Result |
|---|---|---|
| 1870cbed to c913730c | Ten model runs of 150 to 240 s, up to 69 shards; seven with the feed, four with restores, three with a backup | No wrong tile, listing or event, and no marker string after a purge. Two showed the `live_bytes` finding, and one lacked `--missing-ok` in my script. From sector stamps on, the search misses a string that a stamp divides. |
| 1870cbed | Every chunk of every listing table damaged | Tiles with trailers read and list as before. Tiles without are unreadable although their contents are intact, and a purge of their shard fails, as for any broken stripe. |
| f84cd5cb | 14 power cuts each of ext4, XFS and btrfs under load; copies of the state with and without holes; damaged last blocks on two nodes | No acknowledged put lost, and state set aside only after damage |
| 6d9e013d, before its merge | Nine ways to change five kinds of object under a locked retention, also after splits; a delete after the loss of every SSD | All denied |
| 0e74c1af | 18 retained large objects through aborts, purges of shorter names, a power loss and 400 s | All restored exactly |
| 0e74c1af | Deletes, the feed, restores and a purge in a full cluster | All work, and writes return once the period is removed. |
| 2e70cb24 | Two followers under load, with source pauses and kills | 10,022 changes were in the backup at their `complete_until`. |
| 3ffaa89e | Three followers, 97 slides in 104 shards, kills | No slide was complete before its tiles, at either site. |
| 2e70cb24 | Data of 6ff2f6d9: rollback, finalization, slide index, delete and restore | Exact |
| 80ce7c51, f84cd5cb | The shared cases of recovery, history, storage, maintenance and stress with indexing on, without VM and memory cases | 86 of 94 runs pass. Two are findings above. Three need `--abandon-node`, one has an obsolete set-up, and one (run twice) expects a split that an indexed shard no longer needs. |

## Reviews of changed tests

All were accepted, with these notes.

| Commit | Note |
|---|---|
| 3187b83e | For an indexed tile, `slidecheck` requires only that the bounds of its time overlap those of its slide. |
| d391e29c | Scenarios with only seeds 1 to 4 no longer run with an unpaged segment table at level 3. `VerifySegments` covers only leaders. |
| f9bb4f7a | No random seed must find a slow capacity disk any more. |
| 7f6c55f6 | It could destroy a machine with an intact SSD. Narrowed in da66ac58. |
| e8b96d24 | It made the former known bug's purge easier. Restored in cc67b3ef. |
| 428a45ce | It retried any false `lost` of a restore. Removed in bb47d479. |
| 6c78ba16 | The known bug of small journals now needs 128 shards, although 64 only mostly pass. |
