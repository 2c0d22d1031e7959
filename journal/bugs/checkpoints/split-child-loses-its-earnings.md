# A split's child stopped reclaiming after a large delete

- **Found by:** a tester, a model.
- **Showed as:** 111 to 203 MB overdue after twice the reclaim time, with budget left, after a split and a delete of 92%.
- **Cause:** checkpoints were funded from the greater of the written and the live bytes. A child has written nothing, so deletes removed its earnings, and compaction waited for the unfunded checkpoint.
- **Fix:** `checkpoint.Budget` derives the inherited bytes from the turnover of the ledger, which a split divides and which has the peak of the stored bytes. New writes add to them. No format changes.
- **Result:** the case now spends its whole budget, and leaves 17 and 22 MB in two runs. That is in segments which compaction wrote while the deletes went on.
- **Test:** `TestChildOfASplitReclaimsAfterALargeDelete`. A first version with short keys passed without the fix, because its runs fit the minimum allowance.
