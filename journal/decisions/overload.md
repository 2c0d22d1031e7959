# Overload: windows that follow the cluster's speed

**Problem.** At two to three times the capacity, some writes ended with an unknown outcome instead of a refusal. `write-path.md` has the fixed windows.

They were sized for a cluster that takes 500 MB/s. Four senders with eight slides each had 384 MiB in flight, which is 4 s of work for 12 nodes on three
cores. Leaders refused what had waited for 1 s, so bodies were sent and verified several times. Starved nodes then lost their leaderships,
and an interrupted write had spent most of its timeout in queues. Deletes had no window at all.

## Options

12 nodes on 3 shared cores, in RAM. Staged batches at four times the closed-loop rate of 18,500 tiles a second. One run each, unless listed.

| | 4 senders: tiles/s, unknown | 8 senders of 48 slides: tiles/s, unknown |
|---|---|---|
| Fixed windows | 15,900, 1,280 | 10,200, 19,648 |
| The leader's window adapts, to 100 ms | 19,500, 0 | |
| The sender's window adapts, to 250 ms (chosen) | 23,700, 0 | 16,600, 0; 13,300, 0 |
| Both | 21,700, 0 | 14,800, 128; 14,900, 832 |

The leader's window adds nothing, and a small one would let one stalled shard hold up the node's others.

- `sched.Window` shrinks to what would have completed in time, by Little's law. It grows only while at least half of it is used.
- The first rule reduced it once for each round trip, as TCP does. After a sudden slowdown a round trip is seconds, which was too slow.
- A key weighs 1 KiB, so that small tiles and deletes count. Deletes have their own window, because they must pass puts that wait for staging.
- With the window alone, S3 on those three cores still had 322 unknown outcomes, of shards that had lost their leader. So a write's timeout restarts with its first
  interrupted attempt. The longest write is now 2.5 timeouts instead of 1.5. This change was not measured alone.

A cost: a write that hangs for another reason also shrinks the window. While a catalog shard has no quorum, a sender's puts to new slides
therefore [held up](../bugs/gateway/catalog-outage-delays-other-puts.md) its other puts to the same shard.

## Result

Four generators offered the load for 5 s. Unknown outcomes at three times the capacity, in alternating runs:

| | Before | After (2f0bfa6) |
|---|---|---|
| Single calls | 17,192, 16,531, 24,766 | 0, 0, 0 |
| Staged batches | 832, 0, 0 | 0, 0, 0 |
| S3 | 233, 0, 0 | 0, 0, 0 |
| Longest single call | 7.8, 7.9, 7.7 s | 3.3, 3.3, 3.3 s |

Direct seals keep their fixed window for each shard.

## Steady state

Those runs hid two collapses, because the generators' limit of requests in flight dropped the excess of uploads and S3. `test/measure/overload.sh` has no such drop, and
docs/performance.md has its method. At twice the capacity, alternately:

| | Before (bc562f1) | After |
|---|---|---|
| Uploads: share of the capacity, % | 51, 33, 56 | 96, 106, 93 |
| Tiles with an error | 77,214, 202,565, 27,408 | 0, 0, 0 |
| Capacity amplification | 1.79, 2.13, 2.03 | 1.26, 1.26, 1.27 |
| Largest node, MiB | 1,621, 1,787, 1,947 | 1,023, 833, 864 |
| S3: share of the capacity, % | 54, 38, 81 | 97, 76, 69 |
| Errors | 18,350, 15,930, 5,181 | 971, 76, 0 |
| Dropped by the generators | 66,643, 85,018, 8,546 | 0, 0, 0 |

One closed loop of uploads gave only 22,000 tiles/s, probably because this virtual machine returns free pages to its host. For the runs above, a file in RAM
held 26 GB, and shrank as the cluster grew.

### Uploads

The window was 64 MiB for each shard, and each slide has another shard. A backlog therefore put up to 6 GiB in flight from each sender. New pages took 37% of the nodes' CPU
against 5% in a closed loop, partly for received bodies. Requests between nodes timed out, and the amplification rose.

| Step, one run each on a host with steal | Share, % | Errors |
|---|---|---|
| One window for all shards, from 256 MiB, which a write leaves after 0.5 s without a leader | 34 | 11,327 |
| From 128 MiB, and after 2 s (chosen) | 112 | 0 |

A write must leave the window at some time, or unavailable shards would stop uploads to all others. But starved leaders also look absent for 0.5 s, and each
release probably deepened the overload. Both rows compute checksums only after admission, which was not measured alone. The body pool needed no change.

