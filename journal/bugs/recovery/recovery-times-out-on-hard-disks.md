# The first `recover --yes` after the loss of every SSD failed on hard disks

- **Found by:** the operator tester, a model.
- **Showed as:** "none of the 5 nodes serves with this credential", after the control group was forced.
- **Cause:** the command waited 4 s for an admitted node, which waits 5 s for its slot tables. It also probed a method that is served earlier than those of a recovery.
- **Fix:** it waits up to 2 minutes for a node that answers a survey.
- **Test:** `TestRecoveryWaitsForAdmittedNodesWithSlowDisks`.
- **Cost:** none.
