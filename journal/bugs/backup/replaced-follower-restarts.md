# Under the shipped unit, two followers keep replacing each other

- **Found by** a tester, a model.
- **How it showed:** The two exited five times in a minute.
- **Cause:** A replacement had the exit code of any failure.
- **Fix:** A replacement and a failover exit with 3, which the unit does not restart. A claim names the owner that it replaces, because the delayed claim of a dead process would now stop a follower for good.
- **Test:** `TestFollow/retry`, `TestFollow/late-claim`, `TestFollowerUnderRandomFaults`.
