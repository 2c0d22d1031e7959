# A removed lifecycle rule deletes tiles that are written later (A5)

- **Found by** the S3 tester, a model.
- **How it showed:** The control leader was paused in a round. The rule was deleted, and 40,000 tiles were restored with their old times. The leader resumed and deleted them all.
- **Cause:** The rule was read once for each round, and every slice took a new fence.
- **Fix:** Each slice reads the rule linearizably after it has its fence. A tile that is written after the rule's removal is thus after the fence of any slice that may still arrive.
- **Test:** `TestRemovedLifecycleRuleDeletesNoLaterTile` (1,024 of 3,000 tiles were left without the fix).
- **Cost:** One read of the map for each slice of up to 1,024 tiles; concurrent slices share it. A round ends when the control group is lost.
