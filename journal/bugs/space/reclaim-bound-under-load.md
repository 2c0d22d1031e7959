# Waves under 63% had no reclaim bound under load (K27)

- **Found by** the review of the promises, by a model.

## Where 2.0x and a time bound conflict

C is the cost of a seal, and d the dead share that a wave leaves. Reclaiming a stripe's space needs a rewrite of its survivors.

| Pattern | Least cost of a reclaim | Conflicts with 2.0x at 16+3 | 8+2 | 3+2 |
|---|---|---|---|---|
| Each tile meets one wave | C × (2 − d) | d < 33% | 41% | 81% |
| Waves keep hitting the survivors, more than T apart | C / d | d < 60% | 63% | 84% |

For the second row: each wave must be reclaimed before the next, so a tile is written once for each wave that it meets, and it meets 1/d on average.
So no bound in d alone covers the brief's 40 to 70%. `TestReclaimOfRepeatedWavesExceedsTheAmplificationLimit` shows it in the model.

## The bound

Both rows are one condition: C × (1 + s) ≤ 2, where s is the survivors for each written byte. That allows s = 67% at 16+3. docs/compaction.md now promises T for s up to 45%, 35% and 5%.
`TestWavesAreReclaimedWithinTheReclaimTimeUnderLoad` checks those with the real policy and both budgets, in the model of one shard. It has no checkpoints and no margin for failures. No cluster ran it.

## Attempts to close the gap from 45% to 67%

Every study gets one wave; the cell is the longest wait at T = 24 h, and a turnover of 40 days.

| Limit for segments that have waited T/2 | d = 40% | 44% | 48% | 52% |
|---|---|---|---|---|
| 1.84 (kept) | 714 h | 570 h | 258 h | 0 |
| 1.90 | 594 h | 210 h | 6 h | 0 |
| 1.95, also for the shard | 210 h | 6 h | 6 h | 0 |

Even 1.95 misses 40%, and leaves nothing for failures: `TestCompactionLimitsSealsInFlight` and `TestCompactionGivesWayToForcedWrites` fail with it.
1.90 gains four points, and spends the part of the budget that [self-paying segments need](drain-stops-reclaim.md). Neither was kept.
