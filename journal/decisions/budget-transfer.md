# Moving write budget between shards

## Problem

`TestSharedSegmentsAreReclaimed/owner` failed once in CI: 141 KiB stayed due for good, while the cluster stood at 1.64x. Half of the shards had lost all tiles, and the others half of theirs.
At 8+2 a shard earns 0.72 for each byte with the first wave's allowance, and a 50% wave costs 0.63. The checkpoints of its splits, padding, and a share of survivors a little above 50% take the rest.
In six passing runs with a log of each choice, the poorest shards started their last job with 0.24 to 0.3 MB of about 5 MB. The emptied shards kept their whole budget, and could never spend it.
The failing run had no such log, so its cause is inferred. With 56% survivors, the same test fails in the same way.

## Options

| Option | Verdict |
|---|---|
| Let an overdue segment spend the node's estimate of the cluster's budget | Not built. The shards that earned it can spend it again later, since the cluster's budget is lifted once the load stops: 2.2x by calculation. The margin also takes nearly all of it on a small cluster. |
| An overdraft of some percent for each shard | Not built: the same double spending, only smaller. |
| Pass budget along with the dead share of a segment | Not built: that reaches only the first referencing shard, which needs it least. |
| A shard takes the surplus of others, by two commits | Chosen. The sum of the balances never grows. |

A donor keeps twice its live bytes. Only a shard with overdue segments under a stopped load sends anything, so a cluster under load is unchanged.
The donors are consecutive shards from a random start, eight at a time. If few of many shards have a surplus, finding one can take longer than T.
A forced recovery can return a donor to a checkpoint from before its commit, and so count one transfer twice.
