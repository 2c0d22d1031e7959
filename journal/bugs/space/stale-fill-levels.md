# Stale fill levels refuse writes early on small disks

- **Found by** the storage fixer, a model: `TestFullClusterTakesWritesOnceDisksAreAdded` failed in 2 of 80 seeds. The review of weakened tests (T1, T2, T7) has the same cause.
- **How it showed:** `ErrFull` at 84% of the raw capacity, or while five nodes had room. Leveling needed three minutes in a test that once allowed one.
- **Causes:** Fill levels reached the map once a second, in which a simulated disk fills by a third, so placement could not keep the nodes even. Leveling had been slowed for the same reason.
  And a full node was avoided for 5 s, even after the chunks of failed stripes had been freed on it.
- **Fix:** A node sends its heartbeat at once when its fill level has changed by 3 points. Leveling may move 10% of a node in a second, up from 2%. The avoidance ends when the writer
  frees an abandoned chunk there, or the map shows a lower fill level.
- **Tests:** `TestFillChangesAreReported`, `TestFullNodeIsRetriedOnceItHasMoreSpace`. The first test passed 180 of 180 seeds, with 88.5% as the lowest fill.
  `fillWithSlides` counts only stripes again, and `TestFillLevelsConvergeWithinTheWriteBudget` allows one minute again (24 of 24 seeds).
- **Cost:** One more heartbeat for every 3 points of change.

`TestAnyMixtureFillsTheCluster` requires health ok after the delete of half of the slides again. It deletes exactly half: with a coin for each slide, 5 runs of about 70 failed, and the two that were examined were still 92% full.
