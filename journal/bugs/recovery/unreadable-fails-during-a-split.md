# `unreadable` failed with "key is outside the shard's range"

- **Found by** a tester, a model, once after a recovery. The fixer, a model, reproduced it in the simulation without a fault, in 5 of 5 seeds.
- **Cause.** The node asked the shard that its map named, once. During a split's handoff, no shard of the map has the moved keys.
- **Fix.** It refreshes its map and asks again, for up to 7.5 s.
- **Test.** `TestUnreadableTilesAreListedDuringSplits`.

## Seen once, and not reproduced

| Symptom | Attempt in the simulation |
|---|---|
| A purge failed with "map is out of date" or "condition failed". | 16 concurrent purgers during nine splits, in 25 seeds, four of them again with an undelete period: no error, and no pending node. `TestPurgesSucceedDuringSplits` keeps two seeds. A failed rewrite of an audit batch only makes the client repeat the purge. |
| `SetLegalHolds` timed out after a split of the first shard. | The same splits, and seven runs with throttled disks and 70,000 or 115,000 tiles. The slowest call of those took 2.5 s of its 5 s. It waits for the first shard's checkpoint, so a slow one would explain it. `TestLegalHoldsSucceedDuringSplits` keeps two seeds. |
| `recover` had to be repeated after `node remove`. | The six remaining nodes lost their SSDs 0, 0.3 and 3 s after the removal, in two seeds each. The first `recover` succeeded. |
