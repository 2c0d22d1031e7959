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

## Open

- A directory with over `maxHandoffReferenceCount` segments cannot be handed to a child whole. It would have to grow that large before its shard first splits.
