# After a lost rack's repair, only a manual rebalance restored the rack limit (row 65)

- **Found by:** a developer, a model, who documented it as a limit.
- **Cause:** a repair exceeds the rack limit if the remaining racks are too few, and nothing moved those chunks when the rack returned.
- **Fix:** the control leader sets `NeedsRackRepair` while lost nodes lift the limit. Once the limit holds again it requests a rebalance with `IsRackRepair`, which moves only stripes that cannot lose a rack. A shard plans it after its writes under the lifted limit have ended.
- **Test:** `TestRepairedStripesSurviveARackLossAgainWithoutARebalance`.
- **Cost:** those moves, under the cause `rebalance`; `rebalance --cancel` stops them. A shard leader of level 2's release runs the request as `--keep-geometry`, and such a control leader forgets the flag.
- **Not covered:** stripes from before racks were labelled, or written while full or briefly stopped nodes lifted the limit. They need a manual rebalance.
