# Leads that testers had no time for

Each section is one tester's list, a model's, as it stood when that tester stopped. Most are from reading only, and later fixes have closed some.

## connectors

Reproduced, but Zarr's own stores behave alike:
- **Sharded Zarr arrays return another chunk's data** while a neighbor in the shard is rewritten: 30 of 153 reads of an unchanged chunk (`LocalStore`: 59 of 388). The shard's index and the chunk are separate range GETs. docs/python.md should say that P6 does not cover this.
- `nchunks_initialized` and `info_complete()` raise for array `1` if array `10` exists (`MemoryStore` too, `LocalStore` not): load/zarr_sibling_array_breaks_chunk_count.py.

Seen, not isolated:
- With `split_tile_count = 1000`, the catalog's shard split 26 times in a chain. A Python upload took 33 s then; in another run one failed after 10 s with "the cluster map is out of date". The machine was heavily overloaded. Probable cause: `scheduleSplit` passes the count of an unfinished sweep (1,024) to `FindMiddleKey`, which should matter only with this test setting. load/listing_model_many_directories.py.

Only read:
- An empty `If-Match:` makes a write unconditional (`parseIfMatch`). A repeated completion ignores its checksum and `x-amz-mp-object-size` (`findCompletedUpload`).
- If `closeUpload` fails after the commit of a single-piece multipart upload and the key is then deleted, the upload stays open, and a repeated completion restores the key.
- Large copies reserve 32 MiB and then 20 MiB more, so about 16 on one gateway may evict each other as stalled.
- `Client.upload` raises the first request's `UnavailableError` even if a later request has an unknown outcome. `put(key, None)` probably stores an empty tile.

Not run: PAX members from 8 GiB; network partitions; nginx and HAProxy; the AWS CLI and pyarrow; Python against version 1 gateways (`?archive=keys` may give `NotFoundError`); the Go client over TLS.

## core

### Seen once, not repeated
1. **`DeletePrefix` returned 18 with no error; 21 expected** (P23), during splits and a one-way cut. No later listing showed a remaining tile. Possible cause: `commitDeletes` (internal/shard/delete_slice.go) ignores the error of `FindAttemptOrRejection` for an empty slice, so a retry reports 0. About 75,000 further model requests under faults did not repeat it.
2. **`health` was `unavailable` 100 s after two of nine machines were wiped**: 7 of 322 shards had no leader. Four repairs logged "too few intact chunks" once each, three of them with "chunk is missing or corrupt" on nodes that were not wiped. The load average was over 130, so CPU starvation is the likely cause. Health returned after the load stopped, and all 619,409 keys were correct with two nodes down. A lighter rerun with 22 such faults was clean.
3. The Go client returned "multipart upload not found" once under faults. Not traced; possibly A13.
4. A purge logged "cannot remove names from the audit log ... condition failed" once, just after a node was killed. The next purge completed.

### Only read
- `scheduleRepair` always starts with the most endangered segments, so unrepairable ones may starve the others. An unreadable deadest segment may block compaction likewise.
- journal/set_aside.go: a torn first write to a recycled extent, over an old move frame with over 256 payloads, may count as corruption of the whole journal.
- `writeDirect`: `recordRequest` reads attributes after `rpc.RecycleBody` (audit only).
- `rebuildChunks` revokes the old chunks without `publishLayouts`, so referencing shards briefly have stale layouts.
- `FindMiddleKey` may rescan the index every 0.5 s while no split can be reserved.

### Not covered
Stripes of 8+2 and 16+3, full clusters, raw devices, EIO, wrong clocks, TLS, level 1, and the amplification and reclaim bounds (P55 to P66).

## operator

The scripts need operator_common.py (fleet_common.py plus `import_bucket`). operator_load.py is the load test, not a case.

