# From 85% full, compaction rewrote far more than it had to (K30)

- **Found by** a fixer, a model, while measuring the threshold.
- **Showed as:** a steady load of uniform deletes swung between 87% and 71% full.
- **Cause:** the map's fill level lags by seconds. Meanwhile the shards compacted every segment that was one third dead, although each would have been deader when its space was needed.
  The smaller the cluster, the more of it they rewrite in that time.
- **Fix:** in each 5 s, a shard frees over budget only its share of what exceeds 83% (`compact_pressure.go`). There is no limit for 30 s after the cluster was full, or once the load has stopped. Without the latter, `TestFullClusterRefusesWritesAndRecovers` kept a backlog.
- **Cost:** a wave in a cluster between 85% and 95% leaves more dead bytes until puts need their space.
- **Test:** `TestPressureCompactsOnlyWhatItsPutsNeed`.

Simulation, 12 nodes of 5 MiB (8+2), two shards, one run each. The columns are the live tiles' stripes as a share of the disks, and each cell has the second and the third turnover. No put was refused.

| Policy | 50% | 56% | 62% |
|---|---|---|---|
| Before | 2.06, 2.21 | 2.05, 2.20 | 3.64, 3.86 |
| Thresholds of 90 and 93% | 1.95, 2.02 | 1.91, 2.16 | 4.01, 3.28 |
| **The limit** | 1.87, 1.66 | 2.05, 1.90 | 2.38, 2.45 |
| The limit, and 90 and 93% | 1.76, 1.64 | 1.85, 1.84 | 3.12, 3.94 |

**Failed attempt:** the higher thresholds gain at 56%, but lose much more at 62%, where they are too close to the full cluster. They would also leave less space for a repair.

## No design stays within 2.0x when nearly full

Let clients delete uniformly at random, and put as much. If a segment is rewritten at the dead share d, each new byte costs C/d, so 2.0x needs d ≥ C/2.
All segments decay alike, so the oldest is the deadest, and the mean live share of all is then at most d / −ln(1 − d): 65% at 16+3, 63% at 8+2 and 46% at 3+2.
With 95% of the disks in use, the live stripes can thus take 62%, 60% and 44%. Beyond that a design must exceed 2.0x, or refuse puts beside dead space.
The product reaches about 56% at 8+2.
