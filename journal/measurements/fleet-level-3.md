# Separate machines at level 3

**Questions.** One machine cannot answer these, because its nodes share cores, a clock and a loopback network.

1. S2: do three-core machines serve the peak share through S3 with TLS, through the loss of two, with no stall above 1.5 s and no error? 6ff2f6d9 saturated on 24, 100 and 600.
2. L5: is put p99 there within 1.5 times that at 5% of the load, and within 2 times during a repair?
3. The reserve of processors and aligned rounds were tuned on one machine. Do they help where the network takes CPU time from the node, and clocks differ?

24 machines answer them where a loss hurts most, since a twelfth of all reads is then degraded. 100 answer them where messages to one peer no longer batch.

**Answers.** S2 and L5 are missed by both releases, and near saturation **level 3 fails more requests than 6ff2f6d9**. No answer of any run was wrong.

## Method

As in [the earlier runs](fleet-through-s3.md): three-core virtual machines on a tunnelled network, `throttle = true`, `cache_size = "16MiB"`, files on the root disk, TLS, 8 shards and 2 scanners for each node, and a repair delay of 15 s.
Six-core clients (6 for 24 nodes, 21 for 100) each preload 2 GiB and run `bench peak --endpoint` against 11 or 14 gateways, with no retry and no load balancer. So a demoted gateway keeps its requests.
Each run has a new cluster and new seeds: 5% of the share, then the share for 95 or 110 s with a ramp of 10 s. At second 45 two adjacent nodes, whose gateways get no requests, get SIGSTOP. No repair had ended when its run did.
A latency is the median client's p99 in the median 5 s of a phase. *Failed* is refusals and errors; what a starved generator dropped follows a plus sign. [The scripts](fleet-scripts.patch) are kept as a patch.

**The machines do not have three cores.** In most runs the hosts withheld 1.4 to 2 cores from the worst nodes, and up to 3.7 of 6 from clients. A machine at the share is 1.6 to 1.9 cores busy, of which the node has 0.8 to 0.9: the tunnel
takes the rest. Runs of one binary differ by orders of magnitude, so read the rows as samples. The node's profile is flat: system calls 26%, copies 5%, AES 4%.

## 24 machines

2.2 to 2.5 million operations in each run. The first four rows alternated on two clusters. Runs marked * ran at the same time on four groups of machines, among which the variants rotated. In half of those, some machines began 5 s late.

| Build | Failed | Put p99 in ms at 5% | At the share | In the repair | Nodes demoted |
|---|---|---|---|---|---|
| 6ff2f6d9 | 104; 7,818 + 15,617; 0 | 40, 51, 44 | 123, 733, 99 | 337, 778, 227 | |
| db645681 | 124,508 + 57,883; 46,732 | 68, 62 | 429, 426 | 820, 979 | 5, 5 |
| With the two changes to reads (72c93130) | 32,720 | 68 | 768 | 620 | 7 |
| 54487c33, which also aligns slow rounds | 151,553; 72,056 | 68, 51 | 534, 212 | 1,137, 1,788 | 7, 4 |
| * 6ff2f6d9 | 18,638; 293; 0; 0 | 44, 26, 69, 26 | 274, 126, 127, 162 | 562, 463, 443, 371 | |
| * The frozen code (0c4a46d5) | 141,438; 21,206 | 47, 56 | 180, 98 | 1,118, 2,515 | 4, 5 |
| * No slow verdicts | 22,987 + 23,814; 5,554 | 80, 66 | 655, 719 | 1,360, 745 | 0 |
| * No confirmation in `SetOrigin` | 19,771; 152,819 | 39, 69 | 141, 256 | 1,298, 1,622 | 3, 6 |
| * Neither | 9,799 + 5,914; 869 | 45, 29 | 113, 69 | 739, 318 | 0 |
| * That wait limited to 10 ms, and at most two verdicts at a time | 22,475; 19,750; 25,201; 232,159 | 45, 44, 23, 136 | 135, 87, 57, 1,070 | 584, 1,061, 743, 2,351 | 3, 1, 3, 4 |

## 100 machines

10.6 million operations in a run of 110 s. The last three rows are of a second cluster.

| Build, in the order of the runs | Failed | Put p99 in ms at 5% | At the share | In the repair | Nodes demoted |
|---|---|---|---|---|---|
| 72c93130 | 170,257 + 28,429 | 80 | 545 | 1,022 | 27 |
| 6ff2f6d9 | 73 + 12,441 | 71 | 428 | 419 | |
| No slow verdicts | 75,072 | 69 | 954 | 856 | 0 |
| Nor a reserve of processors; 90 s, and 20 clients' reports | 84,893 + 937 | 70 | 1,249 | 672 | 0 |
| 6ff2f6d9 | 36,848 + 28,121 | 100 | 408 | 641 | |
| No slow verdicts; 70 s | 5,092 + 16,193 | 89 | 524 | 967 | 0 |
| 6ff2f6d9 | 27,242 | 81 | 602 | 815 | |
| **The last product commit (49a559b8)** | 175,100 | 79 | 709 | 1,290 | 19 |
| The same at half the share | 354 of 5.3 million | 90 | 143 | 239 | 27 |

