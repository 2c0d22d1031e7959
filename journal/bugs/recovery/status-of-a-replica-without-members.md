# A request during a forced recovery crashed a node

- **Found by** a tester, a model, in seeds 1, 10 and 18 of `TestRandomRecoveries`, and then on processes. No release had it.
- **Cause:** 04d8d7c3 made `GetStatus` ask a follower's member table for a live quorum. A replica has no table until it has a membership.
- **Fix:** such a replica reaches no quorum.
- **Test:** those three seeds, which failed before the fix.
