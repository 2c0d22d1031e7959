# A copied retention denies the changes that preceded it

- **Found by** a tester, a model.
- **How it showed:** An overwrite before the retention stopped `complete_until` for its whole length. A hold that was released and set again between two rounds did the same.
- **Cause:** The retention waited only for the first comparison, and the follower saw no difference in the hold.
- **Fix:** A longer retention waits for all partitions, as a hold does. A hold that was set again is released once it denies a change, and set again after it.
- **Test:** `TestFollow/retention`, `TestFollow/hold-again`.
- **Cost:** A failed tile delays the retention.
