# The second site: each known bug of 35b706de, and each demand of issue 47

A model went through the rows. "Passes" means that the row's cases were run on real processes, once each, on a build of d3cfa47e's changes.

| Row | State | Journal | Case |
|---|---|---|---|
| The mass-delete guard estimates a size | Fixed. A purged mass delete and one after a reset are counted too. | [mass-delete-guard-estimates](backup/mass-delete-guard-estimates.md), [reset-confirms-later-deletes](backup/reset-confirms-later-deletes.md) | Passes |
| Without a cursor, the follower mirrors any source | Fixed | [follower-without-cursor-mirrors-any-source](backup/follower-without-cursor-mirrors-any-source.md) | Passes |
| Followers in both directions, or into their source | Fixed | [followers-in-a-cycle](backup/followers-in-a-cycle.md) | Passes |
| The failback drops legal holds | Fixed | [failback-drops-legal-holds](backup/failback-drops-legal-holds.md) | Passes |
| A second failover enables a revoked credential | Fixed | [second-failover-enables-revoked-credential](backup/second-failover-enables-revoked-credential.md), [revocation-after-failback-is-permanent](backup/revocation-after-failback-is-permanent.md) | Passes |
| Deleted tiles return | Fixed | [follower-restores-deleted-tiles](backup/follower-restores-deleted-tiles.md) | Passes. The set-up of `partition_restores_deleted_tiles` waits for a copy that no longer happens. A copy that waits for the partition's own tiles instead fails on 35b706de, and passes. |
| `complete_until` passes stale or unreadable tiles; O14 | Fixed | [complete-until-passes-unfinished-work](backup/complete-until-passes-unfinished-work.md), [unread-release-drops-deletes](backup/unread-release-drops-deletes.md) | Passes |
| O4: a renamed tile has neither name | Fixed for any number of renames within four intervals. Endless ones cannot be told from temporary files, by proof. A name between the bounds of over 16 deletes is not noticed. | [renamed-tile-missing-under-both-names](backup/renamed-tile-missing-under-both-names.md) | None; `TestFollow/rename-fails` and `/renames` |
| Held tiles that a rule has expired never arrive | Fixed | [held-tiles-expire-before-their-hold](backup/held-tiles-expire-before-their-hold.md) | The tester's script passes |
| A copied hold denies copies after a recovery | Open. The fix lost held tiles, and was withdrawn. | [copied-hold-denies-its-own-tiles](backup/copied-hold-denies-its-own-tiles.md) | None; `TestFollow/known-held` |
| A failback deletes, replaces or rewrites tiles | Fixed | [failback-takes-backup-state-for-changes](backup/failback-takes-backup-state-for-changes.md) | The tester's scripts pass |
| Restored metadata does not reach a backup with a retention | Fixed. **Open** during a suspension, for which nothing was built. | [restored-attributes-are-not-copied](backup/restored-attributes-are-not-copied.md) | The tester's script passes; `TestFollow/known-metadata` is expected to fail |
| A longer grace time is not copied | Fixed without a lock | [grace-time-is-copied-once](backup/grace-time-is-copied-once.md) | The tester's script passes |
| With partitions, `complete_until` stops beside repeated completions | **Open**, and not tried | [marker-waits-for-later-parts](backup/marker-waits-for-later-parts.md) | `TestFollow/known-marker` is expected to fail |
| A replaced hold leaves a gap | Fixed. **Open** beside an older version of a held tile. | [replaced-hold-leaves-a-gap](backup/replaced-hold-leaves-a-gap.md) | `TestFollow/hold-replaced` and `/known-gap` |
| A copied retention or a quota stops the backup | Fixed | [retention-precedes-earlier-changes](backup/retention-precedes-earlier-changes.md), [quota-stops-backup](backup/quota-stops-backup.md) | Passes |
| Zarr's grace time stops the backup | Fixed without a lock. With one, or without `admin`, proved impossible. | [late-zarr-metadata-stops-backup](backup/late-zarr-metadata-stops-backup.md) | Passes |
| An import fails on a multipart object under a retention | Fixed | [import-fails-on-multipart-under-retention](transfer/import-fails-on-multipart-under-retention.md) | Passes |
| Two followers keep replacing each other | Fixed | [replaced-follower-restarts](backup/replaced-follower-restarts.md) | Passes |
| O3: a copied purge erases a later delete | Fixed | [copied-purge-erases-later-delete](backup/copied-purge-erases-later-delete.md), [copied-purge-precedes-denied-deletes](backup/copied-purge-precedes-denied-deletes.md) | None; the tester's script for the second passes |
| A suspended follower drops overwrites | Fixed | [suspended-follower-drops-overwrites](backup/suspended-follower-drops-overwrites.md) | None |
| `--apply-settings` discards the lock | Fixed | [settings-discard-the-lock](backup/settings-discard-the-lock.md) | None |
| O5: an object without MD5 is checked by size alone | Another size is now refused. Of the same size, nothing is left to compare. | [import-replaces-tile-without-md5](transfer/import-replaces-tile-without-md5.md) | None |
| O20: the copy of the audit log keeps a purged name | Fixed with `--copy purges` | [audit-copy-keeps-purged-name](backup/audit-copy-keeps-purged-name.md) | None |
| Partitions that stand still, and their rate of deletes | No deadlock, by proof. Two delays are removed. The stall was not reproduced. | [partitions-wait-without-copying](backup/partitions-wait-without-copying.md) | None |

## The issue's demands

| Demand | Test |
|---|---|
| No delete without stored evidence, over a sliding day | `TestFollow/guard`, `/recovered`, `/first-round`, `/after-reset`, `/whole-scan`, `TestDeleteWindowSlides` |
| No progress past unfinished work, and a pending key holds back no other | `TestFollow/held`, `/quota`, `/denied`. One exception: a failed put holds back the deletes of tiles with its content. |
| Every write confirms the owner, a key has one partition, and cycles are refused | `TestFollow/retry`, `/late-write`, `/foreign`, `/cycle` |
| A random test with kills, pauses, recoveries at either site, retentions, quotas, partitions and failovers | `TestFollowerUnderRandomFaults`, which now also renames a tile |
| A planted bug for each property | See below |

Each of these patches in `test/mutations` was also run once against the random test with seed 1, which found it. CI runs them against the scripted tests, which are faster.

| Property | Planted bug |
|---|---|
| The backup has every change before `complete_until` | `follower-passes-pending-keys` |
| Unconfirmed deletes stay within the limit | `follower-forgets-deletes` |
| The backup catches up | `follower-never-retries` |
| A complete slide has a verified state | `follower-completes-changed-slide` |
| No write follows a failover | `follower-writes-after-failover` |
| A renamed tile keeps a name | `follower-deletes-old-name` |

## Contradictions

- **X31.** The guarantee now names both exceptions that remain, as the manual does. Each is necessary. A tile that the backup's own rule has expired would be deleted again after each copy.
  During a suspension the source may have lost data, so its older version would replace the only copy of the newer one. A renamed tile is no exception: the delete of its old name is a later change of that key.
- **X47.** A follower creates a missing bucket, as any import does, and `TestFollow` relies on that. The manual's credential is limited to one bucket and may create none. The help and the manual now both say so.
