# Damaged state

## Problem

One flipped bit in `map-base` on three nodes made all three erase their intact indexes. One intact journal record of an
unknown kind erased five of five SSDs. Any checksum error of any file meant "wipe", which is right for one node and
permanent loss for three. An audit of every delete found four more cases:

- The scrub freed a chunk with one bad byte before it was rebuilt, so one byte in each of three chunks lost the whole segment.
- A damaged label led to a format, if `may_format` was set. A local cluster always sets it.
- The last chunk written before a stop has no completion record, so one bad byte made it count as torn.
- A corrupt payload was released before another copy was known to exist.

## The cached map

| Option | Result |
|---|---|
| Fetch it before the node starts | Deadlocks if three members of the control group have the damage: none starts its replica. |
| Take the newest map of any peer | Fails if all have the damage. A peer's map can be older than a revocation that this node has served. |
| A second file | Fails for whatever damages every small file. |
| **Run the replicas on a provisional map, and register the clients' handlers after a linearizable read** | Chosen. |

A wrong guess: that the control group's applied state in the index is always a usable provisional map. The index has no
write-ahead log, so in a young cluster that state is only in the journal, and replaying it needs peers' addresses. So the index holds a copy
of the identity and the map. A member with a provisional map that wins a shard's election [hands over](../bugs/cluster/leader-with-stale-map.md).

Other nodes wait for the control group before they start. Their shards then treat them as down.

A missing `map-changes` cannot be told from one that never existed, so a revocation rewrites the base. On a full SSD the base is
removed instead, which needs no space and makes the next start fetch the map. Changes of node health still take effect before their
save, or one slow SSD would delay each failover. If a save takes over 500 ms, revoked credentials are withdrawn before it ends:
a hung SSD must not keep them valid.

## The boot history

Starting an empty history makes every peer report a rollback. The replacement has one mark with the recovered journal sequence, which stands for all
earlier boots. An old disk is still detected by its sequence. Only a restored copy that has since passed that sequence unseen is missed.

## Set-aside state

A damaged index cannot say which groups it has, so its removal waits for full redundancy of all groups. The bound is a refusal to start, at four states,
because dropping the oldest would drop the one most likely to be needed. A node with set-aside state refuses to found a cluster: with the same
cluster ID, the new cluster's orphan sweep would free every chunk.

## I/O errors

Treating unreadable journal blocks as zeros was rejected: an unreadable last frame would pass for a torn one. Setting the state aside at the first
error was rejected too: a passing error on three nodes would cost a quorum. The node restarts, and gives up its state only after three errors, while all groups serve without it.

## Corrupt chunks

A new record in the slot table would stop the previous release, so the list of corrupt chunks is a file of its own, which that release ignores. It only selects chunks to verify again.
A single bad byte in a header is corrected by search (64 x 255 checksums), because a rebuild has no other source for the chunk's ID.

## A damaged map during a snapshot

One of 300 simulation seeds restarted a node with an unreadable cached map. The recovery loaded the control group's state from the index, found no data shard in it, and the node did not start.
That state is partial while a snapshot is installed or the replica is removed. The recovery now reads it only from an active replica (`TestMapRecoveryIgnoresAPartialControlState`).

## Not solved

- No command reads set-aside state. It can be moved back, which helps only if the damage is undone and the node has not rejoined.
- An SSD that only the previous release has used has no copy of the identity in its index. If both the identity and the cached map are damaged, its state is set aside.
- A rebuild discards a chunk whose header has more than one bad byte.
