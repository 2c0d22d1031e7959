# Full-cluster tests that failed with some schedules

Each test ran with other seeds of the simulated world, at 1870cbed and after the fixes.

| Test | Before | Cause | After |
|---|---|---|---|
| `TestFullClusterShrinksAfterScatteredDeletes` | 1 of 32 | A repair that found no space put its segment into a backoff of up to 5 minutes, which compaction obeyed too. So 42% stayed dead while the repair waited for that space. | 0 of 48 |
| The same | 4 of 32 | The test. A drain is rightly refused while the map has exactly five nodes that take seals. | |
| `TestRepairLeavesTheReserveOfANodeThatHasLostCapacity` | 3 of 24 | The test. A full disk of 4 MiB has one or two slots for a repair, and a checkpoint may take them first. | 0 of 60 |
| `TestFullClusterIsHealthyAfterARecoveryBesideAStaleSurvivor` | 1 of 12 | The recovered leader compacted before its first checkpoint, for which no quota was reported yet. | 1 of 48 |
| The same | | One node was 97% full and one 66%, so the base just did not fit. An early retry had also extended its delay to 64 s. Chunks now move off the fullest node meanwhile. | That schedule passes |
| `TestFullClusterRecoversFromLostDisks` | 0 of 48; seed 1 at 9d76202f | The journals were 82% to 84% full, and the repair of staged tiles had the same limit of 13/16 as restaged tiles. It now has 14/16. A first guess, that a pending split pinned the space, was wrong: emptying the child changed nothing. | That seed passes at 9d76202f with this change alone |

The suspected sample of 16 segments in `repair_space.go` had no part in any of them. The shorter delay alone did not fix the last recovery case.

Still open: a recovered shard keeps the parts of its old generation's failed runs until its own first checkpoint, although they take the space of that.
