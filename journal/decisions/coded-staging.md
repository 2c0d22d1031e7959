# Coded staging

**Problem.** A single PUT wrote 3.6 SSD bytes for each byte, and 4.9 on all devices. Three of those were copies of the payload.

## The rules, written before the code

An entry has a data fragment count k, chosen by the leader from the number of fast voters: 3 with five, 2 with four, and 1 (copies) with three.

**Commit.** Index c may commit if a quorum has it, and each coded entry through c is either stored by k+2 voters, or followed by a *copy entry* at or
below c. A copy entry is an ordinary entry whose payload is that of the coded one, so it commits on three whole copies. Raft gets the followers'
acknowledgements only up to that limit, so the library is unchanged.

**Recovery.** A candidate that has its votes decodes the coded entries above its commit index, and only then gives the votes to Raft. For the first that it
cannot decode, it asks the live voters for their commit index and for whether their logs have the entry. It removes the entry and all later ones only if
its own log has no copy entry for it, and more than 3-k of its electors lack it. Otherwise it does not lead.

The removal is an append to itself of one empty entry in the term that it has won. That is a legal Raft history: it is the only leader of that term. It then
campaigns again, with the newest log. This costs a second election, and happens only if the leader died between the fragments of one entry.

| Design | Why not |
|---|---|
| Hedge by sending more fragments to the other voters (HRaft) | Saves 2/3 of a copy on the 0.5% of entries that are hedged. But whether an entry may be committed then depends on what each voter has stored beside its log. After bit rot, "I never had it" cannot be told from "I lost it", and a candidate could remove an acknowledged write that a third, merely slow voter still has. With a copy entry, the evidence is the logs alone. |
| Remove an entry if three voters cannot decode it (CRaft) | The same confusion: `TestUndecodableCommittedEntryIsKept`. |
| Remove an entry as soon as one elector lacks it, without decoding | One undetected old disk would remove an acknowledged write: `TestUndetectedRollbackRemovesNoCodedEntry`. |
| Let Raft commit on three, and void the entry by a later one | A follower can learn a commit index between the entry and its verdict. |
| Fragments first, then the entry | Two syncs in series, and twice the padding. |
| Copies for tiny payloads | Raft sends entries in order, so an uncommitted one reaches all five voters with the next coded entry. Five 4 KiB blocks are also what three copies and two standbys cost. |

A fragment's position is the voter's rank in the applied membership, and is stored with it. No entry is coded while a change of membership is unapplied, so the
commit rule and the recovery use the same five voters. A new voter gets the missing position. If there is none to replace a lost one, whole payloads replace fragments.

**What it costs in safety.** Any three voters still rebuild every payload. Three lost SSDs of one shard now lose all its staged tiles, where they lost those on exactly these three.

## What the simulation found

- A new leader's commit index was behind a follower's. Raft resent entries from the commit limit, the follower answered with its commit index and ignored the
  rest, and the group never committed again (seed 8 of 16). The leader now leaves out what a follower has acknowledged.
- A voter with a slow disk caused a copy entry each time it caught up. "Late again within 64 entries" missed it at high rates; the rule now counts its timely acknowledgements.
- Two faults that were there before. A leader that was the first voter never handed over if no voter was in the new placement. And a leader that reported unsynced
  entries to a restarted voter and then restarted itself blocked all elections while a third voter was down.

Five planted bugs in the new rules are caught (test/mutations): a commit one fragment early, a commit on a proposed copy entry, a removal without evidence, no removal, and a fragment counted as a copy.

## The commit window

Five journals now take each put, in records a third of the size, so padding matters more. A model of one journal at 1,500 records a second gave the padding for each tile
byte, and the mean wait for the slowest of five:

| Window | Waits to its end | Ends when the padding is small |
|---|---|---|
| 2 ms | 0.43, 2.2 ms | 0.38, 2.1 ms |
| 3 ms | 0.32, 3.1 ms | 0.24, 2.9 ms |
| 4 ms | 0.27, 3.8 ms | **0.17, 3.5 ms** |
| 5 ms | 0.24, 4.3 ms | 0.13, 4.1 ms |

