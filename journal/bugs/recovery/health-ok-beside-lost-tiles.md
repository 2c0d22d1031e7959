# `health` was `ok` beside the tiles that a recovery had lost (K23)

- **Found by:** a tester, a model.
- **Cause:** a lost staged tile is in no payload and no segment, and the health looked only at those.
- **Fix:** each bucket's usage counts its live entries without a location. `status` sums them as `lost_tile_count`, and is `degraded` until they are replaced or deleted. A recovered shard that is still counting is not fully redundant.
  `is_fully_redundant` and `check-stop` ignore the count, so maintenance goes on. Lost audit batches and retained tiles do not count, since nobody can replace them.
- **Rejected:** a scan in each term, which would read the index at every change of the leader for good. A stored total, which cannot tell the audit log and versions from live tiles.
- **Stored form:** level 4 writes the count, under header byte 3. A recovered shard without it counts its index once at each start until then.
- **Cost:** a script that waits for `ok` after a recovery must first deal with the lost tiles. About 20 simulations did so, and `WaitUntilHealthy` now accepts that one problem.
- **Not covered:** a loss from before this release is not counted in the child of a split. A large object without a lost entry has [its own fix](health-ok-beside-incomplete-object.md).
- **Test:** `verifyRecovered` requires the exact count and the health, before and after it replaces two thirds of the tiles.
