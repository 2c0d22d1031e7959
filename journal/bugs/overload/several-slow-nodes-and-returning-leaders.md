# Several slow nodes were avoided late, and stalling nodes regained their shards

- **Found by:** a reviewer and a fixer, both models, in the simulation.

## Several slow nodes

Seconds until all are demoted, three seeds, with a tenth of a core; with 5% loss; with a slow SSD:

| Slow nodes | Before | After (the test's limit) |
|---|---|---|
| One of 7 to 24 | 1.4 to 2.8; 3.8 to 7.1; 2.3 to 3.3 | Unchanged |
| Two of 10 to 24 | 1.8 to 2.0; 3.8 to 5.9; 2.3 to 3.0 | Unchanged: the suspected regression does not exist for two |
| Two of 7 | Not within 60 | Under 4, with a tenth of a core |
| Three or four of 16 to 24 | 37 to 39; 40 to 43; 12 to 15 | Under 12; under 16; unchanged |

- **Cause:** at most a fifth of the nodes could be slow, which is one of seven. And from the third node on, evidence without a break counted no more than bursts.
- **Fix:** a cluster of seven may avoid two. Below 48 nodes, 8 s of evidence without a break demote a node, unless it only shares the saturation of the others.
- **Failed attempt:** four immediate demotions instead of two. With bursts on all SSDs, 16 seeds had 130 to 223 elections instead of 60 to 151.
- **Tests:** `TestSeveralSlowNodesAreDemotedPromptly`, and `TestSlownessOfAllNodesMovesFewLeaderships` for the bound.

## Attempts and leaderships

`TestStallsDoNotMultiplyAttempts/two_of_the_slow_nodes_stop` exceeded its limits in 5 of 16 seeds. Most extra calls followed changes of leaders that were not needed.

| Change, each on top of the last | Calls for 1,500 requests | Seeds over a limit |
|---|---|---|
| None | 1,805 to 2,738 | 5 of 16 |
| A peer that has timed out without a restart gets no optional leadership for 5 s | 1,718 to 2,190 | 0 of 10 |
| A late write reads the leader's clock again only if the first reading took twice the median ping. Under overload each took three. | 1,680 to 2,337 | 3 of 16 |
| A transferred leadership stays for 2 s, since two nodes passed one back and forth | 1,680 to 2,260 | 3 of 16 |
| Voters campaign in the order of their ranks, so the winner need not hand over | 1,692 to 2,248, median 1,850 | 2 of 16 |

The two that remain exceed only the limit of payloads, with 1.25 and 1.39 for each put. In the worse one, the catalog's shard had both stopped nodes and no leader for 5 s, so late puts were refused and sent again.
CI now runs seeds 1 and 2. With bursts on all SSDs, the most leaderships on a node in 16 seeds fell from 7 to 12 to 8 to 10, against a limit of 12.

- **Cost:** a node that was paused or cut off leads its shards again after 5 s instead of 1 s. Under overload, a late write's deadline can be up to 88 ms earlier instead of 20 ms, which matters only if its key changes meanwhile.
- **Not changed:** a silent leader's connection is still reset after 700 ms. In these runs that resent 2 to 5% of the payloads, which a new leader needs in any case.
