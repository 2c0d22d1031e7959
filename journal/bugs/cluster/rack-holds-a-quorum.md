# One rack held three of five voters (B17)

- **Found by** the fleet tester and the maintenance tester, both models.
- **Symptom.** After replaced machines, corrected labels, or labels set while a node was dead, the loss of one rack made new tiles unreadable.
- **Cause.** The ring was interleaved only in the change that set the last first label.
- **Fix.** `rackSeparator` judges the ring of the present members in each round of the monitor. It swaps nodes, and interleaves the whole ring only if swaps are not enough. It changes nothing unless no rack keeps a quorum. `check-stop` counts the planned positions.
- **Test.** `TestCorrectedRackLabelsSeparateTheReplicas`; `TestReplacedMachinesLeaveNoCrowdedRack` and `TestAnyOrderOfSufficientRacksIsSeparated` for the planner.
- **Cost.** A join, drain, loss or removal can move the replicas of other nodes: at most 4 nodes in each of 1,750 replacements among 35.
