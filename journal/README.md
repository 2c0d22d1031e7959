# Journal

Each entry describes the code at its time, so older ones have earlier package paths and names.
`journal/update-index` writes this index.

## Decisions

- [Abandoned stripes and the write budget](decisions/abandoned-stripes.md)
- [Abandoned S3 writes](decisions/abandoned-writes.md)
- [Reads do not wait for aligned rounds](decisions/aligned-reads.md)
- [Aligned rounds](decisions/aligned-rounds.md)
- [S3 GETs without a waiting goroutine](decisions/async-get.md)
- [The audit log](decisions/audit-log.md)
- [One budget for avoiding live nodes](decisions/avoidance-budget.md)
- [Batch reads over HTTP](decisions/batch-reads.md)
- [Import from another S3 store](decisions/bucket-import.md)
- [Usage of each bucket](decisions/bucket-usage.md)
- [Moving write budget between shards](decisions/budget-transfer.md)
- [Bulk traffic and the write tail](decisions/bulk-traffic.md)
- [Cached reads: hops, handoffs and threads](decisions/cached-reads.md)
- [Clock samples on replication messages](decisions/carried-clock-samples.md)
- [Renewing certificates](decisions/certificate-renewal.md)
- [Change feed](decisions/change-feed.md)
- [Concurrent CI steps](decisions/ci.md)
- [Which clocks may date a change](decisions/clock-confirmation.md)
- [Cluster time](decisions/cluster-time.md)
- [Coded staging](decisions/coded-staging.md)
- [Compaction policy](decisions/compaction-policy.md)
- [Four promises that contradicted each other](decisions/contradictory-promises.md)
- [Control group: placement, map distribution and counters](decisions/control-group.md)
- [Damaged state](decisions/damage.md)
- [Deadlines across restarts and leader changes](decisions/deadlines-across-leaders.md)
- [Joining machines, and watching a cluster](decisions/deployment.md)
- [Review of the design as a whole](decisions/design-review.md)
- [One I/O layer, and direct writes](decisions/devices.md)
- [Disk scheduler](decisions/disk-scheduler.md)
- [Attributes and unusual keys in an export](decisions/export-manifest.md)
- [How an export becomes durable](decisions/export-sync.md)
- [An encoding that two changes can extend](decisions/extensible-encoding.md)
- [Failover on separate machines](decisions/failover.md)
- [The fault harness and its checker](decisions/fault-harness.md)
- [Feature levels](decisions/feature-levels.md)
- [Forced recovery](decisions/forced-recovery.md)
- [One governor for background work](decisions/governor.md)
- [Growth, disk drains and splits under load](decisions/growth.md)
- [The rate of one shard](decisions/hot-shard.md)
- [The gateway's HTTP server](decisions/http-server.md)
- [Hung devices](decisions/hung-devices.md)
- [Index checkpoints](decisions/index-checkpoints.md)
- [One owner of index entries](decisions/index-owner.md)
- [The slowest cells of each interface](decisions/interfaces.md)
- [Large objects](decisions/large-objects.md)
- [Sending a slide's requests to its leader's node](decisions/leader-affinity.md)
- [Bounds on leaderships, verdicts and map versions](decisions/leader-balance.md)
- [Leaders by load](decisions/leader-load.md)
- [One search for a missing leader](decisions/leader-search.md)
- [The leader's SSD is one of five](decisions/leader-ssd-stall.md)
- [Legal holds](decisions/legal-holds.md)
- [The position of a TileLoader under Lightning](decisions/lightning-position.md)
- [The load generator's cost and its model](decisions/load-generator.md)
- [Locate-and-fetch against the leader's read path](decisions/locate-and-fetch.md)
- [Names in shard boundaries](decisions/names-in-boundaries.md)
- [Judging nodes by their peers](decisions/node-health.md)
- [The collector and the expirer leave the client](decisions/node-logic-outside-the-client.md)
- [One read path](decisions/one-read-path.md)
- [One write ledger measures worse than four](decisions/one-write-ledger.md)
- [What an operator sees, encryption, and containers](decisions/operator-view.md)
- [Overload: windows that follow the cluster's speed](decisions/overload.md)
- [A paced ring](decisions/paced-ring.md)
- [Packing tiles into stripes](decisions/packing.md)
- [Pebble's settings](decisions/pebble.md)
- [Placement groups](decisions/placement-groups.md)
- [Zarr's delete_dir fences the prefix, and then deletes by key](decisions/prefix-fence-for-zarr.md)
- [What earlier systems taught us](decisions/prior-art.md)
- [A reserve of processors](decisions/processor-reserve.md)
- [Proposals in rounds, and the CPU of the peak mix](decisions/proposal-rounds.md)
- [A purge rewrites only what it names (N11, K28)](decisions/purge-cost.md)
- [Keys in the records of dead segments](decisions/purge-of-kept-records.md)
- [The Python package](decisions/python-package.md)
- [Quotas of buckets, and the verb `import`](decisions/quotas.md)
- [Spellings of a rack label](decisions/rack-labels.md)
- [Racks, and which nodes are safe to stop](decisions/racks.md)
- [Read-ahead and the cache](decisions/read-ahead.md)
- [Bursts of single reads](decisions/read-bursts.md)
- [Hedged reads under overload](decisions/read-hedging.md)
- [Isolation of readers](decisions/read-isolation.md)
- [The read path's CPU time](decisions/read-path.md)
- [Rebalancing and widening](decisions/rebalance.md)
- [Refused writes](decisions/refused-writes.md)
- [Repair of a dense machine](decisions/repair-spread.md)
- [Replication: three payload copies among five voters](decisions/replication-hedging.md)
- [Replication: elections, snapshots and old disks](decisions/replication-recovery.md)
- [Restart and index size at 333 million entries](decisions/restart.md)
- [Retained blocks](decisions/retained-blocks.md)
- [Retention and its lock](decisions/retention.md)
- [Routing and listing in the client](decisions/rpc-routing.md)
- [RPC transport: system calls for each call](decisions/rpc-transport.md)
- [Scanner upload: resume by comparing ETags, and send only finished slides](decisions/scanner-upload.md)
- [What a prefix selects](decisions/scopes.md)
- [Seals and write latency on separate machines](decisions/seal-pacing.md)
- [Second site: rounds that compare ranges, and a record in the control group](decisions/second-site.md)
- [Sector stamps](decisions/sector-stamps.md)
- [Segment records stay on the SSD](decisions/segment-table.md)
- [One selection by name](decisions/selection-by-name.md)
- [One owner for each piece of shard state](decisions/shard-ownership.md)
- [Shard state: one index, conditional relocation, no seal intent](decisions/shard-state.md)
- [Shared connections, and other packets that carry nothing](decisions/shared-connections.md)
- [What bounds shuffled reads](decisions/shuffled-reads.md)
- [Caching of responses to tokens and presigned URLs](decisions/signed-url-caching.md)
- [The whole-cluster simulation](decisions/simulation.md)
- [Slide index](decisions/slide-index.md)
- [Slide records](decisions/slide-records.md)
- [A copy of the slot table on its own disk](decisions/slot-table-copy.md)
- [Slots and the slot table](decisions/slots.md)
- [Slow nodes](decisions/slow-nodes.md)
- [Snapshots of a large index](decisions/snapshots.md)
- [The source layout and its names](decisions/source-layout.md)
- [One rule for space](decisions/space-rule.md)
- [Payloads that fill the padding](decisions/split-payloads.md)
- [The commit window](decisions/ssd-journal-commit-window.md)
- [The journal's layout and recovery](decisions/ssd-journal.md)
- [The staging code by payload size](decisions/staging-code-by-size.md)
- [Stalled callers](decisions/stalled-callers.md)
- [The status page](decisions/status-page.md)
- [Supported releases, and the raise from level 1](decisions/supported-releases.md)
- [Order of tiles inside a segment](decisions/tile-order.md)
- [Undelete](decisions/undelete.md)
- [Nodes of different sizes](decisions/uneven-capacity.md)
- [Prototypes that missed a merge](decisions/unmerged-prototypes.md)
- [Verified time](decisions/verified-time.md)
- [Payloads staged apart, in a wider code](decisions/wider-staging-code.md)
- [A stored write history](decisions/write-history.md)
- [The tail of write latency](decisions/write-latency.md)
- [The outcome of an interrupted write, and deleting a bucket](decisions/write-outcomes.md)
- [The write path](decisions/write-path.md)
- [The first second of a load, and the start of a repair](decisions/write-tail.md)

## Measurements

- [Baseline](measurements/baseline.md)
- [What the correctness fixes cost together](measurements/cost-of-fixes.md)
- [What the fixes of level 4 cost](measurements/cost-of-level-4.md)
- [Figures of earlier versions that were not repeated](measurements/earlier-figures.md)
- [Separate machines at level 3](measurements/fleet-level-3.md)
- [Separate machines at level 4](measurements/fleet-level-4.md)
- [Separate machines through S3 with TLS](measurements/fleet-through-s3.md)
- [The cost of an idle node](measurements/idle-cost.md)
- [Independent check of the slide index, paged segments, slow nodes and the change feed](measurements/independent-check-density.md)
- [Independent check of upload, the feed, undelete, retention, the second site and the new write path](measurements/independent-check-features.md)
- [Final independent check of version 3](measurements/independent-check-final.md)
- [The check of the promises after the round's last fixes](measurements/independent-check-last.md)
- [Independent check of the fixes for feature level 3](measurements/independent-check-level-3.md)
- [Independent check of the changes for speed, dd6750b1 to 5827acc0](measurements/independent-check-speed.md)
- [Independent check](measurements/independent-check.md)
- [Key layouts that the store was not tuned for](measurements/key-layouts.md)
- [Retry storms, read overload, long-key expiry and a timed repair](measurements/limits-level-4.md)
- [The measurements of version 1](measurements/measurements-version-1.md)
- [Measurements of version 2 against version 1](measurements/measurements-version-2.md)
- [The documents against the list of promises](measurements/promises-review.md)
- [The check of version 3 before its release](measurements/release-check.md)
- [What separate machines showed](measurements/separate-machines.md)
- [The shared cases at level 3](measurements/shared-cases-level-3.md)
- [The testers' cases on the last code](measurements/shared-cases-level-4.md)
- [Both tables of targets, on version 3](measurements/targets.md)
- [Where the time goes: 5b924a30 on 600 machines](measurements/where-the-time-goes-level-4.md)
- [Where the time goes: 35b706de on 600 machines](measurements/where-the-time-goes.md)
- [The whole peak on one machine](measurements/whole-peak.md)

## Bugs

- [Leads that testers had no time for](bugs/open-leads.md)
- [The known bugs of version 3: access, audit and the operator's view](bugs/rows-access.md)
- [The second site: each known bug of 35b706de, and each demand of issue 47](bugs/rows-backup.md)
- [Complete slides: each known bug of 35b706de, and each demand of issue 48](bugs/rows-completion.md)
- [The known bugs at the limits, row by row](bugs/rows-limits.md)
- [Restore, undelete and purge: each known bug of 35b706de](bugs/rows-restore.md)
- [Wear, space and full disks: every row](bugs/rows-space.md)
- [Writes and retries: the state of each known bug](bugs/rows-writes.md)

### access

- [Any credential read all buckets and their rules through the Go client](bugs/access/client-reads-foreign-buckets.md)
- [A cold start from outdated maps reopened a grace time](bugs/access/cold-start-reuses-an-epoch.md)
- [A node that could not learn of a revocation honored the credential indefinitely](bugs/access/cut-off-node-honors-revoked-credential.md)
- [An empty `--prefix` or `--bucket` gave a credential no limit](bugs/access/empty-scope-grants-everything.md)
- [Three flags refused `30d`, `010` was 8, and a replacement lacked the balancer's name](bugs/access/flag-values-and-shared-names.md)
- [A flood of connections closed those of other callers (row 52)](bugs/access/flood-closes-other-connections.md)
- [An admin credential could destroy locked tiles by removing nodes](bugs/access/forced-removal-destroys-locked-tiles.md)
- [Clocks that were set back reopened Zarr's grace time under a lock](bugs/access/grace-time-reopens.md)
- [Handlers could be added without an audit record, a quota check or a memory limit](bugs/access/handlers-without-audit-or-limit.md)
- [Any credential read directory names from the shard boundaries](bugs/access/map-shows-foreign-names.md)
- [During an upgrade, `--expires` made a credential that never expired](bugs/access/mixed-release-drops-credential-expiry.md)
- [Concurrent object lock calls shortened a retention](bugs/access/object-lock-race.md)
- [A version 1 node that missed the finalization honored revoked credentials](bugs/access/old-release-node-ignores-revocation.md)
- [The bodies of one machine locked out every other machine with the same credential](bugs/access/one-address-excludes-its-credential.md)
- [A credential without `delete` destroyed a large object](bugs/access/piece-delete-bypasses-verb.md)
- [boto3's default presigned URL of a bucket got 403](bugs/access/presigned-bucket-url-denied.md)
- [A Version 2 URL of a copy stored its holder's bytes](bugs/access/presigned-copy-becomes-put.md)
- [The holder of a presigned URL chose the keys to delete or read](bugs/access/presigned-holder-chooses-keys.md)
- [A Version 2 URL of one study's listing listed every study](bugs/access/presigned-listing-ignores-prefix.md)
- [A presigned PUT did not verify `x-amz-content-sha256`](bugs/access/presigned-put-ignores-sha256.md)
- [A Version 2 presigned URL read other objects](bugs/access/presigned-url-reads-archive.md)
- [Records of uploads and self-copies evaded a quota](bugs/access/records-and-self-copies-evade-a-quota.md)
- [The response of a scoped restore named a key outside the scope](bugs/access/restore-names-foreign-key.md)
- [`credential revoke` exits with 1 after revoking, while half of the nodes are lost or down (open)](bugs/access/revoke-fails-beside-lost-nodes.md)
- [A revocation with an unknown outcome stored a secret key in the audit log](bugs/access/revoke-logs-secret-key.md)
- [A revoked administrator could create a credential when a partition ended](bugs/access/revoked-administrator-acts-after-partition.md)
- [A revoked administrator could start a forced recovery on nodes that were cut off](bugs/access/revoked-administrator-fences-majority.md)
- [A revoked credential committed a PUT that it had begun](bugs/access/revoked-credential-commits-put.md)
- [A rotation left connections to the locked-out node open](bugs/access/rotation-keeps-dialed-connections.md)
- [After a rotation, only the old node secret decrypted the map's checkpoint](bugs/access/rotation-leaves-checkpoint-under-old-secret.md)
- [Python `upload` was denied within the credential's prefix](bugs/access/tar-upload-denied-within-scope.md)
- [A tar upload wrote outside the credential's prefix](bugs/access/tar-upload-ignores-scope.md)

### audit

- [`audit --discard-unreadable` left batches that only a cache had](bugs/audit/audit-discard-leaves-cached-batches.md)
- [`audit --discard-unreadable` destroyed records in an outage, and took 5 s for each batch](bugs/audit/audit-discard-without-evidence.md)
- [The audit log takes tiny tiles past 2.0x](bugs/audit/audit-log-amplification.md)
- [`audit --slide S1_files` omitted the hold of `S1`](bugs/audit/audit-omits-acts-on-slide-directory.md)
- [`audit --slide S1` omitted the purge of the prefix `S1_`](bugs/audit/audit-omits-prefix-within-suffix.md)
- [`audit --slide S1.dzi` omitted the summary with its read](bugs/audit/audit-query-misses-summary.md)
- [The audit log attributed one administrator's rule to another](bugs/audit/audit-record-has-foreign-rules.md)
- [Audit records kept the space of deleted tiles](bugs/audit/audit-records-keep-dead-space.md)
- [`audit --slide study-10` showed the hold and the purge of `study-1`](bugs/audit/audit-shows-acts-on-shorter-name.md)
- [An orderly stop of the cluster lost the last records of Go clients](bugs/audit/cluster-stop-loses-audit-records.md)
- [The audit log counted more deletes than there were tiles](bugs/audit/concurrent-deletes-count-twice.md)
- [A crash loses the audit records of its last interval (open)](bugs/audit/crash-loses-audit-records.md)
- [A denied purge left no audit record](bugs/audit/denied-purge-is-not-audited.md)
- [The audit log omits a follower's acts](bugs/audit/follower-acts-are-not-audited.md)
- [A lost batch of the audit log hid the gaps in it](bugs/audit/lost-batch-hides-audit-gap.md)
- [`node remove` dropped the node's last audit records](bugs/audit/node-removal-loses-audit-records.md)
- [The audit log lost or hid restores](bugs/audit/restore-records.md)
- [A second recovery removed the audit gap of the first](bugs/audit/second-recovery-hides-audit-gap.md)

### backup

- [The backup's copy of the audit log kept a purged name](bugs/backup/audit-copy-keeps-purged-name.md)
- [`complete_until` passes changes that the backup lacks](bugs/backup/complete-until-passes-unfinished-work.md)
- [A copied hold denied the copy of its own tiles (open)](bugs/backup/copied-hold-denies-its-own-tiles.md)
- [A copied purge erases a tile that is deleted while it runs](bugs/backup/copied-purge-erases-later-delete.md)
- [A copied purge ran before the deletes that the backup's retention had denied](bugs/backup/copied-purge-precedes-denied-deletes.md)
- [The failback to a rebuilt main site drops every legal hold](bugs/backup/failback-drops-legal-holds.md)
- [A failback took what the backup site had done as a backup for changes by its users](bugs/backup/failback-takes-backup-state-for-changes.md)
- [`backup failover` hides a suspension, and enables revoked credentials](bugs/backup/failover-hides-suspension.md)
- [Deleted tiles return to the backup](bugs/backup/follower-restores-deleted-tiles.md)
- [A follower copies again every tile of a plain import](bugs/backup/follower-rewrites-imported-tiles.md)
- [A follower without a cursor deletes what a replaced source lacks](bugs/backup/follower-without-cursor-mirrors-any-source.md)
- [Followers in both directions delete new tiles at both sites](bugs/backup/followers-in-a-cycle.md)
- [A longer grace time of the main site stopped the backup](bugs/backup/grace-time-is-copied-once.md)
- [The backup got a hold, but none of its old tiles](bugs/backup/held-tiles-expire-before-their-hold.md)
- [An outage during Zarr's grace time stops the backup for the whole retention](bugs/backup/late-zarr-metadata-stops-backup.md)
- [With partitions, `complete_until` stops while a job keeps completing its images (open)](bugs/backup/marker-waits-for-later-parts.md)
- [A mass delete empties the backup without a suspension](bugs/backup/mass-delete-guard-estimates.md)
- [Puts in the root suspend a follower that copies numbered directories under a prefix](bugs/backup/numbered-directories-under-a-prefix.md)
- [One gateway with an expired certificate stops the backup](bugs/backup/one-expired-certificate-stops-backup.md)
- [A partition that waited for another copied nothing, and scans waited for each 32 slides](bugs/backup/partitions-wait-without-copying.md)
- [A backup at its quota never copies the deletes that would free it](bugs/backup/quota-stops-backup.md)
- [A forced recovery of the backup stopped the audit copy and all copied purges](bugs/backup/recovery-stops-the-audit-copy.md)
- [A renamed tile is missing from the backup under both names](bugs/backup/renamed-tile-missing-under-both-names.md)
- [Under the shipped unit, two followers keep replacing each other](bugs/backup/replaced-follower-restarts.md)
- [A hold that the main site replaced by another left the backup with none](bugs/backup/replaced-hold-leaves-a-gap.md)
- [A reset confirmed the deletes up to the follower's next start](bugs/backup/reset-confirms-later-deletes.md)
- [A backup with a retention kept metadata that the main site had undone](bugs/backup/restored-attributes-are-not-copied.md)
- [A copied retention denies the changes that preceded it](bugs/backup/retention-precedes-earlier-changes.md)
- [A credential that was revoked after a failback's reset was never copied again](bugs/backup/revocation-after-failback-is-permanent.md)
- [The failover of a second bucket enables a revoked credential](bugs/backup/second-failover-enables-revoked-credential.md)
- [`--apply-settings` discards a lock that it cannot set](bugs/backup/settings-discard-the-lock.md)
- [A suspended follower drops overwrites if the source's clock is ahead](bugs/backup/suspended-follower-drops-overwrites.md)
- [A failed copy of a hold's release drops the deletes after it](bugs/backup/unread-release-drops-deletes.md)

### checkpoints

- [After the load had stopped, the checkpoint allowance postponed compaction past the reclaim time](bugs/checkpoints/checkpoint-allowance-stops-compaction.md)
- [A refused checkpoint prolongs the refusal of puts](bugs/checkpoints/checkpoint-prolongs-full-refusal.md)
- [Checkpoints over their allowance were half written, and then outlived their tiles](bugs/checkpoints/checkpoint-retries-waste-allowance.md)
- [Checkpoints spent the credit of earlier turnovers](bugs/checkpoints/checkpoints-spend-old-credit.md)
- [From 85% full, each overwrite of one small tile forced a checkpoint](bugs/checkpoints/each-overwrite-forces-a-checkpoint.md)
- [A shard without tiles kept a short chain of checkpoints](bugs/checkpoints/empty-shard-keeps-checkpoint-chain.md)
- [Segments that the last checkpoint named were freed while checkpoints failed](bugs/checkpoints/failing-checkpoints-release-frees.md)
- [A small overwrite after a split forced whole checkpoints](bugs/checkpoints/free-after-split-forces-checkpoints.md)
- [Rescans lifted the budget of a shard's whole checkpoint](bugs/checkpoints/frees-lift-the-checkpoint-budget.md)
- [A full cluster freed nothing while its checkpoint did not fit](bugs/checkpoints/full-cluster-waits-for-checkpoint.md)
- [After a split, a full cluster freed nothing while the child's checkpoint did not fit](bugs/checkpoints/full-cluster-waits-for-child-checkpoint.md)
- [Each leader change reset the checkpoint lag](bugs/checkpoints/leader-change-resets-checkpoint-lag.md)
- [The map's checkpoint lagged unseen, so a revoked credential returned](bugs/checkpoints/map-checkpoint-lags-unseen.md)
- [An overwrite freed the segments that the last checkpoint names](bugs/checkpoints/overwrite-frees-checkpointed-segments.md)
- [A rebalance left checkpoints with two parity chunks (B18)](bugs/checkpoints/rebalance-skips-checkpoint-parity.md)
- [A restart caused a needless checkpoint](bugs/checkpoints/replay-dates-changes-by-batch.md)
- [A restart under large records rewrites the whole checkpoint (open)](bugs/checkpoints/restart-forces-a-base.md)
- [A split's child stopped reclaiming after a large delete](bugs/checkpoints/split-child-loses-its-earnings.md)
- [A recovery used an uncommitted checkpoint whose segments a full cluster had freed](bugs/checkpoints/uncommitted-checkpoint-names-freed-segments.md)

### cluster

- [A large batch was refused because of its own requests](bugs/cluster/batch-refuses-itself.md)
- [New machines at freed addresses made tiles unreadable](bugs/cluster/blank-machine-displaces-node.md)
- [An entry without room blocked its shard while voters were down](bugs/cluster/blocked-entry-with-voters-down.md)
- [An overloaded catalog was reported as an outage](bugs/cluster/catalog-overload-reported-as-outage.md)
- [The catalog's shard split in a chain](bugs/cluster/catalog-splits-in-a-chain.md)
- [`node --check` accepted a `memtable_size` that prevents the start](bugs/cluster/check-accepts-large-memtable.md)
- [`check-stop` approved a stop that left too few nodes to seal (B14)](bugs/cluster/check-stop-approves-write-outage.md)
- [`check-stop` did not cover old stripes that a rebalance moves (B13)](bugs/cluster/check-stop-ignores-moves.md)
- [`check-stop` approved a third node while two were shutting down (B12)](bugs/cluster/check-stop-ignores-stopping-nodes.md)
- [Added nodes made `check-stop` refuse a safe stop](bugs/cluster/check-stop-refuses-after-adding-nodes.md)
- [A split's child ran jobs before its import, and its parent's replicas panicked](bugs/cluster/child-runs-jobs-before-import.md)
- [A split's child took a term of its parent for its own](bugs/cluster/child-takes-parents-term-for-its-own.md)
- [A node at another's address acknowledged that node's chunks (B1)](bugs/cluster/chunks-acknowledged-by-another-node.md)
- [Without the control group, a Go client could not follow an earlier split](bugs/cluster/client-misses-split-without-control-group.md)
- [A clock step during a shutdown expired tiles before `upgrade finalize`](bugs/cluster/clock-step-before-finalization.md)
- [A mass delete of large objects left their pieces past the reclaim time](bugs/cluster/collector-drops-removals.md)
- [One node led the control group, the change log and a full share of shards](bugs/cluster/control-and-feed-share-a-leader.md)
- [The control leader could deadlock](bugs/cluster/control-leader-deadlock.md)
- [Broken links between live nodes stopped seals, and then all puts](bugs/cluster/cut-links-stop-seals.md)
- [A rule of 100 years expires a tile dated 1970 (A17)](bugs/cluster/cutoff-before-1970.md)
- [A demotion never ended under a control leader of version 2.1](bugs/cluster/demotion-outlasts-its-leader.md)
- [A displaced node could not rejoin as the fifth node](bugs/cluster/displaced-node-cannot-rejoin.md)
- [A drain freed chunks that another shard still read (B4)](bugs/cluster/drain-frees-chunks-that-other-shards-read.md)
- [`node drain` counted lost nodes among the five that must remain (B16)](bugs/cluster/drain-guard-counts-lost-nodes.md)
- [`status` showed "drained" while the nodes held needed fragments (B2)](bugs/cluster/drained-before-payloads-are-copied.md)
- [A split's child answered reads before its import](bugs/cluster/empty-child-answers-reads.md)
- [A node with an empty SSD took its ID from its address (B11)](bugs/cluster/empty-node-joins-by-address.md)
- [Silent connections made a node exit at its limit of open files (F3)](bugs/cluster/exit-at-open-file-limit.md)
- [Segments that could not be repaired or compacted stopped all others](bugs/cluster/failing-segments-starve-others.md)
- [Feed readers that caught up deposed leaders](bugs/cluster/feed-readers-depose-leaders.md)
- [Fenced members, and nodes on their old SSDs, kept serving](bugs/cluster/fenced-members-keep-serving.md)
- [A control leader of version 2 never cleared `IsFileSystemFull`](bugs/cluster/file-system-flag-stays-under-earlier-leader.md)
- [`check-stop` refused the rolling restart of five nodes](bugs/cluster/five-node-rolling-restart-refused.md)
- [`health` was `unavailable` for segments that were already freed](bugs/cluster/freed-segments-count-as-unreadable.md)
- [The handoff of a split could exceed the largest log command](bugs/cluster/handoff-exceeds-command-size.md)
- [`health` ignored the credential leases](bugs/cluster/health-ignores-leases.md)
- [`health` was `unavailable` if only `status` missed a leader (row 28)](bugs/cluster/health-unavailable-without-a-report.md)
- [A few nodes reach 2.2 GB after their start](bugs/cluster/heap-never-collected.md)
- [A client's call to a hung handler never timed out on a busy connection](bugs/cluster/hung-call-on-busy-connection.md)
- [A shard that became idle cut its slides into parts that shared a stripe](bugs/cluster/idle-shard-cuts-slides.md)
- [`init --no-wait` forgot the settings of the cluster](bugs/cluster/init-forgets-its-flags.md)
- [Replicas counted a slide's partitions differently](bugs/cluster/insert-after-block-delete.md)
- [`status` called lagging voters unreadable data](bugs/cluster/lagging-voters-called-unreadable-data.md)
- [Large copies could evict each other](bugs/cluster/large-copies-evict-each-other.md)
- [On saturated processors, late probes multiplied the reads of a batch](bugs/cluster/late-probes-multiply-bulk-reads.md)
- [Without the control group, a leader with a stale map did not serve (row 35)](bugs/cluster/leader-with-stale-map.md)
- [Leaderships piled up on a few nodes under overload](bugs/cluster/leaderships-pile-up.md)
- [A closed log stream killed nodes, and a blocked one stopped a shard (F2, F11)](bugs/cluster/log-stream-stops-node.md)
- [Lost nodes count as unreachable witnesses](bugs/cluster/lost-nodes-count-as-witnesses.md)
- [A lost staged tile left the health at `degraded`](bugs/cluster/lost-staged-tile-only-degraded.md)
- [A minority acted without a lease](bugs/cluster/minority-acts-without-a-lease.md)
- [Without the control group, a minority refuses shards that have a quorum](bugs/cluster/minority-refuses-shards-with-quorum.md)
- [A node that started under a new control leader refused requests](bugs/cluster/new-control-leader-gives-no-lease.md)
- [A node hold fired `StripesealRepairStalled`](bugs/cluster/node-hold-fires-repair-stalled.md)
- [A leader of version 2 freed compacted stripes after a recovery](bugs/cluster/old-leader-frees-compacted-stripes.md)
- [A delayed seal committed chunks on removed nodes (B3)](bugs/cluster/open-stripe-commits-on-removed-nodes.md)
- [After a recovery, the orphan sweep freed the only copies of moved chunks (D4)](bugs/cluster/orphan-sweep-frees-only-copy.md)
- [`status --json` printed partial sums of the retained tiles](bugs/cluster/partial-retained-totals.md)
- [One rack held three of five voters (B17)](bugs/cluster/rack-holds-a-quorum.md)
- [After a lost rack's repair, only a manual rebalance restored the rack limit (row 65)](bugs/cluster/rack-limit-not-restored.md)
- [A denied or refused DeleteBucket destroys parts (E4)](bugs/cluster/refused-bucket-delete-aborts-uploads.md)
- [A node stayed refused after two wipes and an address swap](bugs/cluster/refused-disks-after-address-swap.md)
- [A refused `init` still founded a cluster on one node (D24)](bugs/cluster/refused-init-founds-a-cluster.md)
- [Each retry of a large object that did not fit rewrote all free space](bugs/cluster/refused-object-rewrites-free-space.md)
- [In a partial partition, reads used a relay that was cut off too](bugs/cluster/relay-is-cut-off-too.md)
- [`node remove` could remove a node that had changed since its check](bugs/cluster/removal-after-undrain.md)
- [A removed lifecycle rule deletes tiles that are written later (A5)](bugs/cluster/removed-rule-deletes-tiles.md)
- [A removed voter with the longest log blocked every election](bugs/cluster/removed-voter-blocks-election.md)
- [The largest `--repair-delay` made every node lost (F18)](bugs/cluster/repair-delay-overflows.md)
- [A move that makes room for a repair always chose the same node](bugs/cluster/repair-move-repeats-refusing-node.md)
- [A restarted node got no chunks for 5 s](bugs/cluster/restarted-node-avoided.md)
- [Near saturation, slow verdicts and the limiter failed more requests than version 2.1](bugs/cluster/saturation-fails-more-than-version-2.md)
- [A scan timed out while two working nodes were demoted](bugs/cluster/scan-decodes-around-flapping-nodes.md)
- [A failover took three terms, and a waiting put was refused](bugs/cluster/second-handover-after-election.md)
- [Time on a slow link still used up the Go client's timeout](bugs/cluster/slow-link-uses-up-timeout.md)
- [Half a shard was unavailable after a handoff without the control group](bugs/cluster/split-without-control-group.md)
- [Another client missed the deletion of a bucket for 30 s (row 25)](bugs/cluster/stale-client-misses-bucket-deletion.md)
- [`status` said `unavailable` while requests succeeded, and overstated the control group](bugs/cluster/status-misjudges-late-reports.md)
- [`status` printed a rack's escape sequences](bugs/cluster/status-prints-escape-sequences.md)
- [`status` said `degraded` for a shard without a quorum](bugs/cluster/status-probe-commits-nothing.md)
- [Stopping drained nodes stopped the cluster](bugs/cluster/stopped-drained-nodes-stop-service.md)
- [`status` overstates the survivable failures](bugs/cluster/survivable-failures-overstated.md)
- [A closed-loop upload of tiny tiles was refused (row 40), and stalls under saturation](bugs/cluster/tiny-tile-uploads-refused.md)
- [A fast upload of tiny tiles was refused for overload (K29)](bugs/cluster/tiny-upload-refused.md)
- [Health stayed `ok` with a deleted marker, a replaced table or a read-only disk (K16)](bugs/cluster/unnoticed-markers-tables-and-refused-writes.md)
- [`export` and `import` exited with 0 despite a damaged manifest](bugs/cluster/unreadable-manifest-goes-unnoticed.md)
- [Unreadable shared segments stopped the compaction of the others](bugs/cluster/unreadable-shared-segments.md)
- [Nodes that joined and never started stopped the cluster](bugs/cluster/unstarted-nodes-end-leases.md)
- [An upgraded node stopped serving while the control group was down](bugs/cluster/upgraded-node-stops-without-control-group.md)
- [Four wrong figures in `status` (N10)](bugs/cluster/wrong-status-figures.md)

### completion

- [An abandoned tar upload completed a later change of a slide that spans shards](bugs/completion/abandoned-archive-hides-a-change.md)
- [An abandoned marker completed an image whose descriptor or named level had changed since](bugs/completion/abandoned-marker-ignores-image-parts.md)
- [The expiry of indexed descriptors left their images complete](bugs/completion/expired-descriptor-ends-no-completion.md)
- [A restarted reader of the feed missed deletes](bugs/completion/feed-readers-missed-deletes.md)
- [Four errors of the feed's readers](bugs/completion/feed-readers-small-errors.md)
- [`upgrade finalize` completed slides whose tiles had been deleted](bugs/completion/finalization-completed-slides-after-deletes.md)
- [`changes --from-now` saved no cursor if its first job failed](bugs/completion/from-now-saves-no-cursor.md)
- [`upload` accepted an IIIF pyramid without a tiny edge tile, and a cut ImageJ TIFF](bugs/completion/iiif-edge-tile-and-imagej-stack.md)
- [An image stayed `completed` after its descriptor or a named level had changed](bugs/completion/image-stays-complete-after-a-part-changes.md)
- [A changed image stayed complete while the feed's shard was down](bugs/completion/image-stays-complete-behind-a-backlog.md)
- [While the feed's shard was down, only about 25 changed images a second became incomplete](bugs/completion/images-end-slowly-while-the-feed-is-down.md)
- [A marker completed a later change, or was acknowledged before its slide was complete](bugs/completion/marker-completed-a-later-change.md)
- [Numbered directories were completed together, or lost their markers](bugs/completion/numbered-siblings-completed-together.md)
- [`upload` completes a partial copy that is a valid slide by itself](bugs/completion/partial-copy-is-a-valid-slide.md)
- [Python's `require_complete` missed changes, and refused complete slides](bugs/completion/python-require-complete.md)
- [A Zarr store without the suffix `.zarr` stays complete after a named level is deleted](bugs/completion/store-without-suffix-stays-complete.md)
- [A system file kept `upload` from storing a marked slide](bugs/completion/system-file-stops-watch.md)
- [`upload` took "cannot tell" for "finished"](bugs/completion/upload-accepts-unknown-as-finished.md)
- [`upload` completed a slide of two specimens, or one that was deleted meanwhile](bugs/completion/upload-completed-mixed-or-deleted-slide.md)
- [`upload` completed a directory without the pixels in its subdirectories](bugs/completion/upload-completes-directory-without-pixels.md)
- [`upload` failed on a slow link, and after one stalled part](bugs/completion/upload-fails-on-slow-link.md)
- [`upload` completed the AWS CLI's temporary file, and truncated images with rarer extensions](bugs/completion/upload-judges-by-short-lists.md)
- [`upload` misjudged the stored tiles that had no local file](bugs/completion/upload-misjudges-other-tiles.md)
- [`upload` replaced a tile that had lost its ETag with any bytes](bugs/completion/upload-replaces-tile-without-etag.md)
- [`upload --watch` completed a slide before its marker, or during its copy](bugs/completion/watch-completes-during-copy.md)
- [`upload --watch` uploaded a purged slide again after `touch`, or after a neighbor had changed](bugs/completion/watch-forgets-erased-slide.md)
- [`upload --watch` never uploaded some slides](bugs/completion/watch-is-starved.md)
- [`upload --watch` uploaded a purged slide again after one file had changed](bugs/completion/watch-uploads-erased-slide-after-edit.md)
- [`upload --watch` uploaded an erased slide again](bugs/completion/watch-uploads-erased-slide.md)
- [A restarted `upload --watch` sent a slide again that was deleted while it verified it](bugs/completion/watch-uploads-slide-deleted-during-its-check.md)

### devices

- [A bad region in the free space of a raw device failed the whole disk at its next start](bugs/devices/bad-free-space-fails-a-disk.md)
- [An unreadable label kept a disk's other bad sectors from being repaired](bugs/devices/bad-label-hides-bad-sectors.md)
- [A bad sector at a disk's label was neither repaired nor reported](bugs/devices/bad-label-sector-is-not-repaired.md)
- [One bad sector during a slot table rebuild failed the whole disk](bugs/devices/bad-sector-fails-rebuild.md)
- [A chunk whose read failed with EIO was not repaired (B5)](bugs/devices/bad-sector-not-repaired.md)
- [A corrupt fragment that the node had found was not restored (B6)](bugs/devices/corrupt-fragment-not-restored.md)
- [Damage to the last second of three journals passed for torn writes (rows 17 and 68)](bugs/devices/damaged-last-frame.md)
- [A deleted index manifest or table counted as healthy](bugs/devices/deleted-index-file-stays-healthy.md)
- [A node formatted the empty mount point of a disk](bugs/devices/empty-mount-point-is-formatted.md)
- [After ENOSPC at a sync, a concurrent chunk write was acknowledged but not stored (B7)](bugs/devices/failed-sync-acknowledges-chunk.md)
- [A hole in a new journal file went unnoticed](bugs/devices/hole-in-a-new-journal-file.md)
- [A hung capacity disk kept a node with a new SSD from joining](bugs/devices/hung-disk-blocks-join.md)
- [A hung capacity disk blocked its node's start, and during a drain its frees (row 32)](bugs/devices/hung-disk-blocks-start-and-frees.md)
- [A leader whose SSD hung kept its shards, and their reads failed (F13)](bugs/devices/hung-ssd-fails-reads.md)
- [An idle disk whose reads failed left the health at `ok`](bugs/devices/idle-disk-read-errors.md)
- [A worker hung if another thread opened an index at its fork](bugs/devices/index-open-deadlocks-fork.md)
- [`init` with unmounted disks made the new cluster erase them (B10)](bugs/devices/init-adopts-unmounted-disks.md)
- [`inspect disk --verify` passed a disk with destroyed headers (B19)](bugs/devices/inspect-disk-misses-headers.md)
- [`inspect disk` exited with 0 on a raw device with an unreadable header](bugs/devices/inspect-hides-read-errors.md)
- [The copy of a deleted journal was set aside after SIGTERM](bugs/devices/journal-copy-is-set-aside.md)
- [Log records filled the journal, which then deadlocked (F1)](bugs/devices/journal-deadlock.md)
- [A node without a working capacity disk counted as usable, or as full (B15)](bugs/devices/node-without-disks-counts-as-usable.md)
- [An old copy of a capacity disk was accepted after a slot table rebuild (B8)](bugs/devices/old-capacity-disk-undetected.md)
- [An old copy of an SSD voted while its witnesses were down (row 5)](bugs/devices/old-ssd-undetected.md)
- [Concurrent reads of one bad sector failed a whole disk](bugs/devices/one-bad-sector-fails-a-disk.md)
- [A node exited when it had to set its state aside on an overlayfs](bugs/devices/overlayfs-refuses-set-aside.md)
- [`status` showed "or any one rack" while three voters could share a rack](bugs/devices/rack-labels-sometimes-leave-three-voters.md)
- [A raw device had no copy of its slot table for up to hours](bugs/devices/raw-device-lacks-table-copy.md)
- [`may_format` formatted a raw disk that held chunks (B9)](bugs/devices/raw-disk-with-chunks-formatted.md)
- [A disk that refused writes under load stopped serving reads](bugs/devices/read-only-disk-stops-reads.md)
- [A readmitted node refused its own disk](bugs/devices/readmitted-node-refuses-own-disk.md)
- [A slot table rebuild discarded chunks with damaged headers (row 16)](bugs/devices/rebuild-discards-headerless-chunks.md)
- [A refused reload took a disk out of service (B20)](bugs/devices/refused-reload-fails-disk.md)
- [A hung disk that resumed during its removal stayed counted](bugs/devices/removed-disk-stays-counted.md)
- [An I/O error while the index opened counted as corruption](bugs/devices/rename-error-counts-as-corruption.md)
- [A raw disk that hung at the start stayed out of service after it resumed](bugs/devices/resumed-raw-disk-stays-failed.md)
- [Elections on slow SSDs take several terms](bugs/devices/slow-ssd-elections-repeat.md)
- [A torn write to a recycled extent counted as a corrupt journal](bugs/devices/torn-recycled-extent.md)
- [One truncated capacity file kept the node from starting (F17)](bugs/devices/truncated-disk-stops-node.md)
- [A deleted capacity or journal file counted as healthy](bugs/devices/unlinked-file-stays-healthy.md)
- [An upload waits for a hung disk, and ends with an unknown outcome](bugs/devices/upload-waits-for-hung-disk.md)

### flaky-tests

- [Eleven tests timed out together on one disk](bugs/flaky-tests/clusters-share-one-disk.md)
- [A test of the compaction scheduler could wait for ever](bugs/flaky-tests/compaction-scheduler-test.md)
- [Concurrent steps of CI starved the clusters of the package tests](bugs/flaky-tests/concurrent-ci-steps-starve-clusters.md)
- [TestDisksAreChangedUnderLoad failed now and then](bugs/flaky-tests/disk-change-test.md)
- [A purge test counted a table without records](bugs/flaky-tests/erase-pattern-table-count.md)
- [The check of DeleteObjects through Node's fetch could get a 503](bugs/flaky-tests/fetch-delete-check.md)
- [`TestFollow/rescan` saw a stale tile after its round](bugs/flaky-tests/follower-round-ends-early.md)
- [The subtests of `TestFollow` saturated their control group](bugs/flaky-tests/followers-saturate-the-control-group.md)
- [The trial's healing never erased a disk that had lost its label and its SSD](bugs/flaky-tests/healing-ignores-an-unidentified-disk.md)
- [`TestImportBucket/reads` timed out on its own mock source](bugs/flaky-tests/import-failed-reads.md)
- [An abandoned put of the fault harness replaced a later one](bugs/flaky-tests/inherited-socket-hides-a-close.md)
- [A write with an old signature was refused although its key kept changing](bugs/flaky-tests/old-signature-of-a-contended-key.md)
- [The run of a planted bug met a seed that the unpatched code fails](bugs/flaky-tests/planted-bug-meets-a-failing-seed.md)
- [A refused body outlasted the gateway's linger time](bugs/flaky-tests/refused-body-outlasts-linger.md)
- [Review of the existing tests that changed between c9ba4a74 and 2ee6c1a8](bugs/flaky-tests/review-of-changed-tests.md)
- [Review of the existing tests that changed between 2ee6c1a8 and 766b5caf](bugs/flaky-tests/review-of-the-last-changes.md)
- [`TestSlowReadersYieldTheirMemory` failed now and then](bugs/flaky-tests/slow-reader-test.md)
- [Two new tests with wall-clock limits failed now and then](bugs/flaky-tests/time-to-error-test.md)
- [Two checks depended on the schedule](bugs/flaky-tests/two-checks-depended-on-the-schedule.md)
- [Two tests of full clusters had been weakened](bugs/flaky-tests/weakened-tests-space.md)
- [Tests that were weakened before 35b706de](bugs/flaky-tests/weakened-tests.md)

### gateway

- [Responses differed from the S3 API reference](bugs/gateway/api-reference.md)
- [With tcp_notsent_lowat, a killed gateway cut archives inside a header](bugs/gateway/archive-unsent-limit.md)
- [A gateway that its own load had saturated was demoted, and served 60% of its capacity](bugs/gateway/busy-gateway-is-demoted.md)
- [An unreachable catalog held up other puts, and a partial partition refused new slides (row 44)](bugs/gateway/catalog-outage-delays-other-puts.md)
- [`s5cmd mv` of a key with a space moved another object](bugs/gateway/copy-source-with-space.md)
- [An early refusal of a large PUT reached a slow sender as a broken pipe](bugs/gateway/early-refusal-resets-connection.md)
- [The entry cache evicted before it was two thirds full](bugs/gateway/entry-cache-evicts-early.md)
- [An equal put over an unreadable held tile was acknowledged](bugs/gateway/equal-put-keeps-unreadable-tile.md)
- [Each connection kept its last page of the feed in memory](bugs/gateway/feed-pages-stay-in-memory.md)
- [The shipped HAProxy files stalled requests after a machine's failure](bugs/gateway/haproxy-files-stall.md)
- [The HAProxy configuration rejected a browser's certificate](bugs/gateway/haproxy-rejects-s3-certificate.md)
- [A deposed leader's answer to a write dropped the reads that a gateway held](bugs/gateway/held-reads-lost-at-a-deposed-leader.md)
- [Overlapping or mixed-case `s3_domains` selected the wrong bucket](bugs/gateway/host-name-selects-wrong-bucket.md)
- [An interrupted download was logged as denied, without its owner](bugs/gateway/interrupted-download-logged-as-denied.md)
- [Tar programs accepted the archive of a killed gateway (row 22)](bugs/gateway/killed-gateway-cuts-between-members.md)
- [A large put was refused only after a minute](bugs/gateway/large-put-refused-late.md)
- [Listings and batch reads took nodes past their memory bound](bugs/gateway/listing-memory.md)
- [Concurrent listings got 503 on a healthy gateway](bugs/gateway/listings-starve-waiting-for-memory.md)
- [Listings of an unavailable shard refused those of healthy shards](bugs/gateway/listings-wait-for-unavailable-shard.md)
- [A long PUT is refused because other keys of its slide change](bugs/gateway/long-put-refused-by-its-slide.md)
- [A malformed lifecycle filter expires the whole bucket (A6)](bugs/gateway/malformed-lifecycle-filter.md)
- [Many batch reads under one read rate read almost nothing](bugs/gateway/many-streams-share-a-read-rate.md)
- [SIGTERM cut a download at once, and left no audit record](bugs/gateway/orderly-stop-cuts-download.md)
- [A partly stored tar upload said "request refused" (row 23)](bugs/gateway/partial-tar-upload-called-refused.md)
- [A `PutBatch` over many shards failed on a slow link](bugs/gateway/put-batch-fails-on-slow-link.md)
- [A read rate failed batch reads, and let them exceed it](bugs/gateway/read-rate-fails-batches.md)
- [A redirect hid the reason for a refusal](bugs/gateway/redirect-hides-refusal.md)
- [A resumed gateway refused a cached credential](bugs/gateway/resumed-gateway-refuses-cached-key.md)
- [SIGTERM did not end a node during a large download](bugs/gateway/sigterm-waits-for-download.md)
- [A slow leader or a short stall made a gateway refuse unrelated requests](bugs/gateway/slow-leader-fills-the-limit.md)
- [With a small cache, a batch of deletes outlasted its timeout](bugs/gateway/small-cache-rereads-filters.md)
- [The status page dropped the selection, and long names covered its figures](bugs/gateway/status-page-drops-the-selection.md)
- [A gateway cut steady downloads as stalled](bugs/gateway/steady-downloads-evicted.md)
- [Tar uploads with a digest took a gateway past its memory bound](bugs/gateway/tar-digest-memory.md)
- [Tar uploads with metadata took a gateway past its memory bound](bugs/gateway/tar-metadata-memory.md)
- [A tar upload refused a GNU sparse file](bugs/gateway/tar-rejects-sparse-file.md)
- [A put that keeps an equal tile returns a time that is not stored](bugs/gateway/unchanged-put-reports-wrong-time.md)
- [XML bodies took a gateway past its memory bound](bugs/gateway/xml-decoding-memory.md)

### index

- [A lagging replica undercounted a bucket](bugs/index/usage-depends-on-grouping.md)

### large-objects

- [Abort and Complete of one upload both succeed (E11)](bugs/large-objects/abort-and-complete-both-succeed.md)
- [A multipart completion replaced a readable object with an unreadable one](bugs/large-objects/completion-accepts-broken-parts.md)
- [A completion commits a part of another upload (E3)](bugs/large-objects/completion-with-foreign-part.md)
- [One CreateMultipartUpload opened two uploads](bugs/large-objects/creation-opens-two-uploads.md)
- [An empty If-Match made a write unconditional](bugs/large-objects/empty-if-match-is-ignored.md)
- [Two wrong answers of the Go client about multipart uploads](bugs/large-objects/go-multipart-edge-answers.md)
- [If-Match on a write ignores the part count (E12)](bugs/large-objects/if-match-ignores-part-count.md)
- [A long UploadPart that replaces a part was refused](bugs/large-objects/long-replaced-part-refused.md)
- [An object is committed without some of its pieces, and no tool notices (D13)](bugs/large-objects/object-with-missing-pieces.md)
- [The pieces of an overwritten large object stayed for two minutes](bugs/large-objects/old-pieces-wait-for-checkpoint-credit.md)
- [A recovery left an overwritten large object with neither content (row 7)](bugs/large-objects/overwrite-frees-checkpointed-pieces.md)
- [CreateMultipartUpload gets 503, but has created the upload (A18)](bugs/large-objects/refused-create-leaves-upload.md)
- [A repeated completion ignored its checksum and size](bugs/large-objects/repeated-completion-ignores-checksum.md)
- [A repeated completion gets 404 if the key had equal content (E13)](bugs/large-objects/repeated-completion-of-equal-object.md)
- [A repeated completion restored a deleted key](bugs/large-objects/repeated-completion-restores-key.md)
- [A replaced part keeps its space until its upload ends (open)](bugs/large-objects/replaced-parts-keep-their-space.md)
- [Replaced multipart parts stay until their upload ends (partly open)](bugs/large-objects/replaced-parts-stay.md)
- [A multipart upload is aborted by its own retry (A13)](bugs/large-objects/retried-create-aborts-upload.md)
- [The retry of a stored large object or part got 403 or 404](bugs/large-objects/retry-denied-before-its-commit.md)
- [Two completions of one upload both succeeded, and a retained object lost its pieces](bugs/large-objects/second-completion.md)
- [Shards spent a file system's reserve on different shared segments](bugs/large-objects/shared-parts-spend-file-system-reserve.md)
- [A tile that was written by multipart upload was sealed twice](bugs/large-objects/small-multipart-upload-sealed-twice.md)
- [Small multipart overwrites of a Go client without `read` wrote 2.9x](bugs/large-objects/write-only-multipart-overwrites.md)
- [A writer changed a large object's bytes under an unchanged ETag](bugs/large-objects/writer-alters-committed-pieces.md)
- [`write` alone could not complete a small multipart upload through the Go client](bugs/large-objects/writer-cannot-complete-small-upload.md)

### overload

- [Overload made leaders stage copies and hold elections](bugs/overload/copies-and-elections.md)
- [A slow cluster multiplied its own reads](bugs/overload/decodes-multiply-overload.md)
- [Outboxes filled the SSDs, and flat keys filled the feed](bugs/overload/feed-queues-have-no-bound.md)
- [One late chunk read stalled later gets for up to 30 s](bugs/overload/late-chunk-read-stalls-later-gets.md)
- [A gateway's limit outlived the overload](bugs/overload/limit-outlives-overload.md)
- [Excess reads filled the run queue, and live nodes appeared to have failed](bugs/overload/reads-fill-the-run-queue.md)
- [Refusals can outlast a pause near saturation (open)](bugs/overload/retry-storm-near-saturation.md)
- [A second change of the leader sent puts twice more](bugs/overload/second-leader-change-resends-puts.md)
- [Several slow nodes were avoided late, and stalling nodes regained their shards](bugs/overload/several-slow-nodes-and-returning-leaders.md)
- [A pause of 2.6 s refused cold reads without a retry](bugs/overload/short-pause-refuses-reads.md)
- [Reads did not decode around two slow nodes](bugs/overload/two-slow-nodes-are-read.md)

### purge

- [A test expected a purge to erase the tiles of another bucket](bugs/purge/check-expects-erasure-in-another-bucket.md)
- [The control group of a backup kept the names of purged slides (O20)](bugs/purge/control-group-keeps-incomplete-slides.md)
- [A correct purge exited with 4](bugs/purge/correct-purge-exits-with-4.md)
- [A denied purge had erased retained tiles, or aborted uploads](bugs/purge/denied-purge-has-effects.md)
- [One hung SSD blocked a purge, and every later one (F10)](bugs/purge/hung-ssd-blocks-purge.md)
- [A purge of a mistyped name exited with 0](bugs/purge/mistyped-name-exit-code.md)
- [A purge with a node down deleted the only checkpoint](bugs/purge/purge-drops-checkpoint.md)
- [A purge on nearly full SSDs made all five voters exit (F4)](bugs/purge/purge-exits-on-full-ssd.md)
- [A purge hung after a shard of tiny tiles had split](bugs/purge/purge-hangs-after-split.md)
- [A purge did not report what it had left (rows 48 and 50)](bugs/purge/purge-hides-what-it-left.md)
- [A purge missed the residue on an old copy of a raw device (row 49)](bugs/purge/purge-misses-old-raw-device.md)
- [A purge of a full cluster stays pending](bugs/purge/purge-pending-on-full-cluster.md)
- [`purge --prefix study-1` erased names of `study-10` from the audit log](bugs/purge/purge-redacts-other-studies.md)
- [A purge that kept failing never returned](bugs/purge/purge-repeats-lasting-failure.md)
- [Four wrong outcomes of a purge](bugs/purge/purge-reports-wrong-outcome.md)
- [A purge exited with 0 although it had erased nothing](bugs/purge/purge-succeeds-without-erasing.md)
- [Nodes wrote a purged key to the journals again](bugs/purge/purged-key-returns-to-journals.md)
- [`purge --all` checked the audit log's names one at a time](bugs/purge/redaction-lists-names-in-turn.md)
- [An administrator of `study-1` could not purge `study-1`](bugs/purge/scoped-admin-cannot-purge-own-name.md)

### python

- [`require_complete` made one more request for each slide](bugs/python/completion-check-reads-each-slide.md)
- [A released dask task failed on other Zarr stores](bugs/python/dask-reschedule-replaces-errors.md)
- [Tasks of dask.distributed ran out of open files, and each waited for the same paused node](bugs/python/dask-tasks-share-no-connections.md)
- [After Ctrl-C, dask's threads replaced the chunks of a later write](bugs/python/dask-threads-outlive-interrupt.md)
- [A thread of a failed dask computation replaced a later write, with `Client.put` or an executor as scheduler](bugs/python/dask-threads-with-client-or-executor.md)
- [After an error, the workers of dask.distributed replaced the chunks of a later write](bugs/python/dask-workers-outlive-error.md)
- [A dataset kept an outdated rank, and ranks got too few tiles or the same ones](bugs/python/dataset-keeps-outdated-rank.md)
- [A Zarr shard that was deleted during a read gave fill values beside its old chunks](bugs/python/deleted-zarr-shard-reads-as-fill-value.md)
- [An epoch without batches never ended](bugs/python/empty-epoch-never-ends.md)
- [The example job skipped an image for good while its labels were written](bugs/python/example-skips-image-with-labels.md)
- [The example job stopped permanently at a valid OME-Zarr store](bugs/python/example-stops-at-ome-zarr.md)
- [A Zarr assignment that had raised undid a later write](bugs/python/failed-zarr-call-keeps-writing.md)
- [A child that was forked just after a batch call hung](bugs/python/fork-inherits-openssl-lock.md)
- [The Lightning callback broke trainers without a TileLoader](bugs/python/lightning-callback-breaks-other-trainers.md)
- [Beside a loader without a length, Lightning dropped one batch in each epoch](bugs/python/lightning-drops-batch.md)
- [`Tuner.lr_find` advanced a `TileLoader`](bugs/python/lightning-lr-find-advances-loader.md)
- [`Trainer.predict` ignored the position of a `TileLoader`](bugs/python/lightning-predict-ignores-position.md)
- [Trainer.predict rejected a TileLoader](bugs/python/lightning-predict-rejects-loader.md)
- [Beside a loader without a length, a run that Lightning resumes at the end of an epoch repeats batches](bugs/python/lightning-resume-beside-unsized-loader.md)
- [A resumed Lightning run repeated the order of epoch 0](bugs/python/lightning-resume-repeats-first-epoch.md)
- [A resumed Lightning run skipped a batch](bugs/python/lightning-resume-skips-batch.md)
- [A sample read before a Lightning epoch repeated a batch](bugs/python/lightning-sample-before-epoch-repeats-batch.md)
- [A hook's sample of the validation loader changed later validations and predictions](bugs/python/lightning-sample-moves-validation-loader.md)
- [Lightning repeated batches after a hook had read from the loader](bugs/python/lightning-second-iterator-repeats-batches.md)
- [A limited Lightning run skipped validations](bugs/python/lightning-short-epoch-skips-validation.md)
- [A Lightning run that resumed from an epoch's last step ignored `set_epoch`](bugs/python/lightning-skips-epoch-hooks.md)
- [A wrapper that read a `TileLoader` in another thread moved its position past untrained batches](bugs/python/lightning-threaded-wrapper-skips-batches.md)
- [An abandoned read iterator could deadlock its Python process](bugs/python/python-abandoned-iterator-deadlock.md)
- [A conditional Python put got 412 after it was applied](bugs/python/python-applied-put-fails-condition.md)
- [Under a read rate, the Python loader read nothing](bugs/python/python-batch-read-discards-progress.md)
- [A Python write that a proxy buffered for over 30 s never succeeded](bugs/python/python-buffered-write-never-succeeds.md)
- [Python `create_bucket` could undo a deletion](bugs/python/python-creates-bucket-twice.md)
- [A response cut in its headers read as an empty tile](bugs/python/python-cut-header-reads-as-empty.md)
- [Python reported an applied put as rejected](bugs/python/python-denial-hides-applied-write.md)
- [The Python client did not verify large objects](bugs/python/python-does-not-verify-large-objects.md)
- ["cluster is full" hid a write that a proxy had resent](bugs/python/python-full-hides-applied-write.md)
- [A held attempt of an acknowledged Zarr set undid a later delete](bugs/python/python-held-attempt-undoes-delete.md)
- [Batch reads ignored the size of members from 8 GiB](bugs/python/python-ignores-pax-size.md)
- [A failover ended a Python upload whose members exceeded the tile limit](bugs/python/python-large-member-unknown-outcome.md)
- [Python's first write to a new directory was refused, and a large one sealed twice](bugs/python/python-large-put-sealed-twice.md)
- [Behind nginx, Python applied a put twice](bugs/python/python-put-applied-twice-behind-nginx.md)
- [Python put of an open file acknowledged an empty tile](bugs/python/python-put-file-stores-empty-tile.md)
- [Python put could not store non-ASCII metadata](bugs/python/python-put-rejects-non-ascii-header.md)
- [get_range returned the whole tile](bugs/python/python-range-returns-whole-tile.md)
- [Retries alternated between two paused gateways](bugs/python/python-retries-only-paused-gateways.md)
- [The Python client's retry applied a write twice](bugs/python/python-retry-applies-write-twice.md)
- [A Python client with a slow clock could not overwrite a recent tile](bugs/python/python-slow-clock-refused.md)
- [A Python put raised UnavailableError after it was applied](bugs/python/python-unavailable-but-applied.md)
- [Python's `upload` rejected NumPy bytes, and a bad tile hid an unknown outcome](bugs/python/python-upload-input-errors.md)
- [Python upload set no Content-Type above 4 MiB](bugs/python/python-upload-omits-content-type.md)
- [A request body had only 3 s to be sent](bugs/python/python-upload-send-timeout.md)
- [A task of a closed or disconnected dask client replaced a later write](bugs/python/task-of-ended-dask-client-overwrites.md)
- [A dask task that another task had withdrawn replaced that task's later put](bugs/python/task-withdraws-dask-task.md)
- [A worker held over three times buffer_size](bugs/python/torch-buffer-exceeds-bound.md)
- [A chained dataset repeated and omitted tiles](bugs/python/torch-chained-dataset-uses-stale-epoch.md)
- [A pickled dataset repeated one partial epoch](bugs/python/torch-copied-dataset-ignores-epoch.md)
- [Every rank of Lightning's DDP read the tiles of rank 0](bugs/python/torch-ddp-ranks-read-same-tiles.md)
- [TileLoader yielded nothing in every second epoch](bugs/python/torch-every-second-epoch-empty.md)
- [Forked runs corrupted each other's epochs](bugs/python/torch-forked-runs-share-position.md)
- [A `TileLoader` called a subclass's `set_epoch` only on a copy](bugs/python/torch-subclass-set-epoch-not-called.md)
- [A TileLoader shortened the epochs of a plain loader of its dataset](bugs/python/torch-tile-loader-moves-plain-loader.md)
- [A task that dask.distributed had withdrawn replaced a later write](bugs/python/withdrawn-dask-task-overwrites.md)
- [A write waited for an event loop of dask that could not run](bugs/python/write-waits-for-a-stopped-loop.md)
- [A cancelled Zarr write undid later writes](bugs/python/zarr-cancelled-set-overwrites.md)
- [`nchunks_initialized` raised for the array `1` if `10` existed](bugs/python/zarr-counts-chunks-of-longer-name.md)
- [Chunks of an interrupted Zarr call appeared in the array that replaced it](bugs/python/zarr-failed-set-outlives-delete-dir.md)
- [The garbage collector could deadlock a Zarr call](bugs/python/zarr-finalizer-deadlock.md)
- [One rejected key made the Zarr store repeat its batch](bugs/python/zarr-rejected-key-repeats-other-writes.md)
- [A sharded Zarr array returned another chunk's data](bugs/python/zarr-shard-read-mixes-versions.md)
- [A Zarr store hung after all tasks of its event loop were cancelled](bugs/python/zarr-store-hangs-after-cancel-all.md)
- [A stored Zarr set raised UnavailableError](bugs/python/zarr-unavailable-set-is-applied.md)

### recovery

- [The search after a recovery ended after five failures](bugs/recovery/adoption-gives-up.md)
- [The search after a recovery missed, or freed, the stripes that a later split shares](bugs/recovery/adoption-misses-stripes-of-a-later-split.md)
- [The search after a recovery skipped a stripe of which the log had only the first moves](bugs/recovery/adoption-skips-partly-committed-stripe.md)
- [A recovery from a stale survivor lost compacted tiles with partial keys](bugs/recovery/adoption-with-partial-keys.md)
- [A shard with large records never got a checkpoint](bugs/recovery/budget-starves-checkpoints.md)
- [A replica with a lost committed entry keeps its shard degraded (open)](bugs/recovery/diverged-replica-never-catches-up.md)
- [A new shard has no checkpoint for up to 2 minutes (open)](bugs/recovery/first-checkpoint-waits-for-budget.md)
- [Two replaced SSDs got only some staged tiles back](bugs/recovery/full-journals-restore-whole-payloads.md)
- [`health` was `ok` beside a large object that lacked a piece](bugs/recovery/health-ok-beside-incomplete-object.md)
- [`health` was `ok` beside the tiles that a recovery had lost (K23)](bugs/recovery/health-ok-beside-lost-tiles.md)
- [A map above one log entry blocked recovery](bugs/recovery/large-map-blocks-recovery.md)
- [What a recovery left behind](bugs/recovery/lost-uploads-and-audit-gap.md)
- [`TestRandomRecoveries` required tiles whose checkpoints it had made fail](bugs/recovery/model-requires-a-failed-checkpoint.md)
- [A parent freed sealed tiles of a child that was restored from its checkpoint](bugs/recovery/parent-frees-segments-of-restored-child.md)
- [A purge freed other slides' listing tables before their checkpoint](bugs/recovery/purge-frees-listing-tables-early.md)
- [`recover` advised `--config`, which was given](bugs/recovery/recover-advises-a-given-flag.md)
- [`recover --dir` started a removed node](bugs/recovery/recover-starts-removed-node.md)
- [`recover` never finished if the map had lost a split](bugs/recovery/recovered-map-lacks-split.md)
- [A recovered parent served the keys of its healthy child](bugs/recovery/recovered-parent-serves-child-keys.md)
- [`recover` told the operator to start a node that was running](bugs/recovery/recovery-asks-to-start-running-node.md)
- [An interrupted admission blocked every later `recover`](bugs/recovery/recovery-blocked-by-interrupted-admission.md)
- [`recover` refused shard 1 if it had sealed nothing](bugs/recovery/recovery-blocked-by-map-chunks.md)
- [`recover` called a coordinator that was still starting](bugs/recovery/recovery-calls-starting-coordinator.md)
- [A recovery deleted a held tile, or lost a hold](bugs/recovery/recovery-deletes-held-tile.md)
- [`recover --yes` emptied a shard that its plan had refused](bugs/recovery/recovery-empties-refused-shard.md)
- [`recover` fenced members that still renewed their leases](bugs/recovery/recovery-fences-members-that-hold-leases.md)
- [One broken link made `recover` force a serving shard](bugs/recovery/recovery-forces-serving-shard.md)
- [`recover` adopted a long-stopped node's map, and freed sealed tiles](bugs/recovery/recovery-from-stale-map.md)
- [`recover` continued a split's child from an empty replica](bugs/recovery/recovery-from-unfilled-child.md)
- [A recovery left tiles without their bucket, and a later bucket of that name served them](bugs/recovery/recovery-hides-tiles-of-deleted-bucket.md)
- [`recover` ignored `accepted_node_secret`](bugs/recovery/recovery-ignores-accepted-secret.md)
- [`recover` read no map from set-aside state](bugs/recovery/recovery-ignores-set-aside-maps.md)
- [`recover` took an unmounted disk for an empty one](bugs/recovery/recovery-ignores-unmounted-disks.md)
- [Nodes of version 2 made a recovery lose tiles](bugs/recovery/recovery-in-a-mixed-cluster.md)
- [Listings and purges were wrong after a recovery](bugs/recovery/recovery-leaves-catalog-incomplete.md)
- [A recovery that undid a handoff left its split unfinished](bugs/recovery/recovery-leaves-split-unfinished.md)
- [`recover` missed a checkpoint that was wholly on stopped nodes](bugs/recovery/recovery-misses-hidden-checkpoint.md)
- [A recovered parent that had missed its split kept the child's range](bugs/recovery/recovery-parent-misses-split.md)
- [`recover` never printed a plan](bugs/recovery/recovery-plans-forever.md)
- [`recover` preferred a paused member to a newer checkpoint](bugs/recovery/recovery-prefers-paused-member.md)
- [`recover` printed a time after changes that it undid](bugs/recovery/recovery-prints-late-time.md)
- [`recover` failed with "staging is full" on every run](bugs/recovery/recovery-salvage-overfills-journal.md)
- [`TestRecoverFromThreeLostSSDs` failed if nothing was lost](bugs/recovery/recovery-test-needs-a-loss.md)
- [The first `recover --yes` after the loss of every SSD failed on hard disks](bugs/recovery/recovery-times-out-on-hard-disks.md)
- [A restore lost staged tiles that an outdated member still had](bugs/recovery/restore-drops-surviving-payloads.md)
- [A restore of unreadable tiles undoes their newer attributes](bugs/recovery/restore-reverts-attributes.md)
- [A lost piece of a retained object kept its neighbours without redundancy](bugs/recovery/retained-piece-blocks-salvage.md)
- [The salvage of a broken stripe never finished on a full cluster](bugs/recovery/salvage-needs-capacity.md)
- [A split or a put during `recover` left tiles out of all listings](bugs/recovery/split-during-recovery-hides-tiles.md)
- [A recovery from a stopped survivor lost the tiles that were compacted after it stopped](bugs/recovery/stale-survivor-loses-compacted-tiles.md)
- [A request during a forced recovery crashed a node](bugs/recovery/status-of-a-replica-without-members.md)
- [Listings failed after a recovery has undone the delete of an indexed slide](bugs/recovery/undone-delete-fails-listings.md)
- [The health stays `unavailable` after a recovery has undone deletes](bugs/recovery/undone-deletes-keep-health-unavailable.md)
- [The chunks of a shard that a recovery had undone were never freed](bugs/recovery/undone-shard-leaks-chunks.md)
- [A recovery that undid a split freed the stripes into which the child had compacted](bugs/recovery/undone-split-frees-compacted-tiles.md)
- [`unreadable` failed with "key is outside the shard's range"](bugs/recovery/unreadable-fails-during-a-split.md)
- [`unreadable` listed the key of an open upload](bugs/recovery/unreadable-lists-key-of-open-upload.md)
- [`unreadable` listed an intact key after an interrupted large put](bugs/recovery/unreadable-lists-key-of-unfinished-put.md)
- [`unreadable` listed a large object that had been put again](bugs/recovery/unreadable-lists-replaced-object.md)
- [Recovery guessed whether unsearched disks mattered](bugs/recovery/unsearched-nodes-need-a-flag.md)

### restore

- [An abandoned restore undid the next one, or made it report lost tiles](bugs/restore/abandoned-restore-undoes-the-next.md)
- [A restore completed damaged slides, and left whole ones incomplete](bugs/restore/completion-inferred-from-times.md)
- [A restore replaced a readable object by a destroyed one](bugs/restore/destroyed-content-restored.md)
- [One fast monotonic clock misdated changes, and a restore brought a deleted tile back](bugs/restore/fast-clock-misdates-changes.md)
- [A restore completed an image whose named level was half rewritten](bugs/restore/half-rewritten-image-completed.md)
- [A legal hold did not keep tiles that were deleted before it](bugs/restore/hold-loses-earlier-deletes.md)
- [A restore completed an image without its descriptor or its pixels, and hid purged keys](bugs/restore/image-completed-without-a-part.md)
- [`restore --list` offered times at which a restore deleted the slide](bugs/restore/listed-times-precede-the-slide.md)
- [`live_bytes` was negative after the period was set to 0](bugs/restore/negative-live-bytes.md)
- [An outage was taken for a loss of tiles' details](bugs/restore/outage-taken-for-a-loss.md)
- [A partly overlapping legal hold forgot the restorable time of a released one](bugs/restore/overlapping-hold-forgets-restorable-time.md)
- [`delete` removed a part of a slide at the end of its retention](bugs/restore/partial-delete-at-the-end-of-a-retention.md)
- [Content that was overwritten before a legal hold could never be restored](bugs/restore/release-frees-overwritten-content.md)
- [A restore after a release and a purge deleted live tiles](bugs/restore/released-hold-drops-the-limit-of-a-purge.md)
- [A restore deleted a tile after a purge or a salvage at level 3](bugs/restore/restore-after-a-purge-at-level-3.md)
- [After a purge, a restore deleted tiles that had existed](bugs/restore/restore-after-a-purge.md)
- [A restore completed a slide that another writer had changed meanwhile](bugs/restore/restore-completed-a-concurrent-write.md)
- [A restore completed an image while the change of its part was unpublished](bugs/restore/restore-precedes-report-of-a-part.md)
- [Intact retained tiles could not be restored after the loss of their listing table](bugs/restore/retained-tiles-fail-their-trailers.md)
- [Retained tiles outlasted their period](bugs/restore/retained-tiles-outlast-their-period.md)
- [A restore left an image incomplete that had been uploaded twice](bugs/restore/second-marker-has-no-period.md)
- [A second restore left a slide incomplete](bugs/restore/second-restore-left-a-slide-incomplete.md)
- [Three wrong clocks misdate changes (open; no fix is possible)](bugs/restore/three-wrong-clocks.md)
- [Two wrong clocks misdated changes](bugs/restore/two-wrong-clocks.md)
- [A restore just after a restart of all nodes reports intact tiles as `unknown` (open)](bugs/restore/unknown-after-a-cold-start.md)
- [A wider legal hold forgot the restorable time of a released one](bugs/restore/wider-hold-forgets-restorable-time.md)
- [A restore included a write that no read had seen yet](bugs/restore/write-dated-before-its-commit.md)

### space

- [A purge on a full SSD could crash the node](bugs/space/canceled-index-compaction-panics.md)
- [`check-stop` and `node drain` counted full nodes as destinations of a seal](bugs/space/check-stop-counts-full-nodes.md)
- [Compaction and purges put long-sealed tiles back on the SSDs](bugs/space/compaction-restages-sealed-tiles.md)
- [A compaction staged sealed tiles with long keys, and a recovery lost them](bugs/space/compaction-stages-tiles-with-long-keys.md)
- [Checkpoints of tiny tiles with a directory each exceeded 2.0x](bugs/space/directory-per-tile-checkpoints.md)
- [A drain stopped compaction for a turnover](bugs/space/drain-stops-reclaim.md)
- [An early seal wrote only its first stripe](bugs/space/early-seal-writes-one-stripe.md)
- [A large object was sealed whole before its condition failed](bugs/space/failed-condition-seals-object.md)
- [A failed disk of five nodes gave "cluster is full"](bugs/space/failed-disk-reported-as-full.md)
- [Small slides cost 2.15x on ext4 (F23)](bugs/space/file-system-amplification.md)
- [The first wave of deletes took a small shard past 2.0x](bugs/space/first-wave-of-a-small-shard.md)
- [The repair of a replaced disk did not finish in a full cluster](bugs/space/full-cluster-repair.md)
- [One refused seal suspended the write budget for 30 s](bugs/space/full-file-system-mark-outlasts-its-cause.md)
- [After the capacity file system had filled, scattered deletes freed nothing (F7)](bugs/space/full-file-system-never-reclaims.md)
- [On full file systems, only the shards with refused seals compacted](bugs/space/full-file-system-stops-only-some-shards.md)
- [Full file systems in one rack stop all seals (open)](bugs/space/full-file-systems-of-a-rack-stop-seals.md)
- [A full SSD was not reported while only reads ran, and its node then hung at its start without a message](bugs/space/full-ssd-blocks-a-start.md)
- [A full SSD and a failed capacity disk counted as one failure](bugs/space/full-ssd-margin-ignores-failed-disk.md)
- [A full SSD was reported as full capacity disks](bugs/space/full-ssd-reported-as-full-disks.md)
- [Once the index had filled the SSDs, deletes were refused and nodes could not restart (F6)](bugs/space/full-ssds-refuse-deletes.md)
- [Puts to a flat directory with a slide index stalled](bugs/space/indexed-flat-directory-stalls-puts.md)
- [A nearly full journal moved two payloads for ever](bugs/space/journal-moves-two-payloads-for-ever.md)
- [Larger smallest stripes made small journals refuse puts](bugs/space/larger-stripes-fill-journals.md)
- [A leader whose SSD was full kept its shards, and refused their writes and deletes (F5)](bugs/space/leader-with-full-ssd.md)
- [Leveling of a full cluster exceeds 2.0x (open)](bugs/space/leveling-of-a-full-cluster.md)
- [Changes of attributes rebuilt listing tables outside the write budget](bugs/space/listing-tables-bypass-the-budget.md)
- [A node that started on a full SSD made all shards of five nodes refuse puts](bugs/space/one-full-ssd-refuses-all-puts.md)
- [A capacity file above its file system's size hid the fill level](bugs/space/oversized-file-hides-fill-level.md)
- [A tile that was overwritten during a split had neither content after a restore](bugs/space/overwrite-during-split-is-not-sealed.md)
- [Overwritten segments waited for a checkpoint that the budget could not pay for](bugs/space/overwritten-segments-outlive-reclaim-time.md)
- [A padded segment stayed although it was 83% dead](bugs/space/padding-keeps-a-dead-segment.md)
- [A preallocated capacity file took no seals, and a file system without a size no puts](bugs/space/preallocated-file-takes-no-seals.md)
- [From 85% full, compaction rewrote far more than it had to (K30)](bugs/space/pressure-compacts-too-much.md)
- [After the replacement of a dead node, no rebalance restored rack redundancy](bugs/space/rebalance-keeps-stripes-too-wide-for-racks.md)
- [A rebalance never ended if a destination's file system was full](bugs/space/rebalance-writes-to-a-full-file-system.md)
- [Waves under 63% had no reclaim bound under load (K27)](bugs/space/reclaim-bound-under-load.md)
- [Markers, new uploads and restores filled a full cluster to 100%](bugs/space/records-take-the-reserve.md)
- [Full-cluster tests that failed with some schedules](bugs/space/repair-backoff-blocks-compaction.md)
- [A repair never ended if its only spare nodes were full](bugs/space/repair-stalls-on-full-spares.md)
- [Repair waited for a spare node whose file system was full](bugs/space/repair-waits-for-full-file-system.md)
- [A fragmented reserve, and the reads of a slot table rebuild (open)](bugs/space/reserve-and-rebuild-overheads.md)
- [Seven equal nodes refused puts at 78%](bugs/space/returned-nodes-leave-cluster-full.md)
- [Seals stayed limited for over a turnover after a failure (T12)](bugs/space/seal-limit-outlasts-turnover.md)
- [After splits, compaction spent the reserve of a full cluster and freed nothing](bugs/space/shared-segments-spend-reserve.md)
- [Slow overwrites spent the checkpoint credit of an earlier load](bugs/space/slow-overwrites-spend-saved-credit.md)
- [Padding cost up to 2.37x (F29)](bugs/space/small-chunk-padding.md)
- [The compaction of small shards exceeds 2.0x through padding](bugs/space/small-compaction-stripes.md)
- [Compaction did not resume once its reserve was spent](bugs/space/spent-reserve-stops-compaction.md)
- [A split refuses puts at 82% full (open)](bugs/space/split-counts-the-quota-twice.md)
- [A split stayed pending while the journals were full](bugs/space/split-pending-on-full-journals.md)
- [A restore lost sealed content because of one staged tile (rows 8 and 9)](bugs/space/staged-tile-loses-sealed-content.md)
- [Stale fill levels refuse writes early on small disks](bugs/space/stale-fill-levels.md)
- [The status page advised deletes that free nothing](bugs/space/status-page-omits-retained-tiles.md)
- [After the load had stopped, overdue segments stayed although the cluster was far below 2.0x](bugs/space/stopped-load-leaves-overdue-segments.md)
- [A huge reclaim time made the catalog sweep run without a pause](bugs/space/sweep-reclaim-time-overflow.md)
- [A full cluster stayed full after deletes under an undelete period](bugs/space/versions-take-the-reserve.md)
- [Widening wrote to nodes that were over 90% full](bugs/space/widening-writes-to-nearly-full-nodes.md)
- [Writes outside the budget, and dead space beyond the reclaim time (rows 54 to 58, 70)](bugs/space/writes-outside-the-budget.md)

### transfer

- [A backup drops or changes user metadata](bugs/transfer/backup-drops-metadata.md)
- [Five ways in which `export` or `import` exited with 0 after an inexact copy](bugs/transfer/backup-is-not-exact.md)
- [`import`, `export` and the follower give slides the wrong state](bugs/transfer/copies-get-wrong-slide-states.md)
- [A copy completed an image whose descriptor or named levels differed](bugs/transfer/copies-ignore-image-parts.md)
- [A repeated export failed after a key had changed between file and directory](bugs/transfer/export-blocked-by-empty-directory.md)
- [Export and import on two machines change Content-Type (D19)](bugs/transfer/export-changes-content-type.md)
- [A finished export is empty files after a power failure (D11)](bugs/transfer/export-is-not-synced.md)
- [Two exports left two files for one key](bugs/transfer/export-leaves-two-files-for-a-key.md)
- [A client's first upload to a shard crossed its link twice](bugs/transfer/first-upload-is-sent-twice.md)
- [An import takes a live object for a deleted one (D16)](bugs/transfer/import-counts-live-object-as-deleted.md)
- [`import` counted a held tile as imported on every run](bugs/transfer/import-counts-unchanged-tile.md)
- [`import` changed the ETag of an object whose last part is empty](bugs/transfer/import-empty-last-part.md)
- [Under a retention, an import ends with a false error after a multipart object](bugs/transfer/import-fails-on-multipart-under-retention.md)
- [An import went on after its check of the feature level had failed](bugs/transfer/import-ignores-failed-level-check.md)
- [An import stores one part twice and drops another (D10)](bugs/transfer/import-ignores-part-offsets.md)
- [An import replaced a concurrent put that was not applied yet](bugs/transfer/import-misses-accepted-write.md)
- [An import replaces a concurrent change that keeps the MD5](bugs/transfer/import-overwrites-concurrent-write.md)
- [An import overwrites a newer tile of the same second (D9)](bugs/transfer/import-overwrites-newer-tile.md)
- [An import copies a future-dated object on every run (D15)](bugs/transfer/import-repeats-future-objects.md)
- [An import sends a write with an unknown outcome again](bugs/transfer/import-repeats-unknown-outcomes.md)
- [`import` replaces a tile that has lost its MD5 with another version](bugs/transfer/import-replaces-tile-without-md5.md)
- [An import took changed metadata for up to date if the source's clock was fast](bugs/transfer/import-skips-future-attributes.md)
- [An import leaves out tiles under a legal hold (D8)](bugs/transfer/import-skips-held-tiles.md)
- [An import stores a composite checksum as one of the content (D17)](bugs/transfer/import-stores-unverified-checksum.md)
- [An import stores the temporary files of a killed export (D18)](bugs/transfer/killed-export-adds-keys.md)
- [Long names stopped `upload` and Python's `delete_batch`, and `bench` ran out of files](bugs/transfer/long-names-exceed-request-limits.md)
- [`export` and `import` failed on slow links](bugs/transfer/transfers-fail-on-slow-links.md)

### write-ordering

- [An abandoned change of a bucket replaces a later one (A4)](bugs/write-ordering/abandoned-bucket-change.md)
- [An abandoned DeleteBucket deletes the bucket that was created again (A7)](bugs/write-ordering/abandoned-bucket-delete.md)
- [An abandoned completion destroys a later part](bugs/write-ordering/abandoned-completion.md)
- [An abandoned PUT undid a prefix delete at level 1, or entered a new bucket of the same name](bugs/write-ordering/abandoned-put-after-unlogged-delete.md)
- [An abandoned abort destroys later parts (A16)](bugs/write-ordering/abandoned-upload-abort.md)
- [An abandoned large PUT undid a later DELETE (A9)](bugs/write-ordering/buffered-body-renews-deadline.md)
- [A proxy's copy of a CopyObject, or of an unsigned put, undid a later write](bugs/write-ordering/copy-with-other-content.md)
- [A create-only put over an existing key was acknowledged](bugs/write-ordering/create-only-put-is-superseded.md)
- [The retry of boto3's CRT client undid a later write](bugs/write-ordering/crt-retry-counts-as-a-new-call.md)
- [A denied prefix delete made other callers' puts fail](bugs/write-ordering/denied-prefix-delete-blocks-puts.md)
- [A retry undid a later put after another caller's equal call](bugs/write-ordering/equal-call-uses-up-refusals.md)
- [A PUT was acknowledged and dropped in a failover (A1)](bugs/write-ordering/failover-loses-put.md)
- [Writes of forked pyarrow workers were acknowledged without effect](bugs/write-ordering/forked-invocation-ids.md)
- [A proxy's copy was applied twice if its first result was already summarized](bugs/write-ordering/fresh-copy-after-summary.md)
- [An abandoned PUT whose body had not begun undid a delete](bugs/write-ordering/head-without-body-undoes-delete.md)
- [A delete that a legal hold refuses still deletes tiles (E5)](bugs/write-ordering/held-delete-has-effects.md)
- [A held write undid a later one when its transit to the leader was slow](bugs/write-ordering/held-write-in-a-partial-partition.md)
- [A held DELETE of an absent key let a held PUT undo a later DELETE](bugs/write-ordering/held-write-without-effect-hides-delete.md)
- [An abandoned S3 write whose close is hidden can undo a later write (rows 1 to 3 and 60; open)](bugs/write-ordering/hidden-close.md)
- [A node that was killed during a split could not start again](bugs/write-ordering/history-record-cuts-a-write.md)
- [An interrupted tar upload undid a later DELETE (A8)](bugs/write-ordering/interrupted-tar-upload-undoes-delete.md)
- [Late puts all asked one catalog shard](bugs/write-ordering/late-puts-ask-one-catalog-shard.md)
- [A retry missed a later write of the same log entry](bugs/write-ordering/later-write-of-the-same-entry.md)
- [Behind HAProxy, a one-sided reset let a retry undo a later write](bugs/write-ordering/load-balancer-holds-a-response.md)
- [A leader whose clock stopped for over a minute undid a prefix delete](bugs/write-ordering/long-clock-stop-hides-prefix-delete.md)
- [A node's stopped or fast clock hid that a PUT was abandoned (partly open)](bugs/write-ordering/node-clock-hides-delay.md)
- [A PUT with an old signature undid a DELETE that the leader had forgotten (A12, rows 1 and 2)](bugs/write-ordering/old-signature-with-missing-history.md)
- [An abandoned put restored a tile whose delete was summarized](bugs/write-ordering/ordered-change-hides-summary.md)
- [One failure of TestLargeObjects/overwritten_read](bugs/write-ordering/overwritten-read-failure.md)
- [A prefix delete that had deleted tiles returned an error that means "no effect"](bugs/write-ordering/partial-prefix-delete-reported-as-refused.md)
- [A pause between two clock reads made a signature look younger](bugs/write-ordering/pause-shrinks-signature-age.md)
- [A held DELETE undid a PUT that had waited at a paused gateway](bugs/write-ordering/paused-gateway-looks-like-slow-signer.md)
- [A leader whose clock stops applies an abandoned put](bugs/write-ordering/paused-leader-applies-abandoned-put.md)
- [One prefix delete deleted a key twice, and so an acknowledged put](bugs/write-ordering/prefix-delete-applied-twice.md)
- [`DeletePrefix` returned too low a count, and no error](bugs/write-ordering/prefix-delete-undercounts.md)
- [Two self-copies both passed `x-amz-copy-source-if-unmodified-since`](bugs/write-ordering/racing-self-copies.md)
- [A harmless retry made a later write succeed without effect](bugs/write-ordering/repetition-supersedes-later-write.md)
- [A PUT that nginx resent got 503, although its tile was stored](bugs/write-ordering/resent-put-reported-as-refused.md)
- [A gateway's resend counted as a further attempt of its caller](bugs/write-ordering/resent-rpc-counts-as-an-attempt.md)
- [An SDK's retry after an hour was a new call (narrowed; the rest is proved)](bugs/write-ordering/retry-after-the-history.md)
- [A retry of the AWS CLI deleted a later tile](bugs/write-ordering/retry-without-an-id.md)
- [A second pause, or pipelining, hid a request's wait (A11, row 2)](bugs/write-ordering/second-pause-hides-wait.md)
- [A slow signer is refused after its own request](bugs/write-ordering/slow-signer-refused-after-own-request.md)
- [A PUT whose body was held undid a later DELETE (A10)](bugs/write-ordering/stalled-body-undoes-delete.md)
- [After a pause of its virtual machine, a gateway's writes were dropped (A3)](bugs/write-ordering/stopped-gateway-clock-loses-put.md)
- [A pause of a leader's virtual machine dropped acknowledged PUTs (A2)](bugs/write-ordering/stopped-leader-clock-loses-put.md)
- [Copies of summarized writes](bugs/write-ordering/summarized-copies.md)
- [After a suspension of all nodes, new tiles expire early](bugs/write-ordering/suspension-dates-tiles-early.md)
- [The request IDs of a tar upload depended on the gateway's MIME table](bugs/write-ordering/ticket-depends-on-mime-table.md)
- [A write that was never compared with its date hid earlier changes](bugs/write-ordering/unchecked-write-hides-change.md)
- [`Upload` with `IfAbsent` got `ErrUnavailable` for indexed keys](bugs/write-ordering/upload-if-absent-of-indexed-tile.md)
- [A held DELETE undid a PUT that had waited without being late](bugs/write-ordering/wait-with-a-cached-fence-looks-like-slow-signer.md)
- [A put of a hot key is refused although its caller waits (row 60; open)](bugs/write-ordering/waiting-put-refused-in-failover.md)
