# Wear, space and full disks: every row

The rows are those of section 6 of the known bugs at 35b706de, and each exception that the manual has had since. C is the cost of a seal, and d a segment's dead share.

## Rows

| Row | State | Record |
|---|---|---|
| Repeated labels: 2.15x to 2.26x | Fixed | [Tables](space/listing-tables-bypass-the-budget.md), [frees](checkpoints/frees-lift-the-checkpoint-budget.md) |
| Rescans with 2 KB of metadata: 2.22x | Still above 2.0x: 2.18x on processes, 2.03x in the simulation. Proof: one copy is 2.083x. | [Fix](checkpoints/frees-lift-the-checkpoint-budget.md), [proof](recovery/budget-starves-checkpoints.md) |
| Tiles of 300 bytes with an undelete period: 2.05x | Within 2.0x in the random mixes, which pass on seeds 1 to 40 | [Fix](checkpoints/frees-lift-the-checkpoint-budget.md) |
| One large file in each slide: 2.14x (a lead) | Not reproduced | Seven processes wrote 1.67x to 1.71x with files of 1.2, 5 and 9 MB. `TestSlidesWithALargeFileStayWithinTheAmplificationLimit` |
| K30: up to 6x from 85% full | 3.8x became 2.4x in a steady load. Proof for the rest, and a failed attempt. | [Entry](space/pressure-compacts-too-much.md) |
| Versions keep a full cluster full | Fixed | [Entry](space/versions-take-the-reserve.md) |
| Markers, new uploads and restores fill a full cluster | Fixed. As its cost, a full cluster refuses to restore most tiles with large metadata; no other design was built. | [Entry](space/records-take-the-reserve.md) |
| Five nodes: a failed disk gives "cluster is full" | Fixed | [Entry](space/failed-disk-reported-as-full.md) |
| Five nodes: a restart on a full SSD refuses all puts | Fixed. As its cost, the other nodes keep writing chunks in vain, which is open and not tried. | [Entry](space/one-full-ssd-refuses-all-puts.md) |
| K30: puts refused at 82% | Failed attempt. It is a transient of 6 s after a split. | [Entry](space/split-counts-the-quota-twice.md) |
| K31: a split waits for half full journals | Failed attempt, and a proof | [Entry](space/split-pending-on-full-journals.md) |
| A split's child stops reclaiming | Fixed earlier | [Entry](checkpoints/split-child-loses-its-earnings.md) |
| Table rebuilds starve compaction and checkpoints | Fixed earlier | [Tables](space/listing-tables-bypass-the-budget.md), [lag](recovery/budget-starves-checkpoints.md) |
| Deleted tiles stay in the audit log's segments | Fixed | [Entry](audit/audit-records-keep-dead-space.md) |
| K27: no bound under 63% dead | A bound is stated and tested in the model. Proof for repeated waves under 60%, and failed attempts for the gap. | [Entry](space/reclaim-bound-under-load.md) |
| An oversized capacity file is full at 0.1% | Fixed earlier | [Entry](space/oversized-file-hides-fill-level.md) |
| O18: `check-stop` approves a stop that refuses puts | Fixed | [Entry](space/check-stop-counts-full-nodes.md) |
| K31: a node does not start on a full SSD | Fixed for about four starts, unless another program takes the released space | [Entry](space/full-ssd-blocks-a-start.md) |
| K31: a journal that is too small for its shards refuses puts | Fixed, at 2.4x | [Entry](space/larger-stripes-fill-journals.md) |
| K32: an unreadable label, or a bad region, fails a disk | Fixed | [Label](devices/bad-label-sector-is-not-repaired.md), [region](devices/bad-sector-fails-rebuild.md) |
| K32: a node exits on an overlayfs | Fixed | [Entry](devices/overlayfs-refuses-set-aside.md) |

## Full capacity disks

| Exception | State | Record |
|---|---|---|
| A repair or drain needs more than the remaining nodes hold | Proof: chunks of six full nodes do not fit five. | `TestKnownBugRepairOfAFullClusterNeedsMoreCapacity` |
| The smallest nodes stop a repair at 97.5% | Failed attempts | [Entry](space/full-cluster-repair.md) |
| Compaction without a reserve | Proof: survivors need a new place before their segment is freed, and staging would not survive the SSDs. | [Entry](space/spent-reserve-stops-compaction.md) |
| A purge stays pending | Fixed | [Entry](purge/purge-pending-on-full-cluster.md) |
| A purge of small shared segments fails | Failed attempts. It now has a test, with chunks of 16 KiB. | [Attempts](../decisions/space-rule.md) |
| Full file systems in one rack refuse puts | Proof: two racks cannot hold a stripe that survives either, so a put is refused or loses that promise. | [Entry](space/full-file-systems-of-a-rack-stop-seals.md) |
| The rack repair repeats its writes | Fixed | [Entry](space/rebalance-writes-to-a-full-file-system.md) |

