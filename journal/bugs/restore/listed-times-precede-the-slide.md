# `restore --list` offered times at which a restore deleted the slide

**Found by** two model testers, in plain use.

**Showed as** a restore that deleted all chunks of a Zarr image, because `INTACT AS OF` preceded the writer's first overwrite of `zarr.json`. A restore to the bucket's earliest time deleted keys that had always existed.

**Causes.** The list had the least time of all retained tiles of a directory. `undelete_start` was set before the shards kept versions.

**Fixes.** The list has one line for each change. Tiles share a line only if all existed at its time, so a restore to that time returns each. On a terminal, a restore asks before it deletes.
At level 4 a new period is pending until all shards have confirmed it, and starts with a second change of the map. The control leader finishes that after a failed command.
A tile from before the period with a time in the future was also taken for a later one; it is now kept.

**Rejected.** A start that each shard records: a split's child or a recovered shard would take the policy for a new one.

**Cost.** The first `bucket set --undelete-period` fences the shards twice. A Go client of version 3 still sets the start in one step.

**Tests.** `TestEachListedChangeIsUndoneByItsTime`, `TestUndeletePeriodStartsAfterTheLastChangeWithoutAVersion`, `TestTileFromBeforeThePeriodWithALaterTimeIsKept`.
