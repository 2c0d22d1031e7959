# The rate of one shard

**Problem.** Puts to one very large slide reached 0.39 of the evenly spread rate. Such a slide does not split, so it gets one shard's rate.

Figures are of `test/scale/uneven-keys.sh` (1 KiB tiles, batches of 64, in RAM) on an idle 32-core virtual machine. "Shared" is 8 cores
of a busy one, where the cluster is bound by CPU and equal runs differ by 20%.

## What was serial

A staged tile cost 11 index lookups: its put and its relocation on five replicas, and the seal's plan. They were 36% of the leader's CPU, and
60% of its ordered apply. A miss costs about 5 µs here, because a row of 2,000 columns is scattered over the memtable and several tables.

Once they were gone, stack samples showed 7 of 8 seals waiting for a commit, and staging full. A seal committed 256 relocations for each round
trip, while 4,096 puts were in flight. The journal, Raft and the network never showed up.

## Each change

| Change | Shared, one pair of runs each |
|---|---|
| The leader proves an insert outside the apply (`insert.go`), and replicas keep staged entries in memory (`staged_entries.go`) | 79,000 to 96,000 tiles/s; a standby's CPU for each tile from 9.3 to 7.7 µs |
| A seal's slices grow with the puts since the last one; packing and claims use no map of tiles | 85,000 both; the longest request from 504 to 156 ms; a plan's CPU halved |
| A group of over 1,024 records adds nothing to the entry cache | The cache's share of the apply from 20% to 10% |

| Idle machine, alternately | Before | After |
|---|---|---|
| `put-slide` for 6 s, the first two changes (e793d97) | 82,000, 122,000, 127,000 | 183,000, 180,000, 179,000 |
| `put-even` in the same runs | 238,000, 336,000, 341,000 | 333,000, 393,000, 393,000 |
| `put-slide` for 15 s, all three, and 6 threads instead of 5 | 76,000, 110,000, 109,000 | 184,000, 197,000, 191,000 |
| Its longest request | 544, 486, 580 ms | 130, 107, 131 ms |
| `put-even` in the same runs | | 269,000, 357,000, 404,000 |

The even case gains from the same work, so the ratio is only 0.68, 0.55 and 0.47.

An insert is a new kind of log operation, so replication batches have a new version. A write with one existing key is no insert, and
has then paid for up to one more lookup of each key. Staged entries take about 45 B for each tile and replica.

What failed: a follower's group often has both a tile's put and its relocation. The first version trusted an insert only if all requests for
the key were inserts, so followers still did most lookups. The first request in log order decides. `TestNewTileCostsOneLookupUntilItIsSealed` found it.

## Left

At 180,000 tiles a second the apply is 80 to 88% busy, at 4.5 µs for each tile. The two memtable insertions are a third to a half of that.

| Not built | Why |
|---|---|
| Decoding and sorting the next group during a commit | At most a fifth of the apply. `Apply` would have to return before its batch is visible. |
| Parallel commits of one group | A crash could keep a part of it. |
| A Bloom filter of each new slide's keys | It saves the leader's last lookup, a quarter of its CPU, but none of the serial part. Built later for single puts (`write-path.md`). |
| Huge pages for the memtable (`glibc.malloc.hugetlb=1`) | Tried, shared: 93,000 and 97,000 against 94,000 and 99,000. |
| Spreading a slide by a hash of its coordinates | Its listings, prefix deletes and segments would span shards, for a rate that is 190 times a scanner's. |
