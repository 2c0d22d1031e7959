# Restore, undelete and purge: each known bug of 35b706de

"Case" means that the testers' script passed on real processes of c9ba4a74, once. A row without one has only the project's tests.

## The rows of section 2

| Row | State | Journal | Checked by |
|---|---|---|---|
| An outage makes a restore delete tiles, changes retain nothing, and listings have wrong ETags; a restore after a salvage | Fixed | [Outage](restore/outage-taken-for-a-loss.md), [salvage at level 3](restore/restore-after-a-purge-at-level-3.md) | Three cases |
| A restore after a purge deletes live tiles | Fixed. At level 3 it relies on the audit log. | [Level 4](restore/restore-after-a-purge.md), [level 3](restore/restore-after-a-purge-at-level-3.md) | Case |
| A time of `--list` deletes live tiles | Fixed | [Listed times](restore/listed-times-precede-the-slide.md) | Two cases |
| O10, O11: two wrong clocks | Fixed. Three: proof that no fix is possible. | [Two](restore/two-wrong-clocks.md), [three](restore/three-wrong-clocks.md) | Case |
| A denied purge has effects | Fixed | [Denied purge](purge/denied-purge-has-effects.md) | Two cases |
| A restore replaces a readable object by a destroyed one | Fixed | [Destroyed content](restore/destroyed-content-restored.md) | Case |
| Concurrent object lock calls | Fixed | [Race](access/object-lock-race.md) | Case |
| O2: clocks reopen the grace time | Fixed, also after [cold starts from outdated maps](access/cold-start-reuses-an-epoch.md) | [Grace time](access/grace-time-reopens.md) | |
| K22: a clock step before the finalization | Fixed, except in nodes of version 2.1 | [Clock step](cluster/clock-step-before-finalization.md) | |
| O13: a tile without an MD5 is replaced by any bytes | Fixed as far as a size can tell; nothing else is left to compare | [`upload`](completion/upload-replaces-tile-without-etag.md), [`import`](transfer/import-replaces-tile-without-md5.md) | |
| O21: a hold does not keep earlier deletes and overwrites | Fixed | [Deletes](restore/hold-loses-earlier-deletes.md), [overwrites](restore/release-frees-overwritten-content.md) | |
| O21: a partial prefix delete at a retention's end | Fixed | [Partial delete](restore/partial-delete-at-the-end-of-a-retention.md) | |
| Retained tiles outlast their period | Fixed | [Period](restore/retained-tiles-outlast-their-period.md), [`live_bytes`](restore/negative-live-bytes.md) | Three cases |
| A restore includes a write that no read saw | Fixed | [Dates](restore/write-dated-before-its-commit.md) | Case |
| A purged key returns to the journals | Fixed | [Journals](purge/purged-key-returns-to-journals.md) | Case |
| K17: any credential reads a boundary's name | Fixed | [Masks](access/map-shows-foreign-names.md) | Case |
| K17: a purged name stays in a boundary | **Open.** Three attempts have failed. | [Attempts](../decisions/names-in-boundaries.md) | Expected failure |
| O20: the name stays in the backup's audit copy | Fixed with `--copy purges`. A purge also erases the followers' names in the control group. The name in a stopped follower's cursor is **open**, and not tried. | [Audit copy](backup/audit-copy-keeps-purged-name.md), [control group](purge/control-group-keeps-incomplete-slides.md) | |
| `upload --watch` uploads an erased slide again | Fixed | [First fix](completion/watch-uploads-erased-slide.md), [last](completion/watch-forgets-erased-slide.md) | |
| A purge exits with 0 without erasing; its receipt omits things | Fixed | [Exit code](purge/purge-succeeds-without-erasing.md), [receipt](purge/purge-hides-what-it-left.md) | Two cases |

## The demands of issue 46

