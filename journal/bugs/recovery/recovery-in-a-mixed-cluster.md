# Nodes of version 2 made a recovery lose tiles

- **Found by:** the tester of the recovery fixes, a model.
- **Showed as:** with one of nine nodes on version 2, the new `recover` left 600 of 900 sealed tiles with 404. In the simulation, it also ignored the complete replicas of a new child on version 2 survivors.
- **Cause:** the first node that answered planned the recovery, with the rules of its release. Version 2 does not tell whether a split has filled a replica, which was taken for "no".
- **Fix:** the command chooses its coordinator by a method that version 2 lacks. A child without a checkpoint, whose longest log is on version 2, is refused until that node is upgraded.
- **Test:** `TestNodeOfAnEarlierReleaseCoordinatesNoRecovery`, `TestRecoveryKeepsAChildWhoseSurvivorsRunAnEarlierRelease`.
- **Cost:** the command needs one node of its own release.
