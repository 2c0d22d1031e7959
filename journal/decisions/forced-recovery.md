# Forced recovery

**Problem.** Three lost SSDs of a group left two good replicas and every chunk, and nothing could use them. Without the control group,
emptied nodes could not even rejoin.

## Restarting a group

| Option | Result |
|---|---|
| Shrink the membership to the survivors and grow it again, as etcd and TiKV do | The commit rules assume five voters. A group of one or two would acknowledge writes that two failures lose. |
| Keep the old membership, and give the lost voters' IDs to empty replicas | A returning old member has the same ID, and would be counted. |
| Rewrite the SSDs offline | Needs a shell on each machine and a stop of the node, whose other groups still serve. |
| **A new generation: five new replica IDs, and a term above all earlier ones** | Chosen. The best copy applies its whole log in the same batch as its new descriptor, and sends snapshots until three members have the state. |

The generation is the upper 32 bits of the term. Chunk IDs contain the term, so no ID is reused although the lost voters may have
been in terms that no survivor has seen, and an old leader takes new chunks for undecided. The price is four more bytes in the index entry of each tile that is sealed afterwards, before compression.

The uncommitted tail is kept, since the lost voters may have committed it. Dropping it would answer with an overwritten tile where keeping it gives an error.

A snapshot replaces the other survivor's replica, so members without one get theirs first. Its journal keeps its fragments.

The control group ignores its logs: a change is acknowledged only after it was pushed to all reachable nodes, so the newest cached map is as good, and also exists after five lost SSDs.
The group is then founded like that of a new cluster. This loses the wear counters of replaced SSDs, which are not in the map.

## Fencing

Three old members with their SSDs are a quorum, and possibly one of the old control group, which would never tell them anything. So there are three measures.
A starting node asks twelve others before it opens its replicas. The control leader calls fenced nodes twice a second, which a paused one finds in its socket.
And a chunk store refuses frees from a fenced incarnation. Nothing stops old members that still run behind a partition from answering the clients on their side.

## Lost payloads

Any three lost SSDs lose the staged tiles of a 3+2 code. Leaving them staged kept health degraded and the seal threshold exceeded for good, and would fail every split and purge of the shard.
So an entry marks them as lost in the index, and releases their payloads. The leader proposes it only for a payload of an earlier generation that all five voters cannot decode.

## Orphans

The lost entries may have sealed segments. Their chunks are kept until the command has printed its report and said so in the map. A leader with an older map keeps them.
They cannot be read back: a stripe's geometry and the tiles' checksums are only in the index.

## What the tests found

- A leader counted as proof of a quorum. One whose followers had just been killed still leads for 600 ms, so the command said that there was nothing to do. The survey now confirms each leader.
- A read of a lost tile was retried until the client's timeout, and a test with real processes took minutes. It now has a final outcome.
- The first fencing test passed without any fence check: three random members asked a survivor, which sent them to the new leader. It needs the old leader among them.
- Shards keep the depth of a split in the bits above 40 of a term, which limits a group to 255 recoveries.

## Moved nodes

Nodes took their peers' addresses from the cached map, which only a control leader can change. Looking up the seeds' identities finds only the seeds, and the control group need not be among them.
So moved nodes announce themselves to the seeds, which pass that on. The result overrides the map in memory, and expires.

## Not solved

- A survivor does not know what it has missed. The report gives the time of its last append, and cannot name the tiles.
- The lost entries of a catalog shard or of a split are not reconciled with other shards.
- Intact data fragments of an undecodable payload are not used, although they hold whole tiles.
