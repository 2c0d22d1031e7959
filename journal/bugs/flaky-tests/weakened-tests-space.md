# Two tests of full clusters had been weakened

A reviewer, a model, found both. In each case the old assertion contradicts another promise, so it was replaced. [A reviewer](weakened-tests.md#review) found the first replacement weaker.

## `checkReclaimWithLargeCheckpoint`

Before 2798c91f it deleted 40% of each segment at 3+2, and required half of that space back without further puts.
That rewrites 30% of all tiles: 1.67 × 1.3 = 2.17x before any directory or checkpoint. It passed at 6ff2f6d9 only because the cluster stayed over 85% full, where the budget does not apply.
Now the smaller checkpoint ends the pressure, and puts are accepted. The test's two loads have written 2.16x and 2.85x by then.

It now first waits as long as before, without puts, for the old result. The only other result that it accepts is a fill level under 85% with at least 1.9x written. The phase with puts follows.

## `TestRepairLeavesTheReserveOfANodeThatHasLostCapacity`

Before 819f68eb it deleted one slide, and required both some repair and a disk under 98%. With that form, 1 of seeds 0 to 7 repairs nothing today.
Its disk has 160 KiB free, of which 102 KiB are the reserve of compaction, and a chunk has 64 KiB. To repair it would take the space that lets a full cluster free any.

`TestRepairFillsANodeThatHasLostCapacityUpToItsReserve` has the old load, on four seeds. It requires that less than one chunk is left above the reserve, which one repaired chunk did not prove. The present test stays too.

## `TestFullClusterReclaimsTheSegmentsThatItsCheckpointNeeds`

It required a quarter of the deleted bytes back without puts, and failed with one of eight seeds, on d058243f too. The smaller checkpoint had ended the pressure, at 84% in the map, and the load had written 2.16x.
It now puts tiles while the map shows no pressure, and requires that they are accepted. The quarter and the minute are the same. Nobody else has reviewed this.
