# Overload made leaders stage copies and hold elections

- **Found by:** the run on 600 machines. The slow elections were found by a model's simulation test of retries.
- **Symptom:** at the peak, 47% of the staged bytes were copies, and 209 leaders stepped down without a quorum. With round trips of 80 ms, a shard had six terms in 5 s.
- **Cause:** a follower that was late twice was avoided for 2 s, however slow the others were. Timeouts grew only with a node's own late ticks. A campaign restarted after 60 ms, before its votes could arrive.
- **Fix, failures and cost:** [the avoidance budget](../../decisions/avoidance-budget.md).
- **Tests:** `TestStagedBytesStayBoundedWhenAllNodesStall`, `TestElectionsEndWhenAllLinksStall`, `TestLateConfirmationsDoNotMultiplyBatches`, `TestElectionOnASlowNetworkNeedsOneTerm`,
  `TestLeaderWithoutASpareVoterOutlastsAStall`, `TestGroupsOfALeaderShareTheEvidenceOfAStall` and `TestEntryCommitsWithoutCreditWhileALiveFollowerHangs`.
