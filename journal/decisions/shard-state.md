# Shard state: one index, conditional relocation, no seal intent

## Where staged tiles are indexed

The first plan kept staged tiles in memory and gave Pebble each tile once, at its seal. That needs a
merge of two sources in every read, listing, prefix delete and snapshot, and a way to rebuild the
memory part after the journal's log records are released.

Chosen: a put writes its index entry at once, and a seal rewrites it. Reads and listings then use one
Pebble iterator and no shard lock, and a snapshot is one key span. The cost is a second index write
for each tile and a record of each payload's keys; it appears as `index` in the SSD figures of
docs/performance.md. The in-memory design was not built, so the difference is not measured.

## Versions

A tile needs no version. No two tiles ever share a location, so "the index still has the old
location" is the whole test for a racing delete or overwrite. Seal, compaction, purge and restaging
became one operation, and the index entry lost about 5 bytes.

## Seal intents

An intent record names the nodes of a seal before its chunks are written, so that a successor can
free them. It costs a commit for each seal, and it is wrong as soon as one chunk moves to a spare node.

Chosen: the chunk ID contains the writer's term and a counter. A write of an earlier term that the
current leader has not applied can never commit, and the leader knows its own open writes. Nodes ask
about their chunks and free only on that answer. A repair uses a new ID, so a delayed free of the old
copy cannot hit it.

A seal's relocations are separate log entries of 256 tiles. If the leader fails between them, the
rest of the tiles stay staged and are sealed again; their first copies are dead space.

## Fences

Checking fences at apply needs a replicated, persisted history of changed keys: more SSD bytes for
each write. But only the leader of the fence's term may accept the write, and it proposes in order,
so the history can be that leader's own memory. Replicas keep only request IDs, rebuilt from the
log, so that a successor can tell "applied" from "never will be".

A wrong first idea: let deletes overtake queued puts when staging is full. A put that its caller has
given up on could then follow the delete. Refused puts leave the queue instead, and check their
fence again.

## Splits

Splitting a Raft group in place (as CockroachDB does) leaves two problems here: staged payloads belong
to the parent's log, and each half needs its live bytes for each shared segment, which takes a scan at
the split point. It also needs replicas with overlapping ranges on one node to be kept apart.

Chosen: copy the upper half into a new group through its ordinary log. The copy computes live bytes
as it goes, carries staged tiles by value, needs nothing from the replication layer, and can put the
child on other nodes at once, which an in-place split would do afterwards by snapshot at the same cost.
Index keys therefore start with the shard ID; prefix compression makes that free.

A shared segment is freed only when every holder has returned it, and each holder judges only its own
share. See [Splits](compaction-policy.md#splits) for how that keeps the reclaim bound.
