# `TestFollow/rescan` saw a stale tile after its round

- **Found by:** one run of CI.
- **Cause, inferred and not proved:** `runOneRound` waited for any advance of `complete_until`, which the last save of the previous follower can also cause.
- **Change:** it waits until that time has passed the test's own writes. A reviewer (a model) found no cause in the follower, and rejected a first version that ignored the lag of 500 ms in that time.
