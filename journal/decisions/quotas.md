# Quotas of buckets, and the verb `import`

One site could fill the cluster for all, and a backup job needed `admin`, with which it could erase the backup.

## Quotas

| Option | Verdict |
|---|---|
| An exact counter that every put reserves from | Not built: a round trip to one shard for each put, at 180,000 a second. |
| A share of the quota for each shard | Not built: a slide lives in one shard, so shares would be exhausted unevenly and need transfers. |
| The control leader sums the usage and sets a flag in the map | Chosen. A put pays one map lookup, and a cluster without quotas sends nothing. |

`status` already sums usage, but only after a report of every node, and only if every shard answers. A quota must work with a shard down, so it has its own small call.
An incomplete sum is a lower bound: it may set the flag, and never clears it. A node's part is dropped whole if it repeats a shard or has an old range.

Open uploads count too, since a site could otherwise fill the cluster with parts. Shards count each bucket's pieces, minus the sizes in its manifests. With the objects' bytes, each shard's
term is then what it stores, so an incomplete sum stays a lower bound. A first version changed the stored usage at level 2 too, which a golden test rightly refused. The price is a recount of the shards with large objects at each start before the finalization, and that a deleted large object counts until its pieces are freed.
Listing the parts of all open uploads every 2 s needs no new state, but grows with the uploads, and misses replaced parts.

Retained tiles count too, or a site could fill the cluster by overwrites. A restore is then exempt: it adds nothing to the sum, and the overwrites that it must undo are what fills the quota.
Versions without content (a change of attributes) are not counted.
The cost at 600 nodes (300 small calls a second on one node) is computed, not measured.

## The verb

`import` permits a put's modification time, and shows the lifecycle rules and the holds without reasons. Without those two, every run would copy expired tiles again for the rule to delete.
