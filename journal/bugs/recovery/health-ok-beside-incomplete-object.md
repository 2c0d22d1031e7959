# `health` was `ok` beside a large object that lacked a piece

- **Found by** the model that fixed [the count of lost tiles](health-ok-beside-lost-tiles.md).
- **Showed as:** a recovery kept or revived an object's key, while its pieces in another shard were undone or freed. Only `unreadable` listed it.
- **Cause:** no entry is lost in either shard, so no shard can count it.
- **Fix (level 4):** the recovery of a shard sets `object_check` in the map. The control leader then checks all large objects once, as `unreadable` does, and stores the number of incomplete ones. It checks those again every second, in at most 10% of its time, and removes the record at 0.
  The health is `degraded` while the record exists. `is_fully_redundant` ignores it.
- **Rejected (not built):** a lost entry for the missing piece, which needs a new operation of the shards' log. The keys in the map, which no purge would erase.
- **Cost:** one scan of all indexes after a recovery, and another after each change of the control leader while an object is incomplete. `health` is `ok` at least a second later.
- **Not covered:** a recovery below level 4, or by an earlier build.
- **Test:** `TestLargeObjectsThatReturnWithoutPiecesAreListed`. It replaces the expected failure, which deleted a piece without any recovery.
