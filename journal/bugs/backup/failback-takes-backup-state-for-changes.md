# A failback took what the backup site had done as a backup for changes by its users

- **Found by** a tester, a model, on d058243f. Each step exited with 0.
- **Cause of all three:** the failback compared only presence and times. The failed-over bucket still had the evidence, in its followers' last records and its time of failover, but nobody asked for it.
- **Fix:** the request for a bucket's origins now returns a `Failover`. A site of an earlier release returns none, and behaves as before.

| How it showed | Rule | Test in `TestFailback` |
|---|---|---|
| A lifecycle rule that only the backup had skipped an old study. The reverse follower then deleted the only copy. | During its first scan, a follower suspends its deletes at a tile that the source's rules had expired by its failover, unless its own rules expire it too. | `own-rule`, `same-rule` |
| The import of step 1 replaced tiles that had been restored at the backup site, since a restored tile keeps its old time. | A version from before the last `complete_until` was already copied, so a tile that differs is a later change. | `restored` |
| Under a retention, the reverse follower rewrote every unchanged tile, and restarted its age. | A source that was the destination's backup has dated its copies by their arrival, so a tile from before its failover with equal content and attributes is current. | `unchanged` |

- **The first fix caused two bugs,** which a second tester, a model, showed. It took equal content for current without comparing the attributes, also without a retention, and so lost metadata (`plain-metadata`, `retained-metadata`).
  And no reset ended its suspension, since a main site stays failed over. A reset that is no step of a failback now confirms it, and a tile that the retention keeps causes none (`confirmed`, `retained`).
- **That confirmation was too wide.** A third tester reset the main site to change the number of partitions, and the only copy was deleted again. Only a reset that removes this very suspension now confirms it, which the bucket stores as `has_confirmed_expiries` at level 4.
- **Rejected:** keeping the expired tiles without a suspension. Both directions of a failback look the same, and a main site stays failed over, so the backup would have kept the main site's real expiries for ever.
- **Cost:** under a retention, each comparison after a failover reads the small tiles whose times differ, for their attributes. Step 5 needs a second reset if the main site's rules expired tiles that the backup site kept during its failover. A rule that is added at the backup site after its failover also suspends the failback. Step 1 names an overwrite from the very second of `complete_until` as possibly newer, since it lists whole seconds.
- **Not covered:** step 1 copies the main site's changes from after `complete_until` by design, also if they were the damage. The manual says so.
