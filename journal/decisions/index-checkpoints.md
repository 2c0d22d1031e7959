# Index checkpoints

**Problem.** After the loss of all five SSDs of a shard, every chunk survived and no tile could be read. A segment's directory has keys and
sizes, but no checksums, attributes, deletes, order or geometry. After the loss of every SSD, no node had a map either.

## What is written

| Option | Result |
|---|---|
| Complete the directories, and add only a log of deletes | The cheapest in bytes. But a restore reads every directory (7.5 million seeks at full scale), must order overwrites, compactions and racing relocations, and can drop a tombstone only once all older segments are gone. Empty tiles, attribute changes, partial keys, split references and each later kind of record would need code of their own. |
| A daily copy of the index, and the Raft log since | The log has each tile twice and is applied by a state machine that needs the payloads. Compaction could free nothing until its entries were sealed. A daily copy is 1.3 TB even on an idle cluster. |
| **The changed records themselves, as a chain of runs with an occasional base** | Chosen. A restore is a copy of keys and values, and knows four kinds of record. It costs 28 bytes for each entry, of which 20 are the MD5 and the checksum. |

Every replica logs the changed keys in memory, so a new leader continues the chain. Only one that has restarted, or installed a snapshot, since
changes that no run has must write a base. A diff against the stored chain would avoid that, but needs a merge of up to 1,024 streams.

Parts are ordinary segments that count as wholly live. Repair, drain, scrub, the orphan sweep and `check-stop` needed no code for them.
Their geometry is in the segment ID, so the chunk headers are enough to find and decode them. A run of a few records is a full 1+3 stripe of 16 KiB, where 16+3 would take 76 KiB.

The map is in the checkpoints of shard 1, because the control group has no segments. It is encrypted under the node secret, which the configuration files keep.

## When

A run costs at least 16 KiB, so a fixed interval of 5 s would write 3.3 KB/s for a shard that takes one 6 KB tile a second: 0.55x. Instead:

- 1.6 MB of writes or deletes pay for a run. A shard may owe four, which only a pause of 2 s uses, so the last changes before an idle time are written at once.
- Without credit a change waits 2 minutes: 137 bytes a second for each shard. This floor is the one cost that no traffic pays for.
- Puts that are only staged force nothing, since their contents would be lost anyway. At first they needed a whole credit, and a recovery then answered "not found" for
  a small slide that it could have listed as lost. Now 128 KiB are enough, if the shard has no debt.
- Keys and attributes can outweigh the tiles. Runs may spend three quarters of what seals leave of 1.9x, and otherwise lag, with a warning.
  The first version took the cost of seals from the geometry. Directories of random keys raise it to 1.8x, so it now takes it from the ledger.

## Cost

One run each, on a busy machine; [performance.md](../../docs/performance.md#capacity-amplification) has the commands. The counters separate the causes, so no run without checkpoints was needed.

| Workload | Seal | Compaction | Checkpoint | For each sealed byte |
|---|---|---|---|---|
| Whole studies, 24 nodes, 8 shards | 2,848 MiB | 0 | 20 MiB | 1.200 |
| The same, 192 shards | 2,573 | 0 | 17 | 1.198 |
| The same, 8 shards, 25 tiles a second for each | 264 | 0 | 5 | 1.219 |
| Uniform deletes, 24 nodes | 2,837 | 636 | 24 | 1.493 |
| Waves, 12 nodes, reclaim time 5 s | 3,011 | 948 | 34 | 1.684 |
| Direct seal of 8.1 GiB, 24 nodes | 9.7 GiB | 0 | 50 | 1.20; all devices 1.26 |

3.15 million DeepZoom entries took 112 MiB at 6+2: 28 bytes each before parity. On 8 RAM-backed nodes, `recover --yes` restored them after the loss of every SSD in 12 s,
of which 4 s are its wait for nodes that may be starting. All were read back.

**At full scale** (derived). A node has 333 million entries, and leads a fifth of them. At 16+3 that is 2.2 GB of bases for each node, and 1.3 TB in all:
0.45% of the 297 TB of chunks. A chain has at most three records for each live one, so it takes at most 1.3%. At the peak a shard takes 225 KB a second,
which pays for a run every 7 s. A tile is then in up to two small runs, two merges and one and a half bases, and its delete adds a few bytes:
0.03x, and 0.01x for the runs' minimum size. That bound gives 1.23x; the measured 0.008x has no merges. A restore writes 333 million entries to each SSD,
which at the measured rate of at least 200,000 entries a second and node takes about half an hour. Before that, each capacity disk's 60,000 headers are read twice, at 8 minutes each.

## Frees

A compaction would leave the checkpoint pointing into a freed segment, and lose tiles that were sealed long ago. So such a segment waits for the next run. It does not wait
on full disks, over the allowance, or after 30 s of failures, since the reclaim bound is a promise. A segment that deletes have emptied is freed at once.
Repairs and rebalancing do not wait either: a restore finds each chunk by segment and position.

## Splits

A handoff takes milliseconds, and a child's base minutes. So the parent writes nothing until its children and the map have their checkpoints, and its last one stands in for theirs.
A shard that is restored from too wide a checkpoint starts in the last step of a split, which drops the other entries with all their accounting.

Checkpoints of different shards are of different times. A parent can lack a segment that a healthy child reads, and would have freed it as an orphan. So before the report,
every shard asserts its references, owners drop those that nobody holds, and every locality is added to the catalog again. Until then the restored shards free nothing.
A large object can likewise return without its pieces, so `unreadable` looks up each one's table, and its first and last piece.

## What the tests found

- Frees waited for the next scheduling tick. A full cluster then compacted too slowly to finish a wave under pressure, and the rest waited for the write budget. A compaction now starts the run itself.
- Ancestors were guessed from the bounds of ranges, and a grandchild was restored empty. The map now records `split_from`.
- A child that was restored from its grandparent released its references there, and those in its parent leaked. An owner now also checks whom the child takes for the owner.
- A child of a recovered cluster wrote a checkpoint before its import, and the parent took that part for a shared segment. Unpublished shards write none.
- A member that had been stopped for long was preferred to a newer checkpoint, and so was its map. The newer one now wins.
- `init` accepted empty SSDs beside labeled capacity disks. With the same cluster ID, the new cluster's orphan sweep would have freed everything.

## Not solved

- Staged contents are in no checkpoint. That includes the last piece of a large object, if it filled no stripe, and the tiles that a compaction has staged again.
- If all five SSDs of a new child are lost between the handoff and its publication, the split never ends.
- If every node returns to its old SSD after a recovery, nothing tells them so.
