# A restarted node got no chunks for 5 s

**Found by** a developer, a model, who repeated the tests on real processes.

**Symptom.** `TestUnevenDisksFillDespiteRestartsAndRecover` failed 3 of 18 runs. The cluster was full at 84.3% to 88.2% of its
raw capacity, and the promise is 85%. In the run that was inspected, the restarted large node was 46% full.

**Cause.** A failed request makes a node the last choice for chunks for 5 s. That outlasted the node's restart, and the test fills its disks in less time.

**Fix.** A new storage epoch in the map ends the avoidance. In 15 runs the cluster was then full at 93.1% to 93.9%.

**Test.** `TestRestartEndsTheAvoidanceOfAFailingNode`. The test on real processes is unchanged.

**Cost.** A failing node is tried again early each time that its epoch changes. Not measured.

**Not covered.** A node that returns from a pause or a partition keeps its epoch, and is still avoided for up to 5 s.
