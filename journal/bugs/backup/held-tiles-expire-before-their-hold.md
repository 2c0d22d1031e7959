# The backup got a hold, but none of its old tiles

- **Found by** a tester (a model), with the same lifecycle rule at both sites, and in a failback to a surviving main site.
- **Cause:** A hold is set only after the earlier changes. Those rounds skipped the held tiles as expired, and nothing compared them again.
- **Fix:** Once a hold is in the destination, each partition compares the source's slides under it, if a lifecycle rule overlaps it. `complete_until` waits for that. The record has `compared_hold_version`, so a restart repeats an unfinished comparison.
  A follower of an earlier release has none, so an upgraded one copies what that has skipped.
- **Cost:** one listing of the held slides for each hold, only under a lifecycle rule.
- **Test:** `TestFollow/held-expired`. Both scenarios of the tester's script pass.
