# The known bugs at the limits, row by row

The rows are those of the list of known bugs at 35b706de. "Earlier" means that the fix was not measured again for this table.

| Row | State | Journal |
|---|---|---|
| F1: late puts ask one catalog shard | Fixed earlier | [Fix](write-ordering/late-puts-ask-one-catalog-shard.md) |
| Feed readers depose leaders, and exceed the memory | Fixed earlier | [Leaders](cluster/feed-readers-depose-leaders.md), [memory](gateway/feed-pages-stay-in-memory.md) |
| O22: more failures than version 2.1 near saturation | Fixed earlier | [Fix](cluster/saturation-fails-more-than-version-2.md) |
| F2: overload makes work | Fixed. The budget had made several slow nodes worse, which is fixed too. | [Decodes](overload/decodes-multiply-overload.md), [copies](overload/copies-and-elections.md), [leaderships](cluster/leaderships-pile-up.md), [slow nodes](overload/several-slow-nodes-and-returning-leaders.md), [their reads](overload/two-slow-nodes-are-read.md) |
| K29: stalls under saturation, and before a very slow link is demoted | Open. Three causes are fixed, but both tests of `overload_known_bugs_test.go` still fail. Nothing was tried for the slow link. | [Run queue](overload/reads-fill-the-run-queue.md), [leader changes and searches](overload/second-leader-change-resends-puts.md), [earlier attempts](../decisions/slow-nodes.md) |
| L9: two thirds of the capacity at twice the read load | The cause is fixed. Three quiet runs served 85, 95 and 103%, against a target of 95%. | [Fix](overload/reads-fill-the-run-queue.md), [runs](../measurements/cost-of-level-4.md#at-e275643c) |
| `TestStallsDoNotMultiplyAttempts` with other seeds | Fixed: 80 seeds of the failing case pass | [Fix](overload/second-leader-change-resends-puts.md) |
| O23: refusals after a pause | A limit that outlived the overload is fixed. With saturated processors it stays open, and a model shows it. | [Fix](overload/limit-outlives-overload.md), [model and attempt](overload/retry-storm-near-saturation.md) |
| F3: the control leader also leads the feed | Fixed earlier | [Fix](cluster/control-and-feed-share-a-leader.md) |
| O24: outboxes fill the SSDs | Fixed | [Fix](overload/feed-queues-have-no-bound.md) |
| O25: flat keys fill the feed, through one shard | Fixed for flat keys. A directory for each tile still fills it. Several logs were not tried. | [Fix](overload/feed-queues-have-no-bound.md) |
| F4 and O32: wrong `status` | Fixed earlier | [Late reports](cluster/status-misjudges-late-reports.md), [redundancy](cluster/survivable-failures-overstated.md) |
| P12: stalls in an expiry wave | Not repeated at the reported load, in three runs of each build | [Runs](../measurements/limits-level-4.md) |
| Puts to an indexed flat directory; no split | It splits now. A sudden overload above a million keys still stalls. | [Fix and runs](space/indexed-flat-directory-stalls-puts.md) |
| O27 and X35: changes under an undelete period are refused as full | A limit | Below |
| HAProxy stalls | Fixed earlier | [Fix](gateway/haproxy-files-stall.md) |
| Untraced: a stall of 1 s at five times the peak share | Not run: it needs nearly all 32 cores. The [full run queue](overload/reads-fill-the-run-queue.md) is a candidate, since its resets come after 0.7 s. | |
| Untraced: 2.2 GB nodes | Fixed; that this was their cause is inferred | [Fix](cluster/heap-never-collected.md) |
| Untraced: O26, a repair among 250 shards | Not repeated | Below |
| Untraced: a restart of 11.3 s | Fixed earlier: 5.5 to 6.3 s | [Measurements](../decisions/segment-table.md) |
| Untraced: a repair with 128 MiB journals | Not repeated | Below |
| Untraced: raw devices after wiped SSDs | Traced to a limit of small devices | Below |
| Never run: S5 and S3 | S5 is timed with 3.5 GB. S3's index of 94 GB has not run: the disk has 80 GB free. | [Run](../measurements/limits-level-4.md) |
| X36 and X41: full journals | Fixed, with a proof for the rest | [Fix](cluster/blocked-entry-with-voters-down.md) |
| Uploads stall for a hung disk | Fixed | [Fix](devices/upload-waits-for-hung-disk.md) |
| Broken links between live nodes stop seals | Fixed. **Open**, and not tried: only replicas relay a request. | [Fix](cluster/cut-links-stop-seals.md) |
| A late chunk read stalls later gets | Fixed | [Fix](overload/late-chunk-read-stalls-later-gets.md) |
| A pause of 2.6 s refuses cold reads | Fixed | [Fix](overload/short-pause-refuses-reads.md) |
| A split's handoff without a control quorum | Open. The attempt deleted a held tile. | [Attempt](cluster/split-without-control-group.md) |
| A stopped node loses its ID | Open. The second attempt slowed every replacement. | [Attempts](cluster/blank-machine-displaces-node.md) |

## O27

A delete under an undelete period frees nothing, and must record which tile it deletes and when. Each one needs SSD space until the period ends, so a finite SSD must refuse at some point.
It refuses while the restore still fits, because it would otherwise acknowledge deletes that cannot be undone. The guarantee and docs/limits.md now say so.
The proof does not cover the size: a denser record than 400 B would move the limit, and was not tried.

## Raw devices after wiped SSDs

Five nodes had loop devices with 40 MB of chunks each, and two lost their SSDs. With 60 and 64 GiB, the health was `ok` after 73 and 65 s. Those have no copy of the slot table, so the nodes read all free space.
With seven nodes, repair ended it in 5 s. With 70 GiB, the copy did in 3 s. The reported run is not recorded, so that it had small devices is inferred.
A lower threshold was not tried: it must be the same whenever a disk is opened, and a rollback to version 3 would leave a stale copy.

## Memory of floods

One run on five processes with two shards, 64 MiB of cache, an undelete period, and 300 slides of 1,000 keys of 300 bytes. The largest node had 0.57 GB after the upload, against a bound of 2.8 GB.
It peaked at 0.90 GB under 300 concurrent prefix deletes, at 1.02 GB under 300 restores, and at 0.87 GB under 4,000 concurrent listings of legal holds, whose responses were empty.
No delete or listing failed. 251 restores ended with an error; the one that was printed was an overload.

## Runs that repeated nothing

Each is one run on a busy machine.

- **O26.** Nine nodes, 250 shards and 200 MB; two were killed. The health was `ok` after 17 s under 200 puts a second, and after 25 s under 1,000 on two cores.
  The time follows the 279 snapshots. Each counts as 16 MiB, so at the governor's floor a node installs one a second. Shards did not split meanwhile, as they did in the report.
- **128 MiB journals.** Twelve throttled nodes on three cores, by `taskset` and not by quotas, at 5,200 operations a second; two were killed. None of 353,608 failed, and the longest took 0.9 s, against 0.6 s with 512 MiB.
- **A stall before a damaged index is detected.** In 14 such faults of the harness, the longest request took 0.84 s. Its known issue, from version 1, is removed.

## Leads that were only read

- The 2,780 snapshots at the start of 600 nodes were logged in one line, whose example is of an empty shard, a second after the start. Probably the first nodes truncate their logs before the last have joined. That was not confirmed or changed.
- `status` commits the counters so that no later one shows less. Under load the control leader commits the same records every 10 s, and concurrent calls share a commit. It was not changed.
