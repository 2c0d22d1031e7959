# A removed voter with the longest log blocked every election

- **Found by** reading, as a lead; reproduced in a simulation by the tester of the redundancy fixes, a model. It was not shown on real processes.
- **Symptom.** Node 6 replaces node 5. The leader commits the end of the joint configuration, and only node 5 hears of that, and of one more entry. The leader and one other voter fail. The shard has no leader until one of them returns.
- **Cause.** The three survivors are still in the joint configuration, and need the vote of node 5. It refuses because its log is longer, and never campaigns because it has applied its removal.
- **Fix.** After a second without a leader, members send each other their last committed entry. A member that has this entry commits it, and so reaches the same configuration.
- **Test.** `TestRemovedVoterWithTheLongestLogDoesNotBlockAnElection`, with copies and fragments, and with restarts.
- **Cost.** One small message a second between the members of a leaderless group. Such a failover takes over a second. Earlier releases neither send nor use the message.
- **Not chosen.** Letting the removed voter vote for a shorter log, which would change the election's safety argument.
