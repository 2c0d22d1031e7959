# Nodes of different sizes

**Problem.** With four small nodes of twelve, 22% of puts were refused while eight nodes were under 30% full. There were three causes.

- The width counted a node until it reported 100%, but seals stop at 95%, and on a small disk at 93%.
- A shard took the refusal of any one node as a full cluster.
- Weights were the square of the free *percentage*, and ranked below the rack's chunk count. The only machine of a new rack got a chunk of every stripe.

## Decisions

- A node reports its capacity, and 95% or more exactly when no disk takes a seal. A failed stripe means "full" only if no 3+2 stripe has room.
- The width does not count on nodes that have just refused, nor, while the cluster is under 85%, on those from 90%. They still get chunks
  when there is a spare. Otherwise a small node that hovers at 95% would waste a stripe each time.
- A node's probability is proportional to its free bytes, capped at 1. The sample is drawn by Pareto sampling. The exponential keys
  that were used before flatten the weights when a stripe takes most nodes.
- A rack has a quota in place of a rank: the parity count, or its share of the free bytes where racks are too few for that.
- 3+3 is now 4+2. Narrowing can make six nodes a lasting state, and 3+3 writes more than 2.0x.

## When to narrow

Weights are not enough: a stripe of ten cannot give a node more than a tenth. Three large and nine small nodes can use 61% at 8+2, and everything at 3+2.

| Option | Verdict |
|---|---|
| Narrow only when nodes are full | The last large nodes are fewer than five, and their space is lost. |
| Width = all free bytes / the most on one node | Four empty nodes beside 24 at 60% would narrow 16+3 to 9+3, to gain 6%. |
| The widest stripe that strands at most 2% of the raw capacity (chosen) | It has no state, and an even cluster keeps its width. |

Each further stripe uses one more chunk of every oversize node and costs its parity. With fewer such nodes than parity chunks,
narrowing raises the raw use and *lowers* the tiles that fit: eleven nodes and one of four times their size use 81% at 8+2 and 92% at
3+2, but hold 16% fewer tiles. So stripes do not narrow there, and such a cluster is full below 85% of its raw capacity. Its fill level is therefore
relative to the capacity that stripes can use; before, it refused writes without ever having warned.

The cost is wear: a very uneven cluster writes up to 1.67x from the start, even if it never fills. Choosing a geometry among 600 nodes, which
each leader does twice a second, takes 190 to 211 µs in place of 113 to 122 (three runs each, busy machine).

## Results

Real nodes on one busy machine, RAM-backed, one run each. Slides were imported until one was refused, half were deleted, and
larger ones were imported. The figures are stored bytes as a share of the raw capacity at the two refusals.

| Nodes (MiB) | Chunk | Slides | Before | After | Amplification before, after |
|---|---|---|---|---|---|
| 8 of 128 | 2 MiB | 540 KB, 12 MB | 45%, 27% | 87%, 87% | 1.35, 1.47 |
| 3 of 128, 9 of 32 | 128 KiB | 600 KB, 6 MB | 51%, 39% | 93%, 93% | 1.31, 1.66 |
| 3 of 384, 5 of 192 | 2 MiB | 1.1 MB, 24 MB | Not run | 90%, 89% | -, 1.68 |

The disks of the first row hold only 16 largest chunks each, so their reserve is 6 to 12%. The amplification includes the stripes of refused uploads.

What failed:

- A limit of 4% for stranded space left the last row at 86%, together with a reserve in whole slots.
- Forgetting a refusal whenever the node reported a lower fill level. If its file system is what is full, the frees of an abandoned
  stripe lower that level, and a full cluster wrote again. `TestSealThatCannotBePlacedWritesNoChunk` caught it.
