# Failover on separate machines

**Problem.** On one machine, a killed node resets its connections, and stalls stayed under 1.5 s. On twelve
machines, two silent or cut-off nodes stalled requests for up to 2.4 s, a slow disk for 3.4 s, and a partial
partition failed 818 operations.

**Method.** `simtest/failover_test.go` sends puts to new directories, uploads, reads and listings at a low rate
while two leaders, one of them the catalog's, are cut off. A low rate is the worst case: most requests are then the
first of their sender to meet the fault. The old code stalled for 1.4, 2.1 or 2.8 s, which showed the cause at
once: these are multiples of the 700 ms silence timeout. No single timeout was too long. They ran in series.

## Serial timeouts

| Second timeout | Change |
|---|---|
| A listing calls the catalog on one silent node, then a shard on the other | For 500 ms after a node falls silent, a router sends only to nodes that have just answered a ping |
| A new leader calls the catalog's silent leader | Catalog calls always ping first (`CallAfterPing`); responses count as pings |
| A direct seal writes to a silent node, and then to a silent spare | A late write probes its node, and moves to a spare after 100 ms without an answer |
| A cut-off leader tries four destinations for each chunk, while it has long stepped down | The request returns when leadership ends (`runWhileLeading`) |
| A cut-off leader asks each peer for a payload, and then reads chunks | Liveness and leadership are checked between the calls |
| A read without hedge credit waits for a silent node | It probes, and a hedge around a silent node is free |

| Longest stall in the simulation, 4 seeds (s) | Before | After |
|---|---|---|
| Two silent, 12 nodes; 5 nodes | 2.11; 2.11 | 1.11; 1.06 |
| Two cut off from the nodes but not the clients | 2.11; 2.81 | 0.91; under 1.3 |
| Two cut off in one direction | 2.11; 2.11 | 0.90; 1.15 |
| One capacity disk takes 2 s for each operation | 5.2, and unknown outcomes | 0.31 |
| All disks of one node take 200 ms | 1.59 | 0.89 |
| One node cut off from two peers | 6.0, and 249 failures | 0.90 |

The changes of the first table were measured only together. With 24 seeds the longest stall was 1.19 s.

Not chosen: a shorter silence timeout, because two TCP retransmissions already take 600 ms, and a false alarm closes a
connection with all its calls. Pinging before every request would double the messages of a gateway among 600 nodes.

What failed on the way:

- A probe's answer cleared the mark of a node with a stalled disk, so every read waited for that disk again.
- A read that raced with the freeing of its segment found the live chunks missing, and waited for the silent one
  (1.52 s), or for a slow disk (5 s, in 1 of 24 seeds). It now gives up, and finds the tile's new location.
  Giving up on silent nodes without any missing chunk was rejected: a node with a 300 ms round trip would never finish a read.

## Slow disks

A direct seal duplicates a chunk on a healthy spare after 250 ms and four times the stripe's median. The loser is
abandoned, which its node counts. Credit limits duplicates to 2% of the chunks, after a burst of 32. Background
seals are not hedged, because nobody waits for them.

That last statement was wrong once: a handover waits up to 3 s for running seals, and refused uploads meanwhile.
An upload behind a slow seal took 2.8 s. Uploads are now admitted while the handover waits for background work.

On real machines one stall of 1.77 s remained, with an SSD at 20 operations a second. Each shard found out by itself
that the SSD was slow, so a put that needs the catalog and another shard of that node waited for two handovers. The
first shard's finding now applies to all: 1.2 s before and 0.6 s after, in the simulation.

## Partial partitions

A follower relays a request whose sender cannot reach the leader, with the sender's access key. It pings the leader
first, or a real failover would cost the relay a second timeout. The control group's followers relay too.
Otherwise a node that is cut off from only the control leader is declared down, and later rebuilt.

A leader that was cut off from more holders of a segment than it has parity chunks could not read it, and kept leading while it
had a quorum: a get failed after 7 s. Its fetch now starts again through a node that has just answered (`stripe/relay.go`). Handing over instead was
rejected, because the next leader may be cut off from other nodes. Writes need no relay, because a stripe avoids the nodes that fail.

The stall of 1.60 s on separate machines has a likely cause too. A leader without a quorum finished its batch get before it answered, and only 8 MiB of degraded reads
run at a time, each for a timeout. 800 tiles took 3.7 s in the simulation. The read now ends with the leadership, in under 1.3 s.

## Bucket operations

The independent check saw `DeleteBucket` stall for 2.4 s. With bucket operations in the failover tests, the simulation gave 1.4, 2.1 and 2.8 s: serial timeouts again.

