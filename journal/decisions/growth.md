# Growth, disk drains and splits under load

## Adding nodes

Growing from 6 to 60 nodes under load needed no change but the command. `cluster add-node` holds the cluster's lock
until the node has joined, so that its ID is its index plus 1.

## Draining one capacity disk

**Problem.** Replacing a working disk cost a failure's worth of redundancy, or a drain of the whole node.

The shards could rebuild the disk's chunks, but they do not know which disk holds a chunk, and a rebuild reads a whole stripe.
Instead the node copies each chunk to another of its disks: one read and one write, and no layout changes. A free must
not miss the new copy, so frees share a lock that a move takes alone. The cost is that a free waits for one chunk write
during a drain, and that the other disks must have room.

## Splits of a flat namespace

**Problem.** Under closed-loop puts to `tiles/HASH`, the one shard that held them split once in 25 s. The copy
competes with the writes, and every key that changed was copied again.

| 12 nodes, batches of 64 tiles of 1 KiB, busy machine | First split | Splits in 25 s | Longest stall |
|---|---|---|---|
| Before | 16 s (one run timed) | 1, 1 | 2.3 s, 3.0 s |
| Reading the next import while one is in flight, and forgetting a change once its key is read | 9 s, 6 s | 4, 3 | 1.1 s, 0.9 s |

The two changes were not measured apart. Throughput stays at a third of the even case, short of the aim of half: in these 25 s
some shard is always copying or dropping entries. Larger imports were not tried, because an apply of 4,096 entries
would delay writes by about 20 ms. Splitting into more than two parts at once is the next thing to try.

### Many parts at once

All children are now reserved in one map version, filled in parallel, and handed off in one log entry. The lineage record still
names one child: its siblings are the parent's other pending shards in any map that has it as pending. One handoff for
each child would have needed no such argument, but a batch spans all ranges and would have stalled once for each.

**What failed.** With parallel copies alone, two of three saturated runs on 8 shared cores had not split after 8 to 10 s. A lookup
of a random key costs the parent about as much as a write, so the backlog of changed keys need not shrink. The old code then
held writes for whatever was left, which was its stall. Now a write to the children's ranges needs two copied records
(`splitPacer`), so every round halves the backlog. A refusal during the handoff is also held until the map is published, because
a client's second refusal costs it a 50 ms backoff.

| `uneven-keys.sh`, quiet machine, alternately | `put-flat`, tiles/s | Shards made | Longest request | Longest request at 25,000/s |
|---|---|---|---|---|
| Before | 95,800, 96,000, 95,500 | 2, 2, 2 | 1,028, 624, 938 ms | 76, 64, 67 ms |
| Up to 8 parts, paced | 117,600, 126,800, 112,700 | 35, 21, 38 | 336, 537, 414 ms | 30, 24, 53 ms |
| The same with the higher limit below; a later commit, not alternated | 159,300, 165,000, 168,400 | 7, 7, 7 | 166, 160, 219 ms | |

In the second row, the rate was 160,000 to 190,000 after the first split, and then fell as low as 26,000 while every part split again: each was above the
limit of 16,000 writes a second, although one shard takes over 100,000. So a part needs three times the limit.

A slide of 200,000 tiles written in 3.3 s was split when its upload was over. A split inside a slide now needs four windows.

A tile that the parent seals during the copy stays staged in the child, and is sealed twice. Copying relocations too would double the
records for each write, and the pacer would have to halve the write rate again. The parent postpones its seals instead (compaction-policy.md).

That left the seals that were already running, so `TestSplitBySizeLendsSegments` failed for 1 of 100 seeds with 262,144 compacted bytes. With 1 MiB chunks
one split left 3 MB dead. The copy now waits up to 2 s for them, and none of 300 seeds fails. At saturation the whole copy, wait included, takes 1.1 to 1.3 s.

## Disks on real processes

Adding, draining (with a crash), removing and replacing a disk worked at once. Two things around them did not.

- The byte counters went by a disk's position in the configuration, so a removal gave each later disk its predecessor's wear. They now go
  by path. The ID in the disk's label would also tell a replacement from its predecessor, but a new or failed disk has none when the counters are loaded.
- A node that rebuilds its slot tables reported itself as 100% full. On five nodes, puts were then refused with "cluster is full", although
  staging bridges the same node being down. The map now marks such a node, and it counts as absent.

## Changing disks without a restart

**Problem.** Every disk change restarted the node, which spends one of the two survivable failures. A failed disk also stayed open, so it could not be unmounted.

The configuration file is the only record of the disks, and a reload reconciles the store with it. `Open` is the same call on an empty list, so a crash
at any step is recovered by the ordinary start. Commands such as `disk add` were the alternative; they would need a second, stored list that can disagree with the file.

- All disks are inspected before any is formatted, so a refused reload leaves a blank disk blank.
- A reload refuses to remove a disk that is in service. One wrong template, reloaded on all nodes, would otherwise drop a disk on each. `offline` is the explicit way.
- A disk never returns to service. Its path is opened as a new object once the old one's last I/O has ended, because both would write one slot table.

Three things had relied on a fixed list, and were found by reading:

| Assumption | Now |
|---|---|
| Lookups search draining disks first, so they never miss a moving chunk | A lookup that misses repeats if a move has ended meanwhile |
| The sweep of duplicates skips draining disks. A drain that began during its read could have freed one copy, and the sweep the other. | The sweep takes the move lock, and checks its copy again |
| Only losses change the storage epoch. Chunks of a table that was rebuilt in the background stayed missing for the leaders. | Entering service changes it too |

**What failed.** Two paths of one file are detected by reading each new label back. At first any mismatch refused the start, and two seeds rotted a label in that
millisecond. Only another intact label counts now. The first test of reads during a drain passed without the fix: whole-chunk reads still find the freed bytes, and only range reads notice a move.
A drain that came with its destination in one reload started first, found no space and paused for 5 s; only the duration of a test showed it.

## Limits that only years reach

| Limit | Change | What remains |
|---|---|---|
| Joins ended at 2,048 IDs | Only nodes that are not removed count. IDs are still never reused, because disks and layouts carry them. | A removed node keeps a record of about 250 bytes in the map. |
| All splits ended at 64 shards for each node | Both limits rise with the square of the excess, so load splits die out and size splits go on. | Shards never merge. Sequential keys in one directory leave empty shards behind, at a falling rate. |
| A catalog record stayed if its leader failed within 5 s of the last delete, or its first put never came | The catalog's shard asks about each of its records, 1,024 a second, with the request that a purge uses. | A locality that a shard boundary cuts keeps its record: at most one for each shard. |

A replicated list of due localities would have needed a new format, and still have missed the put that never came. The sweep also counts the records, which makes them part of the size limit without a stored counter.

The cluster's write budget multiplied by all IDs ever given, so a fleet that had been renewed once would have allowed twice the compaction.
