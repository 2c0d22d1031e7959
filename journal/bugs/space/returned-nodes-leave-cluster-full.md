# Seven equal nodes refused puts at 78%

- **Found by** the core tester, a model, on real processes.
- **Symptom.** Two of seven nodes returned after their repair. Puts were refused as "full" with those two at 38% and the others at 95%, and `status` had no fill warning.
- **Cause.** A stripe needs five nodes with space. Leveling had spent its write budget, which only seals raise.
- **Fix.** While a shard's seals fail because the disks are full, its leveling ignores the budget, as compaction does. Those moves have the cause `rebalance`, so they leave no debt in the shard's budget.
- **Test.** `TestLevelingExceedsItsBudgetBeforeTheClusterRefusesPuts` was refused at 78%, and reaches 86%.
- **Cost.** With two empty nodes of seven, each further stripe of five chunks needs three moves, which computes to 2.67x for the tiles that were refused before. Puts can be refused until those moves have made room.
