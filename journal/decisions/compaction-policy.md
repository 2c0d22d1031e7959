# Compaction policy

## Problem

With scattered deletes, write amplification is the code overhead divided by the dead fraction at
cleaning. A low threshold breaks the 2.0x limit, and a high one never reclaims a single 50% wave.

## Options

The figures come from the tile-level model in `internal/shard/compaction`, not from a cluster: 16+3, 1%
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

The last row keeps these turnovers under 2.0x, but weakens the bound at 16+3 from 63% dead (2.7
times the live bytes) to 80% (5 times). So rule 2 first stayed as it was. That was the wrong choice: 2.0x is the
promise, and the bound is ours to state. Real processes confirmed the model: with `--reclaim-time 10s`, turnovers of 25 s
and waves of 40% and 66% in turn, one turnover took 2.25x on 12 nodes.

No threshold fixes this. A wave just past any threshold can follow a spent budget, so a limit for each turnover and a
deadline for each segment cannot both be unconditional. One has to give way:

| Option | Why not |
|---|---|
| Reserve the worst wave's cost | It is up to 0.44x at 16+3, so a first 50% wave could not be reclaimed |
| Never exceed the limit | After churn, a large delete and no more writes, the space would never return |
| Exceed it after T/2 without a seal | An idle night or weekend would do that |
| **Exceed it once seals are 8 times slower than usual, and for at least T/4** | Chosen |

The space bound survives if it is stated for the last turnover's peak of live bytes, which is what capacity is planned for:
a budget that is spent has also freed space. The model now checks that, with two workloads written to break the limit
(`surges`, `creep`). The worst of five workloads at 10 and 60 segments (cumulative, worst turnover, stored for each peak live byte):

| Turnover and T | 16+3 | 8+2 | 8+2, 12% framing | 3+2 |
|---|---|---|---|---|
| 20 s, 10 min | 1.74, 1.86, 2.3 | 1.75, 1.86, 2.6 | 1.78, 1.86, 3.4 | 1.83, 1.86, 8.1 |
| 5 min, 10 min | 1.84, 1.86, 2.4 | 1.86, 1.87, 2.5 | 1.84, 1.91, 3.2 | 1.86, 1.95, 7.1 |
| 90 days, 24 h | 1.92, 1.95, 2.3 | 1.94, 1.95, 2.6 | 1.98, 1.95, 3.2 | 1.98, 1.95, 7.1 |

The real run above then gave 1.90x for its worst turnover, and 1.75x instead of 1.88x in all, with a mean of 33% dead instead of 30%.
Making `ClusterBudget` a hard limit exposed four gaps in it:

- Survivors that return to staging were counted as new seals, and earned credit. At 3+2 that gave 2.03x in the model.
- Their seals also made a stopped load look steady, which broke the deadline. Only a put restarts it now.
- A restart gave a node a fresh budget. It is stored in the index now. The index has no log, so what it has lost
  comes from the device counters.
- The estimate errs by a few percent if few stripes are stored, and the most optimistic node decides. Its rate is 1.86, not 1.9.

Whole-study expiry costs 1.26x to 1.27x if the shard has only 10 segments, since the segments at
study boundaries are then a large share.

## On a real cluster

24 nodes, `--shards 4 --chunk-size 128KiB`, and `turnover --mode batch --batch-tiles 256 --size 150MiB
--slide-tiles 2000 --seed 5` at 6,000 puts a second, so a turnover takes 5 s. The other policies were a
temporary patch of `Choose`, with one victim in each job and no deferral. One run each, counted by the kernel.
Each cell is cumulative amplification with the fill, the worst turnover, and dead space after turnovers 2 to 5.

| Policy | Whole studies | Waves of 40 to 70% | Uniform deletes |
|---|---|---|---|
| Threshold 30% | 1.23, 1.25, 0 to 1% | 1.92, 2.31, 0% | 2.41, 3.16, 20 to 52% |
| Threshold 50% | 1.21, 1.25, 0 to 3% | 1.71, 2.04, 1 to 39% | 1.94, 2.24, 26 to 30% |
| Budget, greedy | 1.22, 1.25, 0 to 2% | 1.62, 1.86, 26 to 56% | 1.62, 1.92, 35 to 45% |
| Budget, cost-benefit | 1.22, 1.24, 0 to 1% | 1.63, 1.91, 25 to 48% | 1.64, 1.95, 44 to 51% |
| `Choose` | 1.19, 1.20, 0 to 2% | 1.42, 1.55, 16 to 47% | 1.55, 1.78, 36 to 46% |

With whole studies, all the others rewrite tiles of the slide that is being deleted, and `Choose` wrote nothing.

## Shards with few slides

The model has one shard. A small cluster has many, each with one or two slides, and that broke both halves of the
promise. A shard's turnover is counted in its own seals, so one that gets no new slide keeps its old credit while
others earn and spend new credit. After spending its credit on segments that were one third dead, it had nothing left.

48 shards, 128 KiB chunks, slides of 4,000 tiles. Each cell is the worst turnover and the most dead space.