The limit on the padding rises from 256 B to 1,280 B through the window, which beat a fixed limit and one that follows the frame's size. A probe keeps 2 ms: at 5 ms,
probes alone raised the mean latency of four closed-loop writers above the test's limit.

## Bytes and speed on one machine

`test/measure/wear.sh`, RAM-backed, version 1 and coded staging alternately on a machine whose host withheld CPU time in five of the six runs. Journal bytes are for each written byte.

| Load through S3 | Version 1: journal; puts/s | Coded: journal; puts/s |
|---|---|---|
| 24 throttled nodes, peak share, 8 scanners | 3.62, 3.61, 3.53 | 2.39, 2.13, 2.26 |
| 12 nodes, 512 clients | 3.19, 3.20, 3.21; 35,500, 42,300, 49,300 | 1.94, 1.93, 2.04; 28,500, 43,500, 54,400 |
| 16 clients | 3.54, 3.41, 3.47; 3,430, 4,620, 4,490 | 2.09, 2.23, 2.29; 2,620, 3,060, 3,380 |
| 1 client | 4.29, 4.27, 4.24; 579, 811, 868 | 4.03, 3.92, 3.93; 580, 844, 883 |

So a few closed-loop clients lose a quarter of their rate to the longer window. With 200 scanners the journal takes 2.00 in each of six runs: 1.67 of fragments, and the rest padding and headers.

**Tried and dropped: a window for the writers of one shard,** with 8 entries in flight instead of 4. Flat keys on 24 nodes fell from 3.64, 3.61, 3.57 to 3.19, 3.32, 3.19 on all devices. But 16 clients
on one slide fell from 7,150, 6,790, 6,920 puts a second to 2,800, 2,730, 2,650. A large cluster spreads flat keys over many shards, which opens the window anyway. On five nodes, where
they stay in one shard, the journal takes 3.23 (480 s, one run).

**Low rates gain little.** At 42 puts a second for each node the journal takes 4.03, and at 3 also 4.03 (version 1: 4.12 and 4.89), because each fragment gets a block of its own. An open window
would give about 2.8 at 42, by the model. No evidence at a journal tells those writers from four closed-loop ones; a gateway could, from the time between a response and the next request. Not built.

**The second index write stays.** With wrapped journals (1 GiB, 480 s, five nodes at the peak share, one run) the index took 0.17 and journal moves nothing; flat keys 0.23. Keeping staged entries out of
the index would save under 0.1, and would make a restart replay the log back to the oldest staged tile.

**Sectors of 512 B** were rejected before (ssd-journal-commit-window.md), and the reason holds: flash is mapped in 4 KiB.

## On separate machines