- Seen, for known bug 48: after a split inside a directory, a purge leaves not only the boundary but also that directory's catalog record (`UnregisterEmpty` skips it). The boundary is also in every checkpoint manifest, in clear text on the capacity disks.
- `import DIRECTORY` stores a file whose MD5 differs from its manifest record, drops the checksum and exits with 0 (`manifestRecord.getAttributes`). A corrupt export is restored silently.
- A second `export` into one directory keeps the files of deleted tiles, so a restore brings them back. No document says so.
- `import --delete` deletes the old name of a tile that was renamed in the source after the copy pass had listed its new position. The backup has neither name until the next run.
- `checkSource` takes any error of its `Head` for "another store", so a transient error disables that overlap check.
- After a catalog shard is restored from a checkpoint, a surviving leader still has `isRegistered` for an empty locality (as after a failed first put). `RegisterExisting` skips it, so later puts there would never be listed.
- `Restorer.Restore` sets `Depth` to 0 without a checkpoint, and adds only 1 for a grandparent's. Catalog removals of that shard would then lose to older generations, so a purge would leave directory names.
- A purge confirms a node whose orphan chunks are `chunkUndecided` (`sweepShard`), as after a recovery that was interrupted before its report.
- A purge's receipt lists a node as confirmed if it was removed after the purge began but before any shard asked it.
- The map checkpoint's `MapTime` is the present, but its content is the cached map of shard 1's leader, which may be older.
- A node that is rolled back to version 1 while it has `set-aside-N/` keeps it, and its purge cannot know of it.
- The lead "abandoned releases of legal holds are unfenced" looks false: `planLegalHolds` compares `KnownVersion`.

## recheck-access
- Seen: repeating a `credential revoke` that too few witnesses confirmed says "does not exist", so the operator cannot get the confirmation later.
- Read: with v2 and new leaders together, `abortPurgedUploads` takes an old leader's denial for "out of scope", so a scoped purge may leave an open upload of NAME.dzi.
- Read: Version 2 does not sign `start-after` or `missing` of an archive, and `%26` can merge two signed `response-*` parameters, which drops one override.
- Read: a presigned DeleteObjects or batch POST signs no body, with either version, so its holder picks the keys.
- Not tried: network partitions on real processes, more than 15 nodes, SIGTERM with TLS, a purge's redaction in the audit log.

## recheck-clients
- A per-request round-robin balancer over one old and one new gateway may send each ticket request to the new one and each write to the old one, until `retry_timeout`.
- Python `upload` raises TypeError for a 1-D uint8 NumPy array, which v2 probably stored.
- An outcome that can never be resolved (after a split) is probed for all of `retry_timeout`.
- The 412 of a large `put(if_absent=True)` during a resolution sends no probe, so it does not stop the attempt in flight.
- `x-stripeseal-attributes` more than doubles the metadata in a response's headers, which may exceed nginx's 4 KiB buffer.
- `export` syncs only the file system of the output directory, not mounts below it.

ticket_matrix.py, fault_load.py, client_checks.py and write_rates.py are load scripts, not cases. `ticket_matrix.py new --chunk-size 128KiB` showed the large-member find.

## recheck-gateway
Only read, unless a line says otherwise.
- A listing holds 32 MiB of work memory while its shard is unavailable, so 16 of them delay that credential's listings of healthy shards.
- rpc: any transfer on a client's connection stops the timeouts of all its calls, so a call to a hung handler may never time out on a busy connection.
- A gateway's request context is not canceled when its caller disconnects; a stream ends only at its next write.
- `purge --json` omits the warning about a mistyped prefix.
- A request that holds a body and waits for more memory counts as stalled, and can be disconnected after 1 s in place of a 503 (v2 has the same code).
- Concurrent single Puts are not sized to a slow link.
- `bench --json` does not use printJSON.
- Seen in 1 of 2 runs: the v2 `export` under a read rate left out 800 of 6,000 files on a new cluster and exited with 1 (E17 in the old command).

## recheck-recovery
- A shard that continues from a checkpoint salvages no payload, so it loses staged tiles that a stale survivor or a set-aside journal still has (P177).
- Frees wait for a checkpoint without limit. Full disks may deadlock if one base exceeds the 1/80 reserve (tiny tiles, few shards).
- The mark that keeps an overwritten segment is in memory, so a leader that has restarted since the overwrite frees it at once.
- A new leader that has not verified its chunks still acknowledges an equal put over an unreadable held tile.
- CompleteMultipartUpload checks for lost staged pieces, but not for pieces on broken stripes.
- A purge just after a split may fail while a large map's checkpoint is rate-limited.
- The branch of `undoesHandoff` for an interrupted recovery has no test.

random_recovery.py and purge_with_nodes_down.py are checkers, not finds. The second checks exit codes and the recovery, not the erasure.

## recheck-redundancy

- A cluster that the new release founds has an ID suffix. A v2 node with `cluster_id` set refuses it, so such a cluster cannot be rolled back to v2, although both have level 2.
- `reconcileGroup` replaces no live voter while any retained payload has fewer than three copies. One undecodable payload may stall a drain for good.
- `FindOwner` and `CheckUnused` also read `offline` disks. A hung one may block the join of a node with an empty SSD.
- `CanStoreChunks` takes a v1 node at exactly 100% fill for one without disks. full_level_1_cluster_counts_as_diskless.py reached only 95%, and passes.
- `node remove --force` of a dead node is refused while fewer than five others can store chunks.

