# Near saturation, slow verdicts and the limiter failed more requests than version 2.1

**Found by** a model's runs on separate machines, and reproduced by a tester (a model): 12 nodes with CPU quotas, of which two lose half of theirs for 3 s at a time, and two stop. 9% of the requests failed, against 0.5%.

**Causes.**

1. A node that was starved for 3 s was demoted for 20 s or more. Its leaderships and the decodes around it overloaded the others.
2. The gateway limited reads to what completes in 0.25 s, and to as few as 32. The reads of one starved node's shards filled that limit, and those of all others were refused.

**Fix.**

1. `Survey.isSaturated`: over a fifth of the nodes report late timers. A node that has late timers too then needs 12 s of evidence, or probes of over 512 ms. A verdict that has had neither ends at once.
2. A limit that starts from growth is at least 256, as in version 2.1, and aims at 1 s for reads. The strict limit remains for stalls and for callers that give up.

**A wrong guess.** We first meant only to delay new verdicts. But a log of the nodes' pauses showed no accusation at all once most nodes paused: the ratio of 8 prevents it.
So the harmful verdicts start while the cluster still looks calm, and they must also end when it no longer does.

Lasting evidence for every verdict was rejected on paper. A node with a tenth of a core would then fail requests for 12 s in a cluster that has spare capacity.

**Result.** A copy of the tester's script, scaled to fit a shared machine: one cluster at a time, 0.37 cores for each node, 2,800 operations a second, load average 100 to 180. Failed requests in alternating runs, in percent:

| 6ff2f6d9 | 35b706de | With the fix |
|---|---|---|
| 0.56, 0, 0.76, 0.97, 0.51 | 2.04, 4.68, 0.72, 4.13, 1.97 | 0.01, 0.07, 1.55, 0.05, 0.16 |

35b706de demoted 1 to 4 nodes in each run, and the fixed build none.

The two changes were not measured alone. The tester's builds with one each had 2.7% and 4.8%.

**Cost.** In a saturated cluster, a node that lacks processor time is avoided after about 13 s instead of 2 to 4. In a lasting overload, admitted reads take 1 s instead of 0.25.

**Left.** Decodes, full copies and leadership transfers still have no budget. `Clock.confirmBound` still wakes every waiting write at each sample.

**Tests.** `health/saturation_test.go`, `TestBacklogWithinTheTargetTimeIsServed` and `TestOnlyAStrictLimitFallsBelowTheLeastOne`.
