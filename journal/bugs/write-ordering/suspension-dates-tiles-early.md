# After a suspension of all nodes, new tiles expire early

- **Found by:** the history tester, a model, on real processes.
- **Showed:** all five nodes were suspended for 35 s, with monotonic clocks that stood still and wall clocks that were right. Under a lifecycle rule of 32 s,
  23 of 32 tiles that were put just after the resume were gone 25 s later, in 2 of 2 runs.
- **Cause:** a leader extrapolates the last round of its term with its monotonic clock. [The design](../../decisions/cluster-time.md) assumed that a suspended machine loses its
  leaderships, but no election timer runs if all are suspended. For up to 5 s the right wall clock looked wrong, and tiles got a time from before the suspension.
- **Fix:** an estimate is outdated once the local wall clock has gained over 500 ms on the monotonic one. A put or a rule then waits for a new round, and any other reader starts one.
- **Cost:** one round trip after a forward jump of a wall clock.
- **Test:** `TestTilesAreNotDatedBeforeASuspensionOfAllNodes` in `internal/testing/simtest`. Without the fix the tile is dated 35 s early.
- **Not covered:** machines whose wall clocks stop too, until they are set. That is more than two wrong clocks.
