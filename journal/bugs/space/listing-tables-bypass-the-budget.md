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

## First tables of tiny tiles

300,000 DeepZoom tiles of 200 bytes on seven processes (3+2), one run each. Their tables cost 0.17x.

| Tables may spend | Amplification | Indexed tiles | `index_bytes` |
|---|---|---|---|
| 1.98, without the runs past their deadline (c9ba4a74) | 2.05 | 248,000 | 29 MB |
| 1.98 | 2.01 | 150,000 | 33 MB |
| **1.9** | 1.97 | 50,000 | 56 MB |

The checkpoint that follows a table has its blocks and the tombstones of the entries, so a table no longer gets the allowance of a first wave (`TestListingTablesLeaveTheAllowanceOfAFirstWave`).
**Cost:** at 3+2, most tiles of 200 bytes keep their entries on the SSDs. At 4+2 all three index the same 242,000 to 246,000, at 1.85x. Another fixer, a model, saw none of 2.6 million flat keys indexed, where c9ba4a74 had indexed 2.16 million.
