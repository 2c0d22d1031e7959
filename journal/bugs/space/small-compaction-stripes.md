# The compaction of small shards exceeds 2.0x through padding

- **Found by** the writes fixer, a model: `TestChildrenOfASplitCanPayForAWave` gave 2.01x in one schedule. It failed in 7 of 30 seeds.
- **Cause:** A job took only victims of a similar dead fraction, even when the next job took the others at once. Each of about 50 stripes, most a third full, had its own headers and padding.
- **Fix:** Overdue segments of a stopped load fill a stripe whatever their dead fractions.
- **Test:** `TestOverdueSegmentsOfAStoppedLoadShareAStripe`. The first test passes in 40 of 40 seeds, with the same limits.
- **Cost:** None was measured.

Leaving 64 KiB of each shard's budget unspent did not help (5 of 50 seeds failed), because self-paying segments are compacted without a budget.

## Again, at level 3

Another schedule gave 2.004x, and 5 of 16 seeds exceeded 2.0 (mean 1.996). The allowance for a first wave spends up to 1.98, and two costs are charged only after a job: the rounding of its chunks, and
the checkpoint that lets its victims be freed. With 1.6 MB in a shard they are 2% to 4%. The log of the jobs showed a first round of stripes a quarter full, cut short by the cluster's budget or by the spread of the dead fractions.

| Change | Seeds above 2.0 |
|---|---|
| A job under half a stripe waits if the budget has cut it short | 4 of 16 |
| It also takes poorer victims | 2 of 16 |
| The same for three quarters of a stripe, and at most 512 KiB (kept) | 2 of 24: 2.005 and 2.014; mean 1.97 |

The test is unchanged. The two seeds remain a real excess, of about 100 KiB in all. Reserving those costs would leave the dead space that the same test forbids.