| Timeout | Change |
|---|---|
| Each change waited for its publication to a silent node | At most 200 ms, and 50 ms for closing a bucket |
| The client called the node that had served it last | It first probes that node, and five others after 100 ms. The probe reads from the control group. |
| A node called the control leader, a relay called it again, and then came a silent member | Each pings first. Heartbeats do not, while the leader answers. |
| A node that was cut off just after the client's probe retried the change for 3 s (found later, by a shifted seed) | It starts no attempt after 250 ms, and the client probes again |
| The fence of each shard | It pings first |
| A cut-off leader refreshed its map for the fence (4.4 s, once the others were gone) | It returns when leadership ends |

In 440 runs no bucket operation then took over 1.3 s. Hedging the change itself was rejected: a duplicate of a refused change could apply seconds later.
The probe costs each bucket operation and map refresh one more round trip, and turns an unknown outcome during an outage of the control group into a refusal.

A put that first had to refresh the map then still took up to 1.78 s: one timeout for the control leader, and one for its shard's. After a slow refresh the
router now pings first. That left no stall above 1.4 s in 1,200 pauses of two nodes, where there had been 8.

On 12 node processes (24 shards, files in RAM, idle priority on a busy machine), two clients created and deleted buckets while S3 puts raced with them. Each run paused
two nodes ten times. The versions alternated, and the new one preceded the change of the last paragraph.

| | Before (42e0ff8) | After |
|---|---|---|
| Racing puts that got 503, of 1,040 to 1,470 | 71, 92, 113 | 0, 0, 0 |
| Longest `DeleteBucket` (s) | 2.42, 2.46, 2.31 | 1.64, **3.10**, 1.17 |
| Longest `Upload` (s) | 1.04, 1.85, 1.09 | 1.59, 1.89, 1.22 |

A simulation competed for the same cores during the first two pairs. The cause of the 3.10 s is not known: it did not return in 30 more pauses
(1.29 s; `Upload` 1.14 s), nor in the simulation.

`Upload` did not reproduce its 2.2 s: the longest of those runs was 1.31 s, and 1.45 s in 200 more with splits, half of them on small disks.

Nor did the recovery of 16.7 s. After two of eight nearly full nodes lost their capacity disks (225 MiB stored), the simulation took 0.4 to 1.0 s. With
random pauses of up to 20 ms it took 1.8 to 2.0 s, and with up to 250 ms 4.5 to 4.9 s. Repair slows down on purpose when writes are delayed, and three clusters shared
those cores, so that is the likely cause. Nothing was changed.

## The ring's successor

The successor is an active follower with the longest log, so it should win the election. Changing the order of
campaigns would lengthen the failover. Instead it hands over afterwards, along an order of the other four nodes that
depends on the shard's ID. Leadership only moves up that order, so nodes that disagree about liveness cause no cycle.
With two adjacent nodes of 12 killed, the busiest node led 24 of 96 shards before, and leads 13 after 1.5 s.

## Elections on slow SSDs

A shard had twice been leaderless for over 5 s on an overloaded host. Pausing processes was the first guess; it
explains long elections only by their own messages. Slow syncs reproduced it: a candidate started a new term after 60 to
120 ms, before the votes of the last were durable, and the backoff ended at 1.9 s. A replica now starts no campaign until
its vote is durable, and for twice that sync's time afterwards.

| Longest time without a leader, two of 7 nodes killed, 8 seeds (s) | Before | After |
|---|---|---|
| No delay | 0.55 to 0.9 | the same |
| 50 ms for each SSD operation | 0.7 to 2.7 | 0.5 to 1.4 |
| 150 ms | 4.7 to 13 | 2.3 to 3.6 |
| 400 ms | over 19 in all seeds | 3.8 to 7.0 |
| Every process runs about 5 ms in each 150 ms | 1.8 to 3.0 | 1.2 to 3.0 |
| The same, in each 400 ms | 5.5 to 11.7 | 6.3 to 9.4 |

That the overloaded host had this cause is an inference: its sync times were not recorded.

A new leader could also hand over within a tick of its first apply, to a follower whose SSD was as slow as its own. Only active
followers were marked as slow, and a leader has none before its first proposal. Now any acknowledgement that takes over 200 ms
marks its follower for 2 s. At 400 ms, the first time with a serving leader was 3.25 to 3.3 s in 39 of 40 seeds and 5.65 s in one;
it is now 3.25 to 3.3 s in all. An idle shard can still hand over once the mark has expired.

## Decode storms

The slowest reads on 600 machines (3.5 to 4.3 s) were blamed on dead nodes. The clients' timelines say otherwise:
one client had them 15 s before the first loss, and they built up over several seconds. A test with all disks
saturated showed a mechanism that fits. A read that was refused as busy, or took eight hedge delays, was decoded
from k other chunks without credit, which multiplied the load that had caused it. A busy disk now needs credit too,
and the hedge delay is recomputed while a read waits. Forced hedges fell from 394 to 19 in `TestHandoverWastesNoSeal`, and
requests for 200 refused reads from 11,578 to under 2,400. The run on 600 machines was not repeated.

