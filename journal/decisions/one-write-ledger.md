# One write ledger measures worse than four

## Problem

Four ledgers enforce the 2.0x limit: the shard's, two estimates of the cluster's on each node, and the reserve for checkpoints.
The design review proposed one, if amplification then measures no worse. The shard's ledger is replicated state of level 2 and must work
before finalization, so it is the only one that can remain alone in this release.

## Attempt

The commit "Prototype: keep only the shard's write ledger" removes the other three, and the next commit reverts it.
The load counts as stopped after T/4 without writes in any replica of the node. Two variants ran:

- *Debt*: a self-paying segment that has waited T/2 is compacted into debt.
- *Strict* (committed): only once the load has stopped.

No simulation measured five turnovers on many shards, so I added `BenchmarkTurnoverAmplification` in simtest: 12 nodes (8+2, so a seal
costs 1.26x), 12 shards, 24 slides of 1.2 MB, 64 KiB chunks, T = 20 s, three seeds. Cells are cumulative; worst turnover; mean dead share.

| Pattern | Four ledgers | Shard's, debt | Shard's, strict |
|---|---|---|---|
| Whole studies (the pattern of W1) | 1.28; 1.28 to 1.30; 0.5% | Identical | Not run |
| Uniform deletes (W2) | 1.63 to 1.64; 1.78 to 1.81; 48% | 2.02 to 2.03; 2.49 to 2.55; 36% | 1.85 to 1.89; 2.41 to 2.48; 41 to 44% |
| Waves of 50% (W2) | 1.65 to 1.66; 1.78 to 1.80; 49% | 1.93 to 1.94; 2.17 to 2.35; 32% | 1.83 to 1.84; 2.17 to 2.34; 43% |

`TestDisturbedUploadsStayWithinTheWriteBudget` (W2 with faults) has worst turnovers of 1.65x to 1.93x with four ledgers. With the debt
variant, 11 of its 16 cases failed, at up to 2.89x. Four other tests failed too, on leveling and on the waits for checkpoints and budget.

## Decision

The four stay. I did not isolate the causes, but the code shows three:

- A shard's turnover is counted in its own seals, so all shards can spend old credit within one turnover of the cluster.
- An abandoned stripe never reaches a log, so the shard's ledger cannot see it.
- The prototype's test for a stopped load is cruder than that of the estimates.

## Not built

The review's ledger in the control group would solve the first two. It needs level 3, so this release would have five ledgers instead of one.
It is worth trying once level 2 no longer has to run. The benchmark above is its baseline.