| Change | Uniform deletes, 24 nodes | Waves of 45 to 60%, 12 nodes |
|---|---|---|
| First version | 1.92, 68% | |
| While deletes continue, compact only self-paying segments | 1.87, 55% | 2.18, 76% |
| And `ClusterBudget` | 1.85, 47% (12 nodes) | 1.91, 52% |
| And `Pacer` | | 1.84, 41% |

`ClusterBudget` holds back shards while the cluster has spent its last turnover's credit, and funds self-paying
segments while it has not. A ledger in the control group would be exact, but would need grants to keep all shards from
spending the same credit, and would stop compaction while that group is down. The cost of the estimate: after a 50% wave
at 8+2, under a tenth of the space can wait until T/2.

## Nearly full

With 66% of the raw capacity live and uniform deletes, the first version refused writes without having compacted anything:
segments under one third dead waited for a quiet time that never came. Nothing is deferred from 90% now. With 61% live,
the cluster then ran more than one turnover under `pressure`, and still refused: 22% dead and gaps between chunks of
different sizes took a stored share of 78% to a fill level of 93%. Disks of 12 MiB exaggerate the gaps. Whole-study expiry with
60% live cost 1.19x.

## Pacing the start of jobs

The disk scheduler protects reads, but a wave made 96 shards start two jobs each within a second. `Pacer` limits that.
12 throttled nodes at twice the peak share with a random wave, write p99 in the worst 5 s, one run for each figure:

| Devices | Disk pacing only | Both | `--disable-pacing` |
|---|---|---|---|
| One shared disk | 188 ms | 39 ms | 404 ms |
| RAM-backed, on a machine with other work | | 27 and 57 ms | 54 and 50 ms |

On RAM the gain is within the noise, so most of the delay is the one disk that holds all nodes' journals and chunks. Pacing also
took bytes read for each byte served from between 3.6 and 4.8 to between 2.0 and 2.8, because the reads are spread over more time.

The pacer first counted 3 s without a write as idle. At the peak share, seals were 6 s apart, so nodes without a busy replica
ran unpaced: 1,204 MiB of compaction and 89 ms. With 10 s that was 220 MiB and 22 ms (RAM-backed, one run each). A wave
without traffic then returns its space after 21 s instead of 13 s.

The 20 ms target is still missed. Not yet explained:

- The first seals after a preload took the put p99 of one second to between 16 and 183 ms. Later seals mostly take it to 15 to 35 ms.
  A trace showed 45 to 80 ms of CPU time for each stripe of 16 MiB, in planning and encoding, on a loaded machine.
- At four times the peak share, both runs had 100 to 190 ms from about the 21st second. That is about when the busiest
  journals reach their first checkpoint, which is a guess. A run of 48 s at twice the peak share, on RAM,
  had no such step.

## Wasted stripes

Five nodes have no spare, so a failed node failed every stripe in flight, and the first one on each other node. With a SIGKILL
every 4 s under uniform deletes, seals cost 1.85x instead of 1.68x (kernel's count), and compaction spent its budget on top: 1.98x for
each sealed byte. Nodes counted the wasted chunks as seals, so waste even earned credit.

A background stripe now waits up to 20 s for its node if no narrower stripe is possible, and then sends all its chunks again,
since a node may have been wiped meanwhile. Nodes charge the chunks that are abandoned, or found to be orphans before
any leader confirmed them, to `ClusterBudget`. Two such runs gave 1.80x and 1.84x. The two changes were not measured apart. What is left
is the stripes of the killed leader, and direct seals, whose clients must not wait.

Charging the shard's ledger before each write would be exact, but costs a commit for each stripe. Counting all orphans would
charge a returning node for every chunk that was repaired in its absence.

## Splits

Two defects showed once a test split a shard eightfold and then deleted. A child started with an empty ledger, so it could not pay for
a 50% wave; the ledger is now divided by sealed live bytes. And each holder of a shared segment judged only its own share: with seven
eighths of the keys deleted, a borrower with live tiles saw no dead space and kept the segment. A lender without live tiles now passes
its share to a borrower. Rewriting shared segments after each split would have cost 1.2x of the shard.

A tile that the parent seals after the child has copied it as staged is sealed twice. A parent now postpones seals while it splits, up to half
of its staging limit. Ingest of 1.5 GB of flat keys on 12 nodes, with one split into four or five, alternately: 1.39x and 1.39x before, 1.31x and 1.30x
after, where the code alone costs 1.25x. Copying such tiles again instead would double the changes that the copy must catch up with.

## Lifecycle rules by age

A rule needs at least one day. A build with `go build -overlay`, whose `sched.Real.WallTime` adds an offset from the environment, ran a
default cluster with `Days: 30` set through boto3, restarted with growing offsets. Nothing expired at 29 days and 23 hours. At 30 days and
one hour the 15,999 old tiles were gone within 20 s, with no capacity write; one overwritten tile, 3,000 newer ones and other prefixes stayed.