## At the peak share

Twelve 2-core machines, throttled, with 96 shards and a repair delay of 20 s; `bench peak --size 1GiB --peak-multiple 1
--duration 55s` from a 4-core machine. Two adjacent nodes are cut off from everything, 6 to 23 s into the run. Without a
fault the longest stall was 0.18 s. Failed operations include those that the generator dropped.

| Version | Lost nodes | Failed operations | Longest stall (s) | Worst second's put p99 during the repair (s) |
|---|---|---|---|---|
| Before (c7c69b9) | 1, 2 | 0 | 0.84 | 0.54 |
| Before | 5, 6 | 24,039 | 6.4 | 6.1 |
| The changes above (30d0c75) | 1, 2 | 0 | 1.14 | 0.61 |
| The same | 5, 6 | 20,566 | 7.2 | 5.1 |
| Later (909203e; 4e9faf3 three times) | 5, 6 | 0 | 1.15; 1.01, 0.89, 1.02 | 0.78; 0.92, 0.51, 0.80 |
| 4e9faf3 with paced payload copies, alternating with it | 5, 6 | 0 | 0.89, 1.09, 1.21 | under 0.5, under 0.5, 0.59 |

The failover itself never stalled a request for more than 1.21 s. The two collapses began 24 s later, when the repair
started, and lasted to the end of the run. In the run on 909203e the busiest machine then used 185% of its two
cores, of which the node had 75 and the rest went mostly to the network's tunnel. So that cluster has little room for a repair.
Which change between 30d0c75 and 909203e ended the collapses is not known; many changes of the write path and
the repair's pacing lie between them.

That machine's CPU already rose 3 s before the repair, when the audits began to restore the third copy of each staged payload:
32 at a time for every shard, with a call and a sync for each tile. They are now paced at 256 payloads or 32 MiB
a second for each node, while it replicates. A node with 20,000 staged single puts therefore needs 80 s to restore them.
The gain is small, and three runs barely separate it from the noise.

## Errors and health

- With three nodes of a shard down, the first requests still wait for the whole 5 s, which is what hides a power
  loss of all machines. After that, requests to the shard fail in 0.5 s with "3 of its 5 nodes are unreachable".
- A timeout on a node that answers pings, a late confirmation and saturated disks are now reported as overload.
- `unavailable` after a return: `status` never asked a node again that had refused its first connection. If that node
  then won an election, its shards seemed leaderless for the 3 s of the collection. The first guess, a miscount of lost chunks, was wrong.
- `degraded` without a fault: in two of the four samples on 600 machines it was one shard of 4,800, as a standby that is
  500 ms behind causes. `status` now looks again for up to a second, if no node is down and no chunk is missing.

## The fault run

`faulttest load --duration 525s`, without `--linger`, on add1ec6: twelve 2-core machines and a 4-core client on a tunnelled
network, 24 shards, 128 KiB chunks and a repair delay of 20 s. It had 1.89 million operations and no violation.

| Fault | Count | Failed operations | Longest stall (s) | Before (s) |
|---|---|---|---|---|
| Two silent, for clients too | 2 | 0 | 1.06 | |
| One or two cut off from the other nodes | 3 | 0 | 0.88 | 2.39 |
| Two cut off in one direction | 2 | 0 | 0.95 | 2.23 |
| One or two cut off from only two peers, once in one direction | 3 | 0 | 0.74 | 8.15, and 818 failures |
| Power loss of one or two, once with both wiped | 3 | 0 | 0.77 | 1.51 |
| Two paused | 1 | 0 | 0.76 | 0.91 |
| The disks of one or two at 20 operations a second | 2 | 0 | 0.67 | 3.41 |
| One with 10% packet loss and 30 ms of delay | 1 | 0 | 0.90 | 0.65 |
| Two destroyed; `ok` after 25.5 s | 1 | 0 | 0.73 | 0.74 |
| Power loss of all | 1 | 0 | 2.61 | 4.81 |
| Split into three and nine | 1 | 99 | 6.37 | 10.15 |

The last column is from the earlier runs on one-core machines, so it is no controlled comparison. Requests to the gateway
of a failed node are left out. The first table listed four of them as errors outside any fault, because the list of faults
ended the destroyed nodes' failure at `ok`; the list was corrected and the same record checked again.

After the other faults, `health` was `ok` within 2.1 s of the nodes' return. Three times it then fell back to `degraded` for 0.3 s, 1 to 3 s later.

An earlier run of the same faults, without the destruction, used a build that preceded the fixes in what is now
`shard/conflict.go`. It had one violation in 1.68 million operations: an S3 put that its caller had abandoned after
13 ms took effect after a later put. That is the defect which those fixes address, judging by the record alone.
