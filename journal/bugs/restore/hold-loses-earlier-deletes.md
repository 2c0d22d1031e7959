# A legal hold did not keep tiles that were deleted before it

- **Found by** a model that read the code.
- **Showed as:** a slide that was deleted the day before its hold was freed at the end of its undelete period.
- **Cause:** the expiry of versions and the check of a restore's time knew only the bucket's period.
- **Fix (level 4):** a hold stops the period of its keys. Sweeps keep their versions, and the hold stores the earliest time that a restore accepted when it was set.
  A sweep reads its time before its map, so one that lacks the hold removes nothing after that time. A new hold within an older one inherits its time.
- **What else a restore needs:** retained blocks that overlap the hold, tombstones with the history of completions, and the limits of earlier purges. All stay.
- **Rejected:** refusing a period of 0 under a hold. The same verb releases the hold, and a follower that copies both could be refused for good. `undelete_enabled_at` ends the hold's promise instead.
- **Later:** [a wider hold keeps the time of a narrower one](wider-hold-forgets-restorable-time.md).
- **Cost:** the space of the held versions, and of the other tiles in their blocks.
- **Tests:** simtest/held_versions_test.go.
