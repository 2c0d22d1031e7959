# Control group: placement, map distribution and counters

Sizes and move counts are from the tests of `internal/cluster/control`, at 600 nodes and 4,800 shards.

## Placement

A node should share Raft groups with few others, or idle liveness traffic grows with the cluster. A change of
one node should also move about one node's share of replicas, which is 40.

| Option | Peers of a node | Replicas moved when a node is added to 600 |
|---|---|---|
| Five random nodes for each shard | about 140 (derived) | about 40 (derived) |
| Shard i starts at ring index i x nodes / shards | 8 | about 2,400 (derived): every later start shifts |
| Stored ring position for each node, stored home for each shard | 8 | 67 (measured; 49 at 12 nodes) |

The third is used. A lost node stays the home of its shards and is only skipped, so its 41 replicas (with the control
group) move to its ring neighbors, and the same 41 move back when it returns. The cost is that one neighbor leads twice
as many shards meanwhile, and that about 8 nodes share the index copies of a repair. Chunks are placed independently.

One planning round takes 1.6 ms, so the leader recomputes all of it every 500 ms and keeps no queue of moves.

## Distribution of the map

The full map is 700 KB of JSON. Sending it to 600 nodes for each change of a node's state would be 420 MB. Each record
carries the version of its last change instead, so the delta from any version is a filter and needs no log. The change
of one node is 314 bytes. The SSD cache is a base file and one cumulative delta, so that change writes one 4 KiB block.

The leader pushes a delta and waits up to 1 s for all nodes that are up before it answers a bucket or credential request.
Long-polling heartbeats were rejected without a measurement: an outstanding call is pinged several times a second.

The leader computes deltas and replicas only store them. Placement can therefore change between releases without
making replicas diverge.

## Joining

A first design let any empty node replace the incarnation at its address. A delayed request of an earlier incarnation would
then displace a live node and make it wipe its SSD. A join now names the incarnation that it replaces.

Founding nodes keep the initial map, and hand it to any empty node whose incarnation is in it. Without that, an `init`
that was interrupted after two nodes would leave groups that can never reach a quorum.

## Counters

A node saves its counters once a second, so SIGKILL loses up to a second and a wipe loses all. The control group keeps the
maximum for each incarnation. `status` commits what it has collected before it prints it, so no later status shows less.
The cost is one small log entry for each status, which itself adds a few blocks to `ssd_bytes_written`. Recording only
changes above a threshold would avoid that, but totals could then fall by the threshold when the leader dies.
Periodic recording does use a threshold of 1 MiB, or each commit would cause the next.
