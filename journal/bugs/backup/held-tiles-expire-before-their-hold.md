# The backup got a hold, but none of its old tiles

- **Found by** a tester (a model), with the same lifecycle rule at both sites, and in a failback to a surviving main site.
- **Cause:** A hold is set only after the earlier changes. Those rounds skipped the held tiles as expired, and nothing compared them again.
- **Fix:** Once a hold is in the destination, each partition compares the source's slides under it, if a lifecycle rule overlaps it. `complete_until` waits for that. The record has `compared_hold_version`, so a restart repeats an unfinished comparison.
  A follower of an earlier release has none, so an upgraded one copies what that has skipped.
- **Cost:** one listing of the held slides for each hold, only under a lifecycle rule.
- **Test:** `TestFollow/held-expired`. Both scenarios of the tester's script pass.

## The same with a retention

The tester then showed that a tile was skipped as expired although the destination's retention would have kept it for years. It is now skipped only if it is older than that retention too.
A copied retention also arrives after the first comparison, so it starts the same comparison as a hold (`compared_retention`). Every partition now reads the source's configuration with `--copy settings`. Test: `TestFollow/retained-expired`.
