# `check-stop` did not cover old stripes that a rebalance moves (B13)

- **Found by** the maintenance tester, a model.
- **Symptom.** After growth from 17 to 21 nodes, three nodes were approved. A rebalance ran, the three stopped, and about 10% of GETs failed.
- **Cause.** The prediction assumed the three parity chunks of a new stripe. A moved stripe keeps its two, and could also be moved to three nodes of one rack.
- **Fix.** Each shard reports `future_stop_margin`: the least margin that a move of any of its geometries, or a write begun under an earlier map, can leave.
  Moves keep to the stripe's own parity count in each rack, if the racks allow that.
- **Tests.** `TestApprovedStopCoversMovedStripes`. `TestOpenWriteWithoutARackLimitLowersTheStopMargin` covers the open write, a gap that [racks.md](../../decisions/racks.md) records.
- **Cost.** Three nodes of different racks are refused while any 2-parity stripe exists. Any three are refused while an earlier release leads a shard.
