# The compaction of small shards exceeds 2.0x through padding

- **Found by** the writes fixer, a model: `TestChildrenOfASplitCanPayForAWave` gave 2.01x in one schedule. It failed in 7 of 30 seeds.
- **Cause:** A job took only victims of a similar dead fraction, even when the next job took the others at once. Each of about 50 stripes, most a third full, had its own headers and padding.
- **Fix:** Overdue segments of a stopped load fill a stripe whatever their dead fractions.
- **Test:** `TestOverdueSegmentsOfAStoppedLoadShareAStripe`. The first test passes in 40 of 40 seeds, with the same limits.
- **Cost:** None was measured.

Leaving 64 KiB of each shard's budget unspent did not help (5 of 50 seeds failed), because self-paying segments are compacted without a budget.
