# The salvage of a broken stripe never finished on a full cluster

- **Found by** the recovery fixer, a model, in the simulation, after another change had redrawn a schedule. It was not run on real processes.
- **How it showed:** After a recovery from a stale survivor and the repeated deletes, no tile was listed as unreadable, but the health stayed `unavailable` (3 of 3 seeds, and 1 of 3 before that change).
- **Cause:** Freed stripes had surviving chunks with live tiles. Their salvage needed a new stripe, which did not fit, so the tiles stayed without redundancy.
- **Fix:** After `ErrFull`, the salvage stages the tiles, which gives them three copies.
- **Cost:** They take journal space until the cluster can seal again.
- **Test:** `TestKnownBugFullClusterStaysDegradedAfterARecoveryFromAStaleSurvivor`, unchanged. It requires `degraded`, and fails without the fix.
