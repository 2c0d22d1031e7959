# Changes of attributes rebuilt listing tables outside the write budget

- **Found by:** a tester, a model.
- **Showed as:** 2.15x to 2.26x in a steady load of 6 KB tiles that got ten labels each, with slides indexed in between.
- **Cause:** a table under 1/32 of its tiles' size needed no budget, however often those tiles had had one. The next change emptied it, and its free [lifted the allowance](../checkpoints/frees-lift-the-checkpoint-budget.md) of a checkpoint.
- **Fix:** `tableCredit` counts the bytes that were written or compacted and have had no table. Any further table gets only the budget that checkpoints and compaction do not need.
- **Reverted:** a rule that the free of a table forces no checkpoint, because it removed a bound on the checkpoint's lag. With labels of 2 KB, those checkpoints still exceed 2.0x.
- **Result:** 1.85x on real processes, before that revert. In the simulation, 2.11x before and 1.89x after, and 1.88x since the revert.
- **Cost:** relabeled tiles keep their entries on the SSDs while the budget is spent.
- **Not covered:** the credit is not stored, so each term starts with the shard's live bytes, which allows at most 1/32 of them. It does not know which tiles have had a table. The merge of a block with 1/128 new entries counts as a first table.
- **Test:** `TestRelabeledSlidesStayWithinTheAmplificationLimit`.
