# Abandoned stripes and the write budget

**Problem.** A repeated `Upload` with `IfAbsent` wrote all its stripes again. With one of five nodes paused for 3 s of every 6,
a turnover cost 2.4x. Abandoned chunks were charged to the cluster's budget, but that stopped only compaction.

**Method.** `TestDisturbedUploadsStayWithinTheWriteBudget` in `internal/shard`: simulated reference disks, 256 KiB chunks, three turnovers of
16 uploads of 6 MB, and a disturbance within 150 ms of the start of each. One lost upload is 0.08 to 0.10 of a turnover, so the scale is hostile.

## Options

Worst of three consecutive turnovers on 5 nodes, with whole-slide expiry. Each row includes those above it, unless it was dropped.

| Change | Paused | Killed | Caller gives up and repeats | A key is overwritten |
|---|---|---|---|---|
| Version 1 | 2.43 | 2.41 | 2.19 | 2.61 |
| Uploads that share a key run in turn; uploads beyond the budget are staged | 1.84 | 2.06 | 1.67 | 1.78 |
| A restart counts as a recent failure (4 seeds) | 1.92; 2.01 on 6 nodes | 1.86 | | |
| Dropped: staged seals wait for one lock, for up to 1 s (5 seeds) | 2.09 | 1.82 | | |
| One seal at a time by planning; a confirmed term before each stripe; a probe if there is no spare node (6 seeds, not measured apart) | 1.87 | | | |

The first guess was that staging alone would be safe. It is not: a paused leader loses all eight of its running seals, which wasted 5 to 9% of the staged
seals' bytes. The lock made that worse, probably because its waiters had timed out when the leader resumed, and wrote before it learned of its successor.

Four concurrent `IfAbsent` uploads of one slide cost 16.7x before, and now stay within 2.0x. A failed put stays in the log entry as an empty put whose MD5 condition
cannot hold. Its outcome is then in the result log, and the format is unchanged. The lookup is valid because a later change of the key makes the fence stale.

## With compaction

With random deletes on 12 nodes, other seeds reached 2.11. The test was made to check every window of one turnover, instead of three consecutive ones,
and then showed 1.98 to 2.03 even without a fault. With 48 stripes stored, compaction goes on until the highest estimate of any node is spent.

| Change (3 seeds) | No fault | Paused | Killed |
|---|---|---|---|
| Seals in flight are also limited once compaction has spent the budget to 1.8; overdue compaction stops at 1.9 after a failure | 2.03 | 2.05 | 2.05 |
| Compaction that a crash left unrecorded counts as recent, instead of evenly spread | | | 2.02 |
| Dropped: overdue compaction always stops at 1.9 | 1.96 | 2.10 | |
| Dropped: a fixed margin of two chunks for each node. A tiny cluster then never compacted. | 1.97 | 2.03 | 1.98 |
| A margin of four chunks, at most a fifth of the turnover's credit | | 1.95 | 2.02 |
| Twice that margin after a failure | | 1.91 (1 seed) | 1.82 |

That passed the test's seed, with 1.96 at worst, but not others. Abandoned uploads with random deletes on 5 nodes, seeds 2 to 30:

| Margin | Seeds above 2.0 | Worst | Dead bytes for each live one, at the end |
|---|---|---|---|
| Four chunks, a fifth | 7 | 2.17 | 1.39 to 1.60 |
| Dropped: 32 chunks and two thirds, only after a failure. It changed no result. | 7 | 2.17 | 1.39 to 1.60 |
| **16 chunks, a third** | 0 | 1.95 | 1.32 to 1.45 |

The margin is 32 MiB for each node with default chunks, so a large cluster loses nothing. A small one reclaims less
until its load stops.

## The 2.39x of the independent check

That checker is not in the repository, and its figure was not reproduced. The nearest load was `faulttest run` on 7 nodes and 4 shards, with splits at 3,000 tiles, continual
kills and pauses, and half of the new slides uploaded with a timeout of 1 to 40 ms. Each stripe's fate was printed by a temporary patch. One run of 2 minutes each, on a busy host:

| Stripes, in MB | Version 1 | After the first table's changes |
|---|---|---|
| Seals, committed | 1,447 | 1,259 |
| Direct, failed on a node (an upper bound: some wrote no chunk) | 78 | 36 |
| Direct, written and then refused or duplicate | 52 | 2 |
| Staged or compaction, failed (an upper bound) | 45 | 33 |
| Lost with their leader's term | 3 | 5 |
| Compaction; purge | 64; 2 | 85; 3 |
| Capacity bytes for each sealed byte | 1.87 | 1.83 |

So failed and refused direct seals were the largest waste, and the simulation shows that each alone can reach 2.2 to 2.6x. The price is staging: half of the sealed bytes
were direct, against three quarters before.

## Left

The chunks of a leader that was killed are counted only when their nodes find them, after about 12 s, and not at all if those nodes restart first.
A failed request discards its complete stripes if more than 4 MiB is left to stage; they could be kept for the retry.

## The margin, over more seeds

Any change of the product redraws the test's schedule, and twice that gave 2.01x. Four seeds of the eight cases with random deletes showed that this was no accident:

| Compaction stops at; overdue compaction at; seals in flight at | Worst window of each seed |
|---|---|
| 1.86; 1.95; 2.00 | 1.90, 1.97, **2.03**, 1.93 |
| 1.84; 1.90; 1.94 (kept) | 1.90, 1.88, 1.93, 1.88 |
