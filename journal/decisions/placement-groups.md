# Placement groups

**Problem.** 7 million random stripes of 19 cover nearly every set of four machines out of 600. Any four simultaneous failures then lose data.

| Option | Verdict |
|---|---|
| About 960 fixed groups of 19 | A group has no spare for a hedge, a full node or a repair, and each replacement outside it adds 816 fatal sets. It needs a table in the map that follows every join. Not built. |
| Groups of 24 from a hash | A node is in 15 ± 4 groups, so its load varies by a quarter. Not built. |
| Neighbours on a few fixed orders of the nodes | Chosen. It needs no state, a join changes only the groups around it, and every node is in equally many. |

Placement already ordered nodes by Pareto sampling, from one uniform number each. That number is now the node's distance from a random start on the ring, so weights,
rack limits and health work as before. The ring follows from the segment's ID. A repair starts after the widest gap between the stripe's nodes; a start from the
ID would move with the node count, and one repaired machine would then add 56 million fatal sets.

`TestSixRandomFailuresRarelyLoseAStripe` runs the real placement code on 15 racks of 40, with changing fill levels and two nodes down. 40,000 trials, one run each:

| Rings | Stripes | Loss by 4 failures | By 6 | By 6, after 24 repairs | Chunks on a node, of the mean | Nodes that one repair reads |
|---|---|---|---|---|---|---|
| Random | 15,000 | | | 14% | | 599 |
| 6 | 15,000 | 0.04% | 0.81% | 0.75% | 0.72 to 1.17 | 198 |
| 6 | 200,000 | 0.05% | 0.96% | 0.85% | 0.79 to 1.12 | 208 |
| **8** | 6,000 | 0.06% | 1.00% | 0.94% | 0.76 to 1.21 | 236 |
| **8** | 300,000 | 0.07% | 1.31% | 1.14% | 0.83 to 1.09 | 256 |

Random placement grows in proportion to the stripes; rings nearly stop growing. Fifty times the stripes added 0.3 points, so 7 million should stay near 1.5%. The shards' voters add 0.18%.

**Costs.** A node next to others of its rack is skipped by the rack limit, and gets up to 17% fewer chunks until its free space makes up for that; the test holds fill levels level,
so it shows the worst case. A repair reads 256 machines instead of 599. That suggested 2.3 times the repair time, which was wrong: the busiest node decides, and a direct neighbour on one ring has a chunk of
nearly an eighth of the lost node's stripes. With 300,000 stripes and five lost nodes, it does 10.0 times the mean against 1.22 for random placement (0.83 to 1.09 of the mean stored, against 0.96 to 1.03).
For 500 GB that is 142 GB against 17: 2 hours against 15 minutes at the 19 MB/s that four busy disks leave. On idle disks the leaders' rate limits both. More rings
would shorten it, but 12 would miss the 2% target. These are counts from the placement code; no repair on 600 machines was timed. A loss is rarer but larger: a
fatal set has thousands of stripes, not five. Stripes from before a doubling of the fleet keep their old groups, which adds their chance.