Even at half the share L4 is missed: the longest request took 5.5 s, and 344 puts were refused, the first for a shard next to the stopped pair. That run has no control.
We did not use 600 machines, because 100 already saturate.

## What we found

**Slow verdicts can spread an overload. Open.** A machine whose host withholds a core is rightly called slow, but so was one in a burst of seals, at 5% of its probes over 32 ms. Its leaderships go to its ring neighbours, and its chunks are decoded from 16 others.
With four of 24 demoted, disks and network carried 7 to 8 bytes for each byte served, against 2.5. In one run a successor of the stopped pair was demoted a second before the stop, and its two neighbours saturated at a steal of only 0.4.
The gateways' limiter then refuses reads that 6ff2f6d9 would have served late. Verdicts are not the whole cause: on 100 machines, runs without them were worse than the control too.

| Change | Result |
|---|---|
| A read avoids a slow node only if its stripe has at most two chunks on demoted or failed nodes | Kept. With the next row, 5.1 bytes for each byte served instead of 7 to 8, in one run. By itself it showed nothing in a run with few demotions. |
| Misses gather for a quarter of the read latency, at most 8 ms | Kept; see the next table |
| At most two verdicts, less one for each failed node | Not kept. Four runs showed no gain, and a slow rack would no longer be avoided. |
| To try next | No verdict from mild evidence while the cluster is short of processor time, or while a ring neighbour has failed; a switch for operators |

**A put waited for the slowest clock. Fixed** (49a559b8). After 20 ms at its leader, a put confirmed that wait with new samples of all peers. If a round trip exceeds 20 ms, no sample can meet the limit, so it waited for every peer, up to 250 ms.
In one run 1.8% of the puts spent over 250 ms before their proposal, and none under 6ff2f6d9. The wait is now 10 ms at most; fewer samples only date the change later. Late writes still use the long wait, which may prolong a failover's backlog. We did not test that.

**Variants within one run.** To cancel the hosts' drift, a build switched variants every 6 s by the wall clock, on 24 machines with two stopped and no repair. Each row has 22 to 30 s.

| Variant | MB/s sent by a node | Packets a second | Busy cores | Put p99 of the median second, ms |
|---|---|---|---|---|
| db645681, with the rule for slow nodes | 50.6 | 7,834 | 1.86 | 356 |
| Gather for at most 8 ms | 44.6 | 7,619 | 1.82 | 262 |
| And for a quarter of the latency (kept) | 38.9 | 7,439 | 1.78 | 341 |
| And a quarter of the read-ahead for decoded chunks ([rejected](../decisions/read-ahead.md#on-separate-machines)) | 34.4 | 7,508 | 1.77 | 290 |
| And aligned rounds at the peak share (now used while rounds are slow) | 35.2 | 7,040 | 1.74 | 186 |

In another such run without a failure, aligned rounds saved 6% of the machine's CPU time and 12% of its packets, and the reserve of processors 0.06 of the node's 0.91 cores. Neither lengthened the tail.

**Wrong guesses.** That the reserve fails on starved machines: a run without it was as bad. That slow leaders cause a storm of calls: counts by method showed none.

**Also open.** At 5% of the share a node sends 1,700 packets a second where 6ff2f6d9 sends 850, a machine is 0.55 cores busy instead of 0.40, and the put p50 on 24 machines is 18 ms instead of 13.

## One slow link

One run of 49a559b8 on 100 machines at half the share. Each fault lasted for 25 s, on a node whose gateway had no requests. The control is the same run's other seconds, with a p99 of 146 ms for puts and 174 ms for viewports.

| Fault | Put; viewport p99 of the median second, of the control's | Named after, s |
|---|---|---|
| 5% loss | 1.1; 1.2 | 8 |
| 10 Mbit/s | 0.8; 1.0 | 14 |

No request of 5.5 million failed, and the longest took 2.9 s. This is weak evidence for L7: one node of 100 hardly reaches a p99, and the hosts' noise, for which 25 other nodes were demoted, hides small effects.

## The second site with deletes and partitions

`second_site.sh` on the shared machine (54487c33), one run each at a load average of 120 to 220, without `--throttle`. `WORKLOAD=peak` adds 16,000 reads and 1,008 deletes a second. Each run's final comparison found no difference.

| Load | Partitions | Completion to whole copy, s | Median; highest lag, s | All devices | Catch-up of 144,000 puts, a second |
|---|---|---|---|---|---|
| Puts | 1 | 6.4, 4.5, 3.8 | 5.1; 8.4 | 1.29 | 15,800 |
| Puts | 2 | 5.6, 4.8, 4.6 | 4.5; 8.0 | 1.29 | 43,600 |
| Puts | 4 | 5.3, 5.3, 4.4 | 4.5; 7.8 | 1.28 | 46,500 |
| Peak mix | 1 | 8.2, 5.3, 8.0 | 6.6; 9.9 | 1.30 | 24,000 |
| Peak mix | 4 | 4.6, 3.9, 4.3 | 5.4; 8.0 | 1.29 | 34,300 |

A catch-up takes only 3 to 9 s, including a round's fixed delays, so these rates understate the scaling.
