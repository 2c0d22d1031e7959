# Legal holds

## The problem

A hold on a prefix must stop every delete and overwrite from the moment it is acknowledged. The tiles of a prefix are in any number of shards, new ones can
appear in any shard, and a put must still be able to create a key.

## Where holds are stored

| Option | Verdict |
|---|---|
| In the catalog, beside the prefixes | Every data shard would have to ask before each delete, or subscribe. A lost catalog shard would lose holds. |
| In each shard's log | Splits, snapshots and forced recovery would each have to carry them, and a recovered shard could lose one. |
| In the bucket's record of the cluster map | One change would send all of a bucket's holds to every node, and every client would get their prefixes and reasons. |
| In the map's 1,024 bucket pages, by the hash of the prefix | Chosen. Deltas, the cache and forced recovery already handle pages. Clients get only a page's buckets. |

A shard stores only the map version that it has seen, in the counter that bucket deletion already had.

## When a hold takes effect

Maps arrive asynchronously, so the setter fences every shard, and `shard/legal_hold.go` has the rules. Deletes had never needed a current map.
Three kinds of leader could have one from before a hold whose fence they never saw: a successor, the child of a later split, and a recovered replica.

Bucket deletion rejects every write that was checked before its fence. With a hold every few milliseconds, that would starve direct seals. So the sequencer
rejects a write only if the new holds differ for one of its keys.

A release is fenced too. The alternative, to refuse only on a fresh map, would cost each denied request a read of the control group.
A release names the map version that its sender knew, because a delayed one could otherwise end a hold that was set again. A delayed `set` can still
restore a released hold, which errs on the safe side.

## Create or overwrite

The leader cannot look the key up and then decide, since a write in flight may create it. It marks the mutation as protected, and the apply decides, as for a
condition. A retry of a write from before the hold thus gets its stored result. A create-only credential sets the same mark.

A repeated put of equal content succeeds without an effect. Applying it would also repair an unreadable tile, but the leader does not verify the MD5, so a client could
replace a held tile by claiming the old one.

A prefix delete is refused if it overlaps a hold at all. Deleting the rest would have needed a new field in the response, and the Go client of version 1 would have reported success.
Lifecycle rules seek past held keys. The first draft counted those as expired, which would have made every round read the catalog.

## Result

`TestLegalHoldsAreLinearizableUnderRandomFaults` checks each key against a register with a hold flag, beside a lifecycle rule. 300 seeds passed, with 5795 holds, 160157 denied writes and 2360 splits.
The tests fail without the fence, the sequencer's comparison, the successor's map version, or the skip in lifecycle rules. No test yet fails without the checks for a child or a recovered replica.

A lookup costs 3 ns for each key without holds, and 131 to 139 ns with 10,000 (`go test -bench FindLegalHold ./internal/cluster/clustermap`, three runs).

On 7 RAM-backed nodes of a busy machine, in one run, setting one hold took 83 ms beside 5,000 others and 437 ms beside 50,000, because every node sorts all holds again.
The limit was reached at 50,901. The cluster restarted with them, and listing them took 0.5 s.