A write waits 2.5 s for this window if over 512 MiB are waiting, and [otherwise longer](#refusals-without-an-overload). A threshold of 2 GiB would admit more concurrent uploads
on a slow link, but under overload they then took longer than the 5 s that `TestExcessUploadsToManyShardsAreRefusedUnsent` allows. It was not kept.

### S3

A put waited seconds for its refusal, after it had been authenticated, read and hashed. Each held a connection with its buffers and stack.

| Step, one run each on a host with steal | Share, % | Errors |
|---|---|---|
| Before | 59 | 14,060 |
| The gateway limits its puts in flight, refuses before authentication, and writes errors without `xml.Encoder` | 68 | 234 |
| The generator also reuses its most recent connection | 115 | 0 |

The last row is a change of the generator, so a part of the gain is not the product's. It had used in turn every connection that the first seconds opened, and probes of those idle
callers took 7% of the CPU. A client with such a pool still causes that.

### Left

- The gateway's limit starts after 2 s of slow puts, so that a failover causes no refusal. The remaining unknown outcomes probably date from those seconds.
- The upload window bounds one sender. Against very many, a node has only the RPC layer's limit of 512 MiB. That was not measured.

## Refusals without an overload

A review found two, and each now has a test. docs/performance.md has the runs after both fixes, in which memory was not touched beforehand.

- A small direct write waited for the upload window for half of its own timeout, about 3 s, behind up to seven batches of 32 MiB. An import
  would therefore fail on a link below about 40 MB/s. It now waits for 30 s, unless the backlog is over 512 MiB.
- Only puts raised a gateway's limit, so the limit outlived any idle time, and refused part of the next burst. It now ends after 2 s without a put.

## A limit that starts sooner

With coded staging and proposal rounds, `overload.sh` kept 55, 60 and 56% of a capacity of about 14,000 puts a second through S3, with 74, 0 and 33 unknown outcomes.
The gateway's limit waited for 2 s of slow puts, to let a failover pass. By then 40,900 connections were open, and starved leaders had stepped down.

The backlog itself tells the cases apart: after a failover it shrinks, in a closed loop it is constant, and only in an overload it grows while puts succeed. The limit now starts on that growth, in intervals of 100 ms.

The next series was not alternated with that one. Four clusters ran at the same time on 4 cores each of an idle machine: one in a closed loop, and three at 28,000 puts a second. Rates are of seconds 8 to 13.

| Target time; least limit | Puts a second | Of the closed loop, % | Put p50, ms |
|---|---|---|---|
| Closed loop | 11,500, 13,900, 11,000 | | 135, 141, 135 |
| **250 ms; 256** | 8,200, 11,400, 7,300 | 72, 82, 66 | 374, 310, 243 |
| 125 ms; 128 | 6,900, 8,400, 7,100 | 60, 61, 64 | 189, 157, 190 |
| 60 ms; 64 | 6,400, 6,900, 5,800 | 55, 50, 53 | 120, 102, 103 |

No run had an unknown outcome or a leader that stepped down. We expected shorter queues to keep more, and they keep less, probably because entries and writes are smaller. A longer target was not tried with this rule.
By a profile, a refusal takes about 40 µs against 285 for a put, so 86% is the most that twice the capacity allows.

**The limit stays beside `sched.Window`.** The router's windows are for one shard each, so that an unavailable shard holds up no other, and their least sizes add up to seconds of work for 96 shards.
One `Window` for a whole gateway would fill with the puts of that unavailable shard, and would shrink at the first slow put of a failover. It was rejected on paper.

## Retries after a pause

`test/measure/retry-storm.sh` pauses six nodes on one core for 5 s, at 60% of their capacity. Callers time out and retry twice. The table has the seconds until the last failed or slow call,
for timeouts of 3 s and 1 s. The machine was shared, so the capacity varied by half, and the runs did not alternate. "Never" means not while the load lasted, for 10 to 20 s more.

| | Puts | Gets |
|---|---|---|
| Before | 10, 9; never, 12 | |
| A stall of 2 s starts the put limit, whose least value is 32 | Never, 8; 7 | Never, in two runs; almost none was served |
| Reads have a limit too, and requests of closed connections are refused | 8, never | Never, 15 |
| A stall also counts for 2 s after its first result (chosen) | 4 but for one later call, 10 | 10, never; 98% served after 13 s |

The first requests to finish after a pause hid the stall from those that were still in the kernel, hence the last row.
Reads count as slow only while the [latency probes](slow-nodes.md) queue too. Otherwise an overload of the disks by one job would refuse viewers at the gateway.

By the script's rule, those four runs took 15, 10, 10 and 18 s. We blamed the cost of refusals and of new connections.

## The backlog in the kernel

A profile of a storm showed otherwise: of 17,600 failed calls only 2,700 were refusals. The gateways served requests whose callers had left or were about to. Those waited in the accept queue and
in socket buffers, where the limiter does not see them. A put of a closed connection fails at once, so 256 were never in flight, and the limit did not start. A put that is 100 ms old is also late, and costs about twice as much.

`admission.Backlog` takes abandoned requests as the evidence, because a closed loop of callers with long timeouts has a long queue too. After 32 in a second it refuses what has waited for 80 ms, by the kernel's time of receipt, and closes
abandoned connections at `accept`. The table has the seconds from the pause to the last failure, with a timeout of 1 s. Each is one run of a copy of the script with a shorter warm-up, on a machine with a load average of 110 to 160.

| | Puts | Gets |
|---|---|---|
| Before | 15; 21 by the script | 12 by the script |
| Old requests are refused | 7 | Not within 15 s: the backlog moved into the leaders' queues. |
| That also starts the limits (chosen) | 4 | 5; 8 with a timeout of 3 s |

The derived signing key is now shared by connections, which was 3% of that profile.

`simtest/gateway_limit_test.go` runs the limiter in the simulation, behind a link of 800 puts a second. There a storm ends within 3 s of the pause, because a refusal costs nothing.
Its first version stalled for a second in every three: the gateway was demoted as slow, and the 128 KiB probes of a slow node filled its link.

## Final measurements

`retry-storm.sh` with `DURATION_SECONDS=26`, alternately with 6ff2f6d9 on an otherwise idle 32-core machine. Four clusters ran at a time on a core each, and beside ours also `overload.sh`. Both releases had today's generator.
The cells are the script's seconds to full service.

| | Timeout of 1 s | 3 s | 6ff2f6d9, 1 s | 3 s |
|---|---|---|---|---|
| Gets | 8, 5, 5 | 8, 7, 6 | 29, and twice no result in 90 s | 29, and twice no result |
| Puts | 18, 19, 7 | 7, 19, 17 | 21, 18, 21 | 20, 19, 12 |

Our failures after the pause ended within 4 to 6 s in every put run. The four long results are a second episode at the end of the run: two had 92 and 212 failures, and two only a p99 above 1 s.
A profile of the same cluster without a pause has the first memtable flushes and compactions of all six nodes in the same seconds, after about 20,000 puts, for 13% of the one core. That is the likely cause, and was not confirmed.
On the shared machine the script gave 6 and 21 s for puts, and 22 and 15 s for gets, with failures throughout. Its cores have no steady capacity, but a storm that lasts when the capacity drops is not ruled out.

| `overload.sh s3` at twice the load | Closed loop; served, puts a second |
|---|---|
| Shared machine, 3 cores | 8,675; 8,319. 10,658; 7,051. 10,056; 10,136. |
| Idle machine, 4 cores, beside the storms | 7,750; 3,616. 8,179; 5,632. A first run is void: its closed loop made only 3,514, with 37 errors. |

So 90% is not shown. Refusals are about a tenth of a profile, which would allow it; the loss in the bad runs is unexplained.

## Steady cores

The two misses above were measured again on a 32-core machine with nothing else and steady memory: three overload clusters and six storms at a time, alternately with and without the change below.

| | Before (c4b377f7) | The limit ends sooner | The same with a target time of 400 ms | 600 ms |
|---|---|---|---|---|
| Served at twice the capacity, % | 86 (76 to 89), nine runs | 73, 78, 93 | 69, 72, 79 | 67, 82, 75 |
| Put storms with full service in 5 or 6 s | 18 of 18 | 4 of 6 | 6 of 6 | 6 of 6 |
| Failed calls with a timeout of 3 s | 2,853 to 3,667 | 2,371 to 3,161 | 2,418 to 2,884 | 1,243 to 2,713 |

So much of the 69% and of the four missed storms came from the machine. The first two columns run the same code in a lasting overload. A longer target time keeps no more, and was dropped.

**Where an overload's time goes.** In profiles of a closed loop and of twice its rate, the refusals add about 8% of the nodes' time: 2.8 to send the 503, 2.7 to read the request, 1.0 to discard its body and 0.9 to format the error.
Two thirds of that is system calls. With more refusals than puts, about 90% is the bound, and it falls as puts get cheaper. A prepared response would gain under 1%, and was not built.

**The second episode** has two causes.

- At "60%" the storm's core is 95% busy without any pause, because batches shrink with the load. The first flushes take up to 16% of it, and collections and page faults up to 7% each. The p99 of a second then varies from 26 to 520 ms.
  The two misses in the table had no failed call after 6 s, but a p99 above 1 s as late as 21 and 27 s after the pause. The earlier code had no such run there, so the change below may cause them, by serving late what that refused.
- The limit outlived the overload by 15 s or more, since it had to grow from 32 to 4,096 by 3% in each interval. Any slow interval in that time cut it back and refused puts, which a gateway without a limit would have served late.
  One request a second that had waited for 80 ms also prolonged the shedding. A run on the shared machine had single failures until 14 s after the pause.

The limit now ends after a second in which it was not reached and no interval was slow, and the shedding needs 32 refusals a second to continue. The idle machine's runs show no gain in the time from this; the unit test `TestShortStallSoonAfterAnOverloadCausesNoRefusal` shows the effect.

With the change, on the shared machine (one core by `taskset`, a cgroup with a high weight): puts 5, 4, 5, 3, 5, 31, 7, 6, 5, 3 s; gets 7, 6, 14, 30, 9, 9 s; put controls without a pause 0, 0, 0, 22 s.
The measured capacity ranged from 1,224 to 2,914 puts and from 3,906 to 8,652 gets a second. Every miss, also the control's, followed one of the highest, so the load was probably above the core's later capacity. The idle machine's get storms were not repeated after the change.

`TestRetryStormsEndUnderRandomPauses` runs `Backlog.AdmitRequest` in the simulation, behind a model of the kernel's queue. In 24 seeds the last failure came at most 2.1 s after a pause.
It catches a gateway that serves abandoned requests. It misses one that never sheds old requests: in the model, dropping the abandoned ones ends the storm.

**Open.**

- Refusing by slide instead of at random would keep the batches of the admitted slides large, and could pass 90%. It would starve slides in turn, and was not tried.
- `TestRandomFaults` has no gateway queue. A refused request never reaches the cluster, so its checker would see nothing new.

## The ingest on 600 machines

A request of 32 MB took 5 s, of which its leader needed 0.35. That is Little's law: the preload keeps 16 requests open, whatever `--concurrency` says, and a client sent 68 to 81 MB/s.
The upload window admitted four of them, because one write above 1 s shrinks it to its minimum. A client's minimum is now 8 MiB for each node, so nothing changes up to 16 nodes.
`TestClientsUploadWindowGrowsWithTheCluster` has 16 writes in flight instead of 4.

The gain on real machines is not shown. In a later run without the change, clients sent 130 to 142 MB/s, and so narrow a range suggests the limit of their links.
13% of the requests were sent twice: a shard's first new slide in a term makes its fence stale. That was left, and the three nodes with 2.2 GB were not traced; the later run had at most 0.9.

## Reads at twice the capacity

L9 had been measured only for puts. Six nodes shared two cores, with 16 MiB of cache each, and got uniform cold gets through S3: a closed loop of 512, twice its rate for 14 s, and the closed loop again.
Two builds ran at the same time and swapped cores between runs. The machine's load average was 80 to 230, and one closed loop differed from the next by up to 25%, so only large differences count.

| Share of the closed loop that is served, % | Generator with 1,024 connections for each gateway | With 8,192 |
|---|---|---|
| Before | 87, 61, 67, 62, 63 | 27, 35 |
| A read that waits in its own credential's queue is classified again at doubling intervals | 78, 76, 75, 77 | |
| That, and a target time of 250 ms for all reads (not kept: it refuses the backlog of a short stall) | 105, 74 | |
| That, but only after 2 s with a limit (kept) | 62, 105 | 65, 75 |

The guess that a waiting read costs nothing was wrong: with seconds of backlog, a served read took 1.2 ms of processor time instead of about 0.35. With 1,024 connections the generator itself holds the backlog near 1 s, so the limit comes and goes.
The first change's own gain is within the noise: its function fell from 9.7% of a profile to 7.4 and 8.5%.

**L9 is missed for reads.** A refusal needs a read and a write of the socket, and in a profile the refusals took 15% of the time, so about 85% is the bound on one machine.
One run of puts served 123%, because its batches were larger than those of the closed loop; another with `overload.sh s3` served 119%, with 4 unknown outcomes. Neither shows 95%, with this noise.

`retry-storm.sh`, one run each on that machine: full service after 7 s for puts and for gets with a timeout of 3 s, and after 12 and 5 s with one of 1 s. The last failure came after 6 s at most; the 12 s are a later p99 above 1 s.

The testers' storm of puts, shortened to require 95% of the calls from 10 s after the pause, passed in two of three runs. The third needed about 20 s, at a measured capacity of 1,144 puts a second; one at 1,242 needed about 12.
dd6750b1 passed twice beside them, but its cores had measured only 549 and 731. So L8 is not shown to hold, and a regression is not ruled out.

**An expiry wave of whole studies** (P12), with DICOMweb keys on 12 throttled nodes at half the peak share, did not raise the put p99 of any second much: at most 28 ms against 29 before it, and 75 against 71 in a noisier run.
6ff2f6d9 had 21 and 50. The report had several times that load and requests of 1,000 keys, which the shared machine could not run, so it stays open.
