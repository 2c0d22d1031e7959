# A drain stopped compaction for a turnover

- **Found by:** the tester who rechecked the wear fixes, a model. No release had it.
- **Showed as:** after a drain, under load, segments that were 90% dead remained twice the reclaim time later, although 40% of a turnover had been written since. The release took under 8 s.
- **Cause:** [rebalances, purges and pressure were charged](writes-outside-the-budget.md) to the cluster's budget. A charge leaves the window only after a turnover, and the space bound assumes that self-paying segments get the whole budget.
- **Fix:** a second ledger has those charges, and limits only the other compaction and leveling. It has its own key in the index, which earlier releases ignore.
- **Test:** `TestSelfPayingSegmentsAreReclaimedUnderLoadAfterADrain`.
- **Cost:** as in the releases, self-paying compaction and forced writes together can exceed 2.0x.