## Wear above 2.0x

| Exception | State | Record |
|---|---|---|
| Over 85% full | See K30 above | |
| Purges | Proof: a purge rewrites at any d, for C × (2 − d). | [Entry](space/writes-outside-the-budget.md) |
| Rebalances and drains | Proof: widening writes each byte twice. | [Entry](space/writes-outside-the-budget.md) |
| Nodes join a full cluster | Proof for 2.1x of the 2.4x | [Entry](space/leveling-of-a-full-cluster.md) |
| A failure among few uploads | Failed attempt | [Entry](space/writes-outside-the-budget.md) |
| A restarted node charges no abandoned chunk | Failed attempt: it charged freed chunks too. | [Entry](space/writes-outside-the-budget.md) |
| Trickles | Proof: a durable delete takes 12 KiB every 2 minutes. | [Entry](space/writes-outside-the-budget.md) |
| A small shard's first wave | Fixed | [Entry](space/first-wave-of-a-small-shard.md) |
| Large keys and attributes | Proof from 20% of the tile at 3+2. From 15 to 20%: two failed attempts. | [Entry](recovery/budget-starves-checkpoints.md) |
| Large attributes and restarts | Failed attempt: it lowered 2.32x to 2.21x, but could leak a purged key. | [Entry](checkpoints/restart-forces-a-base.md) |
| A directory for each tiny tile | Proof under 320 bytes, and failed attempts up to 500 | [Entry](space/directory-per-tile-checkpoints.md) |
| Overwritten tiles that are smaller than their keys | Proof: they are a case of large keys. | [Entry](space/overwritten-segments-outlive-reclaim-time.md) |
| Multipart overwrites without `read` | Fixed | [Entry](large-objects/write-only-multipart-overwrites.md) |
| Audited reads; audited tiny tiles | Proof, and a failed attempt | [Entry](audit/audit-log-amplification.md) |
| Small chunks on ext4 | Proof below 100 KiB, and a failed attempt above | [Entry](space/file-system-amplification.md) |
| Two replicas down, with few writes | Failed attempt: the alternative wrote 2.08x to labels alone. | [Entry](devices/old-ssd-undetected.md) |

## Space that is reclaimed late

| Exception | State | Record |
|---|---|---|
| Under one third dead | Proof | [Entry](space/writes-outside-the-budget.md) |
| The budget is spent | See K27 above | |
| An unfunded checkpoint, with T under 4 minutes | A trade: the free within T wrote 2.36x and 2.59x. | [Under load](checkpoints/frees-lift-the-checkpoint-budget.md), [after a split](checkpoints/free-after-split-forces-checkpoints.md) |
| Replaced parts of an open upload | Proof, while Go clients of version 3 are supported | [Entry](large-objects/replaced-parts-keep-their-space.md) |

## Minor issues

| Issue | State |
|---|---|
| A refused large object counts as logical bytes | Not tried. Its pieces were written, and taking them back changes the result of an apply. |
| A fragmented reserve; the reads of a rebuild | Not tried; [why they are hard](space/reserve-and-rebuild-overheads.md) |
| A sampler inside a viewport gets its priority | Not tried |

## Contradictions

| Row | Result |
|---|---|
| X2, X3 | The weaker sentences are necessary, by the proofs for trickles and large keys. The guarantee and the changelog now name those loads. The small shard is fixed. |
| X6 | Necessary. Three parity chunks need seven nodes with space, since 3+3 exceeds 2.0x. With fewer, a seal has two or puts are refused. The README and the limits now say so. |
| X11 | Necessary on raw devices. With its table, that table's copy and its header destroyed, a chunk has the bytes of a freed one, unless each free erases all of it. Without discard that doubles the writes. The manual already has the exception; the requirements, which are outside this repository, do not. |
| X43 | The help of `rebalance` already agrees with the manual. |
