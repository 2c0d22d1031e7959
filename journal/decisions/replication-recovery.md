# Replication: elections, snapshots and old disks

The options here were compared by reasoning and by simulation, not by timing.

**Elections.** Ticking Raft costs 8 messages per group and heartbeat, and its jitter comes from
`crypto/rand`, which a seed cannot replay. So Raft is never ticked. A node's heartbeat carries one claim for
each group that it leads; a follower without claims forgets its leader, and voters campaign 30 ms apart.
An edge-triggered wake-up would do no work at all in idle groups, but one lost message would strand a
group. Timeouts count ticks and grow with the node's own lateness: random stalls of up to 900 ms on all
nodes caused no election in 30 simulated seconds. After any two nodes crash, pause or lose one or both
directions, every group committed within 1 s in 500 of 500 seeds.

**Snapshots** overwrite the spans in place. Staging them under other keys would double the SSD writes, and
table ingestion breaks the store's durable-prefix rule. The cost is that an interrupted replica has no state:
it votes from its log but cannot campaign. The first version accepted a snapshot whenever its commit index
was below the leader's log, so the replica with the best log could become unable to campaign. It now declines
if its log has the leader's base entry.

**Old disks.** A boot counter and a journal sequence are not enough, because a restored copy that boots a few
times overtakes both. A node keeps the history of its boots, with random IDs, and checks each peer's mark
against it. Retiring a node's earlier incarnations was rejected: a delayed batch could retire the current one
and wipe a healthy SSD. Marks count only records with Raft state, or idle peers would save each other's marks
forever. They are durable after up to 2 s; the vote floors cover that window
(`TestUndetectedRollbackLosesNothing` fails without them).

**Removed replicas** stay until the leader's audit shows three holders and every live voter has the new
configuration durably. Otherwise survivors could restart in the joint configuration and need the destroyed
replica's vote.

**Found by the simulation.** After a restart, committed entries were applied only at the next Raft event. Three
survivors with different stale configurations then never verified each other. And a restarted replica that knew
only one current voter stayed unverified if that voter was elected after it had reported (1 of 3,100 seeds);
the leader is now recognized by its claims.

**Strength of the tests.** Five checks were removed one at a time: vote floors, the term comparison of a
confirmation, the checkpoint's rewrite, the durable commit before a release, and the audit before a removal.
The random faults (16 seeds) missed the last two, which now have their own tests.

    go test ./internal/cluster/replication -run RandomFaults -first-seed 1000 -seed-count 1400
    REPLICATION_LOG=1 go test ./internal/cluster/replication -run RandomFaults -first-seed 7 -seed-count 1
