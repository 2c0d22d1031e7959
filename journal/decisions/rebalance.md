# Rebalancing and widening

**Problem.** Sealed bytes never moved. From 5 to 9 nodes, the old nodes kept everything, and their stripes stayed at 1.67x on five machines.

## Which chunks move

| Option | Verdict |
|---|---|
| Each full node sheds a random share of its chunks | It balances, but a stripe then spans twice as many nodes after a doubling, and about 8 times as many sets of four can lose it. Not built. |
| Rewrite every old stripe | Simple, but 20 nodes added to 580 would rewrite everything to move 3% of it. Used only for widening. |
| Move a stripe to a placement group inside the arc of the ring that it already spans | Chosen. The added nodes are the gaps of that arc, so balance and tight groups are one step. |

The groups are those that seals would take if all nodes were equally full. They depend on neither fill levels nor health, so "is this stripe done" is a
lookup, and a shard stores no cursor. A new leader plans again from the layouts; it also moves the few stripes that were sealed off their groups meanwhile.

`TestMovesGiveAddedNodesTheirShare`, 3,000 stripes from the real placement code. The range is mostly sampling noise at 600 nodes.

| Nodes | Chunks moved | For each that ends on a new node | Share of the new nodes | Range of all nodes |
|---|---|---|---|---|
| 5 to 6 | 16.9% | 1.00 | 1.01 | 0.99 to 1.01 |
| 21 to 30 | 32.7% | 1.08 | 1.01 | 0.95 to 1.05 |
| 24 to 100 | 76.9% | 1.01 | 1.01 | 0.82 to 1.16 |
| 40, and 20 of twice the size | 49.5% | 1.00 | 0.99 | 0.86 to 1.12 |
| 300 to 600 | 50.8% | 1.02 | 0.99 | 0.61 to 1.37 |
| 580 to 600 | 4.1% | 1.25 | 0.99 | 0.68 to 1.32 |

The first design had no notion of a new node, and would have moved nothing from 5 to 6: five of six nodes are always neighbours. The layouts cannot tell such a
stripe from one that was placed on six nodes, so the request names the nodes that hold less than their share, and arcs extend over them.

## When data moves unasked

New stripes already go by free bytes, so all nodes become full together, and a half-empty cluster gains nothing by a move but wear. Leveling starts when a node is
60% full and another 20 points emptier. It only moves chunks, because a rewrite frees less on the full nodes for each byte that it writes.

It spends the compaction budget, and leaves an eighth of the live bytes of it. The cluster's budget assumes that each node receives a sample of all writes, but here
new nodes would pay and old ones never. So the leader's node is charged, as for restaged tiles.

| `TestFillLevelsConvergeWithinTheWriteBudget`, from 70% full | Seeds | Widest range of fill levels afterwards | Amplification |
|---|---|---|---|
| 12 to 16 nodes at 8+2, moves to groups only | 5 | 49 to 69% | 1.61 to 1.64 |
| With shifts | 20 | 50 to 71% | 1.62 to 1.85 |
| With shifts and a rate limit | 20 | 52 to 63% | 1.59 to 1.64 |
| 5 to 10 nodes at 3+2, with both | 20 | 5 to 85% | 1.83 to 1.89 |

A stripe on a group never moved again, so groups alone left some nodes fuller. Leveling may therefore also shift a stripe by one node along its ring. On small disks that then
oscillated and spent the whole budget, because the map's fill levels lag by a second or two. All shards together now move at most 2% of one node in a second, which large disks never reach.

Sealing at 3+2 leaves too little budget to converge without new writes. Such a cluster needs the request.

The shard that sealed a segment pays for its moves, although a split has given part of its budget away. With three late splits, the parent had 23 of 37 segments and a fifth
of the budget, and leveling stopped at 1.63x with the new nodes half as full as the old. Letting a child pay would need another request and log operation, and was not built.

With a reserve of a tenth, index checkpoints took one run to 1.90.

## Widening

It is a compaction of whole segments, with one difference. Compaction returns what fills no stripe to staging. A test that lost every SSD after a widening then lost 28 KB
of tiles that had long been sealed. That rest now joins the last stripe, which costs half a block of padding for each chunk.

## Freeing the old chunks

A repair revokes the chunk that it replaces. That changes the node's storage epoch, and so tells the shards that share the segment after a split. A move cannot do
that: every leader would survey the node after every move, and a shard whose layout lags by more than the parity could not read. The owner now makes those shards fetch
the layout, and frees only then. The answer to a node's question about orphans does the same, which covers a leader that fails in between.

For the same reason a read can find all its chunks gone although its tile has not moved. A second lookup in the leader was built for that and removed: the client already repeats such a read, and the test passed without it.

## Racks that are labeled later

A stripe with too many chunks in one rack is on no group, so a rebalance fixes it. The cluster still did not survive a rack: a node's position among the replicas was chosen
once, at its join. Choosing it again for each new label, as for a join, left three of five neighbours in one rack with 7 racks of 10, and in a variant with 15 of 40.
The ring is now interleaved once, when the last node gets its label.

## On real processes

One run, 5 to 12 RAM-backed nodes on a busy machine, 256 KiB chunks, beside 3,000 S3 operations a second of the peak mix. The plan said 2.2 GiB, and 2.2 GiB were written, in about
20 s. The nodes went from 29% and 0% to 9.8 to 10.4%. The health was `ok` at every sample, no request failed, and a second plan had 0.1% of the stored bytes, from stripes sealed meanwhile.

A deployed cluster with TLS and racks of two went from 12 nodes at 70% to 16, under 500 S3 operations a second. Leveling brought them to 51 to 57% in 20 s, for 604 MiB, which raised the
amplification from 1.25 to 1.60. It then stayed on with nothing to do, because it ended at the same gap that a move needs; it now ends 2 points earlier. This run had neither shifts nor the rate limit.