| Demand | State |
|---|---|
| An uncertain key stays, and the command names it and fails | Met, except under three wrong clocks |
| A refused command has changed nothing; one that exits with 0 has done its work | Met: the rows of denied purges and exit codes |
| One predicate says whether a version is retained | `DeletionPolicy.IsRetained`, with the holds' `KeepsVersions` |
| The manual's procedure gives the right slide for Zarr and a repeated `upload` | Met: `TestEachListedChangeIsUndoneByItsTime`, and the case with zarr-python |
| The property in the random simulation; no `mayMisdateChanges`; no refusal without faults | Met: `TestRestoresUnderRandomFaults`. It skips the comparison after three wrong clocks. |
| K17 under the default settings | **Not met** |

## Forced recovery, and later finds

| Bug | State |
|---|---|
| A split or a put during `recover` hides tiles from listings | [Fixed](recovery/split-during-recovery-hides-tiles.md); both of the tester's scripts pass |
| A restore completes an image with a half rewritten level, or beside a later descriptor | [Both](restore/half-rewritten-image-completed.md) [fixed](restore/image-completed-without-a-part.md) |
| Listings fail after an undone delete | [Fixed](recovery/undone-delete-fails-listings.md), also [during a purge](recovery/purge-frees-listing-tables-early.md) |
| K23: `health` is `ok` beside lost tiles | [Fixed](recovery/health-ok-beside-lost-tiles.md), also [for a large object](recovery/health-ok-beside-incomplete-object.md) whose pieces are undone |
| Partly overlapping holds forget a restorable time | [Fixed](restore/overlapping-hold-forgets-restorable-time.md) |
| A restore after a release and a purge deletes live tiles | [Fixed](restore/released-hold-drops-the-limit-of-a-purge.md) |
| Intact retained tiles stay `unknown` after a salvage | [Fixed](restore/retained-tiles-fail-their-trailers.md) |
| A credential destroys locked tiles by removing nodes | [Fixed](access/forced-removal-destroys-locked-tiles.md) |
| A recovery of the backup stops its audit copy and purges | [Fixed](backup/recovery-stops-the-audit-copy.md) |
| A shard stays degraded | **Open.** [The fix was withdrawn](recovery/diverged-replica-never-catches-up.md). |
| A restore just after a cold start reports intact tiles as `unknown` | **Open.** [No fix was tried](restore/unknown-after-a-cold-start.md). |
| A shard without a checkpoint | **Open.** [Two attempts](recovery/first-checkpoint-waits-for-budget.md) have failed. |

## Contradictions between promises

| | Resolution |
|---|---|
| X17 | The upgrade guide names the exception. A request of version 2.1 has no bound, so a delayed copy of it would erase tiles that were deleted after the purge. |
| X19 | The guarantees name the audit log and the control group. A receipt must say what was purged, and a lock forbids any change of the log. |
| X29 | `health` is fixed. A total is `null` while a shard cannot report it, since any number would be wrong. A crash can come between a write and the sync of its count, so no counter survives one exactly. The requirements are not in the repository, and still lack these two exceptions. |
| X32, X33 | No wrong clock reopens a grace time any more. The guarantees name the repair of an unreadable tile: without content and ETag, only its size can be compared, and a refusal would keep it unreadable for the whole retention. |
| X34 | The guarantees name protected and unknown keys, and three wrong clocks. |
| X38 | Fixed for this release's nodes. The guarantees name those of version 2.1, whose binary cannot change. |
| X44 | The code needs three running nodes, and the node secret while over half are down. The recovery guide now says so, as the help does. The changelog's "half" describes version 2.1. |

## Review of changed tests, by a model that did not write them

| Test | Verdict |
|---|---|
| `verifyRecovered` | As strict: a growth of the sealed bytes needs a committed segment. It now also checks the count of lost tiles. |
| `restore_model_test.go` | Sound. It excuses an absent key only after a purge that the restore has reported, and checks completions in more runs than before. |
| `retained_blocks_test.go` | Sound. It still compares exact counts, and expects the report of the purges that it runs. |
| The offline-disk test | It had hidden that `recover` did not name offline disks that hide the map. That is fixed, and two more tests take disks with checkpoint chunks offline. |
