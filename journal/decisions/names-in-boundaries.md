# Names in shard boundaries

## Problem

A split inside a directory or a catalog stores the start of a key in the map, the range states and the manifests. No purge erases it (K17).

## Options

Only the last was built: `bucket set --whole-directories`. **K17 stays open for buckets without it**, which is the default. The others were judged by reading the code.

| Option | Verdict |
|---|---|
| A boundary without the directory's name: its hash, and the rest of the key | The rest is the identifier in a flat directory and in the catalog. Every index seek needs the real string too. |
| Move the boundary across the emptied range | The only complete fix. Not built: see below. |
| Never split inside a directory | A flat namespace would get one shard for good, and its rate. |
| That rule as a setting of the bucket | Chosen. K17 remains for buckets without it, and for earlier boundaries. |

The leader moves a forbidden start to an edge of its hash, so an oversize directory ends in a shard of its own after two splits. It then stops searching, because a running split excludes compaction and purges.
The control group checks each reservation again, against the leader's stale map. A deleted bucket counts as forbidden. The setting's cost in throughput was not measured.

It has two directed simulations, a random one whose seed 1 catches its planted bug, and tests of the command and of the follower's copy of the setting.

## What a move needs

No range has ever grown, and no shard's start has ever changed. These rely on that:

- Forced recovery matches copies by equal starts (`recovery/splits.go`), and a checkpoint by its range (`Inventory.FindNewest`). Two neighbours' checkpoints can be from different sides of a move.
- Tickets find a shard's ancestor by the order of starts (`router/ticket_write.go`). Version IDs and catalog generations rise by the depth of splits, and the receiving shard may be shallower.
- The write history and the tombstones of the range must move with it, or a late copy of a put is applied twice.
- The old boundary must then be erased from the control group's log and index, each node's cached map, and the map's checkpoint. A purge touches none of them today.

A plan: close the hash to puts as `DeleteBucket` closes a bucket, and require that it is empty. Put the new boundaries at the hash followed by byte 1 and a counter, which sorts below every bucket, so that shards inside the directory keep distinct ranges.
A catalog boundary, or one in a directory that still has tiles, needs a separator of its live neighbours instead.

## Second attempt

- **No choice of boundary avoids the name.** Released clients route by comparing bytes, and must keep working. A string between two routing keys starts with their common prefix, which for two keys of one
  directory is the hash, the bucket and the directory's name. So while a directory spans two shards, the map has its name, and only a later move can erase it.
- **Whole directories as the default failed.** With that one condition inverted, 4 of the 15 selected tests of splits in `internal/shard` failed, beside the two that assert this bug: flat writes, the catalog and oversize directories no longer split.
  A flat namespace would have to fit one SSD, which stops ordinary use.
- **The move is still not built.** It changes the start of a shard, on which forced recovery relies (see above), and that risks data for the sake of a name.
- **Fixed:** [who can read the name](../bugs/access/map-shows-foreign-names.md).

## Third attempt: a purge moves the boundary

A prototype was built and run in the simulation, with five nodes and one split inside `patientXYZQ/`. After its erasure, the purge narrowed the left shard to the directory's hash, widened the right one, and changed both records of the map in one version. It was not kept.

| Run | Result |
|---|---|
| No fault | The map lost the name. No journal, map file or capacity disk had it after a second purge. |
| The same, in the index stores | All five replicas of the right shard still had the name in their descriptors, which are written once, at the split. |
| Loss of three or five SSDs after a finished move | The recovery listed all 120 other tiles. |
| The move stops before the map changes; 4 tiles are deleted; 3 minutes later, three or five SSDs are lost | **All 4 deleted tiles returned**, even with two running survivors. By the code, the recovery rejects each log and checkpoint whose range is not the map's. |

So the move trades the leak of a name for the loss of acknowledged changes, until the recovery accepts both sides of a move. The prototype also moved no write history, and raised no depth. So it could apply a late copy of a put twice, or let
a late removal from the catalog hide a new directory (read, not run). It had no answer for a directory that keeps tiles, for a shard that lies wholly inside one, or for the catalog.

An order that should be safe, for the next attempt:

1. The left shard closes the range durably, and checks that it is empty.
2. The right one inherits its history and a greater depth, widens without serving the range, and writes a checkpoint. The recovery must accept a copy that is wider than the map.
3. The map changes, and reaches its checkpoint. Only then does the right shard serve the range.
4. The left shard narrows as after a missed split. Both rewrite their descriptors, and the control group is erased like a shard.

## The last session: not built

A model read the order above against the code, and built none of its four steps. Each changes a stored form or a recovery, and none removes a name without the other three.
No session would have followed to repair a loss, and the third attempt had shown one. It also considered splitting both neighbours at the edges of the hash, so that only two empty shards have the boundary.
That still needs the removal of a shard, which does not exist, and leaves the catalog and directories with live tiles unsolved.

One part of step 4 now exists for another bug: [a purge can erase the control group](../bugs/purge/control-group-keeps-incomplete-slides.md).

## Open

- A directory with over `maxHandoffReferenceCount` segments cannot be handed to a child whole. It would have to grow that large before its shard first splits.
