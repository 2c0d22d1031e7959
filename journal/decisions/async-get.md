# S3 GETs without a waiting goroutine

## Problem

After [cached-reads.md](cached-reads.md), S3 GETs reached 3.8 to 4.3 times SeaweedFS, and the target is 5. A GET cost about 150 us of node CPU.
It made 2.9 sends, 3.5 receives, 1.2 polls and 0.8 context switches. The kernel had 45% of the profile and Go's scheduler 14%. The rest
was flat: a single map lookup took 1 to 2 us, since nearly every first touch of memory misses the processor's caches.

## Method

That of cached-reads.md: a closed-loop driver with 512 connections. "Quiet" is a 32-core virtual machine that ran nothing else, but whose host had other
tenants; two of the experiments there were mostly lost to them. "Busy" is 8 shared cores, RAM-backed, where only CPU time is compared. CPU time is
in us, for all nodes and each request.

## Design

While fasthttp waits for a connection's next request, the connection parses a GetObject itself, with fasthttp's parser and the ordinary steps of
`request`, and calls `Client.StartGet`. The goroutine that reads the leader's response verifies it in its read buffer and writes the HTTP response.

- It never blocks. What the socket does not take is queued, and a goroutine sends it under the usual timeout. A retry also gets a goroutine.
- Request and response objects come from a pool for one step, so they are warm. fasthttp keeps 48 KiB of buffers for each connection.
- The connection stays inside one `RawConn.Read`, so no read only returns `EAGAIN`. TLS works as in [rpc-transport.md](rpc-transport.md#tls).
- Everything else goes to fasthttp unchanged: a connection's first request, partial or pipelined heads, HEAD, and revalidations.

## What each change gains

| Change | Measure | Before | After |
|---|---|---|---|
| The path above | GET CPU, busy, two threads, two clusters each | 149, 155, 148, 147 | 128, 132, 150, 143 |
| | Receives for each GET | 3.5 | 2.2 |
| A put's `getsockopt` is a raw system call | Sleeps of the runtime's monitor thread for each PUT, busy | 1.2, 1.1 | 0.5, 0.5 |
| | Context switches for each PUT | 3.4, 3.2 | 2.4, 2.3 |

The CPU time of a PUT did not resolve the second change. Two more were not measured alone. A confirmed group of small responses is written without a
goroutine. The thread rule discounts the wakeups of the threads that it would give up, and waits for 0.4 s without any device write instead of 1 s
without a journal write.

All four on the quiet machine, alternately. The later commit also has other work on the write path, and six threads instead of five.

| Requests a second | ff05a66 | f2e571b |
|---|---|---|
| GET, 512 connections | 105,700, 110,000, 103,400 | 126,200, 121,400, 111,600 |
| CPU | 142, 150, 152 | 125, 137, 148 |
| GET, 128 connections | 59,300, 66,400, 56,600 | 76,700, 67,600, 58,700 |
| GET, 32 connections | 33,200, 31,100, 26,900 | 35,900, 33,600, 28,800 |
| GET, one connection: p50 in ms | 0.59, 0.61, 0.55 | 0.53, 0.54, 0.55 |
| PUT, 512 connections | 25,100, 36,800, 36,100 | 39,400, 40,600, 40,300 |

The first PUT run also paid for the machine's first touch of its memory. We had expected 25% from the new path alone.

## Where the time goes

One quiet run with two threads, at 126,000 a second. Of a mean latency of 4.1 ms, 2.3 ms were between the gateway's read and its write, and 1.5 ms of
those were the confirmation: the rest of the running round, and then the read's own. A round took 0.7 ms and served 8.6 reads. No node was above 1.3 of its 2 threads.
Nodes and driver used 22 of the 32 cores, while 16 threads waited in the kernel's run queues on average.

So there is no single bottleneck. A GET waits for six wakeups in series, and each is slow. Batching cannot remove many sends either: a gateway has 43
requests in flight to 11 leaders.

Two experiments bound what is left, against 139,000 to 144,000 with two fixed threads. Without any confirmation, which is not linearizable, the cluster served
178,000, 174,000 and 181,000. With the driver limited to 12 threads, it served 153,000, 154,000 and 167,000.

Those 139,000 to 144,000 suggested that two fixed threads beat the default. That was the machine's drift. One binary that switched its mode in a running
cluster gave these, for 1.3 s each, in three clusters on a nearly idle machine:

| Mode | Thousand GETs a second | CPU |
|---|---|---|
| Default, first and last | 119, 124, 128; 123, 132, 126 | 137, 133, 129; 136, 128, 137 |
| Two fixed threads, twice | 108, 131, 115; 116, 123, 119 | 146, 123, 137; 139, 130, 133 |
| The same, pinned to two cores | 109, 124, 129 | 130, 115, 113 |
| The same with a kernel time slice of 0.1 ms; of 20 ms | 108, 125, 127; 109, 122, 122 | 145, 127, 127; 143, 129, 130 |
| The same, with every frame deferred; with none | 112, 121, 119; 107, 124, 123 | 139, 130, 135; 145, 131, 131 |
| The same without confirmations | 134, 154, 131 | 112, 105, 114 |
| One thread | 73, 90, 81 | 137, 117, 123 |

With two threads or more, nodes and driver use 22 to 25 cores in every mode, so only CPU time counts. SeaweedFS served 28,000, and five times that needs about a fifth less node CPU.

A series at d8f8558 gave 4.7, 5.7 and 5.5 times SeaweedFS. In its last two rounds SeaweedFS had slowed from 27,500 to 17,200 and 21,700, on a machine that was not idle, so it does not show the target met.

## What failed

| Attempt | Result |
|---|---|
| Polling the network every 150, 300 or 500 us, and holding frames until then. Each thread sleeps between polls without releasing its processor. | Quiet, two runs: 101,000 and 105,000, 92,000 and 86,000, 75,000 and 79,000, against 98,000 and 103,000. CPU fell by 7 to 12%, and five threads then cost little more than two. At 32 connections, 100 us lost a quarter. On saturated cores it halved the p99. |
| The same with no sleep, so that no thread needs a wakeup | 133,000, 132,000, 131,000 against 139,000, 144,000, 144,000, which is also the reference of the next three rows |
| A further confirmation round once the running one is 250 us old | 144,000, 133,000, 133,000. Rounds halved in size and took longer. |
| At least 1 ms between rounds | 128,000, 132,000, 143,000, for no clear saving of CPU |
| No frame ever waits for others | 147,000, 137,000, 148,000. Within the noise, and puts depend on that batching. |
| One thread | The same rate as two in three runs, for 22% less CPU, with the busiest node saturated. One background job would stall all reads. |
| `SCHED_BATCH` | No clear difference in four pairs; in two more, on a contended host, it was worse. |
| Growing a new goroutine's stack in one step | 0.7% of the profile |
| Huge pages for the heap | PUT 43,700 against 40,300 in one run. Not kept: a first touch then zeroes 2 MiB, perhaps under a lock. |
| The same, also collapsed by `MADV_COLLAPSE` until the GETs began | Busy, four simultaneous pairs: GET CPU 258, 233, 286, 242 against 240, 213, 265, 201. The program's text already has huge pages. |
| All messages of two nodes on one connection, so that answers carry the TCP acknowledgements (0.65 bare ones for each GET) | On a contended host, GET CPU 143, 142, 132 against 142, 139, 134. With the next round's requests in the same write as the responses: 138, 138, 125. Too little for a second kind of liveness check. |

## Not built

| Design | Why |
|---|---|
| Pools for a GET's 1.8 KB in about 20 allocations | All allocation is under 5% of the profile, and the objects with a clear owner are 40% of its bytes. |
| The gateway confirms the leader, from election counters in the responses of its other calls | It would remove the round from the serial path. But it is free only if a gateway calls each follower about once a millisecond, which holds for a dozen saturated nodes and for no large cluster. Otherwise it needs more messages than the leader's shared round. |
| Unix sockets between nodes | Only nodes that share a machine would gain. |
| Leader leases | They would give the 18 to 26% measured above, and with it about the target. A paused virtual machine's clock can stop, so a read could then be stale. |