24 throttled 4-core machines and six clients on a tunnelled network ([method](bulk-traffic.md#method)), with 23 shards, 2 GiB of data and 204 scanners through S3. The codes alternated, three
runs each. A run had four phases of 7 to 13 s, each with its cold first second. Bytes are for each byte put; no index flush fell into these phases. No request failed.

| | 3+2 | 2+2 | Copies |
|---|---|---|---|
| **Peak mix:** put p50, ms | 17.0, 16.7, 16.4 | 15.0, 16.4, 14.0 | 15.2, 13.6, 13.7 |
| Put p99, ms | 43, 42, 56 | 42, 45, 31 | 42, 34, 33 |
| SSD bytes | 2.12, 2.12, 2.13 | 2.36, 2.36, 2.36 | 3.35, 3.37, 3.35 |
| Node CPU, cores | 0.83, 0.83, 0.84 | 0.79, 0.78, 0.82 | 0.74, 0.76, 0.75 |
| **Only its puts:** p50, ms | 14.1, 14.3, 14.3 | 14.9, 13.9, 12.7 | 13.2, 12.1, 13.2 |
| p99, ms | 33, 36, 38 | 33, 35, 29 | 33, 30, 27 |
| Bytes that the nodes send, nearly without seals | 2.80, 2.74, 2.96 | 2.81, 2.82, 2.81 | 3.25, 3.31, 3.22 |
| Node CPU, cores | 0.65, 0.65, 0.64 | 0.63, 0.61, 0.61 | 0.57, 0.56, 0.57 |
| **One follower 30 ms late:** p50, ms | 15.1, 13.9, 14.2 | 14.1, 13.1, 12.9 | 13.0, 12.2, 13.4 |
| p99, ms | 47, 33, **93** | 51, 34, 42 | 46, 34, 43 |
| SSD bytes | 2.11, 2.09, 2.12 | 2.33, 2.35, 2.33 | 3.34, 3.33, 3.37 |
| **Closed loop,** 1,536 connections: puts a second | 36,500, 36,800, 35,500 | 39,500, 39,600, 39,900 | 41,200, **32,000**, 43,300 |

The late follower was the one node that led no shard, a voter of four. Its host also withheld over one core throughout, so 3+2 had a slow voter in every phase: up to 23% of its bytes
fell back to 2+2, and about 1% of its entries needed a copy entry. The run of 32,000 had one stall of 2.5 s, which was not traced.

3+2 saves 1.2 SSD bytes against copies, for 2.5 ms at the median, 11% more CPU and an eighth of the closed-loop rate. 2+2 keeps four fifths of that saving at about half of each cost.
The p99 figures overlap, but that of 3+2 is the highest in most runs.

`faulttest load --duration 80s` on those 24 machines, unthrottled, with 3+2 and disks that drop unsynced writes, had 358,000 operations and no violation. Two adjacent machines lost power for 11 s,
and later all of them. No operation through a live gateway or the Go client failed, and the longest stalls were 0.87 and 1.28 s. A request to a failed node's own gateway waited for 15 s.

## One shard's writers, measured

With eight scanners on 24 nodes, many journals serve a single shard, and never opened their window. Rate tells the two kinds of writer apart, but only while no voter
waits. So the first 64 log indexes of every 2,048 get no window on any voter, and a shard that brings under 1,500 payloads and 3 MiB a second in them counts as independent writers.
The same change keeps 256 MiB of staged payloads in memory whatever the cache size, because a miss now costs two calls. Alternating runs, RAM-backed:

| | Before | After |
|---|---|---|
| Journal bytes, 8 scanners at the peak share, 10 s | 2.63, 2.56, 2.33 | 2.00, 2.01, 2.10 |
| Puts a second, 16 clients on one slide | 4,690, 6,280, 5,070 | 4,600, 5,040, 6,440 |
| `write-tail.sh`: put p99 with the first second, ms | 1,630, 307, 17 | 142, 46, 40 |
| In the repair | 48, 33, 22 | 26, 27, 29 |
| In the wave | 239, 30, 17 | 26, 20, 21 |
| Put p50 | 8.0, 6.7, 6.3 | 6.9, 6.5, 6.7 |
| Seconds to full redundancy | 27, 23, 22 | 25, 23, 32 |
| Node and generator CPU, s | 1,734, 1,593, 1,597 | 1,543, 1,567, 1,554 |

The latency gain is within the noise. In every run the worst second of the repair is its first, at 31 to 71 ms, when the voters are replaced; the others stay near 15 to 20 ms.

## All devices, on the disk

`wear.sh` on 24 throttled nodes at the peak share with 200 scanners, on a machine with a load average of 40 to 80. Each run gave one kernel figure for single PUTs: 3.45 (128 KiB chunks, 25 s of warm-up and 70 s measured),
3.65 (256 KiB chunks and 50 s, in which staging grew by 12%) and 3.74 (journals of 128 MiB, whose frequent flushes made the index take 0.37). None is under the target of 3.4.
The journal's 2.03 against the code's 1.67 is the largest excess: log entries, and the padding of each commit to 4 KiB.

An index of 100 million entries, filled by staged puts (`BenchmarkFill`, one run on a 2-core machine), wrote 131 B for each entry and stores 53 B. On five replicas that is 0.11 for each byte of a 6 KB tile.
