# A reset confirmed the deletes up to the follower's next start

- **Found by** a tester (a model), as a lead. `TestFollow/after-reset` reproduced it: after a reset, the source lost 8 of its 9 slides before the follower started, and the backup followed without a suspension.
- **Cause:** The scan after a reset is exempt for all that the source lacked at the follower's first cursor, and that cursor was the one of its start.
- **Fix:** The bucket's record keeps the time of the reset (level 4). A new follower asks the source for the cursor of that age, which a binary search of the change log finds. The ordinary rounds then meet the later deletes, and count them.
  It sends an age and no time, so the clocks of the two sites need not agree.
- **Cost:** Such a follower reads the feed since the reset once. A source or a backup of version 3 has the former behavior.

## Not a bug: a mass delete in several rounds removes tiles up to the limit

The rounds before the limit are the same as those of an expiry that ends there, and `complete_until` promises those within seconds. So the follower must send them.
The issue's property is that unconfirmed deletes never exceed the limit, which `TestFollow/guard` checks for restarts, purges and puts. An undelete period returns the rest.

## A purged mass delete removed tiles up to the limit

`purged_mass_delete_empties_backup.py` still lost 91,000 of 125,000 tiles before the suspension, because a scan deletes group by group.
A scan that no reset has confirmed now first counts the tiles of the slides that the source lacks as a whole, from the states of both sites (`TestFollow/whole-scan`).
That costs one more listing of the slides, and two requests for each 1,000. Purged parts of slides, and of flat directories, are still counted as they are deleted.

## A reset confirmed a later loss

A tester (a model) replaced or recovered the source between the reset and the follower's start, and the follower deleted the only copy. The past cursor had the source's present identity.
It now has one that the source refuses, if the bucket's creation or a forced recovery follows that time, or if the feed is not kept that long (`TestFollow/reset-loss`).
So a first follower into a destination with tiles starts suspended if that bucket's last reset is over 7 days old, and needs another one.
