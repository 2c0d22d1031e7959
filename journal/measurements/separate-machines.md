# What separate machines showed

The figures of the three runs are in docs/scale.md. Each size showed something that one machine had not.

## 24 machines: repair

Repair was paced only at the disks. When two nodes were declared lost, every leader read whole stripes at
once, and put p99 for each second went from about 50 ms to 650 ms for ten seconds. A node's leaders now
rebuild 32 MiB of stripes a second while clients write. On 100 machines the median client's peak was then
244 ms. That is another cluster size, so it is no controlled comparison. The cost is a slower repair on a
small, full cluster: by calculation about 3.5 TB of lost chunks a day on 24 nodes.

## 100 machines: the ring's successor

With two adjacent nodes lost, the next node on the ring became the preferred leader of three nodes'
shards. Its puts timed out for several seconds, and 9,234 failed. That its two cores were saturated is an
inference: all the errors name that node, but its CPU was not recorded. The leaders of a lost node's shards now
rotate over each shard's five nodes. On 600 machines no put failed, but there the two losses were 18 s apart.

Until the repair delay has passed, the successor still wins every election. Rotating the order of
campaigns would spread that too, but would let standbys with older logs campaign first. It was not tried;
failover.md has the handover that replaced it.

## 600 machines

A node's first seals coincide, because all scanners start together; put p99 rises every 12 s, the time
in which one scanner fills a stripe (seal-pacing.md). Health was `degraded` in 4 of 24 samples outside
the failure, for one sample each, and we did not find out why. The slowest reads took 4.3 s, also unexplained.
failover.md has the likely causes of both.

## What keeps two cores busy

`perf` on one of 24 machines at the peak share, once each. The load on that node differed between the runs, so only the shares compare.

| Share of the busy time | Node | Tunnel | Kernel threads |
|---|---|---|---|
| Files on a loop device, as in the runs above | 38% | 20% | about 40%: the loop device, and its file system's journal |
| Files on the root disk | 64% | 24% | 11% |

Put p50 fell from 18 to 14 ms with that change of the test. The node's own profile is flat: journal writes 20%, incoming
messages 22%, applies 12%, the runtime's monitor thread 11% (idle-cost.md).

## 24 machines again: degraded reads

Three runs with the same seeds stalled for 4.0, 4.2 and 4.8 s after two adjacent nodes were destroyed, and leaders lost their quorum
to peers that were alive. The first guess was the restoration of staged payloads, but the second run had that paced. Socket queues and
goroutine dumps showed the cause: a new leader of a hot slide has a cold cache, and each miss on a lost chunk reads its whole
read-ahead window from 16 nodes. Up to 128 MiB were in flight to one node, whose confirmations and appends queued behind them.
With two of five voters gone, every group needed that node.

With 8 MiB, in one run, viewport p99 was 1.3 s in the seconds of the loss, and the generator dropped nothing (before: 1,000 to 12,500 tiles).
What the lower limit costs a scan of degraded data on a fast network was not measured. Repair still stalled requests for up to
2.0 s. It reads a whole stripe at once, so the mechanism is probably the same.

## 100 machines again: the first put of a slide

At 9c79e5b no put failed at the loss of two nodes, but all puts stalled for 3.8 s when the load began, and the generators dropped
15,915. Every put to a slide that was not yet in the catalog sent its own request to the catalog's leader, so one 2-core
machine got the whole cluster's 30,000 puts a second, and the slower it answered the more arrived. Concurrent puts now share one request.
The next run (877b10d) had a put p99 of 68 ms in its first second, and dropped nothing.

## 600 machines again: the network's share

A put's p99 was unchanged (147 ms) after all the work on one machine, so each client also timed TCP handshakes with closed ports, which involve no node process: p99 7 to 38 ms, for one round
trip. A trace on 24 machines agreed. Of a mean put of 18 ms, 6 ms were the client's round trip and 8 ms the commit, and no stage inside the leader was above 2 ms.

Seals still triple the tail, because all scanners start together. Pacing a seal by its shard's fill time, and not by the node's number of stripes, would spread them. It was not built: a slow seal
delays handovers and splits, and the tail between seals already misses the target.

The 343 refusals came from the adaptive write window, which took the first seconds' delays for overload.
