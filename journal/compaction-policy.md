# Compaction policy

## Problem

With scattered deletes, write amplification is the code overhead divided by the dead fraction at
cleaning. A low threshold breaks the 2.0x limit, and a high one never reclaims a single 50% wave.

## Options

The figures come from the tile-level model in `internal/compaction`, not from a cluster: 16+3, 1%
framing, 60 segments, 10 turnovers of 2 minutes, T = 10 minutes (`TestAlternativePolicies`). Each
cell is cumulative amplification, the worst later turnover (a sliding window) and mean dead space.
Greedy and cost-benefit spend the same ledger as `Choose`, but keep one segment's cost in hand.

| Policy | Whole studies | Waves of 40 to 70% | Uniform deletes | Skewed overwrites |
|---|---|---|---|---|
| Threshold 30% | 1.24, 1.27, 0% | 2.13, 3.00, 0% | 3.59, 3.96, 15% | 3.53, 4.02, 16% |
| Threshold 50% | 1.22, 1.24, 2% | 1.86, 2.14, 10% | 2.20, 2.42, 28% | 2.18, 2.71, 30% |
| Threshold 63% | 1.21, 1.22, 3% | 1.57, 1.81, 30% | 1.78, 1.93, 36% | 1.77, 2.15, 41% |
| Budget, greedy | 1.23, 1.27, 1% | 1.78, 1.86, 36% | 1.77, 1.86, 43% | 1.78, 1.86, 45% |
| Budget, cost-benefit | 1.23, 1.27, 1% | 1.78, 1.86, 37% | 1.77, 1.86, 43% | 1.78, 1.86, 41% |
| `Choose` | 1.23, 1.26, 1% | 1.79, 1.88, 33% | 1.77, 1.89, 37% | 1.79, 1.89, 41% |

`Choose` is greedy, merges victims into one stripe, and defers segments that are being deleted.
Cost-benefit gains only under skew, and no more than `Choose` does, so age does not rank victims.
The 63% threshold is as good in steady state, but leaves a 50% wave in place for ever.

## What failed

- **A window of exactly one turnover.** With 10 segments, the worst turnover was 2.28x for uniform
  deletes. Counting the compaction at the window's edge made that 1.90x. Waves stayed at 2.09x to
  2.20x, because two bursts just over a turnover apart each spent a full budget. Taking the least
  balance of all windows from 1 to 1.25 turnovers made that 1.90x.
- **A rate of 1.9 for the first wave.** At 8+2, a 50% wave needs 1.89x with 1% framing, and up to
  9% of the space stayed dead. After a turnover without compaction the rate is now 1.98.

## The reclaim bound against the limit for each turnover

Rule 2 compacts into debt. If a turnover is much longer than T, the debt can follow a spent budget
within one window. The worst of three scattered workloads, 10 and 100 segments and three seeds
(cumulative, worst turnover):

| Turnover and T | 16+3 | 8+2 | 8+2, 12% framing | 3+2 |
|---|---|---|---|---|
| 20 s, 10 min | 1.78, 1.90 | 1.79, 1.89 | 1.87, 1.90 | 1.91, 1.98 |
| 2 min, 10 min | 1.79, 1.92 | 1.85, 1.91 | 1.97, 1.97 | 1.96, 1.98 |
| 5 min, 10 min | 1.79, 1.91 | 1.85, 1.92 | 1.97, 2.01 | 1.97, 1.96 |
| 90 days, 24 h | 1.84, 2.19 | 1.85, 2.18 | 1.97, 2.11 | 1.97, 1.98 |
| The same, with rule 2 at C/1.5 dead | 1.79, 1.93 | 1.85, 1.92 | 1.97, 1.90 | 1.97, 1.97 |

The last row keeps every turnover under 2.0x, but weakens the bound at 16+3 from 63% dead (2.7
times the live bytes) to 80% (5 times). Rule 2 stays at C/1.9, because wear is cumulative and
operators plan capacity with the bound.

Whole-study expiry costs 1.26x to 1.27x if the shard has only 10 segments, since the segments at
study boundaries are then a large share.
