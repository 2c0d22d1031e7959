# Racks, and which nodes are safe to stop

**Problem.** `check-stop` assumed that some data depends on all listed nodes, so it admitted two. At 5 minutes for
each step, restarting 600 nodes takes 25 hours, and no rack could be taken down for maintenance, although a test killed one
of seven and lost nothing.

Checking the present placement is easy: the request carries the nodes, and each leader returns the least margin of its
segments. The difficulty is what is placed between the check and the stop: a stripe, the child of a split, a moved replica.

| Option | Verdict |
|---|---|
| Present placement only | Wrong under load. On 28 nodes, about one stripe in five covers four given nodes of different racks. |
| Cordon the nodes in the map, wait for the open writes, then check | Not built. Exact for any set, but a check would change the cluster, and need an expiry and a way to undo it. |
| Also bound what the placement rules can still do | Chosen. It is read-only. It refuses four unrelated nodes that share no data yet. |

## The rules had to be made true first

- Spreading over racks was only a preference, below a node's health. A rack of slow or absent nodes put a fourth chunk into
  another rack, for good. The limit is now hard for new stripes, which narrow to 15+3 while one of seven racks is down.
  With the limit removed, `TestNodesThatAreSafeToStopAreNotNeeded` fails on both of its default seeds.
- The limit applies only while the map shows that a full stripe fits within it. Otherwise three racks would halve the
  stripes, or one full rack would stop all seals. The check counts a node as full from 90%, so that the limit cannot lapse before the stop.
- A rebuild ignores the limit, because a fourth chunk in a rack is better than a missing one. The check needs health `ok`
  and no drain, so none follows it. Nothing moves such a chunk back later; `status` then stops showing "or any one rack".
- A split counted its parent's home as one shard fuller. That could leave two homes two apart, and the balancer then moved some other shard
  through a mixture of two ring windows. The parent's home now only loses ties.

Staged payloads need no placement check. Three of five voters have each, so they outlast the quorum.

One gap is left: a stripe that began under an earlier map, in which the limit had lapsed, and that commits after the check. The health
would have to return to `ok` within that one write.

## Cost

On a busy machine, three runs each: 0.39 to 0.50 ms more for the report of a shard with 1,665 segments (`BenchmarkPlacementReport`),
and 10 to 17 ms on the control group's leader for 600 nodes and 4,800 shards (`BenchmarkCountPlannedVoters600Nodes`). There is no further call.
