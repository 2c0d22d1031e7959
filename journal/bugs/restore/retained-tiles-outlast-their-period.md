# Retained tiles outlasted their period

**Found by** two model testers, in plain use.

**Showed as** a new bucket that inherited the retained tiles of a deleted one, a full cluster that stayed full for 90 minutes, and negative `live_bytes`.

**Causes.** Expiry ignored `undelete_start`, and ran only 16 times in a reclaim time. Pieces were freed as soon as the period was 0.

**Fix.** `DeletionPolicy.IsRetained` decides for versions, blocks and restore limits. A sweep also starts after any change of a policy, and when a version has expired while a quota, the disks or the SSDs are short of space.
Raising a period now counts from the verified time, so a clock step at that moment frees nothing.

**Cost.** A change of a policy or of legal holds starts one sweep in each shard that has versions. Early sweeps take at most a ninth of the time.

**Test.** `TestRetainedTilesEndWithTheirPeriodAtTheDefaultReclaimTime`.