## recheck-stability
- The history checker printed "live_bytes is 1099346 more" than the listing, with 0 violations. Not traced.
- Not tried: abandoned stripes on saturated throttled disks, leveling at the rate 0.1 and the compaction change on processes, mixed releases.

## recheck-storage
- Puts continue until three voters are nearly full, so two of five equal small SSDs can reach 0 free bytes, and never compact again (seen before the last reserve change).
- Nearly full SSDs refuse audit batches: records wait in memory (status warns), and a purge took 26 s and had no confirmed receipt.
- Read only: a hung capacity mount blocks os.Stat in node/devices.go at a start or reload. A hung disk also blocks Scanner.FindOwner.
- Read only: an SSD that is below the reserve at the upgrade (1 GiB by default) refuses puts that v2 took.
- Not run: F1 at 22 GB, low descriptor limits under authenticated load, v1 mixtures with full SSDs, real raw devices above 2 GiB.

## recheck-wear
- Seen once, untraced: with the fix, 1 of 7 runs of checkpoint_allowance_stops_compaction at T = 60 s had 17 MiB dead after T (1.7 after 2 T). The wave splits the shard by load.
  An earlier run with a slow wave (T = 20 s) stayed 68% dead; probably mid-wave compaction into segments that are not self-paying.
- Seen: a cluster that the new `cluster up` creates cannot run a v2 node ("belongs to cluster X@e5b0690c, but cluster_id is X"). One that v2 created can.
- Read only: a shard without writes in a cluster under load has no stopped load, so its checkpoint allowance still grows by only 1 KiB/s after a wave of tiny tiles.
- Read only: status does not warn when isCompactionPostponed holds and the checkpoint does not lag.
- Read only: with ENOSPC below a reported fill of 85%, shards choose shared segments uncoordinated (F8 again).
- Read only: a tar upload that is refused in mid-body still lingers only 2 s.
- Read only: the early Head of a Go credential without `read` may add a `denied` audit record to a successful put.
- F9, F26 and F31 were read, not run. No run with v1, and none of large PUTs without a control quorum.

## recheck-writes
- An abandoned PUT of a new key is applied to a bucket that was deleted and created again meanwhile (load/more_kinds.py; v2 too). It replaces no write of its key.
- 8 concurrent PutBucketLifecycle of one bucket without retries: 20 to 26 of 80 get SlowDown (v2: 0).
- A signer 40 s slow got SlowDown for CreateBucket, and once for a new key, just after a restart of all nodes.
- From the code only: a part of a Go client without `delete` cannot stop a completion that has passed its last check. A long tar upload is refused by other keys of its slide (documented).
- Not run: the QEMU cases (A2, A3), TLS, HAProxy, clusters with v1, test/clients/run.

## second
- Seen in every run of buffering_proxy_starves_put.py, also the control: the first Python write to a fresh shard gets one 503 and is sent twice, which spends one of the three strict attempts. Cause not traced.
- `denyUnreadable` answers 403, not 503, to an equal put while three nodes of its stripe are only down, or after an index read error.
- The `abort the multipart upload` line of `unreadable --tiles` starts like a tile's line; a script that cuts two columns would delete the readable object.
- A tile that is overwritten by a STAGED put has neither content after a restore, once a checkpoint has passed (row 8).
- A large `put` that the gateway streams for over 4 s is never strict (documented).
- restart_frees_overwritten_segments.py did not show the in-memory mark's loss (one run; log replay may restore the mark).
- Not run: overwrites across a split, or near 85% full; `undoesHandoff` on processes; tickets with mixed releases.

## third
Read only:
- Any failing conditional delete takes one of a replica's 1,024 key pins for 5 minutes or more, so many aborts or collections could leave a long PUT without one (503). Plain deletes of absent keys did not.
- A split's child has no pin until the next renewal, and a PUT that fits a tile gets none.
- A client with a short read timeout and a clock 10 to 45 s slow sees a timeout in place of the 503.
- Freeing a duplicate (orphans.go) still holds moveLock during disk I/O.
Not run: full SSDs, purges on them, the label copy of raw devices, mixed releases, TestRandomFaults seeds 1-300.
